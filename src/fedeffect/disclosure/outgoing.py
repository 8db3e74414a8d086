"""From a draft to the summary that leaves: its open part with noise, and its sums sealed or protected."""

from dataclasses import replace

from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.noise import for_study
from fedeffect.disclosure.protect import Protected, protect
from fedeffect.disclosure.sealing.masks import seal
from fedeffect.disclosure.sums import protected, protection_of
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages import sealed, summaries
from fedeffect.messages.layout import require
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import essence, header_of


def outgoing(request: Message, site: str, draft: Draft, limits: Limits) -> Protected:
    """A pure function, so that asking again gives the same bytes and teaches nothing new."""
    sent = protect(request, site, draft.summary, limits)
    layout = summaries.sealed_layout(request)
    if layout is None:
        return sent
    exact = draft.sums
    require(exact is not None and exact.shape == (layout.size,), "it lacks the sums that the round asks for")
    assert exact is not None
    header = header_of(request)
    if header.step == "score" or header.dry_run:
        limits = for_study(limits, header.question)
    context = canonical_json([site, essence(request) or sha256(request.encode())])
    if limits.seals:
        arrays = seal(layout, exact, limits, context)
    else:
        arrays = sealed.arrays(protected(layout, exact, limits, context), protection_of(limits))
    return replace(sent, summary=Message(arrays={**sent.summary.arrays, **arrays}))
