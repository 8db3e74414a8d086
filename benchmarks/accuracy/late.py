"""What a site costs the figures by answering only Score, and how often that calls for a new plan.

\b
python -m benchmarks.accuracy.late outside --draws 12 --share 0.15 --share 0.5

WORLD is one of `benchmarks.accuracy.omop`, or `meridian`, or `own-habits`. The late site is the one nearest
to each share, or for over a half, all but the one nearest to the rest.
No plan is discarded here. `move` is from the whole plan's figure, and `bias` from the truth,
both in the whole plan's standard errors. They are means over the outcomes and subgroups.
"""

import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import numpy as np
import pandas as pd
from scipy.special import expit

from benchmarks.accuracy.omop.worlds import drawn
from fedeffect.combining.totals.misfit import misfits
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.worlds.networks import synthetic


def own_habits(seed, share, rows=40_000):
    """The drug does nothing. One site treats by a rule and a ward of its own, which also cause bleeds."""
    tables = {}
    for site, size in {"late": share, **dict.fromkeys("abcd", (1 - share) / 4)}.items():
        random = np.random.default_rng([seed, len(tables)])
        age, lab, weight = random.normal(size=(3, round(size * rows)))
        ward = random.random(len(age)) < (0.3 if site == "late" else 0.003)
        frail = (age > 0.3) & (lab > 0.3)
        risk = 0.5 * age + 0.3 * weight
        treated = random.random(len(age)) < expit(risk + (site == "late") * 1.2 * (frail + 1.0 * ward) - 0.3)
        outcomes = {
            "died": expit(risk - 1.5),
            "bleed": expit(0.3 * age + frail + 0.5 * ward - 2),
            "fall": expit(risk + 0.5 * frail - 2),
        }
        columns = {name: random.random(len(age)) < chance for name, chance in outcomes.items()}
        columns |= {"age": age, "lab": lab, "weight": weight, "ward": ward, "treated": treated}
        tables[site] = MemoryTable.of({name: 1.0 * values for name, values in columns.items()})
    study = {"treatment": "treated", "outcome": "died", "outcome_type": "binary"}
    study |= {"covariates": ["age", "lab", "weight", "ward"], "secondary_outcomes": ["bleed", "fall"]}
    return parse_study(study).question(), tables, dict.fromkeys(outcomes, 0.0)


def world_of(name, seed, share, on_treatment, folder):
    if name == "own-habits":
        return own_habits(seed, share)
    if name == "meridian":
        study, tables, truth = synthetic(name, 0.007, seed)
        subgroups = {group: sums.effect for group, sums in truth.subgroups.items()}
        return study.question(), tables, {study.outcome: truth.effect, **subgroups}
    draw = drawn(name, seed, on_treatment, folder)
    return draw.question, draw.cohorts, {outcome: each["difference"] for outcome, each in draw.truth.items()}


def figures_of(question, estimate):
    further = {name: each.effect for name, each in (estimate.secondary_outcomes or {}).items()}
    return {question.outcome: estimate.effect, **further, **estimate.subgroups}


def one_draw(name, shares, on_treatment, seed):
    lines, whole = [], None
    with TemporaryDirectory() as folder:
        for share in shares:
            question, tables, truth = world_of(name, seed, share, on_treatment, Path(folder))
            if whole is None or name == "own-habits":
                whole = figures_of(question, run_study(question, tables).estimate)
            rows = sum(table.rows for table in tables.values())
            sizes = {site: table.rows / rows for site, table in tables.items()}
            nearest = min(tables, key=lambda site: abs(sizes[site] - min(share, 1 - share)))
            late = (
                ["late"] if "late" in tables else [nearest] if share <= 0.5 else [*tables.keys() - {nearest}]
            )
            done = run_study(question, tables, late=late)
            totals = totals_of(done.request, done.summaries, done.opening)
            found = " ".join(misfits(done.request, done.summaries, totals, done.estimate, late))
            for figure, own in figures_of(question, done.estimate).items():
                if own and own.estimate is not None and (usual := whole[figure]) and figure in truth:
                    error = min(usual.high - usual.estimate, usual.estimate - usual.low) / 1.96
                    line = {"late": share, "seed": seed, "misfits": found, "share": sum(map(sizes.get, late))}
                    line["move"] = (own.estimate - usual.estimate) / error
                    line["width"] = (own.high - own.low) / (usual.high - usual.low)
                    for prefix, each in (("", own), ("whole ", usual)):
                        line[f"{prefix}bias"] = (each.estimate - truth[figure]) / error
                        line[f"{prefix}covers"] = each.low <= truth[figure] <= each.high
                    lines.append(line)
    return lines


@click.command(help=__doc__)
@click.argument("world")
@click.option("--draws", default=12)
@click.option("--first", default=0, help="The first seed.")
@click.option("--share", "shares", type=float, multiple=True, default=[0.15, 0.45])
@click.option("--on-treatment", is_flag=True)
def main(world, draws, first, shares, on_treatment):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        found = pool.map(partial(one_draw, world, shares, on_treatment), range(first, first + draws))
        lines = pd.DataFrame([line for each in found for line in each])
    by_draw = lines.groupby(["late", "seed", "misfits"]).mean().reset_index()
    table = by_draw.drop(columns=["seed", "misfits"]).groupby("late").mean()
    table.insert(2, "give or take", by_draw.groupby("late").move.sem())
    print(table.round(3).to_string(), by_draw.groupby("late").misfits.value_counts().to_string(), sep="\n")


if __name__ == "__main__":
    main()
