"""Readmission as a time to event, with death competing and with censoring that is informative.

Given the covariates and the arm, each hazard is constant from the landmark on. With r the readmission hazard,
k that plus the hazard of death, and d the days from landmark to horizon, the risk is r (1 - exp(-k d)) / k.
Before the landmark the treatment does nothing, but those who leave early are recorded as untreated: that is
the immortal-time trap. The truth is for patients still followed at the landmark.

Two restricted means have truths as outcomes of their own, though no table holds them: ``days_lost`` to
readmission, and ``days_event_free``.
"""

from __future__ import annotations

from dataclasses import replace
from functools import partial

import numpy as np

from fedeffect.synth.care import READMITTED, RECOVERY, TREATMENT
from fedeffect.synth.model import Array, Formula, PatientChunk, World, combination

HORIZON = 90
LAST_DAY = 180
LANDMARK = 7

# Each daily hazard in a typical untreated patient, with its log hazard ratios.
_HAZARDS = {
    "readmission": (0.0025, {"prognosis": 0.6}),
    "death": (0.0012, {"prognosis": 0.7, "z.age": 0.3}),
    "censoring": (0.003, {"severity": 0.4, "z.age": -0.2}),
}


def _hazard(cause: str, rows: PatientChunk) -> Array:
    typical, weights = _HAZARDS[cause]
    return typical * np.exp(np.clip(combination(rows, weights), -3, 1.6))


def _ratio(cause: str, rows: PatientChunk) -> Array:
    if cause == "readmission":
        return np.exp(rows[TREATMENT] * 9 * rows["effect"])
    return np.exp(rows[TREATMENT] * np.float32(-0.15 if cause == "death" else 0.6))


def _day(cause: str, landmark: int, rows: PatientChunk) -> Array:
    """When this cause would strike if no other did."""
    untreated = rows.random(cause).standard_exponential(rows.size) / rows[f"{cause}.hazard"]
    return np.where(
        untreated < landmark, untreated, landmark + (untreated - landmark) / rows[f"{cause}.ratio"]
    )


def _truths(landmark: int) -> dict[str, Formula]:
    days = HORIZON - landmark

    def rate(rows: PatientChunk, cause: str) -> Array:
        return rows[f"{cause}.hazard"].astype(np.float64) * rows[f"{cause}.ratio"]

    def event_day(rows: PatientChunk) -> Array:
        return np.minimum(np.minimum(rows["readmission.day"], rows["death.day"]), HORIZON)

    return {
        "rate": lambda rows: rate(rows, "readmission") + rate(rows, "death"),
        "days_event_free.mean": lambda rows: -np.expm1(-days * rows["rate"]) / rows["rate"],
        "days_event_free": lambda rows: event_day(rows) - landmark,
        f"{READMITTED}.mean": lambda rows: rate(rows, "readmission") * rows["days_event_free.mean"],
        READMITTED: lambda rows: (rows["readmission.day"] == event_day(rows)).astype(np.int8),
        "days_lost.mean": lambda rows: (
            rate(rows, "readmission") / rows["rate"] * (days - rows["days_event_free.mean"])
        ),
        "days_lost": lambda rows: rows[READMITTED] * (HORIZON - event_day(rows)),
    }


def censoring(world: World, landmark: int = 0) -> World:
    def last_day(rows: PatientChunk) -> Array:
        return np.minimum(np.min([rows[f"{cause}.day"] for cause in _HAZARDS], axis=0), LAST_DAY)

    def ended_by(cause: str, rows: PatientChunk) -> Array:
        return (rows[f"{cause}.day"] == rows["last_day"]).astype(np.int8)

    variables: dict[str, Formula] = {
        **{f"{cause}.hazard": partial(_hazard, cause) for cause in _HAZARDS},
        **{f"{cause}.ratio": partial(_ratio, cause) for cause in _HAZARDS},
        **{f"{cause}.day": partial(_day, cause, landmark) for cause in _HAZARDS},
        **_truths(landmark),
        "last_day": last_day,
        "days_to_event": lambda rows: np.ceil(100 * rows["last_day"]) / 100,
        "died": partial(ended_by, "death"),
        "eligible": lambda rows: rows["last_day"] > landmark,
    }
    follow_up = {"follow_up": {"time": "days_to_event", "horizon": HORIZON, "competing": "died"}}
    return replace(
        world.having(variables),
        columns=(*(name for name in world.columns if name != RECOVERY), "died", "days_to_event"),
        recorded={**world.recorded, READMITTED: partial(ended_by, "readmission")},
        study=replace(world.study, outcome_type="survival", profiles=(), sections=follow_up),
    )


def delayed_treatment(world: World) -> World:
    """Treatment starts in the first week. A tenth of controls get it later, when it no longer helps."""

    def treatment_day(rows: PatientChunk) -> Array:
        late = np.where(
            rows.chance("treated late", 0.1), LANDMARK + 1 + 30 * rows.uniform("late day"), np.inf
        )
        day = np.round(np.where(rows[TREATMENT], LANDMARK * rows.uniform("treatment day"), late), 2)
        return np.where(day < rows["last_day"], day, np.nan)

    def ever_treated(rows: PatientChunk) -> Array:
        return np.isfinite(rows["treatment_day"]).astype(np.int8)

    world = censoring(world, LANDMARK)
    follow_up = {**world.study.sections["follow_up"], "treatment_time": "treatment_day", "landmark": LANDMARK}
    return replace(
        world.having({"treatment_day": treatment_day}),
        columns=(*world.columns, "treatment_day"),
        recorded={**world.recorded, TREATMENT: ever_treated},
        study=replace(world.study, sections={"follow_up": follow_up}),
    )
