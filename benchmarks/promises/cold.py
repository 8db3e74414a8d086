"""Runs a record's strict studies again, each alone in a new network, and adds their digests to it."""

import gzip
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from benchmarks.promises.estimates import versions
from benchmarks.promises.record import FILE, Cold, Record, read_lines
from benchmarks.promises.workload import questions
from fedeffect import synth


def add_digests(world: synth.World, folder: Path) -> None:
    posed = [version.posed for version in versions(Record.of(read_lines(folder))).values()]
    strict = {(each.question, each.seed) for each in posed if each.coverage is None and not each.probe}
    with TemporaryDirectory(dir=folder) as scratch, gzip.open(folder / FILE, "ab") as file:
        sites, study = Path(scratch, "sites"), Path(scratch, "study.toml")
        synth.write(world, sites)
        for question, seed in sorted(strict):
            study.write_bytes(msgspec.toml.encode(questions(world)[question].document() | {"seed": seed}))
            command = [sys.executable, "-m", "fedeffect", "run", str(study), "--sites", str(sites), "--json"]
            result = msgspec.json.decode(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
            file.write(
                msgspec.json.encode(Cold(question=question, seed=seed, digest=result["digest"])) + b"\n"
            )
