"""What a request says, apart from the nuisance models' own part of it."""

from typing import Literal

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
from ..study.other_outcomes import modelled
from ..study.roles import without_unused
from ..support.caching import once_for_each


class Header(msgspec.Struct, frozen=True, omit_defaults=True):
    """A request's fields. Each round adds to those of the round before it."""

    step: Literal["profile", "learn", "census", "score"]
    question: Question
    conventions: tuple[Convention, ...] = ()
    dictionary: Dictionary = NOTHING_DECLARED
    """The entries of the study's own columns, as they were when it began."""
    counts_only: bool = False
    """In Profile: the encoding comes from the standing profiles, so no column need be described."""
    dry_run: bool = False
    """In Profile: no round follows, and sites also count their events and each criterion's rows."""
    encoding: Encoding | None = None
    source_columns: tuple[SourceColumn, ...] = ()
    """For judging profiles."""
    features: int = 0
    usual_outcomes: dict[str, UsualOutcome] = {}
    """After Profile, for OMOP tables: what tells a site that it does not record an outcome."""
    groups: tuple[tuple[str, ...], ...] = ()
    """In the learner's rounds: the sites whose sealed sums are opened together. Any other joins the last."""
    totals: ScorePlan | None = None
    """In Score: what fixes the totals' layout and their noise."""
    method: int = 1
    """In Score: the method by which the summaries are to be combined."""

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

    Studies that differ only in subgroups, modifiers or choice of sites have one core, and so share work.
    Conventions can turn an answer into a refusal, so a site vets the whole request before it uses the core.
    """
    header = header_of(request)
    question = replace(header.question, subgroups={}, modifiers=(), sites=msgspec.UNSET)
    if not header.dry_run:
        question = replace(question, noise=msgspec.UNSET)
    question = without_unused(question) if header.step == "profile" else modelled(question)
    return with_header(
        request,
        replace(
            header,
            question=question,
            groups=(),
            totals=None,
            conventions=(),
            usual_outcomes={},
            dictionary=entries_for(question, header.dictionary),
            source_columns=(),
        ),
    )
