"""The second layer: thresholds and curves on a points score, which sums many steps.

Each item of a score moves the models a little whatever the total is, so an additive model finds the items.
Their sum is then a direction like any other. This comes before the search for products, which would
approximate the thresholds with hundreds of faint pairs of items.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from fedeffect.exact.features import Shape
from fedeffect.learner.search.choose import Selected, renew
from fedeffect.learner.search.cuts import sharpen
from fedeffect.learner.search.directions import Space, summed
from fedeffect.learner.search.fit_sample import FitSample
from fedeffect.learner.search.offers import Scope
from fedeffect.learner.search.refine import refine
from fedeffect.learner.search.state import State
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.terms import (
    MOST_MIXED,
    REACH,
    Atom,
    MapCapacity,
    Source,
    Term,
    directions_of,
    unit,
)

# These were set by hand in the trials of journal/term-search.md, which does not compare their values. They
# trade scores found against time and false finds.
_ITEM_STAGES, _SCORE_STAGES = 3, 5
_LEAST_UNITS, _ITEM_WORTH = 4, 25.0  # a score is sought only if so many steps have so large a chi-square
_LEAST_GAIN = 60.0  # as a chi-square, for a stage to be followed by another
_LEAST_SHARE = 0.15  # of the items' worth, that the score must gain. Any sum of rules would show less
_NEAR = 3 * CODE_UNIT // 2  # the width of a bump that holds the totals within a point or so of a threshold
_MOST_EDGES, _MOST_CURVES = 2, 8
_REFINES = 2
_GAIN_BY_CHANCE = 20.0  # the chi-square that the best of many null products gains


def with_score(
    state: State, sample: FitSample, scope: Scope, room: MapCapacity
) -> tuple[State, dict[Source, int]]:
    """The model with its steps and any functions of their sum; and that sum with its centre.

    It goes on to the whole `sample` only if the state's own rows show several steps.
    """
    items = _itemise(state, scope, room, 1)
    if sum(worth > _ITEM_WORTH for worth in items.worth) < _LEAST_UNITS:
        return items.state, {}
    items = _itemise(replace(items.state, sample=sample), scope, room, _ITEM_STAGES)
    state = replace(items.state, given=items.state.terms, learned=[])
    space = _space(state, scope, room, (), [unit(atom) for (atom,) in items.state.learned])
    found = _first_curves(state, space)
    if (gain := _gain(state, found.state)) <= _LEAST_SHARE * sum(items.worth):
        return items.state, {}
    # With a threshold between every two totals, a sum can mimic any few rules. So products must do worse.
    rival = renew(*scope.offers(items.state, [], mixed=False), room.terms // 2).state
    if _gain(items.state, rival) - _GAIN_BY_CHANCE * (len(rival.learned) - len(items.worth)) > gain:
        return rival, {}
    state = found.state
    for _ in range(_SCORE_STAGES):
        before, (score,) = state, directions_of(state.learned)
        offered, lacking = _offers(state, scope.numbers, score, space.centre(score))
        space = _space(state, scope, room, score, lacking)
        state = renew(state, offered, _MOST_CURVES).state
        for _ in range(_REFINES):
            state = refine(state, space)
        if not state.learned or _gain(before, state) < _LEAST_GAIN:
            break
    centres = {source: space.centre(source) for source in directions_of(state.learned)}
    return replace(state, given=items.state.given, learned=items.state.learned + state.learned), centres


def _gain(before: State, after: State) -> float:
    return 2 * (before.loss(before.dispersion) - after.loss(before.dispersion)) * bool(after.learned)


def _first_curves(state: State, space: Space) -> Selected:
    """Of the items' sum, alone or with the flags, whichever does better."""
    sums = (summed(state, space, first) for first in (state.columns.treatment, state.columns.numbers))
    offered = [term for score in filter(None, sums) for term in _curves(score, space.centre(score))]
    found = renew(state, offered, _MOST_CURVES)
    if len(scores := directions_of(found.state.learned)) > 1:
        return renew(state, _curves(scores[0], space.centre(scores[0])), _MOST_CURVES)
    return found


def _curves(score: Source, centre: int) -> list[Term]:
    """A line, and hinges and thresholds at every quarter of a standard deviation."""
    starts = range(centre - 2 * CODE_UNIT, centre + 3 * CODE_UNIT, CODE_UNIT // 4)
    forms = (Shape.SIGMOID, CODE_UNIT // 8), (Shape.RAMP, REACH)
    atoms = [Atom(score, shape, start, width) for shape, width in forms for start in starts]
    return [(atom,) for atom in (Atom(score, Shape.LINE, centre, REACH), *atoms)]


def _itemise(state: State, scope: Scope, room: MapCapacity, stages: int) -> Selected:
    """Steps in single covariates, at their exact codes."""
    found = Selected(state, [])
    for _ in range(stages):
        state, jumps = sharpen(found.state, scope.numbers)
        if not (jumps or state.learned) or (found := renew(state, jumps, room.terms // 2)).gain < _LEAST_GAIN:
            break
    return found


def _space(state: State, scope: Scope, room: MapCapacity, score: Source, units: Sequence[int]) -> Space:
    """All that the score holds, and then as many new units and other columns as there is room for."""
    held = [index for index, _ in score]
    units = list(dict.fromkeys([*(index for index in held if index > state.columns.treatment), *units]))
    return Space.of(
        state, sorted(list(dict.fromkeys([*held, *units[: room.units], *scope.relevant]))[:MOST_MIXED])
    )


def _offers(
    state: State, numbers: Mapping[Source, int], score: Source, centre: int
) -> tuple[list[Term], list[int]]:
    """Functions of the score, and units for the items that it may lack.

    A missing item shows best among patients whose total is near a threshold.
    """
    edges = [atom for (atom,) in state.learned if atom.shape == Shape.SIGMOID][:_MOST_EDGES]
    near = [((edge._replace(shape=Shape.BUMP, width=_NEAR),), number) for edge in edges for number in numbers]
    _, jumps = sharpen(state, {score: centre, **numbers}, near)
    lacking = [unit(atom) for term in jumps for atom in term if atom.source in numbers and atom.width > 0]
    return _curves(score, centre) + [
        term for term in jumps if term[-1].source == term[0].source == score
    ], lacking
