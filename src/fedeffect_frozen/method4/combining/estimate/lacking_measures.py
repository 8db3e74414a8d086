"""Pools the sites' measures of leaving some covariates out, and carries them to a site that lacks them.

The bias is a mean over patients, and is larger for some kinds than for others. If its standard deviation over
patients is s, then a mix of patients that is d standard deviations away has a bias within s d of it, by
Cauchy and Schwarz. That bounds both another site's mix and a subgroup.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from ...caching import cached_property
from ...combining.sums.types import Lack, SiteSums
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, total
from ...messages.cohort.encoding import Number
from ...messages.gaps import Gap
from ...messages.request import ScoreRequest
from ...messages.score.baseline_terms import column_terms

_SURE = 3.0  # standard deviations of the noise, beyond which a figure is not chance
_NOISIER = 2.0
"""A gap's own measure is used unless so few sites have all its columns that it is this much noisier than
theirs one by one."""
_SHORTFALL = 1.33  # a swap is right to first order, and was found up to a quarter low
_LEAST_VARIANCE = 0.005  # of a flag, so that one which next to no donor has does not count without limit
_MOST_TIMES = 10.0
"""A bias grows with the covariate's variance, which at a site that lacks it is unknown. By judgement it is at
most this many times the donors', or a common flag's twice over."""


@dataclass(frozen=True)
class _Measure:
    """Pooled over the donors, who are the sites that have the covariates."""

    weights: Floats
    bias: float
    between: float  # the standard deviation of the donors' biases, beyond chance
    treatment: float  # the standard deviations of u and of v
    outcome: float
    uneven: float  # that of the bias over patients
    noise: float  # that of the noise in `bias`


@dataclass(frozen=True)
class Donors:
    request: ScoreRequest
    sites: Sequence[SiteSums]
    has: Floats  # (site, covariate): 1 if the site has it and released its measures
    doubt: Floats  # the variance of each site's measures, apart from their noise

    def lack(self, site: SiteSums, gap: Gap) -> Lack:
        """From the gap's own ablation, or else from those of its covariates one by one."""
        gaps, names = self.request.gaps, tuple(self.request.question.covariates[index] for index in gap)
        singles = [self._measure(len(gaps) + index, (index,)) for index in gap]
        if unmeasured := tuple(name for name, single in zip(names, singles, strict=True) if single is None):
            return Lack(unmeasured, 0.0, math.inf)
        parts = [single for single in singles if single]
        whole = self._measure(gaps.index(gap), gap) if gap in gaps else None
        if whole and whole.noise <= _NOISIER * _norm([part.noise for part in parts]):
            parts = [whole]
        return replace(self._carried(site, gap, parts), columns=names)

    def of_control(self, index: int) -> "Donors":
        """With a negative control's measures, from the sites that released it. They are of whole gaps."""
        name, gaps = self.request.question.negative_controls[index], len(self.request.gaps)
        rows = [site.control_ablations if site.controls[name] else None for site in self.sites]
        sites = [
            replace(site, ablations=None if each is None else each[index * gaps : (index + 1) * gaps])
            for site, each in zip(self.sites, rows, strict=True)
        ]
        return replace(self, sites=sites, has=self.has * [[each is not None] for each in rows])

    def whole(self, site: SiteSums, gap: Gap) -> Lack | None:
        """From the gap's own ablation alone, if there is one."""
        found = self._measure(self.request.gaps.index(gap), gap) if gap in self.request.gaps else None
        return self._carried(site, gap, [found]) if found else None

    def most_times(self, gap: Gap) -> float:
        """How many times the donors' bias a site could have, were these covariates to vary more there."""
        times, columns = [_MOST_TIMES], column_terms(self.request.encoding)
        for index in gap:
            shares = [
                total(site.baseline.means[1], 0)[columns[index].whole] / 2
                for site, has in zip(self.sites, self.has[:, index], strict=True)
                if has and site.baseline is not None and site.baseline.comparable[index]
            ]
            if shares and not isinstance(columns[index].column, Number):
                commonest = float(np.max(total(shares, 0))) / len(shares)
                times.append(0.5 / max(commonest * (1 - commonest), _LEAST_VARIANCE / 2))
        return max(times)

    def times_by_risk(self, site: SiteSums, gap: Gap) -> float:
        """How many times the donors' bias the same odds ratios give at the site's own risk."""
        weights = total(self.has[:, gap]) / self.doubt
        if self.request.question.outcome_type == "continuous" or not weights.any():
            return 1.0
        theirs = float(dot(weights, self._risk_variances) / total(weights))
        return risk_variance(site) / max(theirs, _LEAST_VARIANCE)

    @cached_property
    def _risk_variances(self) -> Floats:
        return np.array([risk_variance(site) for site in self.sites])

    def _carried(self, site: SiteSums, gap: Gap, parts: list[_Measure]) -> Lack:
        bias, between, treatment, outcome, uneven, noise = np.array(
            [(m.bias, m.between, m.treatment, m.outcome, m.uneven, m.noise) for m in parts]
        ).T
        distance = np.array([self._distance(site, gap, part.weights) for part in parts])
        # One covariate may sway the treatment and another the outcome. This bounds what they do together.
        crossed = max(float(total(treatment) * total(outcome) - dot(treatment, outcome)), 0.0)
        size, by_mix = (
            float(total(np.sqrt(bias * bias + 4 * between * between))),
            float(dot(uneven, distance)),
        )
        return Lack(
            (),
            float(total(bias)),
            _norm([size + by_mix + crossed, *noise]),
            uneven=float(dot(uneven, np.sqrt(1 + distance * distance))),
            by_mix=by_mix,
            by_chance=_SURE * _norm(noise),
        )

    def _measure(self, place: int, columns: Gap) -> _Measure | None:
        donors = np.flatnonzero(np.min(self.has[:, columns], axis=1)).tolist()
        if not donors:
            return None
        figures = np.array(
            [measures[place] for at in donors if (measures := self.sites[at].ablations) is not None]
        )
        noises = np.square(figures[:, -1])
        precision = 1 / (self.doubt[donors] + noises)
        weights = precision / total(precision)
        bias, treatment, outcome, uneven = matvec(figures[:, :-1].T, weights).tolist()
        noise, degrees = math.sqrt(dot(weights * weights, noises)), len(donors) - 1
        scatter = float(dot(precision, np.square(figures[:, 0] - bias)))
        excess = max(scatter - degrees - _SURE * math.sqrt(2 * degrees), 0.0)
        everywhere = np.zeros(len(self.sites))
        everywhere[donors] = weights
        between = math.sqrt(excess / total(precision))
        return _Measure(
            everywhere,
            bias,
            between,
            abs(treatment),
            abs(outcome),
            _SHORTFALL * max(uneven - noise, 0.0),
            noise,
        )

    def _distance(self, site: SiteSums, gap: Gap, weights: Floats) -> float:
        """How far the site's mix is from the donors', in their standard deviations, by Table 1's means."""
        shown = [(weight, each.baseline) for weight, each in zip(weights, self.sites, strict=True) if weight]
        known = [(weight, baseline) for weight, baseline in shown if baseline is not None]
        if site.baseline is None or not known:
            return 1.0
        shares = np.array([weight for weight, _ in known]) / sum(weight for weight, _ in known)
        theirs = total(
            [share * total(b.means[1], 0) / 2 for share, (_, b) in zip(shares, known, strict=True)], 0
        )
        noise = (
            dot(shares * shares, [total(b.noise[1]) / 4 for _, b in known])
            + total(site.baseline.noise[1]) / 4
        )
        gaps, squares = total(site.baseline.means[1], 0) / 2 - theirs, 0.0
        for index, terms in enumerate(column_terms(self.request.encoding)):
            if index in gap or not site.baseline.comparable[index]:
                continue
            places = np.arange(terms.whole.start, terms.whole.stop)
            variances = np.maximum(theirs[places] * (1 - theirs[places]), _LEAST_VARIANCE)
            if isinstance(terms.column, Number):  # its standardised value; its square adds little
                variances[:2] = 1.0, np.inf
            else:  # its levels' shares add up to 1
                variances = np.maximum(theirs[places], _LEAST_VARIANCE)
            squares += float(total((np.square(gaps[places]) - noise) / variances))
        return math.sqrt(max(squares, 0.0))


def risk_variance(site: SiteSums) -> float:
    """The variance of one patient's event, at the mean of the arms' risks."""
    risk = float(total(site.everyone.arms)) / 2
    return max(risk * (1 - risk), 0.0)


def _norm(values: Sequence[float] | Floats) -> float:
    return math.sqrt(total(np.square(values)))
