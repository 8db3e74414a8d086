"""How a pending study stands and which sites delay it: for its status, the list of sites, and metrics."""

import heapq
from collections.abc import Callable, Iterable, Iterator

from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.scheduling import admission
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.waiting import now
from fedeffect.wire import api
from fedeffect.wire.study_api import Hold, Progress

BRIEF_S = 1.0
"""Every study passes through the queue, which is no hold until it has been there for this long."""
SLOW_S = 10.0
MOST_STUDIES = 25
"""The metric has only the oldest studies that have been pending for `SLOW_S`, so that its series stay few.
Both limits are judgements."""


def awaited(components: Components, active: ActiveStudy) -> set[str]:
    roster = components.ledger_cache.roster
    if active.stage.round is None:
        return active.participants.keys() - roster.withdrawn
    basis = active.basis(roster)
    return (active.silent - basis.withdrawn - basis.rejecting) | basis.unconfirmed


def progress(components: Components, active: ActiveStudy, stuck: str | None) -> Progress:
    opened, time = active.stage.round, now()
    waited_s, plan = round(time - active.born, 1), active.stage.plans
    if opened is None:
        can_begin = admission.can_begin(active, components.ledger_cache.roster)
        hold: Hold | None = None if time - active.seen < BRIEF_S else "queue" if can_begin else "profiles"
        return Progress(
            step="queued",
            asked=len(active.participants),
            stuck=stuck,
            plan=plan,
            waited_s=waited_s,
            hold=hold,
        )
    outlook = components.forecaster.outlook(active, components.presence, time)
    delays, task = _delays(components, active, awaited(components, active)), active.stragglers.pace.task
    causes = {site: components.presence.workload(site, task).held_for.get(task) for site in delays}
    return Progress(
        step=opened.step,
        round=opened.number,
        answered=len(active.answers),
        asked=len(active.answers) + len(active.silent),
        delays=delays,
        held_for={site: cause for site, cause in causes.items() if cause},
        stuck=stuck,
        shortfall=active.shortfall,
        done=round(min(outlook.done, 0.99), 3),
        plan=plan,
        waited_s=waited_s,
        left_s=None if outlook.left_s is None or stuck else round(outlook.left_s, 1),
        hold=outlook.hold,
        held_by=_delays(components, active, outlook.held_by),
    )


def _delays(components: Components, active: ActiveStudy, late: Iterable[str]) -> dict[str, api.Delay]:
    """What each of the largest of these sites is doing about the open round."""
    presence, task, time = components.presence, active.stragglers.pace.task, now()
    sites = sorted(
        heapq.nlargest(api.MAX_DELAYS, late, key=lambda site: (active.participants[site].rows, site))
    )
    outdated = presence.outdated(sites, api.PROTOCOL)

    def delay(site: str) -> api.Delay:
        if site in outdated and presence.is_online(site, time):
            return "outdated"
        return presence.doing(site, task, time)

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
                for site, why in _delays(self._components, active, awaited(self._components, active)).items():
                    family.add_metric(
                        [active.id, str(round.number), round.step, site, why], time - active.seen
                    )
        yield family
        delayed = (loads := self._components.forecaster.loads).delayed(time)
        figures: dict[str, tuple[str, Callable[[str], float | None]]] = {
            "pace": ("Its computing time, over the usual for its size.", loads.pace),
            "backlog": ("Pending studies that await its answer.", loads.backlogs.__getitem__),
            "delaying": ("Pending studies that it holds up.", lambda site: len(delayed.get(site, ()))),
        }
        for name, (meaning, figure) in figures.items():
            family = GaugeMetricFamily(f"fedeffect_site_{name}", meaning, labels=["site"])
            for site in self._components.ledger_cache.roster.members():
                if (value := figure(site)) is not None:
                    family.add_metric([site], value)
            yield family
