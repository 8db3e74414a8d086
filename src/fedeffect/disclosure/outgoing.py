"""From a draft to the summary that leaves: its open part with noise, and its sums sealed or protected."""

from dataclasses import replace

from fedeffect.disclosure.cost import DRY_RUN, cost_of
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.noise import for_study
from fedeffect.disclosure.protect import Protected, protect
from fedeffect.disclosure.sealing.masks import seal
from fedeffect.disclosure.sums import protected, protection_of
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages import sealed, summaries
from fedeffect.messages.layout import require
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import essence, header_of


def outgoing(request: Message, site: str, draft: Draft, limits: Limits) -> Protected:
    """A pure function, so that asking again gives the same bytes and teaches nothing new."""
    sent = protect(request, site, draft.summary, limits)
    header = header_of(request)
    if header.dry_run:
        sent = replace(sent, cost=DRY_RUN)
    layout = summaries.sealed_layout(request)
    if layout is None:
        return sent
    exact = draft.sums
    require(exact is not None and exact.shape == (layout.size,), "it lacks the sums that the round asks for")
    assert exact is not None
    if header.step == "score" or header.dry_run:
        limits = for_study(limits, header.question)
    if header.step == "score":
        if not limits.seals:
            layout = summaries.unsealed_layout(request, sent.summary)
        sent = replace(sent, cost=cost_of(PooledScore.read(request), sent.summary, layout))
    context = canonical_json([site, essence(request) or sha256(request.encode())])
    if limits.seals:
        arrays = seal(layout, exact, limits, context)
    else:
        noisy = protected(layout, exact, limits, context, has_both_arms=True)
        arrays = sealed.arrays(noisy, protection_of(limits))
    return replace(sent, summary=Message(arrays={**sent.summary.arrays, **arrays}))
