"""A design's work on a site's rows. Only a site loads this module, or any design's of the same name."""

from collections.abc import Callable, Mapping, MutableSequence, Sequence

from fedeffect.cohort.rows import Cohort
from fedeffect.designs.parts import part_of
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.learner.interface import SiteFit
from fedeffect.messages.sums import Vector
from fedeffect.scoring.totals.site_sums import Rescoring
from fedeffect.study.model import Question

Fitting = Callable[[Message], tuple[Cohort, SiteFit]]
"""Gives the cohort as a request's set of models reads it, and those models' fit at the site."""


class Score:
    def __init__(self, fitting: Fitting) -> None:
        self.fitting = fitting

    def census_parts(self, request: Message) -> dict[str, Floats]:
        """Its own, among those of `Sums.census_parts`."""
        return {}

    def subgroups_vector(self, request: Message, patients: Sequence[int], lacks: Sequence[int]) -> Vector:
        """The sums of `Sums.subgroups_layout`, given each arm's patients and the subgroups that the site
        lacks."""
        raise ValueError("This design has no second Census.")

    def rescoring(self, request: Message) -> Rescoring | None:
        """What replaces the doubly robust score under this set of models. It may raise NotEstimable."""
        return None

    def subgroups_rescoring(self, request: Message, lacks: MutableSequence[int]) -> Mapping[int, Rescoring]:
        """The same for the subgroups that have their own. It marks in `lacks` any that can have no effect."""
        return {}


def score_of(question: Question, fitting: Fitting) -> Score:
    return part_of(question.design.folder, Score)(fitting)
