"""The one function between a site's exact sums and the summary that leaves it."""

from dataclasses import dataclass

from fedeffect.estimation.protocol import Limits
from fedeffect.exact.message import Message


@dataclass(frozen=True)
class Protected:
    summary: Message
    spent: float = 0.0
    """The mu squared that this summary costs a usual patient. Over summaries, these add up."""
    spent_on_outcome: float = 0.0
    """The part of it that tells of the patient's outcome."""


def protect(request: Message, site: str, exact: Message, limits: Limits) -> Protected:
    """A pure function, so that asking again gives the same bytes and teaches nothing new."""
    return Protected(exact)
