"""Runs the `Machine` against the home's files and the network."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from fedeffect.identity.home import write_file
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.machine import Machine, Standing
from fedeffect.site.decisions.pause import Pause
from fedeffect.site.decisions.policies import NARROWED
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.events import Events
from fedeffect.site.home import SiteHome
from fedeffect.wire.decisions import Exchange, Exchanged, Size

Send = Callable[[Exchange], Awaitable[Exchanged]]


def node_name(home: SiteHome) -> str:
    """Only one node runs in a place, so a new run there need not wait for the last to fall silent."""
    return f"{DecisionStore(home).place()}.{secrets.token_hex(8)}"


async def reconcile(store: DecisionStore, machine: Machine, send: Send) -> None:
    """Exchanges entries until the machine and the network hold the same."""
    local_log = await asyncio.to_thread(store.carry_over)
    while True:
        asked_at = time.time()  # monotonic time stops in a suspend
        reply = await send(machine.request(local_log))
        local_log = await asyncio.to_thread(
            store.learn, reply, machine.node, is_news=machine.has_been_in_step
        )
        machine.exchanged(local_log, reply, asked_at, time.time())
        if not machine.is_behind(local_log, time.time()):
            return


class Membership:
    def __init__(self, home: SiteHome, events: Events, send: Send, changed: Callable[[], None]) -> None:
        """`changed` is called whenever `standing` may have."""
        self.store, self.machine = DecisionStore(home), Machine(node_name(home))
        self._home, self._events, self._send, self._changed = home, events, send, changed
        self._turn = asyncio.Lock()
        self._local_log = self.store.read()
        self.agreed = LocalLog()
        """The last local log that the network had whole."""
        self._has_claimed = False
        self.pause = Pause(home, self.store)
        self._compared: LocalLog | None = None
        self._policies: tuple[Policy, Policy] | None = None
        with suppress(OSError, msgspec.DecodeError):
            self.machine.registered = msgspec.json.decode(home.registered_file.read_bytes(), type=Size)

    async def note_registration(self, size: Size) -> None:
        if size != self.machine.registered:
            self.machine.registered = size
            with suppress(OSError):
                await asyncio.to_thread(write_file, self._home.registered_file, msgspec.json.encode(size))

    @property
    def standing(self) -> Standing:
        """As of the last `agree`, and of what the machine has heard since."""
        return self.machine.standing(self._local_log, time.time())

    def lease_for(self, policy: Policy) -> str | None:
        """The lease under which to send what this policy allows, or None if nothing may be sent."""
        local_log, lease = self.store.read(), self.machine.lease
        may_answer = self.machine.standing(local_log, time.time()) == "answering"
        return str(lease) if may_answer and self.store.has_settled(local_log, policy) else None

    async def agree(self) -> None:
        """Brings the policy file, the local log and the network into step. Mostly they already are."""
        async with self._turn:
            try:
                await self._agree()
            finally:
                self._changed()

    async def _agree(self) -> None:
        self._local_log = await asyncio.to_thread(self._look)
        is_asked = self._home.exchange_begun_file.exists()
        if is_asked or self.machine.is_behind(self._local_log, time.time()):
            self.machine.lost_contact()
            self._changed()
            await reconcile(self.store, self.machine, self._send)
            # Only once for each, or two clones would end each other's for ever.
            if not self._has_claimed or self.pause.was_sent(self.store.read()):
                await asyncio.to_thread(self.store.claim_mistakes)
                self._has_claimed = True
            self._local_log = self.store.read()
            self._home.exchange_begun_file.unlink(missing_ok=True)
        if self.machine.lease and self.machine.lease.log == self._local_log.log.digest:
            self.agreed = self._local_log
        with suppress(PolicyError):
            if self._compared != (local_log := self._local_log):
                await asyncio.to_thread(self._compare_policies)
                self._compared = local_log

    def _compare_policies(self) -> None:
        self.store.note_policies()
        own, in_force = self._home.policy(), self.store.coming_policy()
        if own != in_force and (own, in_force) != self._policies:
            self._events.log("policy_restored", file=str(self._home.policy_file), cause=NARROWED)
        self._policies = own, in_force

    def _look(self) -> LocalLog:
        with suppress(FileNotFoundError):
            self._home.exchange_asked_file.replace(self._home.exchange_begun_file)
        return self.store.enter_policy()
