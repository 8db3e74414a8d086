"""Runs a record's strict studies again, each alone in a new network, and adds their digests to it."""

import gzip
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from benchmarks.promises.estimates import versions
from benchmarks.promises.record import FILE, Cold, Record, read_lines
from benchmarks.promises.workload import questions
from fedeffect import synth

AT_ONCE = 3


def add_digests(world: synth.World, folder: Path) -> None:
    posed = [version.posed for version in versions(Record.of(read_lines(folder))).values()]
    strict = {(each.question, each.seed) for each in posed if each.coverage is None and not each.probe}
    with TemporaryDirectory(dir=folder) as scratch, ThreadPoolExecutor(AT_ONCE) as pool:
        synth.write(world, sites := Path(scratch, "sites"))
        lines = [*pool.map(lambda each: _run(world, sites, *each), sorted(strict))]
    with gzip.open(folder / FILE, "ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(lines))


def _run(world: synth.World, sites: Path, question: int, seed: int) -> Cold:
    study = sites.with_name(f"{question}-{seed}.toml")
    study.write_bytes(msgspec.toml.encode(questions(world)[question].document() | {"seed": seed}))
    command = [sys.executable, "-m", "fedeffect", "run", str(study), "--sites", str(sites), "--json"]
    result = msgspec.json.decode(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    return Cold(question=question, seed=seed, digest=result["digest"])
