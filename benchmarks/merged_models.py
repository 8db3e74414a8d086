"""The merged models of a large site against its folds' models, on the same rows and against the truth.

    python benchmarks/merged_models.py [--seed 0] WORLD...

The network and the figures are those of model_bias.py, but its first hospital has rows beyond those fitted.
"""

import tempfile
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import click
import model_bias  # type: ignore[import-not-found]
import numpy as np
import threadpoolctl

from fedeffect import synth
from fedeffect.cohort.flat.encoded import encoded_cohort
from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.site import correction
from fedeffect.messages.learner.plan import FIT_ROWS
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site import answers
from fedeffect.study.parse import parse_study

ROWS = 1_200_000


def compared(name: str, seed: int, folder: Path) -> str:
    study = replace(synth.make_world(name, 1, seed).study, cohort=(), subgroups={}, modifiers=())
    with patch.object(model_bias, "SIZES", sizes := (ROWS, *model_bias.SIZES[1:])):
        tables = {f"site_{place}": model_bias.hospital(name, seed, place) for place in range(len(sizes))}
    step = first_step(parse_study(study.document()).question())
    while not step.final:
        drafts = {
            site: answers.answer(step.request, site, tables[site], Limits(), Workspace(folder / site))
            for site in step.asked or tables
        }
        step = next_step(step, {site: draft.summary for site, draft in drafts.items()})
    header, table = header_of(step.request), tables["site_0"]
    with encoded_cohort(header, table, Limits(), Workspace(folder / "site_0")) as cohort:
        predictor, rows = correction.correct(step.request, cohort), cohort.read(FIT_ROWS, cohort.rows)
    assert predictor.merged
    assert header.encoding
    true, *arms = (table.read(f"true_{truth}", FIT_ROWS, table.rows) for truth in model_bias.TRUTHS)
    arms_truth, found = (np.array(arms) - header.encoding.outcome.centre) / header.encoding.outcome.scale, []
    for version in (replace(predictor, merged=()), predictor):
        means = version.means(version.packed(FIT_ROWS, rows.codes, rows.lots))
        fitted, missed = means["treatment"], arms_truth - means["outcome"]
        residual = rows.labels[1] - np.where(rows.treated, *means["outcome"][::-1])
        error = np.std(residual / (true - ~rows.treated)) / np.sqrt(60e6)
        variance = np.var(np.diff(means["outcome"], axis=0)[0] + residual / (fitted - ~rows.treated))
        left = np.mean((true - fitted) * (missed[1] / fitted + missed[0] / (1 - fitted)))
        found.append([left / error, np.std(true - fitted), np.std(missed), variance])
    *figures, variances = np.transpose(found)
    bias, chance, outcome = (" ".join(f"{x:5.2f}" for x in row) for row in figures * np.c_[[1, 100, 100]])
    terms = f"{len(predictor.fmap):4} {len(predictor.merged[-1][1].fmap):4}"
    errors = f"bias {bias} | propensity, % {chance} | outcome, % {outcome}"
    return f"{name:14} terms {terms} | {errors} | variance x {variances[1] / variances[0]:.4f}"


@click.command(help=__doc__)
@click.argument("worlds", nargs=-1)
@click.option("--seed", default=0)
def main(worlds: tuple[str, ...], seed: int) -> None:
    threadpoolctl.threadpool_limits(1)
    for name in worlds:
        with tempfile.TemporaryDirectory() as folder:
            print(compared(name, seed, Path(folder)), flush=True)


if __name__ == "__main__":
    main()
