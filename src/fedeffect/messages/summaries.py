"""The shape and size of each round's summary, and what makes one well formed."""

from functools import lru_cache

from msgspec.structs import replace

from fedeffect.exact.message import Message
from fedeffect.messages import layout, pooled, sealed
from fedeffect.messages.cohort import dry_run_summary, profile_summary, provenance
from fedeffect.messages.learner import fit_summary
from fedeffect.messages.proximal import bridge_summary
from fedeffect.messages.request import ScoreRequest, header_of
from fedeffect.messages.score import summary as score_summary
from fedeffect.messages.sums import Layout


def sealed_layout(request: Message) -> Layout | None:
    """The additive sums that a round asks for beside its open part, if it asks for any.

    Where answers are shared between studies, it must follow from the request's core alone.
    """
    return pooled.sums_layout(request) if pooled.is_pooled_round(header_of(request)) else None


def _shapes(request: Message, site: str) -> layout.Shapes:
    sums = sealed_layout(request)
    return {**_open_shapes(request, site), **(sealed.shapes(sums) if sums else {})}


def _open_shapes(request: Message, site: str) -> layout.Shapes:
    header = header_of(request)
    if header.step == "profile":
        further = dry_run_summary.shapes(header.question) if header.dry_run else {}
        stated = provenance.shapes(header.question, not header.counts_only)
        described = replace(header, question=provenance.with_room_for_measurements(header.question))
        return {**profile_summary.shapes(described), **further, **stated}
    if pooled.is_pooled_round(header):
        stated = provenance.shapes(header.question, False) if header.step == "score" else {}
        return {**pooled.open_shapes(request, site), **stated}
    if header.step == "score":
        return _score_shapes(request)
    if header.step == "bridge":
        return bridge_summary.shapes(request)
    return fit_summary.shapes(request, site)


@lru_cache(maxsize=4)
def _score_shapes(request: Message) -> layout.Shapes:
    return score_summary.shapes(ScoreRequest.read(request))


def summary_bytes(request: Message, site: str) -> int:
    """The exact size of the site's encoded summary, whatever its rows."""
    return len(Message(arrays=layout.zeros(_shapes(request, site))).encode())


def check_summary(request: Message, site: str, summary: Message) -> None:
    """Raises BadSummary unless its shape, size and range are right."""
    layout.check_shapes(_shapes(request, site), summary)
    if sums := sealed_layout(request):
        sealed.check(sums, summary)
    step = header_of(request).step
    if step in ("profile", "score") and header_of(request).question.is_omop:
        provenance.check(summary)
    if step == "profile":
        profile_summary.check(summary)
        if header_of(request).dry_run:
            dry_run_summary.check(summary)
    elif pooled.is_pooled_round(header_of(request)):
        pooled.check_open(request, summary)
    elif step == "score":
        score_summary.check(ScoreRequest.read(request), summary)
    elif step == "bridge":
        bridge_summary.check(summary)
    else:
        fit_summary.check(request, site, summary)


def cohort_rows(summary: Message) -> int:
    """The size of the site's cohort, from a Profile or a Score summary."""
    return int(summary.arrays["rows"].sum())
