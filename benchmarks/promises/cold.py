"""Runs again, each alone in a new network, the studies that had every site in every round."""

import gzip
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from benchmarks.promises.estimates import Version, versions
from benchmarks.promises.questions import questions
from benchmarks.promises.record import FILE, Cold, Content, Record, read_lines
from fedeffect import synth

AT_ONCE = 3


def cold_runs_agree(record: Record) -> Iterator[str]:
    """Twins in one network share its sites' caches, so they could be wrong together."""
    for version in _whole(record):
        cold = record.cold.get((version.posed.question, version.posed.seed))
        if cold and cold.digest != version.seen.digest:
            unlike = {site.site for site in {*version.content.sites} ^ {*cold.content.sites}}
            yield f"{version} differs from the same study in a new network, at the sites {sorted(unlike)}"


def _whole(record: Record) -> list[Version]:
    return [version for version in versions(record).values() if version.is_whole and not version.posed.probe]


def add_estimates(world: synth.World, folder: Path) -> None:
    posed = {(each.posed.question, each.posed.seed) for each in _whole(Record.of(read_lines(folder)))}
    with TemporaryDirectory(dir=folder) as scratch, ThreadPoolExecutor(AT_ONCE) as pool:
        synth.write(world, sites := Path(scratch, "sites"))
        lines = [*pool.map(lambda each: _run(world, sites, *each), sorted(posed))]
    with gzip.open(folder / FILE, "ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(lines))


def _run(world: synth.World, sites: Path, question: int, seed: int) -> Cold:
    study = sites.with_name(f"{question}-{seed}.toml")
    study.write_bytes(msgspec.toml.encode(questions(world)[question].document() | {"seed": seed}))
    command = [sys.executable, "-m", "fedeffect", "run", str(study), "--sites", str(sites), "--json"]
    result = msgspec.json.decode(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    content = msgspec.convert(result | {"id": "cold"}, Content)
    return Cold(question=question, seed=seed, digest=result["digest"], content=content)
