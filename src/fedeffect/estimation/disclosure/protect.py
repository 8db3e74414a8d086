"""The one function between a site's exact sums and the summary that leaves it."""

import math
from dataclasses import dataclass

from msgspec.structs import replace

from fedeffect.estimation.disclosure.effects import free_subgroups
from fedeffect.estimation.disclosure.noise import Noise
from fedeffect.estimation.disclosure.profile import noisy_dry_run, noisy_profile
from fedeffect.estimation.disclosure.score import noisy_summary
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.messages.request import ScoreRequest, essence, header_of
from fedeffect.exact.message import Message


@dataclass(frozen=True)
class Protected:
    summary: Message
    spent: float = 0.0
    """The mu squared that this summary costs a usual patient. Over summaries, these add up."""
    spent_on_outcome: float = 0.0
    """The part of it that tells of the patient's outcome."""
    is_dry_run: bool = False
    free_subgroups: frozenset[str] = frozenset()
    """Those on which nothing was spent, so that each of the others has more spent on it."""


def protect(request: Message, site: str, exact: Message, limits: Limits) -> Protected:
    """A pure function, so that asking again gives the same bytes and teaches nothing new."""
    header = header_of(request)
    if header.step == "score" or header.dry_run:
        limits = replace(limits, mu=limits.mu / math.sqrt(header.question.noise_factor))
    if (step := header.step) == "profile":
        noise = Noise(limits, site.encode(), (essence(request) or "").encode(), exact.encode())
        if header.dry_run:
            summary = noisy_dry_run(noise, exact, limits)
            free = frozenset(header.question.subgroups)
            return Protected(summary, noise.spent, noise.spent_on_outcome, True, free)
        return Protected(noisy_profile(noise, exact, limits), noise.spent)
    if step != "score":
        return Protected(exact)
    noise = Noise(limits, site.encode(), request.encode(), exact.encode())
    summary = noisy_summary(noise, asked := ScoreRequest.read(request), exact, limits)
    return Protected(
        summary, noise.spent, noise.spent_on_outcome, free_subgroups=free_subgroups(asked, exact)
    )
