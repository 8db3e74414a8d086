"""The parts of a coordinator that its driver and its desks share."""

from collections.abc import Callable
from dataclasses import dataclass, field

from fedeffect.coordinator.board import Board
from fedeffect.coordinator.gossip import Gossip
from fedeffect.coordinator.mirror import Mirror
from fedeffect.coordinator.presence import Presence
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.stages import Stages
from fedeffect.coordinator.waiting import Turnstile
from fedeffect.ledger import Ledger

SITES_A_PASS = 8
"""Each call takes about half a millisecond (journal/coordinator-speed.md)."""


@dataclass(frozen=True)
class Parts:
    settings: Settings
    ledger: Ledger
    mirror: Mirror
    board: Board
    presence: Presence
    gossip: Gossip
    stages: Stages
    calendar: Callable[[], float]
    sites_turn: Turnstile = field(default_factory=lambda: Turnstile(SITES_A_PASS))
