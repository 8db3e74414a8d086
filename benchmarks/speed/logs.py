"""Where a study's time and bytes went, from the nodes' own logs.

\b
python -m benchmarks.speed.logs LOG...

The coordinators' logs give each round's time and sites. The sites' add the bytes that they sent.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

import click

from benchmarks.speed.report import spread


def events(logs: Iterable[Path]) -> Iterator[dict[str, Any]]:
    for log in logs:
        for line in log.read_text().splitlines():
            event = json.loads(line) if line.startswith("{") else {"level": "ERROR", "event": line[:80]}
            if "time" in event:
                event["time"] = datetime.fromisoformat(event["time"]).timestamp()
            yield event


def _print_rounds(stages: Iterable[list[dict[str, Any]]]) -> None:
    rounds = defaultdict(list)
    for found in stages:
        for opened, closed in pairwise(sorted(found, key=lambda stage: stage["number"])):
            if opened["state"] == "pending" and closed["number"] == opened["number"] + 1:
                name = f"{opened['number']:2} {opened.get('step') or 'queue'}"
                rounds[name].append({**closed, "round_s": closed["time"] - opened["time"]})
    for name, closings in sorted(rounds.items()):
        times = spread([closed["round_s"] for closed in closings], "s")
        closing_s, answers, silent = (
            median(closed.get(fact, 0) for closed in closings) for fact in ("closing_s", "answers", "silent")
        )
        print(
            f"{name}: {times}; median {closing_s:.2f} s to close, with {answers:.0f} and without {silent:.0f}"
        )


def report_rounds(logs: Iterable[Path]) -> None:
    stages, sent, sizes, complaints = defaultdict(list), Counter(), defaultdict(list), Counter()
    for event in events(logs):
        if event["event"] == "submitted":
            stages[event["study"]].append({**event, "number": 0, "state": "pending"})
        elif event["event"] == "stage":
            stages[event["study"]].append(event)
        elif event["event"] == "summary":
            sizes[event["round"]].append(event["bytes"] / 1e3)
            sent[event["study"], event["site"]] += event["bytes"]
        elif event["level"] != "INFO" or event["event"] in ("straggler", "held", "slow segment"):
            complaints[event["event"]] += 1
            if "exc_info" in event and complaints[event["event"]] == 1:
                print(event["exc_info"])
    _print_rounds(stages.values())
    if sent:
        print("median kB, by round:", {number: round(median(kb)) for number, kb in sorted(sizes.items())})
        small = sum(size < 2e6 for size in sent.values())
        print("up, a site and study:", spread([n / 1e6 for n in sent.values()], "MB"), f"{small} under 2")
    if complaints:
        print("warnings:", dict(complaints.most_common(4)))


@click.command(help=__doc__)
@click.argument("logs", type=Path, nargs=-1, required=True)
def main(logs: tuple[Path, ...]) -> None:
    report_rounds(logs)


if __name__ == "__main__":
    main()
