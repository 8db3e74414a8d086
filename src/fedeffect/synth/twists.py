"""Changes to a world, each making one thing hard. They compose, in any sensible order."""

from __future__ import annotations

import math
from dataclasses import replace
from functools import partial

import numpy as np

from fedeffect.synth.care import POINTS_PER_RISK, READMITTED, RECOVERY, TREATMENT, event
from fedeffect.synth.model import Array, Formula, PatientChunk, Site, World, combination, expit, logit
from fedeffect.synth.patients import FACTORS

# The standard deviation of hospitals' departures from the common effect, in recovery points.
SITE_SPREAD = 0.6
# About that of a row's doubly robust score for the recovery score, under mild confounding.
_SCORE_SD = 10.5


def continuous(world: World) -> World:
    """Study the recovery score, whose scale leaves room for any effect."""
    return _studying(world, RECOVERY, "continuous", "recovery")


def _studying(world: World, outcome: str, kind: str, words: str) -> World:
    study = replace(
        world.study, title=f"Early anticoagulation and {words}", outcome=outcome, outcome_type=kind
    )
    others = (name for name in world.columns if name not in (READMITTED, RECOVERY, outcome))
    return replace(world, study=study, columns=(*others, outcome))


def _marking(world: World, mark: str, sites: tuple[Site, ...]) -> World:
    return replace(world, marks={**world.marks, mark: tuple(site.name for site in sites)})


def departure(world: World, site: Site) -> float:
    """How far ``sites_vary`` moves this site's effect from the common function, in recovery points."""
    return SITE_SPREAD * PatientChunk(world, site, 0, 0).trait("departure")


def sites_vary(world: World) -> World:
    common = world.variables["effect"]
    varied = {"effect": lambda rows: common(rows) + departure(rows.world, rows.site) / POINTS_PER_RISK}
    return continuous(world.having(varied))


def small_family(world: World) -> World:
    """In the smallest third of hospitals the treatment does harm, and most to the old."""
    family, common = world.sites[-(len(world.sites) // 3) :], world.variables["effect"]

    def effect(rows: PatientChunk) -> Array:
        return 0.02 + 0.015 * np.tanh(0.7 * rows["z.age"]) if rows.site in family else common(rows)

    return _marking(continuous(world.having({"effect": effect})), "family", family)


def small_strays(world: World) -> World:
    """Only the smallest third depart, up or down by about 2.2 standard errors: the worst case for borrowing.

    The large hospitals agree exactly, and no small one is far enough out to be seen by itself.
    """
    strays, common = world.sites[-(len(world.sites) // 3) :], world.variables["effect"]

    def effect(rows: PatientChunk) -> Array:
        points = (rows.site in strays) * (-1) ** rows.site.rank * 2.2 * _SCORE_SD / math.sqrt(rows.site.rows)
        return common(rows) + points / POINTS_PER_RISK

    return _marking(continuous(world.having({"effect": effect})), "strays", strays)


def jagged_effect(world: World) -> World:
    """An effect that no smooth basis holds: jumps at two ages, and a narrow pocket of harm."""

    def effect(rows: PatientChunk) -> Array:
        band = (rows["age"] >= 58) & (rows["age"] < 75)
        pocket = np.exp(-(((rows["age"] - 85) / 6) ** 2) - ((rows["z.creatinine"] - 1.3) / 0.5) ** 2)
        return 0.07 * pocket - 0.05 * band - 0.015 * np.sign(np.sin(4 * rows["z.creatinine"])) - 0.01

    return continuous(world.having({"effect": effect}))


def corrupt(world: World) -> World:
    """The largest hospital and a tenth of the rest get their extracts wrong, each in one of three ways."""
    others = PatientChunk(world, world.sites[0], 0, 0).shared("corrupt").permutation(len(world.sites) - 1) + 1
    ranks = [0, *sorted(others[: round(len(others) / 10)].tolist())]
    faults = {rank: ("swapped", "invented", "lost")[(world.seed + i) % 3] for i, rank in enumerate(ranks)}

    def arm(rows: PatientChunk) -> Array:
        return 1 - rows[TREATMENT] if faults.get(rows.site.rank) == "swapped" else rows[TREATMENT]

    def outcome(rows: PatientChunk) -> Array:
        if faults.get(rows.site.rank) == "invented":
            return rows[READMITTED] | (rows[TREATMENT] & rows.chance("invented", 0.15))
        if faults.get(rows.site.rank) == "lost":
            return rows[READMITTED] & (1 - (rows[TREATMENT] & rows.chance("lost", 0.5)))
        return rows[READMITTED]

    spoilt = replace(world, recorded={**world.recorded, TREATMENT: arm, READMITTED: outcome})
    return _marking(spoilt, "corrupt", tuple(world.sites[rank] for rank in ranks))


def other_units(world: World) -> World:
    """The largest hospital sends creatinine in micromoles a litre, not milligrams a decilitre."""

    def creatinine(rows: PatientChunk) -> Array:
        return np.round(88.4 * rows["creatinine"]) if rows.site.rank == 0 else rows["creatinine"]

    miscoded = replace(world, recorded={**world.recorded, "creatinine": creatinine})
    return _marking(miscoded, "miscoded", world.sites[:1])


def largest_absent(world: World) -> World:
    """Marks the largest tenth of hospitals, for whoever runs the study to leave out."""
    return _marking(world, "absent", world.sites[: max(1, len(world.sites) // 10)])


def rare_and_null(world: World) -> World:
    """About two events in a thousand patients, and no effect at all."""
    rare = event("brain_bleed", lambda rows: expit(logit(0.0015) + 0.7 * rows["prognosis"]))
    return _studying(world.having(rare), "brain_bleed", "binary", "bleeding in the brain")


def heavy_tails(world: World) -> World:
    """Costs, with log-normal noise of log scale 1.3: the costliest 1% of stays make a sixth of the bill."""

    def mean(rows: PatientChunk) -> Array:
        return 4_000 + 6_000 * np.exp(0.4 * rows["prognosis"]) + 40_000 * rows["effect"] * rows[TREATMENT]

    def cost(rows: PatientChunk) -> Array:
        return np.round(rows["cost.mean"] * np.exp(1.3 * rows.normal("cost") - 1.3**2 / 2))

    return _studying(world.having({"cost.mean": mean, "cost": cost}), "cost", "continuous", "cost")


def poor_overlap(world: World) -> World:
    """Prescribers are nearly certain, so many patients have almost no chance of one arm."""
    return world.having({f"{TREATMENT}.propensity": lambda rows: expit(2 * rows[f"{TREATMENT}.preference"])})


def contraindication(world: World) -> World:
    """Nobody over 85 is treated anywhere, so no data bear on the effect for them."""
    usual = world.variables[f"{TREATMENT}.propensity"]
    return world.having({f"{TREATMENT}.propensity": lambda rows: usual(rows) * (rows["age"] <= 85)})


def missing_outcomes(world: World) -> World:
    """Outcomes are missing at random given arm and covariates: most among treated patients who gain most."""
    name = world.study.outcome

    def outcome(rows: PatientChunk) -> Array:
        odds = combination(rows, {"severity": 0.5, "z.age": 0.7, TREATMENT: 0.7}) + 0.4 * rows.trait("loss")
        return np.where(rows.chance("loss", 0.8 * expit(odds - 1.3)), np.float32("nan"), rows[name])

    return replace(world, recorded={**world.recorded, name: outcome})


def repeated_admissions(world: World) -> World:
    """Three admissions a patient on average, which tend to share their treatment and their outcome.

    Each admission keeps its own probabilities, so the truth is unchanged and only the variance grows.
    """

    def first_admission(rows: PatientChunk) -> Array:
        return np.maximum.accumulate(np.arange(rows.size) * rows.chance("new patient", 1 / 3))

    def lasting(formula: Formula, rows: PatientChunk) -> Array:
        return formula(rows)[rows["first_admission"]]

    def habitual(name: str, probability: str, rows: PatientChunk) -> Array:
        luck = rows.uniform(name)
        luck = np.where(rows.chance(f"{name} again", 0.8), luck[rows["first_admission"]], luck)
        return (luck < rows[probability]).astype(np.int8)

    kept = (*(name for name in FACTORS if name != "acuity"), "patient_id", "age", "sex", "diabetes")
    return world.having(
        {
            "first_admission": first_admission,
            **{name: partial(lasting, world.variables[name]) for name in kept},
            TREATMENT: partial(habitual, TREATMENT, f"{TREATMENT}.propensity"),
            READMITTED: partial(habitual, READMITTED, f"{READMITTED}.mean"),
        }
    )


def rare_flags(world: World) -> World:
    """Diagnosis codes bring the covariates to 1,000. One code in twenty is a confounder."""
    count = 1_000 - len(world.study.covariates)
    prevalence = {f"code_{i:03}": share for i, share in enumerate(np.geomspace(0.03, 0.0003, count).tolist())}
    causes, usual = dict.fromkeys(list(prevalence)[::20], 0.9), world.variables["severity"]

    def code(name: str, rows: PatientChunk) -> Array:
        return rows.chance(name, prevalence[name] * rows["coding"])

    variables: dict[str, Formula] = {
        "coding": lambda rows: np.exp(0.5 * rows["frailty"] + 0.3 * rows.trait("coding")),
        "severity": lambda rows: usual(rows) + combination(rows, causes) - 0.35,
        **{name: partial(code, name) for name in prevalence},
    }
    study = replace(world.study, covariates=(*world.study.covariates, *prevalence))
    return replace(world.having(variables), columns=(*world.columns, *prevalence), study=study)
