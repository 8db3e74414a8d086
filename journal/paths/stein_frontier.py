"""The least error under agreement that any borrowing rule can have, if its worst error is bounded.

m sites have unit errors and a perfect prediction of zero. A rule keeps the share k(Q) of each site's mean,
where Q is their sum of squares. See ../restraint.md.
"""

import numpy as np
from scipy.stats import ncx2

WORST_RISK = 1.19
ROOTS = np.linspace(0.005, 14, 1400)
Q, TRUTHS = ROOTS**2, np.linspace(1e-6, 8.5, 35) ** 2  # a truth is the true effects' sum of squares


def frontier(m):
    density, tilted = (
        ncx2.pdf(Q, d, TRUTHS[:, None]) * 2 * ROOTS * (ROOTS[1] - ROOTS[0]) for d in (m, m + 2)
    )

    def risks(kept):
        return (density @ (kept * kept * Q) - 2 * TRUTHS * (tilted @ kept) + TRUTHS) / m

    # The best rule is Bayes's for some prior. Weight moves to the truths at which it breaks the bound.
    prior = np.r_[1.0, np.full(len(TRUTHS) - 1, 1e-3)]
    for _ in range(20_000):
        found = risks((prior * TRUTHS) @ tilted / (prior @ density * Q + 1e-300))
        prior[1:] *= np.exp(0.7 * np.clip(found[1:] - WORST_RISK, -1, 1))
    errors = {"best": found[0] ** 0.5}
    for power in (1, 2, 0.5):
        tried = [risks(1 - np.minimum(1, t / Q) ** power) for t in np.arange(0.05, 40, 0.05)]
        errors[f"power {power}"] = min(each[0] for each in tried if each.max() < WORST_RISK) ** 0.5
    return errors


if __name__ == "__main__":
    for sites in (1, 2, 4, 13):
        print(sites, {name: round(float(error), 2) for name, error in frontier(sites).items()})
