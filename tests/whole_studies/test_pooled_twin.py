"""The federated estimates against textbook estimators on the pooled rows, which share no code with them."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.messages.protocol import Limits
from tests.worlds.wards import (
    BINARY,
    EXACT,
    check,
    covers,
    joined,
    redrawn,
    run,
    true_effect,
    wards,
)


def regress(design, labels, rows, logistic):
    x, y = design[rows], labels[rows]
    if not logistic:
        return design @ np.linalg.lstsq(x, y)[0]
    beta = np.zeros(x.shape[1])
    for _ in range(25):
        p = expit(x @ beta)
        beta += np.linalg.solve(x.T @ (x * (p * (1 - p))[:, None]), x.T @ (y - p))
    return expit(design @ beta)


class Twin:
    def __init__(self, columns, outcome):
        numbers = [columns[name] for name in ("age", "lab", "diabetes")]
        x = np.column_stack(
            [np.ones(len(numbers[0])), *numbers, columns["payer"] == "b", columns["payer"] == "c"]
        )
        self.t, self.y = columns["treated"], columns[outcome]
        self.e = regress(x, self.t, self.t >= 0, True)
        self.m0, self.m1 = (regress(x, self.y, self.t == arm, outcome != "days") for arm in (0, 1))
        self.g1 = self.m1 + self.t * (self.y - self.m1) / self.e
        self.g0 = self.m0 + (1 - self.t) * (self.y - self.m0) / (1 - self.e)


def ratio(top, bottom):
    value = top.sum() / bottom.sum()
    return value, np.sqrt(((top - value * bottom) ** 2).sum()) / bottom.sum()


def agrees(interval, expected):
    value, error = expected
    assert interval.estimate == pytest.approx(value, abs=0.5 * error)
    assert (interval.high - interval.low) / 3.92 == pytest.approx(error, rel=0.1)


@pytest.fixture(scope="module", params=["days", "died"])
def both(request):
    sites = wards(6000, 4000, 2000, seed=1)
    changes = {"subgroups": {"old": "age >= 75"}, "negative_controls": ["sprain"]}
    columns = joined(sites)
    return (
        run(sites, EXACT, **changes, **BINARY if request.param == "died" else {}),
        Twin(columns, request.param),
        columns,
    )


def test_the_effect_the_arms_and_a_subgroup(both):
    federated, twin, columns = both
    estimate, ones, old = federated.estimate, np.ones(len(twin.y)), columns["age"] >= 75
    agrees(estimate.effect, ratio(twin.g1 - twin.g0, ones))
    agrees(estimate.arms.treated.outcome, ratio(twin.g1, ones))
    agrees(estimate.arms.control.outcome, ratio(twin.g0, ones))
    agrees(estimate.subgroups["old"], ratio((twin.g1 - twin.g0) * old, old))
    assert (estimate.subgroups["old"].rows, estimate.arms.treated.rows) == (old.sum(), twin.t.sum())


def test_the_effect_on_the_treated_and_in_the_overlap(both):
    federated, twin, _ = both
    t, e, y = twin.t, twin.e, twin.y
    agrees(federated.estimate.estimands.treated, ratio((t - (1 - t) * e / (1 - e)) * (y - twin.m0), t))
    residual = y - e * twin.m1 - (1 - e) * twin.m0
    agrees(federated.estimate.estimands.overlap, ratio((t - e) * residual, (t - e) ** 2))


def test_a_negative_control(both):
    federated, _, columns = both
    twin = Twin(columns, "sprain")
    agrees(federated.estimate.negative_controls["sprain"], ratio(twin.g1 - twin.g0, np.ones(len(twin.y))))
    assert check(federated.estimate, "negative_controls").verdict == "pass"


def test_the_sums_for_omitted_variable_bounds(both):
    federated, twin, _ = both
    sigma2 = np.mean((twin.y - np.where(twin.t, twin.m1, twin.m0)) ** 2)
    nu2 = np.mean(1 / twin.e + 1 / (1 - twin.e))
    bound = federated.estimate.sensitivity.bounds[0]
    expected = bound.strength * np.sqrt(sigma2 * nu2 / (1 - bound.strength))
    assert (bound.effect.high - bound.effect.low) / 2 == pytest.approx(expected, rel=0.03)


def test_balance_and_effective_sample_size(both):
    federated, twin, columns = both
    lab = next(each for each in federated.estimate.balance if each.covariate == "lab")
    values, treated = columns["lab"], twin.t == 1
    assert lab.before == pytest.approx(
        (values[treated].mean() - values[~treated].mean()) / values.std(), abs=0.02
    )
    assert abs(lab.after) < 0.05 < abs(lab.before)
    effective = (1 / twin.e[treated]).sum() ** 2 / (1 / twin.e[treated] ** 2).sum()
    assert check(federated.estimate, "effective_sample_size").value == pytest.approx(effective, rel=0.08)
    assert {each.verdict for each in federated.estimate.diagnostics} == {"pass"}


def test_a_hidden_confounder_fails_the_negative_controls():
    estimate = run(wards(9000, 9000), covariates=["payer"], negative_controls=["sprain"]).estimate
    assert check(estimate, "negative_controls").verdict == "fail"
    assert any("sprain" in warning for warning in estimate.warnings)


def test_a_patient_repeated_four_times_counts_once_in_every_variance():
    sites = wards(2000, 2000)
    for columns in sites.values():
        columns["patient_id"] = np.arange(2000)
    repeated = {site: {name: np.tile(values, 4) for name, values in sites[site].items()} for site in sites}
    once, often = (run(each, EXACT, subgroups={"old": "age >= 70"}).estimate for each in (sites, repeated))
    assert often.rows == 4 * once.rows
    for pick in (lambda e: e.effect, lambda e: e.subgroups["old"], lambda e: e.estimands.treated):
        assert pick(often).high - pick(often).low == pytest.approx(pick(once).high - pick(once).low, rel=0.1)


def test_missing_outcomes_are_weighted_for_and_differential_loss_is_flagged():
    sites = wards(10_000, 10_000)
    for seed, columns in enumerate(sites.values()):
        chance = expit((columns["age"] - 65) / 6 - 1.5 + columns["treated"])
        columns["days"][np.random.default_rng([seed, 99]).random(10_000) < chance] = np.nan
    estimate = run(sites).estimate
    seen = {
        site: {n: v[~np.isnan(columns["days"])] for n, v in columns.items()}
        for site, columns in sites.items()
    }
    assert covers(estimate.effect, true_effect(sites))
    assert not covers(run(seen).estimate.effect, true_effect(sites))
    assert check(estimate, "differential_loss").sentence in estimate.warnings


def well_predicted(rows):
    sites = wards(rows, rows)
    for seed, columns in enumerate(sites.values()):
        chance = np.random.default_rng([seed, 1]).normal(size=rows)
        columns["days"] = 5 * columns["risk"] + columns["treated"] + chance
    return sites


def test_a_small_study_of_a_well_predicted_outcome_keeps_the_same_limits_on_average():
    """Its noise is that which the outcome's bounds need."""
    sites = well_predicted(3000)
    exact = run(sites, EXACT).estimate
    noisy = [run(sites, redrawn(draw)).estimate for draw in range(8)]
    moves = [abs(each.effect.estimate - exact.effect.estimate) for each in noisy]
    assert np.mean(moves) < 0.75 * exact.standard_error
    assert np.mean([each.standard_error for each in noisy]) == pytest.approx(exact.standard_error, rel=0.15)


def test_noise_hardly_moves_the_effect_on_a_well_predicted_outcome():
    sites = well_predicted(15_000)
    subgroups = {"old": "age >= 70"}
    exact = run(sites, EXACT, subgroups=subgroups).estimate
    for draw in range(4):
        noisy = run(sites, redrawn(draw), subgroups=subgroups).estimate
        assert abs(noisy.effect.estimate - exact.effect.estimate) < 0.75 * exact.standard_error
        assert noisy.standard_error == pytest.approx(exact.standard_error, rel=0.15)
        arm = noisy.arms.treated.outcome
        assert covers(arm, exact.arms.treated.outcome.estimate)
        assert arm.estimate - noisy.arms.control.outcome.estimate == pytest.approx(noisy.effect.estimate)
        assert covers(exact.subgroups["old"], noisy.subgroups["old"].estimate)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="P19: noise hides so small a residual in 400 rows"
)
def test_an_outcome_that_the_covariates_nearly_fix_keeps_its_narrow_interval():
    sites = wards(400)
    columns = sites["site_0"]
    columns["days"] = 20 * columns["risk"] + np.random.default_rng(1).normal(size=400)
    twin = Twin(columns, "days")
    errors = [run(sites, redrawn(draw)).estimate.standard_error for draw in range(6)]
    assert max(errors) < 1.4 * ratio(twin.g1 - twin.g0, np.ones(400))[1]


@pytest.mark.parametrize(("min_cell", "count"), [(1, 1), (11, 2)])
def test_huge_outcomes_are_summed_in_full_unless_one_stands_alone(min_cell, count):
    sites, huge = wards(1000, 1000), 1e15
    for columns in sites.values():
        columns["treated"], columns["patient_id"] = np.arange(1000) % 2, np.arange(1000)
    sites["site_0"]["days"][[1, 3][:count]] = huge / count
    federated = run(sites, {"limits": Limits(min_cell=min_cell, mu=np.inf)}, covariates=[])
    assert federated.estimate.face_value.estimate == pytest.approx(huge / 1000, rel=0.1)
    assert covers(federated.estimate.effect, 0)
