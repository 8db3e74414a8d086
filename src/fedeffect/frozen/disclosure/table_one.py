"""Noise on a site's part of Table 1.

A patient is in every row of the table, so the noise hides all of a usual patient's values together. The
weighted means take the plain ones' noise, and their own need only hide what the weights add.

journal/table-one.md gives the reasons for the shares, the units and the floor on a count's error. The other
two floors are judgements.
"""

import math
from collections.abc import Collection
from functools import lru_cache

import numpy as np

from fedeffect.frozen.disclosure.noise import SAMPLING_SHARE, Noise, Share
from fedeffect.frozen.disclosure.scales import Scales
from fedeffect.frozen.messages.cohort.encoding import Encoding, Number
from fedeffect.frozen.messages.protocol import Limits
from fedeffect.frozen.messages.score.baseline_terms import column_terms, sampled_rows, term_count
from fedeffect.frozen.exact.maths import Floats, floats, total
from fedeffect.frozen.exact.message import Message

PLAIN, WEIGHTED = Share(0.1), Share(0.04)
CLUSTERING = Share(0.001)  # only a site that describes a sample sends it

_VALUE_UNIT, _SQUARE_UNIT = 2.0, 4.0
"""The units, in standard deviations, of a number's value and of its square. Its mean is then as precise as
that of a flag that half of the patients have."""
_EXTREME = 2.0
"""The furthest value in one column moves the sums at most this many times as far as a usual patient does."""
_LEAST_COUNT_ERROR = 5 / 11  # of the smallest cell, whatever a policy's mu: five patients by default
_LEAST_SHARE_ERROR = 0.001  # too little to matter to a reader, and it makes a large site's table nearly free
_LEAST_WEIGHT_SPREAD = 0.05  # the weights' relative variance is taken to be at least this


def baseline(
    noise: Noise, encoding: Encoding, exact: Message, site: Scales, limits: Limits
) -> dict[str, Floats]:
    """`baseline_noise` is the variance of the noise in a flag's mean: (before and after weighting, arms)."""
    (plain, weighted), (units, length) = exact.arrays["baseline"], term_units(encoding)
    widths = [terms.whole.stop - terms.start for terms in column_terms(encoding)]
    sent, sampled = np.repeat(exact.arrays["comparable"] > 0, widths), sampled_rows(site.rows)[:, None]
    bound = length * site.rows_each / sampled
    least = np.maximum(_LEAST_COUNT_ERROR * limits.min_cell / sampled, _LEAST_SHARE_ERROR)
    further = np.maximum(least * least - noise.variance(PLAIN, bound), 0.0) / SAMPLING_SHARE
    before = noise.add(PLAIN, plain / units, bound, further)
    spread = np.maximum(1 / site.effective[:, None] - 1, _LEAST_WEIGHT_SPREAD)
    shift = noise.add(WEIGHTED, (weighted - plain) / units, bound * np.sqrt(spread), further * spread)
    variances = np.array([before.variance, before.variance + shift.variance])
    clustering = np.zeros(1)
    if (sampled[:, 0] < site.rows).any():
        clustering = noise.scale(CLUSTERING, exact.arrays["clustering"], 1 / total(site.patients), least=0.02)
    return {
        "clustering": clustering,
        "baseline": np.array([before.values, before.values + shift.values]) * units * sent,
        "baseline_noise": variances.max(-1, initial=0.0),
    }


def spent_on_a_column(noise: Noise, encoding: Encoding, sent: Message, names: Collection[str]) -> float:
    """The most that the table tells of a patient for whom one of these covariates was written.

    It is taken as no more than the table's whole share.
    """
    variances, (units, _) = sent.arrays["baseline_noise"].reshape(2, 2)[0], term_units(encoding)
    if noise.is_off or not variances.all():
        return 0.0
    reach = 0.0
    for terms in (each for each in column_terms(encoding) if each.column.name in names):
        if isinstance(column := terms.column, Number):
            furthest = float(np.abs(terms.limits - column.mean).max()) / column.scale
            moves = np.array([furthest, furthest * furthest]) / units[terms.filled]
            reach = max(reach, float(total(moves * moves)))
        reach = max(reach, 1.0 + (len(terms.levels) > 2))
    sampled, whole = sampled_rows(floats(sent.arrays["rows"])), Share(PLAIN.size + WEIGHTED.size)
    of_a_flag = whole.size / PLAIN.size / float((variances * sampled * sampled).min())
    return min(reach * of_a_flag, noise.allowed(whole))


@lru_cache(maxsize=4)
def term_units(encoding: Encoding) -> tuple[Floats, float]:
    """Each term's noise as a multiple of a flag's, and how far a usual patient moves them all, so measured.

    A normal value's square has a variance of 2, and a patient's flags differ from their means by at most
    1 - 1 / levels in squared length, on average.
    """
    columns, units = column_terms(encoding), np.ones(term_count(encoding))
    of_number = 1 / (_VALUE_UNIT * _VALUE_UNIT) + 2 / (_SQUARE_UNIT * _SQUARE_UNIT)
    squares = [
        1 - 1 / max(len(terms.levels) + terms.column.blanks, 2)
        if terms.levels
        else of_number + terms.column.blanks / 8
        for terms in columns
    ]
    length = math.sqrt(max(math.fsum(squares), 1.0))
    for terms in columns:
        if isinstance(column := terms.column, Number):
            furthest = float(np.abs(terms.limits - column.mean).max()) / column.scale
            reaches = np.array([furthest, furthest * furthest]) / (_EXTREME * length)
            units[terms.filled] = np.maximum([_VALUE_UNIT, _SQUARE_UNIT], reaches)
    return units, length
