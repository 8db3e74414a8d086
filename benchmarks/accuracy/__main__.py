"""python -m benchmarks.accuracy [CASE]...: measure, and print each figure beside its target."""

import os
from collections.abc import Iterator
from dataclasses import replace
from itertools import groupby
from pathlib import Path

import click
import msgspec
from rich.console import Console
from rich.progress import track
from rich.table import Table

from benchmarks.accuracy import markdown, real, sensitivity
from benchmarks.accuracy.cases import CASES, Check
from benchmarks.accuracy.draws import Job, Kind, Store, run, share
from benchmarks.accuracy.figures import Figure
from benchmarks.accuracy.plasmode import comparison as plasmode
from benchmarks.accuracy.records import Fit, Peers, Product
from benchmarks.accuracy.trial import ORDINARY, WORLDS, Trial

PUBLIC_CASES = ("real", "ihdp", "plasmode")
DEFAULT_CASES = tuple(case for case in CASES if not case.startswith("unseen"))
SINGLE_RUNS = [*PUBLIC_CASES, "doubleml"]
KINDS: dict[str, Kind] = {"product": Product, "pooled": Fit, "peers": Peers}
_STYLES = {"met": "green", "near": "yellow", "missed": "bold red", "": ""}


@click.command(context_settings={"show_default": True})
@click.argument("cases", nargs=-1, type=click.Choice([*CASES, *SINGLE_RUNS]))
@click.option("--draws", type=click.IntRange(1), help="Draws of each world. By default, the case's own.")
@click.option(
    "--workers", type=click.IntRange(1), default=os.cpu_count(), help="Processes, of one thread each."
)
@click.option("--scale", type=click.FloatRange(0, min_open=True), default=1.0, help="Multiplies rows.")
@click.option("--first-seed", type=click.IntRange(0), default=0)
@click.option(
    "--world",
    "only",
    multiple=True,
    type=click.Choice([*ORDINARY, *WORLDS]),
    metavar="NAME",
    help="Only this.",
)
@click.option("--held-out", is_flag=True, help="Include the worlds that must never be used for tuning.")
@click.option(
    "--shard", type=(click.IntRange(0), click.IntRange(1)), metavar="I N", help="Only run share I of N."
)
@click.option("--side", type=click.Choice(list(KINDS)), help="Only run this side, and give no figures.")
@click.option("--store", type=click.Path(path_type=Path), default=".accuracy_cache", help="Keeps each draw.")
@click.option(
    "--data", type=click.Path(exists=True, file_okay=False, path_type=Path), help="The public data sets."
)
def main(
    cases: tuple[str, ...],
    draws: int | None,
    workers: int,
    scale: float,
    first_seed: int,
    only: tuple[str, ...],
    held_out: bool,
    shard: tuple[int, int] | None,
    side: str | None,
    store: Path,
    data: Path | None,
) -> None:
    """Run the named cases, or all, and save STORE/figures.json and .md. Exits with 1 on a miss."""
    if shard and shard[0] >= shard[1]:
        raise click.BadParameter("I counts from 0, so it must be less than N.", param_hint="--shard")
    if data is None and {*PUBLIC_CASES} & {*cases}:
        raise click.UsageError("real, ihdp and plasmode need --data, the folder of the public data sets.")
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    records = Store(store)
    plan = [
        (
            case,
            check,
            [
                Trial(name, scale, first_seed + i)
                for name in check.worlds
                for i in range(draws or check.draws)
            ],
        )
        for case, check in _checks(cases or DEFAULT_CASES, only, held_out)
    ]
    if not plan and not set(SINGLE_RUNS) & set(cases):
        raise click.UsageError("These cases have none of these worlds. Held-out worlds need --held-out.")
    wanted = dict.fromkeys(
        (kind, trial)
        for _, check, trials in plan
        for trial in trials
        for name, kind in KINDS.items()
        if side in (name, None) and kind in check.kinds
    )
    _fill([job for pair in wanted for job in records.jobs(*pair)], shard or (0, 1), workers)
    if shard or side:
        return
    figures = [figure for entry in plan for figure in _figures(records, *entry)]
    if data and ("real" in cases or not (cases or only)):
        figures.extend(real.references(data, range(first_seed, first_seed + (draws or real.DRAWS)), workers))
    if data and ("ihdp" in cases or not (cases or only)):
        figures.extend(real.ihdp(data))
    if data and ("plasmode" in cases or not (cases or only)):
        seeds = range(first_seed, first_seed + (draws or plasmode.DRAWS))
        figures.extend(plasmode.figures(data, seeds, workers))
    if "doubleml" in cases or not (cases or only):
        figures.extend(sensitivity.agreement())
    _report(figures, store, {"scale": scale, "first_seed": first_seed, "held_out": held_out})
    raise SystemExit(any(figure.verdict in ("near", "missed") for figure in figures))


def _checks(cases: tuple[str, ...], only: tuple[str, ...], held_out: bool) -> Iterator[tuple[str, Check]]:
    for case in cases:
        for check in CASES.get(case, ()):
            allowed = (
                name for name in check.worlds if held_out or name in ORDINARY or not WORLDS[name].held_out
            )
            if worlds := tuple(name for name in allowed if name in only or not only):
                yield case, replace(check, worlds=worlds)


def _fill(jobs: list[Job], shard: tuple[int, int], workers: int) -> None:
    """Shares are dealt before looking in the store, so that they are disjoint."""
    missing = [job for job in share(jobs, *shard) if not job.path.exists()]
    ends = track(
        run(missing, workers), "Drawing", len(missing), console=Console(stderr=True), disable=not missing
    )
    if failed := list(ends).count(False):
        raise click.ClickException(
            f"{failed} draws failed. Figures without them would flatter, so none are given."
        )


def _figures(store: Store, case: str, check: Check, trials: list[Trial]) -> list[Figure]:
    draws = [store.draw(trial, check.kinds) for trial in trials]
    label = check.title or (check.worlds[0] if len(check.worlds) == 1 else f"{len(check.worlds)} worlds")
    return [measure.figure(case, label, draws) for measure in check.measures]


def _report(figures: list[Figure], folder: Path, settings: dict[str, float]) -> None:
    for (case, world, draws), group in groupby(
        figures, lambda figure: (figure.case, figure.world, figure.draws)
    ):
        table = Table(
            "Figure", "Measured", "±", "Target", "", title=f"{case}: {world}, {draws} draws", box=None
        )
        for figure in group:
            bounds = ((">=", figure.at_least), ("<=", figure.at_most))
            target = ", ".join(f"{sign} {bound:.3g}" for sign, bound in bounds if bound is not None)
            cells = figure.name, f"{figure.measured:.3g}", f"{figure.noise:.2g}", target, figure.verdict
            table.add_row(*cells, style=_STYLES[figure.verdict])
        Console().print(table, "")
    listed = [{**msgspec.structs.asdict(figure), "verdict": figure.verdict} for figure in figures]
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "figures.md").write_text(markdown.tables(figures))
    (folder / "figures.json").write_bytes(
        msgspec.json.format(msgspec.json.encode({**settings, "figures": listed}))
    )


if __name__ == "__main__":
    main()
