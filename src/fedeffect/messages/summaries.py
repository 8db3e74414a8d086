"""The shape and size of each round's summary, and what makes one well formed."""

import dataclasses
import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from fedeffect.exact.maths import floats
from fedeffect.exact.message import Message
from fedeffect.messages import layout, pooled, sealed
from fedeffect.messages.cohort import profile_summary, provenance
from fedeffect.messages.cohort.dry_run_summary import dry_run_layout
from fedeffect.messages.request import header_of
from fedeffect.messages.sections import asked_of, joined, section_in, sections_of
from fedeffect.messages.sums import Layout
from fedeffect.support.caching import once_for_each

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


def has_sums(request: Message) -> bool:
    return header_of(request).step != "profile" or header_of(request).dry_run


def labels_of(request: Message, site: str, summary: Message) -> dict[int, sealed.Label]:
    """Of a sealed summary's sections, by their places."""
    layouts = {place: sealed_layout(its) for place, its in asked_of(request, site).items()}
    return {at: sealed.Label.of(its, site, section_in(summary, at)) for at, its in layouts.items() if its}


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


def _blank(sections: Mapping[int, Message], site: str) -> Message:
    return joined(
        {place: Message(arrays=layout.zeros(_shapes(its, site))) for place, its in sections.items()}
    )


def summary_bytes(request: Message, site: str) -> int:
    """The exact size of the site's encoded summary, whatever its rows."""
    return len(_blank(asked_of(request, site), site).encode())


def most_summary_bytes(request: Message, site: str) -> int:
    """The same, if it were asked every section. That is the same for all the sites of a round."""
    return len(_blank(dict(enumerate(each.request for each in sections_of(request))), site).encode())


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


def covered(request: Message, summary: Message) -> int:
    """What a site counts for in the coverage rule: patients, where only those bound an absent site."""
    header = header_of(request)
    if header.step == "score" and header.question.counts_episodes:
        return int(cohort_rows(summary) / pooled.PooledScore.read(request).plan.rows_each)
    return cohort_rows(summary)


def profile_weight(request: Message) -> float | None:
    """If `covered` gives only what matching or trimming leaves: what a row in Profile counts for instead."""
    header = header_of(request)
    if header.step != "score":
        return None
    plan = pooled.PooledScore.read(request).plan
    if not (header.question.trim or plan.has_unmatched):
        return None
    return 1 / plan.rows_each if header.question.counts_episodes else 1.0


def cohort_rows(summary: Message) -> int:
    """The size of the site's cohort, from a Profile or a Score summary."""
    return int(summary.arrays["rows"].sum())
