"""The learner's integer sums and solves, beside plain twins in floating point."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.optimize import minimize
from scipy.special import expit

from fedeffect.learner.planning import pipeline
from fedeffect.learner.planning.stepwise import Stepwise
from fedeffect.learner.site.answers import answer
from fedeffect.learner.site.site_fit import fit_site
from fedeffect.messages.learner import fourier
from fedeffect.messages.learner.request import square
from fedeffect.messages.learner.terms import DesignColumns
from tests.learner import studies
from tests.learner.rounds import learn


@pytest.fixture(scope="module")
def rounds():
    """A network, its final models, and the last request of each stage."""
    sites = studies.network([900, 800, 700])
    requests = {}

    def note(request, site, vector):
        requests[request.stage] = request
        return vector

    return sites, learn(studies.problem(), sites, studies.EXACT, note).models, requests


def sums_of(request, cohort):
    return request.layout.read(answer(request, cohort).sums, (), 0, 0).sums


def values(basis, codes):
    return basis.fmap.features(codes) / 127 * basis.scales[:, None]


def codes_of(cohort):
    return np.vstack([cohort.whole.codes, cohort.whole.treated]).astype(np.int16)


def twin_fit(models, cohort, m):
    """The terms, the own columns with their precisions and effects, and each row's residual and weight."""
    terms, labels = values(models.basis, codes_of(cohort)), cohort.whole.labels[m]
    shared = models.coefficients[m] @ terms
    used = models.varied[models.shared[m, models.varied]]
    own = np.vstack([terms[used], shared - models.centres[m]])
    precisions = 1 / models.own_variances[m, [*used, -1]]

    def loss(effects):
        predictor = shared + effects @ own
        return np.sum(np.logaddexp(0, predictor) - labels * predictor) + precisions @ effects**2 / 2

    effects = minimize(loss, np.zeros(len(own))).x
    mean = expit(shared + effects @ own)
    return terms, own, precisions, effects, labels - mean, mean * (1 - mean)


@pytest.mark.parametrize("m", [0, 1])
def test_a_fit_round_sends_the_gradient_and_curvature_with_own_effects_profiled_out(rounds, m):
    sites, _, requests = rounds
    cohort, models = sites["site 00"], requests["fit"].models
    terms, own, precisions, effects, residuals, weights = twin_fit(models, cohort, m)
    own, precisions = own[:-1], np.r_[0, precisions[1:-1]]
    weights = np.maximum(weights, 0.1 * weights.mean())
    cross = (own * weights) @ terms.T
    slopes = np.linalg.solve((own * weights) @ own.T + np.diag(precisions), cross)
    used = models.shared[m]
    gradient = used * (terms @ residuals - slopes.T @ (own @ residuals - precisions * effects[:-1]))
    curvature = ((terms * weights) @ terms.T - cross.T @ slopes) * np.outer(used, used)
    gradient += curvature @ models.coefficients[m] * effects[-1]

    sums = sums_of(requests["fit"], cohort)
    assert np.abs(gradient).max() > 2
    np.testing.assert_allclose(sums["gradient"][m], gradient, atol=0.15)
    np.testing.assert_allclose(square(sums["curvature"][m]), curvature, atol=0.005 * curvature.max())


def test_a_survey_sends_histograms_and_waves_of_the_residuals(rounds):
    sites, _, requests = rounds
    cohort, survey = sites["site 01"], requests["survey"].survey
    _, _, _, effects, residuals, weights = twin_fit(survey.models, cohort, 1)
    heed, codes = 1 + effects[-1], codes_of(cohort)
    parents = values(survey.parent_basis, codes)
    cells = []
    for each in survey.histograms:
        bins = np.searchsorted(each.edges, codes[each.column])
        for parent in parents[each.parents]:
            moments = heed * parent * residuals, (heed * parent) ** 2 * weights
            cells.append([np.bincount(bins, moment, each.cells) for moment in moments])
    inputs = codes[:4] / np.array([[512], [512], [512], [1]])

    sums = sums_of(requests["survey"], cohort)
    np.testing.assert_allclose(sums["cell residuals"][1], np.hstack(cells)[0], atol=0.2)
    np.testing.assert_allclose(sums["cell information"][1], np.hstack(cells)[1], atol=0.1, rtol=0.01)
    sines = np.sin(survey.frequencies @ inputs) @ residuals * heed
    assert np.corrcoef(sums["waves"][1, : len(sines)], sines)[0, 1] > 0.999


def test_the_solver_nears_the_exact_ridge_solution(rounds):
    sites, models, requests = rounds
    state = pipeline.begin(models.problem, {name: site.rows for name, site in sites.items()})
    state = replace(state, request=requests["imbalance"], plan=("multiply",))
    request = state.request
    totals = [
        request.layout.read(answer(request, cohort).sums, (name,), 0, 0) for name, cohort in sites.items()
    ]
    solver = state.advanced(totals, {}).solver
    every = replace(requests["multiply"], directions=np.eye(len(solver.ridge)))
    matrix = sum(sums_of(every, cohort)["products"] for cohort in sites.values()) + np.diag(solver.ridge)
    best = np.linalg.solve(matrix, solver.imbalance)

    np.testing.assert_allclose(matrix, matrix.T, atol=0.003 * matrix.max())
    left = models.balance - best
    assert left @ matrix @ left < 0.1 * (best @ matrix @ best)


def test_balancing_shrinks_the_imbalance_of_the_fourier_features(rounds):
    sites, models, _ = rounds

    def imbalance(shared):
        gap = 0
        for cohort in sites.values():
            rows, fitted = cohort.whole, fit_site(shared, cohort).predict(cohort.whole)
            slopes = fitted.means["outcome"] * (1 - fitted.means["outcome"])
            shortfalls = slopes * (1 - fitted.weights * [~rows.treated, rows.treated])
            padded = np.vstack([codes_of(cohort), np.zeros((2, cohort.rows), np.int16)])
            places = np.arange(shared.features) // 2
            plain = values(shared.fourier_basis, padded)[(places % 6 > 0) & ~shared.fourier_basis.is_signed]
            gap = gap + plain @ (shortfalls[1] - shortfalls[0])
        return np.linalg.norm(gap)

    assert imbalance(models) < 0.4 * imbalance(replace(models, balance=np.zeros(0)))


def test_stepwise_gains_are_those_of_solving_each_subset():
    rng = np.random.default_rng(0)
    rows = rng.normal(size=(2, 40, 7))
    matrices, targets = rows.transpose(0, 2, 1) @ rows, 12 * rng.normal(size=(2, 7))

    def fit(kept):
        pairs = zip(matrices, targets, strict=True)
        return sum(b[kept] @ np.linalg.solve(a[np.ix_(kept, kept)], b[kept]) for a, b in pairs)

    search = Stepwise(matrices, targets, fixed=2)
    gain = search.select(np.full(5, 8.0), room=5)
    kept = np.r_[True, True, search.kept]
    assert 0 < search.kept.sum() < 5
    assert gain == pytest.approx(fit(kept) - fit(np.arange(7) < 2) - 8 * search.kept.sum())
    for term in range(5):
        other = kept ^ (np.arange(7) == term + 2)
        assert search.chi_squares[term] == pytest.approx(abs(fit(kept) - fit(other)))


def test_sines_compiled_together_are_those_of_their_terms():
    columns = DesignColumns(studies.COVARIATES)
    inputs, codes = np.array([0, 2, 3]), codes_of(studies.site(200, 0))
    frequencies = np.array([[1.0, -2.0, 0.5], [0.0, -3.0, 0.0]])
    sines = fourier.Sines(frequencies, np.array([0, 1]), np.array([5, 40]), np.array([True, False]))
    first, second = (fourier.atom_of(inputs, *each) for each in zip(frequencies, [5, 40], strict=True))
    terms = columns.compile([(first, columns.arm), (second,)]).features(codes)
    np.testing.assert_allclose(sines.compile(columns, inputs).features(codes), terms, atol=2)
