"""Runs a record's strict studies again, each alone in a new network, and compares their estimates."""

import gzip
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from benchmarks.promises.estimates import versions
from benchmarks.promises.record import FILE, Cold, Content, Record, read_lines
from benchmarks.promises.workload import questions
from fedeffect import synth

AT_ONCE = 3


def cold_runs_agree(record: Record) -> Iterator[str]:
    """Twins in one network share its sites' caches, so they could be wrong together.

    A site may withhold a subgroup because of an earlier study. Then only that site's summary may differ.
    """
    for version in versions(record).values():
        posed, warm = version.posed, version.content
        cold = record.cold.get((posed.question, posed.seed))
        if cold is None or posed.coverage or posed.probe or cold.digest == version.seen.digest:
            continue
        wary = {site for _, site in _withheld(warm) - _withheld(cold.content)}
        unlike = {site.site for site in {*warm.sites} ^ {*cold.content.sites}}
        if (
            not wary
            or unlike - wary
            or (warm.round, warm.effect) != (cold.content.round, cold.content.effect)
        ):
            yield f"{version} differs from the same study in a new network, at the sites {sorted(unlike)}"


def _withheld(content: Content) -> set[tuple[str, str]]:
    return {(group, site) for group, entry in content.subgroups.items() for site in entry.omitted}


def add_estimates(world: synth.World, folder: Path) -> None:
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
    content = msgspec.convert(result | {"id": "cold"}, Content)
    return Cold(question=question, seed=seed, digest=result["digest"], content=content)
