"""From one block's scores to its sums for every estimand."""

from dataclasses import dataclass
from itertools import combinations_with_replacement

import numpy as np

from fedeffect.estimation.cohort.encoded import Block
from fedeffect.estimation.score.basis import LARGEST, UNIT, Basis
from fedeffect.estimation.score.fixed import ALONE, Integers, fixed, product, product_totals, totals
from fedeffect.estimation.score.scores import Response, Scores, in_own_arm
from fedeffect.estimation.score.survey import Survey
from fedeffect.exact.maths import Floats
from fedeffect.exact.rows import Shorts
from fedeffect.exact.whole import gram
from fedeffect.study.conditions import Mask

# An effect's sums, in order. Pairs run (control, treated).
TOTALS, PRODUCTS, EXPECTED, ROWS, BIAS = slice(0, 3), slice(3, 9), slice(9, 11), 11, slice(12, None)

SHAPE_ROWS = 1 << 19
"""C only gives the variance's shape over patients, so it is summed over no more rows than this."""

ROOT_GAIN = 16
"""psi sqrt(v) is held in units this much finer than psi's, since v is small for a rare outcome."""


@dataclass(frozen=True)
class Population:
    """Patients weighted by a tilt h(e(x)). Arm a's score is  weight m_a + 1{T = a} reach_a residual.

    `weight` is h + h'(e) (T - e), whose second term allows for e being estimated. `reach` is h / e_a.
    """

    tilt: Floats
    weight: Floats
    reach: Floats


def populations(scores: Scores, treated: Mask) -> dict[str, Population]:
    e, ones = scores.propensity, np.ones(len(treated))
    return {
        "everyone": Population(ones, ones, scores.inverse),
        "treated": Population(e, treated.astype(float), np.array([e * scores.inverse[0], ones])),
        "overlap": Population(e * (1 - e), (treated - e) * (treated - e), np.array([e, 1 - e])),
    }


def by_patient(rows: Floats, first: Mask) -> Floats:
    """Adds up each patient's rows, in their fixed order, so that variances are clustered."""
    if first.all():
        return rows
    patient = np.cumsum(first) - 1
    return np.array([np.bincount(patient, row) for row in rows])


def _with_products(count: int) -> list[tuple[int, int]]:
    """The first so many terms, then the upper triangle of their products."""
    return [*((term, ALONE) for term in range(count)), *combinations_with_replacement(range(count), 2)]


def _row_terms(response: Response, population: Population, treated: Mask) -> Floats:
    """The weight and both arms' scores, and then all that needs no squaring."""
    terms = np.empty((6 + len(response.bias), len(treated)))
    terms[0], terms[5] = population.weight, 1.0
    np.multiply(population.weight, response.means, out=terms[1:3])
    terms[1:3] += np.array([~treated, treated]) * (in_own_arm(population.reach, treated) * response.residual)
    np.multiply(population.reach * population.tilt, response.variance, out=terms[3:5])
    np.multiply(population.tilt, response.bias, out=terms[6:])
    return terms


def _summed(row_terms: Floats, first: Mask, groups: Mask | None = None) -> Integers:
    """An effect's sums over all patients, then over each group's."""
    terms = by_patient(row_terms, first)
    return product_totals(
        terms, [*_with_products(3), *((term, ALONE) for term in range(3, len(terms)))], groups
    )


def effect_sums(block: Block, scores: Scores, survey: Survey) -> dict[str, Integers]:
    groups = populations(scores, block.treated)
    rows = _row_terms(scores.outcome, groups["everyone"], block.treated)
    sums = {}
    released = np.flatnonzero(survey.subgroups)
    if block.first.all():
        sums["everyone"], *subgroups = _summed(rows, block.first, block.subgroups[released])
    else:  # a patient may be inside a subgroup at one admission and outside it at the next
        subgroups = [_summed(rows * flag, block.first)[0] for flag in block.subgroups[released]]
        sums["everyone"] = _summed(rows, block.first)[0]
    sums |= {f"subgroup {index}": part for index, part in zip(released, subgroups, strict=True)}
    comparisons = [(name, scores.outcome, groups[name]) for name in ("treated", "overlap")]
    comparisons += [(name, response, groups["everyone"]) for name, response in scores.others.items()]
    for name, response, population in comparisons:
        sums[name] = _summed(_row_terms(response, population, block.treated), block.first)[0]
    return sums


def effect_scores(block: Block, scores: Scores) -> Floats:
    signed = in_own_arm(scores.inverse * [[-1.0], [1.0]], block.treated)
    return scores.outcome.means[1] - scores.outcome.means[0] + signed * scores.outcome.residual


def basis_sums(block: Block, scores: Scores, basis: Basis, survey: Survey, start: int) -> dict[str, Integers]:
    psi = basis.shorts(
        {index: block.codes[index] for index in basis.covariates}, block.subgroups, survey.levelled
    )
    outcome = scores.outcome
    sums = {
        "vectors": product(psi, fixed(np.array([effect_scores(block, scores), *outcome.bias])), LARGEST).T
    }
    sums["gram"] = gram(psi).astype(object)
    if basis.by_arm:
        sums["regressions"] = np.array(
            [_regression(psi, block, arm) for arm in (~block.treated, block.treated)]
        )
    if start < SHAPE_ROWS:
        variance = scores.inverse[0] * outcome.variance[0] + scores.inverse[1] * outcome.variance[1]
        rooted = np.rint((psi * (ROOT_GAIN * np.sqrt(variance)))[:, : SHAPE_ROWS - start])
        sums["variance"] = product(rooted, rooted, float(max(rooted.max(), -rooted.min())))
    return sums


def _regression(psi: Shorts, block: Block, arm: Mask) -> Integers:
    """Sum of z z' over an arm, with z = (psi, Y), in units of 1 / (UNIT ONE)."""
    psi, outcome = psi[:, arm & block.known], block.outcome[arm & block.known]
    upper = product(psi, fixed(np.vstack([psi / UNIT, outcome])), LARGEST)
    return np.vstack([upper, np.r_[upper[:, -1], UNIT * totals(fixed(outcome[None] * outcome))]])
