"""The full chart: 50 covariates, and enough treatments and outcomes for 200 distinct studies."""

from __future__ import annotations

from dataclasses import replace
from functools import partial
from itertools import product

from fedeffect.synth.care import READMITTED, RECOVERY, SUBGROUPS, TREATMENT, event, treatment
from fedeffect.synth.model import Array, Formula, PatientChunk, World, combination, expit, logit
from fedeffect.synth.patients import ALL_COVARIATES
from fedeffect.synth.study import Condition

# Each further treatment's share, and how strongly severity steers it.
TREATMENTS = {
    "early_mobilisation": (0.5, -0.7),
    "broad_antibiotics": (0.3, 0.9),
    "pharmacist_review": (0.35, 0.4),
    "discharge_call": (0.55, 0.2),
}

# Each further event's typical risk, and its log odds ratios. No treatment touches a negative control.
EVENTS: dict[str, tuple[float, dict[str, float]]] = {
    "died_90d": (0.04, {"prognosis": 0.9, TREATMENT: -0.1, "broad_antibiotics": -0.15}),
    "major_bleed": (
        0.015,
        {"prognosis": 0.4, "prior_bleed": 0.9, TREATMENT: 0.45, "pharmacist_review": -0.2},
    ),
    "emergency_visit": (0.2, {"prognosis": 0.5, "discharge_call": -0.2, "early_mobilisation": -0.12}),
}
NEGATIVE_CONTROLS: dict[str, tuple[float, dict[str, float]]] = {
    "ingrown_nail_1y": (0.02, {"severity": 0.15, "diabetes": 0.5}),
    "cataract_1y": (0.05, {"severity": 0.2, "z.age": 0.6}),
    "ear_wax_1y": (0.04, {"severity": 0.1, "z.age": 0.3}),
    "ankle_sprain_1y": (0.02, {"severity": -0.3}),
    "dermatitis_1y": (0.06, {"severity": 0.25}),
}

ADULTS: Condition = (("age", ">=", 18), ("hospice", "=", 0))
COHORTS: dict[str, Condition] = {
    "adults": ADULTS,
    "older adults": (("age", ">=", 65), ("hospice", "=", 0)),
    "emergencies": (*ADULTS, ("admission", "=", "emergency")),
    "hypertension": (*ADULTS, ("hypertension", "=", 1)),
    "no surgery": (*ADULTS, ("surgery", "=", 0)),
    "no cancer": (*ADULTS, ("cancer", "=", 0)),
    "ward care": (*ADULTS, ("intensive_care", "=", 0)),
    "medicare": (*ADULTS, ("payer", "=", "medicare")),
}
MORE_SUBGROUPS: dict[str, Condition] = {
    "heart_failure": (("heart_failure", "=", 1),),
    "atrial_fibrillation": (("atrial_fibrillation", "=", 1),),
    "anaemia": (("haemoglobin", "<", 10),),
    "obesity": (("bmi", ">=", 30),),
    "older_men": (("age", ">=", 65), ("sex", "=", "male")),
}


def _risk(name: str, typical: float, weights: dict[str, float], rows: PatientChunk) -> Array:
    return expit(logit(typical) + 0.2 * rows.trait(name) + combination(rows, weights))


def full_tables(world: World) -> World:
    """Treatments are independent given the covariates, so none confounds the study of another."""
    variables: dict[str, Formula] = {}
    for name, (share, confounding) in TREATMENTS.items():
        variables |= treatment(name, share, confounding, variety=1.0)
    for name, law in (EVENTS | NEGATIVE_CONTROLS).items():
        variables |= event(name, partial(_risk, name, *law))
    study = replace(
        world.study, covariates=ALL_COVARIATES, cohort=ADULTS, subgroups=SUBGROUPS | MORE_SUBGROUPS
    )
    treatments, outcomes = (TREATMENT, *TREATMENTS), (READMITTED, RECOVERY, *EVENTS)
    others = tuple(
        replace(
            study,
            title=f"{given} and {outcome}: {cohort}".replace("_", " ").capitalize(),
            treatment=given,
            outcome=outcome,
            outcome_type="continuous" if outcome == RECOVERY else "binary",
            cohort=COHORTS[cohort],
            profiles=(),
        )
        for cohort, given, outcome in product(COHORTS, treatments, outcomes)
    )
    return replace(
        world.having(variables),
        columns=("patient_id", *ALL_COVARIATES, "hospice", *treatments, *outcomes, *NEGATIVE_CONTROLS),
        study=study,
        other_studies=others,
    )
