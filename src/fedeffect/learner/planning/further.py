"""The order of the rounds that `messages/learner/further.py` describes, and what is made of their totals.

If every site misses a round, the regressions stay as they were.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, log
from fedeffect.exact.message import Message
from fedeffect.learner.planning.interface import Grouping, Sites
from fedeffect.learner.planning.newton import KEEP, Quadratic, noise_ridge, positive_factor
from fedeffect.learner.planning.sizing import Panel
from fedeffect.learner.planning.stepwise import Stepwise
from fedeffect.learner.planning.trust import Groups
from fedeffect.messages.learner.further import (
    COUNTS,
    FIRST_TERM,
    SIGN,
    Column,
    Factors,
    FurtherModels,
    Regression,
    Request,
)
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.plan import enough_rows
from fedeffect.messages.learner.request import square
from fedeffect.messages.sums import Total
from fedeffect.study.conditions import Mask
from fedeffect.study.model import OutcomeType

_LEAST_ROWS, _MOST_ROWS = 50_000, 800_000
"""To fit on. Between these, it is a quarter of the main models' rows, since the weights are settled."""
_SURE = 2.5  # deviations of the noise
_FEW = 0.005  # of the smaller arm: too few blanks, exclusions or other endings to bias an estimate
_COST = 6.0
"""The chi-squared that a column must earn."""
_MOST_COLUMNS = 16  # beyond the arm and the two scores, which every regression has
_MOST_CROSSED = 4  # leading columns, whose products are offered
_MOST_FITS = 3
_SETTLED = 0.1
"""The variance of a step in the predictor, under which another would gain little."""
_PRECISION = 1.0  # of each coefficient's prior


@dataclass(frozen=True, eq=False)
class State:
    """A `Fitting`. Its count needs no main models, and its screen waits for their coefficients."""

    request: Request
    kinds: tuple[OutcomeType, ...]
    asked: tuple[str, ...] | None
    fits: int = 0
    settled: tuple[Regression, ...] = ()
    awaits_models: bool = False

    @property
    def so_far(self) -> FurtherModels:
        return _final(self.settled + self.request.regressions * (self.request.stage == "fit"))

    def given(self, models: SharedModels) -> "State":
        request = replace(self.request, models=replace(models, balance=np.zeros(0)))
        return replace(self, request=request, awaits_models=False)

    def batches(self, groups: Grouping) -> tuple[Sites, ...]:
        return ()

    def advanced(self, totals: Sequence[Total], summaries: Mapping[str, Message]) -> "State | FurtherModels":
        state, request = self, self.request
        opened = sorted((each for each in totals if each.sums), key=lambda each: sorted(each.sites))
        groups = Groups(
            opened, floats([sum(each.patients.tolist()) for each in opened]), np.ones(len(opened))
        )
        if not opened:
            return self.so_far
        if request.stage == "count":
            following = replace(request, stage="screen", regressions=tuple(_needed(state.kinds, groups)))
            state = replace(state, awaits_models=True)
        elif request.stage == "screen":
            following = replace(request, stage="fit", regressions=tuple(_screened(request, groups)))
        else:
            steps = [_stepped(each, at, groups) for at, each in enumerate(request.regressions)]
            is_last = state.fits + 1 == _MOST_FITS
            settled = (each for each, is_settled in steps if is_settled or is_last)
            state = replace(state, fits=state.fits + 1, settled=(*state.settled, *settled))
            moving = (each for each, is_settled in steps if not (is_settled or is_last))
            following = replace(request, regressions=tuple(moving))
        return replace(state, request=following) if following.regressions else _final(state.settled)


def begin(models: SharedModels, kinds: Sequence[OutcomeType], sizes: Mapping[str, int]) -> State:
    sizes = {site: int(sizes[site]) for site in sorted(sizes) if sizes[site] > 0}
    rows = enough_rows(sum(sizes.values()), models.treated_share) // 4
    panel = Panel.of(models.problem, sizes, min(max(rows, _LEAST_ROWS), _MOST_ROWS))
    request = Request("count", models, len(kinds), panel.rows_each(sizes, "fit"))
    return State(request, tuple(kinds), panel.sites if len(panel.sites) < len(sizes) else None)


def _final(regressions: tuple[Regression, ...]) -> FurtherModels:
    return FurtherModels(tuple(sorted(regressions, key=lambda each: (each.place, each.label))))


def _needed(kinds: Sequence[OutcomeType], groups: Groups) -> Iterator[Regression]:
    """Those with enough events to learn from. Outcomes that are censored together need one model of that."""
    rows = max(groups.trusted_rows, 1.0)
    sure = _SURE * float(np.sqrt(groups.noise("counts")[0, COUNTS.index("events")])) + 1
    few = max(sure, _FEW * rows * min(groups.treated_share, 1 - groups.treated_share))
    for place, (kind, counts) in enumerate(zip(kinds, groups.sum("counts").tolist(), strict=True)):
        events, missing, excluded, *apart = counts
        if kind == "continuous":
            yield Regression(place, "outcome", "identity", 1.0)
        elif events > sure:
            yield Regression(
                place, "outcome", "log" if kind == "survival" else "logistic", _variance(events / rows)
            )
        if missing > few:  # a patient is in only one of the two
            variance = _variance(missing / rows) / 2
            yield from (Regression(place, "missing", "logistic", variance, arm=arm) for arm in (0, 1))
        if excluded > few:
            yield Regression(place, "excluded", "logistic", _variance(excluded / rows))
        if min(apart) > few:
            yield Regression(place, "censored", "log", 0.25)


def _variance(share: float) -> float:
    share = min(share, 0.5)
    return round(share * (1 - share), 4)


def _screened(request: Request, groups: Groups) -> Iterator[Regression]:
    """Each regression's curvature is about the one Gram matrix, times its own information."""
    candidates = request.factors.candidates
    gram = square(groups.sum("gram"))
    factor = positive_factor(gram, np.full(len(gram), noise_ridge(groups.noise("gram")[0], len(gram))))
    covariance = linalg.matmul(factor, factor.T) / max(groups.trusted_rows, 1.0)
    found = groups.sum("gradients"), groups.noise("gradients"), groups.sum("information")
    for regression, gradient, noise, information in zip(request.regressions, *found, strict=True):
        matrix = covariance * max(information, 1.0) + np.diag(noise + _PRECISION)
        # Within one arm, a product with the arm is its other factor again.
        usable = np.array([regression.arm is None or SIGN not in each[:-1] for each in candidates])
        kept = usable.copy()
        kept[usable] = _chosen(matrix[np.ix_(usable, usable)], gradient[usable])
        start = linalg.solve(matrix[np.ix_(kept, kept)], gradient[kept])
        strengths = start * start * linalg.diagonal(covariance)[kept]
        if regression.link != "identity":  # one step from nothing gives a ratio less one, and not its log
            start = np.sign(start) * log(np.abs(start) + np.sqrt(1 + start * start))
        columns = [candidates[at] for at in np.flatnonzero(kept)]
        offers = _offers(
            request.factors,
            columns[FIRST_TERM:],
            strengths[FIRST_TERM:],
            gradient * gradient / linalg.diagonal(matrix),
        )
        yield _with(regression, [*columns, *offers], np.append(start, np.zeros(len(offers))))


def _offers(factors: Factors, columns: Sequence[Column], strengths: Floats, alone: Floats) -> list[Column]:
    """Products of a regression's own leading covariates, which the main models may not need.

    They are offered as lines, and as each one's best step. `alone` is each candidate's chi-squared by itself.
    """
    ranked = (
        factor for at in np.argsort(-strengths, kind="stable") for factor in columns[at] if factor != SIGN
    )
    leading = [*dict.fromkeys(map(factors.shapes, ranked))][:_MOST_CROSSED]
    lines = [shapes[0] for shapes in leading]
    steps = [max(shapes[1:] or shapes, key=lambda at: float(alone[at])) for shapes in leading]
    products = (each for its in (lines, steps) for degree in (2, 3) for each in factors.products(its, degree))
    return [
        each for each in dict.fromkeys(products) if each not in columns and len({*each}) in (1, len(each))
    ]


def _stepped(regression: Regression, at: int, groups: Groups) -> tuple[Regression, bool]:
    """The regression after a Newton step, with the columns that earn their place, and whether it is done."""
    before, curvature = floats(regression.coefficients), square(groups.sum(f"curvature {at}"))
    ridge = noise_ridge(groups.noise(f"curvature {at}")[0], len(before))
    noise = np.maximum(groups.noise(f"gradient {at}"), ridge)
    is_linear = regression.link == "identity"
    precisions = np.full(len(before), _PRECISION)
    quadratic = Quadratic.of_noisy(
        before, groups.sum(f"gradient {at}"), curvature, noise, precisions, is_linear
    )
    kept = _chosen(quadratic.matrix, quadratic.target)
    of_sign = curvature[SIGN, SIGN] if regression.arm is None else linalg.diagonal(curvature).max()
    information = max(float(of_sign), 1.0)
    is_settled = is_linear or quadratic.move(kept) < _SETTLED * information + KEEP
    columns = [column for column, stays in zip(regression.columns, kept, strict=True) if stays]
    return _with(regression, columns, quadratic.best(kept)[kept]), is_settled


def _chosen(matrix: Floats, target: Floats) -> Mask:
    """A mask of the columns, by stepwise selection. The arm and the scores always stay."""
    if len(target) == FIRST_TERM:
        return np.ones(FIRST_TERM, bool)
    search = Stepwise(matrix[None], target[None], FIRST_TERM)
    search.select(np.full(len(target) - FIRST_TERM, _COST), _MOST_COLUMNS)
    return np.append(np.ones(FIRST_TERM, bool), search.kept)


def _with(regression: Regression, columns: Sequence[Column], coefficients: Floats) -> Regression:
    """To four places, which keeps a request short."""
    rounded = tuple(round(each, 4) for each in coefficients.tolist())
    return structs.replace(regression, columns=tuple(columns), coefficients=rounded)
