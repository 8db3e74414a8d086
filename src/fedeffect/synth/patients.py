"""Who comes to each hospital: 50 covariates, correlated through five hidden factors.

The factors shape only the covariates. Treatment and outcome depend on what is recorded, blanks included,
so adjusting for the covariates removes all confounding unless a scenario adds some. ``z.NAME`` is a measure
as recorded, on a standard scale, with a blank at zero.
"""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial

import numpy as np

from fedeffect.synth.model import Array, Formula, PatientChunk, combination, expit, logit

FACTORS = ("frailty", "acuity", "renal", "metabolic", "poverty")

# The fifth-largest hospital never sends lactate, and the third-largest has no uninsured patients.
RANK_WITHOUT_LACTATE = 4
RANK_WITHOUT_UNINSURED = 2


@dataclass(frozen=True)
class Measure:
    """A number. If ``skewed``, ``spread`` is on the log scale. Sicker patients have fewer blanks."""

    centre: float
    spread: float
    loadings: Mapping[str, float]
    bounds: tuple[float, float]
    decimals: int = 0
    skewed: bool = False
    blank: float = 0.0

    def draw(self, name: str, rows: PatientChunk) -> Array:
        unexplained = (1 - sum(weight**2 for weight in self.loadings.values())) ** 0.5
        z = combination(rows, self.loadings) + unexplained * rows.normal(name) + 0.15 * rows.trait(name)
        value = self.centre * np.exp(self.spread * z) if self.skewed else self.centre + self.spread * z
        value = np.round(np.clip(value, *self.bounds), self.decimals)
        if self.blank:
            odds = logit(self.blank) + 0.5 * rows.trait(f"{name} blank") - 0.6 * rows["acuity"]
            value[rows.uniform(f"{name} blank") < expit(odds)] = np.nan
        return value

    def standard(self, name: str, rows: PatientChunk) -> Array:
        distance = np.log(rows[name] / self.centre) if self.skewed else rows[name] - self.centre
        return np.where(np.isnan(distance), 0, distance / self.spread)


MEASURES = {
    "age": Measure(64, 15, {"frailty": 0.8}, (16, 102)),
    "bmi": Measure(27.5, 0.2, {"metabolic": 0.7, "frailty": -0.15}, (13, 70), 1, True, 0.12),
    "systolic_bp": Measure(130, 22, {"acuity": -0.45, "metabolic": 0.3}, (55, 240)),
    "heart_rate": Measure(84, 17, {"acuity": 0.6}, (30, 190)),
    "respiratory_rate": Measure(18, 0.2, {"acuity": 0.6}, (6, 55), 0, True),
    "temperature": Measure(37.1, 0.7, {"acuity": 0.4}, (33, 41.5), 1),
    "oxygen_saturation": Measure(95.5, 2.8, {"acuity": -0.5, "frailty": -0.2}, (70, 100)),
    "creatinine": Measure(1.05, 0.42, {"renal": 0.8, "frailty": 0.25, "acuity": 0.2}, (0.3, 14), 2, True),
    "urea": Measure(19, 0.5, {"renal": 0.7, "frailty": 0.3, "acuity": 0.2}, (3, 190), 0, True, 0.03),
    "sodium": Measure(138, 4, {"frailty": -0.2, "acuity": -0.2}, (112, 165), blank=0.02),
    "potassium": Measure(4.2, 0.55, {"renal": 0.45}, (2.2, 7.5), 1, blank=0.02),
    "haemoglobin": Measure(12.4, 2, {"frailty": -0.35, "renal": -0.35}, (4, 19), 1, blank=0.04),
    "white_cells": Measure(8.8, 0.4, {"acuity": 0.55}, (0.4, 60), 1, True, 0.04),
    "platelets": Measure(230, 0.38, {"acuity": -0.15}, (8, 990), 0, True, 0.04),
    "glucose": Measure(122, 0.32, {"metabolic": 0.55, "acuity": 0.25}, (35, 700), 0, True, 0.06),
    "albumin": Measure(3.6, 0.6, {"frailty": -0.4, "acuity": -0.35}, (1.2, 5.5), 1, blank=0.25),
    "lactate": Measure(1.6, 0.5, {"acuity": 0.7}, (0.3, 18), 1, True, 0.4),
    "inr": Measure(1.12, 0.16, {"acuity": 0.25, "frailty": 0.2}, (0.8, 8), 1, True, 0.2),
    "crp": Measure(18, 1.1, {"acuity": 0.6}, (1, 500), 0, True, 0.3),
    "prior_admissions": Measure(0.6, 1.0, {"frailty": 0.45, "poverty": 0.3}, (0, 25), 0, False),
    "medications": Measure(6, 0.55, {"frailty": 0.5, "metabolic": 0.35}, (1, 35), 0, True),
    "deprivation_decile": Measure(5.5, 2.6, {"poverty": 0.9}, (1, 10), blank=0.03),
}

# Each flag's prevalence in a typical patient, and its log odds ratios for the factors.
FLAGS: dict[str, tuple[float, dict[str, float]]] = {
    "diabetes": (0.24, {"metabolic": 1.2, "poverty": 0.3}),
    "hypertension": (0.52, {"frailty": 0.7, "metabolic": 0.6}),
    "heart_failure": (0.14, {"frailty": 0.9, "renal": 0.5}),
    "atrial_fibrillation": (0.15, {"frailty": 1.0}),
    "prior_stroke": (0.07, {"frailty": 0.7}),
    "prior_infarction": (0.10, {"frailty": 0.5, "metabolic": 0.5}),
    "prior_bleed": (0.05, {"frailty": 0.4, "renal": 0.3}),
    "vascular_disease": (0.08, {"frailty": 0.5, "metabolic": 0.5}),
    "copd": (0.14, {"frailty": 0.4, "poverty": 0.6}),
    "kidney_disease": (0.12, {"renal": 1.6, "frailty": 0.4}),
    "liver_disease": (0.04, {"poverty": 0.6}),
    "cancer": (0.11, {"frailty": 0.4}),
    "dementia": (0.04, {"frailty": 1.4}),
    "depression": (0.16, {"poverty": 0.5}),
    "on_statin": (0.38, {"frailty": 0.5, "metabolic": 0.7}),
    "on_antiplatelet": (0.27, {"frailty": 0.6, "metabolic": 0.3}),
    "on_beta_blocker": (0.30, {"frailty": 0.7}),
    "on_steroid": (0.07, {"acuity": 0.3}),
    "on_opioid": (0.15, {"poverty": 0.4}),
    "intensive_care": (0.08, {"acuity": 1.4}),
    "surgery": (0.22, {"frailty": -0.3, "acuity": -0.3}),
    "weekend": (0.24, {"acuity": 0.15}),
    "lives_alone": (0.26, {"frailty": 0.5, "poverty": 0.3}),
}

# Each level's share, and how it leans on the text column's factor. None is a blank.
TEXTS: dict[str, tuple[str, dict[str | None, tuple[float, float]]]] = {
    "sex": ("frailty", {"female": (0.51, 0.1), "male": (0.49, 0)}),
    "payer": (
        "frailty",
        {"medicare": (0.45, 1.3), "private": (0.33, 0), "medicaid": (0.17, -0.2), "uninsured": (0.05, -0.5)},
    ),
    "admission": ("acuity", {"emergency": (0.62, 0.7), "elective": (0.27, -0.5), "transfer": (0.11, 0.9)}),
    "smoking": (
        "poverty",
        {"never": (0.42, 0), "former": (0.28, 0.2), "current": (0.17, 0.7), None: (0.13, 0)},
    ),
    "service": (
        "acuity",
        {
            "medicine": (0.42, 0.1),
            "cardiology": (0.18, 0.2),
            "surgery": (0.16, -0.3),
            "orthopaedics": (0.10, -0.6),
            "neurology": (0.08, 0),
            "oncology": (0.06, 0),
        },
    ),
}

LEVELS = {name: tuple(level for level in levels if level) for name, (_, levels) in TEXTS.items()}
ALL_COVARIATES = (*MEASURES, *FLAGS, *TEXTS)
CORE_MEASURES = ("age", "creatinine", "systolic_bp", "heart_rate", "haemoglobin", "bmi", "sodium", "lactate")
CORE_COVARIATES = (*CORE_MEASURES, "diabetes", "heart_failure", "sex", "admission")


def factor(name: str, rows: PatientChunk) -> Array:
    """Hospitals' means differ by half a standard deviation, so their patient mixes differ sharply."""
    return 0.5 * rows.trait(name) + 0.87 * rows.normal(name)


def is_level(rows: PatientChunk, column: str, level: str) -> Array:
    return (rows[column] == LEVELS[column].index(level)).astype(np.float32)


def flag(name: str, prevalence: float, loadings: Mapping[str, float], rows: PatientChunk) -> Array:
    return rows.chance(name, expit(logit(prevalence) + 0.25 * rows.trait(name) + combination(rows, loadings)))


def _text(name: str, rows: PatientChunk) -> Array:
    leans_on, levels = TEXTS[name]
    below, edges = rows.constant(0), []
    for level, (share, lean) in levels.items():
        if (level, rows.site.rank) != ("uninsured", RANK_WITHOUT_UNINSURED):
            below = below + share * np.exp(lean * rows[leans_on] + 0.3 * rows.trait(f"{name} {level}"))
        edges.append(below)
    point = rows.uniform(name) * below
    codes = np.sum([point > edge for edge in edges[:-1]], axis=0, dtype=np.int8)
    return np.where(codes < len(LEVELS[name]), codes, -1)


def _lactate(rows: PatientChunk) -> Array:
    if rows.site.rank == RANK_WITHOUT_LACTATE:
        return rows.constant(np.nan)
    return MEASURES["lactate"].draw("lactate", rows)


PATIENTS: dict[str, Formula] = {
    **{name: partial(factor, name) for name in FACTORS},
    **{name: partial(measure.draw, name) for name, measure in MEASURES.items()},
    **{f"z.{name}": partial(measure.standard, name) for name, measure in MEASURES.items()},
    **{name: partial(flag, name, *law) for name, law in FLAGS.items()},
    **{name: partial(_text, name) for name in TEXTS},
    "lactate": _lactate,
    "hospice": partial(flag, "hospice", 0.012, {"frailty": 1.0}),
    "patient_id": lambda rows: (rows.site.rank + 1) * 10**10 + rows.start + np.arange(rows.size),
    "eligible": lambda rows: np.ones(rows.size, bool),
}
