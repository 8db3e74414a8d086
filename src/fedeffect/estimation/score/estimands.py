"""From one block's scores to its sums for every estimand."""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.cohort.encoded import Block
from fedeffect.estimation.score.basis import LARGEST, UNIT, Basis
from fedeffect.estimation.score.fixed import Integers, fixed, gram, product, totals
from fedeffect.estimation.score.scores import Response, Scores, in_own_arm
from fedeffect.estimation.score.survey import Survey
from fedeffect.exact.maths import Floats
from fedeffect.study.conditions import Mask

# An effect's sums, in order. Pairs run (control, treated).
TOTALS, PRODUCTS, FOURTH = slice(0, 3), slice(3, 9), 9
EXPECTED, SQUARED_WEIGHTS, ARM_ROWS, BIAS = slice(10, 12), slice(12, 14), slice(14, 16), slice(16, None)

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


def _by_patient(rows: Floats, first: Mask) -> Floats:
    """Adds up each patient's rows, in their fixed order, so that variances are clustered."""
    if first.all():
        return rows
    patient = np.cumsum(first) - 1
    return np.array([np.bincount(patient, row) for row in rows])


def _with_products(linear: Floats, out: Floats) -> None:
    """Fills `out` with the rows of `linear`, then the upper triangle of their products."""
    out[: len(linear)] = linear
    for place, (i, j) in enumerate(zip(*np.triu_indices(len(linear)), strict=True), len(linear)):
        np.multiply(linear[i], linear[j], out=out[place])


def _row_terms(response: Response, population: Population, treated: Mask) -> Floats:
    """The weight, both arms' scores, the weighted residual, and then all that needs no squaring."""
    terms = np.empty((10 + len(response.bias), len(treated)))
    terms[8], terms[9] = ~treated, treated
    terms[0] = population.weight
    np.multiply(in_own_arm(population.reach, treated), response.residual, out=terms[3])
    np.multiply(population.weight, response.means, out=terms[1:3])
    terms[1:3] += terms[8:10] * terms[3]
    terms[3] *= terms[9] - terms[8]
    np.multiply(population.reach, population.tilt, out=terms[6:8])
    np.multiply(terms[6:8], response.variance, out=terms[4:6])
    np.multiply(population.tilt, response.bias, out=terms[10:])
    return terms


def _patient_terms(row_terms: Floats, first: Mask) -> Floats:
    summed = _by_patient(row_terms, first)
    terms = np.empty((len(summed) + 6, summed.shape[1]))
    _with_products(summed[:3], terms)
    np.square(np.square(summed[3]), out=terms[FOURTH])
    terms[FOURTH + 1 :] = summed[4:]
    return fixed(terms)


def effect_sums(block: Block, scores: Scores, survey: Survey) -> dict[str, Integers]:
    groups = populations(scores, block.treated)
    rows = _row_terms(scores.outcome, groups["everyone"], block.treated)
    everyone = _patient_terms(rows, block.first)
    sums = {"everyone": totals(everyone), "sensitivity": _sensitivity(block, scores, rows[2] - rows[1])}
    released = np.flatnonzero(survey.subgroups)
    if block.first.all():
        subgroups = list(product(block.subgroups[released].astype(float), everyone))
    else:  # a patient may be inside a subgroup at one admission and outside it at the next
        subgroups = [totals(_patient_terms(rows * flag, block.first)) for flag in block.subgroups[released]]
    sums |= {f"subgroup {index}": part for index, part in zip(released, subgroups, strict=True)}
    comparisons = [(name, scores.outcome, groups[name]) for name in ("treated", "overlap")]
    comparisons += [(name, response, groups["everyone"]) for name, response in scores.others.items()]
    for name, response, population in comparisons:
        sums[name] = totals(_patient_terms(_row_terms(response, population, block.treated), block.first))
    return sums


def _sensitivity(block: Block, scores: Scores, effect: Floats) -> Integers:
    """Scores for the effect, for sigma^2 = E (Y - m)^2, and for nu^2 = E alpha^2 (alpha is the weight).

    The score for nu^2 is 2 (1/e + 1/(1 - e)) - alpha^2, which a small error in e does not move.
    """
    weight = in_own_arm(scores.inverse, block.treated)
    nu = 2 * (scores.inverse[0] + scores.inverse[1]) - weight * weight
    linear = _by_patient(np.array([np.ones_like(effect), effect, scores.outcome.squared, nu]), block.first)
    terms = np.empty((14, linear.shape[1]))
    _with_products(linear, terms)
    return totals(fixed(terms))


def basis_sums(block: Block, scores: Scores, basis: Basis, survey: Survey, start: int) -> dict[str, Integers]:
    psi = basis.units(
        {index: block.codes[index] for index in basis.covariates}, block.subgroups, survey.levelled
    )
    outcome = scores.outcome
    signed = np.where(block.treated, scores.inverse[1], -scores.inverse[0])
    effect = outcome.means[1] - outcome.means[0] + signed * outcome.residual
    sums = {"vectors": product(psi, fixed(np.array([effect, *outcome.bias])), LARGEST).T}
    sums["gram"] = gram(psi)
    if basis.by_arm:
        sums["regressions"] = np.array(
            [_regression(psi, block, arm) for arm in (~block.treated, block.treated)]
        )
    if start < SHAPE_ROWS:
        variance = scores.inverse[0] * outcome.variance[0] + scores.inverse[1] * outcome.variance[1]
        rooted = np.rint((psi * (ROOT_GAIN * np.sqrt(variance)))[:, : SHAPE_ROWS - start])
        sums["variance"] = product(rooted, rooted, float(max(rooted.max(), -rooted.min())))
    return sums


def _regression(psi: Floats, block: Block, arm: Mask) -> Integers:
    """Sum of z z' over an arm, with z = (psi, Y), in units of 1 / (UNIT ONE)."""
    psi, outcome = psi[:, arm & block.known], block.outcome[arm & block.known]
    upper = product(psi, fixed(np.vstack([psi / UNIT, outcome])), LARGEST)
    return np.vstack([upper, np.r_[upper[:, -1], UNIT * totals(fixed(outcome[None] * outcome))]])
