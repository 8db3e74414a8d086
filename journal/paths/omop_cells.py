# Runs at commit b11fc80a.
"""What hashing concepts into cells costs a pooled ridge propensity model, in a world with no effect.

Usage: python omop_cells.py COHORT_FOLDER
"""

import sys
from pathlib import Path

import numpy as np
from scipy import optimize, sparse
from scipy.special import expit

from fedeffect.data.omop.history import concept_hashes
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.study.omop.events import Cells

FLOOR, PENALTY, DRIVERS, OUTCOMES, WORLDS = 50, 300.0, 400, 100, 3


def matrix(table, rows, bits):
    """The flags of the cells that reach the floor, and the share of those concepts that share a cell."""
    cells = (concept_hashes(table.history.concepts) >> np.uint64(64 - bits)).astype(np.int64)
    listed = np.unique(cells) if bits > 24 else np.flatnonzero(table.history.patients(rows, bits) >= FLOOR)
    flags = table.history.flags(rows, Cells(bits, listed))
    shape = len(rows), flags.width
    return sparse.csr_array((np.ones(len(flags.columns)), flags.columns, flags.starts), shape), cells


def propensity(flags, treated):
    centre = flags.mean(0)

    def loss(beta):
        logit = flags @ beta[1:] - centre @ beta[1:] + beta[0]
        residual = expit(logit) - treated
        value = np.logaddexp(0, logit).sum() - logit @ treated + PENALTY / 2 * beta[1:] @ beta[1:]
        slope = flags.T @ residual - centre * residual.sum() + PENALTY * beta[1:]
        return value, np.r_[residual.sum(), slope]

    start = np.zeros(flags.shape[1] + 1)
    beta = optimize.minimize(loss, start, jac=True, method="L-BFGS-B", options={"maxiter": 80}).x
    return expit(flags @ beta[1:] - centre @ beta[1:] + beta[0]).clip(0.02, 0.98)


def bias(weights, treated, risks):
    arms = np.array([weights * treated, weights * (1 - treated)])
    means = arms @ risks / arms.sum(1)[:, None]
    return np.sqrt(np.mean(np.log(means[0] / means[1]) ** 2))


table = StoredCohort(Path(sys.argv[1]))
rows = np.flatnonzero(table.read("prior_observation", 0, table.rows) == 1)
exact, _ = matrix(table, rows, 48)
share = exact.mean(0)
is_common = exact.sum(0)[::2] >= FLOOR
print(len(rows), "rows;", is_common.sum(), "common concepts;", exact.nnz // len(rows), "values a row")
worlds = []
for seed in range(WORLDS):
    draw = np.random.default_rng(seed)
    odds = (share * (1 - share)) ** 0.8
    drivers = draw.choice(len(share), DRIVERS, replace=False, p=odds / odds.sum())
    centred = exact[:, drivers].toarray() - share[drivers]
    beta = draw.normal(0, 0.2, DRIVERS)
    gamma = beta[:, None] * (draw.random((DRIVERS, OUTCOMES)) < 0.5)
    treated = 1.0 * (draw.random(len(rows)) < expit(centred @ beta))
    worlds.append((treated, expit(centred @ gamma - 4)))
print("unadjusted", np.mean([bias(1, *world) for world in worlds]).round(4))
for bits in (None, 20, 18, 16, 14, 12):
    flags, cells = matrix(table, rows, bits) if bits else (exact[:, np.repeat(is_common, 2)], None)
    sharing = np.unique(cells[is_common], return_counts=True)[1] if bits else np.ones(1)
    found = []
    for treated, risks in worlds:
        score = propensity(flags, treated)
        found.append(bias(np.where(treated, 1 / score, 1 / (1 - score)), treated, risks))
    shared = sharing[sharing > 1].sum() / sharing.sum()
    print(
        bits, flags.shape[1], "columns; sharing", shared.round(3), "bias", np.mean(found).round(4), flush=True
    )
