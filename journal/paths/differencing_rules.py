"""The differencing rules that lost, on the trial's seven studies in turn and on planted near-copies.

PYTHONPATH=. python journal/paths/differencing_rules.py DATA/ist/ist.csv.gz
"""

import sys
import time
from pathlib import Path

import numpy as np
from benchmarks.differencing import IST_STUDIES, ist_sites, large_enough

FEW = 11


def close(a, b):
    return 0 < np.count_nonzero(a.weights != b.weights) < FEW


def one_rule_for_outcomes_too(path):
    """Treat each arm's events as one more set of rows."""
    declined = dict.fromkeys(IST_STUDIES, 0)
    for studies in ist_sites(path):
        past = []
        for name, sets in zip(IST_STUDIES, studies, strict=True):
            new = [*sets.cohort.parts, *sets.outcomes[0].readings[0].parts]
            if not large_enough(sets):
                continue
            if any(close(a, b) for a in new for b in past):
                declined[name] += 1
            else:
                past += new
    return declined


def bitmaps(rows=8_000_000):
    """Exact, but a megabyte a set, and positions mean nothing after a refresh."""
    a, b = np.random.default_rng(0).integers(2**63, size=(2, rows // 64))
    began = time.perf_counter()
    for _ in range(100):
        np.bitwise_count(a ^ b).sum()
    return {"bytes a set": a.nbytes, "ms a comparison": (time.perf_counter() - began) * 10}


def min_hash(rows=1_000_000, kept=64, draws=100):
    """The same 512 bytes spent on a set's smallest keys: how often is one more patient noticed at all?"""
    random = np.random.default_rng(0)
    threshold = np.sort(random.random(rows))[kept - 1]
    return {"noticed": int((random.random(draws) < threshold).sum()), "of": draws}


if __name__ == "__main__":
    print(one_rule_for_outcomes_too(Path(sys.argv[1])), bitmaps(), min_hash(), sep="\n")
