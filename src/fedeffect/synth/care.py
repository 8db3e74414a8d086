"""How hospitals treat and how patients fare: the laws from which every scenario starts."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from fedeffect.synth.model import (
    Array,
    Formula,
    PatientChunk,
    Site,
    Variables,
    World,
    combination,
    expit,
    logit,
)
from fedeffect.synth.patients import CORE_COVARIATES, LEVELS, PATIENTS
from fedeffect.synth.study import Condition, Study

TREATMENT = "early_anticoagulation"
READMITTED = "readmitted"
RECOVERY = "recovery_score"

# Points of the continuous outcome that stand for one unit of risk, so one effect serves both outcomes.
POINTS_PER_RISK = -40.0

SUBGROUPS: dict[str, Condition] = {
    "age_80_plus": (("age", ">=", 80),),
    "age_under_50": (("age", "<", 50),),
    "women": (("sex", "=", "female"),),
    "diabetes": (("diabetes", "=", 1),),
    "poor_kidney_function": (("creatinine", ">=", 1.5),),
}
PROFILES = tuple(
    {"age": age, "creatinine": creatinine}
    for age in (45.0, 60.0, 72.0, 85.0)
    for creatinine in (0.7, 1.1, 1.8)
)
STUDY = Study(
    title="Early anticoagulation and 90-day readmission",
    treatment=TREATMENT,
    outcome=READMITTED,
    outcome_type="binary",
    covariates=CORE_COVARIATES,
    modifiers=("age", "creatinine"),
    subgroups=SUBGROUPS,
    profiles=PROFILES,
)


def smooth_effect(rows: PatientChunk) -> Array:
    """A risk difference from -0.075 to 0.015: the old gain most, and failing kidneys undo the gain."""
    return -0.03 - 0.025 * np.tanh(0.7 * rows["z.age"]) + 0.02 * np.tanh(0.7 * rows["z.creatinine"])


def treatment(name: str, share: float, confounding: float, variety: float) -> Variables:
    """A treatment that sicker patients get more often, under a policy that is each hospital's own.

    ``variety`` scales how much hospitals differ: in their rate, in how far they heed severity, and in which
    other covariates sway them. Nobody's propensity is within 0.02 of certainty.
    """

    def preference(rows: PatientChunk) -> Array:
        habits = ("z.age", "z.creatinine", "z.haemoglobin", "diabetes")
        sway = combination(rows, {habit: 0.3 * variety * rows.trait(f"{name} {habit}") for habit in habits})
        heed = confounding * (1 + 0.35 * variety * rows.trait(f"{name} heed"))
        return logit(share) + 0.6 * variety * rows.trait(f"{name} rate") + heed * rows["indication"] + sway

    return {
        f"{name}.preference": preference,
        f"{name}.propensity": lambda rows: 0.02 + 0.96 * expit(rows[f"{name}.preference"]),
        name: lambda rows: rows.chance(name, rows[f"{name}.propensity"]),
    }


def event(name: str, risk: Formula) -> Variables:
    return {f"{name}.mean": risk, name: lambda rows: rows.chance(name, rows[f"{name}.mean"])}


def amount(name: str, mean: Formula, spread: float) -> Variables:
    return {
        f"{name}.mean": mean,
        f"{name}.noise": lambda rows: spread * rows.normal(name),
        name: lambda rows: np.round(rows[f"{name}.mean"] + rows[f"{name}.noise"], 1),
    }


def _prognosis(rows: PatientChunk) -> Array:
    """The outcome's linear predictor: severity with this hospital's slope, and a few further causes."""
    local = {"severity": 0.9 + 0.1 * rows.trait("gradient"), "z.age": 0.15, "z.bmi": 0.1 * rows.trait("diet")}
    return combination(rows, local) + 0.25 * rows.trait("quality")


def _readmission_risk(rows: PatientChunk) -> Array:
    """The effect adds to the risk, so that it depends on the modifiers alone and profiles have a truth."""
    return 0.08 + 0.7 * expit(rows["prognosis"] - 1.6) + rows[TREATMENT] * rows["effect"]


def _recovery(rows: PatientChunk) -> Array:
    return 60 - 4 * rows["prognosis"] + POINTS_PER_RISK * rows[TREATMENT] * rows["effect"]


def network(sizes: Sequence[int], seed: int, severity: Formula, confounding: float, variety: float) -> World:
    """Twelve covariates, one treatment, a binary and a continuous outcome, and one shared effect."""
    digits = max(2, len(str(len(sizes))))
    return World(
        sites=tuple(Site(f"hospital_{rank + 1:0{digits}}", rank, rows) for rank, rows in enumerate(sizes)),
        seed=seed,
        variables={
            **PATIENTS,
            "severity": severity,
            "indication": lambda rows: rows["severity"],
            "prognosis": _prognosis,
            "effect": smooth_effect,
            **treatment(TREATMENT, 0.4, confounding, variety),
            **event(READMITTED, _readmission_risk),
            **amount(RECOVERY, _recovery, 5.0),
        },
        columns=("patient_id", *CORE_COVARIATES, TREATMENT, READMITTED, RECOVERY),
        levels=LEVELS,
        study=STUDY,
    )
