"""The design of the nuisance models: their shared feature map and coefficients, and its form in a request."""

from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from ...caching import cached_property
from ...exact.maths import Floats
from ...exact.message import Message
from ...messages.nuisance.fixed_terms import (
    arrange,
    ladder_terms,
    used_by,
)
from ...messages.nuisance.fourier_features import FourierFeatures, FrequencyLaw
from ...messages.nuisance.linear import Index
from ...messages.nuisance.neural_features import Deep, DeepColumns, TrainingSchedule
from ...messages.nuisance.plan import NuisancePlan
from ...messages.nuisance.problem import Model
from ...messages.nuisance.terms import DesignColumns, Term, pack, unpack

Task = Literal["search", "offers", "train", "curvature", "gradient", "waves", "score"]


_FEW_FOLLOWERS = 3  # with more models than this that do not guide the map, each takes only its leading terms
_FOLLOWER_WIDTH = 192
"""How many terms such a model takes. Both figures are judgements, which trade those models' fit for time."""


class DesignHeader(msgspec.Struct, frozen=True, omit_defaults=True):
    """Enough to check a summary, without unpacking the map. `sizes` counts each model's pooled terms."""

    task: Task
    plan: NuisancePlan
    width: int
    departures: tuple[float, ...]
    reach: int
    sizes: tuple[int, ...]
    schedule: TrainingSchedule | None = msgspec.field(default=None, name="course")
    law: FrequencyLaw | None = None
    loose: int = 0  # how many of the packed terms, at their end, are not the map's
    loose_below: int = 0
    is_narrow: bool = False

    @classmethod
    def of(cls, request: Message) -> "DesignHeader":
        return msgspec.convert(request.meta["nuisance"], cls)


@dataclass(frozen=True)
class Design:
    """`candidates` is (versions, folds, pooled coefficients): each model's in turn, without its intercept.

    Fold k's coefficients never saw fold k's rows. Only the first `width` terms have pooled coefficients.
    A learned term's `worth` is the bit length of its Wald statistic where it was found, or 0 for a guess,
    which no site found significant. `departures` is for each model the variance of sites' coefficients about
    the pooled ones, as a multiple of the prior's. `reach` is the search's effective sample size. `deep` is
    the neural network, and `fourier` the Fourier features, in the few studies that have them.

    In a round of the pooled search, each row of `offers` has two places in `offerable`: a term, and the kept
    term that it would replace or NO_RIVAL. A search `is_narrow` if its sites are too small to allow for
    every linear term, and so allow only for those on offer.

    `loose` has the terms that the sites of under `loose_below` rows found together, but for which the pooled
    fit cannot speak. Each of those sites takes them as `freed`, and fits them as freely as its rows allow.
    """

    task: Task
    plan: NuisancePlan
    learned: list[Term] = field(default_factory=list)
    width: int = 0
    worth: NDArray[np.uint8] = field(default_factory=lambda: np.zeros(0, np.uint8))
    candidates: Floats = field(default_factory=lambda: np.zeros((0, 0, 0)))
    departures: tuple[float, ...] = ()
    reach: int = 0
    deep: Deep | None = None
    fourier: FourierFeatures | None = None
    offers: NDArray[np.int16] = field(default_factory=lambda: np.zeros((0, 2), np.int16))
    loose: tuple[Term, ...] = ()
    loose_below: int = 0
    is_narrow: bool = False
    freed: tuple[Term, ...] = field(default=(), kw_only=True)
    own: tuple[Term, ...] = field(default=(), kw_only=True)  # one site's further terms, which are never sent
    counts: tuple[Term, ...] = field(default=(), kw_only=True)  # likewise, its counts of rare flags

    @staticmethod
    @lru_cache(maxsize=1)
    def of(request: Message) -> "Design":
        """The design in a request. It is cached, since several steps of a round need it."""
        header = DesignHeader.of(request)
        arrays = {name: request.arrays[f"nuisance.{name}"] for name in ("terms", "directions", "units")}
        terms = unpack(arrays, DesignColumns(header.plan.problem.covariates))
        learned = len(terms) - header.loose
        return Design(
            header.task,
            header.plan,
            terms[:learned],
            header.width,
            request.arrays["nuisance.worth"],
            request.arrays["nuisance.candidates"],
            header.departures,
            header.reach,
            Deep(header.schedule, request.arrays["nuisance.network"]) if header.schedule else None,
            FourierFeatures(
                header.law, *(request.arrays[f"nuisance.waves.{name}"] for name in ("whole", "units"))
            )
            if header.law
            else None,
            request.arrays.get("nuisance.offers", np.zeros((0, 2), np.int16)),
            tuple(terms[learned:]),
            header.loose_below,
            header.is_narrow,
        )

    def message(self) -> Message:
        arrays: dict[str, NDArray[Any]] = {"candidates": self.candidates, "worth": self.worth}
        arrays |= pack([*self.learned, *self.loose], self.columns)
        if len(self.offers):
            arrays["offers"] = self.offers
        if self.deep:
            arrays["network"] = self.deep.weights
        if self.fourier:
            arrays |= {"waves.whole": self.fourier.whole, "waves.units": self.fourier.units}
        law = self.fourier.law if self.fourier else None
        sizes, schedule = tuple(map(len, self.pooled)), self.deep.schedule if self.deep else None
        common = self.task, self.plan, self.width, self.departures, self.reach
        apart = len(self.loose), self.loose_below, self.is_narrow
        header = msgspec.to_builtins(DesignHeader(*common, sizes, schedule, law, *apart))
        return Message({"nuisance": header}, {f"nuisance.{name}": array for name, array in arrays.items()})

    @property
    def models(self) -> tuple[Model, ...]:
        return self.plan.problem.models

    @cached_property
    def columns(self) -> DesignColumns:
        covariates = self.plan.problem.covariates
        return DeepColumns(covariates, self.deep) if self.deep else DesignColumns(covariates)

    @property
    def ladders(self) -> list[Term]:
        return ladder_terms(self.columns, self.plan.ladders)

    @cached_property
    def terms(self) -> list[Term]:
        heads = self.columns.terms if isinstance(self.columns, DeepColumns) else []
        shared = arrange(self.columns, self.ladders, heads + self.learned, min(self.plan.learned // 4, 96))
        further = [term for term in self.freed if term not in shared]
        return [*shared, *further, *self.own, *self.counts]

    @cached_property
    def used(self) -> list[Index]:
        """The indices of each model's terms. Where many models do not guide the map, those use its start.

        A chance has no line in a tail. Its slope is known only near the start, and would give a patient far
        out a huge weight.
        """
        lines = {self.columns.linear(index) for index in self.columns.tails}
        is_tail = np.array([not lines.isdisjoint(term) for term in self.terms])
        every = [used_by(model, self.columns, self.terms) for model in self.models]
        indices = [
            i[~is_tail[i]] if m.link == "logistic" else i for i, m in zip(every, self.models, strict=True)
        ]
        if sum(not model.guides for model in self.models) <= _FEW_FOLLOWERS:
            return indices
        return [i if m.guides else i[:_FOLLOWER_WIDTH] for i, m in zip(indices, self.models, strict=True)]

    @cached_property
    def pooled(self) -> list[Index]:
        """Each model's terms that have pooled coefficients. Every site has an intercept of its own."""
        return [index[(index > 0) & (index < self.width)] for index in self.used]

    @cached_property
    def parts(self) -> list[slice]:
        """Where each model lies in a row of pooled coefficients."""
        ends = np.cumsum([0, *map(len, self.pooled)]).tolist()
        return list(map(slice, ends, ends[1:]))

    def spread(self, row: Floats) -> Floats:
        """A row of pooled coefficients as (models, terms)."""
        coefficients = np.zeros((len(self.models), len(self.terms)))
        for m, (index, part) in enumerate(zip(self.pooled, self.parts, strict=True)):
            coefficients[m, index] = row[part]
        return coefficients
