"""From a draft to the summary that leaves: its open part with noise, and its sums sealed or protected."""

from dataclasses import replace

from msgspec import structs

from fedeffect.disclosure.cost import DRY_RUN, noise_and_cost
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.noise import for_study
from fedeffect.disclosure.protect import Protected, protect
from fedeffect.disclosure.sealing.masks import seal
from fedeffect.disclosure.sums import protected, protection_of
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages import sealed, summaries
from fedeffect.messages.layout import require
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import encoded, header_of
from fedeffect.messages.sections import asked_of, essence, joined


def outgoing(request: Message, site: str, draft: Draft, limits: Limits) -> Protected:
    """A pure function, so that asking again gives the same bytes and teaches nothing new."""
    header = header_of(request)
    if header.sections:
        asked = asked_of(request, site).items()
        return Protected(
            joined({at: outgoing(its, site, draft.sections[at], limits).summary for at, its in asked})
        )
    layout = summaries.sealed_layout(request)
    if layout is None:
        return protect(request, site, draft.summary, limits)
    cost = DRY_RUN if header.dry_run else None
    if header.step != "score":  # only Score tells its sums of outcomes apart
        limits = structs.replace(limits, more_noise=(max(limits.more_noise),) * 2)
    if header.step == "score":
        further, cost = noise_and_cost(request, draft.summary, seals=limits.seals)
        if not limits.seals:
            layout = summaries.unsealed_layout(request, draft.summary)
            limits = structs.replace(limits, further_noise=further)
    sent = replace(protect(request, site, draft.summary, limits), cost=cost)
    exact = draft.sums
    require(exact is not None and exact.shape == (layout.size,), "it lacks the sums that the round asks for")
    assert exact is not None
    require(not exact[~(layout.noise_steps > 0)].any(), "the request gives some of its sums no noise")
    require(draft.further_noise <= sealed.MOST_NOISE, "the request gives its sums far too little noise")
    limits = structs.replace(limits, further_noise=limits.further_noise * draft.further_noise)
    limits = for_study(limits, header.question)
    context = canonical_json([site, essence(request) or sha256(encoded(request))])
    if limits.seals:
        arrays = seal(layout, exact, limits, context)
    else:
        noisy = protected(layout, exact, limits, context, has_both_arms=True)
        arrays = sealed.arrays(layout, noisy, protection_of(limits))
    return replace(sent, summary=Message(arrays={**sent.summary.arrays, **arrays}))
