"""Where to cut each measure's follow-up, so that few patients leave in the intervals that hold its events.

An interval that nearly everyone leaves says little of the hazard ratio. journal/hazards-follow-events.md has
the trials.
"""

import numpy as np

from fedeffect.exact.maths import Floats, exp, floats, log, total
from fedeffect.messages.score.plan import FINE_EDGES, USUAL_CUTS, Cuts

_EDGES = floats(FINE_EDGES)
_LEAST_LEFT = 0.01
_MOST_HAZARD = 2.3
"""Cumulative, of other endings. Cutting up the last tenth of the patients would only add noise to a risk."""
_WORTH_A_MOVE = 0.003, 0.5
"""What a cut must save to leave its usual place: this share of the events, and so many deviations of the
noise. Outcomes with the same cuts share their sums."""


def cuts_for(events: Floats, rows: float, other_endings: Floats, noise: float) -> Cuts:
    """From the noisy events in each fine interval, and each arm's hazard of other endings in each."""
    accrued = _accrued(other_endings)
    costs = _costs(events, _own_hazard(events, rows, accrued), np.minimum(accrued, _MOST_HAZARD))
    share, deviations = _WORTH_A_MOVE
    costs += ~np.isin(_EDGES, USUAL_CUTS) * (share * max(float(total(events)), 1.0) + deviations * noise)

    least = costs[0]
    before = []
    for _ in USUAL_CUTS:
        through = least[:, None] + costs
        before.append(through.argmin(axis=0))
        least = through.min(axis=0)
    places = [len(_EDGES) - 1]
    for choices in reversed(before):
        places.insert(0, choices[places[0]])
    return tuple(FINE_EDGES[at] for at in places[:-1])


def _own_hazard(events: Floats, rows: float, accrued: Floats) -> Floats:
    """Cumulative, at each edge."""
    if_none_had_it = rows * total(exp(-np.minimum(_middles(accrued), _MOST_HAZARD)), 0) / 2
    risks = np.maximum.accumulate(_accrued(events / if_none_had_it))
    return -log(np.maximum(1 - risks, _LEAST_LEFT))


def _costs(events: Floats, own: Floats, others: Floats) -> Floats:
    """(edges, edges): about how many events are wasted by an interval from one to the other.

    More are as the outcome takes more of those at risk, and where they come sooner or later, among all the
    endings, than a constant hazard would bring them.
    """
    held = np.maximum(_between(_accrued(events)), 1.0)
    grouping = np.square(_between(own)) / 12
    leaving = _middles(own + others)
    if_constant = np.diff(_EDGES) * exp(-_middles(others))
    at_events = _between(_accrued(events * leaving))
    on_average = _between(_accrued(if_constant * leaving)) / np.maximum(_between(_accrued(if_constant)), 1e-9)
    skew = np.abs(at_events - on_average * _between(_accrued(events))) / held
    waste = (grouping + skew).max(axis=0)
    return np.where(_between(_EDGES) > 0, held * waste / (1 + waste), np.inf)


def _accrued(steps: Floats) -> Floats:
    return np.add.accumulate(np.insert(steps, 0, 0.0, axis=-1), axis=-1)


def _middles(at_edges: Floats) -> Floats:
    return (at_edges[..., :-1] + at_edges[..., 1:]) / 2


def _between(at_edges: Floats) -> Floats:
    return at_edges[..., None, :] - at_edges[..., :, None]
