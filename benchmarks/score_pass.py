"""What the pass over all rows costs in the Score round, apart from the fits before it.

    python benchmarks/score_pass.py TABLES KEPT [--case whole] [--rows 8000000] [--threads 1 --threads 2]

TABLES and KEPT are those of site_rounds.py. To time release 0.2.0, use this file as of commit b7d131e. On one
thread it also gives the core-seconds of each step. FEDEFFECT_KERNELS chooses the instruction set.
"""

import shutil
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import threadpoolctl
from fedeffect.learner.site.predictor import Predictor
from fedeffect.scoring.score.fourier_sums import FourierAccumulator
from fedeffect.scoring.score.row_sums import RowSums
from site_rounds import CASES, Bench, answer, cpu_seconds, warm  # type: ignore[import-not-found]

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.workspace import Workspace
from fedeffect.scoring.score import scoring
from fedeffect.site.tasks import memory

STEPS = {
    "read": (EncodedCohort, "block"),
    "predict": (Predictor, "packed"),
    "rows": (RowSums, "__call__"),
    "fourier": (FourierAccumulator, "add"),
}


def watch(step: str, owner: type, name: str, used: Counter[str]) -> None:
    function = getattr(owner, name)

    def timed(*arguments: Any) -> Any:
        began, result = time.thread_time(), function(*arguments)
        used[step] += time.thread_time() - began  # type: ignore[assignment]
        return result

    setattr(owner, name, timed)


def reporting(add_up: Callable[[Any], Any], used: Counter[str]) -> Callable[[Any], Any]:
    """The pass is the one call that adds up the blocks' sums."""

    def timed(blocks: Any) -> Any:
        used.clear()
        began, before, sums = time.monotonic(), cpu_seconds(), add_up(blocks)
        steps = "  ".join(f"{step} {seconds:.3f}" for step, seconds in used.items())
        print(
            f"pass {cpu_seconds() - before:.3f} core-s {time.monotonic() - began:.3f} s  {steps}", flush=True
        )
        return sums

    return timed


@click.command(help=__doc__)
@click.argument("tables", type=Path)
@click.argument("kept", type=Path)
@click.option("--case", type=click.Choice(list(CASES)), default="whole")
@click.option("--rows", default=8_000_000)
@click.option("--threads", "counts", type=int, multiple=True, default=[1])
def main(tables: Path, kept: Path, case: str, rows: int, counts: tuple[int, ...]) -> None:
    threadpoolctl.threadpool_limits(1)
    memory.keep_between_blocks()
    bench, used = Bench(tables, kept), Counter[str]()
    request, table = bench.requests(case)[-1], bench.hospital(CASES[case].world, rows)
    with tempfile.TemporaryDirectory() as common:
        warm(CASES[case], table, Path(common))
        for step, (owner, name) in STEPS.items():
            watch(step, owner, name, used)
        scoring.add_up = reporting(scoring.add_up, used)  # type: ignore[attr-defined, assignment]
        standing = set(Path(common).rglob("*"))
        for threads in counts:
            with tempfile.TemporaryDirectory() as work:
                print(f"{case}, {threads} thread(s): ", end="")
                answer(request, table, Workspace(Path(work), threads, table_cache=Path(common)))
            for kept_by_study in set(Path(common).glob("*")) - standing:  # such as its predictions
                shutil.rmtree(kept_by_study) if kept_by_study.is_dir() else kept_by_study.unlink()


if __name__ == "__main__":
    main()
