"""The second layer: thresholds and curves on a points score, which sums many steps.

Each item of a score moves the models a little whatever the total is, so an additive model finds the items.
Their sum is then a direction like any other. This comes before the search for products, which would
paper over the thresholds with hundreds of faint pairs of items.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from fedeffect.estimation.nuisance.inputs import CODE_UNIT
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.search.choose import Found, renew
from fedeffect.estimation.nuisance.search.cuts import sharpen
from fedeffect.estimation.nuisance.search.directions import Space, summed
from fedeffect.estimation.nuisance.search.offers import Scope
from fedeffect.estimation.nuisance.search.refine import refine
from fedeffect.estimation.nuisance.search.screen import family
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import MOST_MIXED, Room, Source, Term, directions_of, unit
from fedeffect.exact.features import Shape

_ITEM_STAGES, _SCORE_STAGES = 3, 8
_LEAST_UNITS, _ITEM_WORTH = 4, 25.0
_LEAST_GAIN = 40.0  # as a chi-square, for a stage to be followed by another
_LEAST_SHARE = 0.2  # of the items' worth. Less is what any sum of rules shows
_NEAR = 3 * CODE_UNIT // 2  # the width of a bump that holds the totals within a point or so of a threshold
_MOST_EDGES, _MOST_CURVES = 2, 8
_REFINES = 2


def with_score(state: State, sample: Sample, scope: Scope, room: Room) -> tuple[State, dict[Source, int]]:
    """The model with its steps and any functions of their sum; and that sum with its centre.

    It goes on to the whole `sample` only if the state's own rows show several steps.
    """
    items = _itemise(state, scope, room, 1)
    if sum(worth > _ITEM_WORTH for worth in items.worth) < _LEAST_UNITS:
        return items.state, {}
    items = _itemise(replace(items.state, sample=sample), scope, room, _ITEM_STAGES)
    state = replace(items.state, given=items.state.terms, learned=[])
    space = _space(state, scope, [unit(atom) for (atom,) in items.state.learned][: room.units])
    sources, loss = summed(state, space), state.loss(state.dispersion)
    for stage in range(_SCORE_STAGES):
        centres = {source: space.centre(source) for source in sources}
        offered, lacking = _offers(state, scope.numbers if stage else {}, centres)
        state = renew(state, offered, _MOST_CURVES).state
        gain, loss = 2 * (loss - state.loss(state.dispersion)), state.loss(state.dispersion)
        if not state.learned or (not stage and gain < _LEAST_SHARE * sum(items.worth)):
            return items.state, {}
        if gain < _LEAST_GAIN:
            break
        held = [index for index, _ in sources[0] if index > state.columns.treatment]
        space = _space(state, scope, list(dict.fromkeys(held + lacking))[: room.units], sources[0])
        for _ in range(_REFINES):
            state = refine(state, space)
        sources = directions_of(state.learned)
    state = replace(state, given=items.state.given, learned=items.state.learned + state.learned)
    return state, {source: space.centre(source) for source in sources}


def _itemise(state: State, scope: Scope, room: Room, stages: int) -> Found:
    """Steps in single covariates, at their exact codes."""
    found = Found(state, [])
    for _ in range(stages):
        state, jumps = sharpen(found.state, scope.numbers)
        if not (jumps or state.learned) or (found := renew(state, jumps, room.terms // 2)).gain < _LEAST_GAIN:
            break
    return found


def _space(state: State, scope: Scope, units: Sequence[int], score: Source = ()) -> Space:
    """The units, and as many columns as a direction has room for, beginning with those in the score."""
    mixed = dict.fromkeys(
        [*(index for index, _ in score if index < state.columns.treatment), *scope.relevant]
    )
    return Space.of(state, [*sorted(list(mixed)[: MOST_MIXED - len(units)]), *units])


def _offers(
    state: State, numbers: Mapping[Source, int], centres: Mapping[Source, int]
) -> tuple[list[Term], list[int]]:
    """Functions of the scores, and units for the items that they may lack.

    A missing item shows best among patients whose total is near a threshold.
    """
    edges = [atom for (atom,) in state.learned if atom.shape == Shape.SIGMOID][:_MOST_EDGES]
    near = [((edge._replace(shape=Shape.BUMP, width=_NEAR),), number) for edge in edges for number in numbers]
    _, jumps = sharpen(state, {**centres, **numbers}, near)
    curves = [atom for source, centre in centres.items() for atom in family(source, centre)]
    offered: list[Term] = [(atom,) for atom in curves if atom.shape != Shape.WAVE and abs(atom.width) > 1]
    offered += [term for term in jumps if len(term) == 1 and term[0].source in centres]
    return offered, [
        unit(atom) for term in jumps for atom in term if atom.source in numbers and atom.width > 0
    ]
