"""Watches the other replicas, agrees on new epochs with them, and takes this replica into each.

The times here are judgements, which trade a short outage against needless epochs.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from fedeffect.ledger import epoch as rules
from fedeffect.ledger.epoch import Epoch, Farewell, Heartbeat, Standing
from fedeffect.ledger.errors import Unavailable
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.seams import Disk, Request
from fedeffect.ledger.shortages import despite_shortages
from fedeffect.ledger.store import Store
from fedeffect.ledger.tasks import log

BEAT_S = 0.1
"""The time between heartbeats."""
SILENCE_S = 1.0
"""A replica that takes longer than this to answer a heartbeat counts as down."""
TURN_S = 0.25
"""Replicas that want a new epoch take turns this far apart, so that they seldom compete."""
READMIT_S = 3.0
"""A replica that keeps restarting may interrupt a working epoch only this often."""
STEP_S = 2.0
"""Each change of voters holds up writes for a moment, so an epoch lasts this long before the next."""
JOINING_S = 5.0
"""A run that is stopped sooner first tries to catch up, since it may have used up the last run's farewell."""
NEWCOMERS_S = 30.0
"""Without a trusted majority, a replica that has just started waits this long for all who are wanted. They
may have got their votes since its disk was copied."""

Chooser = Callable[[dict[str, Standing]], tuple[str, ...]]
"""Gives the sources among some witnesses, or none if they are not enough."""


def _standings(heartbeats: dict[str, Heartbeat]) -> dict[str, Standing]:
    return {name: heartbeat.standing for name, heartbeat in heartbeats.items()}


class Greet(Request[Heartbeat], frozen=True):
    instant = True


class Seal(Request[Standing], frozen=True):
    """Asks a member to seal the epoch: to refuse all earlier ones, durably.

    To change the voters, a majority must come `straight_from` one epoch that they have installed. Then no
    rival change, begun from the same voters, can have been agreed in between.
    """

    epoch: Epoch
    straight_from: str | None = None


class Begin(Request[None], frozen=True):
    """Announces that the epoch is agreed. Heartbeats say so too, but later."""

    epoch: Epoch


class Leave(Request[None], frozen=True):
    """Says that a member of the epoch with this nonce has stopped for good."""

    nonce: str
    farewell: Farewell


class Membership:
    def __init__(
        self, mesh: Mesh, store: Store, disk: Disk, serve: Callable[[Epoch], Awaitable[None]]
    ) -> None:
        self._mesh, self._store, self._disk, self._serve = mesh, store, disk, serve
        self._clock = asyncio.get_running_loop().time
        self.heard: dict[str, Heartbeat] = {}
        self.epoch: Epoch | None = None
        self.able = self.hung = False
        self.progress = ""
        self.held = False
        """It proposes no epoch while this is set."""
        self._started_at = self._clock()
        self._busy = 0
        self._latest: Epoch | None = None
        self._begun_at = 0.0
        self._part: asyncio.Task[None] | None = None
        self._admitted_at: dict[str, float] = {}
        mesh.serve(Greet, self._greet)
        mesh.serve(Seal, self._seal)
        mesh.serve(Begin, self._begin)
        mesh.serve(Leave, lambda ask: disk(store.keep, ask.nonce, ask.farewell))

    def start(self) -> None:
        self._mesh.tasks.spawn(self._mesh.with_each(lambda: self._mesh.known, self._listen))
        self._mesh.tasks.spawn(despite_shortages(self._watch))

    # Heartbeats

    def alive(self) -> bool:
        if not (self.able and (epoch := self.epoch)):
            return False
        allies = [
            name for name, heartbeat in self.heard.items() if heartbeat.able and heartbeat.epoch == epoch
        ]
        return len({self._mesh.name, *allies} & {*epoch.voters}) >= epoch.majority

    def heartbeat(self) -> Heartbeat:
        standing, position = self._store.standing(), self._store.rows.position()
        busy, heard, wanted = self._busy > 0, (*self.heard,), self._mesh.wanted
        return Heartbeat(
            standing,
            self.epoch,
            self.able,
            self.alive(),
            busy,
            heard,
            position,
            wanted,
            self.hung,
            self.progress,
        )

    def standings(self) -> dict[str, Standing]:
        return {**_standings(self.heard), self._mesh.name: self._store.standing()}

    def awaited(self) -> list[str]:
        """Those who must witness an epoch that has no trusted majority, whatever the stores say."""
        is_early = self._clock() < self._started_at + NEWCOMERS_S
        is_a_restore = self._store.origin.restored and len(self._mesh.voters) > 1
        return (
            [*self._mesh.wanted, *self._mesh.leaving]
            if is_early and not is_a_restore
            else self._mesh.veterans
        )

    async def _greet(self, _: Greet) -> Heartbeat:
        self._store.check_sound()
        return self.heartbeat()

    async def _listen(self, name: str) -> None:
        try:
            await despite_shortages(lambda: self._keep_greeting(name))
        finally:
            self.heard.pop(name, None)

    async def _keep_greeting(self, name: str) -> None:
        while True:
            asked_at = self._clock()
            try:
                if name not in self.heard:  # the call that connects takes several round trips
                    await self._mesh.ask(name, Greet(), SILENCE_S)
                    asked_at = self._clock()
                self.heard[name] = heartbeat = await self._mesh.ask(name, Greet(), SILENCE_S)
                took_s = self._mesh.round_trip_s[name] = self._clock() - asked_at
                self._mesh.due_at[name] = self._clock() + 1.5 * BEAT_S + 2 * took_s
                if heartbeat.epoch:
                    await self._begin(Begin(heartbeat.epoch))
            except Unavailable:
                self.heard.pop(name, None)
            await asyncio.sleep(BEAT_S)

    # Proposing

    def _wants_epoch(self, heartbeats: dict[str, Heartbeat]) -> bool:
        """Only a replica that is working may disturb an epoch that works, to admit one or change voters."""
        idle = {name: heartbeat.standing for name, heartbeat in heartbeats.items() if not heartbeat.busy}
        if self.held or self._mesh.name not in idle or not self._chooser(heartbeats)(idle):
            return False
        if not (self.epoch and self.alive()):
            return not any(heartbeat.alive for heartbeat in heartbeats.values())
        due = (
            self._admitted_at.get(name, -READMIT_S) + READMIT_S
            for name in rules.outsiders(self.epoch, heartbeats)
        )
        is_due = any(at <= self._clock() for at in due) or bool(self._next_voters(heartbeats))
        return is_due and not rules.would_drop_a_member(self.epoch, heartbeats)

    def _next_voters(self, heartbeats: dict[str, Heartbeat]) -> tuple[str, ...]:
        if self.epoch and self.alive() and self._clock() > self._begun_at + STEP_S:
            return rules.next_voters(self.epoch, heartbeats)
        return ()

    async def _watch(self) -> None:
        calm_at, was = self._clock(), self._store.standing()
        while True:
            with suppress(Unavailable):
                heartbeats = {self._mesh.name: await self._greet(Greet()), **self.heard}
                if not self._wants_epoch(heartbeats) or was != self._store.standing():
                    calm_at, was = self._clock(), self._store.standing()
                elif self._clock() - calm_at >= self._turn(heartbeats):
                    try:
                        await self._propose(heartbeats)
                    finally:
                        await asyncio.sleep(TURN_S * self._mesh.random.uniform(1, 2))
                        calm_at = self._clock()
            await asyncio.sleep(BEAT_S)

    def _turn(self, heartbeats: dict[str, Heartbeat]) -> float:
        """How long to wait before proposing. Another replica's proposal first gets a few round trips."""
        idle = [name for name, heartbeat in heartbeats.items() if not heartbeat.busy]
        idle.sort(key=lambda name: (not heartbeats[name].alive, not heartbeats[name].standing.trusted, name))
        wait_s = TURN_S * (idle.index(self._mesh.name) + 0.6 * (len(heartbeats) > 1))
        if len(idle) < len(heartbeats):
            wait_s += BEAT_S + 4 * min((self._mesh.round_trip_s[name] for name in self.heard), default=0)
        return wait_s

    async def _propose(self, heartbeats: dict[str, Heartbeat]) -> None:
        mesh = self._mesh
        sealed = max(heartbeat.standing.sealed for heartbeat in heartbeats.values())
        number = rules.next_number(sealed, mesh.known.index(mesh.name), len(mesh.known))
        members = {name: heartbeats[name].standing.ticket for name in sorted(heartbeats)}
        epoch = Epoch(number, mesh.token(), members, voters=self._next_voters(heartbeats))
        seal = Seal(epoch, self.epoch.nonce if self.epoch and epoch.voters else None)
        self._busy += 1
        try:
            witnesses = await self._find_witnesses(seal, choose := self._chooser(heartbeats))
            agreed = rules.agree(epoch, witnesses, choose(witnesses))
            begin = Begin(agreed)
            await mesh.gather(
                members, lambda name: mesh.ask(name, begin), lambda r: len(r) >= agreed.majority
            )
        finally:
            self._busy -= 1

    def _chooser(self, heartbeats: dict[str, Heartbeat]) -> Chooser:
        return partial(
            rules.sources, veterans=self.awaited(), heard=_standings(heartbeats), wanted=self._mesh.wanted
        )

    async def _find_witnesses(self, request: Seal, choose: Chooser) -> dict[str, Standing]:
        """Collects seals. Each starts a new confirming round, so a witness that hangs is passed over."""
        sealed: dict[str, Standing] = {}

        async def seal(name: str) -> dict[str, Standing]:
            sealed[name] = await self._mesh.ask(name, request)
            if not choose(sealed):
                raise Unavailable("too few have sealed")
            return await self._confirm(request, dict(sealed), choose)

        (witnesses,) = (await self._mesh.gather(request.epoch.members, seal, until=bool)).values()
        return witnesses

    async def _confirm(
        self, request: Seal, sealed: dict[str, Standing], choose: Chooser
    ) -> dict[str, Standing]:
        """Asks again. Those that answer were all sealed at one moment: none had lost its disk meanwhile."""
        mesh = self._mesh
        return await mesh.gather(
            sealed, lambda name: mesh.ask(name, request, SILENCE_S), lambda again: bool(choose(again))
        )

    # Taking part

    async def finish_joining(self) -> None:
        while (
            len(self._mesh.voters) > 1
            and not self._store.standing().trusted
            and self._clock() < self._started_at + JOINING_S
        ):
            await asyncio.sleep(BEAT_S)

    async def take_leave(self) -> None:
        """Ends this run's part for good, and leaves the state of its store with others, if they answer."""
        mesh, epoch, self.held = self._mesh, self.epoch, True
        if epoch is None or mesh.name not in epoch.voters or not (needed := epoch.majority - 1):
            return

        async def caught_up(name: str) -> None:
            """It may be a moment behind, if the epoch has only just begun."""
            while not (await mesh.ask(name, Greet())).caught_up_in(epoch):
                await asyncio.sleep(BEAT_S)

        others = [name for name in epoch.voting if name != mesh.name]
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(SILENCE_S):
                keepers = tuple(await mesh.gather(others, caught_up, lambda r: len(r) == needed))
                state = await self._disk(self._store.leave, epoch.nonce)
                leave = Leave(
                    epoch.nonce, Farewell(mesh.name, self._store.ticket, state, keepers, epoch.voters)
                )
                await mesh.gather(keepers, lambda name: mesh.ask(name, leave), lambda r: len(r) == needed)

    async def _seal(self, request: Seal) -> Standing:
        """Shielded from cancellation, since sealing a new epoch must always end our part in the old one."""
        if request.epoch.nonce == self._store.nonce:
            return self._store.standing()
        return await asyncio.shield(self._mesh.tasks.spawn(self._move_fence(request)))

    async def _move_fence(self, request: Seal) -> Standing:
        epoch = request.epoch
        ticket = epoch.members.get(self._mesh.name)
        self._busy += 1
        try:
            return await self._disk(
                self._store.seal, epoch.number, epoch.nonce, ticket, request.straight_from, epoch
            )
        finally:
            self._busy -= 1
            if self._part and self._latest and self._latest.number < self._store.sealed:
                self._part.cancel()
                self.epoch, self.able = None, False

    async def _begin(self, request: Begin) -> None:
        epoch, store = request.epoch, self._store
        if self._latest and self._latest.number >= epoch.number:
            return
        if epoch.nonce != store.nonce and not rules.may_join(epoch, self._mesh.name, store.standing()):
            return
        if self._latest:
            known = self._latest.members
            newcomers = [name for name, ticket in epoch.members.items() if known.get(name) != ticket]
            self._admitted_at.update(dict.fromkeys(newcomers, self._clock()))
        if self._part:
            self._part.cancel()
        self._latest, self.epoch, self.able, self._begun_at = epoch, epoch, True, self._clock()
        self._part = self._mesh.tasks.spawn(self._take_part(epoch))

    async def _take_part(self, epoch: Epoch) -> None:
        log.info("joining epoch %d with %s", epoch.number, ", ".join(epoch.members))
        try:
            while self._store.nonce != epoch.nonce and self._store.sealed < epoch.number:
                try:
                    await self._seal(Seal(epoch))
                except Unavailable:  # a full disk: a new epoch would not help, so stay in this one
                    self.able = False
                    await asyncio.sleep(TURN_S)
            await self._serve(epoch)
        except Unavailable as error:
            log.warning("leaving epoch %d: %s", epoch.number, error)
        finally:
            if self.epoch is epoch:
                self.epoch, self.able = None, False
