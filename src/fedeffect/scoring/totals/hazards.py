"""A site's hazards of the event, the competing event and censoring, within each arm.

The shared models give each patient's chance of each ending by the horizon, and the time that they can expect
to be followed. A chance over that time is the cause's hazard if it is constant, whatever the other causes do.
A small Cox model on the logs then supplies the shape over time, and corrects them where hazards are not
constant.
"""

from dataclasses import dataclass
from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Ending
from fedeffect.exact import linalg
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, exp, floats, log, total
from fedeffect.messages.score.plan import FINE_EDGES, USUAL_CUTS
from fedeffect.study.conditions import Mask
from fedeffect.support.caching import cached_property

# The constants are judgements, and were not tuned. journal/censoring.md checks the estimates that they give.
CELLS = 1000
"""Follow-up is cut into this many cells. Within one, events count as coming before censoring."""
_PIECE_ENDS = np.rint(np.multiply((0.0, *USUAL_CUTS, 1.0), CELLS)).astype(np.intp)
"""The last cell of each piece of follow-up, within which hazards are proportional."""
_PIECES = _PIECE_ENDS.searchsorted(np.arange(CELLS + 1))
EDGE_CELLS = np.rint(np.multiply(FINE_EDGES, CELLS)).astype(np.intp)
_PRIOR_PRECISION = 10.0  # of each Cox slope, which steadies a fit with few events
_MOST_STEPS = 12
_STEPS_FOR_TIES = 3
_LOG_RATIOS = -24.0, 6.0  # their limits, against the usual patient who is struck at that time
_LEAST_CHANCE = 1e-5
_TINY = 1e-300

Cells = NDArray[np.intp]


@fused
def cells_of(lived: Floats, known: Mask) -> Cells:
    """Cell 0 holds those whose follow-up was not recorded, as if censored at its start."""
    return np.maximum(np.ceil(lived * CELLS - 1e-3), 1).astype(np.intp) * known


def last_at_risk_of_censoring(cells: Cells, ending: NDArray[np.uint8]) -> Cells:
    return cells - (ending <= np.uint8(Ending.COMPETING))


def implied_log_hazards(chances: Floats, lived: Floats) -> Floats:
    """Endings over exposure for each cause, and then the exposure itself."""
    logs = log(np.maximum(np.concatenate([chances, lived[None]]), _LEAST_CHANCE))
    return np.concatenate([logs[:-1] - logs[-1], logs[-1:]])


@dataclass(frozen=True)
class Hazard:
    """In a cell of piece p, the hazard is the baseline's step x exp(slopes[p] . (terms - of_struck[p])).

    Where only late entrants are censored, each piece strikes another kind of patient. Against any one
    patient their ratios would all be at the limit, and no longer differ: journal/late-entrants.md.
    """

    centre: Floats
    of_struck: Floats  # (pieces, terms): the mean terms of those who are struck in each
    slopes: Floats
    baseline: Floats  # cumulative, to the end of each cell
    crude: Floats  # the same, of all who are at risk

    @cached_property
    def coefficients(self) -> Floats:
        """(pieces, terms + 1, 1): the slopes, and then an intercept."""
        return np.column_stack([self.slopes, -linalg.dot(self.slopes, self.of_struck)])[..., None]

    @cached_property
    def usual(self) -> Floats:
        """As the baseline, for a patient at the centre."""
        ratios = _limited(self.coefficients[:, -1, 0])
        return np.add.accumulate(np.diff(self.baseline, prepend=0.0) * ratios[_PIECES])

    @cached_property
    def steps(self) -> Floats:
        """(edges, 1): what the baseline has accrued since the edge before."""
        return np.diff(self.baseline[EDGE_CELLS], prepend=0.0)[:, None]

    def accrued(self, indices: Floats) -> Floats:
        """(edges, rows): some rows' cumulative hazards."""
        return at_edges(indices, self.centre[:, None], self.coefficients, self.steps)[1]


@fused
def at_edges(indices: Floats, centre: Floats, coefficients: Floats, steps: Floats) -> tuple[Floats, Floats]:
    """(edges, rows): the hazard ratios and the cumulative hazards, from a `Hazard`'s fields."""
    ratios = _ratios(_terms(indices, centre), coefficients)[_PIECES[EDGE_CELLS]]
    return ratios, np.stack(list(accumulate(ratios * steps)))


def _terms(indices: Floats, centre: Floats) -> Floats:
    """The centred indices, and the squares of the first two, which are of censoring and the event."""
    centred = indices - centre
    return np.concatenate([centred, np.square(centred[:2])])


@fused
def _ratios(centred: Floats, coefficients: Floats) -> Floats:
    """From coefficients (pieces, terms + 1, rows or 1)."""
    return _limited(coefficients[:, -1] + sum(coefficients[:, at] * term for at, term in enumerate(centred)))


def _limited(linear: Floats) -> Floats:
    return exp(np.clip(linear, *_LOG_RATIOS))


def _ratio(slopes: Floats, centred: Floats) -> Floats:
    return _ratios(centred, np.append(slopes, 0.0)[None, :, None])[0]


def as_effective(weights: Floats) -> Floats:
    """Scaled to add up to their effective number of rows, against which a prior is weighed."""
    return floats(weights * (total(weights) / np.maximum(total(np.square(weights)), _TINY)))


def fit_hazard(
    indices: Floats, last: Cells, struck: Mask, own: int, like: Hazard | None, weights: Floats
) -> Hazard:
    """Cox models for grouped times, one for each piece of follow-up.

    Their slopes are drawn towards those for the whole of it, and those towards 1 on the `own` index alone.
    `last` is the last cell in which each patient is at risk, and `struck` marks those whose follow-up ended
    there by this cause. A fit that is `like` another has its centres, so that the two can be averaged.
    """
    weights = as_effective(weights)
    centre = like.centre if like else total(indices) / max(len(last), 1)
    centred, pieces = _terms(indices, centre[:, None]), _PIECES[last.clip(0)]

    def mean_of(rows: Mask) -> Floats:
        return floats(total(centred.compress(rows, axis=1)) / max(int(rows.sum()), 1))

    of_all = mean_of(struck)
    of_struck = (
        like.of_struck
        if like
        else floats([mean_of(struck & (pieces == at)) for at in range(len(_PIECE_ENDS))])
    )
    everyone = _RiskSets(centred - of_all[:, None], last, struck, weights)
    overall = everyone.fit(np.eye(len(centred))[own])
    slopes, jumps, crude = [], np.zeros(CELLS + 1), everyone.jumps(0 * overall)
    for (before, end), usual in zip(pairwise([-1, *_PIECE_ENDS]), of_struck, strict=True):
        entered = last > before
        terms = centred.compress(entered, axis=1) - usual[:, None]
        sets = _RiskSets(terms, last[entered], (struck & (last <= end))[entered], weights[entered])
        slopes.append(sets.fit(overall))
        jumps[before + 1 : end + 1] = sets.jumps(slopes[-1])[before + 1 : end + 1]
    # Past the last patient the hazard is unknown, and its mean so far is a better guess than none.
    if (seen := int(last[weights > 0].max(initial=0))) and seen < CELLS:
        slopes[_PIECES[seen] + 1 :] = [overall] * int((_PIECE_ENDS[:-1] >= seen).sum())
        moved = _limited(linalg.dot(floats(slopes), of_struck) - linalg.dot(overall, of_all))[
            _PIECES[seen + 1 :]
        ]
        count, lasted = total(weights * (struck & (last > 0))), weights * last
        jumps[seen + 1 :] = moved * count / total(_ratio(overall, everyone.centred) * lasted)
        crude[seen + 1 :] = count / total(lasted)
    return Hazard(centre, of_struck, floats(slopes), np.add.accumulate(jumps), np.add.accumulate(crude))


@dataclass(frozen=True)
class _RiskSets:
    centred: Floats
    last: Cells
    struck: Mask
    weights: Floats

    @cached_property
    def counts(self) -> Floats:
        return floats(np.bincount(self.last, self.weights * self.struck, CELLS + 1))

    def at_risk(self, values: Floats | float) -> Floats:
        return np.add.accumulate(np.bincount(self.last, self.weights * values, CELLS + 1)[::-1])[::-1]

    def fit(self, prior: Floats) -> Floats:
        """Newton's method with Breslow's curvature, which is a little too large where times are tied."""
        centred = self.centred
        slopes = prior
        for _ in range(_MOST_STEPS if self.struck.any() else 0):
            ratio = _ratio(slopes, centred)
            jumps = self._jumps(ratio)
            expected = ratio * np.add.accumulate(jumps)[self.last]
            in_last_cell = ratio[self.struck] * jumps[self.last[self.struck]]
            expected[self.struck] -= in_last_cell * (1 - share_lasted(in_last_cell))
            exposed = np.maximum(self.at_risk(ratio), _TINY)
            means = np.array([self.at_risk(ratio * row) for row in centred]) / exposed
            weighted = centred * (self.weights * ratio * np.add.accumulate(self.counts / exposed)[self.last])
            information = np.array([linalg.matvec(weighted, row) for row in centred]) - total(
                self.counts * means[:, None] * means
            )
            residuals = self.weights * (self.struck - expected)
            gradient = total(centred * residuals) - _PRIOR_PRECISION * (slopes - prior)
            step = linalg.solve(information + _PRIOR_PRECISION * np.eye(len(prior)), gradient)
            slopes = slopes + step / max(1.0, 2 * float(np.abs(step).max()))
            if linalg.dot(step, gradient) < 1:  # within a standard error before this step
                break
        return slopes

    def jumps(self, slopes: Floats) -> Floats:
        return self._jumps(_ratio(slopes, self.centred))

    def _jumps(self, ratio: Floats) -> Floats:
        """Those who are struck last only part of their cell, so a day on which many are counts in full."""
        patients = self.at_risk(1.0)
        exposed = np.maximum(self.at_risk(ratio), _TINY)
        jumps = -log(np.maximum(1 - self.counts / np.maximum(patients, _TINY), 0.01)) * patients / exposed
        cells = self.last[self.struck]
        theirs, weights = ratio[self.struck], self.weights[self.struck]
        for _ in range(_STEPS_FOR_TIES):
            unused = weights * theirs * (1 - share_lasted(theirs * jumps[cells]))
            jumps = self.counts / np.maximum(exposed - np.bincount(cells, unused, CELLS + 1), _TINY)
        return jumps


def share_lasted(hazard: Floats) -> Floats:
    """The mean share of a cell that is lasted by one who is struck in it, if this is her hazard over it
    all."""
    hazard = np.maximum(hazard, 1e-3)
    return 1 / hazard - 1 / (exp(np.minimum(hazard, 50.0)) - 1)
