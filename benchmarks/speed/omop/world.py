"""Forty uneven hospitals of 60M patients. Any machine can make any one's tables, or the truth, by itself."""

import os
import shutil
from collections import defaultdict
from collections.abc import Collection, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from benchmarks.speed.omop import brands
from fedeffect.synth import omop
from fedeffect.synth.omop.files import write_patients, write_vocabulary
from fedeffect.synth.omop.patients import CHUNK_PATIENTS, chunks
from fedeffect.synth.omop.truth import NO_SUMS, Sums, chunk_sums

LARGEST = 8_000_000
DECAY = 0.8671  # from each hospital's size to the next one's
SHARES = (0.075, 0.005, 0.17)
"""By indication. They give cohorts of about 850,000, 55,000 and 1.9M patients."""
PART_PATIENTS = 32 * CHUNK_PATIENTS


def network(scale: float, sites: int, seed: int) -> omop.Network:
    sizes = [max(round(scale * LARGEST * DECAY**rank), 100) for rank in range(sites)]
    return omop.make_network(sizes, seed, share=SHARES, events=280)


def dealt(world: omop.Network, machines: int) -> list[list[omop.Hospital]]:
    """Each hospital goes to the machine that has the fewest patients so far."""
    hands: list[list[omop.Hospital]] = [[] for _ in range(machines)]
    for site in world.sites:
        min(hands, key=lambda hand: sum(each.patients for each in hand)).append(site)
    return hands


def every_core() -> ProcessPoolExecutor:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    return ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn"))


def _parts(sites: Sequence[omop.Hospital]) -> list[tuple[omop.Hospital, range]]:
    return [
        (site, range(first, min(first + PART_PATIENTS, site.patients)))
        for site in sites
        for first in range(0, site.patients, PART_PATIENTS)
    ]


def write(
    world: omop.Network, sites: Sequence[omop.Hospital], folder: Path, is_branded: bool = False
) -> None:
    """A folder for each hospital that has none yet. Each of its tables is a folder of parts."""
    sites = [site for site in sites if not (folder / site.name).exists()]
    for site in sites:
        shutil.rmtree(_unfinished(folder, site), ignore_errors=True)
        _unfinished(folder, site).mkdir(parents=True)
        write_vocabulary(site, _unfinished(folder, site))
    with every_core() as pool:
        parts = [(world, site, people, _unfinished(folder, site)) for site, people in _parts(sites)]
        for written in [pool.submit(write_part, *part, is_branded) for part in parts]:
            written.result()
    for site in sites:
        _unfinished(folder, site).rename(folder / site.name)


def _unfinished(folder: Path, site: omop.Hospital) -> Path:
    return folder / f".{site.name}"


def write_part(
    world: omop.Network, site: omop.Hospital, people: range, folder: Path, is_branded: bool = False
) -> None:
    scratch = folder / f".from-{people.start}"
    scratch.mkdir()
    write_patients(world, site, scratch, people)
    for file in scratch.iterdir():
        if is_branded and file.stem.lower() == "drug_exposure":
            brands.rebrand(file)
        (folder / file.stem).mkdir(exist_ok=True)
        file.rename(folder / file.stem / f"part-{-(-people.start // PART_PATIENTS)}{file.suffix}")
    scratch.rmdir()


def with_one_truth(question: omop.Question) -> omop.Question:
    """A truth has every outcome and estimand, so many questions share it."""
    return replace(question, outcome=omop.OUTCOMES[0], secondary_outcomes=omop.OUTCOMES[1:], estimand="ate")


def truths(world: omop.Network, questions: Collection[omop.Question]) -> dict[omop.Question, omop.Truth]:
    """By `with_one_truth`."""
    distinct = list({*map(with_one_truth, questions)})
    sums: dict[omop.Question, dict[str, Sums]] = defaultdict(dict)
    parts = _parts(world.sites)
    with every_core() as pool:
        for (site, _), found in zip(parts, pool.map(partial(_sums, world, distinct), parts), strict=True):
            for question, part in zip(distinct, found, strict=True):
                sums[question][site.name] = sums[question].get(site.name, NO_SUMS) + part
    return {question: omop.Truth(question, sites) for question, sites in sums.items()}


def branded_truths(world: omop.Network, pairs: Collection[brands.Pair]) -> dict[brands.Pair, omop.Truth]:
    by_site: dict[str, Sums] = defaultdict(lambda: NO_SUMS)
    parts = _parts(world.sites)
    with every_core() as pool:
        for (site, _), found in zip(parts, pool.map(partial(brands.sums, world), parts), strict=True):
            by_site[site.name] += found
    return {pair: brands.truth(by_site, *pair) for pair in pairs}


def _sums(
    world: omop.Network, questions: Sequence[omop.Question], part: tuple[omop.Hospital, range]
) -> list[Sums]:
    sums = [NO_SUMS] * len(questions)
    for patients in chunks(world, *part):
        sums = [each + chunk_sums(patients, question) for each, question in zip(sums, questions, strict=True)]
    return sums
