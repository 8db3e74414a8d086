# Runs at commit a52c61a.
"""Ways to hide an extreme outcome, tried on the mean of a small log-normal sample.

python journal/paths/extreme_rules.py
"""

import numpy as np

from fedeffect.estimation.site.cohort.top_coding import Fence

ROWS, DRAWS, GIANT = 400, 20_000, 1000.0


def fence_of(values):
    """Release 0.2.0's: 11 times the 11th largest distance from the median."""
    median = np.sort(values)[len(values) // 2]
    return Fence(median, 11 * np.sort(np.abs(values - median))[-11])


def clipped(values, keys):
    return fence_of(values).top_coded(values)


def lone(values, keys):
    median = np.sort(values)[len(values) // 2]
    return Fence.of(median, np.abs(values - median)).top_coded(values)


def averaged(values, keys):
    """Where any value is beyond the fence, the largest 11 each take their mean."""
    if (clipped(values, keys) == values).all():
        return values
    top = values >= np.sort(values)[-11]
    return np.where(top, values[top].mean(), values)


def blurred(values, keys):
    fence = fence_of(values)
    distances = np.abs(values - fence.median)
    return values + (distances > fence.reach) * distances * (keys / 2**63 - 0.5)


def main():
    for name, rule in {
        "as it is": lambda v, _: v,
        **{f.__name__: f for f in (clipped, averaged, blurred, lone)},
    }.items():
        random, figures = np.random.default_rng(0), []
        for _ in range(DRAWS):
            keys = random.integers(2**63, size=ROWS).astype(np.uint64)
            values = np.exp(2 * random.normal(size=ROWS) - 2)  # with mean 1
            shown = rule(values, keys)
            error, half = shown.mean() - 1, 1.96 * shown.std(ddof=1) / np.sqrt(ROWS)
            usual = np.r_[GIANT, np.exp(0.5 * random.normal(size=ROWS - 1) - 0.125)]
            read = rule(usual, keys).sum() - (ROWS - 1)
            figures.append((error, abs(error) < half, abs(read / GIANT - 1) < 0.05))
        bias, covered, read = np.mean(figures, axis=0)
        print(f"{name:9} bias {bias:+.3f}, coverage {covered:.1%}, a giant read to 5%: {read:.0%}")


if __name__ == "__main__":
    main()
