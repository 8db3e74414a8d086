"""The bias that the fitted models leave at large sites, measured against the true ones and so without noise.

    python benchmarks/model_bias.py [--seed 0] WORLD...

Eight hospitals of a world go through the rounds before Score, and four of them then fit and predict. The bias
is in the standard errors of a study of 60M rows, before any allowance.
To measure release 0.2.0, use this file as of commit b7d131e.
"""

import tempfile
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import patch

import click
import numpy as np
import threadpoolctl
from fedeffect.learner.site.predictor import Predictor

from fedeffect import synth
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.message import Message
from fedeffect.learner.site import correction
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

SIZES = (800_000, 800_000, 600_000, 500_000, 400_000, 400_000, 150_000, 25_000)
JUDGED, JUDGED_ROWS = (0, 1, 6, 7), 200_000
TRUTHS = ("propensity", "control", "treated")


def hospital(name: str, seed: int, place: int) -> MemoryTable:
    site = f"hospital_{place % len(synth.make_world(name, 1, seed).sites) + 1:02}"
    world = synth.make_world(name, SIZES[place] / synth.make_world(name, 1, seed).site(site).rows, seed)
    drawn = synth.sample(world, site)
    columns = {column: drawn.table[column].to_numpy() for column in world.columns}
    return MemoryTable.of(columns | {f"true_{truth}": getattr(drawn.rows, truth) for truth in TRUTHS})


def judged(request: Message, table: MemoryTable, workspace: Workspace) -> tuple[float, ...]:
    """Core-seconds, terms, the bias, and the errors in the propensity and the standardised outcome."""
    header, correct, seen = header_of(request), correction.correct, []
    assert header.encoding

    def watched(models: Message, cohort: Any) -> Predictor:
        began = time.process_time()
        predictor = correct(models, cohort)
        seen.append((predictor, time.process_time() - began, cohort.read(0, min(cohort.rows, JUDGED_ROWS))))
        return predictor

    with patch.object(correction, "correct", watched):
        answers.answer(request, "site", table, Limits(), workspace)
    predictor, seconds, rows = seen[0]
    means, outcome = predictor.predict(rows).means, header.encoding.outcome
    chance, *arms = (np.asarray(table.read(f"true_{truth}", 0, len(rows.lots))) for truth in TRUTHS)
    fitted, errors = means["treatment"], (np.array(arms) - outcome.centre) / outcome.scale - means["outcome"]
    bias = np.mean((chance - fitted) * (errors[1] / fitted + errors[0] / (1 - fitted)))
    residual = rows.labels[1] - np.where(rows.treated, *means["outcome"][::-1])
    error = np.std(residual / (chance - ~rows.treated)) / np.sqrt(60e6)
    return seconds, len(predictor.fmap), bias / error, np.std(chance - fitted), np.std(errors)


@click.command(help=__doc__)
@click.argument("worlds", nargs=-1)
@click.option("--seed", default=0)
def main(worlds: tuple[str, ...], seed: int) -> None:
    threadpoolctl.threadpool_limits(1)
    for name in worlds:
        study = replace(synth.make_world(name, 1, seed).study, cohort=(), subgroups={}, modifiers=())
        tables = {f"site_{place}": hospital(name, seed, place) for place in range(len(SIZES))}
        step, spent = first_step(parse_study(study.document()).question()), defaultdict(list)
        with tempfile.TemporaryDirectory() as folder:
            spaces = {site: Workspace(Path(folder, site)) for site in tables}
            while not step.final:
                summaries, task = {}, step.request.meta.get("nuisance", {}).get("task", "profile")
                for site in step.asked or tables:
                    began = time.process_time()
                    summaries[site] = answers.answer(step.request, site, tables[site], Limits(), spaces[site])
                    spent[task].append(time.process_time() - began)
                step = next_step(step, {site: each.summary for site, each in summaries.items()})
            found = np.array(
                [judged(step.request, tables[f"site_{at}"], spaces[f"site_{at}"]) for at in JUDGED]
            )
        rounds = " ".join(f"{task} {np.mean(each):.2f}" for task, each in spent.items() if task != "profile")
        fits, terms, *figures = found.T
        bias, chance, outcome = (" ".join(f"{x:6.2f}" for x in row) for row in figures * np.c_[[1, 100, 100]])
        print(
            f"{name:14} bias {bias} | propensity, % {chance} | outcome, % {outcome} | {terms[0]:.0f} terms",
            end="",
        )
        print(f" | {rounds} fit {' '.join(f'{x:.2f}' for x in fits)}", flush=True)


if __name__ == "__main__":
    main()
