"""The parts of a coordinator that its driver and its services share."""

from collections.abc import Callable
from dataclasses import dataclass, field

from fedeffect.coordinator.cluster.gossip import Gossip
from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.coordinator.cluster.seats import Seats
from fedeffect.coordinator.cluster.segments import Segments
from fedeffect.coordinator.compute.interface import Compute
from fedeffect.coordinator.scheduling.forecast import Forecaster
from fedeffect.coordinator.scheduling.stages import Stages
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.state.answer_store import AnswerStore
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.coordinator.waiting import Throttle
from fedeffect.ledger import Ledger

SITES_A_PASS = 2
"""Sites' calls let through in one pass of the event loop, so that readers and peers still get their turns
(journal/coordinator-speed.md). The number is a judgement."""


@dataclass(frozen=True)
class Components:
    settings: Settings
    ledger: Ledger
    ledger_cache: LedgerCache
    answer_store: AnswerStore
    segments: Segments
    presence: Presence
    gossip: Gossip
    seats: Seats
    stages: Stages
    compute: Compute
    calendar: Callable[[], float]
    forecaster: Forecaster = field(default_factory=Forecaster)
    site_throttle: Throttle = field(default_factory=lambda: Throttle(SITES_A_PASS))
