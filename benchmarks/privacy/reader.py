"""How often a reader of two studies' bundles, one patient apart, is right about her. A coin gets 50%.

    python -m benchmarks.privacy.reader sums | request [--draws N] [--seed N] [--unsealed]

He knows the rest of her record, and exactly how she moves every sum, but not the other patients' records.
He weights each sum by that move over its variance between studies. The variance comes from running the study
many times under another wording of its cohort, so it has both the noise and the refitting of the models.
"""

from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np
from scipy.special import ndtr

from benchmarks.privacy.wards import (
    BINARY,
    DETAILED,
    HORIZON,
    SURVIVAL,
    Columns,
    network,
    pool,
    run,
    table_of,
)
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import OUTCOME
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score import sealed
from fedeffect.messages.score.traits import traits_layout
from fedeffect.messages.sums import Total
from fedeffect.site import answers

SITE = "site0"
PATIENTS = 21
STUDIES = {
    "binary": BINARY,
    "survival": SURVIVAL,
    "binary, detailed": BINARY | DETAILED,
    "survival, detailed": SURVIVAL | DETAILED,
}
_BINNED = ("propensities", "equipoise", "tails", "unlikely")
"""She moves these by nudging others over a bin's edge, which only a reader of every record could foresee."""

main = click.Group(help=__doc__)
Sums = dict[str, Floats]


def _read(score: PooledScore, summary: Message, total: Total) -> Sums:
    """Every sum that she is in, centred alike in all studies."""
    layout = traits_layout(int(summary.arrays["rows"][0]), len(score.compared))
    traits = layout.read(summary.arrays["traits"], (), 0, 0)
    totals = {"": total, "traits ": traits}
    if own := score.own_plan(summary):
        totals["own "] = sealed.score_layout(own).read(summary.arrays["own"], (), 0, 0)
    outcome = score.plan.outcomes[0]
    found = {"arms": 1.0 * summary.arrays["arms"]}
    for whose, each in totals.items():
        found[whose + "counts"] = each.patients
        for name, values in each.sums.items():
            centre = {"means": outcome.mean, "rates": outcome.rate}.get(name.split()[0])
            if centre is not None:
                below = values[sealed.DENOMINATORS]
                found[whose + name] = np.append(below, values[sealed.NUMERATORS] + (centre - 0.2) * below)
            elif name not in _BINNED:
                found[whose + name] = values.ravel()
    return found


def _bundle(study: dict[str, Any], sizes: list[int], limits: Limits, seed: int, draw: int) -> Sums:
    done = run(study | {"cohort": f"n > -{draw + 1}"}, network(sizes, seed), limits)
    (total,) = (each for each in totals_of(done.request, done.summaries, done.opening) if SITE in each.sites)
    return _read(PooledScore.read(done.request), done.summaries[SITE], total)


def _exact(request: Message, columns: Columns) -> Sums:
    with TemporaryDirectory() as folder:
        draft = answers.answer(request, SITE, table_of(columns), Limits(mu=np.inf), Workspace(Path(folder)))
    score = PooledScore.read(request)
    return _read(score, draft.summary, score.layout.read(draft.sums, (), 0, 0))


def _changed(columns: Columns, fact: str, patient: int) -> Columns:
    if fact == "membership":
        return {name: np.delete(values, patient) for name, values in columns.items()}
    columns = {name: values.copy() for name, values in columns.items()}
    name = "event" if fact == "outcome" else "flag0"
    columns[name][patient] = 1 - columns[name][patient]
    if fact == "outcome":
        columns["days"][patient] = HORIZON / 2 if columns["event"][patient] else HORIZON + 1
    return columns


def _chance(move: Sums, bundles: list[Sums]) -> float:
    """Each half of the bundles is judged with variances from the other."""
    names = [name for name in move if all(np.shape(each.get(name)) == move[name].shape for each in bundles)]
    moved = np.concatenate([move[name] for name in names])
    drawn = np.array([np.concatenate([each[name] for name in names]) for each in bundles])
    marks = []
    for known, judged in (drawn[::2], drawn[1::2]), (drawn[1::2], drawn[::2]):
        weights = moved / np.maximum(known.var(axis=0), 1e-9)
        marks.append(np.var(judged @ weights, ddof=1) / (moved @ weights) ** 2)
    return float(ndtr(0.5 / np.sqrt(2 * np.mean(marks))))


@main.command()
@click.option("--draws", default=60)
@click.option("--rows", default=500, help="At each of two sites.")
@click.option("--seed", default=0, help="Of the patients.")
@click.option("--unsealed", is_flag=True)
def sums(draws: int, rows: int, seed: int, unsealed: bool) -> None:
    """From the totals and her site's own sums: the median patient, and in brackets the worst of 21."""
    sizes, limits = [rows, rows], Limits(seals=not unsealed)
    columns = network(sizes, seed)[SITE]
    for name, study in STUDIES.items():
        request = run(study | {"cohort": "n > -1"}, network(sizes, seed), limits).request
        usual = _exact(request, columns)
        with pool() as workers:
            bundles = list(workers.map(partial(_bundle, study, sizes, limits, seed), range(draws)))
        cells = []
        for fact in ("outcome", "flag", "membership"):
            changes = (_exact(request, _changed(columns, fact, patient)) for patient in range(PATIENTS))
            chances = [_chance({key: each[key] - usual[key] for key in usual}, bundles) for each in changes]
            cells.append(f"{fact} {np.median(chances):.0%} ({max(chances):.0%})")
        print(f"{name:20}", "; ".join(cells), flush=True)


def _request_of_one(draw: int) -> Floats:
    sites = network([500, 500], 0)
    sites[SITE]["event"][0] = draw % 2
    request = run(BINARY | {"outcome": "n >= 450 OR (event AND n = 0)", "seed": draw}, sites).request
    models = SharedModels.of(request)
    coefficients = models.coefficients[OUTCOME, : len(models.fixed)]
    return np.r_[PooledScore.read(request).plan.outcomes[0].mean, models.centres[OUTCOME], coefficients[1:]]


@main.command()
@click.option("--draws", default=600)
def request(draws: int) -> None:
    """The mu squared that the shared models and the plan tell of an outcome that is written for her."""
    with pool() as workers:
        drawn = np.array(list(workers.map(_request_of_one, range(draws))))
    gap = drawn[1::2].mean(axis=0) - drawn[::2].mean(axis=0)
    spread = (np.cov(drawn[1::2].T) + np.cov(drawn[::2].T)) / 2
    print(f"{gap @ np.linalg.solve(spread, gap) - 4 * len(gap) / draws:.2f}")


if __name__ == "__main__":
    main()
