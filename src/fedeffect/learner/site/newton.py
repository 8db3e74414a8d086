"""Penalised regression at one site: safeguarded Newton steps, with penalties chosen by marginal likelihood.

A model's coefficients are (1 + a) centre + d. The centre is the shared model that it borrows, and is zero if
it borrows nothing. The slope a and each entry of d have independent normal priors, and the variance of d is
one number for each group of features, chosen by MacKay's rule. A site's own fit is the case a = -1, so a
borrowed model is kept only as far as the site's rows favour it.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.layers import Singles
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats
from fedeffect.learner.site.likelihood import Likelihood
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.quadratic import FREE, Posterior, Prior, Quadratic
from fedeffect.messages.protocol import NotEstimable
from fedeffect.support import checkpoints

# journal/nuisance-fit.md tests _ROWS_PER_FEATURE. The others are judgements, and journal/fast-fits.md checks
# that the short cuts which they control hardly move an estimate.
_SLOPE_VARIANCE = 0.09  # the prior variance of a
_ROWS_PER_FEATURE = 12  # in the subsample for the curvature
_ROWS_TO_SHARE = 8  # for each feature. With fewer, two folds' curvatures differ too much to share one
_MOST_RECORDED = 1500
"""Features. A wider fit keeps only its last factor for the next fold, to save memory, and that is of use only
from a borrowed start."""
_SURE = 0.15  # a step of this chi-square for each coefficient is too short to need checking
_STALE_LOGITS = 0.2  # root mean square; a smaller move changes the weights less than subsampling does
_LEAST_ROWS, _LEAST_EVENTS = 8192, 200  # in the subsample for the curvature
_MOST_STEPS = 100
_MISLEADING, _LINEAR_STEPS = 0.1, 12
"""A linear model's curvature is wrong if a step's gain falls short by this share of the loss, or if the fit
takes more steps than this. With the right one, a step gains just what it promises."""
_MORE_ROWS = 8  # times as many for the next curvature, after one that was wrong
_TRUSTED_LOGITS = 3.0
"""How far a logistic model's coefficient may go in one step. From a small chance, Newton's step overshoots by
the odds ratio itself."""
_LEAST_STRIDE = 2.0**-12  # if so short a step gains nothing, the loss is least to within its rounding


class NotConverged(NotEstimable):
    """A fit took all its steps, and is still not at its minimum."""


@dataclass(frozen=True)
class Fit:
    """`score` and `predictors` are at `checked`, from which `coefficients` may be one short step more."""

    coefficients: Floats  # (models, features)
    checked: Floats
    score: Floats
    predictors: list[Singles]  # (models, rows) for each of the sample's chunks
    descents: Sequence["Descent"]

    @property
    def curvature(self) -> list[Floats]:
        """Over the features that each model uses."""
        return [descent.curvature for descent in self.descents]

    @property
    def dispersion(self) -> Floats:
        return np.array([descent.dispersion for descent in self.descents])


def fit(
    likelihood: Likelihood,
    used: Sequence[Index],
    priors: Sequence[Prior],
    start: Floats,
    *,
    borrowed: bool,
    refreshes: int,
    like: Sequence["Descent"] = (),
) -> Fit:
    """Fit all the models in the same passes. Raises NotConverged if one does not converge.

    The first `refreshes` steps renew curvature and penalties, and so does a later one far from the last.
    A step is kept only if it lowers the exact penalised loss, but for a short last one after a step that did.
    `like` is from another fold. Folds take nearly the same path, so its matrices and penalties serve again.

    Where a few rows have most of a feature's weight, a subsample's curvature promises too much. A linear
    model's dispersion then seems to be nothing, and its penalties vanish. So it starts again with more rows.
    """
    rows = curvature_rows(likelihood, used)
    while not (found := _descend(likelihood, used, priors, start, borrowed, refreshes, like, rows)):
        like, rows = (), rows * _MORE_ROWS
    return found


def _descend(
    likelihood: Likelihood,
    used: Sequence[Index],
    priors: Sequence[Prior],
    start: Floats,
    borrowed: bool,
    refreshes: int,
    like: Sequence["Descent"],
    linear_rows: int,
) -> Fit | None:
    """None if a linear model was misled by its curvature, and there are more rows to take it from."""
    improvable = likelihood.sample.first(linear_rows) is not likelihood.sample
    first, known = likelihood.evaluate(start), likelihood.sample.known * likelihood.sample.shares
    descents = [
        Descent(
            start[m, index], borrowed, priors[m].of(index), None if likelihood.logistic[m] else int(known[m])
        )
        for m, index in enumerate(used)
    ]
    for m, descent in enumerate(descents):
        descent.judge(first.loss[m], first.score[m, used[m]])
        if like:
            descent.follow(like[m], known[m] >= _ROWS_TO_SHARE * len(used[m]))
    best, score, predictors = start.copy(), first.score, first.predictors
    for step in range(_MOST_STEPS):
        if step > refreshes:
            for descent in descents:
                descent.stop_following()
        if step != refreshes:
            due = [step < refreshes or (not each.sure and each.wants_curvature) for each in descents]
            _refresh(likelihood, used, descents, best, due, linear_rows)
        trial = best.copy()
        for m, descent in enumerate(descents):
            trial[m, used[m]] = descent.propose()
        if all(descent.sure for descent in descents):
            return Fit(trial, best, score, predictors, descents)
        result = likelihood.evaluate(trial)
        for m, descent in enumerate(descents):
            if descent.judge(result.loss[m], result.score[m, used[m]]):
                best[m], score[m] = trial[m], result.score[m]
                for kept, chunk in zip(predictors, result.predictors, strict=True):
                    kept[m] = chunk[m]
        if improvable and any(descent.misled for descent in descents):
            return None
    stuck = (model.name for model, each in zip(likelihood.models, descents, strict=True) if not each.sure)
    kind = next(stuck).split()[0]  # the gate withholds a reason that has a number in it, as "control 2" does
    raise NotConverged(f"The fit of its '{kind}' model did not converge.")


def _refresh(
    likelihood: Likelihood,
    used: Sequence[Index],
    descents: Sequence["Descent"],
    at: Floats,
    due: list[bool],
    linear_rows: int,
) -> None:
    wanted = [is_due and descent.wants_curvature for descent, is_due in zip(descents, due, strict=True)]
    rows = np.where(likelihood.logistic, curvature_rows(likelihood, used), linear_rows) * wanted
    curvatures = {
        count: likelihood.curvature(
            at, [index[: len(index) * (rows[m] == count)] for m, index in enumerate(used)], count
        )
        for count in set(rows.tolist()) - {0}
    }
    new = [curvatures[count][m] if count else np.zeros((0, 0)) for m, count in enumerate(rows.tolist())]
    likelihood.each_model(lambda m: descents[m].refresh(new[m]) if due[m] else None)


def curvature_rows(likelihood: Likelihood, used: Sequence[Index]) -> int:
    """Enough for the features, and for the events of a rare treatment or outcome."""
    guiding = likelihood.logistic & [model.guides for model in likelihood.models]
    rarest = float(likelihood.sample.rarer_shares[guiding].min(initial=1.0))
    return max(_ROWS_PER_FEATURE * max(map(len, used)), _LEAST_ROWS, int(_LEAST_EVENTS / rarest))


class Descent:
    """One model's search, in the coordinates z = (d, a). Past steps correct the curvature, as in L-BFGS."""

    def __init__(self, start: Floats, borrowed: bool, prior: Prior, rows: int | None) -> None:
        self._origin = start * borrowed
        self._origin[0] = start[0]
        self._centre = np.append(0.0, self._origin[1:])
        self._prior = Prior(np.append(prior.group, FREE), np.append(prior.variance, _SLOPE_VARIANCE))
        self._rows, self._variance = rows, self._prior.variance
        self._trusted = _TRUSTED_LOGITS if rows is None else np.inf
        self._at = self._trial = np.append(start - self._origin, 0.0)
        self._loss, self._score, self._stride = np.inf, np.zeros_like(self._at), 1.0
        self._history: list[tuple[Floats, Floats]] = []
        self.curvature, self.dispersion = np.zeros((0, 0)), 1.0
        self._joint, self._curved_at, self._factor = self.curvature, self._at, self.curvature
        self._posteriors: list[Posterior] = []
        self._given: list[Posterior] = []
        self.sure = self._copying = self._last_step_gained = self.misled = False
        self._promised, self._steps = 0.0, 0

    def follow(self, other: "Descent", rows_enough: bool) -> None:
        """Reuses another fold's penalties if both start alike, and with `rows_enough` its curvature too."""
        apart, spread = self._centre - other._centre, other._variance[:-1] / other.dispersion
        alike = dot(apart, matvec(other.curvature, apart)) <= dot(other._centre, other._centre / spread) / 4
        if alike and (len(self._at) < _MOST_RECORDED or self._centre.any()):
            self._given, self._copying = list(other._posteriors), rows_enough
            self.curvature = other.curvature if rows_enough else self.curvature

    def stop_following(self) -> None:
        """The other fold's matrices have not brought this one to its minimum, so it makes its own."""
        if not self.sure:
            self._given, self._copying = [], False

    @property
    def wants_curvature(self) -> bool:
        """Whether the curvature is missing or stale. A logistic model's changes as its predictions move."""
        if self._copying or not len(self._joint) or self._rows is not None:
            return not (self._copying or len(self._joint))
        moved = self._at - self._curved_at
        return bool(
            dot(moved, matvec(self._joint, moved)) > _STALE_LOGITS * _STALE_LOGITS * self._joint[0, 0]
        )

    def refresh(self, curvature: Floats) -> None:
        """Tune the penalties, on new curvature unless that is empty."""
        if len(curvature):
            self._curved_at, self._history = self._at, []
            along = matvec(curvature, self._centre)
            checkpoints.claim(curvature.nbytes)
            self._joint = np.block([[curvature, along[:, None]], [along, dot(along, self._centre)]])
            self.curvature = self._joint[:-1, :-1]  # so that one copy is held
        quadratic = Quadratic(self._at, self._loss, self._score, self._joint, self._rows)
        if not self._given:
            tunings, known = 1 if len(self._joint) > 400 else 3, None if len(curvature) else self._factor
            posterior = quadratic.posterior(self._prior, self._variance, self.dispersion, tunings, known)
        else:
            posterior = self._given[min(len(self._posteriors), len(self._given) - 1)]
            if not self._copying:
                posterior = quadratic.posterior(self._prior, posterior.variance, posterior.dispersion, 0)
            elif self._centre.any():
                posterior = posterior.about(self._centre)
        self._posteriors = [*self._posteriors * (len(self._at) < _MOST_RECORDED), posterior]
        self._factor, self._variance, self.dispersion = (
            posterior.factor,
            posterior.variance,
            posterior.dispersion,
        )

    def propose(self) -> Floats:
        """The next coefficients to try, by L-BFGS's two loops about the factored curvature."""
        penalty = self.dispersion / self._variance
        downhill = self._score - penalty * self._at
        pairs = [(step, np.asarray(change + penalty * step)) for step, change in self._history]
        pairs = [(step, change) for step, change in pairs if dot(step, change) > 0]
        direction, shares = downhill, []
        for step, change in reversed(pairs):
            shares.append(dot(step, direction) / dot(step, change))
            direction = direction - shares[-1] * change
        direction = linalg.solve_factored(self._factor, direction)
        for step, change in pairs:
            direction = direction + (shares.pop() - dot(change, direction) / dot(step, change)) * step
        most = 0.05 + (_SURE if self._last_step_gained else 0.01) * len(direction)
        self.sure = bool(dot(direction, downhill) < self.dispersion * most) or self._stride < _LEAST_STRIDE
        if (longest := np.abs(direction).max()) > self._trusted:
            direction = direction * (self._trusted / longest)
        self._promised = float(dot(direction, downhill)) * self._stride * (1 - self._stride / 2)
        self._steps += not self.sure
        self._trial = self._at + self._stride * direction
        return self._origin + self._trial[:-1] + self._trial[-1] * self._centre

    def judge(self, loss: float, score: Floats) -> bool:
        """Whether the point last proposed, which has this loss and score, is the best so far."""
        score, penalty = np.append(score, dot(score, self._centre)), self.dispersion / self._variance
        if self._loss < np.inf:
            self._history.append((self._trial - self._at, self._score - score))
        added = dot(penalty, self._trial * self._trial - self._at * self._at) / 2
        better = bool(loss + added <= self._loss)
        if self._rows is not None and self._loss < np.inf:
            short = self._promised - (self._loss - loss - added)
            self.misled = bool(short > _MISLEADING * loss) or self._steps > _LINEAR_STEPS
        self._last_step_gained = better and self._loss < np.inf
        if better:
            self._at, self._loss, self._score = self._trial, loss, score
        self._stride = min(2 * self._stride, 1.0) if better else max(self._stride, _LEAST_STRIDE) / 2
        return better
