"""python -m benchmarks.accuracy.designs.matchit: matching without noise, beside R's MatchIt and coxph.

Both get the same score and the same order. It needs `Rscript` on the PATH, with those two packages.
"""

import io
import math
import subprocess
from unittest.mock import patch

import click
import numpy as np
import pandas as pd

from benchmarks.accuracy.designs import matching
from fedeffect.designs.matching import sets
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study

_MATCH = """
rows <- read.csv(file("stdin"))
rows$weight <- 0
for (site in unique(rows$site)) {
  at <- which(rows$site == site)
  found <- suppressWarnings(MatchIt::matchit(
    treated ~ 1, rows[at, ], distance = rows$score[at], m.order = "data", ratio = rows$ratio[1],
    caliper = rows$caliper[1], std.caliper = FALSE, normalize = FALSE))
  rows$weight[at] <- found$weights
}
fit <- survival::coxph(survival::Surv(days, died) ~ treated, rows[rows$weight > 0, ], weights = weight)
write.csv(data.frame(weight = rows$weight, hazard_ratio = exp(unname(coef(fit)))), row.names = FALSE)
"""


def has_r() -> bool:
    try:
        return not subprocess.run(
            ["Rscript", "-e", "library(MatchIt)"], capture_output=True, check=False
        ).returncode
    except FileNotFoundError:
        return False


def by_r(rows: pd.DataFrame) -> tuple[np.ndarray, float]:
    """Each row's weight, and the hazard ratio."""
    text = rows.to_csv(index=False, float_format="%.17g")
    done = subprocess.run(["Rscript", "-e", _MATCH], input=text, capture_output=True, text=True, check=True)
    found = pd.read_csv(io.StringIO(done.stdout))
    return found.weight.to_numpy(), found.hazard_ratio[0]


def without_noise(outcome, ratio, seed, lost=0.0):
    """The estimate, and the rows in the order of their matching, with their scores and weights."""
    draw, seen, matched = np.random.default_rng(seed), [], sets.matched
    tables = {f"site_{at}": matching.hospital(draw, size, lost)[0] for at, size in enumerate(matching.SIZES)}

    def watched(scores, treated, order, ratio, caliper, checkpoint):
        shares = matched(scores, treated, order, ratio, caliper, checkpoint)
        if len(scores):
            [(site, table)] = [each for each in tables.items() if each[1].rows == len(scores)]
            rows = pd.DataFrame({name: table.read(name, 0, table.rows) for name in table.kinds})
            weights = np.nan_to_num(np.where(treated, shares / shares, shares / (1 - shares)))
            rows = rows.assign(site=site, score=scores, ratio=ratio, caliper=caliper, ours=weights)
            seen.append(rows.iloc[order.argsort()])
        return shares

    with patch.object(sets, "matched", watched):
        run = run_study(parse_study(matching.study(outcome, ratio=ratio)), tables, limits=Limits(mu=math.inf))
    return run.estimate, pd.concat(seen, ignore_index=True)


@click.command(help=__doc__)
@click.option("--draws", default=5, show_default=True)
def main(draws):
    click.echo("ratio censoring seed matched_rows differing_weights hazard_ratio coxph")
    for ratio, lost in ((1, 0.0), (4, 0.0), (1, 0.3)):
        for seed in range(draws):
            estimate, rows = without_noise("death", ratio, seed, lost)
            weights, hazard_ratio = by_r(rows)
            differing = np.count_nonzero(~np.isclose(weights, rows.ours))
            ours = estimate.estimands.hazard_ratio.estimate
            click.echo(f"{ratio} {lost} {seed} {estimate.rows} {differing} {ours:.4f} {hazard_ratio:.4f}")


if __name__ == "__main__":
    main()
