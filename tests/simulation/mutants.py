"""Each mutant takes one protection out of the production code, and names the checker that must notice."""

import asyncio
import inspect
import json
import textwrap
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from unittest.mock import patch

from fedeffect.coordinator.cluster.restores import Restores, _Restored
from fedeffect.coordinator.cluster.streams import Streams
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.openings import Opener
from fedeffect.coordinator.scheduling.stages import Stages
from fedeffect.coordinator.services.decisions import DecisionService
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.ledger import epoch
from fedeffect.ledger.catch_up import CatchUp
from fedeffect.ledger.copies import Copies
from fedeffect.ledger.doubts import Doubts
from fedeffect.ledger.paxos import Paxos
from fedeffect.ledger.replica import Replica
from fedeffect.ledger.rows import Queries
from fedeffect.ledger.store import Store
from fedeffect.ledger.term import Term
from fedeffect.site.decisions import policies
from fedeffect.site.decisions.keys import Signer
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.policies import Policies
from fedeffect.wire.decisions import names
from fedeffect.wire.stream import SiteEnd
from tests.coordinator.toy import HomeInMemory
from tests.simulation.machine import Files, Run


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


def rewritten(owner, name, old, new):
    """A change that replaces some words in a method's source."""
    method, scope = getattr(owner, name), {}
    source = textwrap.dedent(inspect.getsource(method))
    assert source.count(old) == 1
    exec(source.replace(old, new), method.__globals__, scope)
    return owner, name, scope[name]


def ballot_mutant(*change):
    return Mutant("ballots", "one choice", [rewritten(*change)])


async def nothing(*_):
    pass


async def own_proposal(_, record):
    return record


async def own_value(replica, proposal, term, create=Replica._create):
    await create(replica, proposal, term)
    return proposal


async def local_put(term, records):
    await term.accept(records)


def any_majority(witnesses, replicas):
    return dict(witnesses) if len(witnesses) >= epoch.majority(replicas) else {}


def older_stores_too(witnesses, replicas):
    return tuple(witnesses) if epoch._credible(witnesses, replicas) else ()


def any_timeline(stores, replicas):
    return dict(stores) if len(stores) >= epoch.majority(replicas) else {}


async def no_reads_of_peers(term):
    fresh = term.store.rows.after(term._settled)
    term.check()
    await term._write_back([key for _, key in fresh])
    term._settled = fresh[-1][0] if fresh else term._settled
    return term._settled


async def wait_for_all(term, call):
    return await asyncio.gather(*(term.mesh.tasks.spawn(call(name)) for name in term.epoch.members))


def any_epoch(replica, nonce=None, current=Replica._current):
    return current(replica)


async def write_without_summaries(stages, study, after, stage, summaries=None, write=Stages.write):
    return await write(stages, study, after, stage)


def keep_earlier_answers(participants, answers, close=rounds.close):
    earlier = {site: participant.answer for site, participant in participants.items() if participant.answer}
    return close(participants, earlier | dict(answers))


def absences_unlisted(participants, excuses, non_contributors=rounds.non_contributors):
    return [other for other in non_contributors(participants, excuses) if other.status != "absent"]


async def last_view(ledger_cache, sync=LedgerCache.sync):
    if not ledger_cache.loaded:
        return await sync(ledger_cache)
    return ledger_cache._view


def end_all_policies(_, local_log, *arguments):
    return names(local_log.log.standing("policy"))


def ignore_lease(service, site, _, check=DecisionService.check_lease):
    check(service, site, None)


async def last_batches_only(opener, scope, fixed=Opener._fixed):
    batches, next_key = await fixed(opener, scope)
    return batches[-1:], next_key


async def without_the_opening(ledger, key, value, files=(), working_files=(), create=Replica.create):
    opening = json.loads(value).get("opening") if key.startswith("stage/") else None
    return await create(ledger, key, value, [each for each in files if each != opening], working_files)


MUTANTS = {
    "sites-stay": Mutant("narrow-links", "link: stayed", [(SiteEnd, "waited_s", lambda _: 0.0)]),
    "link-not-excused": Mutant("narrow-links", "link: absent", [(Streams, "_delay_s", lambda *_: (0.0, 0))]),
    "batches-forgotten": Mutant("reopened-batches", "one draw", [(Opener, "_fixed", last_batches_only)]),
    "opening-not-replicated": Mutant("sealed", "1: durable", [(Replica, "create", without_the_opening)]),
    "summaries-not-replicated": Mutant("studies", "1: durable", [(Stages, "write", write_without_summaries)]),
    "earlier-answer-stands-in": Mutant(
        "lost-after-profile", "2: one round", [(rounds, "close", keep_earlier_answers)]
    ),
    "absences-unlisted": Mutant("studies", "3: marked", [(rounds, "non_contributors", absences_unlisted)]),
    "coverage-rule-ignored": Mutant("studies", "3: marked", [(rounds, "decide", lambda *_: rounds.CLOSE)]),
    "readers-see-a-cached-view": Mutant("studies", "4: latest", [(LedgerCache, "sync", last_view)]),
    "readers-see-a-cached-study": Mutant(
        "studies", "4: latest", [(LedgerCache, "sync_study", lambda ledger_cache, _: last_view(ledger_cache))]
    ),
    "homes-keep-nothing": Mutant("decisions", "no needless doubt", [(HomeInMemory, "read", lambda *_: [])]),
    "withdrawal-not-entered": Mutant(
        "decisions", "withdrawal holds", [(LocalLog, "withdraw", lambda local_log, *_: local_log)]
    ),
    "no-doubt": Mutant("decisions", "silent in doubt", [(Restores, "_doubt", nothing)]),
    "needless-doubt": Mutant(
        "decisions", "no needless doubt", [(Restores, "_has_shown_all", lambda *_: False)]
    ),
    "old-disks-vouch": Mutant(
        "decisions", "silent in doubt", [(Restores, "_has_shown_all", lambda *_: True)]
    ),
    "witnesses-ignored": Mutant("decisions", "silent in doubt", [(_Restored, "is_behind", lambda *_: False)]),
    "rejection-stays-local": Mutant(
        "decisions", "rejection holds", [(LocalLog, "reject", lambda local_log, *_: local_log)]
    ),
    "edit-ends-unseen-policies": Mutant(
        "decisions", "denial holds", [(Policies, "_replaced", end_all_policies)]
    ),
    "any-file-is-an-edit": Mutant("policies", "denial holds", [(policies, "_keeps", lambda *_: True)]),
    "mistake-stays-local": Mutant(
        "policies", "denial holds", [(Policies, "enter_mistake", lambda _, local_log, *names: local_log)]
    ),
    "rejoining-ends-nothing": Mutant(
        "decisions", "rejoining holds", [(Signer, "is_hospitals", lambda *_: False)]
    ),
    "any-lease-will-do": Mutant("decisions", "one machine", [(DecisionService, "check_lease", ignore_lease)]),
    "acknowledge-from-one-disk": Mutant("storm", "durable", [(Term, "put", local_put)]),
    "no-write-back": Mutant("lost-race", "durable", [(Term, "_write_back", nothing)]),
    "files-not-spread": Mutant("storm", "durable", [(Replica, "_spread", nothing)]),
    "files-not-synced": Mutant("storm", "durable", [(Files, "secure", Files.unsound)]),
    "failed-sync-retried": Mutant("failed-syncs", "durable", [(Doubts, "syncing", lambda *_: nullcontext())]),
    "collect-needed-files": Mutant("storm", "durable", [(Queries, "pinned", lambda *_: False)]),
    "holds-not-honoured": Mutant("storm", "durable", [(Copies, "_secure", nothing)]),
    "no-fence": Mutant(
        "lost-race",
        "one value",
        [(Store, "check_installed", lambda *_: None), (Replica, "_current", any_epoch)],
    ),
    "read-without-a-majority": Mutant("storm", "fresh", [(Term, "_settle", no_reads_of_peers)]),
    "loser-told-it-won": Mutant("storm", "one value", [(Replica, "_create", own_value)]),
    "promise-broken": ballot_mutant(
        Paxos, "vote", "if request.ballot", "if request.record or request.ballot"
    ),
    "accept-promises-nothing": ballot_mutant(Paxos, "vote", "Vote(request.ballot,", "Vote(vote.promised,"),
    "prepare-erases-the-vote": ballot_mutant(Paxos, "vote", "replace(vote, promised=", "Vote(promised="),
    "stored-record-unsaid": ballot_mutant(Paxos, "vote", "self._term.held(request.key)", "None"),
    "vote-forgotten-early": ballot_mutant(
        Term, "accept", "self._unwritten += records", "self._unwritten += records; self.paxos.forget(records)"
    ),
    "ballots-shared": ballot_mutant(Paxos, "decide", "mesh.token()", "''"),
    "one-promise-will-do": ballot_mutant(Paxos, "decide", "all(vote.promised", "any(vote.promised"),
    "one-acceptance-will-do": ballot_mutant(Paxos, "decide", "all(vote.accepted", "any(vote.accepted"),
    "accepted-value-ignored": ballot_mutant(
        Paxos, "decide", "accepted).record or record", "accepted) and record"
    ),
    "earliest-value-adopted": ballot_mutant(
        Paxos, "decide", "vote: vote.accepted)", "vote: (bool(vote.record), -vote.accepted[0]))"
    ),
    "no-arbiter": Mutant("storm", "no crash", [(Paxos, "decide", own_proposal)]),
    "trust-any-majority": Mutant(
        "lost-race",
        "caught up",
        [(epoch, "_credible", any_majority), (epoch, "_is_vouched_for", lambda *_: True)],
    ),
    "farewell-kept-for-good": Mutant(
        "stale-farewell", "caught up", [(epoch.Farewell, "after", lambda kept, _: kept)]
    ),
    "merge-older-stores": Mutant("lost-race", "caught up", [(epoch, "sources_among", older_stores_too)]),
    "trust-any-timeline": Mutant("restores", "caught up", [(epoch, "_on_the_agreed_timeline", any_timeline)]),
    "no-file-catch-up": Mutant("storm", "caught up", [(CatchUp, "_copy_files", nothing)]),
    "vanishing-unnoticed": Mutant("sick", "honest", [(Run, "examine", nothing)]),
    "wait-for-every-member": Mutant("nuisance", "progress", [(Term, "quorum", wait_for_all)]),
}
