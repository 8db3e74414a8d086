"""Which sites a pending study waits for, and why: for its status, and as a metric."""

import heapq
from collections.abc import Iterator

from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from fedeffect.coordinator.live import Live
from fedeffect.coordinator.parts import Parts
from fedeffect.coordinator.presence import task_name
from fedeffect.coordinator.waiting import now
from fedeffect.wire import api

SLOW_S = 10.0
MOST_STUDIES = 25
"""The metric has only the oldest studies that have been pending for `SLOW_S`, so that its series stay few."""


def delays(parts: Parts, live: Live) -> dict[str, api.Delay]:
    """For the largest of the sites that have not answered the open round."""
    if live.stage.round is None:
        return {}
    presence, task, time = parts.presence, task_name(live.id, live.stage.round.number), now()
    sites = sorted(
        heapq.nlargest(api.MAX_DELAYS, live.silent, key=lambda site: (live.seats[site].rows, site))
    )
    outdated = presence.outdated(sites, api.PROTOCOL)

    def delay(site: str) -> api.Delay:
        if site in parts.mirror.roster.withdrawn:
            return "withdrawn"
        doing = presence.doing(site, task, time)
        return "outdated" if site in outdated and doing != "offline" else doing

    return {site: delay(site) for site in sites}


class SlowStudies(Collector):
    def __init__(self, parts: Parts) -> None:
        self._parts = parts

    def collect(self) -> Iterator[GaugeMetricFamily]:
        labels = ["study", "round", "step", "site", "why"]
        family = GaugeMetricFamily("fedeffect_study_waiting_seconds", "Time in this round.", labels=labels)
        time, lives = now(), self._parts.mirror.live.values()
        slow = (live for live in lives if not live.published and time - live.born >= SLOW_S)
        for live in heapq.nsmallest(MOST_STUDIES, slow, key=lambda live: live.born):
            if round := live.stage.round:
                for site, why in delays(self._parts, live).items():
                    family.add_metric([live.id, str(round.number), round.step, site, why], time - live.seen)
        yield family
