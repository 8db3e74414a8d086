"""python -m benchmarks.combiner FOLDER: the time to combine a large network's summaries, and the size."""

import resource
import time
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import click

from benchmarks.accuracy.product import memory_table
from fedeffect.combining.estimate.assemble import combine
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.synth import SCENARIOS, World, sample
from fedeffect.synth.scenarios import Sizes


def _world(sites: int) -> World:
    """The study of `thousand`, at sites just large enough to release every part."""
    return replace(SCENARIOS["thousand"], sizes=Sizes(sites, 2500, 12_000, 4000 * sites)).world()


def _table(sites: int, name: str) -> MemoryTable:
    return memory_table(sample(_world(sites), name).table)


def _summarise(folder: Path, sites: int, workers: int) -> None:
    world = _world(sites)
    names = [site.name for site in world.sites]
    with ProcessPoolExecutor(workers) as pool:
        tables = dict(zip(names, pool.map(partial(_table, sites), names, chunksize=50), strict=True))
        run = run_study(parse_study(world.study.document()).question(), tables, mapper=pool.map)
    folder.mkdir(parents=True)
    for name, summary in run.summaries.items():
        (folder / f"{name}.summary").write_bytes(summary.encode())
    (folder / "request").write_bytes(run.request.encode())


def _copies(folder: Path, count: int) -> Iterable[tuple[str, bytes]]:
    for path in sorted(folder.glob("*.summary")):
        yield from ((f"{path.stem}_{copy}", path.read_bytes()) for copy in range(count))


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--sites", default=1000, help="For a new FOLDER, which then keeps their summaries.")
@click.option("--copies", default=1, help="Of each summary. Copies look like families, which is slower.")
@click.option("--workers", default=4)
def main(folder: Path, sites: int, copies: int, workers: int) -> None:
    if not folder.exists():
        _summarise(folder, sites, workers)
    request, contents = Message.decode((folder / "request").read_bytes()), dict(_copies(folder, copies))
    start = time.process_time()
    estimate = combine(request, {name: Message.decode(each) for name, each in contents.items()}, []).encode()
    seconds, peak = time.process_time() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    click.echo(f"{len(contents)} sites: {seconds:.2f} core-seconds, {len(estimate):,} bytes, {peak} MiB")


if __name__ == "__main__":
    main()
