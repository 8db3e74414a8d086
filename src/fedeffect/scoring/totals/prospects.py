"""What a model of a timed outcome expects of each patient, through the rest of her follow-up."""

from dataclasses import dataclass, field

import numpy as np

from fedeffect.cohort.rows import Places
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.score.plan import FINE_EDGES
from fedeffect.scoring.totals.loss import middles, running, surviving
from fedeffect.scoring.totals.measures import WIDTHS, last_interval


@dataclass(frozen=True)
class Prospects:
    """Some rows' hazards: of the event on a patient's time scale, and of a competing one in plain time."""

    event: Floats
    competing: Floats
    scale: Floats
    knots: Places = field(default_factory=lambda: np.arange(len(FINE_EDGES)))
    """The places of the fine edges between which its intervals run."""

    def take(self, rows: Places | slice) -> "Prospects":
        return Prospects(self.event[rows], self.competing[rows], self.scale, self.knots)

    def interpolation(self) -> Floats:
        """(knots but the last, fine edges but the last): each knot's share in the risk ahead of an edge."""
        edges = np.arange(len(WIDTHS))
        before = self.knots.searchsorted(edges, "right") - 1
        start, end = self.scale[self.knots[before]], self.scale[self.knots[before + 1]]
        onward = (self.scale[edges] - start) / np.maximum(end - start, 1e-12)
        shares = np.zeros((len(self.knots), len(edges)))
        shares[before, edges], shares[before + 1, edges] = 1 - onward, onward
        return shares[:-1]

    def ahead(self) -> Floats:
        """(knots, rows): the chance of the event by the horizon, for one who is still at risk at each."""
        ahead = np.zeros((len(self.knots), len(self.event)))
        for at in reversed(range(len(self.knots) - 1)):  # one at a time, which stays in the processor's cache
            risks, staying = self._in_intervals(slice(at, at + 2))
            ahead[at] = risks[0] + staying[0] * ahead[at + 1]
        return ahead

    def stakes(self) -> Floats:
        """(fine intervals, rows): the slope of the risk by the horizon on the log hazard in each."""
        risks, staying = self._in_intervals(slice(None))
        stakes = risks * running(np.multiply, staying) / staying * (1 - middles(self.ahead()))
        holding = np.arange(len(stakes)).repeat(np.diff(self.knots))
        shares = (np.diff(self.scale) + 1e-12) / (np.diff(self.scale[self.knots])[holding] + 1e-12)
        return floats(stakes[holding] * shares[:, None])

    def expected(self, lived: Floats) -> Floats:
        """Each row's events, in so much time at risk."""
        return self.event * on_scale(lived, self.scale)

    def _in_intervals(self, knots: slice) -> tuple[Floats, Floats]:
        """For one who enters each interval between these: the chances of the event, and of neither kind."""
        edges = self.knots[knots]
        event = self.event * np.diff(self.scale[edges])[:, None]
        leaving = event + self.competing * np.diff(floats(FINE_EDGES)[edges])[:, None] + 1e-12
        staying = surviving(leaving)
        return event / leaving * (1 - staying), staying


def on_scale(lived: Floats, scale: Floats) -> Floats:
    """Within an interval, the hazard has the gentler of its slopes towards those on either side."""
    rates = np.diff(scale) / WIDTHS
    towards = np.concatenate([[0.0], np.diff(rates) / middles(WIDTHS), [0.0]])
    slopes = np.sort([towards[:-1], towards[1:], np.zeros(len(rates))], axis=0)[1]
    at = last_interval(lived)
    into = lived - floats(FINE_EDGES)[at]
    return floats(scale[at] + into * np.maximum(rates[at] + slopes[at] * (into - WIDTHS[at]) / 2, 0.0))


def stretch(leaving: Floats, scale: Floats) -> Floats:
    """A patient's expected time at risk on the scale, over that in plain time.

    It is above 1 for one who is likely to be followed only while the hazard is high.
    """
    accruing = np.maximum(leaving, 1e-3) * WIDTHS[:, None]
    staying = surviving(accruing)
    shares = running(np.multiply, staying) / staying * (1 - staying) / accruing
    scaled, plain = matmul([np.diff(scale), WIDTHS], shares)
    return floats(scaled / plain)
