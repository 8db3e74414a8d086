"""The order of the sparse stage's rounds. Each model stops when it has converged.

If no total opens, the round is asked again, a few times at most. The study then fails, unless the model is
already fitted, or the patients are too few for a total.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.learner.planning.interface import Grouping, Sites
from fedeffect.learner.planning.sparse import vetting
from fedeffect.learner.planning.sparse.fitting import Fit, Proposal, probes, stepped
from fedeffect.learner.planning.sparse.penalty import SMALL_ROWS
from fedeffect.learner.planning.trust import Groups
from fedeffect.messages.learner.regressions import TREATMENT, Problem
from fedeffect.messages.learner.sparse.columns import Histories, band_counts
from fedeffect.messages.learner.sparse.further import FurtherTarget
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.learner.sparse.request import (
    COEFFICIENT_UNIT,
    MOST_ROOM,
    SHARE_UNIT,
    Request,
)
from fedeffect.messages.sums import Total
from fedeffect.study.model import StudyError

_LEAST_STEPS, MOST_STEPS, _SMALL_STEPS = 3, 9, 5
_MOST_LOST = 3  # rounds in which no total opened
_LEAST_PATIENTS = 11
_SURE = 4.0
"""A cell is listed if its count passes _LEAST_PATIENTS by so many times its noise."""
_MOST_FLAGS = 1 << 17
_MOST_COLUMNS = 1 << 15
_ROWS_EACH, _FEW_COLUMNS = 4, 600
"""A column is fitted for so many rows at most, since the noise's variance is columns / rows of
sampling's. Twice as many are checked for balance, and those are all fitted if they are few."""
_SPARE, _LEAST_ROOM = 1.5, 8000  # rows
_ROOTS_OF_INFORMATION = 1.0
"""Patients with less information than so many roots of the study's can bias it by about a standard error
times their imbalance."""
_UNSEEN = 0.3  # of the main outcome's censoring in that arm. With less, its model serves the others
_LEAST_SCALE = 0.05
_HEADROOM = 1.25  # a score has long tails, and its codes end at four times its scale


@dataclass(frozen=True, eq=False)
class State:
    """A `Fitting`."""

    request: Request
    model: SparseModel  # so far
    lost: int = 0
    steps: int = 0
    rows: float = 0.0  # that answered the tally
    spread: Floats | None = None  # each fitted column's variance within sites
    fits: tuple[Fit, ...] = ()
    is_apart: bool = False  # this round's groups of sites are opened singly, to be compared
    distrusted: tuple[str, ...] = ()

    @property
    def asked(self) -> None:
        return None

    def batches(self, groups: Grouping) -> tuple[Sites, ...]:
        if self.is_apart:
            trusted = (tuple(site for site in group if site not in self.distrusted) for group in groups(None))
            return self.distrusted, *trusted
        return self.distrusted, ()

    def advanced(self, totals: Sequence[Total], summaries: Mapping[str, Message]) -> "State | SparseModel":
        request = replace(self.request, number=self.request.number + 1)
        state = replace(self, request=request)
        opened = [each for each in totals if each.sums and set(each.sites).isdisjoint(state.distrusted)]
        opened.sort(key=lambda each: sorted(each.sites))
        rows = math.fsum(total(each.patients) for each in opened)
        if request.room < min(rows, MOST_ROOM):  # a large site came late, so sums may have wrapped
            return replace(state, request=replace(request, room=_room(rows)))
        doubted = {
            site for each in opened if vetting.is_impossible(request, each, state.rows) for site in each.sites
        }
        if doubted and not state.is_apart:
            return replace(state, request=replace(request, arms=(0, 0)), is_apart=True)
        state = replace(state, is_apart=False, distrusted=(*state.distrusted, *sorted(doubted)))
        opened = [each for each in opened if doubted.isdisjoint(each.sites)]
        if request.asks_leanings and opened:
            assert state.spread is not None
            contrary = vetting.contrary(opened, state.spread)
            state = replace(state, request=replace(request, asks_leanings=False, contrary=contrary))
            opened = [each for each in opened if each.sites[0] not in contrary]
        if not opened:
            is_under_floor = bool(summaries) and not any(each.sums for each in totals)
            return _after_loss(state, is_under_floor=is_under_floor)
        groups = Groups(opened, floats([total(each.patients) for each in opened]), np.ones(len(opened)))
        control, treated = total(floats([each.patients for each in opened]), 0).tolist()
        state = replace(state, request=replace(state.request, arms=(round(control), round(treated))))
        if request.stage == "count":
            return _after_count(state, groups)
        if request.stage == "tally":
            return _after_tally(state, groups)
        return _after_step(state, groups)


def begin(
    problem: Problem, windows: int, sizes: Mapping[str, int], further: tuple[FurtherTarget, ...] = ()
) -> State:
    """`sizes` has the cohorts' rows, as far as they are known."""
    rows = sum(sizes.values())
    bits = min(max(int(rows).bit_length() + 4, 14), 18)
    none = np.zeros(0, np.int32)
    histories = Histories(bits, none, windows)
    request = Request("count", 0, problem, histories, none, none, np.zeros((0, 2, 0), np.int16))
    return State(replace(request, room=_room(rows), further=further), _unfitted(request, none, none))


def _room(rows: float) -> int:
    return int(min(max(_SPARE * rows, _LEAST_ROOM), MOST_ROOM))


def _after_loss(state: State, *, is_under_floor: bool) -> State | SparseModel:
    if state.lost + 1 < _MOST_LOST:
        return replace(state, lost=state.lost + 1)
    if state.steps < _LEAST_STEPS and not is_under_floor:
        raise StudyError(
            "The estimate could not be adjusted for the patients' histories, since no site gave usable sums "
            f"in {_MOST_LOST} of the rounds that fit them."
        )
    return state.model


def _after_count(state: State, groups: Groups) -> State | SparseModel:
    request = state.request
    counts = groups.sum("cells")
    is_common = counts >= _LEAST_PATIENTS + _SURE * np.sqrt(groups.noise("cells"))
    listed = _greatest(counts, is_common, _MOST_FLAGS // request.histories.windows)
    if not len(listed):
        return state.model
    histories = replace(request.histories, listed=listed)
    of_flags = np.repeat(counts[listed] / max(float(groups.sum("weight")[0]), 1.0), histories.windows)
    of_bands = [np.full(bands, 1 / bands) for bands in band_counts(request.problem.covariates)]
    shares = _in_units(np.concatenate([of_flags, *of_bands]))
    fitted = np.arange(len(shares), dtype=np.int32)
    request = replace(request, stage="tally", histories=histories, fitted=fitted, shares=shares)
    return replace(state, request=request, model=replace(state.model, counted=_sites(groups)))


def _after_tally(state: State, groups: Groups) -> State | SparseModel:
    asked, needed = state.request, _needed(state.request, groups)
    request = replace(asked, further=tuple(filter(None, map(asked.further_at, needed))))
    rows = groups.trusted_rows
    width = request.histories.width
    patients = groups.sum("patients")
    least = _LEAST_PATIENTS + 2 * np.sqrt(groups.noise("patients"))
    shares = _in_units(patients / rows) * (patients >= least)
    most = min(_MOST_COLUMNS, 2 * int(rows) // _ROWS_EACH)
    checked = _greatest(patients[:width], shares[:width] > 0, most)
    counted = tuple(site for site in _sites(groups) if site in state.model.counted)
    model = _with_scales(replace(_unfitted(request, checked, shares[checked]), counted=counted), [-1], groups)
    spread = groups.sum("spread")
    is_varied = (shares > 0) & (spread >= least)
    fitted = _greatest(spread, is_varied, min(most, max(int(rows) // _ROWS_EACH, _FEW_COLUMNS)))
    if not (fitted < width).any():
        return model
    spread = spread[fitted] / rows
    pairs = np.array([_coefficients(0 * probe, probe) for probe in probes(asked, groups, fitted, spread)])[
        needed
    ]
    request = replace(request, stage="step", fitted=fitted, shares=shares[fitted], asks_leanings=True)
    request = replace(request, coefficients=pairs, strides=(1.0,) * len(pairs), arms=(0, 0))
    return replace(state, request=request, model=model, rows=rows, spread=spread, is_apart=True)


def _needed(request: Request, groups: Groups) -> list[int]:
    """The places of the models to fit. A further one must have enough patients to move an estimate."""
    information = groups.sum("information")[:, 0]
    sure = _SURE * np.sqrt(groups.noise("information")[:, 0])
    enough = _ROOTS_OF_INFORMATION * math.sqrt(max(information[TREATMENT], 0.0))

    def least(target: FurtherTarget) -> float:
        if target.kind == "prior":
            return enough
        if target.kind == "later" and target.arm is not None:
            return max(enough, _UNSEEN * float(information[1 + target.arm]))
        return 0.0

    further = enumerate(map(request.further_at, range(request.models)))
    return [at for at, each in further if each is None or information[at] > max(least(each), sure[at])]


def _after_step(state: State, groups: Groups) -> State | SparseModel:
    assert state.spread is not None
    request, steps, fits = state.request, state.steps + 1, dict(enumerate(state.fits))
    model = _with_scales(state.model, request.moving, groups)
    left = (_SMALL_STEPS if state.rows < SMALL_ROWS else MOST_STEPS) - steps
    moving: dict[int, Proposal] = {}
    for m, place in enumerate(request.moving):
        fit = stepped(fits.get(place), request, m, groups, state.spread)
        proposal = fit.proposal()
        if steps >= _LEAST_STEPS and proposal.is_short and fit.is_steady(fits[place]):
            fit = replace(fit, descent=replace(fit.descent, at=proposal.point))
        elif left:
            moving[place] = proposal
        fits[place] = fit
        model = _with_fit(model, request, m, fit)
    if not moving:
        return model
    pairs = [_coefficients(fits[place].descent.at, each.point) for place, each in moving.items()]
    request = replace(
        request, coefficients=np.array(pairs), strides=tuple(each.stride for each in moving.values())
    )
    request = replace(request, settled=tuple(place for place in fits if place not in moving))
    return replace(state, request=request, model=model, steps=steps, fits=tuple(fits.values()))


def _sites(groups: Groups) -> Sites:
    return tuple(sorted(site for group in groups.totals for site in group.sites))


def _greatest(values: Floats, eligible: NDArray[np.bool_], most: int) -> NDArray[np.int32]:
    """The places of the greatest eligible values, in rising order."""
    places = np.flatnonzero(eligible)
    return np.sort(places[np.argsort(-values[places], kind="stable")[:most]]).astype(np.int32)


def _in_units(shares: Floats) -> NDArray[np.int32]:
    return np.rint(shares.clip(0, 1) / SHARE_UNIT).astype(np.int32)


def _coefficients(*points: Floats) -> NDArray[np.int16]:
    return np.rint(np.array(points) / COEFFICIENT_UNIT).clip(-32767, 32767).astype(np.int16)


def _unfitted(request: Request, checked: NDArray[np.int32], shares: NDArray[np.int32]) -> SparseModel:
    count = request.models
    of_prior = (at for at in range(count) if request.further_at(at) == FurtherTarget("prior"))
    coefficients = np.zeros((count, request.histories.width), np.int16)
    centres, scales, errors = np.zeros(count + 1), np.ones(count + 1), np.zeros((2, 0), np.int16)
    return SparseModel(
        request.histories,
        checked,
        shares,
        coefficients,
        centres,
        scales,
        errors,
        of_prior=next(of_prior, None),
    )


def _with_fit(model: SparseModel, request: Request, m: int, fit: Fit) -> SparseModel:
    """The bands' coefficients are left out, since the dense learner fits their covariates itself.

    The score's centre was measured at the point that the round tried, and moves with the coefficients.
    """
    place, of_history = request.moving[m], slice(request.history_columns)
    coefficients, centres = model.coefficients.copy(), model.centres.copy()
    coefficients[place, request.fitted[of_history]] = _coefficients(fit.descent.at[of_history])[0]
    moved = fit.descent.at - request.coefficients[m, 1] * COEFFICIENT_UNIT
    centres[place] += total((moved * request.shares * SHARE_UNIT)[of_history])
    model = replace(model, coefficients=coefficients, centres=centres)
    if place != TREATMENT:
        return model
    is_chosen = coefficients[place, request.fitted[of_history]] != 0
    return replace(
        model,
        errors=_coefficients(*fit.errors[:, of_history][:, is_chosen]),
        heard={site: round(min(share, 1.0), 2) for site, share in fit.blend.heard(fit.rows).items()},
        penalty=fit.penalty * fit.rows,
        information=fit.information * fit.rows,
        optimism=fit.optimism,
    )


def _with_scales(model: SparseModel, places: list[int], groups: Groups) -> SparseModel:
    """With the centres and scales of the scores, or of the breadth, from this round's moments."""
    means, mean_squares = groups.sum("moments").T / groups.trusted_rows
    doubts = np.sqrt(groups.noise("moments")[:, 1]) / groups.trusted_rows
    variances = np.maximum(mean_squares - means * means, doubts).clip(_LEAST_SCALE * _LEAST_SCALE)
    centres = model.centres.copy()
    centres[places] = means
    scales = model.scales.copy()
    scales[places] = _HEADROOM * np.sqrt(variances)
    return replace(model, centres=centres, scales=scales)
