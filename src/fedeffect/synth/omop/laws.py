"""How traits and hospitals set the choice of treatment and every hazard. The coefficients are invented.

Hazards are constant on a clock that runs fastest just after follow-up starts, and reads 1 after 365 days.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.synth.model import Array
from fedeffect.synth.omop.history import TRAITS, History, traits
from fedeffect.synth.omop.network import Hospital, Network, stream
from fedeffect.synth.omop.vocabulary import ENDPOINTS, ORGANS, OUTCOMES, TREATMENTS

_CLOCK_POWER = 0.8

# For each of TREATMENTS: how far it goes to sicker patients, and its hazard ratio for the first outcome.
_CHANNELLING = np.array([0.3, -0.3, 0.0, 0.5, -0.15, 0.15, -0.25, 0.25, 0.35, -0.35])
_FIRST_EFFECTS = np.array([0.7, 1.0, 1.0, 0.85, 1.3, 1.0, 1.4, 1.0, 0.65, 1.0])


def clock(days: float) -> float:
    return (days / 365) ** _CLOCK_POWER


def days_at(reading: Array) -> Array:
    """The inverse of `clock`, capped far beyond any follow-up."""
    return 365 * np.minimum(reading, 20) ** (1 / _CLOCK_POWER)


def _log_effects() -> Array:
    """By treatment and endpoint. Every seed has the same, so that an outcome is always null or never."""
    rng = stream(0, "effects")
    shape = (len(TREATMENTS), len(ENDPOINTS))
    ratios = np.where(rng.random(shape) < 0.1, rng.choice([0.5, 0.67, 0.8, 1.25, 1.5, 2.0], shape), 1.0)
    ratios[:, 0] = _FIRST_EFFECTS
    ratios[:, len(OUTCOMES) :] = 1  # negative controls
    ratios[-1] = 1  # no treatment
    return np.log(ratios)


LOG_EFFECTS = _log_effects()
_USUAL_HAZARDS = np.geomspace(0.06, 0.0003, len(OUTCOMES))[np.arange(len(ENDPOINTS)) * 7 % len(OUTCOMES)]


@dataclass(frozen=True)
class Chances:
    """Each patient's laws under every treatment. No treatment changes the hazard of death."""

    preference: Array  # by treatment; its odds against another of the same indication are their ratio
    untreated: Array  # the hazard of each endpoint, off treatment
    response: Array  # multiplies LOG_EFFECTS
    death: Array
    stopping: Array  # by treatment
    leaving: Array  # by treatment


def _weights(**named: float) -> Array:
    weights = np.zeros(len(TRAITS))
    weights[[TRAITS.index(name) for name in named]] = list(named.values())
    return weights


def _ratio(score: Array, limit: float) -> Array:
    """exp(score), with the score bent to stay within the limit."""
    return np.exp(limit * np.tanh(score / limit))


def chances(network: Network, site: Hospital, history: History) -> Chances:
    everywhere = stream(network.seed, "laws")
    here = stream(network.seed, "habits", site.number)
    scores = traits(network, history)
    clinical, instrument = scores[:, :-1], scores[:, -1:]
    risk = scores @ _weights(sickness=0.6, age=0.3, female=-0.1, creatinine=0.25, anaemia=0.1, acute=0.2)
    risk += 0.4 * (history.age >= 75) * (scores[:, TRAITS.index("sickness")] > 0.5)
    risk = risk[:, None]

    shape = (clinical.shape[1], len(TREATMENTS))
    appeal = risk * _CHANNELLING * here.uniform(0.6, 1.4)
    appeal += clinical @ (everywhere.normal(0, 0.07, shape) + here.normal(0, 0.03, shape))
    appeal += instrument * np.resize([0.25, -0.25, 0], len(TREATMENTS))
    appeal += here.normal(0, 0.35, len(TREATMENTS))

    loadings = everywhere.normal(0, 0.05, (clinical.shape[1], len(ENDPOINTS)))
    endpoints = np.arange(len(ENDPOINTS))
    loadings[endpoints % len(ORGANS), endpoints] += 0.25  # An endpoint follows its own organ's burden.
    illness = risk * np.resize([0.7, 0.4, 0.6, 0.2, 0.5, 0.8, 0.0], len(ENDPOINTS)) + clinical @ loadings
    illness += here.normal(0, 0.25, len(ENDPOINTS))

    # The sick stop and leave sooner, and most of all on the drugs that they are steered to.
    dropout = risk * (0.3 + 0.6 * _CHANNELLING) + 0.4 * _CHANNELLING
    return Chances(
        preference=_ratio(appeal, 2),
        untreated=_USUAL_HAZARDS * _ratio(illness, 4),
        response=0.8 + 0.7 * (history.age >= 65) - 0.3 * history.female,
        death=0.025 * _ratio(0.9 * risk[:, 0] + here.normal(0, 0.2), 4),
        stopping=0.6 * _ratio(dropout + here.normal(0, 0.2), 1.2),
        leaving=0.2 * _ratio(dropout + here.normal(0, 0.3), 1.8),
    )
