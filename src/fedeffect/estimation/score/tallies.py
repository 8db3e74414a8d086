"""Crude counts that a paper reports beside its estimates. This code is traced."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.cohort.encoded import Block
from fedeffect.estimation.cohort.selection import Ending
from fedeffect.estimation.score.estimands import ByPatient
from fedeffect.exact.maths import Floats


def terms(block: Block, by_patient: ByPatient, *, survival: bool) -> dict[str, Floats]:
    """By arm: the patients with an event, and for survival the rows with one and the time at risk.

    A subgroup has its patients with an event in each arm, and then its treated rows.
    """
    arms = np.stack([~block.treated, block.treated])
    events = arms * (block.ending == Ending.EVENT if survival else block.outcome == 1)
    found: dict[str, NDArray[Any]] = {"events": by_patient(events) > 0}
    if survival:
        found |= {"event rows": events, "time at risk": arms * block.outcome}
    for index, inside in enumerate(block.subgroups):
        found[f"tally {index}"] = np.vstack([by_patient(events * inside) > 0, block.treated & inside])
    return found


def by_subgroup(sums: dict[str, Floats], count: int, released: set[str]) -> Floats:
    """(subgroups, 3), with zeros for one that is withheld."""
    found = [sums[f"tally {at}"] * (f"subgroup {at}" in released) for at in range(count)]
    return np.reshape(found, (count, 3))
