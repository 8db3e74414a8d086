"""Prometheus metrics. docs/operating.md says which of them to alert on."""

from collections.abc import Callable

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector, generate_latest

from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.delays import SlowStudies
from fedeffect.coordinator.waiting import now

BUCKETS_S = (0.001, 0.005, 0.02, 0.05, 0.2, 1.0, 5.0, 30.0)


class Metrics:
    def __init__(self, coordinator: Coordinator, certificate_expires: Callable[[], float]) -> None:
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self._calls = Counter("fedeffect_calls", "Calls answered.", ["route", "status"], registry=registry)
        self._seconds = Histogram(
            "fedeffect_call_seconds", "Time to answer.", ["route"], buckets=BUCKETS_S, registry=registry
        )
        components = coordinator.components
        ledger_cache = components.ledger_cache
        self.turns_analysts_away: Callable[[], bool] = lambda: False
        registry.register(SlowStudies(components))

        def oldest_pending_s() -> float:
            return max(
                (now() - active.born for active in ledger_cache.active.values() if not active.published),
                default=0.0,
            )

        gauges: dict[str, tuple[str, Callable[[], float]]] = {
            "ready": (
                "1 while this coordinator has a majority, and serves analysts.",
                lambda: components.gossip.ready and not self.turns_analysts_away(),
            ),
            "coordinators_alive": (
                "Coordinators heard, this one included.",
                lambda: len(components.gossip.alive()),
            ),
            "coordinators_sick": (
                "Coordinators that the network cannot count on.",
                lambda: len(components.gossip.health_monitor.sick()),
            ),
            "ledger_epoch": ("Grows when a coordinator rejoins.", lambda: components.ledger.status().epoch),
            "sites": ("Sites in the network.", lambda: len(ledger_cache.roster.members())),
            "sites_online": ("Sites heard in the last few seconds.", coordinator.network.sites_online),
            "studies": ("Studies ever submitted.", lambda: ledger_cache.count),
            "studies_pending": ("Studies queued or running.", lambda: len(ledger_cache.pending)),
            "studies_driven": (
                "Stages that this coordinator is working out.",
                lambda: len(components.gossip.busy),
            ),
            "oldest_pending_seconds": ("Age of the oldest pending study.", oldest_pending_s),
            "certificate_expiry_seconds": ("Unix time of its certificate's end.", certificate_expires),
        }
        for name, (meaning, value) in gauges.items():
            Gauge(f"fedeffect_{name}", meaning, registry=registry).set_function(value)

    def served(self, route: str, status: int, took_s: float) -> None:
        self._calls.labels(route, status).inc()
        self._seconds.labels(route).observe(took_s)

    def text(self) -> bytes:
        return generate_latest(self._registry)
