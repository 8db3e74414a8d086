"""Turns a request into an answer or a refusal. All of a site's work on patients' rows starts here.

Only the thread that holds the turn, which is the lock in `threads`, may call it.
"""

import dataclasses
import gc
import json
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from datetime import UTC, datetime
from functools import lru_cache, partial
from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.cohort.flat.size import count_cohort_rows
from fedeffect.cohort.workspace import Workspace
from fedeffect.data.omop.manifest import OverDisk, Unusable
from fedeffect.data.omop.store import Store
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import TableError
from fedeffect.disclosure.decisions import always_enough, is_out_of_reach
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.messages.cohort.criteria import leading_criteria
from fedeffect.messages.cohort.provenance import without_measurements
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import header_of, question_of
from fedeffect.messages.sections import asked_of, essence
from fedeffect.site import answers, catalogue
from fedeffect.site.access.approvals import Approvals
from fedeffect.site.access.budget import Aside, Budget, Check, Undecided, is_charged, occasion_of
from fedeffect.site.access.more_noise import USUAL, MoreNoise
from fedeffect.site.access.permitted import Permitted
from fedeffect.site.access.policy import Policy
from fedeffect.site.access.verdict import Verdict
from fedeffect.site.copies import budget_folder, cohorts_folder, drop_copies
from fedeffect.site.database import Database
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.declaring import declarations_of, loading_guesses
from fedeffect.site.events import Events, fault
from fedeffect.site.home import RecordLost, SiteHome
from fedeffect.site.loading.loader import Loader
from fedeffect.site.omop import past
from fedeffect.site.omop.cohorts import Cohorts, DesignCohorts
from fedeffect.site.omop.offer import Offer
from fedeffect.site.omop.past import PastCohorts
from fedeffect.site.omop.permitted import PermittedCohort, check_usable
from fedeffect.site.release.gate import ProposedRefusal, ProposedSummary
from fedeffect.site.release.outbox import Outbox
from fedeffect.site.tables import repeats
from fedeffect.site.tables.snapshots import Snapshot
from fedeffect.site.tasks.child_process import Offloader
from fedeffect.site.tasks.memory import MB, give_back
from fedeffect.site.tasks.pins import PinLost, Pinned, Pins, extract_of, token
from fedeffect.site.tasks.workspaces import (
    RELEASE,
    Abandoned,
    Workspaces,
    checkpoint_for,
    for_size,
    room_bytes,
    tasks_at_once,
)
from fedeffect.site.troubles import PASSING_FAULTS, MachineFault, lasting_reason
from fedeffect.study.model import Question, StudyError
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from fedeffect.study.roles import selection_of
from fedeffect.study.table import Table
from fedeffect.support import checkpoints
from fedeffect.support.checked import Damaged
from fedeffect.support.faults import is_inherent
from fedeffect.wire import site_api
from fedeffect.wire.api import HeldFor
from fedeffect.wire.decisions import REJECTED, SITS_OUT

_OUTBOX_SHARE = 10  # the outbox gets a tenth of `disk_mb`, by judgement
_ROOM_EVERY_S = 2.0
"""The least time between checks of the disk limit. Measuring the working files takes as long as a short
round, and few can be written in this time (journal/site-scheduling.md)."""

_REGISTRATION = "registration"  # stands for a study's id


class Held(Exception):
    """The study waits for the hospital's approval."""

    def __init__(self, cause: HeldFor) -> None:
        self.cause = cause


class _Rejected(Exception):
    pass


class _SitsOut(Exception):
    pass


@lru_cache(maxsize=256)
def _check_limits(question: bytes) -> None:
    """Enforces the limits on a study's size. Cached, since each round brings the same question."""
    parse_study(json.loads(question))


def _study_of(request: Message) -> Question:
    """The study that the policy is applied to."""
    question = question_of(request)
    _check_limits(canonical_json(question))
    return without_measurements(question)


def _permitted(table: Pinned, question: Question) -> Table:
    return Permitted(table, question) if isinstance(table, Snapshot) else PermittedCohort(table, question)


def _check_names(names: Collection[str], policy: Policy, before: Collection[str]) -> None:
    """A table that has lost its header has a patient's values for names, which `*` would let out."""
    if 2 * len({*before}.intersection(names)) < min(len(before), len(names)):
        raise TableError(
            "Most of the table's columns have new names. Has it lost its header? If `site check` shows true "
            "names, restart the site."
        )
    roles = {role for name in names for role in policy.columns.roles(name)}
    named = policy.columns.named()
    if roles and named and named.isdisjoint(names) and not roles >= {"treatment", "outcome"}:
        raise TableError("The table has none of the columns that the policy names. Has it lost its header?")


class Responder:
    def __init__(
        self, home: SiteHome, site: str, database: Database, events: Events, policy: Policy | None = None
    ) -> None:
        self._site, self._events = site, events
        self._home = home
        self._policy = policy or home.policy()  # the last that was registered, by which the node loads
        self.loader = Loader(home, lambda: self._policy)
        self.cores = Offloader(events)
        self._cohorts = Cohorts(
            cohorts_folder(home), self.loader.source, self.loader.store, self.cores.compilers.run
        )
        self._omop_offer = Offer(self._cohorts)
        self._offers: dict[tuple[str, Limits, tuple[str, ...], tuple[str, ...]], site_api.Registration] = {}
        self._kept_versions: set[str] = set()
        self._names: tuple[str, ...] = ()  # of the columns that were last offered
        self._studied: str | None = None  # the version on which a study last began
        self._pins = Pins(database, self.loader, home.pins_folder)
        self.approvals = Approvals(database, DecisionStore(home).rejected)
        self._outbox, self._budget = Outbox(database), Budget(database, budget_folder(home))
        self._workspaces, self._room_until = Workspaces(home.work_folder), 0.0

    def registration(self, policy: Policy) -> site_api.Registration:
        """Reads a file again if it has changed. The gate trims this to what the policy allows."""
        self._policy = policy
        if isinstance(table := self.loader.recent(), Store):
            keyed, secret = self._home.keyed(policy), self._home.pin_secret()
            return self._omop_offer.registration(self.loader.source(), table, keyed, secret)
        limits = self._home.limits(policy, table.version)
        allowed = tuple(
            name for name in table.kinds if policy.columns.roles(name) and name not in table.problems
        )
        _check_names(table.kinds, policy, self._names)
        self._names = tuple(table.kinds)
        selecting = tuple(name for name in allowed if "cohort" in policy.columns.roles(name))
        key = (table.version, limits, allowed, selecting)
        if key not in self._offers:
            lent = self._workspaces.lend(_REGISTRATION, table.version, policy.resources, lambda: True)
            profiled = partial(catalogue.registration, table, allowed, selecting, limits)
            try:
                self._offers = {key: profiled(Workspace(lent.folder, lent.threads, store=lent.store))}
            except OSError:  # the cached files only save time, and a full disk must not keep a site out
                self._offers = {key: profiled(Workspace(lent.folder))}
            give_back()  # a new table has been read
        self._studied, extract = None, extract_of(table, self._home.pin_secret())
        source = self.loader.source()
        offer = replace(
            self._offers[key], declared=declarations_of(source), guesses=loading_guesses(table, source)
        )
        return replace(offer, table=extract.table, extract_date=extract.date)

    @property
    def table_is_new(self) -> bool:
        """Whether a study began on rows that have not been profiled. Safe to ask without the turn."""
        return self._studied not in (None, *(version for version, *_ in self._offers))

    def respond(
        self,
        task: site_api.Task,
        body: bytes,
        policy: Policy,
        wanted: Callable[[], bool],
        aside: Aside = nullcontext,
        crowded: Callable[[], bool] = lambda: False,
        *,
        cohort_wanted: Callable[[], bool] | None = None,
        may_be_covered: bool = False,
        seating: str = "",
    ) -> ProposedSummary | ProposedRefusal:
        """Raises only what is worth another try. No unexpected exception's text is released.

        `aside` is entered for any computing that may overlap with another task. With `may_be_covered`,
        a lost pin is raised, since a refusal would beat the answer of a machine that has that table.
        """
        question, pin, extract, came = None, task.pin, None, datetime.now(UTC)
        try:
            request = Message.decode(body)
            with aside():
                question = _study_of(request)
            if not (task.pin or question.is_omop) and self.loader.is_omop():  # so no rule for columns applies
                raise StudyError("The site holds OMOP tables, so a study needs [new_users] or [entry].")
            if reason := policy.denial(question):
                return ProposedRefusal(task, pin, "declined", reason, question)
            if self.approvals.rejects(task):
                raise _Rejected
            cohorts = self._cohorts_of(task, question, policy, cohort_wanted or wanted)
            is_reviewed = policy.approval.holds(task.owner) and not self.approvals.series.approval(
                task, question
            )
            if is_reviewed and not self.approvals.is_approved(task.study, question):
                # Nothing is computed for it yet, since any fault or delay could tell of one patient.
                if task.pin and not cohorts:  # nobody is asked to approve a study whose flat table is gone
                    self._pins.snapshot(task, self._home.pin_secret(), aside)
                self._await_approval(task, question, came)
            snapshot = self._pins.snapshot(task, secret := self._home.pin_secret(), aside, cohorts)
            pin = pin or token(task.study, policy.release.limits(snapshot.version, secret).secret)
            extract = extract_of(snapshot, secret)
            if isinstance(snapshot, StoredCohort):
                check_usable(snapshot, question)
            elif not task.pin:
                self._studied = snapshot.version
            workspace = self._workspaces.lend(task.study, snapshot.version, policy.resources, wanted, crowded)
            workspace = for_size(workspace, snapshot.rows, len(question.covariates))
            with checkpoints.watched(workspace.checkpoint, partial(room_bytes, policy.resources)):
                answer = self._answer_or_refusal(
                    task, pin, request, snapshot, policy, workspace, aside, seating
                )
            return dataclasses.replace(answer, extract=extract)
        except OverDisk:
            reason = "The study needs more disk than the site allows, by `disk_mb` in its policy."
        except (Held, Abandoned, RecordLost, MemoryError, *PASSING_FAULTS) as error:
            if (lasting := lasting_reason(error)) and not (task.pin and may_be_covered):
                return ProposedRefusal(task, pin, "not_estimable", lasting, question, extract=extract)
            raise
        except StudyError as error:
            return ProposedRefusal(task, pin, "not_estimable", str(error), question, extract=extract)
        except Unusable as error:
            status: Literal["declined", "not_estimable"] = "declined" if error.is_denied else "not_estimable"
            return ProposedRefusal(task, pin, status, str(error), question, extract=extract)
        except Undecided:
            raise Abandoned from None
        except _Rejected:
            reason = REJECTED
        except _SitsOut:
            self._budget.release(task.study)
            self._events.log("sat_out", study=task.study, analyst=task.owner)
            reason = SITS_OUT
        except PinLost:
            if may_be_covered:
                raise
            reason = (
                "The site no longer has the version of its table that this study began on, or another copy "
                "of the site began it on another table. Submit it again."
            )
        except Exception as error:
            if not is_inherent(error):
                raise MachineFault("{error} at {at}".format_map(fault(error))) from None
            self._events.log("fault", study=task.study, round=task.round, **fault(error))
            reason = "The site met an unexpected fault, which its own log locates."
        return ProposedRefusal(task, pin, "declined", reason, question, extract=extract)

    @contextmanager
    def repairing(self) -> Iterator[None]:
        """Wraps any use of the data folder. What is found damaged or gone is rebuilt at the next try."""
        self._home.make_folders()
        for folder in (self._home.work_folder, budget_folder(self._home)):
            folder.mkdir(exist_ok=True)
        try:
            yield
        except Damaged as damage:
            self._events.log("damaged", file=str(damage.path))
            self.loader.doubt()
            self._cohorts.doubt()
            self._budget.free_memory()
            self._workspaces.discard(damage.path)
            raise

    def open_studies(self) -> list[str]:
        """The studies with a pin or a pending approval, until the coordinators say that they
        have finished."""
        return [*self._pins.studies(), *self.approvals.waiting()]

    def forget(self, studies: Iterable[str], keeping_tables_of: Collection[str] = ()) -> None:
        for study in studies:
            self._kept_versions = set()
            self._workspaces.drop(study)
            self.approvals.forget_undecided(study)
            self._budget.release(study)
            if study not in keeping_tables_of:
                self._pins.drop(study)

    def make_room(self, policy: Policy, in_use: Collection[str] = ()) -> None:
        if time.monotonic() < self._room_until:
            return
        self._room_until = time.monotonic() + _ROOM_EVERY_S
        limit_bytes = policy.resources.disk_mb * MB
        self._outbox.shrink(limit_bytes // _OUTBOX_SHARE)
        self._workspaces.shrink(limit_bytes - limit_bytes // _OUTBOX_SHARE, in_use)

    def free_memory(self, *, wholly: bool) -> None:
        """What it knows of earlier studies takes long to read again, so goes only if it frees `wholly`."""
        self._workspaces.free_memory()
        self.cores.rest(0)
        if wholly:
            self._budget.free_memory()
            self._cohorts.free_memory()
            past.free_memory()
            gc.collect()
        give_back()

    def drop_old_tables(self, published: Collection[str] = ()) -> None:
        """Delete each version of the table that no study is pinned to, and all that was derived from it.

        The `published` studies keep one earlier snapshot between them, and cohorts while there is room.
        """
        loaded = self.loader.recent()
        versions = {*self._pins.versions(but_for=published)}
        self._cohorts.prune(versions, self._home.policy().resources)
        versions.update(self._cohorts.versions() if isinstance(loaded, Store) else [loaded.version])
        versions.update([version for version in self._pins.versions() if version not in versions][:1])
        if versions != self._kept_versions:
            self._workspaces.keep_versions(versions)
            if self.loader.prune(versions):
                self._kept_versions = versions

    def drop_all_tables(self) -> None:
        self._workspaces.keep_versions(())
        self._budget.free_memory()
        self._offers, self._kept_versions, self._studied = {}, set(), None
        self.cores.rest(0)
        drop_copies(self._home)

    def _cohorts_of(
        self, task: site_api.Task, question: Question, policy: Policy, wanted: Callable[[], bool]
    ) -> DesignCohorts | None:
        """None for a study of flat tables. One that has begun keeps its table, whatever the source now is."""
        if not task.pin and question.is_omop and not self.loader.is_omop():
            self.loader.recent()  # a source that is away is waited for
            raise StudyError("The site holds a flat table, and the study needs OMOP tables.")
        if not question.is_omop:
            return None
        return DesignCohorts(
            self._cohorts, design_of(question), policy, checkpoint_for(policy.resources, wanted)
        )

    def _check(self, table: Pinned, policy: Policy, aside: Aside) -> Check:
        patients = table if isinstance(table, Snapshot) else PastCohorts(table, self._cohorts.finder(policy))
        return Check(patients, policy, aside)

    def _obey(self, verdict: Verdict, task: site_api.Task, question: Question) -> None:
        """A hospital that is reviewing the study anyway decides whether to sit out."""
        if verdict.action == "answer" or self.approvals.series.approval(task, question) == "over budget":
            return
        if verdict.action == "sit out" and not self.approvals.was_held(task.study):
            raise _SitsOut
        self._await_approval(task, question)

    def _admitted_noise(
        self, task: site_api.Task, question: Question, version: str, check: Check
    ) -> MoreNoise:
        """Profile's counts are not charged, so a study that would be stopped later is stopped before them."""
        if (noise := self._budget.noise_of(question, version)) is None:
            verdict = self._budget.admission(task.owner, question, check, task.series_size)
            self._obey(verdict, task, question)
            noise = self._budget.admit(task.study, task.owner, question, version, check.policy, verdict.noise)
        return noise

    def _await_approval(self, task: site_api.Task, question: Question, since: datetime | None = None) -> None:
        """A hospital that reviews every study gives `since`. Otherwise the budget holds it."""
        decision = self.approvals.ask(task, question, since or datetime.now(UTC), over_budget=not since)
        if decision != "approved":
            raise _Rejected if decision else Held("review" if since else "budget")

    def _answer_or_refusal(
        self,
        task: site_api.Task,
        pin: str,
        request: Message,
        snapshot: Pinned,
        policy: Policy,
        workspace: Workspace,
        aside: Aside,
        seating: str,
    ) -> ProposedSummary | ProposedRefusal:
        """A site that has not told its cohort's size bounds it in its refusal, if it can."""
        try:
            return self._answer(task, pin, request, snapshot, policy, workspace, aside, seating)
        except (NotEstimable, StudyError) as error:
            self._budget.release(task.study)
            reason, rows = str(error), error.cohort_rows if isinstance(error, NotEstimable) else None
            if isinstance(error, NotEstimable) and error.is_foregone:  # it tells nothing, so it is free
                return ProposedRefusal(task, pin, "not_estimable", reason, _study_of(request), rows)
        header, study = header_of(request), _study_of(request)
        limits = self._home.limits(policy, snapshot.version)
        key = sha256(canonical_json(["refusal", replace(study, sites=UNSET), header.dictionary, limits]))
        charged = study
        if header.dry_run and rows == 0:  # it counted whom each criterion leaves, as for a subgroup
            charged = replace(
                study, subgroups=study.subgroups | {f" {each}": each for each in leading_criteria(study)[:-1]}
            )
        if rows is None and task.step in ("profile", "score"):
            with suppress(NotEstimable, StudyError), aside():
                table = _permitted(snapshot, selection_of(header.question))
                found = count_cohort_rows(header, self._site, table, limits, workspace)
                rows = max(found, always_enough(limits))  # the same for none and for a few
                if is_out_of_reach(found, limits):  # so the cohort's patients did not decide it
                    charged = replace(study, cohort=None)
        check = self._check(snapshot, policy, aside)
        self._obey(self._budget.refusal_verdict(key, task.owner, charged, check), task, study)
        return ProposedRefusal(
            task, pin, "not_estimable", reason, study, rows, decided=(key, limits, charged)
        )

    def _answer(
        self,
        task: site_api.Task,
        pin: str,
        request: Message,
        snapshot: Pinned,
        policy: Policy,
        workspace: Workspace,
        aside: Aside,
        seating: str,
    ) -> ProposedSummary:
        limits = self._home.limits(policy, snapshot.version, seating)
        header, question, study = header_of(request), question_of(request), _study_of(request)
        if isinstance(snapshot, Snapshot):
            repeats.check(header, self._site, snapshot, policy, limits, workspace.store)
        check = self._check(snapshot, policy, aside)
        noise = USUAL if header.dry_run else self._admitted_noise(task, study, snapshot.version, check)
        if header.step != "profile":
            limits = replace(limits, more_noise=noise)
        key = sha256(canonical_json([RELEASE, self._site, essence(request) or task.request, limits]))
        is_kept = self._outbox.answer(key) is not None
        occasion = occasion_of(task, request, limits)
        is_new_draw = occasion is not None and not self._budget.has_seen(occasion)
        kept = ProposedSummary(task, pin, request, limits, key, None)
        if is_kept:
            answers.vetted(request, self._site, _permitted(snapshot, question), limits, workspace)
            if not is_new_draw:
                return kept
        with ExitStack() as stack:
            asked = key, task.owner, study
            if not is_charged(request):
                for section in asked_of(request, self._site).values() if header.step != "profile" else ():
                    family = header_of(section).family
                    verdict = self._budget.fitting_verdict(task.owner, study, check, family, noise)
                    self._obey(verdict, task, study)
            else:
                if not is_kept:
                    stack.enter_context(self._budget.reserving(*asked, policy, header.dry_run, noise))
                self._obey(self._budget.verdict(*asked, check, header.dry_run, occasion, noise), task, study)
                if is_kept:
                    return kept
            stack.enter_context(aside())
            draft = self.cores.answer(
                request,
                self._site,
                _permitted(snapshot, question),
                limits,
                workspace,
                spare=task.late or task.need == "spare",
                at_once=tasks_at_once(policy.resources),
            )
        return ProposedSummary(task, pin, request, limits, key, draft)
