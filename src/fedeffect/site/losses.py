"""Stops two cohorts' counts of lost rows from showing whether one patient's value is blank.

A cohort with one more patient, and many more whose values are known to be recorded, passes the differencing
check, and its exact count of blanks is higher by 0 or 1. Declining would give the same answer, and rounding
would give it at an edge. So where the patients lost are within `min_difference` of those counted for another
cohort, the site repeats that count.

A repeated set is not remembered. Otherwise a chain of near cohorts could carry a count far from the truth.
"""

import json
from dataclasses import replace

import numpy as np

from fedeffect.estimation.cohort.selection import STEPS, UNKNOWN_IN_ARM
from fedeffect.estimation.disclosure import MASKED
from fedeffect.site.history import Clearance, History, Released
from fedeffect.site.policy import Release
from fedeffect.site.row_sets import RowSets
from fedeffect.site.sketch import Sketch


def with_repeats(clearance: Clearance, sets: RowSets, history: History, release: Release) -> Clearance:
    """Adds the counts to repeat, and the sets whose own counts will be released."""
    repeats: dict[str, int] = {}
    counted: list[Released] = []

    def settle(name: str, lost: Sketch, among: Sketch, shelf: bytes, may_repeat: bool = True) -> None:
        own = Released(lost, shelf, (among.name.hex(), str(lost.rows), str(lost.patients)))
        if may_repeat and (earlier := _nearest(own, history, release.difference)):
            rows, patients = map(int, earlier[1:])
            masked = patients < release.min_cell and name not in UNKNOWN_IN_ARM
            repeats[name] = MASKED if masked else min(rows, among.rows)
        else:
            counted.append(own)

    for step in STEPS[1:]:
        if sets.losses[step][0].rows:  # zero is not a small cell, and one study would show it
            settle(step, *sets.losses[step], b"lost")
    # Each arm's part of the last step is rounded, which has edges too, so it follows the whole.
    for arm in UNKNOWN_IN_ARM if sets.losses[STEPS[-1]][0].rows else ():
        settle(arm, *sets.losses[arm], b"lost in an arm", STEPS[-1] in repeats)
    return replace(clearance, sets=(*clearance.sets, *counted), repeats=repeats)


def _nearest(own: Released, history: History, patients: int) -> list[str] | None:
    """Labels of another cohort's near set. A patient who is in none cannot change which is nearest."""
    near = []
    for marks, labels in history.of_similar_size(own, patients):
        distances = np.count_nonzero(marks != own.sketch.marks, axis=1)
        near += [(distances[row], json.loads(labels[row])) for row in np.flatnonzero(distances < patients)]
    others = [(distance, labels) for distance, labels in near if labels[0] != own.labels[0]]
    return min(others)[1] if others else None
