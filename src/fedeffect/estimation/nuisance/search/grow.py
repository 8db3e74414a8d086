"""Growing a map in stages at one site: refine what there is, offer candidates, keep those that pay.

The last stage fills the map with terms too faint for this site to be sure of. The pooled fit has the rows
to tell, and a wrong guess costs it only a little variance.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.estimation.nuisance.basis import arrange
from fedeffect.estimation.nuisance.inputs import Model
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.search.choose import add, prune
from fedeffect.estimation.nuisance.search.cuts import sharpen
from fedeffect.estimation.nuisance.search.directions import Space, discover, summed
from fedeffect.estimation.nuisance.search.refine import refine
from fedeffect.estimation.nuisance.search.screen import candidates, functions_of, variants
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import MOST_MIXED, Columns, Room, Term, column, directions_of, unit
from fedeffect.exact.maths import total
from fedeffect.exact.random import Stream

# At each stage: new directions, and the share of the rows. Strong terms show in few rows.
_FIRST_LAYER = ((6, 0.25), (0, 0.25), (4, 0.5), (3, 0.5), (0, 1.0), (0, 1.0), (0, 1.0))
_SECOND_LAYER = (6, 0, 4, 0, 0, 0)  # on all the rows
_LEAST_STAGE_ROWS = 65536
_FIRST_MIXED_STAGE = 3  # until directions are well aimed, products with them would only patch their errors
_MOST_SCREENED = 96
_MOST_ADDED, _MOST_GUESSES = 100, 60
_TOLL_TO_ENTER, _TOLL_TO_FILL = 10.0, 2.0
_PROGRESS = 50.0  # a stage that finds no term worth this is the last but one
_LEAST_POOL, _MOST_POOL = 250, 900
_LEADS = 60
_LEAST_UNITS = 4
_REFINES = 2


def grow(
    sample: Sample,
    models: Sequence[Model],
    columns: Columns,
    ladders: Sequence[Term],
    room: Room,
    stream: Stream,
) -> dict[Term, float]:
    """Terms, best first, each with its worth."""
    state = _additive(_share(sample, _FIRST_LAYER[0][1]), models, columns, ladders)
    relevant = _relevant(state)
    first = room._replace(directions=room.directions // 2) if room.units else room
    state, worth, offered = _first_layer(state, sample, relevant, first, stream)
    found = dict(zip(state.learned, worth, strict=True))
    units = list(dict.fromkeys(unit(term[0]) for term in state.learned if len(term) == 1))[: room.units]
    if len(units) >= _LEAST_UNITS:
        state = replace(state, given=state.terms, learned=[])
        space = Space.of(state, sorted(relevant[: MOST_MIXED - len(units)]) + units)
        state, worth, more = _second_layer(
            state, space, first._replace(terms=room.terms - len(found)), stream
        )
        found, offered = found | dict(zip(state.learned, worth, strict=True)), more + offered
    guesses = add(state, offered, min(room.terms - len(found), _MOST_GUESSES), _TOLL_TO_FILL).learned
    return dict(sorted((dict.fromkeys(guesses, 0.0) | found).items(), key=lambda pair: -pair[1]))


def _first_layer(
    state: State, sample: Sample, relevant: Sequence[int], room: Room, stream: Stream
) -> tuple[State, list[float], list[Term]]:
    """The model, its terms' worth, and the candidates that are left."""
    space = Space.of(state, sorted(relevant[: state.columns.mixable]))
    numbers = sorted(index for index in relevant if index < state.columns.numbers)
    flags = sorted(index for index in relevant if index >= state.columns.numbers)
    pool = min(max(int(sample.known.max()) // 100, _LEAST_POOL), _MOST_POOL)
    offered: list[Term] = []
    worth: list[float] = []
    last = len(_FIRST_LAYER) - 1
    for stage, (wanted, share) in enumerate(_FIRST_LAYER):
        state, jumps = sharpen(refine(replace(state, sample=_share(sample, share)), space), numbers)
        sources = directions_of(state.learned)
        promising = stage < min(_FIRST_MIXED_STAGE, last) or (stage < last and len(sources) > 2)
        if promising and (wanted := min(wanted, room.directions - len(sources), len(relevant) - 1)) > 0:
            sources += discover(state, space, wanted, stream)
        centres = dict.fromkeys(map(column, numbers), 0) | {s: space.centre(s) for s in sources}
        leads = [term for term in offered if len(term) == 2 and not directions_of([term])]
        offered = candidates(state, centres, flags, leads[:_LEADS], pool)
        if stage < min(_FIRST_MIXED_STAGE, last):
            offered = [term for term in offered if len(term) == 1 or not directions_of([term])]
        offered += jumps + variants(state.learned)[:pool]
        if stage == last:
            break
        state, worth, progress = _renew(state, offered, room.terms)
        if not progress and state.sample is sample:
            if not state.learned:
                break
            last = stage + 1
    return state, worth, offered


def _second_layer(
    state: State, space: Space, room: Room, stream: Stream
) -> tuple[State, list[float], list[Term]]:
    """Functions of directions that mix the first layer's units. It ends as soon as none pays."""
    offered: list[Term] = []
    worth: list[float] = []
    for stage, wanted in enumerate(_SECOND_LAYER):
        sources = directions_of(state.learned)
        if wanted := min(wanted, room.directions - len(sources)):
            sources += summed(state, space) * (not stage) + discover(
                state, space, wanted - (not stage), stream
            )
        offered = functions_of({source: space.centre(source) for source in sources})
        state, worth, progress = _renew(state, offered, room.terms)
        if not state.learned:
            return state, [], []
        for _ in range(_REFINES):
            state = refine(state, space)
        if stage > 2 and not progress:
            break
    return (
        state,
        worth,
        functions_of({source: space.centre(source) for source in directions_of(state.learned)}),
    )


def _renew(state: State, offered: Sequence[Term], count: int) -> tuple[State, list[float], bool]:
    """Add and drop terms. Also gives their worth, and whether any new one is strong."""
    before = set(state.learned)
    state, worth = prune(add(state, offered, min(count, _MOST_ADDED), _TOLL_TO_ENTER), count)
    pairs = zip(state.learned, worth, strict=True)
    return state, worth, any(term not in before and value > _PROGRESS for term, value in pairs)


def _share(sample: Sample, share: float) -> Sample:
    return sample.first(max(int(share * sample.stop), _LEAST_STAGE_ROWS))


def _additive(sample: Sample, models: Sequence[Model], columns: Columns, ladders: Sequence[Term]) -> State:
    given = arrange(columns, ladders, [], 0)
    state = State(
        columns, sample, models, given, [], np.zeros((len(models), len(given))), np.ones(len(models))
    )
    state = replace(state, coefficients=state.likelihood().calibrate([state.coefficients], 8192))
    result = state.fit(steps=4, refreshes=2)
    return replace(state, coefficients=result.coefficients, dispersion=result.dispersion)


def _relevant(state: State) -> list[int]:
    """The columns worth searching, by how much their own terms move the additive model."""
    block = state.features(state.given, 16384)
    mean = block.sum(axis=1) / block.shape[1]
    variance = np.square(block, dtype=np.int16).sum(axis=1) / block.shape[1] - mean * mean
    sizes = total(state.coefficients * state.coefficients, axis=0) * variance
    worth = np.zeros(state.columns.treatment + 1)
    for term, size in zip(state.given, sizes, strict=True):
        if term:
            worth[term[0].source[0][0]] += size
    return np.argsort(-worth[:-1], kind="stable")[:_MOST_SCREENED].tolist()
