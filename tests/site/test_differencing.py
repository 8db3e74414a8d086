"""Pairs and chains of studies that would single out a few patients, and ordinary ones that must pass."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedeffect.site.database import Database
from fedeffect.site.differencing import TooClose, clear
from fedeffect.site.history import RECENT, History
from fedeffect.site.policy import Release
from fedeffect.site.row_sets import row_sets
from fedeffect.site.sketch import Block
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import FollowUp, Question

ROWS = 4000


def patients(rows=ROWS):
    """`n` numbers the patients, and the even ones are treated, so a condition can pick exactly d of them."""
    random = np.random.default_rng(0)
    n = np.arange(2 * ROWS)
    columns = {
        "patient_id": n,
        "n": n,
        "drug": 1 - n % 2,
        "other_drug": random.integers(2, size=len(n)),
        "died": random.random(len(n)) < 0.2,
        "days": random.gamma(2, 30, len(n)),
    }
    return {name: values[:rows].astype(float) for name, values in columns.items()}


@pytest.fixture
def release(tmp_path):
    """Releases a study, and gives the subgroups that were withheld."""
    history = History(Database(tmp_path / "site.sqlite"))

    def run(columns=None, limits=None, **parts):
        defaults = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ()}
        sets = row_sets(Question(**defaults | parts), MemoryTable.of(columns or patients()))
        clearance = clear(repr(parts), sets, history, limits or Release())
        history.record(clearance)
        return clearance.withheld

    return run


@settings(max_examples=50, deadline=None)
@given(st.integers(0, 2**32), st.integers(0, 40))
def test_sketches_never_look_further_apart_than_their_sets(seed, changed):
    random = np.random.default_rng(seed)
    people = np.sort(random.integers(2**63, size=500).astype(np.uint64))
    keys = np.repeat(people, random.integers(1, 5, size=500))
    first = random.random(len(keys)) < 0.5
    second = first ^ np.isin(keys, people[:changed])
    a, b = (arms.both for arms in Block(keys, keys % 3 == 0).sketches([first, second]))
    assert np.count_nonzero(a.weights != b.weights) <= changed
    assert abs(a.size - b.size) <= changed + 1e-9
    assert (a.name == b.name) == (changed == 0)
    assert a.patients <= len(np.unique(keys[first]))


@pytest.mark.parametrize("few", [1, 2, 10])
def test_a_cohort_a_few_patients_from_an_earlier_one_is_declined(release, few):
    release(cohort="n >= 100")
    with pytest.raises(TooClose, match="cohort"):
        release(cohort=f"n >= {100 + few}")


def test_a_cohort_near_those_whom_an_earlier_one_left_out_is_declined(release):
    release(cohort="n >= 900")
    with pytest.raises(TooClose, match="cohort"):
        release(cohort="n < 899")
    assert release(cohort="n < 900") == set()


def test_the_same_rows_may_be_asked_for_again_in_any_words(release):
    release(cohort="n >= 100", subgroups={"a": "n < 900"})
    assert release(cohort="NOT n < 100", subgroups={"b": "n BETWEEN 0 AND 899", "c": "n >= 900"}) == set()


def test_a_declined_study_leaves_no_trace(release):
    release(cohort="n >= 100")
    with pytest.raises(TooClose):
        release(cohort="n >= 118")
    assert release(cohort="n >= 132") == set()


def test_a_difference_that_is_small_in_one_arm_is_declined(release):
    release()
    with pytest.raises(TooClose):
        release(cohort="(drug = 1 AND n >= 400) OR (drug = 0 AND n > 1)")


@pytest.mark.parametrize("treatment", ["drug = 1 OR n = 7", "drug = 0 OR n = 8"])
def test_a_treatment_near_an_earlier_one_or_its_opposite_is_declined(release, treatment):
    release()
    with pytest.raises(TooClose, match="treatment"):
        release(treatment=treatment)


@pytest.mark.parametrize("second", ["n < 901", "n >= 901", "n < 900 OR n = 3000"])
@pytest.mark.parametrize("treatment", ["drug", "other_drug"])
def test_a_subgroup_near_an_earlier_one_or_its_complement_is_withheld(release, second, treatment):
    release(subgroups={"young": "n < 900"})
    assert release(treatment=treatment, subgroups={"near": second, "far": "n < 2000"}) == {"near"}


def test_subgroups_are_compared_within_one_study(release):
    assert release(subgroups={"a": "n < 900", "b": "n < 901"}) == {"b"}


def test_subgroups_are_compared_inside_the_cohort(release):
    assert release(cohort="n < 2000", subgroups={"a": "n BETWEEN 900 AND 1998", "b": "n >= 900"}) == {"b"}


def test_a_cohort_near_an_earlier_subgroup_or_its_complement_is_declined(release):
    release(subgroups={"young": "n < 900"})
    for cohort in ("n < 901", "n >= 901"):
        with pytest.raises(TooClose):
            release(cohort=cohort)


BANDS = ["n < 500", "n BETWEEN 500 AND 999", "n BETWEEN 1000 AND 1999", "n BETWEEN 2000 AND 2999"]


def test_bands_that_leave_one_patient_over_are_caught_in_one_study(release):
    subgroups = dict(zip("abcd", BANDS, strict=True))
    assert release(subgroups=subgroups | {"e": "n > 3000"}) == {"e"}
    assert release(subgroups=subgroups | {"e": "n >= 3000"}) == set()


def test_bands_that_leave_one_patient_over_are_caught_across_studies(release):
    for cohort in ("n < 3500", *BANDS):
        release(cohort=cohort)
    with pytest.raises(TooClose):
        release(cohort="n BETWEEN 3001 AND 3499")


def test_bands_that_leave_one_patient_over_are_caught_under_another_treatment(release):
    for cohort in BANDS[:3]:
        release(cohort=cohort)
    with pytest.raises(TooClose):
        release(cohort="n <= 2000", treatment="other_drug")


def test_pairs_are_still_compared_after_many_other_studies(release):
    columns = patients() | {f"x{i}": np.random.default_rng(i).random(ROWS) < 0.5 for i in range(RECENT)}
    release(columns, cohort="n >= 100")
    for i in range(0, RECENT, 8):
        assert release(columns, subgroups={f"s{j}": f"x{j}" for j in range(i, i + 8)}) == set()
    with pytest.raises(TooClose):
        release(columns, cohort="n >= 101")


def test_a_refresh_that_adds_a_few_patients_is_declined_until_it_adds_more(release):
    release()
    with pytest.raises(TooClose):
        release(patients(ROWS + 3))
    assert release(patients(ROWS + 60)) == set()


def test_a_refresh_is_noticed_without_an_identifier(release):
    def anonymous(rows):
        return {name: values for name, values in patients(rows).items() if name != "patient_id"}

    release(anonymous(ROWS))
    with pytest.raises(TooClose):
        release(anonymous(ROWS + 3))


def test_one_patient_with_many_admissions_counts_as_one(release):
    columns = patients()
    columns["patient_id"][:60] = 0
    assert release(columns, subgroups={"one": "n < 60"}) == {"one"}
    with pytest.raises(TooClose):
        release(columns, cohort="n >= 60")


@pytest.mark.parametrize("outcome", ["died = 1 OR n < 4", "died = 0 AND n >= 4", "copy"])
def test_a_variant_of_an_earlier_outcome_is_declined(release, outcome):
    columns = patients()
    columns["copy"] = np.where(columns["n"] == 5, 1 - columns["died"], columns["died"])
    release(columns)
    with pytest.raises(TooClose, match="outcome"):
        release(columns, outcome=outcome)


def test_a_variant_of_a_rare_outcome_is_declined(release):
    release(outcome="died = 1 AND n < 30")
    with pytest.raises(TooClose, match="outcome"):
        release(outcome="(died = 1 AND n < 30) OR n = 77")


def test_a_negative_control_may_not_be_a_variant_of_the_outcome(release):
    with pytest.raises(TooClose, match="negative control"):
        release(negative_controls=("died = 1 OR n < 4",))


@pytest.mark.parametrize("value", [1e6, np.nan])
def test_a_refresh_that_changes_one_measured_outcome_is_declined(release, value):
    columns = patients()
    release(columns, outcome="days", outcome_type="continuous")
    columns["days"][9] = value
    with pytest.raises(TooClose, match="outcome"):
        release(columns, outcome="days", outcome_type="continuous")


def test_a_horizon_that_takes_in_one_more_event_is_declined(release):
    columns = patients()
    times = np.sort(columns["days"][columns["died"] == 1]).tolist()
    release(outcome_type="survival", follow_up=FollowUp(time="days", horizon=times[400]))
    with pytest.raises(TooClose, match="outcome"):
        release(outcome_type="survival", follow_up=FollowUp(time="days", horizon=times[401]))


@pytest.mark.parametrize("events", [0, 1, 5, 59, 60])
def test_a_first_study_goes_through_whatever_its_outcomes(release, events):
    columns = patients(60)
    columns["died"] = (columns["n"] < events).astype(float)
    columns["died"][[20, 31]] = np.nan
    assert release(columns) == set()


def test_different_rare_outcomes_go_through_at_a_small_site(release):
    columns = patients(60)
    columns |= {"stroke": np.isin(columns["n"], [1, 2]), "bleed": np.isin(columns["n"], [2, 9, 12])}
    for outcome in ("stroke", "bleed", "died", "bleed = 0"):
        assert release(columns, outcome=outcome) == set()


def test_outcomes_that_are_blank_for_the_same_patients_are_not_variants(release):
    columns = patients(200)
    lost = np.where(columns["n"] >= 140, np.nan, 0)
    columns |= {
        "cause": np.where(columns["n"] < 6, columns["n"] // 2 + 1, lost),
        "bleed": lost + (columns["n"] == 9),
    }
    assert release(columns, outcome="cause = 1", negative_controls=("cause = 2", "bleed")) == set()
    assert release(columns, outcome="cause = 3") == set()


def test_an_outcome_made_unknown_for_one_patient_is_declined(release):
    columns = patients()
    columns["died"][7], columns["days"][7] = 0, np.nan
    release(columns)
    with pytest.raises(TooClose, match="outcome"):
        release(columns, outcome="died = 1 OR days < 0")


def test_a_rare_outcome_goes_through_in_a_clearly_different_cohort(release):
    release(outcome="died = 1 AND days > 100")
    assert release(outcome="died = 1 AND days > 100", cohort="n >= 100") == set()


def test_a_hospital_can_turn_the_check_off(release):
    release(cohort="n >= 100")
    assert release(limits=Release(min_difference=1), cohort="n >= 101") == set()


def with_losses():
    """From 3000 on, patients are lost to follow-up."""
    columns = patients()
    columns["fell"] = np.roll(columns["died"], 1)
    for name in ("died", "days"):
        columns[name][3000:] = np.nan
    return columns


LOST_OUTCOMES = [
    {},
    {"outcome": "days", "outcome_type": "continuous"},
    {"outcome": "fell", "outcome_type": "survival", "follow_up": FollowUp(time="days", horizon=90)},
    {"outcome": "fell", "negative_controls": ("died",)},
]


@pytest.mark.parametrize("parts", LOST_OUTCOMES)
@pytest.mark.parametrize(
    "cohorts", [("n < 900", "n <= 900 OR n >= 3000"), ("n <= 900 OR n >= 3000", "n < 900")]
)
def test_patients_without_an_outcome_cannot_pad_a_cohort(release, parts, cohorts):
    release(with_losses(), cohort=cohorts[0], **parts)
    with pytest.raises(TooClose, match="recorded outcome"):
        release(with_losses(), cohort=cohorts[1], **parts)
    assert release(with_losses(), cohort=f"{cohorts[0]} OR n BETWEEN 3000 AND 3499", **parts) == set()


def test_padding_is_noticed_after_another_outcome_and_in_other_words(release):
    release(with_losses(), cohort="n < 900")
    assert release(with_losses(), cohort="n <= 900 OR n >= 3000", outcome="fell") == set()
    with pytest.raises(TooClose, match="recorded outcome"):
        release(with_losses(), cohort="n <= 900 OR n >= 3000", outcome="died = 0 AND n >= 0")


@pytest.mark.parametrize("padded", ["n <= 900 OR n >= 3500", "n BETWEEN 901 AND 3499"])
def test_patients_without_an_outcome_cannot_pad_a_subgroup(release, padded):
    assert release(with_losses(), subgroups={"a": "n < 900", "b": padded}) == {"b"}
    assert release(with_losses(), subgroups={"c": padded}) == {"c"}


def test_patients_without_an_outcome_cannot_pad_a_combination(release):
    for cohort in BANDS[:3]:
        release(with_losses(), cohort=cohort)
    with pytest.raises(TooClose, match="recorded outcome"):
        release(with_losses(), cohort="n <= 2000 OR n >= 3000")


@pytest.mark.parametrize("blanks", [1, 3, 10])
def test_a_few_blank_outcomes_cost_no_study_and_no_subgroup(release, blanks):
    columns = patients()
    columns["fell"] = np.roll(columns["died"], 1)
    columns["died"][:blanks] = columns["days"][950 : 950 + blanks] = np.nan
    subgroups = {"a": "n < 900", "b": "n >= 900", "c": "n < 2000"}
    related = "died = 1 OR days > 60"
    assert release(columns, subgroups=subgroups, negative_controls=("fell", "days > 90")) == set()
    for outcome in ("fell", related):
        assert release(columns, outcome=outcome, subgroups=subgroups) == set()


def test_a_negative_control_that_is_nearly_always_blank_costs_no_study(release):
    columns = patients()
    columns["days"][6:] = np.nan
    for cohort in (None, "n < 2000 AND n > 1"):
        assert release(columns, cohort=cohort, negative_controls=("days > 50",)) == set()


@pytest.mark.parametrize("last", range(3))
@pytest.mark.parametrize("wording", ["died = 1 AND n <> {} AND n < 2000", "died = 0 OR n = {}"])
def test_an_outcome_on_two_halves_and_its_variant_on_the_whole_are_caught(release, wording, last):
    victim = np.flatnonzero(patients()["died"])[0]
    studies = [
        {"cohort": "n < 900"},
        {"cohort": "n BETWEEN 900 AND 1999"},
        {"cohort": "n < 2000", "outcome": wording.format(victim)},
    ]
    final = studies.pop(last)
    for study in studies:
        release(**study)
    with pytest.raises(TooClose, match="outcome"):
        release(**final)


def test_an_outcome_cannot_stand_in_for_a_cohort(release):
    victim = np.flatnonzero(patients()["died"])[200]
    release(cohort=f"n < {victim}")
    with pytest.raises(TooClose, match="outcome"):
        release(outcome=f"died = 1 AND n <= {victim}")


def test_a_related_outcome_does_not_block_an_outcome_in_a_clearly_different_cohort(release):
    release()
    release(outcome="died = 1 AND days > 60")
    assert release(cohort="n >= 30") == set()


@pytest.mark.parametrize("outcome", ["died", "died = 1", "died = 0"])
def test_an_outcome_may_be_reworded_in_a_clearly_different_cohort(release, outcome):
    release()
    assert release(cohort="n >= 30", outcome=outcome) == set()


def test_the_count_of_unknown_treatments_cannot_be_moved_by_one_patient(release):
    columns = patients()
    columns["drug"][4::5] = np.nan
    release(columns, cohort="n < 900")
    with pytest.raises(TooClose, match="cohort"):
        release(columns, cohort="n < 900 OR n = 904")
    assert release(columns, cohort="n < 940") == set()
