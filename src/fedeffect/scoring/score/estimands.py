"""From the rows' scores to the terms that are summed for every estimand. This code is traced."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import combinations_with_replacement

import numpy as np

from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats
from fedeffect.scoring.score.scores import Response, Scores, in_own_arm
from fedeffect.scoring.score.survey import Survey
from fedeffect.study.conditions import Mask

# An effect's sums, in order. Pairs run (control, treated).
TOTALS, PRODUCTS, EXPECTED, ROWS, BIAS = slice(0, 3), slice(3, 9), slice(9, 11), 11, slice(12, None)

ByPatient = Callable[[Floats], Floats]


@dataclass(frozen=True)
class TargetPopulation:
    """Patients weighted by a tilt h(e(x)). Arm a's score is  weight m_a + 1{T = a} reach_a residual.

    `weight` is h + h'(e) (T - e), whose second term allows for e being estimated. `reach` is h / e_a.
    """

    tilt: Floats
    weight: Floats
    reach: Floats


def populations(scores: Scores, treated: Mask) -> dict[str, TargetPopulation]:
    e, ones = scores.propensity, np.ones(len(treated))
    return {
        "everyone": TargetPopulation(ones, ones, scores.inverse),
        "treated": TargetPopulation(e, treated.astype(float), np.stack([e * scores.inverse[0], ones])),
        "overlap": TargetPopulation(e * (1 - e), (treated - e) * (treated - e), np.stack([e, 1 - e])),
    }


def _terms(
    response: Response,
    population: TargetPopulation,
    treated: Mask,
    by_patient: ByPatient,
    inside: Mask | float = 1.0,
) -> Floats:
    """The weight and both arms' scores, their products over a patient, and all that needs no squaring."""
    corrections = np.stack([~treated, treated]) * (in_own_arm(population.reach, treated) * response.residual)
    linear = np.vstack([population.weight, population.weight * response.means + corrections]) * inside
    products = [first * second for first, second in combinations_with_replacement(by_patient(linear), 2)]
    expected = population.reach * population.tilt * response.variance
    rest = np.vstack([expected, np.ones(len(treated)), population.tilt * response.bias])
    return np.vstack([linear, *products, rest * inside])


def effect_terms(block: Block, scores: Scores, survey: Survey, by_patient: ByPatient) -> dict[str, Floats]:
    """A patient may be inside a subgroup at one admission and outside it at the next."""
    groups = populations(scores, block.treated)
    terms = {name: _terms(scores.outcome, each, block.treated, by_patient) for name, each in groups.items()}
    for index in np.flatnonzero(survey.subgroups):
        inside = block.subgroups[index]
        terms[f"subgroup {index}"] = _terms(
            scores.outcome, groups["everyone"], block.treated, by_patient, inside
        )
    for name, response in scores.others.items():
        terms[name] = _terms(response, groups["everyone"], block.treated, by_patient)
    return terms


def effect_scores(block: Block, scores: Scores) -> Floats:
    signed = in_own_arm(scores.inverse * [[-1.0], [1.0]], block.treated)
    return scores.outcome.means[1] - scores.outcome.means[0] + signed * scores.outcome.residual
