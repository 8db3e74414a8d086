"""The arbiter as single-decree Paxos. Votes stay in memory, since a restart leaves the epoch."""

import asyncio
from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from fedeffect.ledger.epoch import Epoch
from fedeffect.ledger.errors import Unavailable
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.record import Record
from fedeffect.ledger.seams import Request
from fedeffect.ledger.term import Term

Ballot = tuple[int, str]

ATTEMPTS = 8  # ballots for one key, with random back-off, by judgement
SHORTEST_TRIP_S, LONGEST_TRIP_S = 0.002, 0.25  # bound the back-off, since a stall is no round trip
TIDY_EVERY = 256  # new keys between sweeps of the votes on keys that are stored, by judgement


class Vote(Struct, frozen=True):
    promised: Ballot = (0, "")
    accepted: Ballot = (0, "")
    record: Record | None = None
    decided: bool = False


class PaxosRequest(Request[Vote], frozen=True):
    """Paxos's prepare message if `record` is None, and otherwise its accept message."""

    nonce: str
    key: str
    ballot: Ballot
    record: Record | None


class PaxosArbiter:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        self._term: Term | None = None
        self._votes: dict[str, Vote] = {}
        mesh.serve(PaxosRequest, self._vote)

    async def run(self, term: Term, working: Callable[[], None]) -> None:
        self._term, self._votes = term, {}
        working()

    async def rehearse(self) -> None:
        pass

    async def reach(self, epoch: Epoch) -> None:
        """It uses the ledger's own port."""

    async def _vote(self, request: PaxosRequest) -> Vote:
        term = self._term
        if term is None or term.nonce != request.nonce:
            raise Unavailable("not voting in this epoch")
        if record := term.held(request.key):
            return Vote(record=record, decided=True)
        if request.key not in self._votes and len(self._votes) % TIDY_EVERY == TIDY_EVERY - 1:
            self._votes = {key: vote for key, vote in self._votes.items() if not term.held(key)}
        vote = self._votes.get(request.key, Vote())
        if request.ballot >= vote.promised:
            accepted = Vote(request.ballot, request.ballot, request.record)
            vote = accepted if request.record else replace(vote, promised=request.ballot)
        self._votes[request.key] = vote
        return replace(vote, record=None) if request.record else vote  # only a prepare needs the record

    async def _ask_acceptors(self, term: Term, request: PaxosRequest) -> list[Vote]:
        return await term.quorum(lambda name: self._mesh.ask(name, request))

    async def decide(self, term: Term, record: Record) -> Record:
        """A proposer that is outbid rests for a few round trips, in which its rival can finish."""
        number, clock, trip_s = 0, asyncio.get_running_loop().time, LONGEST_TRIP_S
        for attempt in range(ATTEMPTS):
            ballot, began = (number + 1, self._mesh.token()), clock()
            votes = await self._ask_acceptors(term, PaxosRequest(term.nonce, record.key, ballot, None))
            trip_s = min(trip_s, max(clock() - began, SHORTEST_TRIP_S))
            if all(vote.promised == ballot for vote in votes):
                proposal = max(votes, key=lambda vote: vote.accepted).record or record
                votes = await self._ask_acceptors(
                    term, PaxosRequest(term.nonce, record.key, ballot, proposal)
                )
                if all(vote.accepted == ballot for vote in votes):
                    return proposal
            for vote in votes:
                if vote.decided and vote.record:
                    return vote.record
            number = max(vote.promised[0] for vote in votes)
            await asyncio.sleep(trip_s * self._mesh.random.uniform(1, 2 + attempt))
        raise Unavailable(f"too many replicas are creating {record.key} at once")
