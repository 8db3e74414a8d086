"""python -m benchmarks.accuracy.stages WORLD STAGE...: one study as it is, and again without each stage.

Errors are in the oracle's standard errors, and widths are over the oracle's. journal/optional-stages.md has
the figures.
"""

import json
import tempfile
import time
from contextlib import nullcontext
from functools import reduce
from operator import or_
from pathlib import Path
from unittest.mock import patch

import click

from benchmarks.accuracy import product
from benchmarks.accuracy.trial import WORLDS, Trial
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study

WITHOUT = {
    "network": ("planning.neural_averaging.start", lambda *_: None),
    "proposals": ("planning.sizing._searching_sites", lambda *_: ()),
    "directions": ("search.grow.discover", lambda *_: []),
    "refining": ("search.grow.refine", lambda state, _: state),
    "points-scores": ("search.grow.with_score", lambda state, *_: (state, {})),
    "cuts": ("search.offers.sharpen", lambda state, _: (state, [])),
    "own-terms": ("site.site_fit.terms_beyond", lambda *_: ()),
}
"""For each stage of the learner, the function that begins it, and one that skips it."""


@click.command()
@click.argument("name", type=click.Choice(list(WORLDS)), metavar="WORLD")
@click.argument("stages", nargs=-1, type=click.Choice(list(WITHOUT)))
@click.option("--scale", default=1.0, help="Multiplies rows.")
@click.option("--seed", default=0)
def main(name: str, stages: tuple[str, ...], scale: float, seed: int) -> None:
    trial = Trial(name, scale, seed)
    sites = [site.name for site in trial.world.sites]
    question = parse_study(trial.world.study.document()).question()
    with tempfile.TemporaryDirectory() as scratch:
        tables, truths = zip(*(product.on_disk(trial, Path(scratch), site) for site in sites), strict=True)
        truth = reduce(or_, truths)
        for stage in (None, *stages):
            began = time.process_time()
            with (
                patch(f"fedeffect.learner.{WITHOUT[stage][0]}", WITHOUT[stage][1]) if stage else nullcontext()
            ):
                run = run_study(question, dict(zip(sites, tables, strict=True)))
            scored = product.score(trial.world, run, truth, 0).headline
            figures = {
                "error": round(scored.error / scored.oracle_error, 2),
                "width": round(scored.width, 2),
                "covers": scored.covers,
                "core_s": round(time.process_time() - began),
            }
            print(json.dumps({"world": name, "seed": seed, "without": stage} | figures), flush=True)


if __name__ == "__main__":
    main()
