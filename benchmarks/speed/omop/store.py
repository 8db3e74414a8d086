"""Loads one hospital's tables, surveys them, and compiles cohorts in turn, with no node or network.

It gives the cost of each step, and each cohort's version, which no change of speed may alter.
"""

import resource
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import click

from benchmarks.speed.omop import world
from fedeffect.data.omop import compiler, loader, opening, survey
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.site.access.policy import Resources
from fedeffect.site.omop.cohorts import allowance
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from fedeffect.support import heap
from fedeffect.synth import omop

QUESTIONS = {
    "80 outcomes": omop.Question(secondary_outcomes=omop.OUTCOMES[1:]),
    "the same outcomes, other drugs": omop.Question(
        "golfoxib", "hotelofen", secondary_outcomes=omop.OUTCOMES[1:]
    ),
    "on treatment": omop.Question(on_treatment=True),
    "admissions": omop.Question("indiaparin", "untreated", horizon=90),
}


@contextmanager
def timed(step):
    began, spent = time.monotonic(), time.process_time()
    yield
    cost = f"{time.monotonic() - began:6.2f} s {time.process_time() - spent:6.2f} core-s"
    print(f"{cost} {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10:5} MiB  {step}", flush=True)
    heap.give_back()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("work", type=Path)
@click.option("--patients", default=1_000_000)
@click.option("--share", default=0.25, help="Of patients, who are treated. A quarter of them are studied.")
@click.option("--cores", default=4)
@click.option("--memory-mb", default=2048)
@click.option("--seed", default=0)
@click.option("--tables", type=Path, help="A folder of the same tables, saved in another way.")
def main(work, patients, share, cores, memory_mb, seed, tables):
    if tables is None:
        network = omop.make_network([patients], seed, share=share, events=280)
        world.write(network, network.sites, sites := work / f"one-{patients}-{share}-{seed}")
        tables = sites / network.sites[0].name
    source, allowed = Source(path=str(tables)), allowance(Resources(cores=cores, memory_mb=memory_mb))
    heap.keep_between_blocks()
    with tempfile.TemporaryDirectory(dir=work) as scratch:
        (folder := Path(scratch, "store")).mkdir()
        with timed("loading"):
            store, _ = loader.load(source, folder, allowed)
        print(f"The store takes {sum(file.stat().st_size for file in folder.iterdir()) / 1e9:.2f} GB.")
        with timed("the survey"), opening.opened(store, allowed, Path(scratch, "spill")) as opened:
            survey.survey(*opened, Access())
        for name, question in QUESTIONS.items():
            design = design_of(parse_study(question.document()))
            with tempfile.TemporaryDirectory(dir=scratch) as made:
                with timed(name):
                    compiler.compile_cohort(source, design, Access(), allowed, Path(made), store=store)
                cohort = StoredCohort(Path(made))
                print(f"{cohort.rows:,} patients, version {cohort.version[:12]}")


if __name__ == "__main__":
    main()
