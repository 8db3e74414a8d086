"""Each primitive on each path, on one core, at the sizes that a large study uses.

    python -m benchmarks.speed.kernels [PRIMITIVE ...]

A figure is the quickest of repeated calls, in milliseconds. Every path's result is checked against NumPy's.
"""

import time
from collections.abc import Callable
from typing import Any

import click
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from fedeffect.exact import features as exact
from fedeffect.exact import linalg, lines, maths, native, whole
from fedeffect.exact.logistic import logistic_errors
from fedeffect.exact.rows import look_up
from fedeffect.messages.learner.fourier import transform
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.terms import DesignColumns

ROWS, FEATURES, MODELS = 2048, 4000, 3
Case = Callable[[], NDArray[Any]]


def added(add: Callable[..., None], arguments: tuple[Any, ...], *shape: int) -> Case:
    """For a primitive that adds to a total."""
    total = np.zeros(shape, np.int64)

    def case() -> NDArray[np.int64]:
        total.fill(0)
        add(*arguments, total)
        return total

    return case


def feature_cases(rng: np.random.Generator) -> dict[str, Case]:
    columns = DesignColumns([Covariate(levels=0 if j < 25 else 2, blanks=False) for j in range(50)])
    sines = transform(rng.normal(size=(FEATURES // 2, 8)))
    fmap = sines.compile(columns, np.arange(8))
    codes = np.vstack([rng.normal(0, 400, (25, ROWS)), rng.integers(0, 2, (26, ROWS))]).astype(np.int16)
    block = fmap.features(codes)
    head, most, parents = block[:600], block[:1600], block[600:664]
    coefficients, residuals = (rng.integers(-32767, 32768, (MODELS, n), np.int16) for n in (FEATURES, ROWS))
    weights, covariate = rng.integers(0, 256, ROWS, np.int16), np.arange(64, dtype=np.int32) % 25
    rules = most * (rng.random(most.shape) < rng.choice([0.1, 1], (len(most), 1)))
    half = np.flatnonzero(rng.random(ROWS) < 0.5)
    binned = codes, covariate, parents, residuals, residuals
    return {
        "take, half of 51 covariates' rows": lambda: exact.take(codes, half),
        "features, 4,000": lambda: fmap.features(codes),
        "predict, 4,000 x 3": lambda: exact.predict(block, coefficients, np.ones(3)),
        "predict_codes, 4,000 x 3": lambda: fmap.predict(codes, coefficients, np.ones(3)),
        "accumulate_codes, 4,000 x 3": lambda: fmap.accumulate(codes, residuals),
        "accumulate, 4,000 x 3": lambda: exact.accumulate(block, residuals),
        "curvature, 600 x 600, symmetric": added(exact.curvature, (head, head), 600, 600),
        "curvature, 1,600 x 1,600, symmetric": added(exact.curvature, (most, most), 1600, 1600),
        "curvature, the same, half of them 90% zeros": added(exact.curvature, (rules, rules), 1600, 1600),
        "curvature, 64 x 600": added(exact.curvature, (parents, head), 64, 600),
        "weigh, 600": lambda: exact.weigh(head, weights, weights),
        "histogram, 64 x 3": added(exact.histogram, binned, 64, exact.BINS, 2, MODELS),
    }


def float_cases(rng: np.random.Generator) -> dict[str, Case]:
    square, stack = rng.normal(size=(600, 600)), rng.normal(size=(1000, 12, 12))
    large, small = (linalg.matmul(a, linalg.transpose(a)) + np.eye(a.shape[-1]) for a in (square, stack))
    lower, values, knots = linalg.cholesky(large), rng.normal(size=16384), np.linspace(-3, 3, 29)
    shorts, terms = rng.integers(-1536, 1536, (30, 16384), np.int16), np.rint(rng.normal(0, 1e6, (3, 16384)))
    labels = terms > 0
    return {
        "look_up, 16,384": lambda: look_up(shorts[0], shorts[1]),
        "multiply, 30 x 3 x 16,384": lambda: whole.multiply(shorts, terms),
        "gram, 30 x 16,384": lambda: whole.gram(shorts),
        "logistic_errors, 3 x 16,384": lambda: logistic_errors(
            terms / 1e6, labels.astype(np.float32), labels
        ),
        "matmul, 600": lambda: linalg.matmul(square, square),
        "matmul, 1,000 of 12": lambda: linalg.matmul(stack, stack),
        "cholesky, 600": lambda: linalg.cholesky(large),
        "cholesky, 1,000 of 12": lambda: linalg.cholesky(small),
        "solve_factored, 600 x 1": lambda: linalg.solve_factored(lower, square[0]),
        "solve_factored, 600 x 17": lambda: linalg.solve_factored(lower, square[:, :17]),
        "matvec, 600": lambda: linalg.matvec(square, square[0]),
        "total, 600 x 600": lambda: maths.total(square),
        "exp, 16,384": lambda: maths.exp(values),
        "encode, 16,384 values, 29 knots": lambda: lines.encode(values, knots, 500 * knots),
    }


def quickest(case: Case, seconds: float) -> float:
    times, end = [], time.perf_counter() + seconds
    while len(times) < 3 or time.perf_counter() < end:
        began = time.perf_counter()
        case()
        times.append(time.perf_counter() - began)
    return min(times)


@click.command(help=__doc__)
@click.argument("primitives", nargs=-1)
@click.option("--seconds", default=0.3, help="For each figure.")
def main(primitives: tuple[str, ...], seconds: float) -> None:
    rng, paths = np.random.default_rng(0), list(filter(native.use, native.PATHS))
    print(f"| ms; blocks of {ROWS:,} rows |", " | ".join(paths), "|\n|---|" + "---:|" * len(paths))
    for name, case in (feature_cases(rng) | float_cases(rng)).items():
        if primitives and name.split(",")[0] not in primitives:
            continue
        results, figures = set(), []
        for path in paths:
            native.use(path)
            with threadpool_limits(1):
                results.add(case().tobytes())
                figures.append(f"{1000 * quickest(case, seconds):.3g}")
        if len(results) > 1:
            raise click.ClickException(f"The paths disagree on {name}.")
        print(f"| {name} |", " | ".join(figures), "|", flush=True)


if __name__ == "__main__":
    main()
