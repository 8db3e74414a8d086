"""The learner's rounds as a whole: what they find, what cannot change them, and what they survive."""

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest
from scipy.special import expit
from scipy.stats import ncx2

from fedeffect.cohort.workspace import Workspace
from fedeffect.exact import native
from fedeffect.exact.typed_message import to_message
from fedeffect.learner.planning import pipeline
from fedeffect.learner.site import passes
from fedeffect.learner.site.answers import answer
from fedeffect.learner.site.site_fit import fit_site
from fedeffect.messages.learner.bias_rule import further_move
from fedeffect.messages.learner.problem import Covariate, Model
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.learner import studies
from tests.learner.rounds import fitted_network, learn


def learned(sites, problem=None, **options):
    return learn(problem or studies.problem(), sites, Limits(), **options).models


def bits(models, cohort):
    fitted = fit_site(models, cohort).predict(cohort.whole)
    return models.message().encode(), fitted.weights.tobytes(), fitted.evidence.tobytes()


def assert_near_oracle(models, sites, errors=0.6):
    found = studies.estimate(models, sites)
    assert abs(found.value - found.oracle) < errors * found.error


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
def test_sites_too_small_to_see_a_rule_find_it_together(estimand):
    gaps = []
    for seed in range(10):
        sites = studies.network([400] * 15, seed)
        models = learned(sites, studies.problem(estimand=estimand))
        assert any({atom.source[0][0] for atom in term} == {0, 1} for term in models.learned)
        found = studies.estimate(models, sites)
        gaps.append((found.value - found.oracle) / found.error)
    assert np.sqrt(np.mean(np.square(gaps))) < 0.6


def test_the_treated_keep_a_weight_of_one_in_the_effect_on_the_treated():
    sites = studies.network([500] * 3)
    cohort = sites["site 00"]
    weights = fit_site(learned(sites, studies.problem(estimand="att")), cohort).predict(cohort.whole).weights
    assert (weights[cohort.whole.treated] == 1).all()
    assert weights[~cohort.whole.treated].sum() == pytest.approx(cohort.whole.treated.sum(), rel=0.15)


def test_threads_blocks_and_the_order_of_sites_change_no_bit(monkeypatch):
    sites = studies.network([10_500, 900, 800, 700])
    before = bits(learned(sites), sites["site 00"])
    monkeypatch.setattr(passes, "BLOCK_ROWS", 777)
    threaded = {name: replace(sites[name], workspace=Workspace(Path(), 3)) for name in reversed(sites)}
    assert bits(learned(threaded), threaded["site 00"]) == before


def test_numpy_gives_the_bits_of_the_compiled_kernels():
    sites = studies.network([300] * 3)
    problem = studies.problem(features=16)
    before, path = bits(learned(sites, problem), sites["site 00"]), native.path
    native.use("numpy")
    try:
        assert bits(learned(sites, problem), sites["site 00"]) == before
    finally:
        native.use(path)


def test_a_block_is_predicted_alike_whole_or_in_parts():
    sites = studies.network([600] * 3)
    cohort = sites["site 00"]
    fit = fit_site(learned(sites), cohort)
    parts = [fit.predict(cohort.read(*span)).weights for span in [(0, 1), (1, 250), (250, 600)]]
    assert np.array_equal(np.concatenate(parts), fit.predict(cohort.whole).weights)


def test_the_order_of_the_totals_changes_no_bit():
    sites = studies.network([500, 400, 300, 200])
    state = pipeline.begin(studies.problem(), {name: cohort.rows for name, cohort in sites.items()})
    layout = state.request.layout
    totals = [
        layout.read(answer(state.request, cohort).sums, (name,), 0, 1) for name, cohort in sites.items()
    ]
    forward, backward = (state.advanced(each, {}) for each in (totals, totals[::-1]))
    assert to_message(forward, "state").encode() == to_message(backward, "state").encode()


def test_the_order_of_the_covariates_changes_no_weight():
    """The outside case covariate_order_moves_estimate."""
    tables = {}
    for name, cohort in studies.network([600] * 3).items():
        rows = cohort.whole
        columns = dict(zip("abcd", rows.codes.astype(float), strict=True)) | {"t": rows.labels[0]}
        tables[name] = MemoryTable.of(columns | {"y": rows.labels[1], "cost": np.exp(rows.codes[0] / 400)})

    def weights(covariates):
        study = {"treatment": "t", "outcome": "y", "outcome_type": "binary", "covariates": covariates}
        with fitted_network(parse_study(study).question(), tables, limits=Limits(min_cell=1)) as network:
            return network.fits["site 00"].predict(network.cohorts["site 00"].read(0, 600)).weights

    assert np.array_equal(weights(["a", "b", "c", "d", "cost"]), weights(["cost", "d", "b", "a", "c"]))


def test_sites_may_miss_any_round_and_one_may_miss_all():
    rng = np.random.default_rng(1)

    def reply(request, site, vector):
        return None if site == "site 00" or rng.random() < 0.3 else vector

    gaps = []
    for seed in range(8):
        sites = studies.network([500] * 12, seed)
        found = studies.estimate(learned(sites, reply=reply), sites)
        gaps.append((found.value - found.oracle) / found.error)
    assert np.sqrt(np.mean(np.square(gaps))) < 0.6


@pytest.mark.parametrize("silent", [0, 1, 2, 3, "imbalance", "multiply"])
def test_a_round_that_nobody_answers_costs_little(silent):
    sites = studies.network([1500] * 3)

    def reply(request, site, vector):
        return None if silent in (request.number, request.stage) else vector

    assert_near_oracle(learned(sites, reply=reply), sites, errors=0.8)


def test_with_no_round_answered_each_site_fits_itself():
    sites = studies.network([3000] * 2)
    assert_near_oracle(learned(sites, reply=lambda *_: None), sites, errors=0.8)


def _swapped_arms(cohort):
    treated = ~cohort.whole.treated
    return cohort.changed(treated=treated, labels=np.array([treated, cohort.whole.labels[1]], float))


def _invented_outcomes(cohort):
    rows = cohort.whole
    return cohort.changed(labels=np.array([rows.treated, np.abs(rows.codes[2]) > 400], float))


@pytest.mark.parametrize("fault", [_swapped_arms, _invented_outcomes, "garbage"])
def test_the_largest_group_cannot_steer_the_others_models(fault):
    sites = studies.network([9000, *[900] * 8])
    honest = {name: cohort for name, cohort in sites.items() if name != "site 00"}
    rng = np.random.default_rng(0)

    def reply(request, site, vector):
        if fault == "garbage" and site == "site 00":
            return np.r_[vector[:2], rng.integers(-(2**40), 2**40, len(vector) - 2)]
        return vector

    if callable(fault):
        sites["site 00"] = fault(sites["site 00"])
    models = learned(sites, reply=reply)
    for cohort in honest.values():
        fitted = fit_site(models, cohort).predict(cohort.whole)
        assert np.std(fitted.propensity - cohort.propensity) < 0.06
        assert np.std(fitted.means["outcome"] - cohort.risks) < 0.07
    assert_near_oracle(models, honest)


def test_sites_with_six_treated_patients_lose_nothing():
    """The outside case few_treated_at_each_site."""
    sites = studies.network([57] * 60, rule=0.0, treated_logit=-2.5)
    assert_near_oracle(learned(sites), sites, errors=0.8)


def test_another_model_rides_on_the_terms_and_reads_only_its_known_labels():
    sites, truth = {}, {}
    for at, (name, cohort) in enumerate(studies.network([2000] * 3).items()):
        rng, rows = np.random.default_rng(at), cohort.whole
        truth[name] = 2 * ((rows.codes[0] > 154) & (rows.codes[1] < 102)) + expit(rows.codes[2] / 512) - 1
        known = rng.random(cohort.rows) < 0.6
        label = np.where(known, truth[name] + rng.normal(0, 0.3, cohort.rows), 1000.0)
        sites[name] = cohort.changed(
            labels=np.vstack([rows.labels, label]), known=np.vstack([rows.known, known])
        )
    problem = msgspec.structs.replace(studies.problem(), models=(*studies.GUIDES, Model("proxy", "identity")))
    models, rows = learned(sites, problem), sites["site 00"].whole
    terms = models.basis.fmap.features(np.vstack([rows.codes, rows.treated]).astype(np.int16)).T / 127
    best = terms @ np.linalg.lstsq(terms, truth["site 00"])[0]
    found = fit_site(models, sites["site 00"]).predict(rows).means["proxy"]
    assert np.corrcoef(best, truth["site 00"])[0, 1] > 0.9
    assert np.sqrt(np.mean(np.square(found - best))) < 0.1


def test_a_study_with_no_covariates_weights_by_each_sites_share():
    sites = {n: c.changed(codes=c.whole.codes[:0]) for n, c in studies.network([800] * 3).items()}
    cohort = sites["site 00"]
    fitted = fit_site(learned(sites, studies.problem(covariates=())), cohort).predict(cohort.whole)
    assert fitted.propensity == pytest.approx(cohort.whole.treated.mean(), abs=0.01)


def test_intervals_cover_and_are_not_needlessly_wide():
    errors, oracle_errors, reaches = [], [], []
    for seed in range(60):
        sites = studies.network([600] * 3, seed)
        found = studies.estimate(learned(sites, studies.problem(features=32)), sites)
        further = further_move(found.evidence, np.zeros(1)) / found.error
        errors.append((found.truth - found.value) / found.error)
        oracle_errors.append((found.truth - found.oracle) / found.error)
        reaches.append(np.sqrt(ncx2.ppf(0.95, 1, np.maximum([-further, further], 1e-6) ** 2)))
    below, above = np.transpose(reaches)
    assert np.mean((-below < errors) & (errors < above)) >= 0.9
    assert np.mean(np.abs(errors) < 1) == pytest.approx(0.68, abs=0.15)
    assert np.linalg.norm(errors) / np.linalg.norm(oracle_errors) == pytest.approx(1, abs=0.12)
    assert np.mean(below + above) < 1.4 * 2 * 1.96


def test_the_allowance_follows_the_evidence_and_ignores_noise():
    assert further_move(np.array([-0.3, -0.2]), np.zeros(2)) == -1.0
    assert further_move(np.array([0.3, 0.2]), np.array([0.2, 0.1])) == 0.0


def test_only_large_sites_are_asked_to_search_alone():
    """Beside the others' quick sums, they were taken for stragglers and left out."""
    state = pipeline.begin(studies.problem(), {"large": 50_000, "small": 3000})
    assert state.asked == ("large",)


@pytest.mark.parametrize("seed", range(3))
def test_a_band_that_is_never_treated_gets_next_to_no_chance(seed):
    """The outside case contraindication_at_small_sites."""
    sites = studies.network([100] * 20, seed, rule=0.0)
    barred = {name: np.abs(cohort.whole.codes[2] + 100) < 120 for name, cohort in sites.items()}
    for name, cohort in sites.items():
        treated = cohort.whole.treated & ~barred[name]
        sites[name] = cohort.changed(
            treated=treated, labels=np.array([treated, cohort.whole.labels[1]], float)
        )
    models = learned(sites)
    chances = [fit_site(models, each).predict(each.whole).propensity[barred[n]] for n, each in sites.items()]
    assert np.median(np.concatenate(chances)) < 0.05


def test_a_level_that_only_one_batch_has_is_learned_and_not_taken_for_corruption():
    """The outside case diagnosis_only_at_small_sites."""
    sites = studies.network([9000] * 6 + [800] * 30, rule=0.0)
    for at, (name, cohort) in enumerate(sites.items()):
        rng, rows = np.random.default_rng(at), cohort.whole
        level = rng.integers(3 + (cohort.rows < 1000), size=cohort.rows)
        treated, died = rng.random((2, cohort.rows)) < expit(rows.codes[:2] / 1024 + 2 * (level == 3) - 1)
        codes = np.vstack([rows.codes[:3], level]).astype(np.int16)
        sites[name] = cohort.changed(codes=codes, treated=treated, labels=np.array([treated, died], float))
    problem = studies.problem(covariates=(*studies.COVARIATES[:3], Covariate(levels=4)))
    levels = learned(sites, problem).coefficients[:, 5:9]
    np.testing.assert_allclose(levels[:, 3] - levels[:, 0], 2, atol=0.4)


def test_settled_models_are_the_final_ones_though_no_fit_was_answered():
    """The Census is laid out by the first, and read by the second."""
    models = (
        Model("treatment", "logistic", guides=True),
        Model("outcome", "logistic", by_arm=True, guides=True),
    )
    state, settled = pipeline.begin(Problem((Covariate(),), models, None, 0, "ate"), {"site": 500}), None
    while isinstance(state, pipeline.State):
        state, settled = state.advanced((), {}), state.settled or settled
    assert np.array_equal(settled.own_variances, state.own_variances)
