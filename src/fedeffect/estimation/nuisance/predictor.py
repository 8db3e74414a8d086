"""A site's fitted models, in the form that predicts fastest. It holds no rows, so it can be kept."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.caching import cached_property
from fedeffect.estimation.nuisance.bends import CHANCE_STEPS, STRAIGHT, Bend
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import Model, Rows
from fedeffect.estimation.nuisance.likelihood import Linear
from fedeffect.estimation.nuisance.sample import with_arm
from fedeffect.estimation.nuisance.terms import Map, Term
from fedeffect.exact.maths import Floats, logit, total
from fedeffect.exact.tracing import Arrays, Function, Outputs, look_up

_PRODUCTS_PER_MOVE = 55
"""Moving one code of a row takes as long as so many products with coefficients. See journal/score-pass.md."""


@dataclass(frozen=True)
class _Fold:
    outputs: Linear  # a row for each model, or two if it is by arm
    chances: Sequence[Floats | None]  # for each of those rows that is logistic, its bent link as a table


@dataclass(frozen=True)
class Predictions:
    means: dict[str, Floats]  # by model: for each row, or (2, rows) for control and treated if it is by arm
    packed: Sequence[NDArray[Any]] = ()  # the same, with each chance as a 16-bit place in its table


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
        inputs: Arrays = {"sums": self._sums(rows), "fold": rows.lots % len(self.folds)}
        found = self._links(inputs)
        outputs = found.kept["means"]
        packed = [found.kept_short.get(str(at), output) for at, output in enumerate(outputs)]
        return Predictions(self._by_model(outputs), packed)

    def unpacked(self, packed: NDArray[np.uint8], lots: NDArray[np.uint8]) -> Predictions:
        """From the bytes of `Predictions.packed`."""
        outputs, folds = np.empty((len(self._tables), len(lots))), (lots % len(self.folds)).astype(np.intp)
        for output, table in zip(outputs, self._tables, strict=True):
            if table is None:
                output[:], packed = packed[: 8 * len(lots)].view(np.float64), packed[8 * len(lots) :]
            else:
                places, packed = packed[: 2 * len(lots)].view(np.int16), packed[2 * len(lots) :]
                length = len(table) // len(self.folds)
                table.take(folds * length + (places + length // 2), out=output, mode="clip")
        return Predictions(self._by_model(outputs))

    def _by_model(self, outputs: Floats) -> dict[str, Floats]:
        means, at = {}, 0
        for model in self.models:
            means[model.name] = outputs[at : at + 2] if model.by_arm else outputs[at]
            at += 1 + model.by_arm
        return means

    def _sums(self, rows: Rows) -> Floats:
        """(1, outputs, rows), each row's from its own fold; or (2, outputs, rows), from both folds, where the
        extra products cost less than sorting the rows into folds would."""
        wholes, everyone = [fold.outputs.whole for fold in self.folds], np.arange(len(rows.lots))
        if self._predicts_both:
            beyond = self.fmap.units is not None or (self.fmap.outer.covariate >= len(rows.codes)).any()
            both = self.fmap.predict(
                with_arm(rows, everyone, True) if beyond else rows.codes, np.vstack(wholes)
            )
            return both.astype(np.float64).reshape(2, len(wholes[0]), -1)
        sums, own = np.empty((1, len(wholes[0]), len(everyone))), rows.lots % len(wholes)
        for number, whole in enumerate(wholes):
            members = np.flatnonzero(own == number)
            for output, row in zip(
                sums[0], self.fmap.predict(with_arm(rows, members, True), whole), strict=True
            ):
                output[members] = row
        return sums

    @cached_property
    def _predicts_both(self) -> bool:
        outputs, covariates = len(self.folds[0].chances), len(self.design.plan.problem.covariates)
        return len(self.folds) == 2 and outputs * len(self.fmap) < _PRODUCTS_PER_MOVE * (
            covariates + 4 * outputs
        )

    @cached_property
    def _tables(self) -> list[Floats | None]:
        """For each output that is a chance, its folds' tables end to end."""
        by_output = zip(*(fold.chances for fold in self.folds), strict=True)
        return [None if tables[0] is None else np.concatenate(tables) for tables in by_output]

    @cached_property
    def _links(self) -> Function:
        def linked(rows: Arrays) -> Outputs:
            fold, sums, means = rows["fold"], rows["sums"], []
            places = {}
            sums = np.where(fold, sums[1], sums[0]) if self._predicts_both else sums[0]
            units = sum((fold == number) * each.outputs.unit for number, each in enumerate(self.folds))
            for at, predictor in enumerate(sums * units):
                if (table := self._tables[at]) is not None:
                    length = len(table) // len(self.folds)
                    reach = length // 2
                    places[str(at)] = place = np.rint(np.clip(predictor * CHANCE_STEPS, -reach, reach))
                    predictor = look_up(table, place + (fold * length + reach))
                means.append(predictor)
            return Outputs({}, {"means": np.stack(means)}, places)

        shape = (1 + self._predicts_both, len(self.folds[0].chances), 0)
        return Function(linked, {"sums": np.empty(shape), "fold": np.empty(0, np.uint8)})

    def guiding(self, rows: Rows) -> Floats:
        """The guiding models' linear predictors, averaged over the arms."""
        means, found = self.predict(rows).means, []
        for model in self.models:
            if model.guides:
                mean = total(means[model.name], axis=0) / 2 if model.by_arm else means[model.name]
                found.append(logit(mean) if model.link == "logistic" else mean)
        return np.array(found)
