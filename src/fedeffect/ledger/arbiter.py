"""The arbiter, which settles a race for one key, and the supervisor that replaces a failed one.

The times here are judgements, which trade a quick repair against needless new epochs.
"""

import asyncio
from collections.abc import Callable
from typing import Protocol

from fedeffect.ledger.epoch import Epoch
from fedeffect.ledger.errors import Unavailable
from fedeffect.ledger.record import Record
from fedeffect.ledger.tasks import log
from fedeffect.ledger.term import Term

LASTING_S = 30.0
"""An arbiter that has worked for this long resets the back-off."""
FIRST_REST_S, LONGEST_REST_S = 0.25, 300.0
"""The bounds of the exponential back-off after an arbiter fails."""
REHEARSE_EVERY_S = 3.0


class Arbiter(Protocol):
    """Picks one record for a key, within one epoch. It needs no memory of any other epoch."""

    async def run(self, term: Term, working: Callable[[], None]) -> None:
        """Takes part in the epoch, and calls `working` once it does. Raises `Unavailable` if that ends."""

    async def rehearse(self) -> None:
        """Makes a trial start, which disturbs no other replica. Raises `Unavailable` if that fails."""

    async def reach(self, epoch: Epoch) -> None:
        """Raises `Unavailable` unless this learner can connect to a majority of the voters' arbiters."""

    async def decide(self, term: Term, record: Record) -> Record: ...


class SoleArbiter:
    """With one replica, the first proposal wins."""

    def __init__(self) -> None:
        self._chosen: dict[str, Record] = {}

    async def run(self, term: Term, working: Callable[[], None]) -> None:
        self._chosen = {}
        working()

    async def rehearse(self) -> None:
        pass

    async def reach(self, epoch: Epoch) -> None:
        pass

    async def decide(self, term: Term, record: Record) -> Record:
        while self._chosen and term.held(oldest := next(iter(self._chosen))):
            del self._chosen[oldest]
        return term.held(record.key) or self._chosen.setdefault(record.key, record)


class ChosenByEpoch:
    """Uses the arbiter that all of an epoch's voting members have, so their settings need not agree.

    All have the `common` one. A member that has the `preferred` one shows a certificate for its port.
    """

    def __init__(self, preferred: Arbiter, common: Arbiter) -> None:
        self._preferred, self._common, self._sole = preferred, common, SoleArbiter()

    def _among_several(self, epoch: Epoch) -> Arbiter:
        return self._preferred if all(epoch.certificates[name] for name in epoch.voting) else self._common

    def _of(self, term: Term) -> Arbiter:
        return self._among_several(term.epoch) if len(term.epoch.voters) > 1 else self._sole

    async def run(self, term: Term, working: Callable[[], None]) -> None:
        await self._of(term).run(term, working)

    async def rehearse(self) -> None:
        await self._preferred.rehearse()

    async def reach(self, epoch: Epoch) -> None:
        await self._among_several(epoch).reach(epoch)

    async def decide(self, term: Term, record: Record) -> Record:
        return await self._of(term).decide(term, record)


class Supervisor:
    """Runs this replica's arbiter, and decides when to leave the epoch after it has failed.

    A new arbiter needs a new epoch, which delays everyone, and until then the other replicas' arbiters can
    decide for this one. So the replica backs off, and leaves only once a trial start succeeds.
    """

    def __init__(self, arbiter: Arbiter) -> None:
        self._arbiter, self._clock = arbiter, asyncio.get_running_loop().time
        self.fault: str | None = None
        self._working_since: float | None = None
        self._rest_s = 0.0

    async def run(self, term: Term) -> None:
        """Raises `Unavailable` when it is time to leave the epoch."""
        self._working_since = None
        try:
            await self._arbiter.run(term, self._note_working)
            await asyncio.Future()
        except Unavailable as error:
            self._note_fault(error)
        lasted = self._working_since is not None and self._clock() - self._working_since > LASTING_S
        self._rest_s = 0.0 if lasted else min(LONGEST_REST_S, 2 * self._rest_s + FIRST_REST_S)
        await asyncio.sleep(self._rest_s)
        while not await self._rehearses():
            await asyncio.sleep(REHEARSE_EVERY_S)
        raise Unavailable(self.fault)

    async def _rehearses(self) -> bool:
        try:
            await self._arbiter.rehearse()
        except Unavailable as error:
            self._note_fault(error)
            return False
        return True

    def _note_working(self) -> None:
        self.fault, self._working_since = None, self._clock()

    def _note_fault(self, error: Unavailable) -> None:
        if str(error) != self.fault:
            log.error("%s", error)
        self.fault = str(error)
