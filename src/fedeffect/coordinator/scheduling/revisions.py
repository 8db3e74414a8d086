"""When a published study gets its next version, and when it closes."""

import math
from collections.abc import Awaitable, Callable
from functools import partial

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.bounds import Bounder
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.late_study import LateStudy

# These are judgements. No promise rests on them.
LATE_GATHER_S = 5.0
"""A late answer waits this long for any others, so that they share one version."""
CLOCK_DOUBT_S = 3600.0
"""A study is watched for this long before the calendar may close it, in case the calendar is wrong."""
HELD_LOOK_S = 1.0
"""How often answers that gave no version are looked at, in case a site has registered anew or withdrawn."""

Action = Callable[[], Awaitable[None]]


class Revisions:
    def __init__(
        self, components: Components, bounder: Bounder, advance: Callable[[ActiveStudy], Action]
    ) -> None:
        self._components, self._bounder, self._advance = components, bounder, advance

    def next_action(self, late: LateStudy, now: float) -> tuple[float, Action]:
        """What is to be done if no further site answers, and when."""
        end_at = self.expires_at(late, late.submitted_at, now)
        revise_at = self._revise_at(late, now)
        if revise_at <= max(end_at, now):
            return revise_at, partial(self._revise, late)
        if revise_at < math.inf and late.held_on != self._circumstances(late):
            return end_at, partial(self._revise, late)  # answers that came in time still count
        return end_at, partial(self._end, late)

    def _revise_at(self, late: LateStudy, now: float) -> float:
        silent = {*late.silent(self._components.answer_store.entries(late.key))}
        if len(silent) == len(late.absent):
            return math.inf
        if late.held_on == self._circumstances(late):
            return now + HELD_LOOK_S
        late.news_at = min(late.news_at, now)
        if not silent:
            return now
        gather_s = LATE_GATHER_S if silent - self._components.ledger_cache.roster.withdrawn else 0.0
        return max(late.seen + rounds.version_gap_s(late.sites, late.version), late.news_at + gather_s)

    def expires_at(self, study: ActiveStudy | LateStudy, submitted_at: float, now: float) -> float:
        open_s = self._components.settings.late_days * 86_400
        by_calendar = now + submitted_at + open_s - self._components.calendar()
        return min(study.born + open_s, max(by_calendar, study.seen + CLOCK_DOUBT_S))

    def _circumstances(self, late: LateStudy) -> object:
        roster, entries = (
            self._components.ledger_cache.roster,
            self._components.answer_store.entries(late.key),
        )
        consent = [*map(frozenset, (roster.withdrawn, roster.rejecting(late.id), roster.unconfirmed))]
        return consent, [(entries.get(site), roster.entry(site)) for site in late.absent]

    async def _revise(self, late: LateStudy) -> None:
        circumstances = self._circumstances(late)
        active = await self._whole(late)
        if active is None or not active.has_news:
            return
        await self._bounder.bound(active)
        active.doubted_at = late.doubted_at
        try:
            await self._advance(active)()
        finally:
            late.doubted_at = active.doubted_at
        if active.held_on:
            late.held_on = circumstances

    async def _end(self, late: LateStudy) -> None:
        if active := await self._whole(late):
            await self._components.stages.end(active)

    async def _whole(self, late: LateStudy) -> ActiveStudy | None:
        """None if it has moved on meanwhile."""
        ledger_cache = self._components.ledger_cache
        active = await ledger_cache.current(late.id)
        return active if ledger_cache.late.get(late.id) is late else None
