"""The one function between a site's exact sums and the summary that leaves it."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from fedeffect.disclosure import own_part
from fedeffect.disclosure.noise import Noise, for_study
from fedeffect.disclosure.profile import noisy_dry_run, noisy_profile
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import essence, header_of


class Cell(NamedTuple):
    """The cohort's patients in one arm, on one side of a subgroup."""

    subgroup: str  # its condition
    is_treated: bool
    is_inside: bool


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
    spent_on_a_control: float = 0.0
    """Each negative control costs this, beside all the others."""
    close_cells: Mapping[str, Cell] = field(default_factory=dict)
    """The counts by which one patient might have decided a subgroup's release, by a name for their noise."""
    spent_on_a_formula: float = 0.0
    """Each derived covariate can cost this in Table 1, whatever the outcome costs."""


def _with_own_part(request: PooledScore, site: str, exact: Message, limits: Limits) -> Protected:
    """The cost is also that of the sealed sums, as if the site were alone in its batch."""
    summary = own_part.with_noise(request, site, exact, limits)
    cost = own_part.cost_of(request, summary, limits)
    return Protected(summary, cost.outcome, cost.outcome, spent_on_a_control=cost.other_outcome)


def protect(request: Message, site: str, exact: Message, limits: Limits) -> Protected:
    """A pure function, so that asking again gives the same bytes and teaches nothing new."""
    header = header_of(request)
    if header.step == "score" or header.dry_run:
        limits = for_study(limits, header.question)
    if (step := header.step) == "profile":
        noise = Noise(limits, site.encode(), (essence(request) or "").encode(), exact.encode())
        if header.dry_run:
            summary = noisy_dry_run(noise, exact, limits)
            free = frozenset(header.question.subgroups)
            return Protected(summary, noise.spent, noise.spent_on_outcome, True, free)
        return Protected(noisy_profile(noise, exact, limits), noise.spent)
    if step != "score":
        return Protected(exact)
    return _with_own_part(PooledScore.read(request), site, exact, limits)
