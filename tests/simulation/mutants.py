"""Each mutant takes one protection out of the production code, and names the checker that must notice."""

from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from unittest.mock import patch

from fedeffect.ledger import epoch, membership
from fedeffect.ledger.catch_up import CatchUp
from fedeffect.ledger.copies import Copies
from fedeffect.ledger.paxos import PaxosArbiter
from fedeffect.ledger.replica import Replica
from fedeffect.ledger.rows import Rows
from fedeffect.ledger.store import Store
from fedeffect.ledger.term import Term
from tests.simulation.machine import Files


@dataclass(frozen=True)
class Mutant:
    scenario: str
    checker: str
    changes: list

    @contextmanager
    def applied(self):
        with ExitStack() as stack:
            for change in self.changes:
                stack.enter_context(patch.object(*change))
            yield


async def nothing(*_):
    pass


async def own_proposal(_, term, record):
    return record


async def local_position(term):
    return term.store.rows.position()


async def local_put(term, records):
    await term.accept(records)


def any_majority(witnesses, replicas):
    return len(witnesses) >= epoch.majority(replicas)


async def no_reads_of_peers(term):
    fresh = term.store.rows.after(term._settled)
    term.check()
    await term._write_back([key for _, key in fresh])
    term._settled = fresh[-1][0] if fresh else term._settled
    return term._settled


def always_wants_epoch(self, cards):
    standings = [card.standing for card in cards.values()]
    settled = self.epoch and all(card.epoch == self.epoch for card in cards.values()) and self.alive()
    return epoch.enough(standings, len(self._mesh.names)) and not settled


MUTANTS = {
    "acknowledge-from-one-disk": Mutant("storm", "durable", [(Term, "put", local_put)]),
    "no-write-back": Mutant("storm", "durable", [(Term, "_write_back", nothing)]),
    "files-not-spread": Mutant("storm", "durable", [(Replica, "_spread", nothing)]),
    "folders-not-synced": Mutant("storm", "durable", [(Files, "flush", nothing)]),
    "collect-needed-files": Mutant("storm", "durable", [(Rows, "pinned", lambda *_: False)]),
    "holds-do-not-spare": Mutant("storm", "durable", [(Copies, "_secure", nothing)]),
    "no-fence": Mutant("storm", "durable", [(Store, "check_installed", lambda *_: None)]),
    "read-without-a-majority": Mutant("storm", "fresh", [(Term, "_settle", no_reads_of_peers)]),
    "no-arbiter": Mutant("storm", "one value", [(PaxosArbiter, "decide", own_proposal)]),
    "trust-any-majority": Mutant("storm", "caught up", [(epoch, "enough", any_majority)]),
    "merge-older-stores": Mutant("storm", "caught up", [(epoch, "sources_among", tuple)]),
    "no-file-catch-up": Mutant("storm", "caught up", [(CatchUp, "_copy_files", nothing)]),
    "no-second-round": Mutant("storm", "caught up", [(membership.Membership, "_confirm", nothing)]),
    "admit-at-once": Mutant(
        "nuisance",
        "no stall",
        [(membership, "READMIT_S", 0), (membership.Membership, "_wants_epoch", always_wants_epoch)],
    ),
}
