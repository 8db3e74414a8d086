"""Prints where studies' time went, from submission to the first version, as tables in Markdown.

\b
python -m benchmarks.speed.timeline RESULTS

RESULTS holds the nodes' logs, and their `.activity` files if the trial kept any. The machines' clocks must
agree. A phase's times are sums over its rounds, and count the sites that answered before a round closed.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.speed import logs
from benchmarks.speed.activity import Activity

Event = dict[str, Any]
MARKS = ("half", "90%", "last", "closing", "next")
"""Of the sites have answered; the coordinator waits no longer; and it has written the next stage."""
USES = (
    "computing",
    "on disk",
    "sending",
    "behind other work",
    "stopped by a fault",
    "awaiting the request",
    "awaiting a lock or timer",
    "awaiting other sites",
)


@dataclass(frozen=True)
class Round:
    phase: str
    opened: float
    closing: float
    closed: float
    answers: list[Event]
    """In the order that they came."""

    def arrival(self, answer: Event) -> float:
        """A site logs its answer once that is acknowledged, which may be after the round began to close."""
        return min(answer["time"], self.closing)

    def when(self, share: float) -> float:
        if not self.answers:
            return self.opened
        return self.arrival(self.answers[math.ceil(share * len(self.answers)) - 1])

    def marks(self) -> np.ndarray:
        return np.array([*map(self.when, (0.5, 0.9, 1)), self.closing, self.closed]) - self.opened


def studies_of(events: Iterable[Event], since: float, until: float) -> dict[str, list[Round]]:
    """The rounds of each study that was first published between those times."""
    stages, answers = defaultdict(list), defaultdict(dict)
    for event in sorted((event for event in events if "time" in event), key=lambda event: event["time"]):
        if event["event"] in ("submitted", "stage"):
            stages[event["study"]].append(event)
        elif event["event"] in ("summary", "refusal"):
            answers[event["study"], event["round"]].setdefault(event["site"], event)

    def rounds(study: str) -> Iterator[Round]:
        for opened, closed in pairwise(stages[study]):
            closing = max(closed["time"] - closed.get("closing_s", 0), opened["time"])
            heard = answers[study, opened.get("number")].values()
            in_time = [each for each in heard if each["time"] - each["sending_s"] < closing]
            yield Round(opened.get("step") or "admission", opened["time"], closing, closed["time"], in_time)
            if closed.get("version"):
                return

    firsts = {
        study: next((stage["time"] for stage in its if stage.get("version")), math.nan)
        for study, its in stages.items()
    }
    return {study: list(rounds(study)) for study, time in firsts.items() if since <= time <= until}


def uses_of(round: Round, answer: Event, until: float, activity: Activity | None) -> Counter[str]:
    """What one site did from the round's opening. With no activity, only what its log says is told apart."""
    edges = [answer["time"] - answer["seconds"], answer["time"] - answer["sending_s"], round.arrival(answer)]
    began, ready, arrived = np.clip(np.maximum.accumulate(edges), round.opened, until)
    uses = Counter({"awaiting other sites": until - arrived})

    def states(start: float, end: float, otherwise: str) -> Counter[str]:
        found = Counter(activity.seconds(start, end) if activity else {otherwise: end - start})
        uses["stopped by a fault"] += found.pop("T", 0)
        return found

    before, during = states(round.opened, began, "S"), states(began, ready, "R")
    uses["sending"] += states(ready, arrived, "S").total()
    uses["behind other work"] += before["R"] + before["D"]
    uses["awaiting the request"] += before["S"]
    own = min(answer["computed_s"] / max(answer["seconds"] - answer["sending_s"], 1e-3), 1)
    uses["computing"] += own * during["R"]
    uses["on disk"] += own * during["D"]
    uses["awaiting a lock or timer"] += own * during["S"]
    uses["behind other work"] += (1 - own) * (during["R"] + during["D"])
    uses["awaiting the request"] += (1 - own) * during["S"]
    return uses


def _table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print("", "| " + " | ".join(heads) + " |", "|---" + "|--:" * (len(heads) - 1) + "|", sep="\n")
    for row in rows:
        print(
            "| " + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row) + " |"
        )


def _by_phase(rounds: Iterable[Round]) -> dict[str, list[Round]]:
    phases = defaultdict(list)
    for round in rounds:
        phases[round.phase].append(round)
    return phases


def _print_phases(studies: Sequence[list[Round]]) -> None:
    def row(phase: str, rounds: list[Round]) -> list[object]:
        marks = sum(round.marks() for round in rounds) / len(studies)
        waits = [round.arrival(each) - round.opened for round in rounds for each in round.answers] or [0]
        quantiles = "{:.2f}; {:.1f}".format(*np.quantile(waits, [0.5, 0.99]))
        megabytes = sum(each["bytes"] for round in rounds for each in round.answers) / 1e6 / len(studies)
        return [phase, len(rounds) / len(studies), *marks, quantiles, megabytes]

    rounds = [round for study in studies for round in study]
    heads = ("Mean seconds of a study", "Rounds", *MARKS, "One answer: p50; p99", "MB up")
    _table(heads, [*(row(*each) for each in _by_phase(rounds).items()), row("all", rounds)])


def _print_uses(studies: Sequence[list[Round]], activities: Mapping[str, Activity]) -> None:
    early, late, lasts = defaultdict(Counter), defaultdict(Counter), Counter()
    for round in (round for study in studies for round in study if round.answers):
        most, last = round.when(0.9), round.answers[-1]
        for answer in round.answers:
            early[round.phase].update(uses_of(round, answer, most, activities.get(answer["site"])))
        uses = uses_of(round, last, round.when(1), activities.get(last["site"]))
        tail_s = round.when(1) - most
        late[round.phase].update({use: tail_s * s / max(uses.total(), 1e-9) for use, s in uses.items()})
        lasts[last["site"]] += tail_s
    for title, phases in (("Sites' time up to 90%", early), ("The last site's, by the tail's length", late)):
        phases["all"] = sum(phases.values(), Counter())
        shares = ([use, *(f"{its[use] / (its.total() or 1):.0%}" for its in phases.values())] for use in USES)
        _table((title, *phases), shares)
    worst = (f"{site} {seconds / lasts.total():.0%}" for site, seconds in (+lasts).most_common(5))
    print("\nLast, by share of the tail:", ", ".join(worst))


def _seconds(study: list[Round]) -> float:
    return study[-1].closed - study[0].opened


@click.command(help=__doc__)
@click.argument("results", type=Path)
@click.option("--since", default=0.0, help="Only studies that published from this Unix time.")
@click.option("--until", default=math.inf)
def main(results: Path, since: float, until: float) -> None:
    found = studies_of(logs.events(results.rglob("*.log")), since, until).values()
    studies = sorted((its for its in found if any(round.phase == "score" for round in its)), key=_seconds)
    activities = {path.stem.partition("-")[2]: Activity.read(path) for path in results.rglob("*.activity")}
    half, tenth = math.ceil(len(studies) / 2), math.ceil(len(studies) / 10)
    for title, part in (
        ("All", studies),
        ("Quickest half", studies[:half]),
        ("Slowest tenth", studies[-tenth:]),
    ):
        least, median, most = np.quantile(list(map(_seconds, part)), [0, 0.5, 1])
        print(f"\n### {title}: {len(part)} studies of {least:.0f} to {most:.0f} s, median {median:.0f}")
        _print_phases(part)
        _print_uses(part, activities)


if __name__ == "__main__":
    main()
