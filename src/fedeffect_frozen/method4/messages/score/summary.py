"""The Score summary's layout, and what makes one well formed.

Sums are in the outcome's standardised units. A withheld part is zeros, with a 0 in `released`.
"""

import numpy as np
from numpy.typing import ArrayLike

from ...exact.maths import Floats
from ...exact.message import Message
from ...messages import layout
from ...messages.cohort.criteria import STEPS, criteria
from ...messages.layout import MASKED
from ...messages.methods import (
    CARRIED_LACK,
    CLUSTERED_TABLE,
    DESCRIPTIONS,
    LACKING_COLUMNS,
    MEASURED_VARIANCE,
    NOISE,
    UNOBSERVED,
    UNSHRUNK,
)
from ...messages.request import ScoreRequest
from ...messages.score import legacy, off_basis_grids
from ...messages.score.balance_terms import BINS, PROXY_FIGURES, THOUSAND, balance_terms
from ...messages.score.baseline_terms import term_count
from ...messages.score.bias_evidence import BIAS_TERMS, BiasEvidence
from ...messages.score.modifier_features import ModifierFeatures

FURTHEST_MEAN = 4.0
"""A continuous outcome's conditional mean is taken to lie within this many standard deviations of its overall
mean. It is a judgement, and sets the width of the bounds where an arm is empty."""

ABLATION_FIGURES = 4
"""For each set of covariates: the bias of leaving it out; the standard deviations that it gives to the log
odds of treatment and to the outcome; and that of the bias over patients. A summary adds that of the noise on
the bias. Method 3 has only the first three."""

# An effect's figures, in order. Pairs run (control, treated), and variances are those of totals.
ROWS, WEIGHT, SQUARED_WEIGHT, MEANS = 0, 1, 2, slice(3, 5)
SQUARES = slice(5, 8)  # about the means: each arm's scores, then their difference
EXPECTED, ONE_EVENT, FOURTH = slice(8, 10), slice(10, 12), 12  # as in `Effect`
NOISE_BY_ARM, COMMON_NOISE = slice(13, 15), 15  # the variance of each arm's own noise, and of that in both
SHARED_NOISE = 16  # the covariance of the difference's noise with the headline's
BIAS = slice(17, 17 + BIAS_TERMS)

OTHER_PARTS = (
    "sensitivity",
    "vectors",
    "matrices",
    "regressions",
    "proxies",
    "explained",
    "support",
    "histogram",
    "balance",
)
_LARGEST = 1e100
_DESCRIPTION_RANGES: dict[str, tuple[ArrayLike, ArrayLike]] = {
    "baseline": (-1e30, 1e30),
    "comparable": (0, 1),
    "excluded": (0, layout.MOST_ROWS),
    "tallies": (-layout.MOST_ROWS, layout.MOST_ROWS),
    "at_risk": ([[-layout.MOST_ROWS], [0], [0]], layout.MOST_ROWS),
    **dict.fromkeys(("baseline_noise", "clustering", "excluded_noise", "tally_noise"), (0, layout.MOST_ROWS)),
}


def ablated_outcomes(request: ScoreRequest) -> int:
    """A competing event adds a second, since the restricted mean's bias does not follow from the risk's."""
    plan = request.question.follow_up
    return 1 + bool(plan and plan.competing and CARRIED_LACK.applies(request.method))


def ablated_controls(request: ScoreRequest) -> int:
    """The negative controls follow those, with a row for each gap and none for single covariates."""
    return len(request.question.negative_controls) * CARRIED_LACK.applies(request.method)


def ablation_rows(request: ScoreRequest) -> tuple[int, int]:
    """For the outcomes, and for the negative controls."""
    gaps = len(request.gaps)
    return ablated_outcomes(request) * (gaps + len(request.question.covariates)), ablated_controls(
        request
    ) * gaps


def parts(request: ScoreRequest) -> tuple[str, ...]:
    """What each entry of `released` stands for."""
    later = {"knockouts": LACKING_COLUMNS, "baseline": DESCRIPTIONS}
    return (*request.effects, *OTHER_PARTS, *(name for name in later if later[name].applies(request.method)))


def shapes(request: ScoreRequest) -> layout.Shapes:
    size, grids = request.basis.size, len(off_basis_grids.grids(request))
    noisy: layout.Shapes = {
        "effects": ("float64", (len(request.effects), BIAS.stop)),
        "bias": ("float64", (len(BiasEvidence._fields),)),
        "vectors": ("float64", (2 + BIAS_TERMS, size)),  # psi times 1, G and each bias term
        "sensitivity": ("float64", (4,)),  # sigma^2 and nu^2, and the variance of each
        "crossed": ("float64", (2, len(request.question.subgroups), size)),  # as in `BasisSums`
        "count_noise": ("float64", (2,)),  # its variance in an arm's events, and in a standardised difference
    }
    covariates = len(request.question.covariates)
    figures = ABLATION_FIGURES + 1 if CARRIED_LACK.applies(request.method) else 3
    lacking: layout.Shapes = {
        "filled": ("uint8", (covariates,)),  # as `gaps.halvings` gives it
        "knockouts": ("float64", (sum(ablation_rows(request)), figures)),
    }
    squares: layout.Shapes = {"squares": ("float64", (size,)), "squares_error": ("float64", (1,))}
    return {
        **(squares if MEASURED_VARIANCE.applies(request.method) else {}),
        **(lacking if LACKING_COLUMNS.applies(request.method) else {}),
        **(noisy if NOISE.applies(request.method) else legacy.shapes(len(request.effects), size)),
        **(_description_shapes(request) if DESCRIPTIONS.applies(request.method) else {}),
        **({"off_basis": ("float64", (grids, 2))} if grids else {}),
        **(_fourier_shapes(request.basis.fourier) if request.basis.fourier.size else {}),
        # For the squares of each effect's difference: the noisy sum less the shrunk one, the variance of that
        # noise, and how far off the shrunk one could be.
        **({"unshrunk": ("float64", (len(request.effects), 3))} if UNSHRUNK.applies(request.method) else {}),
        "released": ("uint8", (len(parts(request)),)),
        "rows": ("int64", (2,)),
        "events": ("int64", (2,)),
        "attrition": ("int64", (len(STEPS),)),
        "unknown": ("int64", (2,)),
        "reached": ("int64", (2,)),
        "odd": ("uint8", (len(request.encoding.described) + 1,)),
        "matrices": ("float64", (2, size * (size + 1) // 2)),  # upper triangles of A and C
        "regressions": ("float64", (2, (size + 1) * (size + 2) // 2 * request.basis.by_arm)),
        "levelled": ("uint8", (size,)),
        "proxies": ("float64", (PROXY_FIGURES * bool(request.question.proxies),)),
        "explained": ("int16", (2,)),
        "support": ("int64", (12 if UNOBSERVED.applies(request.method) else 10,)),
        "histogram": ("int64", (2, BINS)),
        "balance": ("int16", (2, len(balance_terms(request.encoding)))),
    }


def _description_shapes(request: ScoreRequest) -> layout.Shapes:
    """The arrays for Table 1, attrition and rates, as in `SiteSums`.

    Those ending in `noise` hold variances.
    """
    question = request.question
    return {
        "baseline": ("float64", (2, 2, term_count(request.encoding))),
        "baseline_noise": ("float64", (2, 2)),
        **({"clustering": ("float64", (1,))} if CLUSTERED_TABLE.applies(request.method) else {}),
        "comparable": ("uint8", (len(question.covariates),)),
        "excluded": ("int64", (len(criteria(question)), 2)),
        "excluded_noise": ("float64", (1,)),
        "tallies": ("int64", (len(question.subgroups), 3)),
        "tally_noise": ("float64", (1,)),
        **({"at_risk": ("float64", (3, 2))} if request.times else {}),
    }


def _fourier_shapes(features: ModifierFeatures) -> layout.Shapes:
    """The arrays that the combiner reads into `FourierSums`."""
    return {
        "fourier": ("float64", (2, features.size)),
        "fourier_cells": ("int32", (features.cells,)),
        "fourier_noise": ("float64", (3,)),
    }


def check(request: ScoreRequest, summary: Message) -> None:
    """Refuses sums that no rows could have given, since those could stop an estimate from being computed."""
    arrays = summary.arrays
    layout.check_range(summary, "rows", 1, layout.MOST_ROWS)
    rows = int(arrays["rows"].sum())
    for name, low, high in [
        *((name, 0, 1) for name in ("released", "odd", "levelled")),
        *((name, 0, 2 * rows) for name in ("unknown", "reached", "histogram")),
        *(
            (name, -_LARGEST, _LARGEST)
            for name in ("effects", "sensitivity", "vectors", "matrices", "regressions")
        ),
        ("support", 0, layout.MOST_ROWS),
        ("proxies", 0, layout.MOST_ROWS),
        ("attrition", MASKED, layout.MOST_ROWS),
        ("explained", -9 * THOUSAND, THOUSAND),
    ]:
        layout.check_range(summary, name, low, high)
    if "knockouts" in arrays:
        layout.check_range(summary, "knockouts", -1e6, 1e6)
        layout.check_range(summary, "bias", -1e6, 1e6)
    for name, bounds in _DESCRIPTION_RANGES.items():
        if name in arrays:
            layout.check_range(summary, name, *bounds)
    if "fourier" in arrays:
        layout.check_range(
            summary, "fourier", [[-2.0 * rows - 1e6], [-_LARGEST]], [[2.0 * rows + 1e6], [_LARGEST]]
        )
        layout.check_range(summary, "fourier_noise", 0, _LARGEST)
    if "squares" in arrays:
        layout.check_range(summary, "squares", -1e6, 1e6)
        layout.check_range(summary, "squares_error", 0, 1e12)
    if "unshrunk" in arrays:
        layout.check_range(summary, "unshrunk", [-_LARGEST, 0.0, 0.0], _LARGEST)
    if "off_basis" in arrays:
        layout.check_range(summary, "off_basis", [-2 * _LARGEST, 0.0], 2 * _LARGEST)
    _, causes = np.split(arrays["support"][6:], 2)
    layout.require((causes < len(arrays["odd"])).all(), "it names a column that is not there")
    released, effects = dict(zip(parts(request), arrays["released"], strict=True)), arrays["effects"]
    layout.require(released["everyone"], "it lacks its patients' scores")
    for name, sums in zip(request.effects, effects, strict=True):
        layout.require(released[name] or not sums.any(), "a withheld part is not empty")
    risk = request.question.outcome_type != "continuous"
    if NOISE.applies(request.method):
        _check_noisy(summary, rows, risk=risk)
    else:
        legacy.check(summary, request.effects, risk=risk)
    if released["vectors"]:
        mix = arrays["vectors"][0]
        layout.require(mix[0] == rows and (np.abs(mix) <= 8 * rows).all(), "its patient mix is out of range")
    if released["regressions"]:
        _check_regressions(request, summary, rows)
    if released["matrices"]:
        gram, variance = map(layout.square, arrays["matrices"])
        layout.require(
            released["vectors"] and (gram[0] == arrays["vectors"][0]).all(), "its basis sums disagree"
        )
        layout.require((np.abs(gram) <= 64 * rows).all(), "its basis sums are out of range")
        layout.require(
            layout.is_gram(gram, 0.0) and layout.is_gram(variance, 0.0),
            "its basis sums are not sums of squares",
        )


def _check_regressions(request: ScoreRequest, summary: Message, rows: int) -> None:
    layout.require(request.basis.by_arm, "it releases a part that was not asked for")
    for arm in map(layout.square, summary.arrays["regressions"]):
        sound = 1 <= arm[0, 0] <= rows and (np.abs(arm[:-1, :-1]) <= 64 * rows).all()
        layout.require(sound and layout.is_gram(arm, 1e-6 * rows), "its arms' sums are not sums of squares")


def _check_noisy(summary: Message, rows: int, *, risk: bool) -> None:
    """Checks a summary that has privacy noise, which can take a count of events, or a risk, below zero."""
    layout.check_range(summary, "events", -layout.MOST_ROWS, layout.MOST_ROWS)
    layout.check_range(summary, "count_noise", 0, _LARGEST)
    layout.check_range(summary, "sensitivity", 0, _LARGEST)
    layout.check_range(summary, "crossed", -_LARGEST, _LARGEST)
    effects = summary.arrays["effects"]
    layout.require((effects[0, : WEIGHT + 1] == rows).all(), "it lacks its patients' scores")
    for sums in effects[effects.any(1)]:
        _check_effect(sums, rows, 1e6 if risk else 1e40)


def _check_effect(sums: Floats, rows: int, largest: float) -> None:
    count, weight = sums[ROWS], sums[WEIGHT]
    layout.require(1 <= count <= rows and count == round(count), "an effect's size is out of range")
    sound = 1e-9 < weight <= 2 * count and 0 <= sums[SQUARED_WEIGHT] <= 4 * count * count
    layout.require(sound, "its weights do not add up")
    layout.require((np.abs(sums[MEANS]) <= largest).all(), "a mean is out of range")
    layout.require((sums[SQUARES.start : SHARED_NOISE] >= 0).all(), "a variance is negative")
