"""A condition selects the patients that its author meant at every site, or that site refuses it by name."""

import numpy as np
import pytest

from fedeffect.combining.estimate.unseen import PredictionError
from fedeffect.study.memory import MemoryTable
from tests.cohort.vetting.test_coding import refused
from tests.worlds.wards import BINARY, EXACT, run, wards

ROWS = 1500
LENIENT = {"coverage": {"min_patient_share": 0.0}}


def network(first, others):
    """Three sites. Each function takes a generator and a site's columns, and gives it more."""
    sites = wards(ROWS, ROWS, ROWS)
    for at, columns in enumerate(sites.values()):
        columns["patient_id"] = np.arange(ROWS)
        columns |= (others if at else first)(np.random.default_rng([3, at]), columns)
    return sites


def coded(codes, kind=object):
    return lambda random, _: {"dx": random.choice(np.array(codes, object), ROWS).astype(kind)}


def reasons(sites, **study):
    return {each.site: each.reason for each in run(sites, **LENIENT | study).non_contributors}


DOTTED, UNDOTTED = ["038.9", "041.1", "410.71", "428.0", "486"], ["4280", "42731", "436", "5849", "486"]
STRIPPED = ["38.9", "41.1", "410.71", "428", "486"]
SOUND = ["410.71", "486", "V58.1"]


@pytest.mark.parametrize(
    ("cohort", "held", "kind", "elsewhere"),
    [
        ("dx NOT LIKE '038%'", DOTTED, float, DOTTED),
        ("dx NOT LIKE '038%'", STRIPPED, object, SOUND),
        ("dx NOT LIKE '038%'", [*STRIPPED, "V58.61", "E849.0"], object, [*SOUND, "E849.0"]),
        ("dx LIKE '41%'", DOTTED, float, DOTTED),
        ("dx NOT LIKE '428.0%'", STRIPPED, object, SOUND),
        ("dx BETWEEN '390' AND '459'", UNDOTTED, float, [*UNDOTTED, "V5811"]),
    ],
)
def test_a_test_of_text_that_the_site_has_lost_is_refused(cohort, held, kind, elsewhere):
    found = reasons(network(coded(held, kind), coded(elsewhere)), cohort=cohort)
    assert list(found) == ["site_0"] and "'dx'" in found["site_0"]


@pytest.mark.parametrize(
    ("cohort", "codes", "held", "kind"),
    [
        ("dx IN ('038.9', '428.0')", DOTTED, DOTTED, float),
        ("dx BETWEEN '390' AND '459'", [*DOTTED, "V58.1"], [*DOTTED, "999"], float),
        ("dx LIKE '428%' OR dx LIKE '43%'", UNDOTTED, UNDOTTED, float),
        ("dx IN ('038.9', '428.0')", DOTTED, STRIPPED, object),
        ("dx IN ('038.9', '428.0')", [*DOTTED, "-"], [*STRIPPED, "-"], object),
        ("dx IN ('038.9', '428.0')", [*DOTTED, "V58.61"], [*STRIPPED, "V58.61"], object),
        (
            "dx LIKE '486%' OR dx LIKE 'V%'",
            [*DOTTED, "V58.1", "E849.0"],
            [*STRIPPED, "V58.1", "E849.0"],
            object,
        ),
    ],
)
def test_codes_held_as_numbers_select_the_same_patients_as_their_text(cohort, codes, held, kind):
    expected = run(network(coded(codes), coded(codes)), EXACT, cohort=cohort).estimate
    found = run(
        network(coded(held, kind), coded(codes if kind is float else held)), EXACT, cohort=cohort, **LENIENT
    ).estimate
    assert (refused(found), found.effect) == ({}, expected.effect)


def test_a_few_patients_whose_codes_sort_otherwise_do_not_show():
    def few(random, _):
        return {"dx": np.where(np.arange(ROWS) < 10, 4280, random.choice([410.0, 436, 486], ROWS))}

    assert reasons(network(few, few), cohort="dx BETWEEN '390' AND '459'") == {}


@pytest.mark.parametrize("codes", [["401.9", "518.81", "486"], ["50458057830", "50458057831", "3089421"]])
@pytest.mark.parametrize("others", [object, float])
def test_a_covariate_of_codes_is_adjusted_for_where_it_is_held_as_numbers(codes, others):
    def confounded(kind):
        def columns(random, _):
            place = random.choice(3, ROWS, p=[0.1, 0.1, 0.8])
            treated = random.random(ROWS) < np.array([0.15, 0.85, 0.5])[place]
            days = 40 * (place == 1) + 2 * treated + random.normal(0, 1, ROWS)
            return {"dx": np.array(codes, object)[place].astype(kind), "treated": treated * 1.0, "days": days}

        return columns

    estimate = run(network(confounded(float), confounded(others)), EXACT, covariates=["dx"]).estimate
    assert refused(estimate) == {}
    assert estimate.sites[0].own.estimate == pytest.approx(2, abs=0.3)


def strokes(blank_rows):
    def columns(random, _):
        return {"stroke": np.where(np.arange(ROWS) < blank_rows, np.nan, random.random(ROWS) < 0.05)}

    return columns


EITHER = "died = 1 OR stroke = 1"
FOLLOWED = {"outcome_type": "survival", "follow_up": {"time": "lab", "horizon": 140}}


@pytest.mark.parametrize("blank_rows", [ROWS, ROWS // 5])
@pytest.mark.parametrize(
    "study",
    [
        {"outcome": EITHER},
        {"outcome": "died = 1 AND stroke = 0"},
        {"outcome": "bad", "derived": {"bad": EITHER}},
        {"outcome": "bad", "outcome_type": "continuous", "derived": {"bad": f"3 * ({EITHER})"}},
        {"outcome": EITHER, "covariates": ["age"]} | FOLLOWED,
        {"negative_controls": ["sprain = 1 OR stroke = 1"]},
    ],
)
def test_an_outcome_that_is_known_for_one_answer_only_is_refused(study, blank_rows):
    sites = network(strokes(blank_rows), strokes(0))
    if "negative_controls" in study and blank_rows == ROWS:  # it lacks the control, and has no part in that
        (omission,) = run(sites, **BINARY | study).estimate.omissions
        assert omission.part.startswith("negative_controls") and omission.sites == ("site_0",)
        return
    found = reasons(sites, **BINARY | study)
    assert list(found) == ["site_0"] and "'stroke'" in found["site_0"]


@pytest.mark.parametrize(
    ("blank_rows", "study"),
    [
        (10, {"outcome": EITHER}),
        (500, {"outcome": "died = 1 OR (stroke IS NOT NULL AND stroke = 1)"}),
        (500, {"outcome": f"COALESCE({EITHER}, 0) = 1"}),
        (500, {"outcome": EITHER, "cohort": "stroke IS NOT NULL"}),
    ],
)
def test_a_few_blanks_and_each_remedy_pass(blank_rows, study):
    assert reasons(network(strokes(blank_rows), strokes(0)), **BINARY | study) == {}


@pytest.mark.parametrize("cohort", ["hospice = 0", "NOT hospice AND age > 30"])
def test_a_part_that_holds_throughout_the_cohort_decides_nothing(cohort):
    def lost(random, columns):
        died = np.where(random.random(ROWS) < 0.1, np.nan, columns["died"])
        return {"died": died, "hospice": (random.random(ROWS) < 0.2) * 1.0}

    study = BINARY | {"outcome": "died = 1 AND hospice = 0"}
    assert reasons(network(lost, lost), **study, cohort=cohort) == {}
    assert "'died' is blank" in reasons(network(lost, lost), **study)["site_0"]


@pytest.mark.parametrize("cohort", [{}, {"cohort": "died IS NOT NULL"}])
def test_a_rare_part_of_an_outcome_still_decides_who_is_known(cohort):
    def lost(random, _):
        back = np.where(random.random(ROWS) < 0.6, np.nan, random.random(ROWS) < 0.1)
        return {"died": (np.arange(ROWS) < 8) * 1.0, "back": back}

    sites = network(lost, lambda *_: {"back": np.zeros(ROWS)})
    assert (
        "'back' is blank" in reasons(sites, **BINARY | {"outcome": "died = 1 OR back = 1"} | cohort)["site_0"]
    )


def test_patients_with_no_part_of_an_outcome_recorded_are_merely_lost():
    def lost(random, columns):
        stroke = strokes(500)(random, columns)["stroke"]
        return {"stroke": stroke, "died": columns["died"] + 0 * stroke}

    assert reasons(network(lost, lost), **BINARY | {"outcome": EITHER}) == {}


@pytest.mark.parametrize(
    "study",
    [
        {"cohort": "left - came <= 30"},
        {"cohort": "LEAST(left, came) - born > 300"},
        {"cohort": "last - first <= 30", "derived": {"last": "COALESCE(left, came)", "first": "came"}},
    ],
)
def test_dates_held_as_digits_are_not_subtracted(study):
    def dated(random, _):
        came = np.datetime64("2024-01-01") + random.integers(0, 300, ROWS)
        days = {"came": came, "left": came + random.integers(0, 60, ROWS), "born": came - 20_000}
        return {name: np.char.replace(day.astype(str), "-", "").astype(float) for name, day in days.items()}

    sites = network(dated, dated)
    reason = reasons(sites, **study)["site_0"]
    assert "YYYY-MM-DD" in reason
    assert not any(map(str.isdigit, reason)), "a site would withhold it"
    year = {"new_year": "FLOOR(came / 10000) * 10000"}
    assert reasons(sites, cohort="came - new_year < 700", derived=year) == {}
    assert reasons(sites, cohort="FLOOR((came - born) / 10000) >= 18 AND left > came") == {}


@pytest.mark.parametrize(
    ("times", "modulo"), [(1, 10**8), (1, 10**6), (100, 10**10), (10**4, 10**12), (10**6, 10**14)]
)
def test_nor_are_they_with_a_time_of_day_or_without_their_century(times, modulo):
    def dated(random, _):
        came = np.datetime64("2024-01-01") + random.integers(0, 300, ROWS)
        days = {"came": came, "left": came + random.integers(0, 60, ROWS)}
        digits = {name: np.char.replace(day.astype(str), "-", "").astype(int) for name, day in days.items()}
        return {name: each * times % modulo + times // 10 for name, each in digits.items()}

    assert "YYYY-MM-DD" in reasons(network(dated, dated), cohort="left - FLOOR(came) < 1e9")["site_0"]


@pytest.mark.parametrize("order", ["%d%m%Y", "%m%d%Y"])
def test_nor_with_their_year_last(order):
    def dated(random, _):
        came = np.datetime64("2024-01-01") + random.integers(0, 300, ROWS)
        days = {"came": came, "left": came + random.integers(0, 60, ROWS)}
        return {
            name: np.array([int(day.strftime(order)) for day in each.tolist()]) for name, each in days.items()
        }

    assert "YYYY-MM-DD" in reasons(network(dated, dated), cohort="left - came < 1e9")["site_0"]


def test_a_code_without_its_leading_zero_is_refused_unless_it_is_named():
    sites = network(coded(["4111", "99592"]), coded(["04111", "4111", "99592"]))
    found = reasons(sites, cohort="dx IN ('04111', '99592')")
    assert list(found) == ["site_0"] and "'dx'" in found["site_0"]
    assert not reasons(sites, cohort="dx IN ('04111', '99592') AND dx <> '4111'")


def test_a_site_whose_column_has_lost_its_point_zero_is_coded_as_the_others_are():
    sites = network(coded(["5", "10"]), coded(["5.0", "10.0", "2.5"]))
    assert not reasons(sites, cohort="dx = '5.0'")


def test_a_profile_without_a_codes_leading_zero_is_of_a_level_that_the_study_never_saw():
    codes = coded(["04111", "v70", "4280"])
    finished = run(network(codes, codes), covariates=["age", "dx"], modifiers=["dx"])
    with pytest.raises(PredictionError, match="values that the study lacks"):
        finished.predict(MemoryTable.of({"dx": np.array(["4111"], object)}))
