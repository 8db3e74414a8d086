"""What a coordinator knows of concept sets agrees with their reads, and takes no time for each of those."""

import json
import random

import pytest

from fedeffect.study.model import StudyError
from fedeffect.study.omop import definitions
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.study import hostile


def drawn_sets(seed):
    chance, names = random.Random(seed), ["bleed", "ulcer", "x"]
    sets = {"x": {"atlas": json.dumps(hostile.DEFINITION)}}

    def near():
        days = sorted(chance.randint(-40, 40) for _ in range(2))
        return [{"concepts": chance.choice(names), "days": days} for _ in range(chance.randint(1, 2))]

    for at in range(6):
        own = {"of": chance.choice(names)} if chance.random() < 0.7 else {"include": [cdm.AIDS]}
        keys = {"with": near(), "without": near(), "during": chance.choice(names[:6]), "gap_days": 3}
        keys |= {"min_days": chance.randint(2, 60), "death": at >= 3}
        sets[f"s{at}"] = own | dict(chance.sample([*keys.items()], chance.randint(0, 3)))
        names.append(f"s{at}")
    return sets


def test_outlines_agree_with_the_reads():
    for seed in range(60):
        known = design_of(parse_study(cdm.study(concepts=drawn_sets(seed)))).definitions
        for name in known.sets:
            reads = known.reads(name)
            origins = [read for read in reads if read.role == "origin"]
            derived = {each for each, own in known.sets.items() if own.is_derived}
            assert known.with_operands([name]) == {read.concepts for read in reads} - {""}
            assert known.with_origins([name]) == {read.concepts for read in origins} - {""}
            assert known.origins(name) == [read for read in origins if read.concepts not in derived]
            assert known.days_ahead(name) == max(read.days[1] for read in reads if read.role != "exit")


def test_sets_may_read_one_another_in_millions_of_ways():
    known = design_of(parse_study(hostile.many_ways(1150, 1))).definitions
    assert sum(map(len, known._reads.values())) < 2 * definitions._MOST_COUNTED
    assert len(known.reads("s1149")) > 1600


def test_a_set_with_too_many_reads_is_refused_at_once_or_else_where_it_is_compiled(monkeypatch):
    document = hostile.many_ways(1, 1)
    document["concepts"]["s0"]["without"] = [{"concepts": "wide", "days": [-9999, -7777]}]
    with pytest.raises(StudyError, match="too many ways"):
        design_of(parse_study(document))
    monkeypatch.setattr(definitions, "_MOST_COUNTED", 0)
    known = design_of(parse_study(document)).definitions
    with pytest.raises(StudyError, match="too many ways"):
        known.reads("s0")
