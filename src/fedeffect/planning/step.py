"""One round of a study, as the planner hands it to a coordinator."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from fedeffect.exact.message import Message
from fedeffect.messages.sums import Total


@dataclass(frozen=True)
class Step:
    """One round. A step is a pure function of the step before it and that round's summaries."""

    name: str
    request: Message
    asked: tuple[str, ...] | None = None
    """The sites whose answers this round can use; None is every site."""
    memo: Message = field(default_factory=Message)
    """What the planner carries to its next step. No site sees it."""
    final: bool = False
    """The Score round: its request stands alone, and its summaries make the estimate."""
    totals: Sequence[Total] = ()
    """Once a round with a sealed layout has closed: its sums, for the planner's next step."""
