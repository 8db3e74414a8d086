"""Stops two releases from differing in only a few patients, whose values subtraction would then reveal.

Groups (cohorts, arms, subgroups and what subgroups leave over) are held to the plain rule: equal to an
earlier group, or at least `min_difference` patients away from every one, and from their combinations.

An outcome's sums cover only those for whom it is recorded, so patients with blanks could pad a group until
it looks different. Each group's recorded part is held to the same rule, among outcomes with a common column.
So is the part that is not censored, and so are the frames of a group that an outcome helps to choose.

Events cannot be. Any two rare events differ in few patients at a small hospital, and declining for that
would make taking part depend on outcomes. So an outcome is only refused if it is a variant of another:
see `_Screen.outcome_is_variant` and `_Screen.events_are_variant`.
"""

import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.disclosure import modifier_name
from fedeffect.site.history import Clearance, History, Released, events_shelf, recorded_shelf
from fedeffect.site.losses import with_repeats
from fedeffect.site.policy import Release
from fedeffect.site.row_sets import Groups, Name, Outcome, RowSets
from fedeffect.site.sketch import Arms, Sketch
from fedeffect.site.span import Span

_IS_ARM = (True, True, False)
"""For each of `Arms.parts`."""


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
    recorded, framed = _recorded(sets, None, release)
    # First, so that the wording of a refusal cannot depend on a patient's outcome either.
    if _frames_are_close(sets, None, release) or screen.any_close(framed):
        raise TooClose("cohort, leaving aside its tests of outcomes,")
    if screen.cohort_is_close(cohort.both, sets.table - cohort.both):
        raise TooClose("cohort")
    dropped_are_counted = (sets.eligible - cohort.both).patients >= release.min_cell
    if dropped_are_counted and not screen.admit([_Group(Released(sets.eligible, b"eligible"))]):
        raise TooClose("cohort")
    if not screen.admit(_groups(cohort)):
        raise TooClose("treatment, within its cohort,")
    for outcome in sets.outcomes:
        if screen.outcome_is_variant(outcome, cohort):
            raise TooClose(outcome.role.replace("_", " "))
    if not screen.admit(recorded + framed):
        raise TooClose("cohort, among patients with a recorded outcome,")
    flags = [outcome for outcome in sets.outcomes if outcome.names]
    for outcome in flags:
        if screen.events_are_variant(outcome):
            raise TooClose(outcome.role.replace("_", " "))
    screen.arms += (arm for outcome in flags for arm in _events(outcome))
    withheld = _withheld(sets, screen, release)
    clearance = Clearance(key, frozenset(withheld), tuple(screen.sets), tuple(screen.arms))
    return with_repeats(clearance, sets, history, release)


@dataclass(frozen=True)
class _Group:
    """A set to be compared in pairs and, if `combined`, with sums and differences of earlier arms."""

    released: Released
    combined: bool = False
    is_arm: bool = False


def _withheld(sets: RowSets, screen: "_Screen", release: Release) -> set[str]:
    """A small level is the estimator's to withhold. A close one takes its whole modifier with it."""

    def is_small(name: Name) -> bool:
        cells = (arm for side in _sides(sets, name) for arm in (side.control, side.treated))
        return any(0 < cell.patients < release.min_cell for cell in cells)

    subgroups = sorted(name for name in sets.subgroups if isinstance(name, str))
    withheld = {
        name for name in subgroups if is_small(name) or not _admit_subgroup(name, sets, screen, release)
    }
    for level in (name for name in sets.subgroups if not isinstance(name, str)):
        if (modifier := modifier_name(level.column)) in withheld or is_small(level):
            continue
        if not _admit_subgroup(level, sets, screen, release):
            withheld.add(modifier)
    return withheld


def _admit_subgroup(name: Name, sets: RowSets, screen: "_Screen", release: Release) -> bool:
    subgroup, rest = _sides(sets, name)
    recorded, framed = _recorded(sets, name, release)
    groups = _groups(subgroup) + _groups(rest, combined=False) + recorded + framed
    return not _frames_are_close(sets, name, release) and screen.admit(groups)


def _frames_are_close(sets: RowSets, subgroup: Name | None, release: Release) -> bool:
    """Whether so few patients' outcomes decide who is in a group that its size would show them."""
    frames = [_sides(frame, subgroup)[0] for frame in sets.frames]
    parts = [[each.both for each in frames]]
    if subgroup is None:
        parts += [[each.control for each in frames], [each.treated for each in frames]]
    pairs = (pair for part in parts for pair in combinations(part, 2))
    return any(0 < np.count_nonzero(a.weights != b.weights) < release.difference for a, b in pairs)


def _sides(groups: Groups | RowSets, subgroup: Name | None) -> list[Arms]:
    """The cohort, or else a subgroup and what it leaves."""
    if subgroup is None:
        return [groups.cohort]
    inside = groups.subgroups.get(subgroup)
    return [inside, groups.cohort - inside] if inside else []


def _groups(arms: Arms, combined: bool = True) -> list[_Group]:
    parts = zip(arms.parts, _IS_ARM, strict=True)
    return [_Group(Released(part), combined, is_arm) for part, is_arm in parts if part.rows]


def _recorded(sets: RowSets, subgroup: Name | None, release: Release) -> tuple[list[_Group], list[_Group]]:
    """A group's recorded parts, and those of its frames that are not among them.

    Each goes on the shelf of every column that the outcome reads, labelled by the group. A part under the
    cell size is the estimator's to withhold, and any two such would look close.
    """

    def shelved(groups: Groups, columns: Sequence[str]) -> Iterator[_Group]:
        for known, group, combined in zip(
            _sides(groups, subgroup), _sides(sets, subgroup), (True, False), strict=False
        ):
            for part, whole, is_arm in zip(known.parts, group.parts, _IS_ARM, strict=True):
                for column in columns if part.patients >= release.min_cell else ():
                    yield _Group(
                        Released(part, recorded_shelf(column), (whole.name.hex(),)), combined, is_arm
                    )

    def place(group: _Group) -> tuple[bytes, bytes]:
        return group.released.within, group.released.sketch.name

    recorded = [part for each in sets.recorded for part in shelved(each.groups, each.columns)]
    framed = [
        part for each in sets.recorded for frame in each.frames for part in shelved(frame, each.columns)
    ]
    taken = set(map(place, recorded))
    # Where an arm's frame is the whole group's, the whole, which comes later, gives the label.
    return recorded, list({place(part): part for part in framed if place(part) not in taken}.values())


def _events(outcome: Outcome) -> list[Released]:
    """Each arm's events, read the rarer way round, on the shelf of each column, labelled by its names."""
    rarer = min(outcome.readings, key=lambda reading: reading.both.rows)
    return [
        Released(arm, events_shelf(column), outcome.names)
        for arm in (rarer.control, rarer.treated)
        for column in outcome.columns
    ]


class _Screen:
    """Compares sets with the history, and with those already admitted for the same study."""

    def __init__(self, history: History, patients: int) -> None:
        self._history, self._patients = history, patients
        self.sets: list[Released] = []
        self.arms: list[Released] = []
        self._spans: dict[bytes, Span] = {}

    def admit(self, groups: Sequence[_Group]) -> bool:
        """Take in all of the groups, or none if any is close to something released before them."""
        if self.any_close(groups):
            return False
        self.sets += (group.released for group in groups)
        for arm in (group.released for group in groups if group.combined and group.is_arm):
            self.arms.append(arm)
            if arm.within in self._spans:
                self._spans[arm.within].add(arm.sketch.weights)
        return True

    def any_close(self, groups: Sequence[_Group]) -> bool:
        return any(self._is_close(group.released, group.combined) for group in groups)

    def cohort_is_close(self, cohort: Sketch, outside: Sketch) -> bool:
        """Those outside a cohort are counted too, though nothing is summed over them."""
        if self._is_known(Released(cohort)):
            return False
        counted = (cohort, outside) if outside.patients >= self._patients else (cohort,)
        return any(self._is_close(Released(group)) for group in counted)

    def _is_close(self, candidate: Released, combined: bool = False) -> bool:
        """Parts of one group that differ only in their blanks are left to `outcome_is_variant`."""
        if self._is_known(candidate):
            return False
        if near := {tuple(labels) for _, labels in self._near(candidate)}:
            return not candidate.labels or near != {candidate.labels}
        return combined and self._is_close_to_combination(candidate)

    def _is_close_to_combination(self, arm: Released) -> bool:
        if arm.within not in self._spans:
            earlier = [weights for weights, _ in self._history.recent(arm.within)]
            own = [each.sketch.weights for each in self.arms if each.within == arm.within]
            self._spans[arm.within] = Span(earlier + own)
        distance = self._spans[arm.within].distance(arm.sketch.weights)
        itself = int(np.count_nonzero(arm.sketch.weights))  # what is left when no combination comes near
        return 0 < distance < min(self._patients, itself)

    def events_are_variant(self, outcome: Outcome) -> bool:
        """Whether a crowd of events cancels, but for a few, against a related outcome's in other cohorts.

        One outcome may have nearly the same events in two cohorts that clearly differ, since nobody can tell
        whose the difference is. So a combination counts only if it needs a different outcome.
        """
        for column in outcome.columns:
            earlier = self._history.recent(events_shelf(column))
            alike = [weights for weights, labels in earlier if set(labels) & set(outcome.names)]
            if len(alike) == len(earlier):
                continue
            every, same = Span(weights for weights, _ in earlier), Span(alike)
            for events in (part.weights for reading in outcome.readings for part in reading.parts):
                distance = every.distance(events)
                crowd = np.count_nonzero(events) - distance >= self._patients
                if crowd and 0 < distance < self._patients <= same.distance(events):
                    return True
        return False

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
                    related = not set(columns).isdisjoint(outcome.columns)
                    enough = max(int(differs.sum()), 1) if related else self._patients
                    if np.count_nonzero(own.weights[~differs]) >= enough:
                        return True
            self.sets.append(readings[0])
        return False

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

    def _near(self, candidate: Released) -> Iterator[tuple[NDArray[np.uint8], Sequence[str]]]:
        """Marks and labels of each set that may differ from the candidate in too few patients."""
        if self._patients == 1:
            return
        own = candidate.sketch.marks
        for each in self._admitted(candidate):
            if np.count_nonzero(each.sketch.marks != own) < self._patients:
                yield each.sketch.marks, each.labels
        for marks, labels in self._history.of_similar_size(candidate, self._patients):
            for row in np.flatnonzero(np.count_nonzero(marks != own, axis=1) < self._patients):
                yield marks[row], json.loads(labels[row])
