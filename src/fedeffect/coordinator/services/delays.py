"""Which sites a pending study waits for, and why: for its status, and as a metric."""

import heapq
from collections.abc import Iterator

from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from fedeffect.coordinator.cluster.presence import task_name
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.waiting import now
from fedeffect.wire import api

SLOW_S = 10.0
MOST_STUDIES = 25
"""The metric has only the oldest studies that have been pending for `SLOW_S`, so that its series stay few.
Both limits are judgements."""


def awaited(components: Components, active: ActiveStudy) -> set[str]:
    basis = active.basis(components.ledger_cache.roster)
    return (active.silent - basis.withdrawn - basis.rejecting) | basis.unconfirmed


def delays(components: Components, active: ActiveStudy) -> dict[str, api.Delay]:
    """Why each of the largest sites that have not answered the open round is late."""
    if active.stage.round is None:
        return {}
    presence, task, time = components.presence, task_name(active.id, active.stage.round.number), now()
    late = awaited(components, active)
    sites = sorted(
        heapq.nlargest(api.MAX_DELAYS, late, key=lambda site: (active.participants[site].rows, site))
    )
    outdated = presence.outdated(sites, api.PROTOCOL)

    def delay(site: str) -> api.Delay:
        doing = presence.doing(site, task, time)
        return "outdated" if site in outdated and doing != "offline" else doing

    return {site: delay(site) for site in sites}


class SlowStudies(Collector):
    def __init__(self, components: Components) -> None:
        self._components = components

    def collect(self) -> Iterator[GaugeMetricFamily]:
        labels = ["study", "round", "step", "site", "why"]
        family = GaugeMetricFamily("fedeffect_study_waiting_seconds", "Time in this round.", labels=labels)
        time, lives = now(), self._components.ledger_cache.active.values()
        slow = (active for active in lives if not active.published and time - active.born >= SLOW_S)
        for active in heapq.nsmallest(MOST_STUDIES, slow, key=lambda active: active.born):
            if round := active.stage.round:
                for site, why in delays(self._components, active).items():
                    family.add_metric(
                        [active.id, str(round.number), round.step, site, why], time - active.seen
                    )
        yield family
