"""The one rule for a decision that leaves a site: whether it refuses, withholds a part, or raises a flag.

A fixed threshold is an exact test of the patient who crosses it. So a decision compares a count of patients
with a threshold that keyed noise has raised. Nobody and a few are then on the same side, no sum covers fewer
than `min_cell` patients, and one patient changes the chance of either answer by a sixth at most.

Each function takes `about`: JSON values that name the decision, and all in the question that decides who is
counted. The same `about` gives the same threshold, so rounds agree and a repeat teaches nothing. Two
different counts must never share one, or their answers could be compared exactly.
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.disclosure import lasting
from fedeffect.disclosure.noise import Noise
from fedeffect.exact.message import canonical_json
from fedeffect.messages.protocol import Limits
from fedeffect.study.model import Question
from fedeffect.study.roles import without_unused

_FACES = 6
"""At mu = 1 a threshold rises by the sum of two dice, 0 to 10. A judgement, between hiding a patient and
leaving out groups of 11 to 20."""


DECISION_COST = 0.12
"""The most mu squared that one decision tells of a patient: 2 / pi over the dice's variance."""


def counted_by(question: Question) -> Question:
    """The part of a question that decides who is in each arm, and whose outcome is known."""
    kept = ("cohort", "treatment", "outcome", "outcome_type", "follow_up", "derived", "rows_per_patient")
    return without_unused(Question(covariates=(), **{name: getattr(question, name) for name in kept}))


def is_enough(patients: int, limits: Limits, *about: object, least: float = 0) -> bool:
    """Whether there are enough patients to act on. `least` is the decision's own threshold, if higher."""
    return bool(are_enough(patients, limits, *about, least=least))


def are_enough(patients: ArrayLike, limits: Limits, *about: object, least: float = 0) -> NDArray[np.bool_]:
    """The same for several counts, each against a threshold of its own."""
    counts = np.asarray(patients)
    raised = margins(counts.size, limits, *about).reshape(counts.shape)
    return counts >= max(least, limits.min_cell) + raised


def is_out_of_reach(patients: int, limits: Limits) -> bool:
    """Whether one more patient would still be too few for any threshold."""
    return patients + 1 < limits.min_cell


def margins(count: int, limits: Limits, *about: object) -> NDArray[np.int64]:
    """The patients by which each of `count` thresholds is raised."""
    return drawn_margins(Noise(limits, b"decision", canonical_json(about)), count, limits)


def drawn_margins(noise: Noise, count: int, limits: Limits) -> NDArray[np.int64]:
    """The same, from a summary's own draws."""
    return noise.dice(_faces(limits), 2 * count).reshape(count, 2).sum(1)


def leeway(count: int, limits: Limits, *about: object) -> NDArray[np.int64]:
    """For each of `count` patterns, the patients by which the data may miss it and still count as having it.

    It is one die, the least noise under which a patient changes the chance by a sixth. Sound data come near
    to a pattern, so two dice would find it in them too often: journal/bugs/empty-arm-reads-one-patient.md.
    """
    return Noise(limits, b"leeway", canonical_json(about)).dice(_faces(limits), count)


def most_leeway(limits: Limits) -> int:
    return _faces(limits) - 1


def slack(limits: Limits, *about: object) -> float:
    """A margin as a share of the most that it can be, for a threshold that is not a count of patients."""
    return int(margins(1, limits, *about)[0]) / max(always_enough(limits) - limits.min_cell, 1)


def lowered(count: int, among: int, limits: Limits, *about: object) -> int:
    """A count for a decision with several thresholds, such as a rounding.

    Noise moves it towards nobody or everybody, whichever is nearer, and never away.
    """
    (margin,) = margins(1, limits, *about).tolist()
    return int(max(count - margin, 0) if 2 * count <= among else min(count + margin, among))


def noise_room(limits: Limits) -> int:
    """The most that `raised` adds to a count: six standard deviations, each of half the smallest cell.

    journal/cohort-bounds.md measures what that hides.
    """
    return 0 if Noise(limits).is_off else 3 * limits.min_cell


def raised(
    counts: NDArray[np.int64], limits: Limits, *about: object, names: Iterable[object] | None = None
) -> NDArray[np.int64]:
    """The counts with noise that is never negative, so that each is still an upper bound.

    Counts that are sent for every extract need `names`, which say what each is of.
    """
    draws = Noise(limits, canonical_json(about), counts.tobytes()).normal(counts.shape)
    if names is not None and limits.lasting_secret:
        draws += lasting.offsets(limits, about, names)
    return counts + np.rint(noise_room(limits) * np.clip(0.5 + draws / 6, 0, 1)).astype(np.int64)


def always_enough(limits: Limits) -> int:
    """The count that passes every threshold, at which counting can stop."""
    return limits.min_cell + 2 * (_faces(limits) - 1)


def patients_among(marked: NDArray[np.bool_], keys: NDArray[np.integer]) -> int:
    """The patients with a marked row. `keys` are those of the same rows, in table order."""
    own = keys[marked]
    return int(np.count_nonzero(own[1:] != own[:-1])) + bool(len(own))


def _faces(limits: Limits) -> int:
    return 1 if Noise(limits).is_off else math.ceil(_FACES / limits.mu)
