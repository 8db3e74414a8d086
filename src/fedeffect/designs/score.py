"""A design's work on a site's rows. Only a site loads this module, or any design's of the same name."""

from collections.abc import Callable, Iterator, Mapping, MutableSequence, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeVar

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Cohort, Places
from fedeffect.designs.parts import part_of
from fedeffect.designs.rows import View
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.exact.random import Keys
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sums import Vector
from fedeffect.scoring.totals.site_sums import Rescoring
from fedeffect.study.model import Question

T = TypeVar("T")

Fitting = Callable[[Message], tuple["SiteRows", SiteFit]]
"""Gives the cohort as a request's set of models reads it, and those models' fit at the site."""


Weighting = Callable[[int, int, Fitted], Fitted]
"""From what the models say of some rows, the same with the design's own weights."""


class SiteRows(Cohort, Protocol):
    @property
    def view(self) -> View | None:
        """The design's own table of them."""

    def table_rows(self, start: int, stop: int) -> Places: ...

    def keys(self, start: int, stop: int) -> Keys:
        """The hashes of the rows' patients, which rise."""

    def as_shared(self, start: int, stop: int) -> ModelRows:
        """As `read`, but without any scores of histories that the site has refitted for itself."""


@dataclass(frozen=True)
class Reweighted:
    """A `SiteFit`."""

    models: SiteFit
    weighting: Weighting

    @property
    def freedom(self) -> float:
        return self.models.freedom

    def of_rows(self, start: int, stop: int) -> Fitted:
        return self.weighting(start, stop, self.models.of_rows(start, stop))

    def each(self, work: Callable[[int, int, Fitted], T], spans: Sequence[Span]) -> Iterator[T]:
        return self.models.each(
            lambda start, stop, its: work(start, stop, self.weighting(start, stop, its)), spans
        )


class Score:
    def __init__(
        self, site: str, limits: Limits, cohort: SiteRows, fitting: Fitting, learning: Fitting
    ) -> None:
        """`learning` is as `fitting`, for the rows from which the models were learned."""
        self.site, self.limits = site, limits
        self.cohort, self.fitting, self.learning = cohort, fitting, learning

    def census_parts(self, request: Message) -> dict[str, Floats]:
        """Its own, among those of `Sums.census_parts`."""
        return {}

    def subgroups_vector(self, request: Message, patients: Sequence[int], lacks: Sequence[int]) -> Vector:
        """The sums of `Sums.subgroups_layout`, given each arm's patients and the subgroups that the site
        lacks."""
        raise ValueError("This design has no second Census.")

    def weighting(self, request: Message) -> Weighting | None:
        """What replaces the balanced inverse probability weights."""
        return None

    def subgroups_weighting(self, request: Message) -> Weighting | None:
        """The same under a set of the subgroups' models, if it differs."""
        return None

    def rescoring(self, request: Message) -> Rescoring | None:
        """What replaces the doubly robust score under this set of models. It may raise NotEstimable."""
        return None

    def subgroups_rescoring(self, request: Message, lacks: MutableSequence[int]) -> Mapping[int, Rescoring]:
        """The same for the subgroups that have their own. It marks in `lacks` any that can have no effect."""
        return {}


def score_of(
    question: Question, site: str, limits: Limits, cohort: SiteRows, fitting: Fitting, learning: Fitting
) -> Score:
    return part_of(question.design.folder, Score)(site, limits, cohort, fitting, learning)
