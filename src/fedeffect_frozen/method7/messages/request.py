"""What a request says, apart from the nuisance models' own part of it."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import replace

from ..dictionary.model import NOTHING_DECLARED, Dictionary
from ..dictionary.studies import entries_for
from ..exact.message import Message
from ..messages.cohort.conventions import Convention
from ..messages.cohort.encoding import Encoding, SourceColumn
from ..messages.cohort.provenance import UsualOutcome
from ..messages.score.plan import ScorePlan
from ..study.model import Question
from ..study.omop.domains import Domain
from ..study.other_outcomes import modelled, only_for_other_outcomes
from ..study.roles import subgroup_families, without_unused
from ..support.caching import once_for_each

MOST_SECTIONS = 4


class Room(msgspec.Struct, frozen=True, array_like=True):
    numbers: Annotated[int, msgspec.Meta(ge=0)]
    """The described columns that can have quantiles."""
    level_bytes: Annotated[int, msgspec.Meta(ge=2)]


class Varied(msgspec.Struct, frozen=True):
    """All in which one of a round's sections differs from the others: see `sections.py`."""

    step: Literal["learn", "census"]
    sites: tuple[str, ...] | None
    groups: tuple[tuple[str, ...], ...]
    indicators: tuple[int, ...]
    fits_others: bool
    models: dict[str, Any]
    arrays: dict[str, str]
    """The name under which the round's request has each."""


class Header(msgspec.Struct, frozen=True, omit_defaults=True):
    """A request's fields. Each round adds to those of the round before it."""

    step: Literal["profile", "learn", "census", "score"]
    question: Question
    conventions: tuple[Convention, ...] = ()
    dictionary: Dictionary = NOTHING_DECLARED
    """The entries of the study's own columns, as they were when it began."""
    counts_only: bool = False
    """In Profile: the encoding comes from the standing profiles, so no column need be described."""
    room: Room | None = None
    """In Profile: how much a summary can describe, where the standing profiles show what will do."""
    dry_run: bool = False
    """In Profile: no round follows, and sites also count their events and each criterion's rows."""
    encoding: Encoding | None = None
    source_columns: tuple[SourceColumn, ...] = ()
    """For judging profiles."""
    features: int = 0
    usual_outcomes: dict[str, UsualOutcome] = {}
    """After Profile, for OMOP tables: what tells a site that it does not record an outcome."""
    homes: dict[str, tuple[Domain, ...]] = {}
    """Likewise: the domains in which sites find many records of each concept set's descendants."""
    local_names: dict[str, int] = {}
    """Likewise: the mark of what most sites call each set's local ids."""
    groups: tuple[tuple[str, ...], ...] = ()
    """In the learner's rounds: the sites whose sealed sums are opened together. Any other joins the last."""
    indicators: tuple[int, ...] = ()
    """The places of the subgroups that the request's models read: see `learner/subgroup_models.py`."""
    fits_others: bool = False
    """In the learner's rounds: whether the models are the further outcomes', as in `learner/further.py`."""
    bridging: bool = False
    """In a Census: whether it takes only the design's sums for the subgroups."""
    totals: ScorePlan | None = None
    """In Score, and in a Census that is its pilot: what fixes the totals' layout and their noise."""
    method: int = 1
    """In Score: the method by which the summaries are to be combined."""
    sections: Annotated[tuple[Varied, ...], msgspec.Meta(max_length=MOST_SECTIONS)] = ()
    """If a Learn or Census round asks several things."""

    def __post_init__(self) -> None:
        if self.sections and (self.dry_run or self.step not in ("learn", "census")):
            raise ValueError("this round can have no sections")

    @property
    def family(self) -> int:
        """The number, from 1, of the family of subgroups that has all of its indicators, or else 0."""
        families = enumerate(subgroup_families(self.question) if self.indicators else (), 1)
        return next((number for number, family in families if {*self.indicators} <= {*family}), 0)

    def request(self, models: Message | None = None) -> Message:
        models = models or Message()
        return Message({**models.meta, **msgspec.to_builtins(self)}, models.arrays)


@once_for_each
def header_of(request: Message) -> Header:
    """A request's header. It is cached, since a coordinator checks many summaries against one request."""
    return msgspec.convert(request.meta, Header)


def with_header(request: Message, header: Header) -> Message:
    models = {key: value for key, value in request.meta.items() if key not in Header.__struct_fields__}
    return header.request(Message(models, request.arrays))


def question_of(request: Message) -> Question:
    return header_of(request).question


@once_for_each
def core_of(request: Message) -> Message:
    """The request, less all that the cohort's rows and the models must not depend on.

    Studies that differ only in subgroups, modifiers or choice of sites have one core, and so share work,
    except for the models that read the subgroups.
    Conventions can turn an answer into a refusal, so a site vets the whole request before it uses the core.
    It keeps only those that can blank a further outcome which the round describes or fits.
    """
    header = header_of(request)
    subgroups = header.question.subgroups if header.indicators else {}
    question = replace(header.question, subgroups=subgroups, modifiers=(), sites=msgspec.UNSET)
    if not header.dry_run:
        question = replace(question, noise=msgspec.UNSET)
    has_others = header.step == "profile" or header.fits_others
    question = without_unused(question) if has_others else modelled(question)
    is_described = header.fits_others or question.outcome_type == "continuous"
    optional = only_for_other_outcomes(question) if is_described else ()
    return with_header(
        request,
        replace(
            header,
            question=question,
            groups=(),
            totals=None,
            conventions=tuple(each for each in header.conventions if each.column in optional),
            usual_outcomes=header.usual_outcomes if header.fits_others else {},
            homes=header.homes if header.fits_others else {},
            dictionary=entries_for(question, header.dictionary),
            source_columns=(),
        ),
    )
