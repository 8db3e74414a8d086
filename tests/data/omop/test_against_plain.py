"""Crowded random records, in which every boundary day is met often, compile to what the plain rules give."""

import random

import numpy as np
import pytest

from fedeffect.data.omop import ancestors, records, sorting, stored, tables
from fedeffect.exact.sparse import concept_hashes
from fedeffect.study.omop.events import Cells
from tests.data.omop import plain
from tests.data.omop import records as cdm

PATIENTS = 150


def random_database(draw):
    database = cdm.Database()
    for person in range(1, PATIENTS + 1):
        found = []
        for _ in range(draw.randrange(16)):
            concept, day = draw.choice(cdm.CONCEPTS), draw.randint(-20, 30)
            if concept // 10 == 1:
                end = draw.choice([None, day + draw.randint(-1, 6)])
                found.append((concept, day, end, draw.choice([None, 0, 1, 5])))
            elif concept == cdm.CREATININE:
                for _ in range(3):
                    value = draw.choice([None, 0.5, 1.0, 80.0])
                    unit = draw.choice([None, cdm.MG_DL])
                    result = draw.choice([None, cdm.POSITIVE, cdm.NEGATIVE, cdm.NEGATIVE])
                    found.append((concept, day + draw.randint(-1, 0), value, unit, result))
            elif concept == cdm.ADMISSION:
                for start in (day, day + draw.randint(0, 12)):
                    found.append((concept, start, draw.choice([None, start - 1, start + 3, start + 9])))
            elif concept not in (cdm.BLEED, cdm.GUT_BLEED) or day > -5:
                found.append((concept, day))
        cut = draw.randint(-20, 20)
        periods = [(draw.randint(-35, -15), cut), (cut + draw.randint(-3, 2), draw.randint(5, 40))]
        database.patient(
            person * 1001,
            *found,
            periods=periods + periods[: draw.randrange(2)],
            deaths=[draw.randint(-5, 40) for _ in range(draw.randrange(3))],
            sex=draw.choice([cdm.FEMALE, cdm.MALE, 0]),
            born=draw.choice([None, 1940, 1975]),
        )
        database.rows["condition_occurrence"].append((person * 1001, 0, draw.randint(-20, 20)))
    del database.rows["person"][::20]
    for rows in database.rows.values():
        draw.shuffle(rows)
    database.rows["concept"].append((cdm.POSITIVE, "Positive", "Meas Value", "S"))
    return database


def random_study(draw, kind):
    def window():
        return sorted([draw.randint(-15, 0), draw.randint(-4, 0)])

    design = {"prior_observation_days": draw.randint(0, 12), "covariate_days": [window(), window(), window()]}
    if draw.random() < 0.5:
        design["study_period"] = [cdm.date(-12), cdm.date(15)]
    if kind == "on treatment":
        rule = {"gap_days": draw.randint(0, 4), "lag_days": draw.randint(0, 3)}
        design["on_treatment"] = rule | {"censor_at_switch": draw.random() < 0.5}
    if kind == "entry":
        design |= {"event": "admission", "treatment": "nsaid", "landmark_days": draw.randint(0, 4)}
    return cdm.study(
        **{"entry" if kind == "entry" else "new_users": design},
        negative_controls=["nail"],
        follow_up={"horizon": draw.randint(5, 25)},
        concepts={
            "nail": [cdm.NAIL],
            "admission": [cdm.ADMISSION],
            "nsaid": [cdm.NSAID],
            "smoker": [cdm.SMOKER],
            "creatinine": [cdm.CREATININE],
            "ill": {"include": [cdm.DISEASE], "exclude": [cdm.BLEED], "exclude_only": [cdm.HIV]},
            "class_alone": {"include_only": [cdm.NSAID]},
        },
        lookbacks={
            "lately_ill": {"concepts": "ill", "days": window(), "take": "any"},
            "illnesses": {"concepts": "ill", "days": window(), "take": "count"},
            "level": {"concepts": "creatinine", "days": window(), "take": "latest", "unit": cdm.MG_DL},
        },
    )


def with_further_rules(draw, document, seed):
    """Every rule that is off by default."""
    design = document.get("new_users") or document["entry"]
    design["washout_days"] = draw.randint(0, 5)
    design["outcome_washout_days"] = [0, 1, 3, 8][seed]
    design["landmark_days"] = draw.randint(0, 4)
    design["censor_at"] = ["smoker", "positive"]
    design["study_period"] = [cdm.date(-10), cdm.date(25)]
    document["concepts"] |= {
        "bleed": {"include": [cdm.BLEED, cdm.ULCER], "death": True},
        "mortality": {"death": True},
        "positive": {"include": [cdm.CREATININE, cdm.AIDS], "results": [cdm.POSITIVE]},
        "in_hospital": {"include": [cdm.DISEASE], "death": "during", "during": "admission"},
        "admitted_or_dead": {"include": [cdm.DISEASE], "during": "admission", "death": True},
        "any_care": [cdm.ADMISSION, cdm.ASPIRIN],
        "tested_in_care": {"include": [cdm.CREATININE], "during": "any_care"},
    }
    if seed >= 2:
        document["concepts"]["target"] = {"include": [cdm.TARGET], "during": "any_care"}
    document["negative_controls"] += ["mortality", "positive", "in_hospital", "admitted_or_dead", "ill"]
    to_landmark = [-draw.randint(0, 9), design["landmark_days"]]
    document["lookbacks"] |= {
        "days_in_care": {"concepts": "any_care", "days": [-9, -2], "take": "days"},
        "days_supplied": {"concepts": "nsaid", "days": to_landmark, "take": "days"},
        "positives": {"concepts": "positive", "days": to_landmark, "take": "count"},
        "level_in_care": document["lookbacks"]["level"] | {"concepts": "tested_in_care"},
    }
    return document


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(ancestors, "_BATCH_RECORDS", 7)
    monkeypatch.setattr(ancestors, "_RECORD_BYTES", 1 << 22)  # so that records go to disk, as at a large site
    monkeypatch.setattr(ancestors, "_RUN_ROWS", 16)
    monkeypatch.setattr(tables, "_MOST_PAGES", 1)  # so that a census takes a few people at a time
    monkeypatch.setattr(sorting, "RUN_ROWS", 128)
    monkeypatch.setattr(records, "_BATCH_ROWS", 7)
    monkeypatch.setattr(stored, "_WHOLE_ENTRIES", 4)


@pytest.mark.parametrize("kind", ["new users", "on treatment", "entry"])
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("rules", ["default", "further"])
def test_every_column_and_history_is_the_plain_one(tmp_path, kind, seed, rules):
    draw = random.Random(f"{kind} {seed}")
    database, document = random_database(draw), random_study(draw, kind)
    if rules == "further":
        document = with_further_rules(draw, document, seed)
    table = cdm.compiled(database.write(tmp_path / "cdm", as_csv=seed % 2), tmp_path, document)
    expected = {at * 1001: plain.patient(database, at * 1001, document) for at in range(1, PATIENTS + 1)}
    expected = {person: each for person, each in expected.items() if each}
    assert table.rows == len(expected)
    assert sum("treated" in columns for columns, _ in expected.values()) > 15
    for person, (columns, history) in expected.items():
        if "sex" in columns:
            row = cdm.row_of(table, person)
            sex = table.read("sex", row, row + 1)
            assert (*sex.levels, None)[sex.codes[0]] == columns.pop("sex")
        assert dict(zip(columns, cdm.values(table, person, *columns), strict=True)) == columns, person
        assert cdm.history_of(table, person) == history, person


def test_events_list_the_rows_that_the_columns_show(tmp_path):
    struck = excluded = 0
    for seed in range(4):
        draw = random.Random(seed)
        table = cdm.compiled(random_database(draw), tmp_path, random_study(draw, "new users"))
        events, had = table.events("nail", 10, 90), table.read("nail", 10, 90)
        assert events.rows.tolist() == np.flatnonzero(had == 1).tolist()
        assert events.excluded.tolist() == np.flatnonzero(np.isnan(had)).tolist()
        assert events.days.tolist() == table.read("days_to_nail", 10, 90)[events.rows].tolist()
        struck += len(events.rows)
        excluded += len(events.excluded)
    assert struck and excluded


def test_concepts_that_share_a_cell_share_its_flags_and_count_once(tmp_path):
    draw = random.Random(1)
    database = random_database(draw)
    table = cdm.compiled(database, tmp_path, random_study(draw, "new users"))
    keys = table.keys(0, table.rows)
    people = [
        row[0] for row in database.rows["person"] if cdm.identifier_hashes(cdm.pa.array(row[:1]))[0] in keys
    ]
    histories = dict(sorted((cdm.row_of(table, each), cdm.history_of(table, each)) for each in people[::2]))
    rows, listed = np.array([*histories]), [0, 2, 3, 7]

    def cell(concept):
        return int(concept_hashes(np.array([concept]))[0]) >> 61

    flags = table.history.flags(rows, Cells(3, np.array(listed)))
    assert flags.width == 12 and len(flags.columns) > 10
    for at, history in enumerate(histories.values()):
        expected = {3 * listed.index(cell(each)) + window for each, window in history if cell(each) in listed}
        assert flags.columns[flags.starts[at] : flags.starts[at + 1]].tolist() == sorted(expected)
    held = [{cell(concept) for concept, _ in history} for history in histories.values()]
    assert table.history.patients(rows, 3)[0].tolist() == [
        sum(at in each for each in held) for at in range(8)
    ]
