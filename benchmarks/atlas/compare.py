"""Compares fedeffect's episodes with OHDSI's, for a folder of ATLAS cohort definitions. See README.md."""

import argparse
import json
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.atlas.tables import Hospital
from fedeffect.data.omop.listing import listed_episodes
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.opening import opened
from fedeffect.data.sources.source import Source
from fedeffect.study.errors import StudyError
from fedeffect.study.omop.exports import read_export


def run(work: Path, seed: int, definition: Path) -> str | None:
    """Gives the cause of a refusal."""
    try:
        cohort = read_export(definition).cohort
    except StudyError as error:
        return str(error).rpartition("translated. ")[2]
    tables = work / definition.stem / "tables"
    if not tables.exists():
        Hospital(json.loads(definition.read_text(errors="replace")), f"{seed} {definition.stem}").write(
            tables
        )
    with (
        tempfile.TemporaryDirectory() as scratch,
        opened(Source(path=str(tables)), Allowance(threads=1), Path(scratch) / "spill") as (engine, loaded),
        (tables.parent / "fedeffect.csv").open("w") as out,
    ):
        for batch in listed_episodes(engine, loaded, cohort):
            dates = (np.datetime_as_string(batch[day].astype("datetime64[D]")) for day in ("day", "last_day"))
            out.writelines(map("{},{},{}\n".format, batch["person"], *dates))
    return None


def judge(work: Path) -> None:
    for reference in ("circepy", "circe"):
        verdicts, sizes = Counter(), []
        for folder in sorted(work.iterdir()):
            if not (theirs := folder / f"{reference}.csv").exists():
                verdicts["no reference"] += 1
                continue
            ours, expected = ((each.read_text().splitlines()) for each in (folder / "fedeffect.csv", theirs))
            verdicts["different" if ours != expected else "same" if ours else "both empty"] += 1
            sizes.append(len(expected))
            if ours != expected:
                print(reference, folder.name, len(ours), len(expected), sorted({*ours} ^ {*expected})[:3])
        print(reference, dict(verdicts), "median episodes:", np.median(sizes or [0]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["run", "judge"])
    parser.add_argument("library", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    given = parser.parse_args()
    if given.step == "judge":
        judge(given.work)
        return
    definitions = sorted(given.library.glob("*.json"))
    with ProcessPoolExecutor(given.jobs) as pool:
        causes = Counter(pool.map(partial(run, given.work, given.seed), definitions))
    print(f"{causes.pop(None, 0)} of {len(definitions)} were translated.")
    for cause, count in causes.most_common():
        print(count, cause)


if __name__ == "__main__":
    main()
