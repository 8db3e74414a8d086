"""A definition of many criteria is worked out a few at a time, and gives what one query would."""

import json
import random

import pytest

from fedeffect.data.omop.engine import Engine
from fedeffect.study.omop.criteria import base, nested
from tests.data.omop import records as cdm
from tests.data.omop import test_atlas as atlas
from tests.data.omop.test_against_plain import random_database


def drawn_event(draw, depth):
    keys = {"Age": {"Op": "gt", "Value": draw.randint(20, 50)}} if draw.random() < 0.2 else {}
    if depth and draw.random() < 0.2:
        keys["CorrelatedCriteria"] = drawn_group(draw, depth - 1)
    return atlas.event(codeset=draw.choice([atlas.BLEED, atlas.ULCER]), **keys)


def drawn_group(draw, depth):
    criteria = [
        atlas.related(drawn_event(draw, depth), -draw.randint(0, 400), 0, 1, draw.randint(0, 2))
        for _ in range(draw.randint(1, 3))
    ]
    groups = [drawn_group(draw, depth - 1) for _ in range(draw.randint(0, 2) if depth else 0)]
    kind = draw.choice(["ANY", "AT_LEAST", "AT_MOST"])
    return atlas.group(*criteria, kind=kind, Count=draw.randint(1, 2), Groups=groups)


@pytest.mark.parametrize("seed", range(5))
def test_batches_change_no_episode(tmp_path, monkeypatch, seed):
    draw = random.Random(seed)
    database = random_database(draw)
    document = atlas.definition(*(drawn_event(draw, 1) for _ in range(3)), rules=[drawn_group(draw, 2)])
    found = []
    for most in (1000, 3, 1):
        monkeypatch.setattr(base, "MOST_JOINS", most)
        monkeypatch.setattr(nested, "MOST_JOINS", most)
        (folder := tmp_path / str(most)).mkdir()
        found.append(atlas.listed(folder, document, database).stdout)
    assert found[0].count("\n") > 1 and found == [found[0]] * 3


def rules(count, each):
    earlier = (atlas.related(atlas.event(), -100 - at, 0, 1 + at % 2) for at in range(count * each))
    return [atlas.group(*(next(earlier) for _ in range(each))) for _ in range(count)]


LARGE = {
    "rules": {"atlas": json.dumps(atlas.definition(rules=rules(2, 45)))},
    "events": {
        "atlas": json.dumps(atlas.definition(*(atlas.event(Age={"Op": "gt", "Value": n}) for n in range(60))))
    },
    "neighbours": {"of": "bleed", "with": [{"concepts": "ulcer", "days": [-n, 0]} for n in range(40)]},
}


@pytest.mark.parametrize("large", LARGE.values(), ids=LARGE)
def test_no_query_has_many_subqueries(tmp_path, monkeypatch, large):
    counts = []

    def counting(engine, query, run=Engine.run, **parameters):
        counts.append(query.count(".person = e.person"))
        run(engine, query, **parameters)

    monkeypatch.setattr(Engine, "run", counting)
    document = cdm.study(concepts={"large": large}, secondary_outcomes=["large"])
    assert cdm.compiled(random_database(random.Random(0)), tmp_path, document).rows
    assert sum(counts) >= 40 and max(counts) <= 12
