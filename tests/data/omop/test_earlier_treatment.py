"""A treatment that goes on from before an entry is no choice, and one that has ended confounds."""

import random

import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.study.grammar import and_terms
from fedeffect.study.omop.wording import design_in_words
from fedeffect.study.parse import parse_study
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm

RULE = "not_already_treated"
ENTRY = {"event": "admission", "treatment": "target", "landmark_days": 2}


def study(entry=ENTRY, target=(cdm.TARGET,), **changes):
    return cdm.study(entry=entry, concepts={"admission": [cdm.ADMISSION], "target": target}, **changes)


@pytest.mark.parametrize("entry", [ENTRY, {"event": "admission", "treatment": "target", "grace_days": 2}])
def test_only_use_before_day_0_is_history(tmp_path, entry):
    database = cdm.Database()
    for person, day in enumerate((-1, 0, 1)):
        database.patient(person, (cdm.ADMISSION, 0, 5), (cdm.TARGET_PILL, day), (cdm.BLEED, 900))
    table = cdm.compiled(database, tmp_path, study(entry))
    windows = [
        {at for concept, at in cdm.history_of(table, each) if concept == cdm.TARGET} for each in range(3)
    ]
    assert windows == [{0, 1}, set(), set()]


@pytest.mark.parametrize("refills", [(), ((cdm.TARGET, 1, 9),)])
@pytest.mark.parametrize(("gap", "last"), [(None, -1), (0, -2), (5, -7)])
def test_who_is_already_treated_is_known_on_day_0(tmp_path, gap, last, refills):
    database = cdm.Database()
    for person, end in enumerate((last, last + 1)):
        database.patient(person, (cdm.ADMISSION, 0, 5), (cdm.TARGET, -20, end), *refills, (cdm.BLEED, 900))
    table = cdm.compiled(database, tmp_path, study(target={"include": [cdm.TARGET], "gap_days": gap}))
    assert cdm.values(table, 0, RULE, "treated") == (1, bool(refills))
    assert cdm.values(table, 1, RULE) == (0,)


@pytest.mark.parametrize(
    ("cohort", "has_rule"),
    [
        *((each, True) for each in ("age > 1", "NOT long_ago", "long_ago", "NOT target", "NOT lately")),
        *((each, True) for each in ("lately = 0", "NOT (lately OR age < 18)", f"target AND {RULE}")),
        *((each, False) for each in ("target", "lately", "lately > 0 OR age < 18", "target AND NOT lately")),
    ],
)
def test_only_a_cohort_that_asks_for_earlier_users_keeps_those_who_go_on(cohort, has_rule):
    days = {"long_ago": [-365, -30], "lately": [-30, -1]}
    lookbacks = {name: {"concepts": "target", "days": each} for name, each in days.items()}
    parsed = parse_study(study(cohort=cohort, lookbacks=lookbacks))
    assert (RULE in and_terms(parsed.cohort)) == has_rule
    assert ("still on target from before day 0" in " ".join(design_in_words(parsed))) == has_rule
    assert parse_study(as_written(parsed)) == parsed


@pytest.mark.parametrize(
    ("cohort", "derived"),
    [
        ("washed_out", {"washed_out": "NOT lately"}),
        ("doses = 0", {"doses": "lately + long_ago"}),
        ("lately = 0 OR lately IS NULL", None),
    ],
)
def test_a_washout_keeps_the_rule_however_it_is_written(cohort, derived):
    days = {"long_ago": [-60, -31], "lately": [-30, -1]}
    lookbacks = {name: {"concepts": "target", "days": each} for name, each in days.items()}
    document = study(cohort=cohort, lookbacks=lookbacks) | ({"derived": derived} if derived else {})
    assert RULE in and_terms(parse_study(document).cohort)


@pytest.mark.parametrize(
    ("cohort", "derived"),
    [
        ("NOT washed_out", {"washed_out": "NOT lately"}),
        ("doses > 0", {"doses": "lately + long_ago"}),
        ("lately + long_ago > 0", {}),
        ("score > 50", {"score": "lately + age"}),
    ],
)
def test_a_derived_column_can_ask_for_earlier_users(cohort, derived):
    days = {"long_ago": [-60, -31], "lately": [-30, -1]}
    lookbacks = {name: {"concepts": "target", "days": each} for name, each in days.items()}
    document = study(cohort=cohort, lookbacks=lookbacks) | ({"derived": derived} if derived else {})
    assert RULE not in and_terms(parse_study(document).cohort)


def test_earlier_use_neither_confounds_nor_passes_for_none(tmp_path):
    draw, database = random.Random(0), cdm.Database()
    for person in range(8000):
        day0, has_used, goes_on = draw.randrange(2000), draw.random() < 0.25, draw.random() < 0.15
        is_given = not goes_on and draw.random() < (0.8 if has_used else 0.25)
        risk = 0.2 + 0.3 * has_used - 0.15 * (is_given or goes_on)
        records = [(cdm.ADMISSION, day0, day0 + 5), (cdm.NAIL, day0 + draw.randint(-900, 900))]
        records += [(cdm.ASPIRIN, day0 + draw.randint(-900, 900)), *[(cdm.TARGET, day0 + 1)] * is_given]
        records += [(cdm.TARGET, day0 - 60, day0 - 1)] * has_used + [
            (cdm.TARGET, day0 - 1, day0 + 2)
        ] * goes_on
        records += [(cdm.BLEED, day0 + draw.randint(3, 300))] * (draw.random() < risk)
        database.patient(person, *records, periods=[(day0 - 900, day0 + 900)])
    estimate = run_study(parse_study(study()), {"site": cdm.compiled(database, tmp_path, study())}).estimate
    assert estimate.rows == pytest.approx(0.85 * 8000, rel=0.02)
    assert abs(estimate.effect.estimate + 0.15) < 0.035
