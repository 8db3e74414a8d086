"""From the Census round's totals to the course of a survival study's hazards."""

from typing import NamedTuple

import numpy as np

from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.exact.monotone import never_negative
from fedeffect.messages.score.plan import COURSE_EDGES, FINE_EDGES, by_course_interval

_WIDTHS = np.diff(floats(FINE_EDGES))
_FINE_IN_EACH = np.diff(np.searchsorted(FINE_EDGES, COURSE_EDGES))
_LEAST_AT_RISK = 11.0
_LEAST_RELATIVE = 0.01
_MOST_CENSORING = 10.0  # cumulative hazard
_SURE = 3.0  # standard deviations
_HAZARD_DOUBT = 1.0
"""How far a hazard may be from constant, as a share of itself, before any sums are read."""


class CoursePlan(NamedTuple):
    """`ScorePlan` describes these fields."""

    time_scale: Floats
    uncensored: Floats


def course_plan(events: Floats, censoring: Floats, noise: float, onsets: Floats | None = None) -> CoursePlan:
    """From the parts "course" and "censoring". `noise` is the variance of that on a count.

    `onsets` has the events in each fine interval. Their sums would be too noisy, so they give only shapes.
    """
    censored, at_risk = censoring
    by_arm = exposure_of(at_risk)
    exposure = total(by_arm, 0)

    shape = np.ones(len(_WIDTHS)) if onsets is None else _hazards(onsets, exposure, noise)
    merged = by_course_interval(exposure)
    shape *= (merged / by_course_interval(shape * exposure)).repeat(_FINE_IN_EACH)

    of_everyone = (
        _hazards(never_negative(events), merged, noise, _spread(events, merged, noise)).repeat(_FINE_IN_EACH)
        * shape
    )
    steps = _hazards(censored, by_arm, noise) * _WIDTHS
    by_middles = np.minimum(np.add.accumulate(steps, axis=1) - steps / 2, _MOST_CENSORING)
    return CoursePlan(_scale(of_everyone), exp(-by_middles))


def other_endings(competing: Floats, censoring: Floats, noise: float) -> Floats:
    """(arms, intervals): the hazard, over each, of censoring or a competing event."""
    censored, at_risk = censoring
    by_arm = exposure_of(at_risk)
    return (_hazards(censored, by_arm, noise) + _hazards(competing, total(by_arm, 0), noise)) * _WIDTHS


def competing_rate(competing: Floats, censoring: Floats) -> float:
    """Its events for each horizon at risk."""
    return max(float(total(competing) / total(exposure_of(censoring[1]).ravel())), 0.0)


def exposure_of(at_risk: Floats) -> Floats:
    never_rising = np.maximum.accumulate(at_risk[:, ::-1], axis=1)[:, ::-1]
    return np.maximum(never_rising, _LEAST_AT_RISK) * _WIDTHS


def _hazards(counts: Floats, exposure: Floats, noise: float, doubt: float = _HAZARD_DOUBT) -> Floats:
    """In each interval, drawn towards their mean as far as chance and noise can explain."""
    mean = (np.maximum(total(counts), 1.0) / total(exposure))[..., None]
    expected = exposure * mean
    surprise = np.square(counts - expected) - _SURE * _SURE * (expected + noise)
    prior = np.maximum(np.square(doubt * expected), surprise)
    trust = prior / (prior + expected + noise)
    return mean * np.maximum(1 + trust * (counts / expected - 1), _LEAST_RELATIVE)


def _spread(counts: Floats, exposure: Floats, noise: float) -> float:
    """How far the hazard may be from constant, now that the counts are read."""
    expected = exposure * max(float(total(counts)), 1.0) / total(exposure)
    excess = total(np.square(counts - expected) - expected - noise) / total(np.square(expected) + noise)
    return float(np.sqrt(max(float(excess), _HAZARD_DOUBT * _HAZARD_DOUBT)))


def _scale(hazards: Floats) -> Floats:
    accrued = np.add.accumulate(hazards * _WIDTHS)
    return np.append(0.0, accrued / accrued[-1])
