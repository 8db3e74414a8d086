"""Which task a site computes next. No I/O: the node tells it what is listed, and the time.

Analysts take turns by start-time fair queueing. Each has a tag, which grows by the seconds spent on their
work; the lowest tag goes next. An analyst who has been away starts at the tag of the task last begun, so
waits for at most the task that is running and one each from the others, and has saved up no credit.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal

from fedeffect.wire.api import Activity, Task

LATE_WAIT_S = 300.0
"""A study that has already published gives way to pending ones, but not for longer than this."""
FIRST_RETRY_S = 0.25
LAST_RETRY_S = 30.0

State = Literal["queued", "computing", "held", "answered"]


@dataclass(eq=False)
class Job:
    task: Task
    listed_at: float
    state: State = "queued"
    began_at: float = 0.0
    tries: int = 0
    faults: int = 0
    not_before: float = 0.0
    wanted: bool = True
    """The computing thread reads this between blocks of rows."""


@dataclass
class Scheduler:
    jobs: dict[tuple[str, int, str], Job] = field(default_factory=dict)
    _tags: dict[str, float] = field(default_factory=dict)
    _turn: float = 0.0

    def update(self, tasks: Iterable[Task], asked_at: float) -> None:
        """Take a full list of tasks, oldest study first, from a poll that was sent at `asked_at`."""
        before, self.jobs = self.jobs, {}
        for task in tasks:
            key = (task.study, task.round, task.request)
            job = self.jobs[key] = before.pop(key, Job(task, asked_at))
            job.task = task
            if job.state == "answered" and asked_at >= job.not_before:
                job.state = "queued"  # its coordinator was lost before the round closed
        for job in before.values():
            job.wanted = False

    def take(self, now: float) -> Job | None:
        ready = [job for job in self.jobs.values() if job.state == "queued" and job.not_before <= now]
        if not ready:
            return None
        job = min(ready, key=lambda j: (j.task.late and now < j.listed_at + LATE_WAIT_S, self._tag(j)))
        self._turn = self._tag(job)
        self._tags = {owner: tag for owner, tag in self._tags.items() if tag > self._turn}
        job.state, job.began_at = "computing", now
        return job

    def charge(self, job: Job, seconds: float) -> None:
        self._tags[job.task.owner] = self._tag(job) + seconds

    def put_back(self, job: Job, state: State, now: float) -> None:
        """Each further try at one task waits twice as long as the last."""
        job.state = state
        job.not_before = now + min(FIRST_RETRY_S * 2.0 ** min(job.tries, 16), LAST_RETRY_S)
        job.tries += 1

    def in_state(self, state: State) -> list[Job]:
        return [job for job in self.jobs.values() if job.state == state]

    def activity(self) -> tuple[Activity, ...]:
        return tuple(
            Activity(study=job.task.study, round=job.task.round, state=job.state)
            for job in self.jobs.values()
            if job.state != "answered"
        )

    def _tag(self, job: Job) -> float:
        return self._tags.get(job.task.owner, self._turn)
