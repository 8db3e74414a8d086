"""What a request says, apart from the nuisance models' own part of it."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.dictionary.studies import entries_for
from fedeffect.exact.message import Message, sha256
from fedeffect.messages.cohort.conventions import Convention
from fedeffect.messages.cohort.encoding import Encoding, SourceColumn
from fedeffect.messages.cohort.provenance import UsualOutcome
from fedeffect.messages.gaps import Gap
from fedeffect.messages.score.basis import Basis
from fedeffect.messages.score.basis_plan import BasisPlan
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.study.model import Question
from fedeffect.study.other_outcomes import modelled
from fedeffect.study.roles import without_unused
from fedeffect.support.caching import cached_property

CURVE_POINTS = 10  # times on a survival curve, by judgement: each adds an effect to every summary
SHARED_STEPS = ("profile", "map", "fit", "learn")
"""The rounds whose answers are computed from the request's core alone."""


class Header(msgspec.Struct, frozen=True, omit_defaults=True):
    """A request's fields. Each round adds to those of the round before it."""

    step: Literal["profile", "map", "fit", "bridge", "learn", "census", "score"]
    question: Question
    conventions: tuple[Convention, ...] = ()
    dictionary: Dictionary = NOTHING_DECLARED
    """The entries of the study's own columns, as they were when it began."""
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
    usual_outcomes: dict[str, UsualOutcome] = {}
    """After Profile, for OMOP tables: what tells a site that it does not record an outcome."""
    on_behalf_of: Question | None = None
    """The study that this round serves, if `question` is that of its `fit_cohort`."""
    fit_encoding: Encoding | None = None
    """In Score: that cohort's encoding, if sites are to use their models of it too."""
    groups: tuple[tuple[str, ...], ...] = ()
    """In the learner's rounds: the sites whose sealed sums are opened together. Any other joins the last."""
    totals: ScorePlan | None = None
    """In Score, for a study that is estimated from totals: what fixes their layout and their noise."""
    method: int = 1
    """In Score: the method by which the summaries are to be combined."""

    def request(self, models: Message | None = None) -> Message:
        models = models or Message()
        return Message({**models.meta, **msgspec.to_builtins(self)}, models.arrays)


@lru_cache(maxsize=4)
def header_of(request: Message) -> Header:
    """A request's header. It is cached, since a coordinator checks many summaries against one request."""
    return msgspec.convert(request.meta, Header)


def with_header(request: Message, header: Header) -> Message:
    models = {key: value for key, value in request.meta.items() if key not in Header.__struct_fields__}
    return header.request(Message(models, request.arrays))


def question_of(request: Message) -> Question:
    return header_of(request).question


def essence(request: Message) -> str | None:
    """A hash of all that a Profile, Map or Fit answer is computed from, or None for another round."""
    return sha256(core_of(request).encode()) if header_of(request).step in SHARED_STEPS else None


def core_of(request: Message) -> Message:
    """The request, less all that the cohort's rows and the models must not depend on.

    Studies that differ only in subgroups, modifiers or choice of sites have one core, and so share work.
    Conventions can turn an answer into a refusal, so a site vets the whole request before it uses the core.
    """
    header = header_of(request)
    question = replace(header.question, subgroups={}, modifiers=(), sites=msgspec.UNSET)
    if not header.dry_run:
        question = replace(question, noise=msgspec.UNSET)
    question = (
        modelled(question) if header.step != "profile" and question.is_pooled else without_unused(question)
    )
    return with_header(
        request,
        replace(
            header,
            question=question,
            basis=None,
            gaps=(),
            groups=(),
            totals=None,
            conventions=(),
            usual_outcomes={},
            dictionary=entries_for(question, header.dictionary),
            source_columns=(),
            unplanned=(),
            on_behalf_of=None,
        ),
    )


@dataclass(frozen=True, eq=False)
class ScoreRequest:
    message: Message
    question: Question
    encoding: Encoding
    basis: Basis
    features: int
    gaps: tuple[Gap, ...]

    @staticmethod
    @lru_cache(maxsize=4)
    def read(message: Message) -> "ScoreRequest":
        header = header_of(message)
        if header.encoding is None or header.basis is None:
            raise ValueError("This is not the request of a Score round.")
        basis = Basis(header.basis, header.question, header.encoding)
        return ScoreRequest(message, header.question, header.encoding, basis, header.features, header.gaps)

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
