"""Single-decree Paxos, which settles a race for one key within one epoch.

Votes stay in memory, since a restart leaves the epoch. tests/ledger/ballots.pml is its model.
"""

import asyncio
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from fedeffect.ledger.errors import Unavailable
from fedeffect.ledger.record import Record
from fedeffect.ledger.seams import Request

if TYPE_CHECKING:
    from fedeffect.ledger.term import Term

Ballot = tuple[int, str]

ATTEMPTS = 8  # ballots for one key, with random back-off, by judgement
SHORTEST_TRIP_S, LONGEST_TRIP_S = 0.002, 0.25  # bound the back-off, since a stall is no round trip


class Vote(Struct, frozen=True):
    promised: Ballot = (0, "")
    accepted: Ballot = (0, "")
    record: Record | None = None
    decided: bool = False


class PaxosRequest(Request[Vote], frozen=True):
    """Paxos's prepare message if `record` is None, and otherwise its accept message."""

    instant = True
    nonce: str
    key: str
    ballot: Ballot
    record: Record | None


class Paxos:
    """One replica's acceptor and proposer, for one epoch."""

    def __init__(self, term: "Term") -> None:
        self._term = term
        self._votes: dict[str, Vote] = {}

    def vote(self, request: PaxosRequest) -> Vote:
        if record := self._term.held(request.key):
            return Vote(record=record, decided=True)
        vote = self._votes.get(request.key, Vote())
        if request.ballot >= vote.promised:
            accepted = Vote(request.ballot, request.ballot, request.record)
            vote = accepted if request.record else replace(vote, promised=request.ballot)
        self._votes[request.key] = vote
        return replace(vote, record=None) if request.record else vote  # only a prepare needs the record

    def forget(self, stored: list[Record]) -> None:
        """A stored record answers every later ballot for its key."""
        for record in stored:
            self._votes.pop(record.key, None)

    async def _ask_acceptors(self, key: str, ballot: Ballot, record: Record | None) -> list[Vote]:
        request = PaxosRequest(self._term.nonce, key, ballot, record)
        return await self._term.quorum(lambda name: self._term.mesh.ask(name, request))

    async def decide(self, record: Record) -> Record:
        """A proposer that is outbid rests for a few round trips, in which its rival can finish."""
        mesh, clock = self._term.mesh, asyncio.get_running_loop().time
        number, trip_s = 0, LONGEST_TRIP_S
        for attempt in range(ATTEMPTS):
            ballot, began = (number + 1, mesh.token()), clock()
            votes = await self._ask_acceptors(record.key, ballot, None)
            trip_s = min(trip_s, max(clock() - began, SHORTEST_TRIP_S))
            if all(vote.promised == ballot for vote in votes):
                proposal = max(votes, key=lambda vote: vote.accepted).record or record
                votes = await self._ask_acceptors(record.key, ballot, proposal)
                if all(vote.accepted == ballot for vote in votes):
                    return proposal
            for vote in votes:
                if vote.decided and vote.record:
                    return vote.record
            number = max(vote.promised[0] for vote in votes)
            await asyncio.sleep(trip_s * mesh.random.uniform(1, 2 + attempt))
        raise Unavailable(f"too many replicas are creating {record.key} at once")
