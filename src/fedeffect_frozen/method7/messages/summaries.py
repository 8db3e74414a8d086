"""The shape and size of each round's summary, and what makes one well formed."""

import dataclasses
import math

import numpy as np
from msgspec.structs import replace

from ..exact.maths import floats
from ..exact.message import Message
from ..messages import layout, pooled, sealed
from ..messages.cohort import profile_summary, provenance
from ..messages.cohort.dry_run_summary import dry_run_layout
from ..messages.request import header_of
from ..messages.sections import asked_of, joined, section_in
from ..messages.sums import Layout
from ..support.caching import once_for_each

_LEAST_SHARE = 2.0**-14  # so that the noise stays well above a part's unit


@once_for_each
def sealed_layout(request: Message) -> Layout | None:
    """The additive sums that a round, or one of its sections, asks for beside its open part, if any.

    Where answers are shared between studies, it must follow from the request's core alone.
    """
    header = header_of(request)
    if header.step == "profile":
        return dry_run_layout(header.question) if header.dry_run else None
    return pooled.sums_layout(request)


def unsealed_layout(request: Message, summary: Message) -> Layout:
    """The same, with the noise of a site that protects its own sums.

    A large study's noise is a share of its sampling error. Every such site adds its own, so it takes that
    share of its own error, or else the noise that a study of its size would have.
    """
    whole = sealed_layout(request)
    assert whole is not None
    if header_of(request).step != "score":
        return whole
    score = pooled.PooledScore.read(request)
    share = min(cohort_rows(summary) / sum(score.plan.populations[0].rows), 1.0)
    share = max(share, _LEAST_SHARE)
    populations = tuple(
        replace(each, rows=(each.rows[0] * share, each.rows[1] * share)) for each in score.plan.populations
    )
    small = dataclasses.replace(score, plan=replace(score.plan, populations=populations)).layout
    parts = tuple(
        dataclasses.replace(part, noise=np.maximum(floats(part.noise) * math.sqrt(share), alone.noise))
        for part, alone in zip(whole.parts, small.parts, strict=True)
    )
    return dataclasses.replace(whole, parts=parts)


def _shapes(request: Message, site: str) -> layout.Shapes:
    sums = sealed_layout(request)
    return {**_open_shapes(request, site), **(sealed.shapes(sums) if sums else {})}


def _open_shapes(request: Message, site: str) -> layout.Shapes:
    step = header_of(request).step
    return {**({} if step == "profile" else pooled.open_shapes(request, site)), **_cohort_shapes(request)}


@once_for_each
def _cohort_shapes(request: Message) -> layout.Shapes:
    header = header_of(request)
    if header.step != "profile":
        return provenance.shapes(header.question, False) if header.step == "score" else {}
    described = replace(header, question=provenance.with_room_for_measurements(header.question))
    return {**profile_summary.shapes(described), **provenance.shapes(header.question, not header.counts_only)}


def check_summary(request: Message, site: str, summary: Message) -> None:
    """Raises BadSummary unless its shape, size and range are right."""
    if header_of(request).sections:
        sections = {place: section_in(summary, place) for place in asked_of(request, site)}
        is_asked = sections and not summary.meta and joined(sections).arrays.keys() == summary.arrays.keys()
        layout.require(bool(is_asked), "it has more than the round asks of this site")
        for place, its in asked_of(request, site).items():
            check_summary(its, site, sections[place])
        return
    layout.check_shapes(_shapes(request, site), summary)
    if sums := sealed_layout(request):
        sealed.check(sums, summary)
    step = header_of(request).step
    if step in ("profile", "score") and header_of(request).question.intake.has_provenance:
        provenance.check(summary)
    if step == "profile":
        profile_summary.check(summary)
    else:
        pooled.check_open(request, summary)


def cohort_rows(summary: Message) -> int:
    """The size of the site's cohort, from a Profile or a Score summary."""
    return int(summary.arrays["rows"].sum())
