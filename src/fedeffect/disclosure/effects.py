"""Noise on the effects: the headline first, and then each other one as a departure from it.

A patient moves many effects together. So another effect takes `slope` times the headline's noise, and its own
noise need only hide the remainder. Means are sent, and not totals, so a noisy count cannot bias them. At a
small site, noisy sums of squares are too rough to give a variance, so they are shrunk towards a prior that
the noisy means imply. What that shrinking took off is sent too, since many sites' together are not too rough.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.disclosure.noise import Noise, Noisy, Share
from fedeffect.disclosure.scales import Scales
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import CURVE_POINTS, ScoreRequest
from fedeffect.messages.score import summary as at

# Shares of mu squared. journal/noise.md has the measurements behind HEADLINE, SUBGROUPS and CONTROLS. The
# other shares, and the constants below them, are judgements between precision and privacy.
HEADLINE, PROGNOSIS = Share(0.5, reads_outcome=True), Share(0.03, reads_outcome=True)
SUBGROUPS, TIMES = Share(0.22, reads_outcome=True), Share(0.1, reads_outcome=True)
POPULATIONS, CONTROLS = Share(0.04, reads_outcome=True), Share(0.055)
SQUARES, OTHER_SQUARES = Share(0.045, reads_outcome=True), Share(0.015, reads_outcome=True)
BIAS, ROUGH_RISK = Share(0.005, reads_outcome=True), Share(0.01, reads_outcome=True)
SUBGROUP_ROWS = Share(0.02)

BIAS_REACH = 0.007
"""The estimated sensitivity of the allowance for proxies, as a fraction of what one event adds to a total."""
_OFF_SUPPORT_REACH = 0.5  # likewise for the bound on an outcome that is never seen in one arm
_PRIOR_ERROR = 0.7  # the relative error of a variance that is worked out from the means
_GAP = 0.2  # the usual relative gap between observed squares and those that the models expect


@dataclass(frozen=True)
class NoisyHeadline:
    """The noisy scales and headline, on which every other effect's noise builds."""

    scales: Scales
    headline: Floats  # its row of the summary
    error: Floats  # the noise in each arm's total


@dataclass(frozen=True)
class Relation:
    """How an effect moves with the headline. Sizes are multiples of what a patient adds to the headline."""

    slope: Floats
    rest: Floats  # the square of the most that a patient adds beyond `slope`
    size: Floats | float = 1.0  # the square of what a usual patient adds in all


def _nested(site: NoisyHeadline, usual: float, share: Share, count: int, noise: Noise) -> Relation:
    """For an effect to which a patient adds either all of their part in the headline, or none.

    A slope of a half leaves the least to hide. At a large site the headline's noise grows with its sampling
    error, and a half would pass on too much of it. So there the slope moves towards `usual`, the fraction
    that a patient adds on average.
    """
    own = noise.variance(share, np.sqrt(count * site.scales.influence / 4))
    slope = abs(usual) + (0.5 - abs(usual)) * own / np.maximum(own + site.headline[at.NOISE_BY_ARM], 1e-300)
    return Relation(np.copysign(slope, usual), np.square(np.maximum(slope, 1 - slope)))


def _population(site: NoisyHeadline, name: str) -> Relation:
    """From the regression, within each arm, of the population's weights on the headline's."""
    scales = site.scales
    share, effective = scales.rows / scales.total, np.minimum(scales.effective, 0.98)
    tilt = 1 - share if name == "overlap" else 1.0
    slope = share * effective * tilt
    if name == "treated":
        slope[0] = 1 - slope[0]
    rest = (1 - effective) * effective * np.square(share * tilt)
    return Relation(slope, rest, slope * slope + rest)


Relate = Callable[[NoisyHeadline, str, float, int, Noise], Relation]
"""From the site, an effect's name, its share of the rows, and how many effects there are of its kind."""


def _subgroup(site: NoisyHeadline, name: str, portion: float, count: int, noise: Noise) -> Relation:
    return _nested(site, portion, SUBGROUPS, count, noise)


def _time(site: NoisyHeadline, name: str, portion: float, count: int, noise: Noise) -> Relation:
    usual = {"restricted mean": -0.5, "time lost": 0.5}.get(name)
    return _nested(site, usual or (int(name.split()[1]) + 1) / CURVE_POINTS, TIMES, count, noise)


def _control(site: NoisyHeadline, name: str, portion: float, count: int, noise: Noise) -> Relation:
    """A negative control is another outcome, so it shares no noise. Each gets the whole of the share."""
    return Relation(np.zeros(2), np.full(2, 1 / count))


EFFECTS: Sequence[tuple[tuple[str, ...], Share, Relate]] = (
    (("subgroup",), SUBGROUPS, _subgroup),
    (("treated", "overlap"), POPULATIONS, lambda site, name, *_: _population(site, name)),
    (("curve", "restricted mean", "time lost"), TIMES, _time),
    (("control",), CONTROLS, _control),
)
"""Each kind of effect, by how its names begin. One that is not listed here is never sent."""


def free_subgroups(request: ScoreRequest, exact: Message) -> frozenset[str]:
    """Those that are withheld, empty or the whole cohort. They get no noise, and no part of the share."""
    own = _with_own_noise(dict(zip(request.effects, exact.arrays["effects"], strict=True)))
    names = sorted(request.question.subgroups)
    return frozenset(name for index, name in enumerate(names) if f"subgroup {index}" not in own)


def _with_own_noise(sums: dict[str, Floats]) -> dict[str, Floats]:
    """The effects that are released, except the headline, which is sent once whatever its names."""
    same = ["everyone", f"curve {CURVE_POINTS - 1}"]
    rows = sums["everyone"][at.ROWS]
    same += [name for name, row in sums.items() if name.startswith("subgroup") and row[at.ROWS] == rows]
    return {name: row for name, row in sums.items() if name not in same and row[at.ROWS]}


def effects(
    noise: Noise, request: ScoreRequest, exact: Message, scales: Scales, limits: Limits
) -> tuple[Floats, Floats]:
    """The summary's `effects` and `unshrunk`, a row for each effect. One that is withheld is zeros."""
    sums = dict(zip(request.effects, exact.arrays["effects"], strict=True))
    site = _headline(noise, sums["everyone"], scales)
    rows, others = float(sums["everyone"][at.ROWS]), _with_own_noise(sums)
    sent = {"everyone": site.headline}
    portions = _portions(noise, others, rows, scales, limits)
    relations: dict[str, Relation] = {}
    for prefixes, share, relate in EFFECTS:
        names = [name for name in others if name.startswith(prefixes)]
        kind = {name: relate(site, name, portions[name], len(names), noise) for name in names}
        sent |= _means(noise, share, site, others, kind, portions) if kind else {}
        relations |= kind
    unshrunk = _other_squares(noise, site, others, relations, sent) if relations else {}
    if (off_support := bool(exact.arrays["barred"].any())) or request.question.proxies:
        _add_bias(noise, sums, sent, off_support=off_support)
    sent |= {name: site.headline for name, row in sums.items() if name not in others and row[at.ROWS]}
    return (
        np.array([sent.get(name, np.zeros_like(site.headline)) for name in sums]),
        np.array([unshrunk.get(name, np.zeros(3)) for name in sums]),
    )


def _row(rows: float, weight: float, scales: Scales, width: int) -> Floats:
    row = np.zeros(width)
    row[at.ROWS], row[at.WEIGHT] = rows, weight
    row[at.SQUARED_WEIGHT] = weight * scales.rows_each * weight / rows
    return row


def _headline(noise: Noise, exact: Floats, scales: Scales) -> NoisyHeadline:
    """A continuous outcome's arms also share one draw, which hides the part that the covariates predict."""
    rows = scales.total
    row, means = _row(rows, rows, scales, len(exact)), exact[at.MEANS]
    if scales.residual is None:  # a rough risk, from which the sampling variance is worked out
        rough = noise.add(
            ROUGH_RISK, means * rows, np.sqrt(scales.weight), scales.weight * scales.patients / 50
        )
        sampling = _implied(scales, (rough.values - 2 * np.sqrt(rough.variance)) / rows, risk=True)
    else:
        sampling = _implied(scales, means, risk=False)
    totals = noise.add(HEADLINE, means * rows, np.sqrt(scales.influence), sampling)
    row[at.MEANS], row[at.NOISE_BY_ARM] = totals.values / rows, totals.variance
    if scales.residual is not None:
        shared = noise.add(PROGNOSIS, 0.0, 1.0, rows * _predicted_variance(scales))
        row[at.MEANS] += shared.values / rows
        row[at.COMMON_NOISE] = shared.variance
    row[at.SHARED_NOISE] = total(totals.variance)
    risk = scales.residual is None
    prior = _prior(scales, _implied(scales, row[at.MEANS], risk=risk), rows * _predicted_variance(scales))
    bound = _square_bound(scales, scales.influence, _predicted_variance(scales))
    squares = noise.add(SQUARES, _squares(exact, rows), bound, bound * prior / 3)
    _fill_squares(row, _shrunk(squares, prior, bound), scales, 1.0, risk=risk)
    return NoisyHeadline(scales, row, totals.values - means * rows)


def _portions(
    noise: Noise, sums: dict[str, Floats], rows: float, scales: Scales, limits: Limits
) -> dict[str, float]:
    """Each effect's total weight, as a share of the site's rows."""
    names = [name for name in sums if name.startswith("subgroup")]
    beyond_half = np.array([sums[name][at.ROWS] - rows / 2 for name in names])
    counts = np.rint(noise.add(SUBGROUP_ROWS, beyond_half, np.sqrt(len(names)) / 2).values + scales.total / 2)
    counts = np.clip(counts, limits.min_cell, scales.total - limits.min_cell)
    known = {"treated": float(scales.rows[1] / scales.total), "overlap": min(max(scales.tilt, 1e-6), 1.0)}
    return dict.fromkeys(sums, 1.0) | known | dict(zip(names, (counts / scales.total).tolist(), strict=True))


def _means(
    noise: Noise,
    share: Share,
    site: NoisyHeadline,
    sums: dict[str, Floats],
    relations: dict[str, Relation],
    portions: dict[str, float],
) -> dict[str, Floats]:
    """The rows for one kind of effect, with their noisy means but not yet their squares."""
    scales, headline, own_outcome = site.scales, site.headline, share is CONTROLS
    weights = np.array([[portions[name] * scales.total] for name in relations])
    slopes = np.array([relation.slope for relation in relations.values()])
    rests = np.array([relation.rest for relation in relations.values()])
    influence = scales.weight if own_outcome else scales.influence
    # Sampling noise is already in the slope's part, and only what departs from it needs more.
    portion = weights / scales.total
    departs = rests if share is POPULATIONS else portion * (1 - portion) * (share is SUBGROUPS)
    if share is TIMES:
        departs = np.abs(slopes) * (1 - np.abs(slopes)) / 2
    exact = np.array([sums[name][at.MEANS] for name in relations]) * weights + slopes * site.error
    bound = np.sqrt(len(rests) * rests * influence)
    sampling = _implied(scales, headline[at.MEANS], risk=scales.residual is None)
    totals = noise.add(share, exact, bound, departs * np.minimum(sampling, headline[at.EXPECTED]))
    common = np.zeros((2, len(relations)))
    if scales.residual is not None and not own_outcome:
        shared = noise.add(PROGNOSIS, common[0], np.sqrt(total(rests[:, 0] * _predicted_variance(scales))))
        common[:] = shared.values, shared.variance
    found = {}
    for index, name in enumerate(relations):
        weight, slope = float(weights[index, 0]), slopes[index]
        rows = round(weight) if share is SUBGROUPS else scales.total
        found[name] = row = _row(rows, weight, scales, len(headline))
        row[at.MEANS] = (totals.values[index] + common[0, index]) / weight
        row[at.NOISE_BY_ARM] = slope * slope * headline[at.NOISE_BY_ARM] + totals.variance[index]
        row[at.SHARED_NOISE], row[at.COMMON_NOISE] = (
            total(slope * headline[at.NOISE_BY_ARM]),
            common[1, index],
        )
    return found


def _other_squares(
    noise: Noise,
    site: NoisyHeadline,
    sums: dict[str, Floats],
    relations: dict[str, Relation],
    sent: dict[str, Floats],
) -> dict[str, Floats]:
    """Fills in the squares of every effect but the headline, and returns their rows of `unshrunk`.

    Their priors are scaled by the ratio of the headline's squares to its own prior.
    """
    scales, headline, risk = site.scales, site.headline, site.scales.residual is None
    predicted, one = _predicted_variance(scales), _prior(scales, scales.influence, 0.0)
    usual = _prior(scales, _implied(scales, headline[at.MEANS], risk=risk), scales.total * predicted)
    correction = (_squares(headline, scales.total) + one) / (usual + one)
    priors, bounds = [], []
    for name, relation in relations.items():
        row, control = sent[name], name.startswith("control")
        size = relation.size * row[at.ROWS] / scales.total
        implied = _implied(scales, row[at.MEANS], risk=risk or control) * size
        implied *= _of_time_lost(name, row[at.MEANS], headline[at.MEANS])
        spread = 0.0 if control else predicted * float(row[at.WEIGHT] * row[at.WEIGHT] / row[at.ROWS])
        priors.append(_prior(scales, implied, spread) * (1.0 if control or name == "overlap" else correction))
        influence = (scales.weight if control else scales.influence) * relation.size
        bounds.append(_square_bound(scales, influence, spread / row[at.ROWS]))
    prior, bound = np.array(priors), np.array(bounds)
    exact = np.array([_squares(sums[name], float(sent[name][at.WEIGHT])) for name in relations])
    noisy = noise.add(OTHER_SQUARES, exact, bound * np.sqrt(len(relations)), bound * prior / 3)
    unshrunk = {}
    for index, (name, relation) in enumerate(relations.items()):
        row, values, variance = sent[name], noisy.values[index], noisy.variance[index]
        squares = _shrunk(Noisy(values, variance), prior[index], bound[index])
        _fill_squares(row, squares, scales, relation.size, risk=risk or name.startswith("control"))
        if not noise.is_off and (doubt := _doubt(site, float(row[at.WEIGHT]) / scales.total)):
            unshrunk[name] = np.array([values[2] - row[at.SQUARES][2], variance[2], doubt])
    return unshrunk


def _doubt(site: NoisyHeadline, portion: float) -> float:
    """How far the squares of this portion of the patients can be from that portion of everyone's.

    It is the bound of Cauchy and Schwarz, from how unequal the patients' variances are. Unequal weights show
    that, and so does a kurtosis above the normal's.
    """
    scales = site.scales
    unequal = float(np.max(scales.heavy / scales.weight * np.maximum(scales.kurtosis / 3, 1.0))) - 1
    return float(site.headline[at.SQUARES][2] * np.sqrt(max(unequal * portion * (1 - portion), 0.0)))


def _of_time_lost(name: str, means: Floats, risks: Floats) -> Floats | float:
    """The variance of time lost, over that of a binary outcome with the same mean; 1 for any other effect.

    It takes the time lost by a patient with the event to be uniform, from 0 to twice its mean.
    """
    if name not in ("restricted mean", "time lost"):
        return 1.0
    lost = np.clip(means if name == "time lost" else 1 - means, 1e-9, 0.99)
    return np.clip((4 / 3 * lost / np.maximum(risks, lost) - lost) / (1 - lost), 0.1, 1.0)


def _predicted_variance(scales: Scales) -> float:
    """The variance of a continuous outcome's predictions, given that the outcome's is about 1."""
    return 0.0 if scales.residual is None else max(1 - float(total(scales.residual)) / 2, 0.0)


def _implied(scales: Scales, means: Floats, *, risk: bool) -> Floats:
    """Each arm's sum of squared weighted residuals, if the residuals were independent of the weights."""
    chance = np.clip(means, 0.0, 1.0)
    variance = chance * (1 - chance) if risk or scales.residual is None else scales.residual
    return scales.patients * scales.weight * variance


def _prior(scales: Scales, implied: Floats, spread: float) -> Floats:
    """In the order of `_squares`. The predictions' spread is in each arm, but not in their difference."""
    return np.r_[implied + spread, total(implied), implied]


def _square_bound(scales: Scales, influence: Floats, predicted: float) -> Floats:
    """A patient moves one arm's square, the difference's, and what the models expect of that arm."""
    return np.sqrt(3) * np.r_[influence + predicted, influence.max(), influence]


def _squares(row: Floats, weight: float) -> Floats:
    """The observed and then the expected squares, rescaled from the exact total weight to the noisy one."""
    return np.r_[row[at.SQUARES], row[at.EXPECTED]] * (weight / max(float(row[at.WEIGHT]), 1e-300))


def _shrunk(noisy: Noisy, prior: Floats, bound: Floats) -> Noisy:
    """The noisy squares, shrunk towards their prior.

    The gap between observed and expected squares is shrunk too. An interval takes the larger of the two, so
    noise in that gap could only widen it.
    """

    def expected(squares: Floats) -> Floats:
        return np.r_[squares[3:], total(squares[3:])]

    best = noisy.towards(prior, _PRIOR_ERROR * prior + bound / 2)
    gaps = Noisy(noisy.values[:3] - expected(noisy.values), noisy.variance[:3] + expected(noisy.variance))
    gaps = gaps.towards(
        prior[:3] - expected(prior), (_GAP * prior + np.sqrt(bound * (prior + bound)) / 2)[:3]
    )
    # Each arm's expected square is also told by its observed one, as far as their gap is noise.
    level = best.values[3:] + (best.values[:2] - best.values[3:] - gaps.values[:2]) / 2
    values = np.r_[np.r_[level, total(level)] + gaps.values, level]
    return Noisy(values, np.r_[best.variance[:3] / 2 + gaps.variance, best.variance[3:]])


def _fill_squares(row: Floats, best: Noisy, scales: Scales, size: Floats | float, *, risk: bool) -> None:
    """Writes an effect's variance figures into its row.

    The arms' squares are raised if need be, so that with the difference's they fit one covariance matrix.
    """
    squares = np.maximum(best.values, 0.0)
    arms, apart = np.sqrt(squares[:2]), np.sqrt(squares[2])
    arms = np.maximum(arms, arms.max() - apart)
    arms += max(apart - float(total(arms)), 0.0) / 2
    row[at.SQUARES], row[at.EXPECTED] = np.r_[arms * arms, squares[2]], squares[3:]
    event = size * (np.ones(2) if risk or scales.residual is None else scales.residual)
    row[at.ONE_EVENT] = event * scales.weight
    chance = np.clip(row[at.MEANS], 0.0, 1.0)
    largest = event * scales.heavy * (1 - 3 * chance * (1 - chance) if risk else scales.kurtosis)
    row[at.FOURTH] = total(largest * squares[3:]) + best.variance[2]


def _add_bias(noise: Noise, sums: dict[str, Floats], sent: dict[str, Floats], *, off_support: bool) -> None:
    """Writes each effect's noisy bias term: the allowance for weak proxies, or for positivity violations."""
    exact, rows = np.array([sums[name] for name in sent]), np.array([*sent.values()])
    bias = exact[:, at.BIAS] * (rows[:, at.WEIGHT] / np.maximum(exact[:, at.WEIGHT], 1e-300))[:, None]
    reach = np.full(bias.shape, BIAS_REACH) * np.sqrt(total(rows[:, at.ONE_EVENT]) / 2)[:, None]
    reach[:, -1] += _OFF_SUPPORT_REACH * off_support * np.array([name != "overlap" for name in sent])
    for row, noisy in zip(sent.values(), noise.add(BIAS, bias, reach).values, strict=True):
        row[at.BIAS] = noisy
