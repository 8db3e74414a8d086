"""What is recorded of patients in the year before day 0, and the traits that it adds up to.

Treatment, outcomes, death, stopping and leaving depend on these traits and the hospital alone. So an analysis
that used the default covariates perfectly would have no bias.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fedeffect.synth.model import Array
from fedeffect.synth.omop.network import Hospital, Network, stream
from fedeffect.synth.omop.vocabulary import FAMILIES, FAMILIES_AN_ORGAN, LABS, ORGANS

CONFOUNDERS = 500
INSTRUMENTS = 40
BASELINE_SHARE = 0.4  # of a typical patient's history, that falls in the year before day 0

# The columns of `traits`.
TRAITS = (*ORGANS, "sickness", "age", "female", "creatinine", "glucose", "anaemia", "acute", "instrument")

# Looking up a random place in this table draws an organ's families by Zipf's law.
_ZIPF = np.repeat(np.arange(FAMILIES_AN_ORGAN), 600 // (1 + np.arange(FAMILIES_AN_ORGAN) * 7 % 60))


@dataclass(frozen=True)
class Codes:
    """Records of history. The family -1 is a record that the hospital could not map."""

    patient: Array
    family: Array


@dataclass(frozen=True)
class History:
    age: Array
    female: Array
    use_of_care: Array  # about 1 on average
    weak_organs: Array  # three for each patient, which get most of the records
    codes: Codes
    code_days: Array
    labs: Array  # the latest value of each lab as a standard score, or NaN


def draw_codes(rng: np.random.Generator, site: Hospital, weak_organs: Array, expected: Array) -> Codes:
    patient = np.repeat(np.arange(len(expected)), rng.poisson(expected))
    count = len(patient)
    weak = weak_organs[patient, rng.integers(weak_organs.shape[1], size=count)]
    organ = np.where(rng.random(count) < 0.6, weak, rng.integers(len(ORGANS), size=count))
    family = organ * FAMILIES_AN_ORGAN + rng.choice(_ZIPF, count)
    family[rng.random(count) < site.unmapped_share] = -1
    return Codes(patient, family)


def draw_history(rng: np.random.Generator, network: Network, site: Hospital, size: int) -> History:
    age = rng.normal(site.mean_age, 13, size).clip(18, 99).astype(int)
    frailty = rng.normal(site.sickness + (age - 60) / 40, 0.9)
    use_of_care = np.exp(0.5 * frailty - 0.13)
    specialties = stream(network.seed, "specialties", site.number).dirichlet(np.full(len(ORGANS), 4))
    weak_organs = rng.choice(len(ORGANS), (size, 3), p=specialties)
    codes = draw_codes(rng, site, weak_organs, BASELINE_SHARE * network.events * use_of_care)
    code_days = rng.integers(-365, 0, len(codes.patient))
    labs = rng.normal(0.4 * frailty[:, None], 0.9, (size, len(LABS)))
    labs[rng.random(labs.shape) < np.exp(-1.5 * use_of_care)[:, None]] = np.nan
    return History(age, rng.random(size) < 0.52, use_of_care, weak_organs, codes, code_days, labs)


def traits(network: Network, history: History) -> Array:
    """A row for each patient and a column for each of TRAITS, as standard scores."""
    mean, deviation = _scale(network)
    return (_raw_traits(network.seed, history) - mean) / deviation


def _raw_traits(seed: int, history: History) -> Array:
    size = len(history.age)
    mapped = history.codes.family >= 0
    patient = history.codes.patient[mapped]
    flags = np.zeros((size, FAMILIES), bool)
    flags[patient, history.codes.family[mapped]] = True

    rng = stream(seed, "codes")
    order = rng.permutation(FAMILIES)
    gravity = np.zeros(FAMILIES)
    gravity[order[:CONFOUNDERS]] = rng.normal(0.6, 1, CONFOUNDERS)  # Some codes are signs of health.
    by_organ = (len(ORGANS), FAMILIES_AN_ORGAN)
    burdens = np.einsum("pof,of->po", flags.reshape(size, *by_organ), gravity.reshape(by_organ))
    instrument = flags[:, order[-INSTRUMENTS:]] @ rng.choice([-1.0, 1.0], INSTRUMENTS)

    grave_and_recent = (gravity[history.codes.family[mapped]] > 1) & (history.code_days[mapped] >= -30)
    acute = np.bincount(patient[grave_and_recent], minlength=size) > 0
    creatinine, glucose, anaemia = np.nan_to_num(history.labs).T
    labs = [np.maximum(creatinine, 0), glucose, anaemia]
    return np.column_stack([burdens, burdens.sum(1), history.age, history.female, *labs, acute, instrument])


@lru_cache(maxsize=4)
def _scale(network: Network) -> tuple[Array, Array]:
    """The traits' means and deviations at a typical hospital, so `events` leaves their strength alone."""
    typical = Hospital("typical", 0, 4000, 61, 0, 0, 0.06, False, "5.4", False)
    history = draw_history(stream(network.seed, "scale"), network, typical, typical.patients)
    raw = _raw_traits(network.seed, history)
    return raw.mean(0), raw.std(0)
