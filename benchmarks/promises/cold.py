"""Runs again, each alone in a new network, the studies that had every site in every round."""

import gzip
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
from msgspec.structs import replace

from benchmarks.promises.clean import secret_of
from benchmarks.promises.estimates import Version, versions
from benchmarks.promises.questions import questions
from benchmarks.promises.record import FILE, Cold, Content, Record, read_lines
from fedeffect import synth
from fedeffect.site.access.policy import open_policy, write_policy
from fedeffect.site.home import SiteHome

AT_ONCE = 3
_POLICY = "policy.toml"


def cold_runs_agree(record: Record) -> Iterator[str]:
    """Twins in one network share its sites' caches, so they could be wrong together."""
    for version in _whole(record):
        cold = record.cold.get((version.posed.question, version.posed.seed))
        if cold and version.seen.unsealed in ((), cold.unsealed) and cold.digest != version.seen.digest:
            unlike = {site.site for site in {*version.content.sites} ^ {*cold.content.sites}}
            yield f"{version} differs from the same study in a new network, at the sites {sorted(unlike)}"


def _whole(record: Record) -> list[Version]:
    return [version for version in versions(record).values() if version.is_whole and not version.posed.probe]


def add_estimates(world: synth.World, folder: Path) -> None:
    record = Record.of(read_lines(folder))
    posed, replicas = (
        {(each.posed.question, each.posed.seed) for each in _whole(record)},
        len(record.began.coordinators),
    )
    with TemporaryDirectory(dir=folder) as scratch, ThreadPoolExecutor(AT_ONCE) as pool:
        synth.write(world, sites := Path(scratch, "sites"))
        policy = open_policy()
        write_policy(
            sites.with_name(_POLICY), replace(policy, release=replace(policy.release, site_secret=True))
        )
        lines = [*pool.map(lambda each: _run(world, sites, replicas, *each), sorted(posed))]
    with gzip.open(folder / FILE, "ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(lines))


def _run(world: synth.World, sites: Path, replicas: int, question: int, seed: int) -> Cold:
    study = sites.with_name(f"{question}-{seed}.toml")
    study.write_bytes(msgspec.toml.encode(questions(world)[question].document() | {"seed": seed}))
    home, program = study.with_suffix(""), [sys.executable, "-m", "fedeffect"]
    for site in world.sites:
        secret_file = SiteHome(home / "nodes" / "sites" / site.name).secret_file
        secret_file.parent.mkdir(parents=True)
        secret_file.write_bytes(secret_of(site.name))
    up = ["up", "--sites", sites, "--replicas", str(replicas), "--policy", sites.with_name(_POLICY)]
    with subprocess.Popen([*program, *up, "--home", home], stdout=subprocess.PIPE, text=True) as network:
        try:
            assert "ready" in map(str.strip, network.stdout)
            submit = [*program, "submit", study, "--home", home, "--wait", "--json"]
            result = msgspec.json.decode(subprocess.check_output(submit))
        finally:
            network.terminate()
    content = msgspec.convert(result | {"id": "cold"}, Content)
    return Cold(
        question=question,
        seed=seed,
        digest=result["digest"],
        content=content,
        unsealed=tuple(result.get("unsealed", ())),
    )
