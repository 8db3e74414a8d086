"""A site's fitted models, in the form that predicts fastest. It holds no rows, so it can be kept."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.exact.feature_map import predict_shorts
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats, logit, total
from fedeffect.exact.rows import Shorts
from fedeffect.exact.tracing import look_up
from fedeffect.learner.site.bends import CHANCE_STEPS, STRAIGHT, Bend
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.problem import Model
from fedeffect.messages.learner.terms import Map, Term
from fedeffect.support.caching import cached_property

_PRODUCTS_PER_MOVE = 55
"""Moving one code of a row takes as long as so many products with coefficients. See journal/score-pass.md."""

_PLAIN_STEPS = 1024  # to a standard deviation, for an output that is not a chance


@dataclass(frozen=True)
class Fold:
    """One version of the models. It has an output for each of them, or two if it is by arm."""

    fmap: Map
    coefficients: Floats  # (outputs, features)
    chances: Sequence[Floats | None]  # for each output that is logistic, its bent link as a table

    @cached_property
    def outputs(self) -> tuple[Shorts, Floats]:
        """Whole coefficients, and what turns their sums into steps of a prediction."""
        linear = Linear(self.coefficients)
        steps = [_PLAIN_STEPS if table is None else CHANCE_STEPS for table in self.chances]
        return linear.whole, linear.unit[:, 0] * steps


@dataclass(frozen=True)
class Predictions:
    means: dict[str, Floats]  # by model: for each row, or (2, rows) for control and treated if it is by arm


@dataclass(frozen=True)
class Predictor:
    design: Design
    terms: Sequence[Term]
    folds: Sequence[Fold]
    merged: Sequence[tuple[int, Fold]] = ()
    """For rows that no fold was fitted on: each version with its first row. They share their chances."""

    @classmethod
    def of(
        cls, design: Design, terms: Sequence[Term], folds: Sequence[tuple[Floats, Sequence[Bend | None]]]
    ) -> "Predictor":
        """From each fold's coefficients and bends.

        In either arm, a term times the arm is plus or minus the term itself. So it needs no feature, and
        nor does a term that no model uses.
        """
        arm, models = design.columns.arm, design.models
        needed = np.flatnonzero(np.any([coefficients for coefficients, _ in folds], axis=(0, 1))).tolist()
        places: dict[Term, int] = {(): 0}
        bases = (tuple(atom for atom in terms[at] if atom != arm) for at in needed)
        place = np.array([places.setdefault(base, len(places)) for base in bases], np.intp)
        signs = np.array([[-1 if arm in terms[at] else 1 for at in needed], [1] * len(needed)])
        made, fmap = [], design.columns.compile(list(places))
        for coefficients, bends in folds:
            rows, chances = [], list[Floats | None]()
            for model, row, bend in zip(models, coefficients[:, needed], bends, strict=True):
                rows += [np.bincount(place, row * sign, len(places)) for sign in signs[1 - model.by_arm :]]
                table = (bend or STRAIGHT).chances() if model.link == "logistic" else None
                chances += [table] * (1 + model.by_arm)
            made.append(Fold(fmap, np.array(rows, np.float64), chances))
        return cls(design, list(places), made)

    @property
    def models(self) -> Sequence[Model]:
        return self.design.models

    @property
    def fmap(self) -> Map:
        return self.folds[0].fmap

    def predict(self, rows: ModelRows) -> Predictions:
        return Predictions(self.means(self._by_lot(rows.codes, rows.lots)))

    def packed(self, start: int, codes: Shorts, lots: NDArray[np.uint8]) -> Shorts:
        """The predictions in 16 bits, (outputs, rows), for the cohort's rows from `start` on.

        Each is an index into a table of chances, or a value in units of 1 / _PLAIN_STEPS. `means` decodes
        them.
        """
        cuts = [*(min(max(first - start, 0), len(lots)) for first, _ in self.merged), len(lots)]
        parts = [self._by_lot(codes[:, : cuts[0]], lots[: cuts[0]])] if cuts[0] else []
        for (_, version), (low, high) in zip(self.merged, pairwise(cuts), strict=True):
            if low < high:
                parts.append(self._placed(_steps([version], codes[:, low:high]), np.int16(len(self.folds))))
        return np.hstack(parts) if len(parts) > 1 else parts[0]

    def covariates(self, start: int) -> set[int]:
        """The rows of the codes that `packed` may read, from the cohort's row `start` on."""
        if self.design.deep:
            return set(range(len(self.design.plan.problem.covariates)))
        fmap = self.merged[-1][1].fmap if self.merged and self.merged[-1][0] <= start else self.fmap
        return {int(row) for part in (fmap.outer, fmap.units) if part for row in part.covariate}

    def _by_lot(self, codes: Shorts, lots: NDArray[np.uint8]) -> Shorts:
        own = lots % len(self.folds)
        if self._predicts_both:
            first, second = np.split(_steps(self.folds, codes), 2)
            steps = first + (second - first) * own
        else:
            steps = np.empty((len(self._tables), len(own)), np.int16)
            for number, fold in enumerate(self.folds):
                members = np.flatnonzero(own == number)
                for output, row in zip(steps, _steps([fold], take(codes, members)), strict=True):
                    output[members] = row
        return self._placed(steps, own.astype(np.int16))

    def means(self, packed: Shorts) -> dict[str, Floats]:
        """Decodes `packed` predictions, by model. It may be traced."""
        outputs = [
            row * (1 / _PLAIN_STEPS) if table is None else look_up(table, row)
            for row, table in zip(packed, self._tables, strict=True)
        ]
        return {
            model.name: np.stack([outputs.pop(0), outputs.pop(0)]) if model.by_arm else outputs.pop(0)
            for model in self.models
        }

    def _placed(self, steps: Shorts, fold: Shorts | np.int16) -> Shorts:
        """Turns each logistic output's steps, in place, into indices into its fold's table of chances."""
        for row, table in zip(steps, self.folds[0].chances, strict=True):
            if table is not None:
                if max(-int(row.min(initial=0)), row.max(initial=0)) > (reach := len(table) // 2):  # seldom
                    row.clip(-reach, reach, out=row)
                row += fold * len(table) + reach
        return steps

    @cached_property
    def _predicts_both(self) -> bool:
        """Whether predicting both folds for every row costs less than sorting the rows into folds."""
        outputs, covariates = len(self._tables), len(self.design.plan.problem.covariates)
        return len(self.folds) == 2 and outputs * len(self.fmap) < _PRODUCTS_PER_MOVE * (
            covariates + 4 * outputs
        )

    @cached_property
    def _tables(self) -> list[Floats | None]:
        """For each output that is a chance, its folds' tables end to end."""
        versions = [*self.folds, *(version for _, version in self.merged[:1])]
        by_output = zip(*(fold.chances for fold in versions), strict=True)
        return [None if tables[0] is None else np.concatenate(tables) for tables in by_output]

    def guiding(self, rows: ModelRows) -> Floats:
        """The linear predictors of the models that guide the search, from their means over the arms."""
        means, found = self.predict(rows).means, []
        for model in self.models:
            if model.guides:
                mean = total(means[model.name], axis=0) / 2 if model.by_arm else means[model.name]
                found.append(logit(mean) if model.link == "logistic" else mean)
        return np.array(found)


def as_treated(fmap: Map, codes: Shorts) -> Shorts:
    """The codes, with a row of ones for the arm if the map reads it or any column numbered after it."""
    if fmap.units is None and (fmap.outer.covariate < len(codes)).all():
        return codes
    return np.vstack([codes, np.ones(codes.shape[1], np.int16)])


def _steps(folds: Sequence[Fold], codes: Shorts) -> Shorts:
    """The outputs of each fold in turn. They share a map."""
    fmap = folds[0].fmap
    whole, scales = map(np.concatenate, zip(*(fold.outputs for fold in folds), strict=True))
    return predict_shorts(fmap.outer, fmap.extended(as_treated(fmap, codes)), whole, scales)
