"""`demo`: a study on synthetic hospitals, on real processes, beside the truth."""

import tempfile
from pathlib import Path

import click

from fedeffect.cli import options
from fedeffect.cli.local import run_once, stoppable
from fedeffect.cli.results import Truths, finish
from fedeffect.cli.synth import seed, write_omop, write_tables
from fedeffect.cli.terminal import note
from fedeffect.client.progress import Steps
from fedeffect.console.wording import CONTRIBUTED
from fedeffect.study.parse import parse_study
from fedeffect.synth import Truth, make_world, omop
from fedeffect.wire.shown import Shown


@click.command()
@click.argument("tables", type=click.Choice(["flat", "omop"]), default="flat")
@options.replicas
@seed
@click.option("--report", type=options.NEW_FILE, help="Also write the result page, as one HTML file.")
@options.full
@options.as_json
def demo(
    tables: str, replicas: int | None, seed: int, report: Path | None, full: bool, as_json: bool
) -> None:
    """Make a synthetic network, run a study on real processes, and print the estimate beside the truth.

    Each hospital has one flat table, or with `fedeffect demo omop`, a set of OMOP tables.

    It uses three coordinator replicas, unless --replicas says otherwise.
    """
    replicas = replicas or 3
    world = omop.SCENARIOS["omop"].network(seed=seed) if tables == "omop" else make_world("demo", seed=seed)
    coordinators = f"{replicas} coordinator replicas" if replicas > 1 else "one embedded coordinator"
    note(f"{len(world.sites)} synthetic hospitals and {coordinators}, each in a process of its own.")
    truth: Truth | omop.Truth
    with stoppable(), Steps() as steps, tempfile.TemporaryDirectory(prefix="fedeffect-") as folder:
        if isinstance(world, omop.Network):
            truth = write_omop(world, Path(folder), steps)
            study = parse_study(truth.question.document())
        else:
            truth = write_tables(world, Path(folder), steps)
            study = parse_study(world.study.document() | {"labels": {"outcome": "readmission"}})
        result = run_once(study, Path(folder), steps, replicas=replicas, report=report)
    finish(result, as_json, _truths(truth, result) if result.has_estimate else None, full=full)
    name = "omop" if tables == "omop" else "demo"
    note(f"\nNext: `fedeffect synth {name} --out {name}` writes these tables and their study file.")


def _truths(truth: Truth | omop.Truth, result: Shown) -> Truths:
    """The estimate is for the patients of the sites that contributed, so the truth is too."""
    truth = truth.over([site.site for site in result.estimate.sites if site.status in CONTRIBUTED])
    if isinstance(truth, omop.Truth):
        return Truths(
            truth.effect().difference,
            {name: effect.difference for name, effect in truth.by_subgroup().items()},
        )
    return Truths(
        truth.effect,
        {name: sums.effect for name, sums in truth.subgroups.items() if sums.rows},
    )
