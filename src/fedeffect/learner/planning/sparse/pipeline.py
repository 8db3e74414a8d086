"""The order of the sparse stage's rounds. `begin` and `advance` are pure.

Any site may be missing from any round. If no total opens, the round is asked again, a few times at most.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, floats, total
from fedeffect.learner.planning.sparse.descent import Descent, Measured
from fedeffect.learner.planning.sparse.penalty import chosen_penalty
from fedeffect.learner.planning.stages.trust import Groups
from fedeffect.messages.learner.sparse.columns import Histories, band_counts
from fedeffect.messages.learner.sparse.model import SCORES, SparseModel
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT, SHARE_UNIT, SITE_ROWS, Request
from fedeffect.messages.learner.stages.problem import Problem
from fedeffect.messages.sums import Total

STEPS = 10
_MOST_LOST = 3  # rounds in which no total opened
_LEAST_PATIENTS = 11
_SURE = 4.0
"""A cell is listed if its count passes _LEAST_PATIENTS by so many times its noise."""
_MOST_FLAGS = 1 << 17
_MOST_COLUMNS = 1 << 15
_ROWS_EACH = 4
"""A column is fitted for so many rows at most, since the noise's variance is columns / rows of
sampling's. Twice as many are checked for balance."""
_SCORE, _BREADTH = range(SCORES)
_PROBE = 0.25  # what the first step adds to a usual patient's predictor
_STRIDE, _LEAST_STRIDE = 5.0, 0.125  # the first is a multiple of the usual change in a patient's chance
_LEAST_INFORMATION = 0.001
_LEAST_SCALE = 0.05
_HEADROOM = 1.25  # a score has long tails, and its codes end at four times its scale


@dataclass(frozen=True, eq=False)
class State:
    """A round that is open, and all that the coordinator remembers."""

    request: Request
    model: SparseModel  # so far
    lost: int = 0
    steps: int = 0
    rows: float = 0.0  # the most that have answered one step
    spread: Floats | None = None  # each fitted column's variance within sites
    descent: Descent | None = None


def begin(problem: Problem, windows: int, sizes: Mapping[str, int]) -> State:
    """`sizes` has the cohorts' rows, as far as they are known."""
    rows = sum(min(size, SITE_ROWS) for size in sizes.values())
    bits = min(max(int(rows).bit_length() + 4, 14), 18)
    none = np.zeros(0, np.int32)
    histories = Histories(bits, none, windows)
    request = Request("count", 0, problem, histories, none, none, np.zeros((2, 0), np.int16))
    return State(request, _unfitted(histories, none, none))


def advance(state: State, totals: Sequence[Total]) -> State | SparseModel:
    """The next round, or the final model. `totals` has one for each batch that answered, in any order."""
    request = replace(state.request, number=state.request.number + 1)
    state = replace(state, request=request)
    opened = sorted((each for each in totals if each.sums), key=lambda each: sorted(each.sites))
    if not opened:
        return state.model if state.lost + 1 == _MOST_LOST else replace(state, lost=state.lost + 1)
    groups = Groups(opened, floats([total(each.patients) for each in opened]), np.ones(len(opened)))
    if request.stage == "count":
        return _after_count(state, groups)
    if request.stage == "tally":
        return _after_tally(state, groups)
    return _after_step(state, groups)


def _after_count(state: State, groups: Groups) -> State | SparseModel:
    request = state.request
    counts = groups.sum("cells")
    is_common = counts >= _LEAST_PATIENTS + _SURE * np.sqrt(groups.noise("cells"))
    listed = _greatest(counts, is_common, _MOST_FLAGS // request.histories.windows)
    if not len(listed):
        return state.model
    histories = replace(request.histories, listed=listed)
    of_flags = np.repeat(counts[listed] / groups.trusted_rows, histories.windows)
    of_bands = [np.full(bands, 1 / bands) for bands in band_counts(request.problem.covariates)]
    shares = _in_units(np.concatenate([of_flags, *of_bands]))
    fitted = np.arange(len(shares), dtype=np.int32)
    return replace(
        state, request=replace(request, stage="tally", histories=histories, fitted=fitted, shares=shares)
    )


def _after_tally(state: State, groups: Groups) -> State | SparseModel:
    """The first step is a small one in every column, since sick patients have more of every code."""
    request = state.request
    rows = groups.trusted_rows
    width = request.histories.width
    patients = groups.sum("patients")
    least = _LEAST_PATIENTS + 2 * np.sqrt(groups.noise("patients"))
    shares = _in_units(patients / rows) * (patients >= least)
    checked = _greatest(patients[:width], shares[:width] > 0, min(_MOST_COLUMNS, 2 * int(rows) // _ROWS_EACH))
    model = _with_scale(_unfitted(request.histories, checked, shares[checked]), _BREADTH, groups)
    spread = groups.sum("spread")
    is_varied = (shares > 0) & (spread >= least)
    fitted = _greatest(spread, is_varied, min(_MOST_COLUMNS, int(rows) // _ROWS_EACH))
    if not (fitted < width).any():
        return model
    probe = (fitted < width) * _PROBE / total(shares[fitted] * SHARE_UNIT)
    coefficients = _coefficients(0 * probe, np.ceil(probe / COEFFICIENT_UNIT) * COEFFICIENT_UNIT)
    request = replace(request, stage="step", fitted=fitted, shares=shares[fitted], coefficients=coefficients)
    return replace(state, request=request, model=model, spread=spread[fitted] / rows)


def _after_step(state: State, groups: Groups) -> State | SparseModel:
    request = state.request
    rows = max(state.rows, groups.trusted_rows)
    information, signal = (groups.sum("information") / groups.trusted_rows).tolist()
    information = max(information, _LEAST_INFORMATION)
    descent = _descended(state, groups, rows, information)
    penalty = chosen_penalty(descent, rows, signal if state.steps else None)
    model = _with_scale(_with_fit(state.model, request, descent.at, penalty * rows), _SCORE, groups)
    if state.steps + 1 == STEPS:
        return model
    proposal, curvature = descent.proposal(penalty)
    usual_change = math.sqrt(max(curvature, 0.0) * information)
    stride = min(max(_STRIDE * usual_change, _LEAST_STRIDE), 1.0)
    request = replace(request, coefficients=_coefficients(descent.at, proposal), stride=stride)
    return replace(state, request=request, model=model, steps=state.steps + 1, rows=rows, descent=descent)


def _descended(state: State, groups: Groups, rows: float, information: float) -> Descent:
    """A mean over some of the rows stands for the mean over all, with the variance that the rest add."""
    assert state.spread is not None
    diagonal = information * state.spread
    answered = groups.trusted_rows

    def measured(name: str, size: float) -> Measured:
        lacking = size * size * diagonal * (1 / answered - 1 / rows)
        return Measured(groups.sum(name) / answered, groups.noise(name) / (answered * answered) + lacking)

    trial = state.request.coefficients[1] * COEFFICIENT_UNIT
    gradient = measured("gradient", 1.0)
    change = measured("change", state.request.stride)
    if state.descent is None:
        return Descent.probed(trial, gradient, change, diagonal)
    earlier = state.descent.gradient
    earlier = replace(earlier, variances=earlier.variances + diagonal * (1 / state.rows - 1 / rows))
    descent = replace(state.descent, gradient=earlier, diagonal=diagonal)
    return descent.given(trial, gradient, change, state.model.penalty / state.rows)


def _greatest(values: Floats, eligible: NDArray[np.bool_], most: int) -> NDArray[np.int32]:
    """The places of the greatest eligible values, in rising order."""
    places = np.flatnonzero(eligible)
    return np.sort(places[np.argsort(-values[places], kind="stable")[:most]]).astype(np.int32)


def _in_units(shares: Floats) -> NDArray[np.int32]:
    return np.rint(shares.clip(0, 1) / SHARE_UNIT).astype(np.int32)


def _coefficients(*points: Floats) -> NDArray[np.int16]:
    return np.rint(np.array(points) / COEFFICIENT_UNIT).clip(-32767, 32767).astype(np.int16)


def _unfitted(histories: Histories, checked: NDArray[np.int32], shares: NDArray[np.int32]) -> SparseModel:
    coefficients = np.zeros(histories.width, np.int16)
    return SparseModel(histories, checked, shares, coefficients, np.zeros(SCORES), np.ones(SCORES), 0.0)


def _with_fit(model: SparseModel, request: Request, at: Floats, penalty: float) -> SparseModel:
    """The bands' coefficients are left out, since the dense learner fits their covariates itself."""
    coefficients = np.zeros_like(model.coefficients)
    of_history = slice(request.history_columns)
    coefficients[request.fitted[of_history]] = _coefficients(at[of_history])[0]
    return replace(model, coefficients=coefficients, penalty=penalty)


def _with_scale(model: SparseModel, score: int, groups: Groups) -> SparseModel:
    """With the centre and scale of one score, from this round's moments."""
    mean, mean_square = groups.sum("moments") / groups.trusted_rows
    doubt = np.sqrt(groups.noise("moments")[1]) / groups.trusted_rows
    variance = max(mean_square - mean * mean, doubt, _LEAST_SCALE * _LEAST_SCALE)
    is_its = np.arange(SCORES) == score
    centres = np.where(is_its, mean, model.centres)
    return replace(
        model, centres=centres, scales=np.where(is_its, _HEADROOM * np.sqrt(variance), model.scales)
    )
