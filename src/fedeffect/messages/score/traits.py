"""A site's *traits*: noisy sums in its Score summary, by which it is compared with the other sites.

They say which way its treatment and its outcome run along a few *directions* of the covariates: the two
shared models' predictors, and then their leading columns. The *fingerprint* is a sum of random signs, one for
each patient, so it is the same only where the patients are. journal/sites-from-totals.md has the trials.

A further outcome that is *compared* has the main outcome's sums again, along its own predictor.
"""

import math
from collections.abc import Mapping
from dataclasses import replace
from functools import cache

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.encoding import Encoding, Number
from fedeffect.messages.learner.regressions import OUTCOME
from fedeffect.messages.score.plan import SAMPLING_SHARE, ScorePlan
from fedeffect.messages.score.sealed import part
from fedeffect.messages.sealed import protection_in
from fedeffect.messages.sums import Layout, Total
from fedeffect.study.model import Question

PREDICTORS, COLUMNS = 2, 4
DIRECTIONS = PREDICTORS + COLUMNS
FURTHER_SIZE = DIRECTIONS + 3
"""A compared outcome's products, the squares of its predictor and of its label, and its sum."""
BUCKETS = 32
HASHED_COVARIATES = 16
MOST_ROWS = 1 << 14  # that are read

_LEADING_NOISE = 5.0
"""In patients, for a label along its own predictor, and for the fingerprint."""
_NOISE = 15.0
_RARE = 0.05
_UNSHARED = 2  # compared outcomes, up to which each has the usual noise
_KEPT = "patients", "directions"
_USUAL_SPREAD = 0.5  # of a label times a direction
_COMMON_SHARE = 0.5  # of the variance of the noise on the two counts of patients
MEMBERSHIP_COST = (1 + 2 / (1 + _COMMON_SHARE)) / (_LEADING_NOISE * _LEADING_NOISE)
"""The mu squared that the fingerprint and those counts tell of a patient's being in the cohort."""


def compared_outcomes(question: Question, plan: ScorePlan) -> list[int]:
    """The numbers of the further outcomes whose coding could be told from their correlations.

    A rare event has next to none, and a reversed one shows in its rate before any model is fitted.
    """
    return [
        number
        for number, each in enumerate(plan.outcomes[1:], 1)
        if question.intake.is_mapped and (each.kind == "continuous" or _RARE < each.mean < 1 - _RARE)
    ]


def has_measurement(encoding: Encoding) -> bool:
    """Whether the covariates in the fingerprint take enough values to tell patients apart."""
    return any(isinstance(each, Number) and each.continuous for each in encoding.columns[:HASHED_COVARIATES])


def traits_layout(rows: int, compared: int = 0) -> Layout:
    """For a site that has stated so many rows. A pair runs (treatment, outcome), each a label within ±1.

    The part "patients" counts those who were read. The counts are of those of them who have the main outcome,
    and then each compared one.
    """
    return _with_noise(math.ceil(SAMPLING_SHARE * _USUAL_SPREAD * math.sqrt(min(rows, MOST_ROWS))), compared)


@cache
def _with_noise(sampling: int, compared: int) -> Layout:
    noise = max(_NOISE, sampling)
    products = np.where(np.eye(2, DIRECTIONS), max(_LEADING_NOISE, sampling), noise)
    noises: dict[str, ArrayLike] = {
        "patients": [_LEADING_NOISE],
        "directions": np.full(DIRECTIONS, noise),
        "direction squares": np.full(DIRECTIONS, noise),
        "label squares": np.full(2, noise),
        "products": products,
        "outcomes": [noise],
        "expected outcomes": [noise],
        "fingerprint": np.full(BUCKETS, _LEADING_NOISE),
    }
    patients, *others = (part(name, each, needs=(0,)) for name, each in noises.items())
    common = math.sqrt(_COMMON_SHARE) * _LEADING_NOISE
    # A patient is in every compared outcome's sums, so they share one allowance of privacy.
    shared = noise * math.sqrt(max(compared / _UNSHARED, 1.0))
    further = (part(f"further {at}", np.full(FURTHER_SIZE, shared), (0, 1 + at)) for at in range(compared))
    return Layout(
        (replace(patients, common=common), *others, *further),
        counts=1 + compared,
        count_noise=[_LEADING_NOISE] + [shared] * compared,
        count_common=[common] + [0.0] * compared,
    )


def cost_of_traits(rows: int) -> float:
    """The mu squared that they tell of a usual patient's outcome, under the default policy."""
    noises = {each.name: np.asarray(each.noise) for each in traits_layout(rows).parts}
    reading = [*noises["products"][OUTCOME], noises["label squares"][OUTCOME], *noises["outcomes"]]
    return math.fsum(1 / (noise * noise) for noise in reading)


def cost_of_compared(rows: int, compared: int) -> tuple[float, float]:
    """The same for one compared outcome, and what all of them tell of her being in the cohort."""
    if not compared:
        return 0.0, 0.0
    unit = 1 / float(np.square(traits_layout(rows, compared).parts[-1].noise).min())
    # Her label is about a half, and is in all the sums but the square. That and the count take her whole.
    return (FURTHER_SIZE - 1) * unit, compared * ((FURTHER_SIZE - 1) / 4 + 2) * unit


def read_traits(site: str, summary: Message, compared: int) -> Total:
    """It has no sums if the site has too few patients."""
    protection = protection_in(summary, "own_protection")
    layout = traits_layout(int(summary.arrays["rows"][0]), compared)
    return layout.read(summary.arrays["traits"], (site,), protection.floor, protection.noise_scale)


def as_main_outcome(traits: Total, compared: int) -> Total | None:
    """The traits with the compared outcome at this place for the main one, if enough patients have it."""
    if f"further {compared}" not in traits.sums:
        return None

    def swapped(parts: Mapping[str, Floats]) -> dict[str, Floats]:
        *products, square, label_square, outcomes = parts[f"further {compared}"].tolist()
        found = {name: parts[name].copy() for name in ("products", "direction squares", "label squares")}
        found["products"][OUTCOME] = products
        found["direction squares"][OUTCOME], found["label squares"][OUTCOME] = square, label_square
        return found | {"outcomes": floats([outcomes])} | {name: parts[name] for name in _KEPT}

    return Total(
        traits.sites, traits.patients[[1 + compared]], swapped(traits.sums), swapped(traits.variances)
    )


def patients_read(traits: Total) -> float:
    return max(float(traits.sums["patients"][0]), float(traits.patients[0]))
