"""Checks estimates against the known truth, while unlike sites go down and refresh their tables.

\b
python -m benchmarks.promises.unlike FOLDER --episodes 12 --seed 1
"""

import json
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import msgspec
import psutil

from benchmarks.promises.unlike import checks
from benchmarks.promises.unlike.hospitals import COHORTS, QUIRKS, Extract, near_repeats

COMMAND = [sys.executable, "-m", "fedeffect"]
RULE = {"min_patient_share": 0.5, "wait_s": 1}
PATIENCE_S = 180.0


def _call(*arguments: object) -> Any:
    """A study that has failed is printed too, with another exit code."""
    done = subprocess.run([*COMMAND, *map(str, arguments), "--json"], capture_output=True, timeout=PATIENCE_S)
    return json.loads(done.stdout) if done.stdout else {}


class Trial:
    """A local network that is driven through its commands alone."""

    def __init__(self, folder: Path, seed: int, stack: ExitStack) -> None:
        self._folder, self._seed, self._stack, self._draw = folder, seed, stack, random.Random(seed)
        self._tables, self._home = folder / "tables", folder / "home"
        self._tables.mkdir(parents=True)
        self._latest, self.tally = dict.fromkeys(QUIRKS, 0), Counter[str]()
        for site in QUIRKS:
            Extract(site, 0, seed).write(self._tables)
        up = self._start([*COMMAND, "up", "--sites", self._tables, "--home", self._home, "--replicas", "3"])
        assert up.stdout and up.stdout.readline() == b"ready\n"
        self._nodes = {node["name"]: node for node in json.loads((self._home / "processes.json").read_text())}

    def episode(self, number: int) -> Iterator[str]:
        """Of each four, two have no site down, so that their digests can be compared. Orders alternate."""
        studies = near_repeats(COHORTS[number % len(COHORTS)], number)[:: (-1) ** number]
        coordinator = self._draw.choice([name for name in self._nodes if name not in QUIRKS])
        down = [coordinator, *self._draw.sample(QUIRKS, 2 * (number % 4 < 2))]
        for name in down:
            psutil.Process(self._nodes[name]["pid"]).kill()
        ids = [
            _call("submit", self._file(study | {"coverage": RULE}), "--home", self._home)["study"]
            for study in studies
        ]
        self._refresh(self._draw.choice([site for site in QUIRKS if site not in down]))
        time.sleep(self._draw.uniform(5, 15))
        for name in down:
            if name in QUIRKS and self._draw.random() < 0.3:
                self._refresh(name)
            self._nodes[name]["pid"] = self._start(self._nodes[name]["argv"]).pid
        for id, study in zip(ids, studies, strict=True):
            yield from (f"{id}, of {study['cohort']}: {found}" for found in self._judge(id, study))

    def _judge(self, id: str, study: dict[str, Any]) -> Iterator[str]:
        give_up = time.monotonic() + PATIENCE_S
        while (
            not (last := _call("show", id, "--home", self._home)).get("closed") and time.monotonic() < give_up
        ):
            time.sleep(0.5)
        self.tally["studies"] += 1
        # A table that changes after the plan may be refused, and the rule may then be out of reach.
        if not last.get("closed") or (last["state"] == "failed" and "was planned" not in last["reason"]):
            yield f"it is {last.get('state')}: {last.get('reason') or last.get('waiting_for')}"
        for version in range(1, last.get("versions", 0) + 1):
            result = _call("show", id, "--home", self._home, "--version", version)
            used = [Extract.dated(site, date, self._seed) for site, date in result["extract_dates"].items()]
            rows = {extract.site: extract.cohort_rows(study["cohort"]) for extract in used}
            self.tally.update(["versions", *(f"times {site['status']}" for site in result["sites"])])
            found = [
                *checks.holds_the_truth(result),
                *checks.counts_truly(result, rows, RULE["min_patient_share"]),
            ]
            if checks.is_whole(result) and self._fresh_digest(study, used) != result["digest"]:
                found.append("a new network gives another digest")
            yield from (f"in version {version}, {sentence}" for sentence in found)

    def _fresh_digest(self, study: dict[str, Any], used: list[Extract]) -> str | None:
        self.tally["digests compared"] += 1
        with TemporaryDirectory(dir=self._folder) as tables:
            for extract in used:
                extract.write(Path(tables))
            return _call("run", self._file(study | {"coverage": RULE}), "--sites", tables).get("digest")

    def _refresh(self, site: str) -> None:
        self._latest[site] += 1
        self.tally["refreshes"] += 1
        Extract(site, self._latest[site], self._seed).write(self._tables)

    def _file(self, study: dict[str, Any]) -> Path:
        (path := self._folder / "study.toml").write_bytes(msgspec.toml.encode(study))
        return path

    def _start(self, command: list[Any]) -> subprocess.Popen[bytes]:
        with (self._folder / "nodes.log").open("ab") as log:
            process = self._stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log))
        self._stack.callback(process.terminate)
        return process


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.option("--episodes", default=12, help="Each has four near-identical studies, and its own faults.")
@click.option("--seed", default=0)
def main(folder: Path, episodes: int, seed: int) -> None:
    violations = 0
    with ExitStack() as stack:
        trial = Trial(folder.absolute(), seed, stack)
        for number in range(episodes):
            for sentence in trial.episode(number):
                violations += 1
                print(f"FAILED in episode {number}: {sentence}", flush=True)
    print(
        ", ".join(f"{count} {what}" for what, count in trial.tally.items()),
        f"; {violations} violations",
        sep="",
    )
    sys.exit(violations > 0)


if __name__ == "__main__":
    main()
