"""Pairs of laws, for the indication and the severity, after simulation papers and clinical scores."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from fedeffect.synth.causes import ASSAYS, correlated, leaf, numbers
from fedeffect.synth.model import Array, PatientChunk, expit
from fedeffect.synth.patients import MEASURES, is_level

_BENDS: tuple[Callable[[Array, float], Array], ...] = (
    lambda x, knot: x,
    lambda x, knot: 0.6 * np.minimum(np.square(x - knot), 9),
    lambda x, knot: 0.25 * np.clip(x * x * x, -15, 15),
    lambda x, knot: 2 * (x > knot).astype(np.float32) - 1,
    lambda x, knot: 1.6 * np.maximum(x - knot, 0),
)


def mixed_terms(rows: PatientChunk) -> Array:
    """As in the ACIC 2016 challenge: polynomials, steps and hinges, alone and in products of two or three.

    Of 36 terms, half are in both laws, and a quarter in each alone.
    """
    random, columns = rows.shared("mixed terms"), numbers(rows)
    active = random.choice(len(columns), 20, replace=False)
    total = np.zeros((2, rows.size), np.float32)
    for index in range(36):
        order = (1, 2, 1, 2, 3)[index % 5]
        term = rows.constant(random.choice([-1, 1]) * 0.7**order)
        for column in random.choice(active, order, replace=False):
            term *= _BENDS[random.integers(len(_BENDS))](columns[column], random.normal(0, 0.6))
        weights = random.uniform(0.5, 1.5, 2) * ((1, 1), (1, 1), (1, 0), (0, 1))[index % 4]
        total += weights.astype(np.float32)[:, None] * np.clip(term, -5, 5)
    return total


def friedman(rows: PatientChunk) -> tuple[Array, Array]:
    """Friedman's first function of five columns for the severity. The indication shares two of its bends."""
    chosen = rows.shared("friedman").choice(ASSAYS, 7, replace=False).tolist()
    a, b, c, d, e, f, g = (expit(1.7 * rows[name]) for name in chosen)
    ridge = np.sin(np.pi * a * b)
    indication = 10 * ridge + 14 * np.abs(c - 0.5) + 8 * np.maximum(d + f - 1, 0) - 5 * e * g
    return indication, 10 * ridge + 20 * (c - 0.5) ** 2 + 10 * d + 5 * e


def organs(rows: PatientChunk) -> tuple[Array, Array]:
    """Prescribers act on the worst of six organ scores, while risk grows with their sum and their pairs."""
    women = is_level(rows, "sex", "female")
    clearance = (140 - rows["age"]) * (1 - 0.15 * women) / rows["creatinine"]
    liver = np.log(np.maximum(filled(rows, "inr"), 1)) + 0.3 * np.log(np.maximum(rows["creatinine"], 1))
    failures = (
        1.5 * np.log(70 / clearance),
        4 * (rows["heart_rate"] / rows["systolic_bp"] - 0.7),
        3.5 * np.log(5 * rows["respiratory_rate"] / rows["oxygen_saturation"]),
        4 * liver - 0.8 + rows["liver_disease"],
        0.7 * np.log(filled(rows, "crp") / filled(rows, "albumin") / 6),
        np.maximum(-rows["z.platelets"], np.abs(rows["z.white_cells"])) - 0.8,
    )
    scores = np.clip(np.stack(failures), 0, 3)
    total = scores.sum(axis=0)
    return scores.max(axis=0), total + 0.15 * (total**2 - np.square(scores).sum(axis=0))


def protocols(rows: PatientChunk) -> Array:
    """Eight decision trees that hold everywhere, and four of each hospital's own, with correlated leaves."""
    columns, total = numbers(rows), np.zeros((2, rows.size), np.float32)
    for name, trees in (("guidelines", 8), (f"protocols {rows.site.rank}", 4)):
        random = rows.shared(name)
        for _ in range(trees):
            values = correlated(random, 0.7, 8)
            total += (values - values.mean(axis=1, keepdims=True)).take(leaf(random, columns, 3), axis=1)
    return total


def filled(rows: PatientChunk, name: str) -> Array:
    """A measure, with a blank taken as normal, as clinical scores do."""
    return np.where(np.isnan(rows[name]), np.float32(MEASURES[name].centre), rows[name])
