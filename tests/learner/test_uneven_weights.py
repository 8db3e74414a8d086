"""Studies in which a hospital or a flag all but decides the treatment, so a few controls stand for many."""

import numpy as np
import pytest

from fedeffect.messages.request import header_of
from tests.worlds.wards import BINARY, covers, run


def study(seed, decided_by, chance=0.97, flagged=0.5, **changes):
    """A flag that decides also says who is helped. It comes with the truth, and the least error."""
    random, sites = np.random.default_rng(seed), {}
    for at, rows in enumerate((4000, 2500, 1500)):
        flag = random.random(rows) < flagged
        helped = flag | (decided_by == "site")
        decided = flag if decided_by == "flag" else np.full(rows, at == 0)
        treated = random.random(rows) < np.where(decided, chance, 0.3)
        died = random.random(rows) < 0.25 - 0.12 * helped * treated
        columns = {"age": random.normal(size=rows), "flag": flag, "treated": treated, "died": died}
        columns["admitted"] = died & (np.arange(rows) > 3)
        sites[f"site_{at}"] = {name: 1.0 * each for name, each in (columns | {"decided": decided}).items()}
    decided, treated = (
        np.concatenate([each[name] for each in sites.values()]) for name in ("decided", "treated")
    )
    share = np.average(decided, weights=treated if changes["estimand"] == "att" else None)
    of_few_controls = share * np.sqrt(0.25 * 0.75 / (decided * (1 - treated)).sum())
    truth = -0.12 * (share if decided_by == "flag" else 1.0)
    return run(sites, covariates=["age", "flag"], **BINARY, **changes), truth, of_few_controls


@pytest.mark.parametrize("estimand", ["ate", "att"])
@pytest.mark.parametrize("decided_by", ["site", "flag"])
def test_an_interval_is_no_narrower_than_the_few_controls_allow(decided_by, estimand):
    draws = [study(seed, decided_by, estimand=estimand) for seed in range(8)]
    widths = [
        (each.estimate.effect.high - each.estimate.effect.low) / 3.92 / error for each, _, error in draws
    ]
    assert 0.95 < np.median(widths) < 1.4
    assert sum(covers(each.estimate.effect, truth) for each, truth, _ in draws) >= 6


def test_only_the_arms_with_uneven_weights_take_more_noise():
    finished, *_ = study(0, "flag", estimand="ate", subgroups={"flagged": "flag = 1", "old": "age > 0"})
    ate, att, overlap, flagged, old = header_of(finished.request).totals.measures()
    for control, treated in (each.design_effects for each in (ate, att, old)):
        assert control > 3 and treated == 1
    assert (overlap.design_effects == 1).all() and (flagged.design_effects == 1).all()


def test_weights_that_fit_their_limits_take_no_more_noise():
    finished, *_ = study(0, "flag", chance=0.85, estimand="ate")
    assert all((each.design_effects == 1).all() for each in header_of(finished.request).totals.measures())


@pytest.mark.parametrize("estimand", ["ate", "att"])
def test_table_one_counts_a_heavy_patient_in_full_in_every_line(estimand):
    """Her weight was once cut in each line but not in the arm's total, so that a share fell towards 0."""
    results = [study(seed, "flag", chance=0.985, estimand=estimand)[0].estimate for seed in range(4)]
    gaps = [line.after for each in results for line in each.balance if line.covariate == "flag"]
    assert np.mean(np.abs(gaps)) < 0.15


def test_a_secondary_outcome_has_the_same_room():
    """The case secondary_interval_assumes_even_weights."""
    draws = [study(seed, "flag", estimand="att", secondary_outcomes=["admitted"]) for seed in range(8)]
    found = [(each.estimate.secondary_outcomes["admitted"].effect, error) for each, _, error in draws]
    assert np.median([(effect.high - effect.low) / 3.92 / error for effect, error in found]) > 0.95


def test_a_rare_flag_that_decides_the_treatment_always_gets_room():
    plans = (
        header_of(study(seed, "flag", flagged=0.1, estimand="att")[0].request).totals for seed in range(8)
    )
    assert all(plan.headline.design_effects[0] > 3 for plan in plans)


def test_a_sites_own_effect_has_it_too():
    draws = [study(seed, "flag", estimand="att") for seed in range(40)]
    assert sum(covers(site.own, truth) for each, truth, _ in draws for site in each.estimate.sites) >= 105
