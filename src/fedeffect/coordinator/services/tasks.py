"""What is wanted from each site, indexed by site, so that a poll costs nothing for other sites' work."""

import asyncio
from bisect import bisect_left
from collections import Counter, defaultdict
from contextlib import suppress

from msgspec.structs import replace

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.answer_store import RoundKey
from fedeffect.coordinator.state.late_study import LateStudy
from fedeffect.coordinator.state.ledger_cache import OpenStudy
from fedeffect.ledger import MissingFile, Unavailable
from fedeffect.wire import api
from fedeffect.wire.site_api import Poll, Task

LATE_TASKS, LOADING_S = 64, 0.5
"""A site is told of its oldest late tasks, besides any that it holds for approval. Each is read from a file,
and a poll waits little for those. Both limits are judgements."""


class TaskBoard:
    def __init__(self, components: Components) -> None:
        self._components, self._ledger_cache = components, components.ledger_cache
        self._pending: dict[str, dict[str, ActiveStudy]] = defaultdict(dict)
        self._late: dict[str, list[LateStudy]] = defaultdict(list)
        """Oldest first."""
        self._late_tasks: dict[str, dict[RoundKey, Task]] = {}
        """By round, since a new plan has a new task."""
        self.unanswered = 0
        """The tasks of pending studies, at all sites."""

    def note(self, study: OpenStudy, site: str, *, is_wanted: bool) -> None:
        if isinstance(study, ActiveStudy):
            self.unanswered += is_wanted - (self._pending[site].pop(study.id, None) is not None)
            if is_wanted:
                self._pending[site][study.id] = study
            return
        late = self._late[site]
        at = bisect_left(late, study.turn(), key=LateStudy.turn)
        if at < len(late) and late[at].id == study.id:
            del late[at]
        if is_wanted:
            late.insert(at, study)

    def horizon(self) -> str | None:
        """The oldest study that may yet ask a site for more, or else the newest of all."""
        lines = self._ledger_cache.oldest_open, self._ledger_cache.newest
        turns = [line.turn() for line in lines if line]
        return min(turns)[1] if turns else None

    async def tasks(self, site: str, poll: Poll) -> tuple[Task, ...]:
        """Oldest first, and late ones last. They are as of the moment when this returns."""
        held = {activity.study for activity in poll.activity if activity.state == "held"}
        is_late = poll.protocol == api.PROTOCOL and (self._late[site] or self._late_tasks.get(site))
        late = await self._late_tasks_of(site, LATE_TASKS + len(held)) if is_late else []
        committee = self._components.seats.digest
        pending = sorted(self._pending[site].values(), key=lambda active: active.submitted.place)
        tasks = [active.task(site, committee) for active in pending if active.stage.format == poll.protocol]
        return _listed(tasks + [replace(task, committee=committee) for task in late], held)

    async def _late_tasks_of(self, site: str, most: int) -> list[Task]:
        known = dict(self._late_tasks.get(site, {}))

        def unknown() -> list[RoundKey]:
            return [late.key for late in self._late[site][:most] if late.key not in known]

        if unknown():
            with suppress(Unavailable, MissingFile, TimeoutError):
                async with asyncio.timeout(LOADING_S):
                    while keys := unknown():
                        if active := await self._ledger_cache.current(keys[0].study):
                            if active.key != keys[0]:  # a new plan, which is about to be listed
                                break
                            known[keys[0]] = active.task(site, None)
                        await asyncio.sleep(0)
        listed = {late.key: known[late.key] for late in self._late[site][:most] if late.key in known}
        self._late_tasks[site] = listed
        return list(listed.values())


def _listed(tasks: list[Task], held: set[str]) -> tuple[Task, ...]:
    """If there are too many, analysts take turns, and those held for approval count apart."""
    if len(tasks) <= api.MAX_TASKS:
        return tuple(tasks)
    taken: Counter[tuple[str, bool]] = Counter()
    turns: dict[str, tuple[bool, int]] = {}
    for task in tasks:
        queue = task.owner, task.study in held
        taken[queue] += 1
        turns[task.study] = task.late, taken[queue]
    in_turn = sorted(turns, key=turns.__getitem__)
    chosen = {*[study for study in in_turn if study in held][: api.MAX_HELD_TASKS]}
    chosen.update([study for study in in_turn if study not in held][: api.MAX_TASKS])
    return tuple(task for task in tasks if task.study in chosen)
