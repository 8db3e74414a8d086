"""A round's stored opening, and the totals that it makes of the round's summaries.

An opening lists the batches, each with its repeat and its ten shares as one sum. It says nothing of who gave
them, and holds no envelope.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import partial

import msgspec
import numpy as np

from ...disclosure.sealing.batches import protection_for
from ...exact.message import Message
from ...messages import sealed
from ...messages import summaries as shapes
from ...messages.protocol import BadSummary, ImpossibleTotal
from ...messages.request import header_of
from ...messages.score.whole_subgroups import with_whole_subgroups
from ...messages.sections import answered, section_in
from ...messages.sums import Layout, Total, Vector
from ...study.spelling import some_of

_MOST_NAMED = 8


@dataclass(frozen=True, eq=False)
class OpenedBatch:
    sites: tuple[str, ...]
    repeat: int
    share: Vector
    """Its wide words, and then its narrow ones."""


def unpacked(opening: Message | None) -> list[OpenedBatch]:
    if opening is None or "batches" not in opening.meta:
        return []
    listed = msgspec.convert(opening.meta["batches"], list[tuple[tuple[str, ...], int]])
    return [OpenedBatch(*each, share) for each, share in zip(listed, opening.arrays["shares"], strict=True)]


def totals_of(request: Message, summaries: Mapping[str, Message], opening: Message | None) -> list[Total]:
    """What the planner and the combiner read of a round's additive sums, if it has any."""
    if header_of(request).sections:
        return [
            replace(total, section=place)
            for place, section in enumerate(answered(request, summaries))
            for total in totals_of(*section, opening and section_in(opening, place))
        ]
    layout = shapes.sealed_layout(request)
    if layout is None:
        return []
    found = totals(layout, summaries, opening, partial(shapes.unsealed_layout, request))
    header = header_of(request)
    plan = header.totals if header.step == "score" else None
    return [with_whole_subgroups(plan, total) for total in found] if plan else found


def totals(
    layout: Layout,
    summaries: Mapping[str, Message],
    opening: Message | None,
    unsealed: Callable[[Message], Layout] | None = None,
) -> list[Total]:
    """One for each batch, and one for each site that protected its own sums, in the order of their sites.

    `unsealed` gives the layout of such a site's summary, if its noise differs.
    Raises `BadSummary` unless the opening holds each sealed summary once, and follows the floor. A batch
    with none of these sites is passed over, since an estimate names no summary of one that stayed closed.
    """
    batches = [batch for batch in unpacked(opening) if any(site in summaries for site in batch.sites)]
    opened = sorted(site for batch in batches for site in batch.sites)
    if len(set(opened)) < len(opened) or not all(site in summaries for site in opened):
        raise BadSummary("The opening does not list the summaries' sites once each.")
    found = [_of_batch(layout, batch, summaries) for batch in batches]
    for site in summaries.keys() - set(opened):
        summary = summaries[site]
        if sealed.is_sealed(summary):
            raise BadSummary(f"The opening leaves out {site}.")
        protection = sealed.protection_in(summary)
        own = unsealed(summary) if unsealed else layout
        total = protection.suited(own).read(
            sealed.vector_of(layout, summary), (site,), protection.min_cell, protection.noise_scale
        )
        found.append(replace(total, min_cell=protection.min_cell))
    return sorted(found, key=lambda total: total.sites)


def _unmasking(layout: Layout, batch: OpenedBatch) -> sealed.Words:
    wide, narrow = np.split(batch.share, layout.words[:1])
    return -wide, -narrow.astype(np.int32)


def _of_batch(layout: Layout, batch: OpenedBatch, summaries: Mapping[str, Message]) -> Total:
    unmasking, asked = _unmasking(layout, batch), set()

    def each_vector() -> Iterator[sealed.Words]:
        yield unmasking
        for site in batch.sites:
            summary = summaries[site]
            asked.add(sealed.protection_in(summary))
            yield sealed.words_in(layout, summary)

    noisy = sealed.reduced(layout, sealed.added(layout.words, each_vector()))
    protection = protection_for(asked, batch.repeat)
    is_open = layout.open_entries(noisy, protection.floors(layout))
    shows_closed = sealed.joined(layout, unmasking)[~is_open].any()
    if shows_closed or not sealed.is_possible(layout, noisy * is_open, len(batch.sites)):
        raise ImpossibleTotal(
            f"The sealed sums of {some_of(batch.sites, _MOST_NAMED)} open to no possible total. One of those "
            "sites, or a coordinator, is faulty."
        )
    total = protection.suited(layout).read(
        noisy, batch.sites, protection.floors(layout), protection.noise_scale
    )
    return replace(total, min_cell=protection.min_cell)
