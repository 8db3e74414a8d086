"""What a request says, apart from the nuisance models' own part of it."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Literal

import msgspec

from ..caching import cached_property
from ..exact.message import Message
from ..messages.cohort.conventions import Convention
from ..messages.cohort.encoding import Encoding, SourceColumn
from ..messages.gaps import Gap
from ..messages.methods import METHOD
from ..messages.score.basis import Basis
from ..messages.score.basis_plan import BasisPlan
from ..study.model import Question

CURVE_POINTS = 10  # times on a survival curve, by judgement: each adds an effect to every summary


class Header(msgspec.Struct, frozen=True, omit_defaults=True):
    """A request's fields. Each round adds to those of the round before it."""

    step: Literal["profile", "map", "fit", "bridge", "score"]
    question: Question
    conventions: tuple[Convention, ...] = ()
    counts_only: bool = False
    """In Profile: the encoding comes from the standing profiles, so no column need be described."""
    dry_run: bool = False
    """In Profile: no round follows, and sites also count their events and each criterion's rows."""
    encoding: Encoding | None = None
    basis: BasisPlan | None = None
    source_columns: tuple[SourceColumn, ...] = ()
    """For judging profiles."""
    sure: tuple[int, ...] = ()
    """The shared models that surely predict their labels, so that a site may be checked against them."""
    opposed: dict[str, int] = {}
    """The `site_mark` of each site whose own fit runs against the others', with the model that shows it."""
    by_two: bool = False
    """Only two sites shaped those models. Neither can outvote the other, but together they can a third."""
    disputing: tuple[str, ...] = ()
    """The `site_mark` of both of those, if their outcomes follow the covariates in opposite ways."""
    unplanned: tuple[str, ...] = ()
    """The `site_mark` of each site that Profile lacked or a later round asked in vain, so that the models may
    know nothing of what confounds there."""
    features: int = 0
    bridge_kinds: int = 0
    gaps: tuple[Gap, ...] = ()
    """Sets of covariates that some sites lack, for the others to measure what leaving them out does."""
    on_behalf_of: Question | None = None
    """The study that this round serves, if `question` is that of its `fit_cohort`."""
    fit_encoding: Encoding | None = None
    """In Score: that cohort's encoding, if sites are to use their models of it too."""
    method: int = 1
    """Fixed when the Score round opens, so that a study's versions differ only in who answered."""

    def request(self, models: Message | None = None) -> Message:
        models = models or Message()
        return Message({**models.meta, **msgspec.to_builtins(self)}, models.arrays)


@lru_cache(maxsize=4)
def header_of(request: Message) -> Header:
    """A request's header. It is cached, since a coordinator checks many summaries against one request."""
    return msgspec.convert(request.meta, Header)


def question_of(request: Message) -> Question:
    return header_of(request).question


@dataclass(frozen=True, eq=False)
class ScoreRequest:
    message: Message
    question: Question
    encoding: Encoding
    basis: Basis
    features: int
    gaps: tuple[Gap, ...]
    method: int
    """The newest that both the request and this release know. An estimate records the one that made it."""

    @staticmethod
    @lru_cache(maxsize=4)
    def read(message: Message) -> "ScoreRequest":
        header = header_of(message)
        if header.encoding is None or header.basis is None:
            raise ValueError("This is not the request of a Score round.")
        basis = Basis(header.basis, header.question, header.encoding)
        method = min(header.method, METHOD)
        return ScoreRequest(
            message, header.question, header.encoding, basis, header.features, header.gaps, method
        )

    @property
    def times(self) -> tuple[float, ...]:
        """Where survival curves are estimated: evenly from the landmark, or zero, up to the horizon."""
        if (plan := self.question.follow_up) is None:
            return ()
        origin = plan.landmark or 0.0
        inner = (origin + (plan.horizon - origin) * step / CURVE_POINTS for step in range(1, CURVE_POINTS))
        return (*inner, plan.horizon)

    @cached_property
    def effects(self) -> tuple[str, ...]:
        """The comparisons in a summary, in order."""
        names = ["everyone", "treated", "overlap"]
        names += [f"subgroup {index}" for index in range(len(self.question.subgroups))]
        names += [f"control {index}" for index in range(len(self.question.negative_controls))]
        if self.times:
            names += ["restricted mean", "time lost", *(f"curve {index}" for index in range(CURVE_POINTS))]
        return tuple(names)
