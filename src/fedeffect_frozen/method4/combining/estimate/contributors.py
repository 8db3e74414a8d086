"""The contributing sites, and the rule by which every figure is stated.

A biased site and a truly different one give the same data. So where a few sites are discordant each
figure is computed twice, with them and without, and its interval spans both. *Face value* pools all sites as
they report. The *consensus* replaces each discordant site by what the others imply for its patients.

Constants that name no source are judgements, with no recorded tuning.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import reduce

import numpy as np

from ...caching import cached_property
from ...combining.estimate.case_mix import by_odds_ratio, multiples
from ...combining.estimate.discordance import Discordance, judge
from ...combining.estimate.intervals import (
    UPPER_95,
    around,
    interval,
    reach,
    spanning,
    stretched,
    within,
)
from ...combining.estimate.rare_values import floored
from ...combining.estimate.types import Interval
from ...combining.sums.types import SiteSums
from ...combining.transfer.evidence import EvidenceSums, Flags
from ...combining.transfer.posterior import Borrowing, borrow
from ...exact.linalg import dot, matmul, matvec
from ...exact.maths import Floats, normal_quantile, total
from ...messages.methods import (
    FACTORED_WEIGHTS,
    JOINT_DISCORDANCE,
    POSSIBLE_FIGURES,
    SICKER_PATIENTS,
)
from ...messages.request import ScoreRequest
from ...messages.score.moments import ROWS, Effect, pooled, pooled_figures

_LEAST_WEIGHT = 1e-3  # with less total weight, in patients, an estimand is taken to have none
_LEAST_INFLUENCE = 0.02
"""A discordant site with a larger transfer weight on any agreeing site is taken out of the fit."""
_FAR_PATIENTS = 4.0  # standard deviations of the effect, for patients beyond a modifier's scale
_SURE_SIGN = 3.0  # standard errors

Pick = Callable[[SiteSums], Effect | None]


@dataclass(frozen=True)
class SiteEffects:
    """One estimand at every site."""

    figures: Floats  # a row for each site, as in `Effect`, which is zeros where it was not released
    released: Flags

    def only(self, sites: Flags) -> "SiteEffects":
        return SiteEffects(self.figures, self.released & sites) if (self.released & ~sites).any() else self

    @cached_property
    def pooled(self) -> Effect | None:
        rows = self.figures[self.released & (self.figures[:, ROWS] > 0)]
        together = pooled_figures(rows) if len(rows) else None
        return together if together is not None and together.weight > _LEAST_WEIGHT else None


@dataclass(frozen=True)
class Contributors:
    request: ScoreRequest
    names: tuple[str, ...]
    sums: tuple[SiteSums, ...]
    borrowing: Borrowing
    discordance: Discordance
    doubted: Flags
    """Sites that are not discordant only because their patients may lie beyond a modifier's scale. They may
    as well have other units and a bias, so intervals also span the estimate without them."""
    mirrored: tuple[str, ...] = ()
    """The sites whose sums allow for their effect having the wrong sign."""
    if_reversed: tuple["Contributors", ...] = ()
    """The network as it would be if some of those sites have their outcome reversed."""

    @classmethod
    def of(cls, request: ScoreRequest, sums: Mapping[str, SiteSums]) -> "Contributors":
        names = tuple(sorted(sums))
        ordered = tuple(sums[name] for name in names)
        stacked = stack(request, ordered)
        borrowing = borrow(stacked)
        discordance = judge(borrowing, effects := floored(request, ordered))
        usual, is_risk = ~discordance.unlike, request.question.outcome_type != "continuous"
        doubted = np.zeros(len(names), bool)
        if SICKER_PATIENTS.applies(request.method) and usual.any() and not usual.all():
            rows, by_mix = usual * stacked.rows, np.zeros(len(names))
            if is_risk:
                by_modifiers = borrowing.implied - dot(rows, borrowing.implied) / total(rows)
                by_mix = by_odds_ratio(request, ordered, usual) - by_modifiers
            discordance = strict = judge(borrowing, effects, by_mix)
            if (off_scale := np.array([bool(site.off_scale) for site in ordered])).any():
                side = np.sign(stacked.own - borrowing.implied)
                beyond = off_scale * _beyond_the_scale(borrowing, stacked, effects, usual & ~off_scale)
                discordance = judge(borrowing, effects, side * np.maximum(side * by_mix, beyond))
                is_outvoted = strict.has_majority or discordance.discordant.any()
                doubted = off_scale & strict.unlike & ~discordance.discordant & is_outvoted
        if JOINT_DISCORDANCE.applies(request.method) and (out := discordance.discordant).any():
            # An influential discordant site would bias its own replacement, so the model is refitted.
            swaying = out.copy()
            swaying[out] = np.max(np.abs(_between(borrowing, ~out, out)), 0) > _LEAST_INFLUENCE
            borrowing = borrow(stacked, off_support=swaying) if swaying.any() else borrowing
        return cls(request, names, ordered, borrowing, discordance, doubted)

    @property
    def is_risk(self) -> bool:
        return self.request.question.outcome_type != "continuous"

    @cached_property
    def discordant(self) -> Flags:
        return self.discordance.discordant

    @cached_property
    def everyone(self) -> Effect:
        return pooled([site.everyone for site in self.sums])

    @cached_property
    def agreeing(self) -> list[SiteSums]:
        return [site for site, out in zip(self.sums, self.discordant, strict=True) if not out]

    @cached_property
    def beyond_modifiers(self) -> Floats:
        """The `multiples` of each site's implied effect, for the covariates that it does not follow."""
        return self._multiples(by_modifiers=True)

    @cached_property
    def _beyond_others(self) -> Floats:
        return self._multiples(by_modifiers=False)

    def _multiples(self, *, by_modifiers: bool) -> Floats:
        if not (SICKER_PATIENTS.applies(self.request.method) and self.discordant.any()):
            return np.ones((len(self.sums), 2))
        return np.where(
            self.discordant[:, None], multiples(self.request, self.sums, ~self.discordant, by_modifiers), 1.0
        )

    def for_all_patients(self, found: Interval, *, by_modifiers: bool = True) -> Interval:
        """The agreeing sites' effect, widened for how much sicker or healthier the others' patients are."""
        if not self.discordant.any():
            return found
        each = self.beyond_modifiers if by_modifiers else self._beyond_others
        rows = self.borrowing.evidence.rows
        return stretched(found, 1 + matvec(each.T - 1, rows) / total(rows))

    def without(self, has: Callable[[SiteSums], bool]) -> tuple[str, ...]:
        """The names of the sites that fail the test."""
        return tuple(name for name, site in zip(self.names, self.sums, strict=True) if not has(site))

    def named(self, sites: Flags) -> tuple[str, ...]:
        return tuple(self.names[index] for index in np.flatnonzero(sites).tolist())

    def possible(self, found: Interval) -> Interval:
        return within(found, -1.0, 1.0, self.request.method) if self.is_risk else found

    def limited(self, found: Interval | None, most: float = 1.0) -> Interval | None:
        """A secondary difference, which cannot exceed `most` either way."""
        method = self.request.method
        return within(found, -most, most, method) if found and POSSIBLE_FIGURES.applies(method) else found

    def part(self, pick: Pick) -> SiteEffects:
        effects = list(map(pick, self.sums))
        blank = np.zeros_like(next(filter(None, effects), self.everyone).figures)
        figures = np.array([blank if effect is None else effect.figures for effect in effects])
        return SiteEffects(figures, np.array([effect is not None for effect in effects]))

    def readings(self, part: SiteEffects) -> list[Effect]:
        """An estimand pooled over the agreeing sites and, if they differ, over the undoubted and over all.

        It is empty if no site has it.
        """
        with_all = part.pooled if self.discordant.any() else None
        found = [part.only(~self.discordant).pooled, self._undoubted(part), with_all]
        return [effect for effect in found if effect is not None]

    def _undoubted(self, part: SiteEffects) -> Effect | None:
        return part.only(~(self.discordant | self.doubted)).pooled if self.doubted.any() else None

    def state(self, pick: Pick, show: Callable[[Effect], Interval | None] = interval) -> Interval | None:
        """A secondary figure: the agreeing sites' estimate, in an interval that spans face value too."""
        shown = [found for found in map(show, self.readings(self.part(pick))) if found is not None]
        if shown and show is interval:
            shown[0] = self.for_all_patients(shown[0], by_modifiers=False)
        elif shown:  # a difference has an allowance for a reversed outcome, but the arms move further
            shown += filter(None, (other.state(pick, show) for other in self.if_reversed))
        return reduce(spanning, shown) if shown else None

    def consensus(self, part: SiteEffects, column: int, quantile: float = UPPER_95) -> Interval | None:
        """An estimand with discordant sites replaced by what the main family implies for the same patients.

        `column` is the basis's flag for those patients, with 0 for everyone.
        """
        kept = part.only(~self.discordant).pooled
        replaced = [
            (weight, self._mix(index, column), self.beyond_modifiers[index])
            for index in np.flatnonzero(self.discordant & part.released).tolist()
            if (weight := Effect(part.figures[index]).weight) > 0
        ]
        if not replaced:
            return None if kept is None else interval(kept, quantile)
        weights, mixes, sizes = map(np.array, zip(*replaced, strict=True))
        moved = float(total(weights))
        shares = weights / moved
        implied, variance = self.borrowing.main_function(total(shares[:, None] * mixes, 0)[None])
        spread = self.borrowing.spread * self.borrowing.spread * dot(shares, shares)
        margin = float(normal_quantile(quantile)) * math.sqrt(variance[0] + spread)
        replacement, beyond = around(implied[0], margin), matvec(sizes.T - 1, shares)
        if kept is None:
            return stretched(replacement, 1 + beyond)
        share = moved / (moved + kept.weight)
        # Both parts rest on the same agreeing sites, so their errors add rather than their variances.
        margin = share * (margin + kept.allowance) + (1 - share) * reach(kept, quantile)
        found = around(share * implied[0] + (1 - share) * kept.estimate, margin)
        return stretched(found, 1 + share * beyond, replacement)

    def headline(self, part: SiteEffects, column: int, quantile: float = UPPER_95) -> Interval | None:
        """Face value, unless some sites are discordant: then the consensus, in an interval spanning both."""
        face_value, consensus = part.pooled, self.consensus(part, column, quantile)
        if face_value is None or consensus is None:
            return None
        others = (
            interval(each, quantile) for each in (face_value, self._undoubted(part)) if each is not None
        )
        return self.possible(reduce(spanning, others, consensus))

    def _mix(self, index: int, column: int) -> Floats:
        """The mean of psi over a site's flagged patients, or over the network's if the site withheld it."""
        basis = self.sums[index].basis
        if basis is not None and column == 0:
            return basis.mix / basis.mix[0]
        for sites in ([self.sums[index]], self.sums):
            rows = [
                site.basis.row(column)
                for site in sites
                if site.basis is not None
                and site.basis.gram is not None
                and column not in site.basis.levelled
            ]
            if rows and (summed := total(rows, 0))[0] > 0:
                return summed / summed[0]
        return np.append(1.0, self.borrowing.evidence.scaling.centre[1:])


def _beyond_the_scale(
    borrowing: Borrowing, stacked: EvidenceSums, effects: Sequence[Effect], usual: Flags
) -> Floats:
    """How much of each site's gap a modifier on a scale of its own could explain, by other patients.

    That depends on how far the modifiers move the effect at the `usual` sites. It is nothing if the site
    reverses their effect, as swapped arms do.
    """
    gram = total(stacked.gram * usual[:, None, None], 0)
    if gram[0, 0] <= 0:
        return np.zeros(len(usual))
    gram, slopes = gram / gram[0, 0], borrowing.main_function(np.eye(len(gram)))[0]
    variance = float(dot(slopes, matvec(gram - np.outer(gram[0], gram[0]), slopes)))
    others = pooled([effect for effect, is_usual in zip(effects, usual, strict=True) if is_usual])
    is_sure = abs(others.estimate) > _SURE_SIGN * others.standard_error
    reverses = is_sure & (stacked.own * others.estimate < 0)
    return np.where(reverses, 0.0, _FAR_PATIENTS * math.sqrt(max(variance, 0.0)))


def _between(borrowing: Borrowing, borrowers: Flags, lenders: Flags) -> Floats:
    """A block of the transfer matrix that is off its diagonal."""
    if not FACTORED_WEIGHTS.applies(borrowing.evidence.method):
        return borrowing.weights()[np.ix_(borrowers, lenders)]
    weights = borrowing.low_rank()
    return matmul(weights.left[borrowers], weights.right[lenders].T)


def stack(request: ScoreRequest, sites: Sequence[SiteSums]) -> EvidenceSums:
    size = request.basis.size
    mix, pull = np.zeros((2, len(sites), size))
    gram = np.zeros((len(sites), size, size))
    for index, site in enumerate(sites):
        if site.basis is not None:
            mix[index] = site.basis.mix
            if site.basis.effective is not None:
                gram[index], pull[index] = site.basis.effective[:-1], site.basis.effective[-1]
            elif site.basis.gram is not None:
                gram[index], pull[index] = site.basis.gram, site.basis.scores
    effects = floored(request, sites)
    rows, own, variance = np.array([(e.rows, e.estimate, e.variance) for e in effects]).T
    named = int(np.count_nonzero(request.basis.blocks < 2))
    return EvidenceSums(rows, own, variance, mix, gram, pull, named, request.method)
