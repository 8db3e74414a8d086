"""The confounding laws of `blind-1` to `blind-7`, which were written without sight of the estimator.

The bias allowance is calibrated on them, so they are no independent test of it. Only the `unseen` worlds are.
"""

from __future__ import annotations

from functools import partial

import numpy as np

from fedeffect.synth.causes import (
    ASSAYS,
    Pair,
    assays,
    confounded_by,
    correlated,
    leaf,
    numbers,
    odds_ratio,
    whole_chart,
)
from fedeffect.synth.model import Array, PatientChunk, Twist, combination, expit
from fedeffect.synth.patients import CORE_MEASURES, MEASURES, is_level
from fedeffect.synth.shapes import filled
from fedeffect.synth.twists import continuous


def _gaussian_processes(rows: PatientChunk) -> Array:
    """Five Matern 5/2 draws of two or three measures each, by 16 random cosines with Student frequencies."""
    random, total = rows.shared("processes"), np.zeros((2, rows.size), np.float32)
    for index in range(5):
        chosen = random.choice(CORE_MEASURES, 2 + index % 2, replace=False)
        frequencies = random.standard_normal((16, len(chosen))) / np.sqrt(random.chisquare(5, (16, 1)) / 5)
        angles = _product(frequencies, np.stack([rows[f"z.{name}"] for name in chosen]))
        angles += random.uniform(0, 2 * np.pi, (16, 1)).astype(np.float32)
        total += _product(correlated(random, 0.75, 16), np.cos(angles))
    return total


def _forest(rows: PatientChunk) -> Array:
    """Fifteen trees of depth 2 to 5 on 16 of the columns. Leaves agree in part, and sites reweigh trees."""
    random, columns = rows.shared("forest"), numbers(rows)
    active = [columns[index] for index in random.choice(len(columns), 16, replace=False)]
    total = np.zeros((2, rows.size), np.float32)
    for tree in range(15):
        depth = 2 + tree % 4
        values = correlated(random, 0.7, 1 << depth)
        values[0] *= 1 + 0.25 * rows.trait(f"tree {tree}")
        total += values.take(leaf(random, active, depth), axis=1)
    return total


def _phenotypes(rows: PatientChunk) -> Array:
    """Eight soft clusters in six columns, each with its own level and its own slope on another column."""
    random = rows.shared("phenotypes")
    chosen = random.choice(ASSAYS, 9, replace=False).tolist()
    points = np.stack([rows[name] for name in ("z.age", "z.heart_rate", *chosen[:4])])
    centres = random.normal(0, 0.9, (8, len(points))).astype(np.float32)
    closeness = 2 * _product(centres, points) - np.square(centres).sum(axis=1, keepdims=True)
    membership = np.exp(closeness - closeness.max(axis=0))
    membership /= membership.sum(axis=0)
    others = np.stack([rows[name] for name in random.choice(chosen[4:], 8)])
    levels, slopes = correlated(random, 0.6, 8), 0.7 * correlated(random, 0.6, 8)
    return _product(levels, membership) + _product(slopes, membership * others)


def _stroke_and_bleeding(rows: PatientChunk) -> tuple[Array, Array]:
    """Points for stroke less points for bleeding, at each site's thresholds, against a smooth risk."""
    age, women = rows["age"], is_level(rows, "sex", "female")
    stroke = combination(
        rows, dict.fromkeys(("heart_failure", "hypertension", "diabetes", "vascular_disease"), 1)
    )
    stroke += 2 * rows["prior_stroke"] + women + (age >= 65) + (age >= 75)
    clearance = (140 - age) * filled(rows, "bmi") * (1 - 0.15 * women) / (25 * rows["creatinine"])
    bleeding = combination(rows, dict.fromkeys(("prior_bleed", "liver_disease", "on_antiplatelet"), 1))
    bleeding += (clearance < 35 + 5 * rows.trait("clearance")) * np.float32(1) + (rows["systolic_bp"] > 160)
    bleeding += (rows["platelets"] < 120) | (rows["haemoglobin"] < 9 + 0.5 * rows.trait("anaemia"))
    indicated = (stroke >= (3 if rows.trait("guideline") > 0 else 2)) * (0.6 + rows["atrial_fibrillation"])
    dry = np.log(filled(rows, "urea") / rows["creatinine"] / 18)
    unwell = np.maximum(np.abs(rows["z.temperature"]), rows["z.respiratory_rate"]) > 1.3
    indication = (
        indicated
        - 0.9 * (bleeding >= 2)
        + 0.9 * unwell
        + 0.5 * np.abs(dry)
        + 0.6 * rows["cancer"] * (age < 70)
    )
    risk = np.sqrt(stroke) * (0.6 + 0.5 * rows["atrial_fibrillation"]) + 0.15 * bleeding + 0.7 * dry**2
    risk += 0.25 * rows["z.temperature"] ** 2 + 0.4 * np.maximum(rows["z.respiratory_rate"], 0)
    return indication, risk + 0.9 * rows["cancer"] * expit((70 - age) / 8)


def _ratios(rows: PatientChunk) -> tuple[Array, Array]:
    """After Kang and Schafer: both laws are linear, but in exponentials, ratios and powers of the columns."""
    chosen = rows.shared("ratios").permutation(CORE_MEASURES)
    a, b, c, d, e, f, g, h = (np.clip(rows[f"z.{name}"], -3, 3) for name in chosen)
    growth, ratio = np.exp(a / 2), b * expit(-2 * a)
    power, square = np.power(np.abs(a * c / 4 + 0.6), 1.5), np.square(b + d) / 4
    spread, gap = np.log1p(e * e + f * f), np.abs(g - h) * (1 + rows["diabetes"])
    indication = growth + ratio + 1.5 * power + square + spread + 0.2 * gap
    return indication, 0.5 * growth - ratio + 2 * power + 1.2 * square + 1.2 * spread + 0.5 * gap


def _weak_pairs(rows: PatientChunk) -> Array:
    """No term is large: 120 products among the 22 measures and 8 flags, and a square of every measure."""
    random = rows.shared("weak pairs")
    columns = [np.clip(column, -3, 3) for column in numbers(rows)[:30]]
    total = np.zeros((2, rows.size), np.float32)
    pairs = [*random.integers(30, size=(120, 2)), *((i, i) for i in range(len(MEASURES)))]
    for (first, second), weights in zip(pairs, correlated(random, 0.6, len(pairs)).T, strict=True):
        total += weights[:, None] * (columns[first] * columns[second])
    return total


def _ridges(rows: PatientChunk) -> Array:
    """Bends along sparse directions and a sine of a product, which each hospital weighs in its own way."""
    random = rows.shared("ridges")
    names = ["z.age", "z.creatinine", "z.systolic_bp", "z.bmi", *random.choice(ASSAYS, 10, replace=False)]
    columns = np.stack([rows[name] for name in names])

    def direction() -> Array:
        weights = random.standard_normal((1, 4))
        return _product(weights / np.linalg.norm(weights), columns[random.choice(14, 4, replace=False)])[0]

    terms = (
        1.5 * np.tanh(2 * direction()) * np.tanh(2 * direction()),
        1.4 * np.cos(1.5 * direction()),
        1.6 * np.abs(direction()) - 1.3,
        1.6 * np.sin(columns[0] * columns[4]),
        2.5 * np.exp(-np.square(direction()) - np.square(direction())) - 0.9,
        (direction() > 0.4) * columns[5] * 1.5,
        1.5 * np.log1p(np.exp(2 * direction())) - 1.6,
        2 * (columns[6] * columns[7] > 0.3).astype(np.float32) - 0.6,
    )
    weights = 1 + 0.5 * correlated(random, 0, len(terms))
    return _product(
        weights + 0.3 * correlated(rows.shared(f"ridges {rows.site.rank}"), 0.5, len(terms)), np.stack(terms)
    )


def _product(weights: Array, columns: Array) -> Array:
    return np.einsum("ij,jn->in", weights.astype(np.float32), columns.astype(np.float32, copy=False))


def _twists(pair: Pair, weight: float, *changes: Twist) -> tuple[Twist, ...]:
    return (*changes, partial(confounded_by, pair, weight=weight))


TWISTS = (
    _twists(_gaussian_processes, 0.95, continuous),
    _twists(_forest, 0.9, whole_chart, odds_ratio),
    _twists(_phenotypes, 0.9, assays, continuous),
    _twists(_stroke_and_bleeding, 0.95, whole_chart),
    _twists(_ratios, 0.9, odds_ratio),
    _twists(_weak_pairs, 0.5, whole_chart, continuous),
    _twists(_ridges, 0.97, assays, odds_ratio),
)
