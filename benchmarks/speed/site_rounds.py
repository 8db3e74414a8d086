"""What each round of a study costs one hospital, in process and on a ready table.

    python -m benchmarks.speed.site_rounds TABLES KEPT [--rows 8000000] [--case whole]... [--threads 2]

TABLES holds the Parquet files, which releases can share. KEPT holds one release's snapshots, and requests
from six middling hospitals, which --fresh makes again. Two other studies come first, so the table is
warm. The hospital is never asked to propose terms.
"""

import resource
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np
import threadpoolctl

from fedeffect import synth
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.exact.message import Message, sha256
from fedeffect.local.inprocess import run_study
from fedeffect.messages.pooled import learner_request
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sections import sections_of
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site import answers
from fedeffect.site.tables.snapshots import Snapshot, Snapshots
from fedeffect.site.tasks import memory
from fedeffect.study.parse import parse_study

SITE = "hospital_01"
NETWORK = (800_000, 700_000, 600_000, 520_000, 440_000, 20_000)


@dataclass(frozen=True)
class Case:
    world: str = "meridian"
    changes: dict[str, Any] = field(default_factory=dict)
    network: tuple[int, ...] = NETWORK
    after: str | None = None  # a case whose answers to every round but Score the site has stored

    def document(self) -> dict[str, Any]:
        world = synth.make_world(self.world)
        document = (world.other_studies or [world.study])[0].document() | self.changes
        if self.after:
            document["subgroups"] |= {"obesity": "bmi >= 35"}
        return document


CASES = {
    "whole": Case(),
    "subgroup": Case(after="whole"),
    "tenth": Case(changes={"cohort": "age >= 87 AND hospice = 0"}),  # 10% of the table, with seed 43
    "features": Case(changes={"features": 4000}),
    "survival": Case("censored"),
    "proxies": Case("latent"),
    "wide": Case("wide", network=(100_000, 80_000, 60_000, 40_000, 20_000)),
    "network": Case("layers"),
}


@dataclass(frozen=True)
class Bench:
    tables: Path
    kept: Path
    seed: int = 0  # of tables that are not there yet

    def hospital(self, world: str, rows: int) -> Snapshot:
        home = self.tables.absolute() / f"{world}-{rows}"
        if not (home / f"{SITE}.truth.json").exists():
            scale = rows / synth.make_world(world).site(SITE).rows
            synth.write(synth.make_world(world, scale, self.seed), home, sites=[SITE])
        return Snapshots(self.kept / home.name, Source(path=str(home / f"{SITE}.parquet")), 2).current()

    def requests(self, name: str) -> list[Message]:
        folder, case = self.kept / f"requests-{name}", CASES[name]
        if not folder.exists():
            tables, asked = {f"rows_{rows}": self.hospital(case.world, rows) for rows in case.network}, []
            with ProcessPoolExecutor(3) as pool:

                def noting(ask: "partial[Any]", *arguments: Iterable[Any]) -> Iterator[Any]:
                    asked.append(ask.args[0])
                    last = Message.decode(asked[-1]).meta["step"] == "score"
                    return iter([None for _ in arguments[0]]) if last else pool.map(ask, *arguments)

                run_study(parse_study(case.document()), tables, mapper=noting)
            folder.mkdir()
            for number, request in enumerate(asked):
                (folder / f"{number:02}").write_bytes(request)
        return [Message.decode(path.read_bytes()) for path in sorted(folder.iterdir())]


def task_of(request: Message) -> str:
    """The stages of a round's sections."""
    asked = (each.request for each in sections_of(request))
    steps = (
        learner_request(each).stage if each.meta["step"] == "learn" else each.meta["step"] for each in asked
    )
    return "+".join(dict.fromkeys(steps))


def answer(request: Message, table: Snapshot, workspace: Workspace) -> Message:
    draft = answers.answer(request, SITE, table, Limits(), workspace)
    return outgoing(request, SITE, draft, Limits()).summary


def replay(rounds: Iterable[Message], table: Snapshot, lasting: Workspace) -> str:
    """Core-seconds and seconds, in all and by round, and the last summary's digest."""
    spent = defaultdict[str, np.ndarray](lambda: np.zeros(2))
    with tempfile.TemporaryDirectory(dir=lasting.folder) as work:
        workspace = replace(lasting, folder=Path(work))
        for request in rounds:
            began = np.array([time.process_time(), time.monotonic()])
            summary = answer(request, table, workspace).encode()
            spent[task_of(request)] += [time.process_time(), time.monotonic()] - began
    figures = {"study": sum(spent.values()), **spent}
    return sha256(summary)[:8] + "".join(
        f"  {task} {used:.2f}/{waited:.2f}" for task, (used, waited) in figures.items()
    )


def warm(case: Case, table: Snapshot, common: Path) -> None:
    """Two studies of the same columns, with other cohorts and no subgroups."""
    for age in (19, 20):
        document = case.document() | {"cohort": f"age >= {age}", "subgroups": {}, "features": 1}
        step = first_step(parse_study(document).question())
        with tempfile.TemporaryDirectory(dir=common.parent) as work:
            workspace = Workspace(Path(work), store=WorkStore(common))
            step = next_step(step, {SITE: answer(step.request, table, workspace)})
            answer(step.request, table, workspace)


@click.command(help=__doc__)
@click.argument("tables", type=Path)
@click.argument("kept", type=Path)
@click.option("--rows", "sizes", type=int, multiple=True, default=[8_000_000, 200_000, 20_000])
@click.option("--case", "cases", type=click.Choice(list(CASES)), multiple=True, default=list(CASES)[:3])
@click.option("--fresh", is_flag=True, help="Make the requests again, after a change to the planner.")
@click.option("--cold", is_flag=True, help="Run no other study first.")
@click.option("--threads", default=1)
def main(
    tables: Path,
    kept: Path,
    sizes: tuple[int, ...],
    cases: tuple[str, ...],
    fresh: bool,
    cold: bool,
    threads: int,
) -> None:
    threadpoolctl.threadpool_limits(1)
    memory.keep_between_blocks()  # as a site does
    bench = Bench(tables, kept)
    for name in cases * fresh:
        shutil.rmtree(kept / f"requests-{name}", ignore_errors=True)
    requests = {name: bench.requests(name) for name in cases}
    for rows in sizes:
        for world in dict.fromkeys(CASES[name].world for name in cases):
            table, names = bench.hospital(world, rows), [name for name in cases if CASES[name].world == world]
            with tempfile.TemporaryDirectory(dir=kept) as common:
                if not cold:
                    warm(CASES[names[0]], table, Path(common))
                lasting = Workspace(
                    kept, threads, store=WorkStore(Path(common))
                )  # with what a site remembers
                for name in names:
                    rounds = requests[name][-1:] if CASES[name].after else requests[name]
                    print(f"{rows:>9,} {name:<9}{replay(rounds, table, lasting)}", flush=True)
    print(f"peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MiB")


if __name__ == "__main__":
    main()
