"""Six held-out worlds, each a clinical story. Whoever works on the estimator must not read this file.

The coefficients are invented, to give plausible rates. Treatment and outcome read only the covariates as
they are written, and each hospital's traits.
"""

from __future__ import annotations

from dataclasses import replace
from functools import partial

import numpy as np

from fedeffect.synth.care import READMITTED, TREATMENT, event
from fedeffect.synth.causes import whole_chart
from fedeffect.synth.model import Array, Formula, PatientChunk, Variables, World, combination, expit
from fedeffect.synth.patients import is_level
from fedeffect.synth.shapes import filled

_DEFICITS = (
    *("diabetes", "hypertension", "heart_failure", "prior_stroke", "prior_infarction", "vascular_disease"),
    *("copd", "kidney_disease", "cancer", "dementia", "depression", "lives_alone"),
)
_DIAGNOSES = tuple(f"group_{i + 1:02}" for i in range(24))


def _story(
    world: World, added: Variables, preference: Formula, outcome: str, law: Variables, kind: str
) -> World:
    """The world with further covariates, its own prescribing and one outcome, which no profile describes."""
    covariates = (*world.study.covariates, *added)
    study = replace(
        world.study,
        title=f"Early anticoagulation and the outcome {outcome}",
        outcome=outcome,
        outcome_type=kind,
        covariates=covariates,
        profiles=(),
    )
    world = world.having({**added, **law, f"{TREATMENT}.preference": preference})
    return replace(world, columns=("patient_id", *covariates, TREATMENT, outcome), study=study)


def _bump(x: Array, centre: float, width: float) -> Array:
    return np.exp(-0.5 * np.square((x - centre) / width))


def _frailty(world: World) -> World:
    """The risk-treatment paradox: the fit need no treatment, the frailest are denied it and gain least."""

    def deficits(rows: PatientChunk) -> Array:
        count = combination(rows, dict.fromkeys(_DEFICITS, 1)) + (rows["medications"] >= 10)
        count = count + (rows["albumin"] < 3.2) + (rows["haemoglobin"] < 10.5) + (rows["bmi"] < 20)
        return count + np.maximum(rows["age"] - 70, 0) / 10

    def preference(rows: PatientChunk) -> Array:
        frail = expit((rows["deficits"] - 6.5 - 0.8 * rows.trait("caution")) / 0.9)
        need = 0.4 * np.minimum(rows["deficits"], 4) + 0.9 * rows["atrial_fibrillation"]
        barriers = 0.9 * rows["prior_bleed"] + 0.5 * is_level(rows, "payer", "uninsured")
        return -1.2 + 0.4 * rows.trait("rate") + need - 2.2 * frail - barriers + 0.15 * rows["z.heart_rate"]

    def risk(rows: PatientChunk) -> Array:
        burden = 0.09 * rows["deficits"] + 0.022 * np.square(np.minimum(rows["deficits"], 11))
        history = 0.4 * np.log1p(rows["prior_admissions"]) + 0.25 * rows["atrial_fibrillation"]
        hazard = np.exp(-2.7 + 0.15 * rows.trait("quality") + burden + history - 0.12 * rows["z.sodium"])
        benefit = -0.3 - 0.2 * rows["atrial_fibrillation"] + 0.04 * rows["deficits"]
        return -np.expm1(-hazard * np.exp(rows[TREATMENT] * (benefit + 0.4 * rows["prior_bleed"])))

    world = whole_chart(world).having({"deficits": deficits})
    return _story(world, {}, preference, READMITTED, event(READMITTED, risk), "binary")


def _epidemic(world: World) -> World:
    """Hospitals adopt the treatment at their own dates, and use it most in the waves that strain them."""

    def surge(rows: PatientChunk) -> Array:
        day = rows["admission_day"] - 18 * rows.trait("region")
        return _bump(day, 130, 35) + 0.8 * _bump(day, 390, 50) + 0.5 * _bump(day, 640, 35)

    def night(rows: PatientChunk) -> Array:
        return ((rows["admission_hour"] >= 20) | (rows["admission_hour"] < 7)).astype(np.float32)

    def occupancy(rows: PatientChunk) -> Array:
        usual = 83 + 3 * rows.trait("beds") + 5 * rows.normal("occupancy")
        return np.round(np.clip(usual + 10 * rows["surge"], 55, 110))

    def preference(rows: PatientChunk) -> Array:
        adopted = expit((rows["admission_day"] - 300 - 110 * rows.trait("adoption")) / 30)
        hypoxic = expit((93 - rows["oxygen_saturation"]) / 1.2)
        setting = 1.1 * adopted + 1.4 * rows["surge"] - (0.6 + 0.3 * rows.trait("cover")) * night(rows)
        return -1.5 + 0.3 * rows.trait("rate") + setting + (0.5 + adopted) * hypoxic - 0.15 * rows["z.age"]

    def risk(rows: PatientChunk) -> Array:
        hypoxia = np.maximum(94 - rows["oxygen_saturation"], 0)
        strain = 0.05 * np.maximum(rows["occupancy"] - 90, 0) + 0.25 * night(rows)
        patient = (0.45 + 0.3 * rows["surge"]) * rows["z.age"] + 0.17 * hypoxia + 0.2 * rows["z.creatinine"]
        period = 1.1 * rows["surge"] - 0.5 * rows["admission_day"] / 730
        benefit = -0.15 - 0.35 * _bump(rows["oxygen_saturation"], 92, 2.5) + 0.08 * rows.trait("dose")
        return expit(
            -2.4 + 0.2 * rows.trait("quality") + strain + patient + period + rows[TREATMENT] * benefit
        )

    added: Variables = {
        "admission_day": lambda rows: np.floor(730 * rows.uniform("day")),
        "admission_hour": lambda rows: np.floor(15 + 5.5 * rows.normal("hour")) % 24,
        "occupancy": occupancy,
        "oxygen_saturation": world.variables["oxygen_saturation"],
    }
    return _story(world.having({"surge": surge}), added, preference, "died", event("died", risk), "binary")


def _embolism(world: World) -> World:
    """Skewed markers, ordered on suspicion and read against cut-offs. Only those with a clot gain."""

    def marker(name: str, centre: float, spread: float, limits: tuple[int, int], rows: PatientChunk) -> Array:
        level = 0.6 * rows["clot"] + 0.35 * rows["frailty"] + 0.3 * rows["renal"] + 0.6 * rows.normal(name)
        ordered = expit(0.6 + 0.6 * rows.trait(f"{name} ordered") + 0.7 * rows["clot"])
        value = np.round(np.clip(centre * np.exp(spread * level), *limits))
        return np.where(rows.chance(f"{name} ordered", ordered), value, np.nan)

    def above(rows: PatientChunk, name: str, limit: Array | float) -> Array:
        return np.nan_to_num(np.maximum(np.log(rows[name] / limit), 0))

    def likelihood(rows: PatientChunk) -> Array:
        dimer = above(rows, "d_dimer", 10 * np.maximum(rows["age"], 50))
        history = 0.9 * rows["cancer"] + 0.7 * rows["surgery"] + 0.3 * rows["z.heart_rate"]
        return expit(-2.2 + 1.7 * dimer + history)

    def preference(rows: PatientChunk) -> Array:
        limit = 10 * np.maximum(rows["age"], 50) if rows.trait("age-adjusted limit") > 0 else 500
        signs = 1.2 * (rows["d_dimer"] > limit) + 0.8 * (rows["troponin"] > 14) + 0.9 * rows["likelihood"]
        bedside = 0.5 * (rows["heart_rate"] > 100) + 0.7 * (rows["systolic_bp"] < 95)
        caution = 0.8 * rows["surgery"] + 0.9 * (rows["haemoglobin"] < 9)
        return -1.4 + 0.4 * rows.trait("rate") + signs + bedside - caution

    def risk(rows: PatientChunk) -> Array:
        injury = np.tanh(0.8 * above(rows, "troponin", 10))
        shock = expit((100 - rows["systolic_bp"]) / 7)
        clot = rows["likelihood"] * (0.12 + 0.35 * injury + 0.25 * shock) * (1 - 0.4 * rows[TREATMENT])
        bleed = expit(-4.4 + 0.4 * rows["z.age"] - 0.45 * rows["z.haemoglobin"] + 0.6 * rows[TREATMENT])
        other = expit(-3.1 + 0.2 * rows.trait("quality") + 0.4 * rows["z.age"] + rows["cancer"] + injury)
        return 1 - (1 - clot) * (1 - bleed) * (1 - other)

    added: Variables = {
        "d_dimer": partial(marker, "d_dimer", 650, 1.15, (190, 20_000)),
        "troponin": partial(marker, "troponin", 9, 1.4, (5, 10_000)),
        **{name: world.variables[name] for name in ("cancer", "surgery")},
    }
    world = world.having(
        {"clot": lambda rows: 0.5 * rows["acuity"] + 0.87 * rows.normal("clot"), "likelihood": likelihood}
    )
    return _story(world, added, preference, "deteriorated", event("deteriorated", risk), "binary")


def _case_mix(world: World) -> World:
    """Hospitals specialise, and each diagnosis has its own marker of severity, which also lengthens stays."""
    markers = ("z.creatinine", "z.heart_rate", "z.lactate", "z.age", "z.white_cells", "z.respiratory_rate")

    def diagnosis(rows: PatientChunk) -> Array:
        shares = np.exp([0.7 * rows.trait(name) for name in _DIAGNOSES]) / np.arange(3, len(_DIAGNOSES) + 3)
        return (
            rows.random("diagnosis").choice(len(shares), rows.size, p=shares / shares.sum()).astype(np.int8)
        )

    def by_group(rows: PatientChunk, name: str) -> Array:
        return rows.shared(name).standard_normal(len(_DIAGNOSES))[rows["diagnosis"]]

    def grade(rows: PatientChunk) -> Array:
        marker = np.choose(rows["diagnosis"] % len(markers), [rows[name] for name in markers])
        return 2 * expit(2 * (marker - 0.5)) - 0.7

    def preference(rows: PatientChunk) -> Array:
        habits = np.array([rows.trait(f"{name} habit") for name in _DIAGNOSES])[rows["diagnosis"]]
        pathway = 0.35 * by_group(rows, "stay") + 0.3 * by_group(rows, "pathway") + 0.35 * habits
        elective = is_level(rows, "admission", "elective")
        return -0.4 + 0.3 * rows.trait("rate") + pathway + (1.2 - elective) * rows["grade"] + 0.4 * elective

    def mean(rows: PatientChunk) -> Array:
        elective = is_level(rows, "admission", "elective")
        illness = 0.3 * by_group(rows, "stay") + (0.5 - 0.3 * elective) * rows["grade"] - 0.3 * elective
        discharge = 0.25 * rows["lives_alone"] * expit((rows["age"] - 78) / 4) + 0.12 * rows.trait("beds")
        benefit = -0.08 + 0.06 * by_group(rows, "benefit") + 0.05 * np.maximum(rows["z.creatinine"], 0)
        return 1 + np.exp(
            1.5 + illness + discharge + 0.15 * rows["heart_failure"] + rows[TREATMENT] * benefit
        )

    def days(rows: PatientChunk) -> Array:
        luck = rows.random("stay").gamma(2.5, 1 / 2.5, rows.size)
        return 1 + rows.random("days").poisson((rows["days_in_hospital.mean"] - 1) * luck)

    added: Variables = {
        "diagnosis": diagnosis,
        **{name: world.variables[name] for name in ("white_cells", "respiratory_rate", "lives_alone")},
    }
    world = replace(world.having({"grade": grade}), levels={**world.levels, "diagnosis": _DIAGNOSES})
    law = {"days_in_hospital.mean": mean, "days_in_hospital": days}
    return _story(world, added, preference, "days_in_hospital", law, "continuous")


def _trajectories(world: World) -> World:
    """Clinicians heed the change from a patient's own baseline, which is often not on file."""

    def on_file(rows: PatientChunk, value: Array) -> Array:
        known = rows.chance("on file", expit(1.5 + 0.6 * rows.trait("records") + 0.5 * rows["frailty"]))
        return np.where(known, value, np.nan)

    def earlier_creatinine(rows: PatientChunk) -> Array:
        injury = rows.chance("injury", expit(-1.3 + 0.7 * rows["acuity"] + 0.5 * rows["z.creatinine"]))
        rise = 0.09 * rows.normal("drift") + injury * (0.15 + 0.6 * rows.uniform("rise"))
        return on_file(rows, np.round(np.maximum(rows["creatinine"] * np.exp(-rise), 0.3), 2))

    def earlier_haemoglobin(rows: PatientChunk) -> Array:
        fall = 0.6 * rows.normal("dilution") + rows.chance("bled", 0.15) * (1 + 2 * rows.uniform("fall"))
        return on_file(rows, np.round(filled(rows, "haemoglobin") + fall, 1))

    def rise(rows: PatientChunk) -> Array:
        return np.nan_to_num(np.log(rows["creatinine"] / rows["earlier_creatinine"]))

    def fall(rows: PatientChunk) -> Array:
        return np.nan_to_num(rows["earlier_haemoglobin"] - rows["haemoglobin"])

    def filtration(rows: PatientChunk) -> Array:
        """The shape of the CKD-EPI equation, at the baseline creatinine."""
        knee = 0.9 - 0.2 * is_level(rows, "sex", "female")
        ratio = rows["creatinine"] * np.exp(-rise(rows)) / knee
        return 142 * np.minimum(ratio, 1) ** -0.27 * np.maximum(ratio, 1) ** -1.2 * 0.9938 ** rows["age"]

    def preference(rows: PatientChunk) -> Array:
        injured = expit((rise(rows) - 0.35 - 0.06 * rows.trait("alert")) / 0.05)
        caution = 1.4 * injured + 1.2 * expit((fall(rows) - 2) / 0.3) + 1.3 * (rows["filtration"] < 30)
        need = 0.3 * rows["z.age"] + 0.6 * rows["heart_failure"] + 0.3 * rows["diabetes"]
        return 0.2 + 0.5 * rows.trait("rate") + need - caution

    def mean(rows: PatientChunk) -> Array:
        lasting = np.maximum(rise(rows) - 0.2, 0) * (0.45 + 0.3 * rows["diabetes"])
        loss = lasting + 0.04 * np.maximum(fall(rows) - 1, 0) + 0.04 * rows["heart_failure"]
        untreated = rows["filtration"] * np.exp(-0.03 + 0.015 * rows.trait("assay") - loss)
        benefit = 1.2 + 0.7 * np.tanh(rows["z.age"]) - 2 * expit(3 * (rows["z.creatinine"] - 1))
        return untreated + rows[TREATMENT] * (benefit + 0.3 * rows.trait("dose"))

    def measured(rows: PatientChunk) -> Array:
        expected = rows["egfr_90d.mean"]
        return np.round(expected * np.exp(0.16 * rows.normal("egfr") - 0.16**2 / 2), 1)

    added = {"earlier_creatinine": earlier_creatinine, "earlier_haemoglobin": earlier_haemoglobin}
    law = {"filtration": filtration, "egfr_90d.mean": mean, "egfr_90d": measured}
    story = _story(world, added, preference, "egfr_90d", law, "continuous")
    # This effect adds to the outcome and depends on the modifiers alone, so profiles have a truth.
    return replace(story, study=replace(story.study, profiles=world.study.profiles))


def _stroke(world: World) -> World:
    """Stroke centres treat graver cases, and other hospitals the mild. Scores have a ceiling."""

    def centre(rows: PatientChunk) -> bool:
        return rows.site.rank in (0, 2, 5)

    def stroke_scale(rows: PatientChunk) -> Array:
        level = 1.6 + 0.35 * centre(rows) + 0.4 * rows["acuity"] + 0.65 * rows.normal("scale")
        return np.minimum(np.floor(np.exp(level)), 40)

    def hours(rows: PatientChunk) -> Array:
        value = np.exp(
            1.7 - 0.03 * rows["stroke_scale"] + 0.2 * rows.trait("rural") + 0.9 * rows.normal("hours")
        )
        heaped = np.where(value > 12, 6 * np.round(value / 6), np.round(2 * value) / 2)
        return np.where(rows.chance("woke with it", 0.2), np.nan, np.minimum(heaped, 96))

    def disability(rows: PatientChunk) -> Array:
        return np.clip(np.floor(0.6 + rows["frailty"] + 0.8 * rows.normal("disability")), 0, 5)

    def early(rows: PatientChunk) -> Array:
        return np.nan_to_num(np.exp(-rows["hours_since_onset"] / 6), nan=0.25)

    def preference(rows: PatientChunk) -> Array:
        favoured = (12 if centre(rows) else 5) * np.exp(0.2 * rows.trait("window"))
        suited = _bump(np.log1p(rows["stroke_scale"]), np.log1p(favoured), 0.6)
        futile = (rows["prior_disability"] >= 3) | ((rows["age"] > 80) & (rows["stroke_scale"] > 15))
        caution = 1.2 * futile + 0.9 * (rows["systolic_bp"] > 170)
        need = suited * (1.3 + 1.6 * early(rows)) + 0.8 * rows["atrial_fibrillation"]
        return -1.4 + 0.35 * rows.trait("rate") + need - caution

    def mean(rows: PatientChunk) -> Array:
        scale, age = rows["stroke_scale"], rows["z.age"]
        damage = 4.2 * np.tanh(scale / 16) * (1 + 0.18 * age) + 0.15 * np.square(rows["z.systolic_bp"] - 0.7)
        reserve = 3.6 + 0.2 * rows.trait("rehabilitation") - 0.25 * age - 0.25 * rows["diabetes"]
        bleeding = 0.5 * expit((scale - 18) / 3) * (1 + (rows["systolic_bp"] > 160))
        benefit = 0.7 * early(rows) + 0.15 * rows["atrial_fibrillation"] - bleeding
        ceiling = 100 - 2.8 * np.square(rows["prior_disability"])
        return ceiling * (0.01 + 0.98 * expit(reserve - damage + rows[TREATMENT] * benefit))

    def score(rows: PatientChunk) -> Array:
        """Twenty items of five points, which a patient tends to pass or fail together."""
        share = rows["independence_score.mean"] / 100
        return 5 * rows.random("items").binomial(20, rows.random("ability").beta(3 * share, 3 * (1 - share)))

    added: Variables = {
        "stroke_scale": stroke_scale,
        "hours_since_onset": hours,
        "prior_disability": disability,
        "atrial_fibrillation": world.variables["atrial_fibrillation"],
    }
    law = {"independence_score.mean": mean, "independence_score": score}
    return _story(world, added, preference, "independence_score", law, "continuous")


STORIES = (_frailty, _epidemic, _embolism, _case_mix, _trajectories, _stroke)
