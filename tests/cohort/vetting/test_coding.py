"""A column that is not what the study takes it for is refused by name. A true difference is not."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.messages.request import header_of
from fedeffect.study.model import StudyError
from tests.worlds.wards import (
    BINARY,
    COVARIATES,
    EXACT,
    covers,
    entry,
    known,
    redrawn,
    run,
    wards,
)

SURVIVAL = {"outcome": "event", "outcome_type": "survival", "follow_up": {"time": "time", "horizon": 90}}


def words(flags, no, yes):
    return np.where(flags == 1, yes, no).astype(object)


def network(count=4, rows=1500):
    sites = wards(*[rows] * count)
    for at, columns in enumerate(sites.values()):
        random = np.random.default_rng([7, at])
        event = random.exponential(150 * np.exp(-columns["risk"]))
        ended = random.exponential(200, rows)
        columns |= {
            "fever": random.normal(37.4, 0.8, rows).round(1),
            "weight": random.normal(78, 15, rows).round(1),
            "urea": random.lognormal(1.5, 0.4, rows).round(1),
            "status": words(columns["died"], "alive", "dead"),
            "arm": words(columns["treated"], "placebo", "drug"),
            "sex": words(random.integers(0, 2, rows), "male", "female"),
            "rare": (random.random(rows) < 0.08) * 1.0,
            "hospice": (random.random(rows) < 0.1) * 1.0,
            "scarce": (np.arange(rows) % 50 == 0) * 1.0,
            "nights": np.ceil(event / 40),
            "time": np.minimum(event, ended),
            "event": (event <= ended) * 1.0,
        }
    return sites


def refused(estimate):
    return {site.site: site.reason for site in estimate.sites if site.status == "not_estimable"}


def renamed(old, new):
    return lambda values: np.where(values == old, new, values).astype(object)


MISCODED = {
    "Fahrenheit in a cohort": ("fever", lambda x: x * 1.8 + 32, {"cohort": "fever > 37"}),
    "Fahrenheit that lets nobody in": ("fever", lambda x: x * 1.8 + 32, {"cohort": "fever < 38"}),
    "pounds in a cohort": ("weight", lambda x: x * 2.2046, {"cohort": "weight > 80"}),
    "other units in a treatment": ("urea", lambda x: x * 6, {"treatment": "urea > 5"}),
    "other units in an outcome": ("urea", lambda x: x / 1000, BINARY | {"outcome": "urea > 5"}),
    "other units in a subgroup": ("weight", lambda x: x * 1000, {"subgroups": {"heavy": "weight > 90"}}),
    "an outcome in hours": ("days", lambda x: x * 24, {}),
    "an outcome with its sign reversed": ("days", lambda x: 20 - x, {}),
    "follow-up in hours": ("time", lambda x: x * 24, SURVIVAL),
    "follow-up in weeks": ("time", lambda x: x / 7, SURVIVAL),
    "another word for the event": (
        "status",
        renamed("dead", "died"),
        BINARY | {"outcome": "status = 'dead'"},
    ),
    "another word for no event": (
        "status",
        renamed("alive", "home"),
        BINARY | {"outcome": "status <> 'alive'"},
    ),
    "another word for an arm": ("arm", renamed("drug", "active"), {"treatment": "arm = 'drug'"}),
    "letters in a cohort": ("sex", lambda x: words(x == "male", "f", "m"), {"cohort": "sex = 'female'"}),
    "arms coded 1 and 2": ("treated", lambda x: x + 1, {"treatment": "treated = 1"}),
    "events coded 1 and 2": ("died", lambda x: x + 1, BINARY | {"outcome": "died = 1"}),
    "a cohort coded 1 and 2": ("hospice", lambda x: x + 1, {"cohort": "hospice = 1"}),
    "an outcome filled with zeros": ("died", lambda x: 0 * x, BINARY),
    "an outcome that is one word": (
        "status",
        renamed("dead", "alive"),
        BINARY | {"outcome": "status = 'dead'"},
    ),
    "an exclusion filled with zeros": ("hospice", lambda x: 0 * x, {"cohort": "hospice = 0"}),
    "0 for an unknown outcome": ("weight", lambda x: x * (np.arange(1500) % 50 > 0), {"outcome": "weight"}),
    "0 for unknown in a cohort": ("urea", lambda x: x * (np.arange(1500) % 9 > 0), {"cohort": "urea < 4"}),
    "a small factor in a tight measure": ("fever", lambda x: x * 1.2, {"cohort": "fever > 37"}),
    "arms swapped": ("treated", lambda x: 1 - x, {}),
    "a rare event reversed": ("rare", lambda x: 1 - x, BINARY | {"outcome": "rare"}),
    "a common event reversed": ("died", lambda x: 1 - x, BINARY),
    "censoring for the event": ("event", lambda x: 1 - x, SURVIVAL),
}


@pytest.mark.parametrize("count", [3, 4])
@pytest.mark.parametrize("fault", MISCODED)
def test_a_miscoded_site_is_refused_by_name_even_if_it_is_late(fault, count):
    column, recode, study = MISCODED[fault]
    sites = network(count)
    sites["site_1"][column] = recode(sites["site_1"][column])
    reasons = refused(run(sites, {"late": ["site_1"] * (count == 4)}, **study).estimate)
    assert list(reasons) == ["site_1"]
    assert repr(column) in reasons["site_1"]


@pytest.mark.parametrize("count", [3, 4])
def test_other_units_in_a_control_leave_a_site_out_of_it_by_name_even_if_it_is_late(count):
    sites = network(count)
    sites["site_1"]["urea"] *= 88.4
    found = run(sites, {"late": ["site_1"] * (count == 4)}, negative_controls=["urea > 6"]).estimate
    assert not refused(found)
    assert ("negative_controls.urea > 6", ("site_1",)) in [
        (each.part, each.sites) for each in found.omissions
    ]
    assert any("'site_1'" in each and "columns.urea.at" in each for each in found.warnings)


@pytest.mark.parametrize("fault", ["an outcome in hours", "arms coded 1 and 2", "a rare event reversed"])
def test_an_even_split_fails_the_study(fault):
    column, recode, study = MISCODED[fault]
    sites = network()
    for site in ("site_0", "site_2"):
        sites[site][column] = recode(sites[site][column])
    with pytest.raises(StudyError, match=f"'{column}' has other units or codes at site_., site_. than"):
        run(sites, **study)


def test_a_threshold_says_which_units_are_meant():
    sites = network()
    for site in ("site_0", "site_1", "site_2"):
        sites[site]["fever"] = sites[site]["fever"] * 1.8 + 32
    assert list(refused(run(sites, cohort="fever > 37.5").estimate)) == ["site_0", "site_1", "site_2"]


def test_a_covariate_in_other_units_costs_a_site_only_the_subgroups_on_it():
    sites = network()
    sites["site_1"]["lab"] *= 18
    estimate = run(sites, subgroups={"high": "lab > 142", "old": "age > 70"}).estimate
    assert not refused(estimate)
    high = sum(np.count_nonzero(sites[site]["lab"] > 142) for site in ("site_0", "site_2", "site_3"))
    assert estimate.subgroups["high"].rows == pytest.approx(high, abs=50)
    assert estimate.subgroups["high"].omitted == ("site_1",) and not estimate.subgroups["old"].omitted
    assert any("'lab' at 'site_1'" in warning for warning in estimate.warnings)


def draw(chance):
    return (np.random.default_rng(1).random(len(chance)) < chance) * 1.0


DIFFERENT = {
    "children": ("age", lambda c: np.random.default_rng(1).integers(0, 18, 1500), {"cohort": "age >= 2"}),
    "five times the risk": ("rare", lambda c: draw(np.full(1500, 0.45)), BINARY | {"outcome": "rare"}),
    "a hundredth of the events": (
        "status",
        lambda c: words(np.arange(1500) < 4, "alive", "dead"),
        BINARY | {"outcome": "status = 'dead'"},
    ),
    "no events where few are expected": ("scarce", lambda c: 0 * c["rare"], BINARY | {"outcome": "scarce"}),
    "day cases": ("nights", lambda c: c["nights"] - 1, {"outcome": "nights"}),
    "harm": ("died", lambda c: draw(expit(c["risk"] - 1 + 3 * c["treated"])), BINARY),
    "stays twice as long": ("days", lambda c: c["days"] + 11, {}),
    "follow-up three times as long": ("time", lambda c: 3 * c["time"], SURVIVAL),
    "treats nearly everyone": ("treated", lambda c: draw(np.full(1500, 0.95)), {"treatment": "treated = 1"}),
    "has no such payer": (
        "payer",
        lambda c: renamed("c", "a")(c["payer"]),
        {"cohort": "payer IN ('a', 'c')"},
    ),
    "a word that the study lists": (
        "status",
        lambda c: renamed("dead", "died")(c["status"]),
        BINARY | {"outcome": "status IN ('dead', 'died')"},
    ),
    "other units against zero": ("days", lambda c: (c["days"] - 11) * 1000, BINARY | {"outcome": "days > 0"}),
}


@pytest.mark.parametrize("difference", DIFFERENT)
def test_a_hospital_that_truly_differs_stays_in(difference):
    column, make, study = DIFFERENT[difference]
    sites = network()
    if difference == "other units against zero":
        for columns in sites.values():
            columns["days"] -= 11 * (columns is not sites["site_1"])
    sites["site_1"][column] = make(sites["site_1"])
    assert not refused(run(sites, **study).estimate)


def test_among_five_sites_one_may_treat_the_least_sick():
    sites = network(5)
    sites["site_1"]["treated"] = draw(expit(-sites["site_1"]["risk"]))
    assert not refused(run(sites).estimate)


@pytest.mark.parametrize("seed", range(8))
def test_a_model_from_a_few_small_sites_refuses_no_large_one(seed):
    sites = wards(6000, 130, 130, 130, seed=seed)
    sites["site_0"]["died"] = draw(expit(-sites["site_0"]["risk"]))  # as if their noise had the wrong sign
    assert "site_0" not in refused(run(sites, {"late": ["site_0"]}, **BINARY).estimate)


def test_a_ward_that_only_one_site_has_is_an_empty_cohort_elsewhere():
    sites = network()
    for at, columns in enumerate(sites.values()):
        columns["ward"] = np.array([f"ward {at}{'abcde'[row % 5]}" for row in range(1500)], object)
    reasons = refused(run(sites, cohort="ward = 'ward 0a'").estimate)
    assert len(reasons) == 3
    assert all("no eligible patients" in reason for reason in reasons.values())


def only_if(flag, column):
    return lambda c: np.where(c[flag] == 1, c[column], np.nan)


def coded(column, code, every=40):
    return lambda c: np.where(np.arange(1500) % every == 0, code, c[column])


def with_covariate(name, study=BINARY):
    return study | {"covariates": ["age", name]}


MISLEADING = {
    "outcome 1 or blank": ("died", only_if("died", "died"), BINARY, "left join"),
    "outcome a word or blank": (
        "status",
        lambda c: words(c["died"], "", "dead"),
        BINARY | {"outcome": "status = 'dead'"},
        "left join",
    ),
    "event 1 or blank": ("event", only_if("event", "event"), SURVIVAL, "is blank"),
    "treatment 1 or blank": ("treated", only_if("treated", "treated"), {}, "left join"),
    "control 1 or blank": ("rare", only_if("rare", "rare"), {"negative_controls": ["rare"]}, "left join"),
    "cohort 1 or blank": ("hospice", only_if("hospice", "hospice"), {"cohort": "hospice = 0"}, "left join"),
    "outcome blank": ("days", lambda c: np.full(1500, np.nan), {}, "blank throughout"),
    "999": ("days", coded("days", 999), {}, "unknown"),
    "a few 9999s": ("days", coded("days", 9999, 70), {}, "unknown"),
    "99.9": ("days", coded("days", 99.9), {}, "unknown"),
    "-9": ("urea", coded("urea", -9), {"outcome": "urea"}, "unknown"),
    "-1": ("urea", coded("urea", -1), {"outcome": "urea"}, "unknown"),
    "9 in a flag": ("died", coded("died", 9), BINARY | {"outcome": "died = 1"}, "unknown"),
    "9 above a threshold": ("died", coded("died", 9), BINARY | {"outcome": "died >= 1"}, "unknown"),
    "an odd code": ("days", coded("days", 32767), {}, "unknown"),
    "999 in a threshold": ("urea", coded("urea", 999), BINARY | {"outcome": "urea > 6"}, "unknown"),
    "999 in a cohort": ("age", coded("age", 999), {"cohort": "age >= 75"}, "unknown"),
    "no time for survivors": ("time", only_if("event", "time"), SURVIVAL, "no time"),
    "no days for survivors": ("time", lambda c: c["time"] * c["event"], SURVIVAL, "no time"),
    "a word gives it away": (
        "to",
        lambda c: words(c["died"], "home", "expired"),
        with_covariate("to"),
        "away",
    ),
    "a flag gives most away": (
        "to",
        lambda c: c["died"] * (np.arange(1500) % 4 > 0),
        with_covariate("to"),
        "away",
    ),
    "a blank gives it away": ("to", only_if("died", "lab"), with_covariate("to"), "away"),
    "a number gives it away": ("to", lambda c: c["lab"] + 50 * c["died"], with_covariate("to"), "away"),
    "a copy of the outcome": ("to", lambda c: 24 * c["days"], with_covariate("to", {}), "away"),
    "a value for each patient": ("to", lambda c: c["lab"].astype(str), with_covariate("to"), "nobody else"),
}


@pytest.mark.parametrize("fault", MISLEADING)
def test_a_fault_that_every_site_shares_is_refused_with_its_cause(fault):
    column, make, study, cause = MISLEADING[fault]
    sites = network(2)
    for columns in sites.values():
        columns[column] = make(columns)
    finished = run(sites, **study)
    assert not finished.summaries
    assert all(repr(column) in site.reason and cause in site.reason for site in finished.non_contributors)


def test_the_remedies_work():
    sites = network(2)
    sound = run(sites).estimate.effect
    for columns in sites.values():
        columns["days"], columns["died"] = coded("days", 999)(columns), only_if("died", "died")(columns)
    assert covers(run(sites, cohort="days < 999").estimate.effect, sound.estimate)
    assert run(sites, outcome="died IS NOT NULL", outcome_type="binary").estimate.effect.high < 0


def test_an_event_flag_that_marks_censoring_everywhere_is_refused():
    sites = network(1)
    columns = sites["site_0"]
    columns["event"] = 1 - columns["event"] * (columns["time"] < 200)
    columns["time"] = np.minimum(columns["time"], 200)
    assert "censoring" in run(sites, **SURVIVAL).non_contributors[0].reason


def diagnosed(codes, rows, seed):
    """Only the diagnosis confounds, and the treatment does nothing. Unadjusted, it seems to add 0.08."""
    random = np.random.default_rng(seed)
    risk, share = np.random.default_rng(0).normal(0, 1, codes), 1 / (np.arange(codes) + codes / 40)
    code = random.choice(codes, rows, p=share / share.sum())
    return {
        "diagnosis": np.array([f"d{each}" for each in code], object),
        "treated": (random.random(rows) < expit(0.8 * risk[code])) * 1.0,
        "died": (random.random(rows) < 0.05 + 0.5 * expit(1.2 * risk[code] - 0.5)) * 1.0,
    }


@pytest.mark.parametrize(("codes", "draws"), [(800, 3), (4000, 9)])
def test_thousands_of_codes_are_adjusted_for(codes, draws):
    sites = {f"site_{at}": diagnosed(codes, 30_000, [at, codes]) for at in range(3)}
    asked = BINARY | {"covariates": ["diagnosis"], "features": None}
    estimates = [run(sites, redrawn(draw), **asked).estimate for draw in range(draws)]
    estimate = estimates[0]
    assert entry(estimate, "site_0").status == "included"
    assert estimate.effect.estimate == pytest.approx(
        0, abs=0.012
    )  # by the commonest 200 alone, 0.03 and 0.06
    assert estimate.effect.high - estimate.effect.low < 0.04
    # One patient in a thousand is in a level that truly has one arm, which some draws of the noise show.
    assert sum("almost never" in " ".join(each.warnings) for each in estimates) < draws / 2
    assert next(each.value for each in estimate.diagnostics if each.name == "overlap") < 0.002


def test_codes_with_leading_zeros_at_one_site_are_codes_at_all():
    sites = {f"site_{at}": diagnosed(200, 8000, at) for at in range(3)}
    for site, columns in sites.items():
        codes = [int(code[1:]) for code in columns["diagnosis"]]
        columns["diagnosis"] = np.array([f"{code:05}" for code in codes] if site == "site_2" else codes)
    estimate = run(sites, **BINARY, covariates=["diagnosis"], features=None).estimate
    assert not refused(estimate)
    assert estimate.effect.estimate == pytest.approx(0, abs=0.02)


def test_numbers_that_are_codes_are_refused_with_the_remedy():
    columns = diagnosed(200, 8000, 0)
    columns["diagnosis"] = np.array([float(code[1:]) for code in columns["diagnosis"]])
    (site,) = run({"only": columns}, **BINARY, covariates=["diagnosis"]).non_contributors
    assert "'diagnosis' seems to hold codes" in site.reason


@pytest.mark.parametrize(("filler", "count"), [(0, 3), (-1, 2), (999, 1)])
def test_a_measurement_that_is_one_value_at_a_site_counts_as_blank_there(filler, count):
    def estimate(value):
        sites = network()
        for site in list(sites)[:count]:
            sites[site]["lab"][:] = value
        return run(sites, EXACT).estimate

    filled, blank = estimate(filler), estimate(np.nan)
    assert [site.status for site in filled.sites] == [site.status for site in blank.sites]
    assert filled.effect.estimate == pytest.approx(blank.effect.estimate, abs=0.03)


@pytest.mark.parametrize("nothing", [0.0, "No"])
def test_a_flag_that_says_no_for_everyone_at_a_site_is_lacking_there(nothing):
    sites = wards(*[6000] * 4)
    for columns in sites.values():
        columns["diabetes"] = 1.0 * (columns["risk"] > 0.5)
        if nothing:
            columns["diabetes"] = words(columns["diabetes"], "No", "Yes")
    sites["site_1"]["diabetes"][:] = nothing
    estimate = run(sites, covariates=["diabetes"]).estimate
    assert [site.site for site in estimate.sites if site.status != "included"] == ["site_1"]
    assert "'diabetes'" in entry(estimate, "site_1").reason


def test_a_harmless_flag_of_zeros_costs_a_site_only_the_subgroup_on_it():
    sites = network()
    sites["site_1"]["hospice"][:] = 0
    estimate = run(sites, covariates=[*COVARIATES, "hospice"], subgroups={"well": "hospice = 0"}).estimate
    assert {site.status for site in estimate.sites} == {"included"}
    assert estimate.subgroups["well"].omitted == ("site_1",)


@pytest.mark.parametrize("code", [0, 999])
def test_a_code_for_unknown_in_a_covariate_is_not_taken_for_other_units(code):
    sites = network()
    sites["site_1"]["lab"][::8] = code
    assert not any("'lab'" in warning for warning in run(sites).estimate.warnings)


@pytest.fixture(scope="module", params=[("died", [700] * 3), ("treated", [400] * 3)], ids=["died", "treated"])
def reversed_flag(request):
    column, sizes = request.param
    estimates = []
    for seed in range(6):
        sites = wards(*sizes, seed=seed)
        sites["site_1"][column] = 1 - sites["site_1"][column]
        estimates.append(run(sites, **(BINARY if column == "died" else {})).estimate)
    return column, estimates


@known("P9: in about one study of fifteen, a site with swapped arms is not refused")
def test_a_reversed_flag_is_always_refused_among_a_few_thousand_patients():
    for seed in range(150):
        sites = wards(400, 400, 400, seed=seed)
        sites["site_1"]["treated"] = 1 - sites["site_1"]["treated"]
        assert refused(run(sites).estimate)


def test_a_reversed_flag_is_found_among_a_few_thousand_patients(reversed_flag):
    column, estimates = reversed_flag
    times_refused = 0
    for found in estimates:
        if reasons := refused(found):
            assert list(reasons) == ["site_1"] and repr(column) in reasons["site_1"]
            times_refused += 1
        else:
            assert any("'site_1' lies clearly apart" in warning for warning in found.warnings)
    assert times_refused >= 4


def test_a_late_site_whose_levels_the_encoding_lacks_is_not_left_unadjusted():
    sites = network()
    sites["site_1"]["payer"] = np.array([f"plan {payer}" for payer in sites["site_1"]["payer"]], object)
    assert not refused(run(sites, {"late": ["site_1"]}).estimate), "the standing encoding has its levels"
    assert not refused(run(sites, cohort="age > 68").estimate)
    late = run(sites, {"late": ["site_1"]}, cohort="age > 68")
    assert not refused(late.estimate)
    assert {*sites["site_1"]["payer"]} <= {*header_of(late.request).encoding.columns[-1].levels}


def treated_a_day_early():
    sites = network()
    for at, columns in enumerate(sites.values()):
        random = np.random.default_rng([8, at])
        early = random.choice([-1, 0, 1, 2], 1500, p=[0.1, 0.3, 0.3, 0.3])
        columns["wait"] = 1.0 * np.where(columns["treated"], early, 2 + random.geometric(0.1, 1500))
    return sites


def test_minus_one_is_a_value_in_a_condition_that_names_it():
    sites = treated_a_day_early()
    found = run(sites, treatment="wait >= -1 AND wait <= 2").estimate
    assert not refused(found)
    assert found.effect.estimate == pytest.approx(run(sites).estimate.effect.estimate, abs=0.05)


def test_minus_one_for_never_is_refused_in_a_condition_that_does_not_name_it():
    sites = treated_a_day_early()
    for columns in sites.values():
        never = (columns["treated"] == 0) & (np.arange(1500) % 15 == 0)
        columns["wait"] = np.where(never, -1, np.maximum(columns["wait"], 0))
    unnamed = run(sites, treatment="wait <= 2").non_contributors
    assert len(unnamed) == 4 and all("code for 'unknown'" in each.reason for each in unnamed)
