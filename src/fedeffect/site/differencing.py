"""Stops two releases from differing in only a few patients, whose values subtraction would then reveal.

Groups (cohorts, arms, subgroups and what subgroups leave over) are held to the plain rule: equal to an
earlier group, or at least `min_difference` patients away from every one, and from their combinations.

Outcomes cannot be. Any two rare events differ in few patients at a small hospital, and declining for that
would make taking part depend on outcomes. So an outcome is compared only with others in the very same
group, and only refused if it is a variant of one: see `_Screen.outcome_is_variant`.
"""

import json
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedeffect.site.history import Clearance, History, Released
from fedeffect.site.policy import Release
from fedeffect.site.row_sets import Outcome, RowSets
from fedeffect.site.sketch import Arms, Sketch
from fedeffect.site.span import Span


class TooClose(Exception):
    """The study must be declined. The message says which part of it, and never by how many patients."""

    def __init__(self, part: str) -> None:
        super().__init__(
            f"The study's {part} is nearly, but not exactly, one that this site has already released, so "
            "the difference could reveal a few patients. Use that one, or a clearly different one."
        )


def clear(key: str, sets: RowSets, history: History, release: Release) -> Clearance:
    """Decide what may be released, or raise `TooClose`. Nothing is remembered until `History.record`."""
    screen = _Screen(history, release.difference)
    cohort = sets.cohort
    if screen.cohort_is_close(cohort.both, sets.table - cohort.both):
        raise TooClose("cohort")
    if not screen.admit(cohort):
        raise TooClose("treatment, within its cohort,")
    for outcome in sets.outcomes:
        if screen.outcome_is_variant(outcome, cohort):
            raise TooClose(outcome.role.replace("_", " "))
    withheld = set()
    for name, subgroup in sorted(sets.subgroups.items()):
        rest = cohort - subgroup
        cells = (subgroup.control, subgroup.treated, rest.control, rest.treated)
        if any(0 < cell.patients < release.min_cell for cell in cells) or not screen.admit(subgroup, rest):
            withheld.add(name)
    return Clearance(key, frozenset(withheld), tuple(screen.sets), tuple(screen.arms))


class _Screen:
    """Compares sets with the history, and with those already admitted for the same study."""

    def __init__(self, history: History, patients: int) -> None:
        self._history, self._patients = history, patients
        self.sets: list[Released] = []
        self.arms: list[Sketch] = []
        self._span = Span()
        for weights in history.recent():
            self._span.add(weights)

    def admit(self, group: Arms, rest: Arms | None = None) -> bool:
        """Take in a group and what it leaves of the cohort, unless either is close to something released."""
        parts = [part for arms in (group, rest or Arms()) for part in arms.parts if part.rows]
        if any(map(self._is_close, parts)):
            return False
        rank = self._span.rank
        for arm in (group.control, group.treated):
            if self._is_close_to_combination(arm):
                self._span.rank = rank
                return False
            self._span.add(arm.weights)
        self.sets += map(Released, parts)
        self.arms += (group.control, group.treated)
        return True

    def cohort_is_close(self, cohort: Sketch, outside: Sketch) -> bool:
        """Those outside a cohort are counted too, though nothing is summed over them."""
        if self._is_known(Released(cohort)):
            return False
        return self._is_close(cohort) or (outside.patients >= self._patients and self._is_close(outside))

    def _is_close(self, group: Sketch) -> bool:
        candidate = Released(group)
        return not self._is_known(candidate) and any(self._near(candidate))

    def outcome_is_variant(self, outcome: Outcome, cohort: Arms) -> bool:
        """Whether, in an arm or in both, the outcome is an earlier one with a few patients changed.

        Two outcomes that read a column in common are variants if they share as many events as they differ
        in. Two that do not must share a crowd of events: one column is then close to a copy of the other.
        Blanks count towards the difference, but are not shared events, since one patient who is lost to
        follow-up is blank for every outcome.
        """
        for index, group in enumerate(cohort.parts):
            events = sorted((arms.parts[index] for arms in outcome.readings), key=lambda each: each.rows)
            blanks = outcome.blanks.parts[index]
            readings = [Released(each.with_blanks(blanks), group.name, outcome.columns) for each in events]
            if any(map(self._is_known, readings)):
                continue
            for reading, own in zip(readings, events, strict=True):
                for marks, columns in self._near(reading):
                    differs = marks != reading.sketch.marks
                    related = not set(json.loads(columns)).isdisjoint(outcome.columns)
                    enough = max(int(differs.sum()), 1) if related else self._patients
                    if np.count_nonzero(own.weights[~differs]) >= enough:
                        return True
            self.sets.append(readings[0])
        return False

    def _is_close_to_combination(self, arm: Sketch) -> bool:
        distance = self._span.distance(arm.weights)
        itself = int(np.count_nonzero(arm.weights))  # what is left when no combination comes near
        return 0 < distance < min(self._patients, itself) and not self._is_known(Released(arm))

    def _is_known(self, candidate: Released) -> bool:
        names = (each.sketch.name for each in self._admitted(candidate))
        return candidate.sketch.name in names or self._history.holds(candidate)

    def _admitted(self, candidate: Released) -> list[Released]:
        return [
            each
            for each in self.sets
            if each.within == candidate.within
            and abs(each.sketch.size - candidate.sketch.size) <= self._patients
        ]

    def _near(self, candidate: Released) -> Iterator[tuple[NDArray[np.uint8], str]]:
        """Marks and columns of each set that may differ from the candidate in too few patients."""
        if self._patients == 1:
            return
        own = candidate.sketch.marks
        for each in self._admitted(candidate):
            if np.count_nonzero(each.sketch.marks != own) < self._patients:
                yield each.sketch.marks, json.dumps(each.columns)
        for marks, columns in self._history.of_similar_size(candidate, self._patients):
            for row in np.flatnonzero(np.count_nonzero(marks != own, axis=1) < self._patients):
                yield marks[row], columns[row]
