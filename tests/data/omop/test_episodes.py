"""Sets that are made of other sets, against the manual's rules written out for one patient."""

import random

import pytest

from fedeffect.console.form import values as form
from fedeffect.data.omop.manifest import Access, Unusable
from fedeffect.study.model import StudyError
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.sets import set_in_words
from fedeffect.study.omop.wording import design_in_words
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm
from tests.data.omop.test_stays import episodes as joined

PRIMARY, SECONDARY, FIRST_POSITION = 32902, 32908, 38000200
HIGH = {"include": [cdm.CREATININE], "value": ">= 1.3", "unit": cdm.MG_DL}
SETS = {
    "stay": {"include": [cdm.ADMISSION], "gap_days": 0},
    "long_stay": {"of": "stay", "min_days": 4},
    "high": HIGH | {"other_units": [[cdm.UMOL_L, 0.01]]},
    "high_twice": {"of": "high", "with": {"concepts": "high", "days": [-20, -5]}},
    "era": {"include": [cdm.ASPIRIN], "gap_days": 2, "min_days": 8},
    "main_ulcer": {"include": [cdm.ULCER], "position": "primary", "during": "long_stay"},
    "new_bleed": {
        "include": [cdm.BLEED],
        "with": [{"concepts": "high", "days": [-9, 9], "count": 2}, {"concepts": "stay", "days": [-30, 0]}],
        "without": {"concepts": "era", "days": [-10, -1]},
    },
}


def patient(draw):
    """Her records, and the first days of each of the `SETS`."""

    def days(most):
        return [draw.randint(-25, 25) for _ in range(draw.randint(0, most))]

    def near(others, day, first, last):
        return sum(first <= other - day <= last for other in others)

    stays, fills = ([(day, day + draw.randint(0, 4)) for day in days(5)] for _ in range(2))
    units = [(1.29, cdm.MG_DL), (1.3, cdm.MG_DL), (130, cdm.UMOL_L), (129, cdm.UMOL_L), (9, 1), (None, 0)]
    tests = [(day, *draw.choice(units)) for day in days(14)]
    ranks = [(PRIMARY, None), (None, FIRST_POSITION), (SECONDARY, 32817), (None, None)]
    ulcers, bleeds = [(day, *draw.choice(ranks)) for day in days(5)], days(4)
    long = [(first, last) for first, last in joined(stays, 0) if last - first + 1 >= 4]
    high = [day for day, *result in tests if tuple(result) in units[1:3]]
    found = {
        "stay": [first for first, _ in joined(stays, 0)],
        "long_stay": [first for first, _ in long],
        "high": high,
        "high_twice": [day for day in high if near(high, day, -20, -5)],
        "era": [first for first, last in joined(fills, 2) if last - first + 1 >= 8],
        "main_ulcer": [
            day for day, *rank in ulcers if tuple(rank) in ranks[:2] and any(a <= day <= b for a, b in long)
        ],
    }
    found["new_bleed"] = [
        day
        for day in bleeds
        if near(high, day, -9, 9) >= 2
        and near(found["stay"], day, -30, 0)
        and not near(found["era"], day, -10, -1)
    ]
    kinds = {cdm.ADMISSION: stays, cdm.ASPIRIN: fills, cdm.CREATININE: tests, cdm.ULCER: ulcers}
    records = [(concept, *each) for concept, own in kinds.items() for each in own]
    return [*records, *((cdm.BLEED, day) for day in bleeds)], found


@pytest.fixture(scope="module")
def hospital(tmp_path_factory):
    draw, database, found = random.Random(0), cdm.Database(), {}
    for person in range(1, 500):
        records, found[person] = patient(draw)
        database.patient(person, (cdm.TARGET if person % 2 else cdm.COMPARATOR, 0), *records)
    assert all(sum(bool(each[name]) for each in found.values()) > 20 for name in SETS)
    return database.write(tmp_path_factory.mktemp("hospital")), found


def test_each_set_serves_as_an_outcome(tmp_path, hospital):
    folder, found = hospital
    document = cdm.study(concepts=SETS, secondary_outcomes=[*SETS], new_users={"outcome_washout_days": 3})
    table = cdm.compiled(folder, tmp_path, document)
    for person, sets in found.items():
        for name, days in sets.items():
            later = sorted(day for day in days if day > 0)
            expected = (None,) if any(-3 < day <= 0 for day in days) else (bool(later), [*later, 365][0])
            assert cdm.values(table, person, name, f"days_to_{name}")[: len(expected)] == expected


def test_each_set_serves_as_a_criterion(tmp_path, hospital):
    folder, found = hospital
    lookbacks = {f"some_{name}": {"concepts": name, "days": [-15, -2]} for name in SETS}
    document = cdm.study(concepts=SETS, lookbacks=lookbacks, new_users={"landmark_days": 9})
    table = cdm.compiled(folder, tmp_path, document)
    for person, sets in found.items():
        for name, days in sets.items():
            expected = any(day < 0 for day in days), any(-15 <= day <= -2 for day in days)
            assert cdm.values(table, person, name, f"some_{name}") == expected


@pytest.mark.parametrize(
    ("event", "treatment", "ahead"), [("main_ulcer", "high_twice", 0), ("high", "era", 7)]
)
def test_each_set_serves_as_an_entry_and_a_treatment(tmp_path, hospital, event, treatment, ahead):
    folder, found = hospital
    entry = {"event": event, "treatment": treatment, "landmark_days": 12}
    document = cdm.study(concepts=SETS, entry=entry)
    table = cdm.compiled(folder, tmp_path, document)
    entered = {person: sets for person, sets in found.items() if sets[event]}
    assert table.rows == len(entered)
    for person, sets in entered.items():
        waits = sorted(wait for day in sets[treatment] if 0 <= (wait := day - min(sets[event])) <= 12 - ahead)
        assert cdm.values(table, person, "treated", "days_to_treatment") == (bool(waits), [*waits, None][0])
    assert ("must start by day 5" in " ".join(design_in_words(parse_study(document)))) == bool(ahead)


def test_early_refills_are_stockpiled(tmp_path):
    draw, database, ends = random.Random(2), cdm.Database(), {}
    for person in range(1, 200):
        fills = sorted((day, draw.choice([1, 10])) for day in (0, *draw.choices(range(0, 40, 3), k=5)))
        database.patient(
            person, *((cdm.TARGET, day, None, supply) for day, supply in fills), (cdm.BLEED, 999)
        )
        ends[person] = -1
        for day, supply in fills:
            if day <= ends[person] + 3:
                ends[person] = max(day - 1, ends[person]) + supply
    target, rule = {"include": [cdm.TARGET], "stockpile": True}, {"on_treatment": {"gap_days": 2}}
    table = cdm.compiled(database, tmp_path, cdm.study(concepts={"target": target}, new_users=rule))
    assert {person: cdm.values(table, person, "days_at_risk")[0] for person in ends} == ends


def test_what_an_arm_asks_for_stays_in_the_history(tmp_path):
    database = cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.TARGET, -9), (cdm.DIABETES, -5))
    database.patient(2, (cdm.COMPARATOR, 0), (cdm.BLEED, 4))
    target = {"include": [cdm.TARGET], "with": {"concepts": "diabetes", "days": [-30, -1]}}
    table = cdm.compiled(
        database, tmp_path, cdm.study(concepts={"target": target, "diabetes": [cdm.DIABETES]})
    )
    assert {concept for concept, _ in cdm.history_of(table, 1)} == {cdm.DIABETES, cdm.DISEASE}


@pytest.mark.parametrize("access", [Access(barred=(cdm.CREATININE,)), Access(domains=("condition", "drug"))])
def test_a_policy_reaches_whatever_a_set_rests_on(tmp_path, hospital, access):
    concepts = {
        "high": HIGH,
        "bleed": {"include": [cdm.BLEED], "without": {"concepts": "high", "days": [0, 0]}},
    }
    with pytest.raises(Unusable, match="policy does not allow the concept set 'high'") as raised:
        cdm.compiled(hospital[0], tmp_path, cdm.study(concepts=concepts), access)
    assert raised.value.is_denied


@pytest.mark.parametrize(
    ("concepts", "fault", "reason"),
    [
        ({"bleed": HIGH}, (cdm.CREATININE, 5, 200, cdm.UMOL_L), "other units"),
        (
            {"high": HIGH, "bleed": {"include": [cdm.BLEED], "with": {"concepts": "high", "days": [-3, 0]}}},
            (cdm.CREATININE, 5, None, cdm.MG_DL),
            "blank values",
        ),
        ({"bleed": {"include": [cdm.ULCER], "position": "primary"}}, (cdm.ULCER, 5), "blank positions"),
    ],
)
@pytest.mark.parametrize("faulty", [2, 196])
def test_a_doubt_is_weighed_against_all_who_have_such_records(tmp_path, concepts, fault, reason, faulty):
    """Only three patients have the outcome, which must not make two doubtful records seem many."""
    database = cdm.Database()
    for person in range(200):
        is_struck = person >= 197
        sound = (
            (cdm.CREATININE, 5, 1 + is_struck, cdm.MG_DL),
            (cdm.ULCER, 5, PRIMARY if is_struck else SECONDARY),
        )
        records = [fault] if person < faulty else sound
        database.patient(person, (cdm.TARGET if person % 2 else cdm.COMPARATOR, 0), (cdm.BLEED, 6), *records)
    stated = cdm.compiled(database, tmp_path, cdm.study(concepts=concepts)).provenance
    doubts = [each for each in stated.doubts if (each.concept_set, each.reason) == ("bleed", reason)]
    assert max(each.patients for each in doubts) == faulty
    assert any(each.could_matter and not each.only_warns for each in doubts) == (faulty > 2)
    assert {*stated.set_people, *(each.concept_set for each in stated.doubts)} <= {
        None,
        *cdm.STUDY["concepts"],
        *concepts,
    }


@pytest.mark.parametrize("keys", [{"position": "primary"}, {"value": "> 1", "unit": 0}])
def test_a_key_that_cannot_suit_a_sets_concepts_is_not_blamed_on_the_hospital(tmp_path, hospital, keys):
    with pytest.raises(Unusable, match="'bleed' cannot be used here: the study asks for its"):
        cdm.compiled(hospital[0], tmp_path, cdm.study(concepts={"bleed": {"include": [cdm.ASPIRIN], **keys}}))


def test_the_study_is_the_same_once_written_out_or_put_through_the_form():
    parsed = parse_study(
        cdm.study(concepts=SETS, secondary_outcomes=["New_Bleed", "main_ulcer", "high_twice"])
    )
    document, faults = form.to_document(form.to_texts(as_written(parsed), "new_users"), "new_users")
    assert not faults and parse_study(document) == parsed
    assert unused_sets(parsed) == ["ulcer"]
    assert set_in_words(parsed.concepts["new_bleed"], str) == (
        "21, with descendants; with at least 2 of high, starting from day -9 up to day 9; with at least 1 of "
        "stay, starting from day -30 up to day 0; with none of era, starting from day -10 up to day -1"
    )


def test_a_variant_changes_one_key_of_a_set():
    changes = {"concepts": {"new_bleed": {"with": {"concepts": "stay", "days": [0, 0]}, "without": ""}}}
    series = parse_series(cdm.study(concepts=SETS, outcome="new_bleed", variants={"simpler": changes}))
    words = set_in_words(series[-1].study.concepts["new_bleed"], str)
    assert words == "21, with descendants; with at least 1 of stay, starting from day 0 up to day 0"


AHEAD = {"include": [cdm.ULCER], "with": {"concepts": "bleed", "days": [0, 30]}}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"concepts": {"a": {"of": "b"}, "b": {"of": "ulcer", "during": "a"}}}, "defined by itself"),
        ({"concepts": {"a": {"of": "ulcr"}}}, "Did you mean 'ulcer'"),
        ({"concepts": {"a": {"of": "ulcer", "include": [1]}}}, "only one of these"),
        ({"concepts": {"a": {"include": [1], "value": "< 3"}}}, "need each other"),
        ({"concepts": {"a": {"include": [1], "value": 3}}}, "`concepts.a.value`"),
        ({"concepts": {"a": HIGH | {"value": "3; DROP TABLE person"}}}, "not a comparison"),
        ({"concepts": {"a": HIGH | {"value": "between 5 and 3"}}}, "smaller first"),
        ({"concepts": SETS | {"a": {"of": "era", "position": "primary"}}}, "`gap_days`"),
        ({"concepts": {"a": {"include": [1], "with": [{"concepts": "bleed", "day": [0, 1]}]}}}, "'days'"),
        (
            {"concepts": {"a": {"include": [1], "without": {"concepts": "bleed", "days": [1, 0]}}}},
            "earlier day",
        ),
        ({"concepts": {"target": AHEAD}}, "`landmark_days` to 30"),
        ({"concepts": {"target": SETS["era"]}, "new_users": {"landmark_days": 6}}, "`landmark_days` to 7"),
        ({"concepts": {"ulcer": AHEAD}, "cohort": "NOT ulcer"}, "`landmark_days` to 29"),
        (
            {"concepts": {"ulcer": AHEAD}, "lookbacks": {"a": {"concepts": "ulcer", "days": [-99, -29]}}},
            "day 1\\.",
        ),
        (
            {"concepts": {"ulcer": AHEAD}, "covariates": ["ulcer"], "new_users": {"landmark_days": 30}},
            "past day 0",
        ),
        ({"concepts": {"a": {"death": True}, "target": {"of": "a"}}}, "can only be an outcome"),
        ({"concepts": {"a": HIGH, "b": {"of": "a.records"}}}, "Unknown concept set"),
        ({"concepts": {f"s{at}": {"of": f"s{at + 1}"} for at in range(50)} | {"s50": [1]}}, "deep"),
        ({"concepts": {f"s{at + 1}": {"of": f"s{at}"} for at in range(10, 40)} | {"s10": [1]}}, "deep"),
    ],
)
def test_a_mistake_is_named(changes, message):
    with pytest.raises(StudyError, match=message):
        parse_study(cdm.study(**changes))
