"""What spanning a site that lies apart gains and costs: python benchmarks/site_apart.py

Sites are of one size. Spreads and faults are in standard errors of one site's effect. The truth is the mean
of the sites' true effects, without the fault.
"""

import numpy as np

from fedeffect.combining.estimate import apart

DRAWS = 2000


def trial(sites: int, spread: float, fault: float) -> str:
    """How often a site is set apart, the interval's coverage, and its mean width over face value's."""
    random, ones, found = np.random.default_rng(0), np.ones(sites), []
    for _ in range(DRAWS):
        truths = spread * random.normal(size=sites)
        own = truths + random.normal(size=sites) + fault * (np.arange(sites) == 0)
        out = apart.lying_apart(own, ones, 1000 * ones, 0 * ones, 0 * ones)
        ends = [each.mean() + side * 1.96 / len(each) ** 0.5 for each in (own, own[~out]) for side in (-1, 1)]
        width = (max(ends) - min(ends)) / (ends[1] - ends[0])
        found.append((out.any(), min(ends) < truths.mean() < max(ends), width))
    return "{:.0%}, {:.0%}, {:.2f}".format(*np.mean(found, 0))


if __name__ == "__main__":
    worlds = [(0, 0), (1, 0), (2, 0), (5, 0), (0, 3), (0, 5), (0, 10), (2, 10)]
    print("| Sites |", " | ".join(f"Spread {spread}, fault {fault}" for spread, fault in worlds), "|")
    for sites in (3, 4, 10, 40):
        print(f"| {sites} |", " | ".join(trial(sites, *each) for each in worlds), "|")
