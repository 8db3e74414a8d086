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
from fedeffect.estimation.nuisance.search.directions import Space, discover
from fedeffect.estimation.nuisance.search.refine import refine
from fedeffect.estimation.nuisance.search.screen import candidates, variants
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import Columns, Term, column, directions_of
from fedeffect.exact.maths import total
from fedeffect.exact.random import Stream

# At each stage: new directions, and the share of the rows. Strong terms show in few rows.
_STAGES = ((6, 0.25), (0, 0.25), (4, 0.5), (3, 0.5), (0, 1.0), (0, 1.0), (0, 1.0))
_LEAST_STAGE_ROWS = 65536
_FIRST_MIXED_STAGE = 3  # until directions are well aimed, products with them would only patch their errors
_MOST_SCREENED = 96
_MOST_ADDED, _MOST_GUESSES = 100, 60
_TOLL_TO_ENTER, _TOLL_TO_FILL = 10.0, 2.0
_PROGRESS = 50.0  # a stage that finds no term worth this is the last but one
_LEAST_POOL, _MOST_POOL = 250, 900
_LEADS = 60


def grow(
    sample: Sample,
    models: Sequence[Model],
    columns: Columns,
    ladders: Sequence[Term],
    room: tuple[int, int],
    stream: Stream,
) -> dict[Term, float]:
    """Terms, best first, each with its worth. `room` is the most terms and the most directions."""
    count, directions = room
    rows = int(sample.known.max())
    samples = [sample.first(max(int(share * rows), _LEAST_STAGE_ROWS)) for _, share in _STAGES]
    state = _additive(samples[0], models, columns, ladders)
    relevant = _relevant(state)
    space = Space.of(state, sorted(relevant[: columns.mixable]))
    numbers = sorted(index for index in relevant if index < columns.numbers)
    flags = sorted(index for index in relevant if index >= columns.numbers)
    pool = min(max(rows // 100, _LEAST_POOL), _MOST_POOL)
    offered: list[Term] = []
    worth: list[float] = []
    last = len(_STAGES) - 1
    for stage, (wanted, _) in enumerate(_STAGES):
        state, jumps = sharpen(refine(replace(state, sample=samples[stage]), space), numbers)
        sources = directions_of(state.learned)
        promising = stage < min(_FIRST_MIXED_STAGE, last) or (stage < last and len(sources) > 2)
        if promising and (wanted := min(wanted, directions - len(sources), len(relevant) - 1)) > 0:
            sources += discover(state, space, wanted, stream)
        centres = dict.fromkeys(map(column, numbers), 0) | {
            source: space.centre(source) for source in sources
        }
        leads = [term for term in offered if len(term) == 2 and not directions_of([term])]
        offered = candidates(state, centres, flags, leads[:_LEADS], pool)
        if stage < min(_FIRST_MIXED_STAGE, last):
            offered = [term for term in offered if len(term) == 1 or not directions_of([term])]
        offered += jumps + variants(state.learned)[:pool]
        if stage == last:
            break
        before = set(state.learned)
        state, worth = prune(add(state, offered, min(count, _MOST_ADDED), _TOLL_TO_ENTER), count)
        found = any(
            t not in before and value > _PROGRESS for t, value in zip(state.learned, worth, strict=True)
        )
        if not found and state.sample is sample:
            if not state.learned:
                break
            last = stage + 1
    filled = add(state, offered, min(count - len(state.learned), _MOST_GUESSES), _TOLL_TO_FILL)
    return dict.fromkeys(filled.learned, 0.0) | dict(zip(state.learned, worth, strict=True))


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
