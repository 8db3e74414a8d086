"""Solves (curvature + ridge) correction = imbalance, over the terms and the Fourier features.

The features' curvature is too large to send, so sites multiply it by two directions a round: block conjugate
gradients. The directions come from a guess at it, which is made on invented patients. A poor guess only slows
the solver.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.exact import features as exact
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, NUMBER
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.learner.planning.newton import noise_ridge, positive_factor
from fedeffect.learner.planning.trust import Groups
from fedeffect.messages.learner import fourier
from fedeffect.messages.learner.linear import Features, Linear
from fedeffect.messages.learner.models import FIRST_LINE, INTERCEPT, SharedModels
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.learner.regressions import GUIDES, OUTCOME
from fedeffect.messages.learner.request import square, usual_weight

_PRIOR = 4.0
"""The variance of the functions that the weights balance, in log odds or the outcome's variances."""
_INVENTED = 8192  # patients
_MOST_STEPS = 60  # in solving for them


@dataclass(frozen=True, eq=False)
class Solver:
    rows: float  # behind the sums that follow
    imbalance: Floats
    ridge: Floats
    curvature: Floats  # of the terms
    information: float  # the sum of the rows' costs
    means: Floats  # of the fixed terms
    products: Floats  # of the leading numbers, as means
    basis: Floats  # (directions so far, terms + features)
    images: Floats  # the curvature and ridge, times each of those

    @classmethod
    def of(cls, models: SharedModels, groups: Groups) -> "Solver":
        """Noise in the imbalance counts as a further ridge, so that the weights do not chase it."""
        terms = len(models.terms)
        used = np.append(models.shared[OUTCOME], np.ones(models.features, bool))
        curvature = square(groups.sum("curvature")) * np.outer(used[:terms], used[:terms])
        usual = models.information[OUTCOME] * usual_weight(models) ** 2
        ridge = groups.noise("imbalance") / usual
        ridge[:terms] += 0.1 + noise_ridge(groups.noise("curvature")[0], terms)
        ridge[terms:] += models.features / 2 / _PRIOR
        means = groups.sum("means")
        information = max(float(means[INTERCEPT]), 2 * float(np.sqrt(groups.noise("means")[INTERCEPT])), 1e-3)
        empty = np.zeros((0, len(used)))
        return cls(
            groups.trusted_rows,
            groups.sum("imbalance") * used,
            ridge,
            curvature,
            information,
            means / information,
            square(groups.sum("products")) / information,
            empty,
            empty,
        )

    def given(self, directions: Floats, groups: Groups) -> "Solver":
        """The products are scaled to the first round's rows, since other sites may have answered."""
        products = groups.sum("products") * (self.rows / groups.trusted_rows)
        images = products + self.ridge * directions
        return replace(
            self, basis=np.vstack([self.basis, directions]), images=np.vstack([self.images, images])
        )

    def solution(self) -> Floats:
        return linalg.matvec(self.basis.T, self._amounts())

    def directions(self, models: SharedModels) -> Floats:
        """One for the terms and one for the features, each of which moves a usual row's weight by about 1."""
        terms = len(models.terms)
        left = self.imbalance - linalg.matvec(self.images.T, self._amounts())
        directions = np.zeros((1 + bool(models.features), len(left)))
        factor = positive_factor(self.curvature, self.ridge[:terms])
        directions[0, :terms] = linalg.solve_factored(factor, left[:terms])
        if models.features:
            directions[1] = self._for_features(models, left)
        directions[:, :terms] *= models.shared[OUTCOME]
        sizes = np.maximum(linalg.dot(directions, left), 1e-12) / self.information
        return directions / np.sqrt(sizes)[:, None]

    def _amounts(self) -> Floats:
        """The best combination of the directions so far. It allows for the noise that asymmetry shows."""
        if not len(self.basis):
            return np.zeros(0)
        projected = linalg.matmul(self.basis, self.images.T)
        doubt = total(np.abs(projected - projected.T)) / 2 + 1e-6 * self.information
        factor = positive_factor((projected + projected.T) / 2, doubt)
        return linalg.solve_factored(factor, linalg.matvec(self.basis, self.imbalance))

    def _for_features(self, models: SharedModels, left: Floats) -> Floats:
        """The guessed solution for the features, less what the terms explain of them."""
        block, scales = self._weighed(models)
        terms = len(models.terms)
        sums = np.zeros((terms, len(block)), np.int64)
        exact.curvature(block[:terms], block, sums)
        own, cross = np.split(sums * np.outer(scales[:terms], scales), [terms], axis=1)
        ridge = self.ridge * (1 + self.rows / _INVENTED)
        slopes = linalg.solve_factored(positive_factor(own, ridge[:terms]), cross)

        def with_terms(waves: Floats) -> Floats:
            return np.append(-linalg.matvec(slopes, waves), waves)

        def profiled(pulls: Floats) -> Floats:
            return pulls[terms:] - linalg.matmul(pulls[None, :terms], slopes)[0]

        def times(waves: Floats) -> Floats:
            direction = with_terms(waves)
            values = Linear(Linear((direction * scales)[None])(block) * FULL_SCALE)
            pulls = exact.accumulate(block, values.whole) * (values.unit * FULL_SCALE)
            return profiled(pulls[0] * scales + ridge * direction)

        return with_terms(_conjugate_gradients(times, profiled(left)))

    def _weighed(self, models: SharedModels) -> tuple[Features, Floats]:
        """The invented patients' terms and features, scaled so that their products guess the curvature."""
        stream = Stream(models.problem.seed, "invented")
        codes = self._invented(models, stream)
        common = models.coefficients[GUIDES] * models.allowed(models.terms)[0]
        predictors = Linear(common * models.basis.scales).of_codes(models.basis.fmap, codes)
        extended = fourier.with_predictors(codes, predictors - models.centres[GUIDES, None])
        terms = models.basis.fmap.features(codes) * models.shared[OUTCOME, :, None]
        features = np.vstack([terms, models.fourier_basis.fmap.features(extended)])
        scales = np.append(models.basis.scales, models.fourier_basis.scales) / FULL_SCALE
        return features, scales * np.sqrt(self.information / _INVENTED)

    def _invented(self, models: SharedModels, stream: Stream) -> Shorts:
        """Codes in which the leading numbers are jointly normal, and all else is independent."""
        columns = models.columns
        codes = np.zeros((len(models.problem.covariates) + 1, _INVENTED), np.int16)
        scores = stream.normal((columns.numbers, _INVENTED))
        leading = models.leading_numbers
        means = self.means[FIRST_LINE + leading]
        factor = positive_factor(self.products - np.outer(means, means), np.full(len(leading), 1e-3))
        scores[leading] = means[:, None] + linalg.matmul(factor, scores[leading])
        scores[columns.tails] = 0.0
        numbers = columns.covariate[: columns.numbers]
        codes[numbers] = np.rint(scores * CODE_UNIT).clip(-CODE_LIMIT, CODE_LIMIT)
        shares = np.append(self.means[FIRST_LINE:], models.treated_share)
        for index, share in enumerate(shares.tolist()):
            if columns.level[index] != NUMBER:
                codes[columns.covariate[index], stream.uniform(_INVENTED) < share] = columns.level[index]
        return codes


def _conjugate_gradients(times: Callable[[Floats], Floats], target: Floats) -> Floats:
    solution = np.zeros_like(target)
    left = direction = target
    size = first = float(linalg.dot(left, left))
    for _ in range(_MOST_STEPS):
        if size <= 1e-4 * first:
            break
        image = times(direction)
        length = size / linalg.dot(direction, image)
        solution += length * direction
        left = left - length * image
        earlier, size = size, float(linalg.dot(left, left))
        direction = left + size / earlier * direction
    return solution
