"""The effect for patients with given modifiers.

The constants are judgements. journal/profile-intervals.md has the coverage and width that they give.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import compress

import numpy as np

from ...combining.estimate.contributors import Contributors
from ...combining.estimate.hidden_levels import hidden_bias, unshown_allowance
from ...combining.estimate.intervals import around, shrunk_intervals, spanning, with_bias
from ...combining.estimate.types import Heterogeneity, Interval
from ...combining.estimate.unseen_pairs import pair_allowance
from ...combining.sums.types import SiteSums
from ...combining.transfer.curve import (
    Curve,
    Pooled,
    fill_unknown,
    pooled_curve,
    site_curve,
    variation,
)
from ...combining.transfer.regression import regression_effect
from ...exact.linalg import dot, matmul, matvec, solve
from ...exact.maths import Z_95, Floats, chi2_tail, floats, normal_quantile, total
from ...messages.methods import (
    EVERYONES_CURVES,
    LOCAL_BIAS,
    MEASURED_VARIANCE,
    ODD_TERMS,
    OFF_BASIS,
    SEEN_POINTS,
    SITES_OWN_MIX,
    UNSEEN_PAIRS,
)
from ...messages.score.basis import Basis
from ...messages.score.off_basis_grids import ROWS
from ...study.grammar import parse_condition

_LEAST_Z, _CHANCE = 1.5, 0.25
"""A grid's variance off the basis starts to count at this z score, or at the one that keeps the chance of a
false alarm in any grid to the second. It counts in full from one standard error more."""
_UNSEEN = 1.6  # enlarges the largest grid's variance, for the variation that no one grid can show
_LENT_PATIENTS = 200.0  # the network's part in how a site's columns go together
_EDGE = 0.03
"""The bound on unseen outcomes may have a step if the best category leaves this share of its variance. From
twice the share, it is allowed for in full."""


@dataclass(frozen=True)
class Fits:
    """One ridge for all the named terms pulls an odd one towards the rest, so intervals reach both fits."""

    shrunk: Curve
    loose: Curve | None

    def unshrinking(self, psi: Floats) -> tuple[Floats, Floats]:
        """What the loose fit adds to each row's effect, and to its variance."""
        effect, error, _ = self.shrunk.at(psi)
        freed, wider, _ = (effect, error, None) if self.loose is None else self.loose.at(psi)
        return freed - effect, np.maximum(wider * wider - error * error, 0.0)


@dataclass(frozen=True)
class Profiles:
    """The network's effect function. With discordant sites there are two: without them, then with."""

    network: Contributors
    sums: Pooled
    curves: tuple[Curve, ...]
    regression: Floats | None
    """Coefficients that give a very small network's point estimates."""
    population: Floats
    """The sum of psi psi' over the patients whose mix fills in what a profile does not specify."""
    loose: Curve | None
    """The first curve, with its named terms hardly shrunk."""
    by_share: bool = False
    """Whether a subgroup that a site withholds is taken to be as rare there as its rough share says."""

    @classmethod
    def of(cls, network: Contributors, headline: Interval) -> "Profiles | None":
        """None if no agreeing site was large enough to describe how the effect varies with the modifiers."""
        agreeing, everyone = (
            pool(network, floats(~network.discordant)),
            pool(network, np.ones(len(network.sums))),
        )
        if agreeing is None or everyone is None:
            return None
        if SEEN_POINTS.applies(network.request.method) and any(
            s.basis and s.basis.levelled for s in network.sums
        ):
            hidden = hidden_bias(network.request.basis, network.agreeing, pooled_curve(agreeing))
            agreeing = replace(agreeing, bias=np.vstack([agreeing.bias, hidden]))
        mixes = total([site.basis.mix for site in network.sums if site.basis is not None], 0)
        own = np.array([site.everyone.estimate for site in network.sums])
        level = _on_scale(
            network, headline.estimate, np.where(network.discordant, network.borrowing.implied, own)
        )
        curves = [pooled_curve(agreeing).through(mixes / mixes[0], level)]
        loose = None
        if ODD_TERMS.applies(network.request.method):
            loose = pooled_curve(agreeing, loose=True).through(mixes / mixes[0], level)
        if network.discordant.any():
            level = _on_scale(network, network.everyone.estimate, own)
            curves.append(pooled_curve(everyone).through(mixes / mixes[0], level))
        curves = [_with_steps_in_numbers(network.request.basis, each, agreeing.gram) for each in curves]
        arms = [s.basis.arms for s in network.agreeing if s.basis is not None and s.basis.arms is not None]
        regression = regression_effect(total(arms, 0)) if len(arms) == len(network.agreeing) else None
        population = everyone if EVERYONES_CURVES.applies(network.request.method) else agreeing
        return cls(network, agreeing, tuple(curves), regression, population.gram, loose)

    def at(self, psi: Floats, site: int | None = None) -> list[Interval]:
        """The effect at each row of `psi`, in which NaN is a column that the profile does not specify."""
        rows = fill_unknown(psi, self.population_at(site))
        fits, unshown = self.fits(site), self.unshown(psi)
        if self.loose is not None and UNSEEN_PAIRS.applies(self.network.request.method):
            basis, sites = self.network.request.basis, self.network.agreeing
            unshown += pair_allowance(basis, sites, self.loose, self.sums.gram, psi)
        (effect, error, _), allowance = fits.shrunk.at(rows), self.curves[0].at(rows)[2]
        found = shrunk_intervals(effect, error, allowance + unshown, *fits.unshrinking(rows))
        if site is None:
            effect, error, allowance = self.curves[-1].at(rows)
            with_all = map(around, effect, with_bias(Z_95, error, allowance + unshown))
            found = list(map(spanning, map(self.network.for_all_patients, found), with_all))
        if self.regression is not None:
            points = matvec(rows, self.regression)
            own = None if site is None else self.network.sums[site].basis
            if own is not None and EVERYONES_CURVES.applies(self.network.request.method):
                points += self.network.borrowing.effect[site] - dot(own.mix, self.regression) / own.mix[0]
            found = list(map(_pointing, found, points.tolist()))
        return list(map(self.network.possible, found))

    def on_basis(self) -> "Profiles":
        """For means over all who have a flag of the basis."""
        curves = tuple(replace(curve, averages_out=True, at_a_step=None) for curve in self.curves)
        return replace(self, curves=curves, loose=self.loose and replace(self.loose, averages_out=True))

    def readings(self, site: int | None) -> list["Profiles"]:
        """A site with next to nobody in a subgroup looks like one that lacks its column, so both count."""
        sums, rarer = None if site is None else self.network.sums[site], replace(self, by_share=True)
        if sums is None or sums.basis is None or not SITES_OWN_MIX.applies(self.network.request.method):
            return [self]
        return [self] if np.array_equal(self._restoring(sums), rarer._restoring(sums)) else [self, rarer]

    def population_at(self, site: int | None) -> Floats:
        """As `population`, with one site's means. With few patients, columns vary as in the network."""
        basis = None if site is None else self.network.sums[site].basis
        if site is None or basis is None or not SITES_OWN_MIX.applies(self.network.request.method):
            return self.population
        usual, restoring = self.population / self.population[0, 0], self._restoring(self.network.sums[site])
        mean = matvec(restoring, basis.mix / basis.mix[0])
        lent = _LENT_PATIENTS * (usual - usual[0][:, None] * usual[0] + mean[:, None] * mean)
        return lent if basis.gram is None else lent + matmul(matmul(restoring, basis.gram), restoring.T)

    def _restoring(self, site: SiteSums) -> Floats:
        """A map of the site's psi, which gives each subgroup that it withholds the network's slopes.

        The flag keeps the site's rough share, unless that is nil because the site may lack its columns.
        With `by_share` it always does, and its slopes are less as it varies less than in the network.
        """
        assert site.basis is not None
        request, mean = self.network.request, site.basis.mix / site.basis.mix[0]
        recorded = {*compress(request.question.covariates, () if site.filled is None else site.filled > 0)}
        recorded -= {*site.checks.odd_columns}
        open_columns, restoring = [], np.eye(len(mean))
        for name, text in sorted(request.question.subgroups.items()):
            column = request.basis.subgroup_column(name)
            has_few = not mean[column] and recorded.issuperset(parse_condition(text).columns())
            if site.subgroups[name] is None and not has_few:
                open_columns.append(column)
        if open_columns:
            points = mean + np.diag(np.arange(len(mean)) > 0)
            points[:, open_columns] = np.nan
            filled = fill_unknown(points, self.population)[:, open_columns].T
            slopes, shares = filled - filled[:, :1], mean[open_columns]
            if self.by_share:
                usual = self.population[0, open_columns] / self.population[0, 0]
                slopes *= np.clip(shares * (1 - shares) / np.maximum(usual * (1 - usual), 1e-9), 0, 1)[
                    :, None
                ]
            else:
                shares = np.where(shares > 0, shares, filled[:, 0])
            slopes[:, 0] = shares - matvec(slopes, mean)
            restoring[open_columns] = slopes
        return restoring

    def fits(self, site: int | None = None) -> Fits:
        """The network's first curve, or one site's."""
        if site is None:
            return Fits(self.curves[0], self.loose)
        alone, method = np.arange(len(self.network.sums)) == site, self.network.request.method
        own = pool(self.network, floats(alone)) if MEASURED_VARIANCE.applies(method) else None
        sums = self.network.sums[site]
        restoring = self._restoring(sums) if sums.basis and SITES_OWN_MIX.applies(method) else None
        of_site = partial(site_curve, self.network.borrowing, site, self.curves[0], own, restoring)
        return Fits(of_site(), self.loose and of_site(loose=True))

    def unshown(self, psi: Floats) -> Floats:
        """Each row's allowance for the patients of a level that every site withholds."""
        if not SEEN_POINTS.applies(self.network.request.method):
            return np.zeros(len(psi))
        return unshown_allowance(self.network.request, self.network.agreeing, psi)

    def patient_spread(self) -> float:
        """The SD, over patients, of the effect that their modifiers predict."""
        curve, gram = self.curves[0], self.sums.gram
        moments = curve.scaling.products(gram) / gram[0, 0]
        variance = dot(curve.slope, matvec(moments, curve.slope)) + total(
            (moments * curve.covariance).ravel()
        )
        return curve.scaling.unit * math.sqrt(max(float(variance), 0.0) + curve.omitted)


def heterogeneity(network: Contributors, profiles: Profiles | None) -> Heterogeneity:
    statistic, degrees = (0.0, 0) if profiles is None else variation(profiles.sums)
    spread = network.borrowing.spread if len(network.names) > 2 else None
    if degrees == 0:
        return Heterogeneity(None, 0, None, spread)
    return Heterogeneity(statistic, degrees, chi2_tail(statistic, degrees), spread)


def _on_scale(network: Contributors, mean: float, effects: Floats) -> float:
    """The network's mean effect, less the part of the sites that have a modifier on a scale of their own."""
    apart = np.array([site.rows * bool(site.off_scale) for site in network.sums]) / network.everyone.rows
    return float((mean - dot(apart, effects)) / (1 - total(apart))) if apart.any() else mean


def _with_steps_in_numbers(basis: Basis, curve: Curve, gram: Floats) -> Curve:
    """Where one category or subgroup decides who is barred, the fit has no edge to smooth."""
    if curve.at_a_step is None or not curve.at_a_step.any():
        return curve
    moments, groups = curve.scaling.products(gram) / gram[0, 0], dict[object, list[int]]()
    for at in basis.flag_columns:
        term = basis.terms[at - 1]
        groups.setdefault((term.kind == "subgroup", term.source), []).append(at)
    along = matvec(moments, curve.at_a_step)
    whole = left = float(dot(along, curve.at_a_step))
    for own in groups.values():
        slopes = solve(moments[np.ix_(own, own)] + 1e-6 * np.eye(len(own)), along[own, None])[:, 0]
        left = min(left, whole - float(dot(along[own], slopes)))
    return replace(curve, at_a_step=curve.at_a_step * min(max(left / max(_EDGE * whole, 1e-300) - 1, 0), 1))


def _pointing(found: Interval, point: float) -> Interval:
    """The interval with `point` as its estimate, clipped to lie within it."""
    return Interval(min(max(point, found.low), found.high), found.low, found.high)


def pool(network: Contributors, weights: Floats) -> Pooled | None:
    """The sites' sums over the basis, with each one's rows weighted by `weights`."""
    named, parts = network.borrowing.evidence.named, []
    sites = [site for site, weight in zip(network.sums, weights, strict=True) if weight]
    for site, weight in zip(sites, weights[weights != 0].tolist(), strict=True):
        if (basis := site.basis) is not None and basis.gram is not None:
            shape = basis.variance
            if shape is None or not np.max(shape) < 1e4 * shape[0, 0]:
                shape = basis.gram
            # The models give the variance's shape over patients, and the scores themselves its size.
            noise = (0.9 * shape / shape[0, 0] + 0.1 * basis.gram / basis.gram[0, 0]) * site.everyone.variance
            excess = 0.0
            if basis.excess is not None:
                noise, excess = noise + basis.excess, weight * basis.excess[0, 0] * site.rows * site.rows
            sums = (basis.gram, basis.scores, weight * noise * site.rows * site.rows, basis.bias, excess)
            parts.append([weight * each for each in sums])
    if not parts:
        return None
    gram, pull, noise, bias, added = (total(np.array(part), 0) for part in zip(*parts, strict=True))
    missed = _missed(sites) if OFF_BASIS.applies(network.request.method) else 0.0
    widening, is_local = (
        float(noise[0, 0] / (noise[0, 0] - added)),
        LOCAL_BIAS.applies(network.request.method),
    )
    return Pooled(
        gram,
        pull,
        noise,
        bias,
        named,
        missed,
        widening,
        not is_local,
        MEASURED_VARIANCE.applies(network.request.method),
    )


def _missed(sites: Sequence[SiteSums]) -> float:
    """The variance of the effect off the basis: the most that any grid surely shows, times `_UNSEEN`."""
    measured = [
        (min(site.rows, ROWS), site.basis.off_basis)
        for site in sites
        if site.basis is not None and site.basis.off_basis is not None
    ]
    if not measured:
        return 0.0
    rows = np.array([count * (found[:, 1] > 0) for count, found in measured])  # a withheld grid is zeros
    shares = rows / np.maximum(total(rows, 0), 1)
    variances, errors = shares * np.array([found.T for _, found in measured]).swapaxes(0, 1)
    variance, error = total(variances, 0), np.sqrt(total(errors * errors, 0))
    least = max(_LEAST_Z, float(normal_quantile(1 - _CHANCE / len(variance))))
    sure = np.clip(variance / np.maximum(error, 1e-100) - least, 0.0, 1.0)
    return _UNSEEN * float(np.max(sure * variance))
