"""Crude counts that a paper reports beside its estimates. This code is traced."""

from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block, Ending
from fedeffect.exact.maths import Floats
from fedeffect.scoring.score.estimands import ByPatient


def once_each(by_patient: ByPatient, rows: NDArray[Any]) -> NDArray[Any]:
    """Counts a patient once. Where no patient has two rows, the rows are returned as they are."""
    return rows if (each := by_patient(rows)) is rows else each > 0


def terms(block: Block, by_patient: ByPatient, *, survival: bool) -> dict[str, Floats]:
    """By arm: the patients with an event, and for survival the rows with one and the time at risk.

    A subgroup has its patients with an event in each arm, and then its treated rows.
    """
    arms = np.stack([~block.treated, block.treated])
    events = arms & (block.ending == Ending.EVENT if survival else block.outcome == 1)
    patients = partial(once_each, by_patient)
    unknown = block.ending == Ending.CENSORED if survival else ~block.known
    found = {"events": patients(events), "patients unknown": patients(arms & unknown)}
    if survival:
        found |= {"event rows": events, "time at risk": arms * block.outcome}
        found["patients reached"] = patients(arms & (block.ending == Ending.HORIZON))
        found["patients with further events"] = by_patient(events * 1.0) > 1
    for index, inside in enumerate(block.subgroups):
        found[f"tally {index}"] = np.vstack([patients(events & inside), block.treated & inside])
    return found


def by_subgroup(sums: dict[str, Floats], count: int, released: set[str]) -> Floats:
    """(subgroups, 3), with zeros for one that is withheld."""
    found = [sums[f"tally {at}"] * (f"subgroup {at}" in released) for at in range(count)]
    return np.reshape(found, (count, 3))
