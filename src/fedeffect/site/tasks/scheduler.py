"""Which task a site computes next. No I/O: the node tells it what is listed, and the time.

Analysts take turns by start-time fair queueing. Each has a tag, which grows by the seconds spent on their
work; the lowest tag goes next. An analyst who has been away starts at the lowest tag that was waiting, so
waits for little more than one task from each of the others, and has saved up no credit.

Each analyst's leading study keeps the tag that it began with. So the studies of several analysts finish
one after another, where taking turns round by round would make them all finish last.

Among analysts whose tags are about level, need decides: first a study that waits for this site alone, and
within each need the rounds that shape the models, which are short and hold up every other site. Spare work,
which no pending study waits for, runs only while there is nothing else, and pauses when something comes.
A backlog of studies that wait for this site alone goes smallest first, so that the fewest wait long.

A long task is charged as it goes. It pauses for a study that waits for this site alone, and for any analyst
who has had less time. But Score runs to its end before another of like size, since taking turns would make
them all finish last. A short round never waits for a long task's thread.

journal/site-scheduling.md compares these rules with others. The constants' values are judgements.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Literal, NamedTuple

from msgspec.structs import replace

from fedeffect.site.tasks.stopwatch import Stopwatch
from fedeffect.wire.api import MAX_TASKS, HeldFor, Trouble
from fedeffect.wire.committee import circumstances
from fedeffect.wire.site_api import Activity, Doing, Task

TASK_THREADS = 2
"""Tasks that compute at once, at a site of few cores."""
PAUSED_TASKS = 2
"""So many more may have begun and not ended."""
LAG_S, LAG_SCORES = 3.0, 2
"""How far need may put one analyst's time ahead of another's: so long, or so many times the last Score."""
LONG_S = 3.0
"""A task that has computed for less is about to end, as most do, and is not paused for another analyst."""
SMALLER, ENDLESS_S = 4, 300.0
"""Score does pause for another analyst's that has so many times fewer rows, or once it has run so long."""
CROWDING_S = 30.0
"""Tasks that leave no memory for another keep it out for so long. Then it begins, though they may lose their
work to it. That happens only once, since they start again alone."""
UNLISTED_S = 30.0
"""A study that has had no task here for longer may have ended. Some rounds ask only a few sites."""
SPARE_WAIT_S = 300.0
"""If no spare task has finished for this long, one takes its turn with the others."""
STALLED_S = 0.5
"""Spare work resumes if a task ahead of it has passed no checkpoint for this long. Too short a time only lets
spare work share the cores."""
MOST_REQUEST_BYTES = 32 << 20
"""The memory for requests that came with polls, and are kept until their tasks begin."""
LEAD_S = 120.0
"""A study that has had no task here for this long may have been cancelled, and no longer leads."""
FIRST_RETRY_S = 0.25
LAST_RETRY_S = 30.0
STUCK_RETRY_S = 1.0
"""One stuck task is tried this often, or with a rest as long as its last try if that is longer."""

State = Literal["queued", "computing", "sending", "held", "waits_to_seal", "lacking", "answered"]


@dataclass(eq=False)
class Job:
    task: Task
    listed_at: float
    state: State = "queued"
    began_at: float = 0.0
    tries: int = 0
    trouble: Trouble | None = None
    """Set from its second fault in a row until a try gets through."""
    has_faulted: bool = False
    held_for: HeldFor | None = None
    not_before: float = 0.0
    alone: bool = False
    """It ran short of memory beside another task."""
    frugal: bool = False
    """It ran out of memory, and gets one more try, alone and on one thread."""
    uncovered: bool = False
    """This machine lacked the study's table, and the network knew of no other that might have it."""
    wanted: bool = True
    """The computing thread reads this between blocks of rows."""
    prepares: bool = True
    """Its study goes on, so the cohort is wanted even once its round has closed."""
    cramped: bool = False
    """Memory is short, so it pauses for those ahead."""
    request: bytes | None = None
    overdue: bool = False
    yields: bool = False
    """It has given its thread to another analyst, until it is its own analyst's turn again."""
    charged_s: float = 0.0
    paused: bool = False
    fetching: bool = False
    """Its request is on its way. That time is the coordinator's, so the task is reported as queued."""
    moved_at: float = 0.0
    """When it last went on from one block of rows to the next."""
    stopwatch: Stopwatch = field(default_factory=Stopwatch)
    begun_in: str = ""
    """The `circumstances` of its last try."""

    @property
    def told_state(self) -> Doing:
        if self.trouble:
            return "stuck"
        if self.paused or self.fetching:
            return "queued"
        assert self.state != "answered"
        return "held" if self.state == "waits_to_seal" else self.state

    @property
    def is_computing(self) -> bool:
        return self.state == "computing" and not (self.paused or self.fetching)

    @property
    def is_spare(self) -> bool:
        return (self.task.late or self.task.need == "spare") and not self.overdue

    @property
    def is_blocking(self) -> bool:
        return self.task.need == "blocking"

    @property
    def is_short(self) -> bool:
        return not self.task.final and self.task.step != "profile"

    @property
    def urgency(self) -> tuple[bool, bool, bool, int]:
        """The lowest goes first."""
        return (
            self.is_spare and self.task.late,
            not self.is_blocking,
            self.task.final,
            self.task.rows if self.is_blocking else 0,
        )

    def gives_way_to(self, other: "Job", now: float) -> bool:
        """Whether it may pause for the other."""
        if not (self.task.final and other.task.final) or self.stopwatch.seconds(now) >= ENDLESS_S:
            return True
        return SMALLER * other.task.rows < self.task.rows or (other.is_blocking and not self.is_blocking)

    def must_pause(self, in_hand: Sequence["Job"], now: float) -> bool:
        """Whether it should pause for those ahead. Not for a stalled one, which may need a lock that
        this holds."""
        ahead = takewhile(lambda job: job is not self, by_precedence(in_hand))
        moves = [max(job.began_at, job.moved_at) for job in ahead if not job.paused]
        return (self.is_spare or self.yields or self.cramped) and bool(moves) and now < min(moves) + STALLED_S


def by_precedence(in_hand: Iterable[Job]) -> list[Job]:
    """The tasks in the order that they began, then those that yield, and spare ones last."""
    return sorted(in_hand, key=lambda job: (job.is_spare, job.is_spare and job.task.late, job.yields))


class _Lead(NamedTuple):
    study: str
    tag: float
    listed_at: float


@dataclass
class Scheduler:
    jobs: dict[tuple[str, int, str], Job] = field(default_factory=dict)
    _closed: dict[Job, float] = field(default_factory=dict)
    """The tasks in hand whose rounds have closed, and when each one's study was last listed."""
    _tags: dict[str, float] = field(default_factory=dict)
    _leads: dict[str, _Lead] = field(default_factory=dict)
    _turn: float = 0.0
    _lag_s: float = LAG_S
    _probe_at: float = 0.0
    _spare_done_at: float = 0.0
    _decisions: str = ""

    def look_again(self) -> None:
        """For when a new table has come, which may be one that some tasks lacked."""
        for job in self.jobs.values():
            if job.state == "lacking":
                job.state = "queued"

    def update(
        self,
        tasks: Iterable[Task],
        asked_at: float,
        uncovered: Collection[tuple[str, int]] = (),
        decisions: str = "",
    ) -> None:
        """Take a full list of tasks, oldest study first, from a poll that was sent at `asked_at`.

        `uncovered` has each study and round that this very poll said were lacking, and that no other machine
        may have. `decisions` is the digest of the hospital's log.
        """
        self._decisions = decisions
        before, self.jobs = self.jobs, {}
        for task in tasks:
            key = (task.study, task.round, task.request)
            job = self.jobs[key] = before.pop(key, Job(task, asked_at))
            job.task = task
            if job.state == "answered" and asked_at >= job.not_before:
                job.state = "queued"  # its coordinator was lost before the round closed
            if job.state == "lacking" and asked_at > job.not_before and (task.study, task.round) in uncovered:
                job.state, job.uncovered = "queued", True
            if job.state == "waits_to_seal" and job.begun_in != circumstances(task.committee, decisions):
                job.state = "queued"
        for job in before.values():
            job.wanted, self._closed[job] = False, asked_at
        listed = {job.task.study: job for job in self.jobs.values()}
        for job in self._closed:
            if successor := listed.get(job.task.study):  # which needs the cohort that this is compiling
                job.task = replace(job.task, need=successor.task.need, late=successor.task.late)
                job.overdue, self._closed[job] = successor.overdue, asked_at
            job.prepares = asked_at < self._closed[job] + UNLISTED_S
        self._closed = {job: at for job, at in self._closed.items() if job.state == "computing"}
        self._leads = {
            owner: lead._replace(listed_at=asked_at) if lead.study in listed else lead
            for owner, lead in self._leads.items()
            if lead.study in listed or asked_at < lead.listed_at + LEAD_S
        }

    def end(self, studies: Collection[str]) -> None:
        """For studies that will ask for no more, and so need no cohort."""
        for job in self._closed:
            if job.task.study in studies:
                job.prepares, self._closed[job] = False, -math.inf

    def stop(self) -> None:
        for job in (*self.jobs.values(), *self._closed):
            job.wanted = job.prepares = False
        self.jobs, self._closed = {}, {}

    def keep_requests(self, requests: Mapping[str, bytes]) -> None:
        room = MOST_REQUEST_BYTES - sum(len(job.request or b"") for job in self.jobs.values())
        for job in self.in_state("queued"):
            if not job.request and (request := requests.get(job.task.request)) and len(request) <= room:
                job.request, room = request, room - len(request)

    def take(
        self,
        now: float,
        beside: Sequence[Job] = (),
        task_threads: int = TASK_THREADS,
        *,
        has_room: bool = True,
    ) -> Job | None:
        """The next task, if it may start `beside` those in hand. `has_room`: if memory allows one more."""
        self._hasten_spare(now)
        long = {job: s for job in beside if (s := job.stopwatch.seconds(now)) >= LONG_S}
        for job, seconds in long.items():
            self._add(job, seconds)
        in_hand = [job for job in beside if not job.is_spare]
        has_room |= all(long.get(job, 0) >= CROWDING_S for job in in_hand)
        most_in_hand = max(task_threads, TASK_THREADS) + PAUSED_TASKS
        may_add = has_room and len(beside) < most_in_hand and not any(job.alone for job in beside)
        ready = [job for job in self._ready(now, beside) if may_add and not (beside and job.alone)]
        if not (rivals := [*in_hand, *(job for job in ready if not job.is_spare)]):
            self._tags = {}  # time that nobody else wanted is held against no one
            ahead = (job for job in ready if all(each.task.late > job.task.late for each in beside))
            return self._begin(min(ahead, key=lambda job: job.urgency, default=None), 0.0, now)
        tags = {job: self._tag(job, may_lead=job not in in_hand) for job in rivals}

        def is_displaced(job: Job, others: Iterable[Job], margin_s: float) -> bool:
            """The margin keeps two tasks of one need from changing places at every look."""
            return any(
                tags[job] - tags[each] > (self._lag_s * (job.is_blocking - each.is_blocking) or margin_s)
                for each in others
                if job.gives_way_to(each, now)
            )

        for job in long.keys() & in_hand:  # all pause together, since even one would take most of the GIL
            job.yields |= is_displaced(job, rivals, self._lag_s)
        running = [job for job in in_hand if not job.yields]
        yielding = {job.task.owner for job in in_hand if job.yields}

        def may_run(job: Job) -> bool:
            if sum(not (job.is_short and each in long) for each in running) >= task_threads:
                return False
            if job in in_hand:
                return job.yields and not is_displaced(job, rivals, 0.0)
            if job.task.owner in yielding and not job.is_short:
                return not is_displaced(job, running, 0.0)
            return not (job.task.final and is_displaced(job, running, math.inf))

        if not (able := [*filter(may_run, rivals)]):
            return None
        least = min(tags[job] for job in able)
        level = (job for job in able if tags[job] <= least + self._lag_s)
        job = min(level, key=lambda job: (*job.urgency, job not in in_hand, tags[job]))
        job.yields = False
        return None if job in in_hand else self._begin(job, least, now)

    def _begin(self, job: Job | None, least: float, now: float) -> Job | None:
        if job:
            if not job.is_spare:
                self._begin_turn(job, least, now)
            job.state, job.began_at, job.stopwatch = "computing", now, Stopwatch(now)
            job.yields, job.cramped, job.charged_s = False, False, 0.0
            job.begun_in = circumstances(job.task.committee, self._decisions)
        return job

    def charge(self, job: Job, seconds: float) -> None:
        """At the end of a try, with all of its seconds."""
        self._add(job, seconds)
        if job.task.final and job.wanted:
            self._lag_s = max(LAG_S, LAG_SCORES * seconds)

    def _add(self, job: Job, seconds: float) -> None:
        if not job.is_spare:
            self._tags[job.task.owner] = self._tag(job, may_lead=False) + seconds - job.charged_s
        job.charged_s = seconds

    def put_back(self, job: Job, state: State, now: float) -> None:
        """Each further try at one task waits twice as long as the last."""
        if state == "answered" and (job.is_spare or job.overdue):
            self._spare_done_at = now
        job.state = state
        job.not_before = now + min(FIRST_RETRY_S * 2.0 ** min(job.tries, 16), LAST_RETRY_S)
        job.tries += 1

    def faulted(self, job: Job, trouble: Trouble, now: float) -> None:
        """Queues the task again. It is reported as stuck only from its second fault, as one often clears."""
        job.state, job.trouble, job.has_faulted = "queued", trouble if job.has_faulted else None, True
        self._probe_at = now + max(STUCK_RETRY_S, now - job.began_at)

    def got_through(self, job: Job) -> None:
        """Notes a try with no fault. If the task was stuck, all other stuck ones may be tried at once."""
        for each in self.jobs.values() if job.trouble else ():
            each.trouble = None
        job.trouble, job.has_faulted = None, False

    @property
    def trouble(self) -> Trouble | None:
        return next((job.trouble for job in self.jobs.values() if job.trouble), None)

    def in_state(self, state: State) -> list[Job]:
        return [job for job in self.jobs.values() if job.state == state]

    def activity(self, now: float) -> tuple[Activity, ...]:
        closed = [job for job in self._closed if job.is_computing] if len(self.jobs) < MAX_TASKS else []
        return tuple(
            Activity(
                study=job.task.study,
                round=job.task.round,
                state=job.told_state,
                computed_s=job.stopwatch.told_s(now) if job.is_computing else 0.0,
                held_for=job.held_for if job.told_state == "held" else None,
            )
            for job in (*self.jobs.values(), *closed)
            if job.state != "answered"
        )

    def _ready(self, now: float, beside: Sequence[Job]) -> list[Job]:
        """The tasks that could start. A study's rounds share one folder, so no two of them run at once."""
        busy = {job.task.study for job in beside}
        ready = [j for j in self.in_state("queued") if j.not_before <= now and j.task.study not in busy]
        stuck = min((job for job in ready if job.trouble), key=lambda job: job.began_at, default=None)
        may_probe = now >= self._probe_at and not any(job.trouble for job in beside)
        return [job for job in ready if not job.trouble or (job is stuck and may_probe)]

    def _hasten_spare(self, now: float) -> None:
        waiting = [job for job in (*self.in_state("computing"), *self.in_state("queued")) if job.is_spare]
        if waiting and now >= max(waiting[0].listed_at, self._spare_done_at) + SPARE_WAIT_S:
            waiting[0].overdue, self._spare_done_at = True, now

    def _begin_turn(self, job: Job, least: float, now: float) -> None:
        task, tag = job.task, self._tag(job)
        self._turn = max(self._turn, least)
        self._tags = {owner: later for owner, later in self._tags.items() if later > self._turn}
        lead = self._leads.setdefault(task.owner, _Lead(task.study, tag, now))
        if lead.study == task.study and (task.final or task.dry_run):
            del self._leads[task.owner]

    def _tag(self, job: Job, *, may_lead: bool = True) -> float:
        lead = self._leads.get(job.task.owner)
        if may_lead and lead is not None and lead.study == job.task.study:
            return lead.tag
        return self._tags.get(job.task.owner, self._turn)
