"""Sites that lack a covariate, a subgroup's column or a modifier."""

from itertools import product

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.bundle import audit, write_bundle
from fedeffect.study.model import StudyError
from tests.worlds.declaring import declaring, lines_in
from tests.worlds.wards import BINARY, check, covers, entry, redrawn, run

COVARIATES = ["age", "creatinine", "sodium", "urea"]


def hospital(seed, rows=8000, treats_by="creatinine", dies_by="creatinine", strength=0.8):
    """The treatment does nothing. Urea follows creatinine closely, and sodium is noise."""
    rng = np.random.default_rng(seed)
    age, creatinine, sodium, rest = rng.normal(size=(4, rows))
    scores = {"creatinine": creatinine, "urea": 0.8 * creatinine + 0.6 * rest, "sodium": sodium, None: 0.0}
    return {
        "age": 65 + 12 * age,
        "creatinine": np.exp(0.35 * creatinine),
        "urea": 30 + 5 * scores["urea"],
        "sodium": 140 + 4 * sodium,
        "treated": 1.0 * (rng.random(rows) < expit(0.3 * age + strength * scores[treats_by])),
        "died": 1.0 * (rng.random(rows) < expit(0.4 * age + strength * scores[dies_by] - 1.5)),
    }


def network(gaps, count=8, seed=0, **law):
    """`gaps` gives the first sites' missing columns."""
    sites = {f"site_{at}": hospital(100 * seed + at, **law) for at in range(count)}
    for columns, gap in zip(sites.values(), gaps, strict=False):
        for name in gap:
            del columns[name]
    return sites


def study(sites, late=(), draw=0, **changes):
    return run(sites, {"late": late} | redrawn(draw), **BINARY | {"covariates": COVARIATES} | changes)


def width(interval):
    return interval.high - interval.low


def set_aside(estimate):
    return [site.site for site in estimate.sites if site.status == "not_estimable"]


@pytest.mark.parametrize("late", [False, True], ids=["in time", "only for Score"])
@pytest.mark.parametrize(
    ("lacking", "gap"),
    [(2, ["creatinine"]), (7, ["creatinine", "urea"]), (7, ["creatinine"])],
    ids=str,
)
def test_sites_that_lack_a_confounder_are_set_aside_by_name(lacking, gap, late):
    names = [f"site_{at}" for at in range(lacking)]
    estimate = study(network([gap] * lacking), names if late else ()).estimate
    assert set_aside(estimate) == names and "'creatinine'" in entry(estimate, "site_0").reason
    assert covers(estimate.effect, 0.0) and estimate.rows == pytest.approx(8000 * (8 - lacking), rel=0.01)


@pytest.mark.parametrize("lacking", [2, 5])
def test_a_confounder_whose_proxy_is_left_is_allowed_for_or_set_aside(lacking):
    found = [study(network([["creatinine"]] * lacking, seed=seed)).estimate for seed in range(4)]
    assert all(set_aside(each) in ([], [f"site_{at}" for at in range(lacking)]) for each in found)
    assert sum(covers(each.effect, 0.0) for each in found) >= 3


def with_blanks(*labs):
    sites = network([], count=5)
    for lab in labs:
        sites["site_0"][lab][:] = sites["site_1"][lab][100:] = np.nan
    return sites


def test_a_column_of_blanks_or_nearly_so_is_lacking_too():
    assert set_aside(study(with_blanks("creatinine", "urea")).estimate) == ["site_0", "site_1"]


def test_one_whose_proxy_is_left_is_nearly_always_set_aside_and_else_allowed_for():
    """The sites stay in for about one draw of the noise in ten."""
    found = [study(with_blanks("creatinine"), draw=draw).estimate for draw in range(12)]
    assert all(set_aside(each) in ([], ["site_0", "site_1"]) and covers(each.effect, 0.0) for each in found)
    assert sum(bool(set_aside(each)) for each in found) >= 9


@pytest.mark.parametrize("late", [False, True], ids=["in time", "only for Score"])
@pytest.mark.parametrize("law", [{}, {"dies_by": "sodium", "strength": 0.3}], ids=["noise", "prognostic"])
def test_a_lab_that_confounds_nothing_costs_nothing(law, late):
    ratios = []
    for draw in range(3):
        whole = study(network([], **law), draw=draw).estimate
        estimate = study(network([["sodium"]] * 4, **law), ["site_0", "site_1"] * late, draw).estimate
        assert not set_aside(estimate) and not estimate.warnings
        ratios.append(width(estimate.effect) / width(whole.effect))
    assert np.mean(ratios) < 1.05
    assert (
        "'sodium' at 'site_0', 'site_1', 'site_2', 'site_3'." in check(estimate, "lacking_columns").sentence
    )


def test_a_harmless_lab_costs_nothing_on_average_with_every_allowance_in_place():
    ratios = []
    for seed, draw in product(range(8), range(3)):
        law = {"dies_by": "sodium", "strength": 0.3} if seed % 2 else {}
        whole, lacking = (
            study(network([["sodium"]] * n, seed=seed, **law), draw=draw).estimate for n in (0, 4)
        )
        assert not set_aside(lacking)
        # By chance, one of these 64 sites is 3.4 standard errors out. It lacks nothing.
        assert all(seed == 2 and each.startswith("'site_4' lies clearly apart") for each in lacking.warnings)
        if lacking.warnings and not whole.warnings:  # whose noise hid that site, so compare the other seven
            pair = [network([["sodium"]] * n, seed=seed, **law) for n in (0, 4)]
            for each in pair:
                del each["site_4"]
            whole, lacking = (study(each, draw=draw).estimate for each in pair)
        ratios.append(width(lacking.effect) / width(whole.effect))
    assert np.median(ratios) < 1.03
    assert np.mean(ratios) < 1.08 and max(ratios) < 1.35


def test_the_reason_gives_the_lines_that_keep_a_site_in():
    sites = network([["creatinine", "urea"]], count=4)
    lines = lines_in(entry(study(sites, ["site_0"]).estimate, "site_0").reason)
    assert len(lines) == 2
    assert not set_aside(run(sites, declaring(*lines), **BINARY, covariates=COVARIATES).estimate)


def test_each_site_is_judged_by_the_columns_that_it_lacks():
    estimate = study(network([["creatinine"], ["sodium"], ["urea"], ["sodium", "creatinine"]])).estimate
    assert set_aside(estimate) == ["site_0", "site_3"] and covers(estimate.effect, 0.0)


@pytest.mark.parametrize("late", [(), ("site_0", "site_1")], ids=["in time", "only for Score"])
def test_two_columns_that_confound_only_together_are_found_out(late):
    sites = network([["creatinine", "urea"]] * 2 + [["urea"]], dies_by="urea")
    assert set_aside(study(sites, late).estimate) == ["site_0", "site_1"]


@pytest.fixture(scope="module")
def with_a_small_site():
    """The estimate, by what the doctors of the small site that lacks creatinine went by."""
    estimates = {}
    for treats_by in ("creatinine", None):
        sites = network([], count=3, rows=60_000) | {"small": hospital(9, 5000, treats_by)}
        del sites["small"]["creatinine"], sites["small"]["urea"]
        estimates[treats_by] = study(sites).estimate
    return estimates


def test_a_small_sites_interval_holds_whether_or_not_its_doctors_knew_the_value(with_a_small_site):
    for estimate in with_a_small_site.values():
        small = entry(estimate, "small")
        assert small.status == "included" and covers(small.own, 0.0) and covers(estimate.effect, 0.0)


def test_a_small_sites_estimate_is_corrected(with_a_small_site):
    assert abs(entry(with_a_small_site["creatinine"], "small").own.estimate) < 0.03


def test_sites_whose_doctors_never_knew_the_value_stand_as_they_are():
    sites = network([], count=4, rows=20_000) | {
        f"blind_{at}": hospital(9 + at, 20_000, None) for at in (0, 1)
    }
    whole = study(sites).estimate
    for at in (0, 1):
        del sites[f"blind_{at}"]["creatinine"], sites[f"blind_{at}"]["urea"]
    estimate = study(sites).estimate
    assert not set_aside(estimate) and covers(estimate.effect, 0.0)
    assert width(estimate.effect) < 1.25 * width(whole.effect)


def test_a_covariate_that_nobody_has_fails_the_study():
    sites = network([], count=3, rows=500)
    for columns in sites.values():
        columns["creatinine"][:] = np.nan
    with pytest.raises(StudyError, match="'creatinine'"):
        _ = study(sites).estimate


def test_an_estimate_with_sites_set_aside_passes_its_audit(tmp_path):
    finished = study(network([["creatinine", "urea"], ["sodium"]], count=4))
    summaries = {site: summary.encode() for site, summary in finished.summaries.items()}
    estimate, request = finished.estimate.encode(), finished.request.encode()
    write_bundle(
        tmp_path / "bundle",
        estimate,
        request,
        summaries,
        study="a",
        version=1,
        opening=finished.opening.encode(),
    )
    assert set_aside(audit(tmp_path / "bundle").estimate) == ["site_0"]


@pytest.mark.parametrize(
    "condition", ["sodium > 140", "sodium > 140 OR age > 70", "sodium IS NULL OR age > 70"]
)
def test_a_subgroup_or_a_curve_lists_the_sites_that_lack_its_column(condition):
    sites = network([["sodium"]], count=3, rows=2000)
    estimate = study(sites, subgroups={"some": condition}, modifiers=["age", "sodium"]).estimate
    omissions = {omission.part: omission.sites for omission in estimate.omissions}
    assert estimate.subgroups["some"].omitted == omissions["modifiers.sodium"] == ("site_0",)
    assert "modifiers.age" not in omissions


def with_controls(*, knew=True, hidden=0.0, late=(), below=None):
    """Creatinine confounds five controls far more than death. Two of six sites lack it, or `below` an age."""
    sites, names = network([], count=6, rows=12_000), [f"control_{at}" for at in range(5)]
    for at, columns in enumerate(sites.values()):
        rng, creatinine = np.random.default_rng([at, 1]), np.log(columns["creatinine"]) / 0.35
        slopes = {"treated": 0.4 * (knew or at > 1), "died": 0.1} | dict.fromkeys(names, 0.8)
        frailty = hidden * rng.normal(size=12_000)
        for name, slope in slopes.items():
            chance = expit(slope * creatinine + frailty - 1.2 * (name != "treated"))
            columns[name] = 1.0 * (rng.random(12_000) < chance)
        if at < 2 and below:
            columns["creatinine"][columns["age"] < below] = np.nan
        elif at < 2:
            del columns["creatinine"]
    changes = {"cohort": below and f"age < {below}", "covariates": ["age", "creatinine"]}
    return study(sites, late, negative_controls=names, **changes).estimate


@pytest.mark.parametrize("below", [None, 200], ids=["absent", "blank"])
@pytest.mark.parametrize("knew", [True, False])
def test_negative_controls_allow_for_a_lacking_covariate_as_the_estimate_does(knew, below):
    estimate = with_controls(knew=knew, below=below)
    assert not set_aside(estimate) and check(estimate, "negative_controls").verdict == "pass"
    assert sum(covers(each, 0) for each in estimate.negative_controls.values()) >= 4
    assert all(each.low < 0.003 for each in estimate.negative_controls.values()), "unallowed, they are 0.01"
    assert covers(estimate.sensitivity.calibrated, 0)


def test_negative_controls_allow_for_a_covariate_that_only_late_sites_lack():
    assert check(with_controls(late=["site_0", "site_1"]), "negative_controls").verdict == "pass"


@pytest.mark.parametrize("below", [None, 200], ids=["absent", "blank"])
def test_that_allowance_does_not_hide_confounding_that_every_site_has(below):
    estimate = with_controls(hidden=0.35, below=below)
    assert check(estimate, "negative_controls").verdict == "fail" and covers(estimate.effect, 0)
