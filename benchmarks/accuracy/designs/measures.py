"""Hospitals whose outcomes are a later test's value and days in hospital. Testing depends on the arm."""

import numpy as np
import pandas as pd
from scipy.special import expit

from benchmarks.accuracy.designs import reference, tables

SIZES = (4000, 2500, 1200, 300)
_LAST_DAY, ON_VALUE = 270, -0.4
_CONCEPTS = {"target": [tables.TARGET], "comparator": [tables.COMPARATOR], "hba1c_test": [tables.TEST]}
_VALUE = {"concepts": "hba1c_test", "take": "latest", "unit": tables.UNIT}
VALUES = {
    "outcome": "hba1c",
    "outcome_type": "continuous",
    "secondary_outcomes": ["days_in_hospital"],
    "concepts": _CONCEPTS | {"admission": {"include": [tables.ADMISSION], "gap_days": 0}},
    "new_users": {"target": "target", "comparator": "comparator"},
    "measures": {
        "hba1c": _VALUE | {"days": [90, _LAST_DAY]},
        "days_in_hospital": {"concepts": "admission", "days": [3, 90], "take": "days"},
    },
}
ADMITTED = VALUES | {"outcome": "days_in_hospital > 0", "outcome_type": "binary", "secondary_outcomes": []}
PROXIES = VALUES | {
    "secondary_outcomes": [],
    "concepts": _CONCEPTS | {"lactate_test": [tables.LACTATE]},
    "measures": {"hba1c": VALUES["measures"]["hba1c"]},
    "lookbacks": {"earlier": _VALUE, "lactate": _VALUE | {"concepts": "lactate_test"}},
    "proxies": {"treatment": ["lactate"], "outcome": ["earlier"]},
}
ADJUSTED = ["age", *map(str, tables.CODES)]


def hospital(draw, size, hidden_sway=0.0):
    """Its tables, and a row for each patient with the true effects."""
    age, hidden, codes = draw.integers(40, 90, size), draw.normal(size=size), draw.random((20, size)) < 0.2
    frailty = (age - 65) / 30 + np.linspace(0.6, 0.0, 20) @ (codes - 0.2)
    earlier, lactate = 7 + 0.7 * (hidden + draw.normal(size=(2, size)) * 0.7)
    sway = hidden_sway * hidden if hidden_sway else earlier - 7
    treated = draw.random(size) < expit(0.8 * frailty + 0.6 * sway + draw.normal(0, 0.3))
    value = 7 + 0.5 * frailty + 0.6 * sway + ON_VALUE * treated + 0.6 * draw.normal(size=size)

    death, lost = np.ceil(draw.exponential([4000 * np.exp(-frailty), np.full(size, 1500.0)]))
    last_seen = np.minimum(np.minimum(death, lost), 2000)
    tested = draw.integers(90, _LAST_DAY + 1, size)
    is_tested = (tested <= last_seen) & (draw.random(size) < expit(0.6 + treated + 0.5 * frailty))
    chances = expit(-1 + 0.6 * frailty - 0.4 * np.array([[0], [1]]))
    admitted = draw.integers(1, 100, size)
    is_admitted = (draw.random(size) < np.where(treated, *chances[::-1])) & (admitted <= last_seen)
    discharged = admitted + draw.integers(0, 10, size)
    days = (np.minimum(np.minimum(discharged, 90), death) - np.maximum(admitted, 3) + 1).clip(0)

    made, everyone = tables.Hospital(draw, size), np.ones(size, bool)
    made.people(age, last_seen, death <= last_seen)
    made.records(tables.TARGET, treated, 0, 30)
    made.records(tables.COMPARATOR, ~treated, 0, 30)
    made.records(tables.TEST, everyone, -draw.integers(1, 200, size), earlier, tables.UNIT)
    made.records(tables.LACTATE, everyone & bool(hidden_sway), -5, lactate, tables.UNIT)
    made.records(tables.TEST, is_tested, tested, value, tables.UNIT)
    made.records(tables.ADMISSION, is_admitted, admitted, np.minimum(discharged, last_seen))
    for concept, has in zip(tables.CODES, codes, strict=True):
        made.records(concept, has, -draw.integers(1, 365, size))
    rows = pd.DataFrame(dict(zip(ADJUSTED, [age, *codes], strict=True)))
    return made, rows.assign(
        treated=treated,
        died=(death <= last_seen) & (death <= _LAST_DAY),
        earlier=earlier,
        lactate=lactate,
        value=np.where(is_tested, value, np.nan),
        days=np.where((lost < 90) & (lost < death), np.nan, days * is_admitted),
        on_days=(chances[1] - chances[0]) * days,
        on_admission=(chances[1] - chances[0]) * (days > 0),
    )


def values(rows):
    """By figure: the truth, and the reference's estimate and error."""
    terms, treated = reference.columns(rows, [*ADJUSTED, "earlier"]), rows.treated.to_numpy()
    return {
        "effect": (ON_VALUE, *reference.doubly_robust(terms, treated, rows.value.to_numpy())),
        "secondary_outcomes.days_in_hospital.effect": (
            rows.on_days.mean(),
            *reference.doubly_robust(terms, treated, rows.days.to_numpy()),
        ),
    }


def admissions(rows):
    terms, outcome = reference.columns(rows, [*ADJUSTED, "earlier"]), np.sign(rows.days.to_numpy())
    return {
        "effect": (
            rows.on_admission.mean(),
            *reference.doubly_robust(terms, rows.treated.to_numpy(), outcome),
        )
    }


def proximal(rows):
    rows = rows.dropna(subset="value")
    given = (rows[name].to_numpy(float) for name in ("treated", "value", "lactate", "earlier"))
    return {"effect": (ON_VALUE, *reference.two_stage(reference.columns(rows, ADJUSTED), *given))}
