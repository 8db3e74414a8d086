"""What each round of a Meridian study costs one hospital, in process and on a ready table.

    python -m benchmarks.site_rounds FOLDER [--rows 8000000 --rows 12000] [--study 0 --study 6]

The requests come from a network of six middling hospitals. FOLDER keeps them with the tables, so two commits
can be timed on the same requests; equal digests then show that they answer with the same bits.
"""

import resource
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click
import threadpoolctl

from fedeffect import estimation, synth
from fedeffect.estimation.protocol import Limits, Workspace
from fedeffect.exact.message import Message, sha256
from fedeffect.local.inprocess import run_study
from fedeffect.site.tables.snapshots import Snapshot, Snapshots
from fedeffect.site.tables.source import Source
from fedeffect.study.parse import parse_study

SITE = "hospital_01"
NETWORK = (800_000, 700_000, 600_000, 520_000, 440_000, 20_000)


def hospital(folder: Path, rows: int) -> Snapshot:
    home = folder / f"rows-{rows}"
    if not (home / f"{SITE}.truth.json").exists():
        scale = rows / synth.make_world("meridian").site(SITE).rows
        synth.write(synth.make_world("meridian", scale), home, sites=[SITE])
    return Snapshots(home / "snapshots", Source(path=str(home.absolute() / f"{SITE}.parquet")), 2).current()


def requests(folder: Path, study: int) -> list[Message]:
    kept = folder / f"study-{study}"
    if not kept.exists():
        question = parse_study(synth.make_world("meridian").other_studies[study].document())
        tables, asked = {f"rows_{rows}": hospital(folder, rows) for rows in NETWORK}, []
        with ProcessPoolExecutor(4) as pool:

            def noting(ask: "partial[Any]", *arguments: Iterable[Any]) -> Iterator[Any]:
                asked.append(ask.args[0])
                return pool.map(ask, *arguments)

            run_study(question, tables, mapper=noting)
        kept.mkdir()
        for number, request in enumerate(asked):
            (kept / str(number)).write_bytes(request)
    return [Message.decode(path.read_bytes()) for path in sorted(kept.iterdir())]


def timed(name: str, work: Callable[[], bytes]) -> float:
    began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF)
    digest = sha256(work())[:10]
    wall, after = time.monotonic() - began, resource.getrusage(resource.RUSAGE_SELF)
    user, system = after.ru_utime - before.ru_utime, after.ru_stime - before.ru_stime
    print(f"  {name:<10}{user + system:7.2f} CPU-s ({system:.2f} system){wall:7.2f} s  {digest}", flush=True)
    return user + system


def one_study(rounds: list[Message], table: Snapshot, workspace: Workspace, skip: tuple[str, ...]) -> float:
    def summary(request: Message) -> bytes:
        return estimation.answer(request, SITE, table, Limits(), workspace).summary.encode()

    steps = [
        (each.meta.get("nuisance", {}).get("task", "profile"), partial(summary, each)) for each in rounds
    ]
    return sum(timed(name, work) for name, work in steps if name not in skip)


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.option("--rows", "sizes", type=int, multiple=True, default=[8_000_000, 440_000, 12_000])
@click.option("--study", "studies", type=int, multiple=True, default=[0], help="Places in Meridian's list.")
@click.option("--skip", multiple=True, default=["search"], help="Rounds to leave out, by their printed name.")
@click.option("--threads", default=1)
def main(
    folder: Path, sizes: tuple[int, ...], studies: tuple[int, ...], skip: tuple[str, ...], threads: int
) -> None:
    threadpoolctl.threadpool_limits(1)
    rounds, used = {study: requests(folder, study) for study in studies}, 0.0
    for rows in sizes:
        table = hospital(folder, rows)
        with tempfile.TemporaryDirectory(dir=folder) as common:
            for study in studies:
                print(f"{rows:,} rows, study {study}")
                with tempfile.TemporaryDirectory(dir=folder) as work:
                    workspace = Workspace(Path(work), threads)
                    vars(workspace)["common"] = Path(common)  # which older commits ignore
                    used += one_study(rounds[study], table, workspace, skip)
    print(
        f"{used:.2f} CPU-s in all; peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MiB"
    )


if __name__ == "__main__":
    main()
