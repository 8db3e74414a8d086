"""Each arm's mean or rate, with its variance, from a ratio part."""

import math
from dataclasses import dataclass, replace

import numpy as np

from ...combining.totals.batches import Noisy
from ...exact.linalg import dot, matmul, matvec, solve
from ...exact.maths import Floats, floats, total
from ...messages.score import sealed
from ...support.caching import cached_property

DIFFERENCE = floats([-1.0, 1.0])

_DOUBT = 0.5
"""How far, as a share of itself, a sum of squares may be from what the arm's mean and weights imply."""
_SURE = 2.0  # standard deviations of the noise
_LEAST_SQUARES = 0.001
"""Noise can take a sum of squares to nothing, so it is kept above this share of that guess."""
_MOST_CORRELATION = 0.999
_LEAST_DEGREES = 2.0
_LEAST_FREE = 1.5  # degrees of freedom among an arm's clusters, under which its variance cannot be measured
_MOST_DEGREES = 1e6

_OBSERVED = floats([[1, 0, 0], [0, 1, 0], [1, 1, -2]])
"""From the two arms' sums of squares and that of their products, to the three sums of squares that are
sent."""
CONTROL, TREATED = 0, 1


@dataclass(frozen=True)
class TwoArms:
    """A figure in each arm. Arrays run (control, treated)."""

    values: Floats
    denominators: Floats
    sampling: Floats
    """The covariance of the values, (2, 2), without the noise."""
    noise: Floats
    """The variance that the noise adds to each."""
    degrees: float
    """Of freedom, for the variance of their difference."""
    arm_degrees: Floats
    """The same for each one's own variance."""
    imbalance: float = 0.0
    """The part of their difference that the covariates explain, if the values are not adjusted for it."""

    @cached_property
    def covariance(self) -> Floats:
        return self.sampling + np.diag(self.noise)

    def standard_error(self, gradient: Floats = DIFFERENCE) -> float:
        """That of a function of the two values, by the delta method."""
        return math.sqrt(dot(gradient, matvec(self.covariance, gradient)))


@dataclass(frozen=True)
class Clusters:
    """Each arm's effective number of clusters, and the sites that they are in."""

    effective: Floats
    sites: int

    @property
    def free(self) -> Floats:
        """Each arm's degrees of freedom. Its mean takes one, and the arms share those of the sites' rates."""
        shares = self.effective / total(self.effective)
        return self.effective - 1 - (self.sites - 1) * shares


@dataclass(frozen=True)
class Expectations:
    """What is known of a ratio before its sums are read."""

    centre: float
    usual_weight: Floats
    spread: float | None
    """A continuous outcome's standard deviation. That of a risk or a rate follows from its value."""
    is_rate: bool = False
    clusters: Clusters | None = None
    inflation: float = 1.0
    """Of the sums of squares, for what models took from them by being fitted on the same rows."""
    most_weight: float = math.inf
    """In usual weights. A frequent patient's rows partly cancel, so the guessed variance gives her less."""
    shares_denominator: bool = False
    """Whether to average the two, which count the same rows. Their noise then cancels in a difference."""


def two_arms(part: Noisy, known: Expectations) -> TwoArms | None:
    """None if either arm has too little weight to be told from the noise, or too few clusters."""
    denominators = part.values[sealed.DENOMINATORS]
    denominator_noise = part.variances[sealed.DENOMINATORS]
    shared_noise = 0.0
    if known.shares_denominator:
        shares = (denominator_noise[::-1] + 1e-12) / total(denominator_noise + 1e-12)
        denominators = np.full(2, dot(shares, denominators))
        shared_noise = float(dot(shares * shares, denominator_noise))
    if (denominators <= 2 * np.sqrt(denominator_noise)).any():
        return None
    gaps = part.values[sealed.NUMERATORS] / denominators
    values = known.centre + gaps
    squares, doubts = _squares(part, gaps, values, known)

    # However few the events, the variance is at least that of one with a usual weight.
    one_patient = np.square(known.usual_weight * (known.spread or 1.0))
    least = one_patient * one_patient / (one_patient + np.diag(squares))
    apart = gaps * gaps * denominator_noise * (not known.shares_denominator)
    noise = np.maximum(part.variances[sealed.NUMERATORS] + apart, least)
    sampling = squares * known.inflation + gaps[:, None] * gaps * shared_noise
    free = math.inf
    if known.clusters is not None:
        free = float(known.clusters.free.min())
        if free < _LEAST_FREE:
            return None
        restored = np.sqrt(known.clusters.effective / known.clusters.free)
        sampling *= restored[:, None] * restored

    whole = float(dot(DIFFERENCE, matvec(sampling, DIFFERENCE)) + noise[0] + noise[1])
    variances = np.append(np.diag(sampling) + noise, whole)
    inverse_degrees = doubts / (2 * variances * variances) + 1 / free
    degrees = 1 / np.clip(inverse_degrees, 1 / _MOST_DEGREES, 1 / _LEAST_DEGREES)
    scales = denominators[:, None] * denominators
    return TwoArms(
        values, denominators, sampling / scales, noise / np.diag(scales), float(degrees[2]), degrees[:2]
    )


def with_effects(arms: TwoArms, part: Noisy, centre: float, known: Expectations) -> TwoArms:
    """The arms at the same level, but as far apart as the part "effects" says, since it has less noise."""
    rows, effects = part.values[:2].tolist()
    if rows <= 2 * math.sqrt(part.variances[0]):
        return arms
    gap = effects / rows
    squaring = floats([0.0, 0.0, gap * gap, -2 * gap, 1.0]) * known.inflation / (rows * rows)
    free = math.inf
    if known.clusters is not None:
        free = float(known.clusters.free.min())
        squaring *= (known.clusters.effective / known.clusters.free).max()
    # The arms' own sums tell of the same variance, and more surely in a small study.
    seen, doubt = float(dot(squaring, part.values)), float(dot(squaring * squaring, part.variances))
    guess = float(dot(DIFFERENCE, matvec(arms.sampling, DIFFERENCE)))
    trust = doubt / (doubt + 2 * np.square(guess + total(arms.noise)) / arms.degrees)
    doubt *= 1 - trust
    sampling = max(seen + trust * (guess - seen), math.sqrt(doubt) / 2)
    noise = float(part.variances[1] + gap * gap * part.variances[0]) / (rows * rows)
    variance = sampling + noise
    if not variance:
        return arms

    # The arm with more noise moves further.
    before = matvec(arms.covariance, DIFFERENCE)
    shares = arms.noise / total(arms.noise) * DIFFERENCE
    to_level = np.abs(shares[::-1])
    of_level = float(dot(to_level, matvec(arms.covariance, to_level)))
    most = _MOST_CORRELATION * math.sqrt(of_level * sampling)
    across = min(max(float(dot(to_level, before)), -most), most)
    covariance = of_level + across * (shares[:, None] + shares) + sampling * shares[:, None] * shares
    inverse_degrees = doubt / (2 * variance * variance) + 1 / free
    return replace(
        arms,
        values=dot(to_level, arms.values) + shares * (centre + gap),
        sampling=covariance,
        noise=noise * np.abs(shares),
        degrees=1 / min(max(inverse_degrees, 1 / _MOST_DEGREES), 1 / _LEAST_DEGREES),
    )


def _squares(part: Noisy, gaps: Floats, values: Floats, known: Expectations) -> tuple[Floats, Floats]:
    """The sums of the products of the arms' residuals, (2, 2), and the variances of the errors in the
    `_OBSERVED`. Where events are few the noise would swamp them, so they are drawn towards a prior guess."""
    observed, noise = _observed(part, gaps)
    guess = _guess(part, values, known)
    doubts = _DOUBT * floats([guess[0], guess[1], math.sqrt(guess[0] * guess[1])])
    # The guess gives way where the sums are further from it than their noise can explain.
    surprise = np.square(observed - matvec(_OBSERVED, floats([*guess, 0.0]))) - _SURE * _SURE * noise
    prior = np.diag(np.maximum(doubts * doubts, floats([surprise[0], surprise[1], surprise[:2].min()])))
    crossed = matmul(prior, _OBSERVED.T)
    spread = matmul(_OBSERVED, crossed) + np.diag(noise)
    gain = solve(spread, crossed.T).T
    start = floats([guess[0], guess[1], 0.0])
    control, treated, across = (start + matvec(gain, observed - matvec(_OBSERVED, start))).tolist()
    left = prior - matmul(gain, crossed.T)

    control = max(control, _LEAST_SQUARES * guess[0])
    treated = max(treated, _LEAST_SQUARES * guess[1])
    most = _MOST_CORRELATION * math.sqrt(control * treated)
    across = min(max(across, -most), most)
    errors = np.maximum(dot(matmul(_OBSERVED, left), _OBSERVED), 0.0)
    return floats([[control, across], [across, treated]]), errors


def _observed(part: Noisy, gaps: Floats) -> tuple[Floats, Floats]:
    """The sums of squares of each arm's residuals and of their difference, and the variance of their
    noise."""
    # A residual is the numerator less the gap times the denominator.
    control, treated = gaps.tolist()
    residuals = (-control, 0.0, 1.0, 0.0), (0.0, -treated, 0.0, 1.0), (control, -treated, -1.0, 1.0)
    coefficients = floats([_square_of(weights) for weights in residuals])
    return matvec(coefficients, part.values), matvec(coefficients * coefficients, part.variances)


def _square_of(weights: tuple[float, ...]) -> list[float]:
    """The coefficients on a ratio part's entries that give the sum of squares of this sum of its four
    terms."""
    across = weights[2] * weights[3]
    coefficients = [0.0] * sealed.RATIO_SIZE
    for at, (i, j) in enumerate(sealed.PAIRS, sealed.PRODUCTS.start):
        coefficients[at] = weights[i] * weights[j] * (1 if i == j else 2)
        if i == j >= 2:
            coefficients[at] += across
    coefficients[sealed.DIFFERENCE] = -across
    return coefficients


def _guess(part: Noisy, values: Floats, known: Expectations) -> Floats:
    """Each arm's sum of squares if the outcome had nothing to do with the weights."""
    denominators = part.values[sealed.DENOMINATORS]
    squared_weights = np.maximum(part.values[sealed.SQUARED_WEIGHTS], denominators * known.usual_weight / 2)
    squared_weights = np.minimum(squared_weights, denominators * known.usual_weight * known.most_weight)
    if known.spread is not None:  # costs and stays vary more among patients whose mean is far from the usual
        return squared_weights * (known.spread * known.spread + np.square(values - known.centre))
    least = known.usual_weight / denominators
    if known.is_rate:
        events = np.maximum(values, least)
        return squared_weights * np.minimum(events / (1 + events / 2), 1.0)
    return squared_weights * np.maximum(values * (1 - values), least)
