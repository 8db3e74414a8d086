"""python -m benchmarks.accuracy.estimands.cox: hazard ratios from totals, against lifelines on the pooled
rows.

There is no noise, and both take the same weights: the true ones, with the few that are too heavy lowered.
The gaps are in per cent. It needs `pip install lifelines`, which holds pandas back and so is in no extra.
"""

from itertools import product
from unittest.mock import patch

import click
import numpy as np
import pandas as pd
from lifelines import CoxPHFitter

from fedeffect.cohort.rows import Ending
from fedeffect.scoring.totals.censoring import Censoring
from fedeffect.scoring.totals.weighted import WeightedRows
from tests.scoring.worlds import EXACT, pooled, survival

WORLDS = {
    "80 events": {"count": 4000, "rate": 0.026},
    "800 events": {"count": 5000, "rate": 0.23},
    "8,000 events": {"count": 20_000, "rate": 0.8},
    "a falling hazard": {"count": 5000, "rate": 0.23, "shape": 0.5},
}


def gaps(rows):
    scores = Censoring.scores
    with patch.object(Censoring, "scores", lambda *given: (scores(*given)[0], None)):  # no fitted weights
        totals = pooled(rows, sites=20, limits=EXACT)
    given = WeightedRows.of(rows.block(0, rows.rows), rows.predict(rows), rows.estimand)
    (lived, ending), excluded = rows.others[0]
    parts = {
        "main": (rows.outcome, rows.ending, np.ones(rows.rows, bool)),
        "subgroup": (rows.outcome, rows.ending, rows.subgroups[0]),
        "secondary": (lived, ending, ~excluded),
    }
    for measure, (part, (time, ended, kept)) in zip(totals.plan.measures(), parts.items(), strict=True):
        table = {
            "time": time,
            "event": ended == Ending.EVENT,
            "treated": rows.treated,
            "weight": given.evened(measure.heaviest).limited(measure.clip_bound).weights,
        }
        fit = CoxPHFitter().fit(pd.DataFrame(table)[kept], "time", "event", weights_col="weight", robust=True)
        found = totals.course(measure).hazard_ratio()
        yield {
            "part": part,
            "hazard ratio": np.exp(found.estimate - fit.params_.iloc[0]) - 1,
            "standard error": found.standard_error / fit.standard_errors_.iloc[0] - 1,
        }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--draws", default=3, help="For each estimand.")
@click.option("--first-seed", default=0)
def main(draws, first_seed):
    lines = []
    for name, estimand, draw in product(WORLDS, ("ate", "att", "overlap"), range(draws)):
        rows, _ = survival(
            np.random.default_rng(first_seed + draw), estimand=estimand, others=1, **WORLDS[name]
        )
        lines += [line | {"world": name} for line in gaps(rows)]
    table = 100 * pd.DataFrame(lines).set_index(["world", "part"]).abs()
    click.echo(table.groupby(["world", "part"], sort=False).agg(["median", "max"]).round(2).to_string())


if __name__ == "__main__":
    main()
