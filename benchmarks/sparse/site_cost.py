"""What the sparse stage costs one large site: python -m benchmarks.sparse.site_cost [ROWS]

The history is in memory, and is not counted. Its rows repeat those of a smaller world.
"""

import sys
import tempfile
import time
import tracemalloc
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.sparse import network, world
from fedeffect.disclosure.sums import protected, total_of
from fedeffect.learner.planning.sparse import pipeline
from fedeffect.learner.site.sparse.answers import answer
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.messages.protocol import Limits

DISTINCT_ROWS = 40_000


@contextmanager
def measured(name):
    tracemalloc.reset_peak()
    start = time.process_time()
    yield
    peak = tracemalloc.get_traced_memory()[1] >> 20
    print(f"{name}: {time.process_time() - start:.2f} core-seconds, {peak} MiB", flush=True)


def large_site(copies, folder):
    small = world.make([DISTINCT_ROWS], 0, outcomes=1)
    print(f"{small.flags.nnz / DISTINCT_ROWS:.0f} flags a patient")
    (source,) = network.sources_of(small, small.treated, folder).values()
    source.history.repeat(copies)
    treated = np.random.default_rng(0).random(copies * DISTINCT_ROWS) < np.tile(small.propensity, copies)
    workspace = replace(source.cohort.workspace, threads=4)
    return replace(source, cohort=network.Rows(np.tile(small.age, copies), treated, treated, workspace))


def main(rows):
    limits = Limits()
    with tempfile.TemporaryDirectory() as folder:
        source = large_site(rows // DISTINCT_ROWS, Path(folder))
        tracemalloc.start()
        state = pipeline.begin(network.PROBLEM, world.WINDOWS, {"site": rows})
        while isinstance(state, pipeline.State):
            request = state.request
            sizes = f"{len(request.message().encode()) >> 10} KiB in, {request.layout.size >> 7} KiB out"
            with measured(f"{request.stage} ({sizes})"):
                exact = answer(request, source)
            noisy = protected(request.layout, exact, limits, str(request.number).encode())
            with measured("    the coordinator"):
                state = pipeline.advance(state, [total_of(request.layout, noisy, ("site",), limits)])
        with measured(f"scores ({len(state.message().encode()) >> 10} KiB in)"):
            Scored.of(state, source)
        print(f"{sum(path.stat().st_size for path in Path(folder).iterdir()) >> 20} MiB on disk")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 400_000)
