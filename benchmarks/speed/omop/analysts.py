"""Submits each arrival as its analyst, audits the answer, and compares every estimate with the truth."""

import asyncio
import subprocess
import sys
import tempfile
import time
import timeit
import traceback
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.promises.fleet import Fleet
from benchmarks.speed.omop import brands, world
from benchmarks.speed.omop.traffic import ANALYSTS, Arrival
from benchmarks.speed.record import Outcome
from benchmarks.speed.report import forced_s, spread
from benchmarks.speed.trouble import Schedule
from fedeffect.client import Client
from fedeffect.client.result import Result
from fedeffect.combining.bundle import audit
from fedeffect.synth import omop
from fedeffect.wire.dial import Dialler

PATIENCE_S = 120.0
LONGEST_S = 3600.0  # after which a study counts as failed
FOLLOWED_AT_ONCE = 32  # of a screen's studies, which run in their order
COMMON_EVENTS = 3000
UNFINISHED = "It had not been published and judged when the record ended."


class Answer(msgspec.Struct):
    """A line of the record. A later line of the same study replaces it."""

    kind: str
    id: str
    title: str
    at_s: float
    took_s: float
    forced_s: float
    patients: int
    failure: str | None = None
    covered: float = 0.0  # of the patients
    is_audited: bool = False
    intervals: list[tuple[str, int, bool]] = []
    """Each one's measure, its outcome's expected events, and whether it holds the truth."""


@dataclass(frozen=True)
class Analysts:
    fleet: Fleet
    truths: Future[Mapping[omop.Question, omop.Truth]]
    schedule: Schedule
    start: float  # a Unix time
    record: Path

    def run(self, plan: Sequence[Arrival]) -> None:
        self.record.write_bytes(b"")
        with world.every_core() as auditors, ThreadPoolExecutor(len(plan)) as threads:
            list(threads.map(partial(self._arrive, auditors), plan))

    def _client(self, name: str) -> Client:
        return Client(self.fleet.home(name).path, patience_s=PATIENCE_S)

    def _arrive(self, auditors: Executor, arrival: Arrival) -> None:
        time.sleep(max(self.start + arrival.at_s - time.time(), 0))

        def follow(question: omop.Question, study: str) -> None:
            self._write(Answer(arrival.kind, study, "", arrival.at_s, 0.0, 0.0, 0, UNFINISHED))
            with self._recording_errors(arrival, study):
                self._write(self._follow(auditors, arrival, question, study))

        with self._recording_errors(arrival, f"unsent at {arrival.at_s}"):
            studies = self._submit(arrival)
            with ThreadPoolExecutor(min(len(studies), FOLLOWED_AT_ONCE)) as threads:
                list(threads.map(follow, arrival.questions(), studies))
            if arrival.kind == "screen":
                self._time_reading(ANALYSTS[arrival.analyst], studies[0])

    @contextmanager
    def _recording_errors(self, arrival: Arrival, study: str) -> Iterator[None]:
        """An error fails one arrival, and the trial goes on."""
        try:
            yield
        except Exception as error:
            traceback.print_exc()
            took_s = time.time() - self.start - arrival.at_s
            self._write(Answer(arrival.kind, study, "", arrival.at_s, took_s, 0.0, 0, repr(error)))

    def _write(self, answer: Answer) -> None:
        with self.record.open("ab") as record:
            record.write(msgspec.json.encode(answer) + b"\n")

    def _submit(self, arrival: Arrival) -> list[str]:
        with self._client(ANALYSTS[arrival.analyst]) as client:
            if arrival.kind != "screen":
                return [client.submit(arrival.document(), dry_run=arrival.kind == "dry run").id]
            began, screen = time.time(), client.series.submit(arrival.document())
        print(f"{screen.id} was queued in {time.time() - began:.1f} s", file=sys.stderr)
        members = screen.status.members
        by_pair = {(member.pair.target, member.pair.comparator): member.study for member in members}
        return [by_pair[each.target, each.comparator] for each in arrival.questions()]

    def _follow(self, auditors: Executor, arrival: Arrival, question: omop.Question, study: str) -> Answer:
        with self._client(ANALYSTS[arrival.analyst]) as client:
            try:
                result = client.wait(study, timeout_s=LONGEST_S, progress=False)
            except TimeoutError:
                result = client.show(study)
        took_s = time.time() - self.start - arrival.at_s
        title = f"{question.target} and {question.comparator}"
        what = f"{arrival.kind} {study} of {title}"
        print(f"at {arrival.at_s:.0f} s, {what}: {result.state} after {took_s:.1f} s", file=sys.stderr)
        is_pair = isinstance(question, brands.Pair)
        truth = self.truths.result()[question if is_pair else world.with_one_truth(question)]
        column = truth.question.outcomes.index(question.outcome)
        rows = {site: int(sums.weight[0, 0, column]) for site, sums in truth.sites.items()}
        outcome = Outcome(0, arrival.analyst, study, arrival.at_s, arrival.coverage, [])
        forced = forced_s(self.schedule, outcome, {site: (size, 0.0) for site, size in rows.items()})
        answer = Answer(arrival.kind, study, title, arrival.at_s, took_s, forced, sum(rows.values()))
        if result.state != "published":
            answer.failure = result.status.reason or result.state
        elif result.has_estimate:
            sites = [each.site for each in result.estimate.sites if each.status in ("included", "discordant")]
            answer.covered = sum(map(rows.__getitem__, sites)) / answer.patients
            answer.intervals = _judged(result, question, truth.over(sites))
            answer.is_audited = self._audits(auditors, result)
        else:
            answer.covered = result.totals.rows / answer.patients
        return answer

    def _time_reading(self, analyst: str, member: str) -> None:
        """Each way to read the whole screen, twice, since a coordinator's first reading fills its cache."""
        home = self.fleet.home(analyst)

        async def page() -> None:
            async with Dialler(home, PATIENCE_S) as dialler:
                await dialler.page(f"/console/series?id={id}")

        def command(*words: object) -> None:
            whole = [sys.executable, "-m", "fedeffect", *map(str, words), "--home", str(home.path)]
            subprocess.run(whole, stdout=subprocess.DEVNULL)

        with self._client(analyst) as client, tempfile.TemporaryDirectory() as folder:
            id = client.show(member).status.series
            readings = {
                "Python, table": lambda: client.series.show(id).table(),
                "console": lambda: asyncio.run(page()),
                "list": partial(command, "list"),
                "show": partial(command, "show", id),
                "export, CSV": partial(command, "export", id, "--out", f"{folder}/x.csv"),
                "export, Parquet": partial(command, "export", id, "--out", f"{folder}/x.parquet"),
                "report": partial(command, "report", id, "--out", f"{folder}/x.html"),
            }
            for name, read in readings.items():
                print(
                    f"{name}:",
                    *(f"{each:.1f} s" for each in timeit.repeat(read, number=1, repeat=2)),
                    flush=True,
                )

    def _audits(self, auditors: Executor, result: Result) -> bool:
        with self._client("auditor") as auditor, tempfile.TemporaryDirectory() as folder:
            bundle = Path(folder, "bundle")
            auditor.export(result, bundle)
            return auditors.submit(_digest, bundle).result() == result.publication.digest


def _digest(bundle: Path) -> str:
    return audit(bundle).estimate.digest()


def _judged(result: Result, question: omop.Question, truth: omop.Truth) -> list[tuple[str, int, bool]]:
    estimate = result.estimate
    stated = {question.outcome: (estimate.effect, estimate.estimands.hazard_ratio)}
    stated |= {name: (each.effect, each.hazard_ratio) for name, each in estimate.secondary_outcomes.items()}
    judged = []
    for outcome, intervals in stated.items():
        true = truth.effect(outcome, estimand=question.estimand)
        events = round(true.rows * (true.treated + true.control) / 2)
        for measure, interval in zip(("difference", "hazard_ratio"), intervals, strict=True):
            if interval:
                judged.append((measure, events, interval.low <= getattr(true, measure) <= interval.high))
    return judged


def report(record: Path) -> bool:
    """Whether none failed, and every estimate passed its audit."""
    lines = msgspec.json.Decoder(Answer).decode_lines(record.read_bytes())
    answers = {answer.id: answer for answer in lines}.values()
    for kind in sorted({answer.kind for answer in answers}):
        sent = [answer for answer in answers if answer.kind == kind]
        own = [answer for answer in sent if not answer.failure]
        print(f"{kind}: {len(own)} of {len(sent)} published")
        if not own:
            continue
        print("  wait:", spread([each.took_s for each in own], "s"))
        print("  beyond the rule:", spread([each.took_s - each.forced_s for each in own], "s"))
        covered = [each.covered for each in own]
        print(
            f"  patients counted, of the true cohort: least {min(covered):.1%}, mean {np.mean(covered):.1%}"
        )
    intervals = [interval for answer in answers for interval in answer.intervals]
    for measure in ("difference", "hazard_ratio"):
        for least in (0, COMMON_EVENTS):
            if holds := [held for its, events, held in intervals if its == measure and events >= least]:
                print(f"{measure}, from {least:,} events: {np.mean(holds):.1%} of {len(holds):,} cover")
    estimates = [answer for answer in answers if answer.kind != "dry run"]
    print(f"audited: {sum(each.is_audited for each in estimates)} of {len(estimates)}")
    failures = Counter(answer.failure for answer in answers if answer.failure)
    for failure, count in failures.most_common(5):
        print(f"{count} failed:", failure[:300])
    return not failures and all(each.is_audited for each in estimates)
