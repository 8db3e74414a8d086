"""What a model of a timed outcome expects of each patient, through the rest of her follow-up."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from fedeffect.cohort.rows import Places
from fedeffect.exact.fused import fused, look_up
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.score.plan import FINE_EDGES
from fedeffect.scoring.totals.loss import lasting, middles, surviving
from fedeffect.scoring.totals.measures import WIDTHS, last_interval
from fedeffect.study.conditions import Mask

_EDGES = floats(FINE_EDGES)


@dataclass(frozen=True)
class Prospects:
    """Some rows' hazards: of the event on a patient's time scale, and of a competing one in plain time."""

    event: Floats  # (arms, rows)
    competing: Floats
    scale: Floats  # (arms, fine edges)
    knots: Places = field(default_factory=lambda: np.arange(len(FINE_EDGES)))
    """The places of the fine edges between which its intervals run."""

    def take(self, rows: Places) -> "Prospects":
        return Prospects(
            self.event.take(rows, axis=1), self.competing.take(rows, axis=1), self.scale, self.knots
        )

    @property
    def spans(self) -> Floats:
        """(2, intervals, arms, 1): the length of each on the scale, and in plain time."""
        edges = np.stack([self.scale, np.broadcast_to(_EDGES, self.scale.shape)])[..., self.knots]
        return (edges[..., 1:] - edges[..., :-1]).transpose(0, 2, 1)[..., None]

    def on_knots(self, coefficients: Floats) -> Floats:
        """(arms, knots but the last, rows): coefficients on the risks ahead of the fine edges, moved
        to the knots, between which those risks are interpolated."""
        if len(self.knots) == len(FINE_EDGES):
            return np.broadcast_to(coefficients, (2, *coefficients.shape))
        edges = np.arange(len(WIDTHS))
        before = self.knots.searchsorted(edges, "right") - 1
        start, end = self.scale[:, self.knots[before]], self.scale[:, self.knots[before + 1]]
        onward = (self.scale[:, :-1] - start) / np.maximum(end - start, 1e-12)
        shares = np.zeros((2, len(self.knots), len(edges)))
        shares[:, before, edges], shares[:, before + 1, edges] = 1 - onward, onward
        return matmul(shares[:, :-1].reshape(-1, len(edges)), coefficients).reshape(
            2, len(self.knots) - 1, -1
        )

    def endings(self, edges: Sequence[float]) -> Floats:
        """(the event and a competing one, intervals, arms, rows): the chance of each between these edges."""
        spans = replace(self, knots=_EDGES.searchsorted(edges)).spans
        risks, staying = _in_intervals(self.event, self.competing, spans)
        reached = np.multiply.accumulate(np.vstack([np.ones_like(staying[:1]), staying[:-1]]))
        return floats([reached * risks, reached * (1 - staying - risks)])

    def stakes(self, arm: int) -> Floats:
        """(fine intervals, rows): the slope of the risk by the horizon on the log hazard in each."""
        stakes = _stakes(self.event[arm], self.competing[arm], self.spans[:, :, arm])
        holding, scale = np.arange(len(stakes)).repeat(np.diff(self.knots)), self.scale[arm]
        shares = (np.diff(scale) + 1e-12) / (np.diff(scale[self.knots])[holding] + 1e-12)
        return floats(stakes[holding] * shares[:, None])


def risks_ahead(event: Floats, competing: Floats, spans: Floats) -> Floats:
    """(knots, ..., rows): the chance of the event by the horizon, for one who is still at risk at each."""
    risks, staying = _in_intervals(event, competing, spans)
    ahead = [0.0 * risks[0]]
    for at in reversed(range(len(risks))):
        ahead.append(risks[at] + staying[at] * ahead[-1])
    return np.stack(ahead[::-1])


@fused
def _stakes(event: Floats, competing: Floats, spans: Floats) -> Floats:
    risks, staying = _in_intervals(event, competing, spans)
    return risks * lasting(staying) / staying * (1 - middles(risks_ahead(event, competing, spans)))


def _in_intervals(event: Floats, competing: Floats, spans: Floats) -> tuple[Floats, Floats]:
    """For one who enters each interval between knots: the chances of the event, and of neither kind."""
    accruing = event * spans[0]
    leaving = accruing + competing * spans[1] + 1e-12
    staying = surviving(leaving)
    return accruing / leaving * (1 - staying), staying


def on_scale(treated: Mask, lived: Floats, scale: Floats) -> Floats:
    """Each row's time at risk, on her arm's scale.

    Within an interval, the hazard has the gentler of its slopes towards those on either side.
    """
    rates = np.diff(scale) / WIDTHS
    towards = np.zeros(scale.shape)
    towards[:, 1:-1] = np.diff(rates) / middles(WIDTHS)
    slopes = np.sort([towards[:, :-1], towards[:, 1:], np.zeros(rates.shape)], axis=0)[1]
    return _on_scale(treated, lived, curves=floats([scale[:, :-1], rates, slopes]).reshape(3, -1))


@fused
def _on_scale(treated: Mask, lived: Floats, *, curves: Floats) -> Floats:
    at = last_interval(lived)
    start, rate, slope = (each[at + len(WIDTHS) * treated] for each in curves)
    into = lived - look_up(_EDGES, at)
    return floats(start + into * np.maximum(rate + slope * (into - look_up(WIDTHS, at)) / 2, 0.0))


def stretch(leaving: Floats, steps: Floats) -> Floats:
    """A patient's expected time at risk on a scale with these steps, over that in plain time.

    It is above 1 for one who is likely to be followed only while the hazard is high.
    """
    accruing = np.maximum(leaving, 1e-3) * WIDTHS[:, None]
    staying = surviving(accruing)
    shares = lasting(staying) / staying * (1 - staying) / accruing
    return floats(sum(steps * shares) / sum(WIDTHS[:, None] * shares))
