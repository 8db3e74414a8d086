"""Where a study's time and bytes went, from the nodes' own logs."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise
from statistics import median
from typing import Any

from benchmarks.fleet import Fleet
from benchmarks.speed.report import spread


def _events(fleet: Fleet) -> Iterator[dict[str, Any]]:
    for log in fleet.path.glob("homes/*/node.log"):
        for line in log.read_text().splitlines():
            event = json.loads(line) if line.startswith("{") else {"level": "ERROR", "event": line[:80]}
            if "time" in event:
                event["time"] = datetime.fromisoformat(event["time"]).timestamp()
            yield event


def report_rounds(fleet: Fleet) -> None:
    stages, answers, sent, complaints = defaultdict(list), defaultdict(list), Counter(), Counter()
    for event in _events(fleet):
        if event["event"] == "stage":
            stages[event["study"]].append(event)
        elif event["event"] == "summary":
            answers[event["study"], event["round"]].append(event)
            sent[event["study"], event["site"]] += event["bytes"]
        elif event["level"] != "INFO":
            complaints[event["event"]] += 1
    rounds = defaultdict(list)
    for study, found in stages.items():
        for opened, closed in pairwise(sorted(found, key=lambda stage: stage["number"])):
            timely = [a for a in answers[study, opened["number"]] if a["time"] < closed["time"] + 0.05]
            if opened["step"] and timely:
                last, sizes = max(a["time"] for a in timely), [a["bytes"] / 1e3 for a in timely]
                figures = last - opened["time"], closed["time"] - last, len(timely), median(sizes), max(sizes)
                rounds[opened["number"], opened["step"]].append(figures)
    print("round: s to the last summary + s to close; sites; median and largest kB")
    for (number, step), figures in sorted(rounds.items()):
        sites_s, closing_s, sites, usual, most = map(median, zip(*figures, strict=True))
        print(f"{number} {step}: {sites_s:.1f} + {closing_s:.1f}; {sites:.0f}; {usual:.0f} {most:.0f}")
    small = sum(size < 2e6 for size in sent.values())
    print("up, a site and study:", spread([size / 1e6 for size in sent.values()], "MB"), f"{small} under 2")
    if complaints:
        print("warnings:", dict(complaints.most_common(4)))
