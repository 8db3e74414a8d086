"""A site's fitted models, in the form that predicts fastest. It holds no rows, so it can be kept."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.nuisance.bends import CHANCE_STEPS, STRAIGHT, Bend
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import Model, Rows
from fedeffect.estimation.nuisance.likelihood import Linear
from fedeffect.estimation.nuisance.sample import with_arm
from fedeffect.estimation.nuisance.terms import Map, Term
from fedeffect.exact.maths import Floats, logit, total


@dataclass(frozen=True)
class _Fold:
    outputs: Linear  # a row for each model, or two if it is by arm
    chances: Sequence[Floats | None]  # for each of those rows that is logistic, its bent link as a table


@dataclass(frozen=True)
class Predictions:
    means: dict[str, Floats]  # by model: for each row, or (2, rows) for control and treated if it is by arm


@dataclass(frozen=True)
class Predictor:
    design: Design
    fmap: Map
    folds: Sequence[_Fold]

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
        made = []
        for coefficients, bends in folds:
            rows, chances = [], list[Floats | None]()
            for model, row, bend in zip(models, coefficients[:, needed], bends, strict=True):
                rows += [np.bincount(place, row * sign, len(places)) for sign in signs[1 - model.by_arm :]]
                table = (bend or STRAIGHT).chances() if model.link == "logistic" else None
                chances += [table] * (1 + model.by_arm)
            made.append(_Fold(Linear(np.array(rows, np.float64)), chances))
        return cls(design, design.columns.compile(list(places)), made)

    @property
    def models(self) -> Sequence[Model]:
        return self.design.models

    def predict(self, rows: Rows) -> Predictions:
        outputs, own = np.empty((len(self.folds[0].chances), len(rows.lots))), rows.lots % len(self.folds)
        for number, fold in enumerate(self.folds):
            members = np.flatnonzero(own == number)
            sums = self.fmap.predict(with_arm(rows, members, True), fold.outputs.whole)
            for output, table, row, unit in zip(outputs, fold.chances, sums, fold.outputs.unit, strict=True):
                if table is None:
                    output[members] = row * unit
                else:
                    places = row * (unit * CHANCE_STEPS)
                    places += len(table) / 2
                    output[members] = table.take(places.astype(np.intp), mode="clip")
        means, at = {}, 0
        for model in self.models:
            means[model.name] = outputs[at : at + 2] if model.by_arm else outputs[at]
            at += 1 + model.by_arm
        return Predictions(means)

    def guiding(self, rows: Rows) -> Floats:
        """The guiding models' linear predictors, averaged over the arms."""
        means, found = self.predict(rows).means, []
        for model in self.models:
            if model.guides:
                mean = total(means[model.name], axis=0) / 2 if model.by_arm else means[model.name]
                found.append(logit(mean) if model.link == "logistic" else mean)
        return np.array(found)
