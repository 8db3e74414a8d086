"""The noise on a summary's open part."""

from dataclasses import dataclass

from fedeffect.disclosure import own_part
from fedeffect.disclosure.cost import Cost
from fedeffect.disclosure.noise import Noise, for_study
from fedeffect.disclosure.profile import noisy_profile
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.sections import essence


@dataclass(frozen=True)
class Protected:
    summary: Message
    cost: Cost | None = None
    """At a mu of 1, if the budget counts it."""


def protect(request: Message, site: str, exact: Message, limits: Limits) -> Protected:
    """A pure function, so that asking again gives the same bytes and teaches nothing new."""
    header = header_of(request)
    if header.step == "score" or header.dry_run:
        limits = for_study(limits, header.question)
    if header.step == "score":
        return Protected(own_part.with_noise(PooledScore.read(request), site, exact, limits))
    if header.step != "profile":
        return Protected(exact)
    noise = Noise(limits, site.encode(), (essence(request) or "").encode(), exact.encode())
    return Protected(noisy_profile(noise, exact, limits))
