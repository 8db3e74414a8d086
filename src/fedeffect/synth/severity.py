"""Shapes of confounding. Each gives a patient's severity, which drives both treatment and outcome.

The shapes are unlike on purpose: trees fit steps well and smooth models fit waves well, so an estimator
that suits only one is found out. Each has a mean near 0 and a standard deviation near 1.
"""

from __future__ import annotations

import numpy as np

from fedeffect.synth.model import Array, PatientChunk, combination
from fedeffect.synth.patients import CORE_MEASURES, is_level


def linear(rows: PatientChunk) -> Array:
    weights = {"z.age": 0.5, "z.creatinine": 0.35, "z.heart_rate": 0.25, "z.systolic_bp": -0.2}
    weights |= {"z.haemoglobin": -0.2, "diabetes": 0.3, "heart_failure": 0.5}
    return combination(rows, weights) + 0.3 * is_level(rows, "admission", "emergency") - 0.35


def bedside(rows: PatientChunk) -> Array:
    """What clinicians react to: U-shaped risks, a shock index, thresholds, and whether a test was sent."""
    shock = np.tanh(4 * (rows["heart_rate"] / rows["systolic_bp"] - 0.8))
    u_shapes = np.minimum(rows["z.sodium"] ** 2, 6) + np.minimum(rows["z.bmi"] ** 2, 6)
    cardiorenal = rows["heart_failure"] * np.maximum(rows["z.creatinine"], 0)
    old_and_anaemic = np.tanh(np.maximum(rows["z.age"], 0) * np.maximum(-rows["z.haemoglobin"], 0))
    tested = combination(rows, {"z.lactate": 0.15}) - 0.3 * np.isnan(rows["lactate"]).astype(np.float32)
    failing = (rows["creatinine"] > 2).astype(np.float32)
    bends = 0.5 * shock + 0.22 * u_shapes + 0.4 * cardiorenal + 0.6 * old_and_anaemic + 0.5 * failing
    return 0.4 * linear(rows) + bends + tested - 0.35


def full_chart(rows: PatientChunk) -> Array:
    """The bedside picture, with many weak causes and a few interactions from the rest of the chart."""
    weights = {"z.albumin": -0.12, "z.urea": 0.08, "z.crp": 0.06, "z.prior_admissions": 0.15}
    weights |= {"z.oxygen_saturation": -0.08, "z.medications": 0.07, "z.deprivation_decile": 0.06}
    weights |= {"cancer": 0.3, "copd": 0.2, "dementia": 0.2, "liver_disease": 0.3, "intensive_care": 0.25}
    weights |= {"prior_stroke": 0.15, "vascular_disease": 0.1, "surgery": -0.2, "on_steroid": 0.15}
    septic = (rows["z.white_cells"] > 0.8) & (np.abs(rows["z.temperature"]) > 1.2)
    embolic = rows["atrial_fibrillation"] * (rows["age"] >= 75)
    alone = rows["lives_alone"] * is_level(rows, "payer", "medicaid")
    joint = 0.5 * (septic + embolic + alone) + 0.15 * np.abs(rows["z.potassium"])
    return 0.75 * bedside(rows) + combination(rows, weights) + joint - 0.35


def steps(rows: PatientChunk) -> Array:
    """Protocols: twelve rules, each firing when two or three measures pass their thresholds."""
    random, measures = rows.shared("steps"), _measures(rows)
    total = rows.constant(0)
    for rule in range(12):
        chosen = random.choice(len(measures), 2 + rule % 2, replace=False)
        sides, thresholds = (
            random.choice([-1, 1], (len(chosen), 1)),
            random.normal(-0.2, 0.4, (len(chosen), 1)),
        )
        total += (sides * measures[chosen] > thresholds).all(axis=0)
    return 0.55 * (total - 3.2) + 0.3 * linear(rows)


def waves(rows: PatientChunk) -> Array:
    """Smooth, and far from monotone: four sinusoids, each along its own oblique direction."""
    phases = rows.shared("phases").uniform(0, 2 * np.pi, (4, 1)).astype(np.float32)
    return 0.65 * np.sin(1.6 * _projections(rows, "waves", 4) + phases).sum(axis=0) + 0.3 * linear(rows)


def products(rows: PatientChunk) -> Array:
    """Interactions of two and three covariates, most with no main effect to point at them."""
    random, measures = rows.shared("products"), np.clip(_measures(rows), -2.5, 2.5)
    a, b, c, d, e, f, g, h = measures[random.permutation(len(measures))]
    signs = 2 * is_level(rows, "sex", "female") - 1
    terms = a * b - c * d + 0.8 * e * f * g + signs * h + 1.5 * rows["diabetes"] * a * e
    return 0.45 * terms + 0.3 * linear(rows)


def layers(rows: PatientChunk) -> Array:
    """A random network of two hidden layers: dense, with creases in no axis's direction."""
    first = np.abs(_projections(rows, "first layer", 12)) - 0.75
    weights = rows.shared("second layer").normal(0, 0.7, (6, 12)).astype(np.float32)
    return 0.5 * np.tanh(np.einsum("ij,jn->in", weights, first)).sum(axis=0) + 0.3 * linear(rows)


def pockets(rows: PatientChunk) -> Array:
    """Syndromes: ten pockets of high severity, each a small region of three measures."""
    random, measures = rows.shared("pockets"), _measures(rows)
    total = rows.constant(0)
    for _ in range(10):
        chosen, centre = random.choice(len(measures), 3, replace=False), random.normal(0, 0.8, (3, 1))
        total += np.exp(-np.square(measures[chosen] - centre).sum(axis=0))
    return 1.3 * (total - 1.2) + 0.3 * linear(rows)


def warning_score(rows: PatientChunk) -> Array:
    """An early-warning score: points for each measure out of its band, and escalation at two totals."""
    points = np.digitize(np.abs(_measures(rows)[1:]), [0.8, 1.4, 2.0]).sum(axis=0).astype(np.float32)
    escalations = np.digitize(points, [4, 7]).astype(np.float32)
    return 0.15 * points + 0.7 * escalations - 1.1 + 0.3 * linear(rows)


def _measures(rows: PatientChunk) -> Array:
    return np.stack([rows[f"z.{name}"] for name in CORE_MEASURES])


def _projections(rows: PatientChunk, name: str, count: int) -> Array:
    directions = rows.shared(name).standard_normal((count, len(CORE_MEASURES)), np.float32)
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    return np.einsum("ij,jn->in", directions, _measures(rows))
