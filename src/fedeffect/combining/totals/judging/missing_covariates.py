"""Which covariates each site lacks, and which of those sites are opened apart so that a bias can show."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import compress

import numpy as np

from fedeffect.combining.totals.carrying import Scale, baseline, factors
from fedeffect.combining.totals.judging.findings import Finding
from fedeffect.combining.totals.judging.omitted_bias import Foreseen, foreseen_biases, unfitted
from fedeffect.combining.totals.judging.unseen_history import Divides, unseen_history
from fedeffect.combining.totals.sizes import Sizes
from fedeffect.combining.totals.stating import Contrast
from fedeffect.dictionary.lines import add, site_line
from fedeffect.exact.linalg import matvec
from fedeffect.exact.maths import Floats, floats, log, total
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.conventions import site_hash
from fedeffect.messages.gaps import Gap, gaps_of, shares_of
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.plan import Measure
from fedeffect.study.derived import sources
from fedeffect.study.model import Question
from fedeffect.study.roles import formulas
from fedeffect.study.spelling import some_of

MOST_TIMES = 4.0
"""What a site lacks can explain up to so many times the bias that the models foresee, since they know only
the other sites' patients."""
_UNSEEN_SWAY, USUAL_SHARE = 0.5, 0.3
"""Where no model tells: the log odds of treatment that the missing covariates explain, and the share of an
outcome's standard deviation. Both are judgements."""
_HARMLESS_SWAY = 4.0
"""Over the root of the rows. Chance gives a useless covariate up to this much, which is not worth the noise
of a further batch."""
_SCARCER = 4.0  # times. Shares are sent to within a factor of two, so a smaller ratio may be none
_FALSE_GAP = 0.02  # a bound on the chance that some scarce column divides the effects by luck
_TIE = 1e-6
_MOST_NAMED = 5
_LEAST_ARM_ROWS = 60  # that a batch must expect, or it may stay under the floor


@dataclass(frozen=True)
class MissingCovariates:
    covariates: dict[str, Gap]
    """Those that each site lacks, if any, and that may have guided its treatment."""
    unmeasured: dict[str, Gap]
    """Those that the dictionary says that it never measures, which guided nobody."""
    unseen: dict[str, tuple[str, ...]]
    """What each site of OMOP tables cannot see, if anything, of all that other sites adjust for."""
    foreseen: dict[str, Foreseen]
    """For each site that lacks either."""
    rows: Mapping[str, int]
    sizes: Sizes
    off_scale: dict[str, float] = field(default_factory=dict)
    """For each site with modifiers on a scale of its own, how much those modify the effect elsewhere."""
    left_out: frozenset[str] = frozenset()
    """The sites whose doctors are declared to know all the covariates that their extract lacks."""
    shapeless: frozenset[str] = frozenset()
    """The sites that cannot place their patients in every modifier and subgroup as the others do."""

    @classmethod
    def of(cls, sizes: Sizes, divides: Divides) -> "MissingCovariates":
        request, summaries = sizes.request, sizes.summaries
        own = {site: its.headline for site, its in sizes.own.items()}
        rows = {site: int(summary.arrays["rows"][0]) for site, summary in summaries.items()}
        unknown = Foreseen(0.0, _UNSEEN_SWAY * USUAL_SHARE * request.plan.outcomes[0].spread, _UNSEEN_SWAY)
        if not request.question.intake.is_mapped:  # a measurement that its tables lack was never made
            unseen = unseen_history(request, summaries, divides)
            return cls({}, {}, unseen, dict.fromkeys(unseen, unknown), rows, sizes)
        filled = floats([shares_of(summary.arrays["filled"]) for summary in summaries.values()])
        covariates = {}
        unmeasured = {}
        with_gap = Counter[Gap]()
        for site, gap in zip(summaries, _with_partial_gaps([*summaries], filled, divides), strict=True):
            if never := tuple(at for at in gap if _is_never_measured(request, site, at)):
                unmeasured[site] = never
            if others := tuple(at for at in gap if at not in never):
                covariates[site] = others
                with_gap[others] += rows[site]
        everyone = sum(rows.values())
        by_gap = foreseen_biases(request, {gap: count / everyone for gap, count in with_gap.items()})
        in_network = matvec(filled.T, floats([*rows.values()])) / everyone
        unforeseen = unfitted(request, {at for gap in by_gap for at in gap}, in_network)
        foreseen = dict.fromkeys(covariates, unknown)
        for site, gap in covariates.items():
            # A covariate may move a design's other columns, whatever it does to the outcome.
            if unforeseen.isdisjoint(gap) and request.question.design.rests_on_covariates:
                foreseen[site] = _at_own_risk(by_gap[gap], own.get(site))
        question = request.question
        modifiers = [question.covariates.index(name) for name in question.modifiers]
        off_scale = _off_scale(request, summaries, modifiers)
        shapeless = set(off_scale)
        for (site, summary), gap in zip(summaries.items(), gaps_of(filled), strict=True):
            if {*gap} & {*modifiers} or summary.arrays["lacks"][: len(question.subgroups)].any():
                shapeless.add(site)
        left_out = frozenset(
            site
            for site, gap in covariates.items()
            if all("left out" in _notes(request, site, at) for at in gap)
        )
        return cls(
            covariates, unmeasured, {}, foreseen, rows, sizes, off_scale, left_out, frozenset(shapeless)
        )

    def over(self, sites: Collection[str], measure: Measure | None = None) -> Foreseen:
        """The mean over these sites' part of a measure, or of the headline."""
        sizes = self.sizes.of(measure) if measure else self.sizes.in_headline
        lacking = [site for site in sites if site in self.foreseen and sizes[site]]
        if not lacking:
            return Foreseen()
        shares = floats([sizes[site] for site in lacking]) / math.fsum(sizes[site] for site in sites)
        return Foreseen(*matvec(floats([self.foreseen[site] for site in lacking]).T, shares).tolist())

    def outranked_by(self, site: str) -> list[set[str]]:
        """For each thing that this site adjusts for and others cannot, those others."""
        lacking = defaultdict[object, set[str]](set)
        for other, parts in (*self.covariates.items(), *self.unseen.items()):
            for part in parts:
                lacking[part].add(other)
        return [sites for sites in lacking.values() if site not in sites]

    def reason(self, question: Question, site: str) -> str:
        """Why a site is set aside."""
        shown = "The effect at such sites is unlike the others', as if that confounded it."
        if site in self.unseen:
            return f"It cannot see {', '.join(self.unseen[site])}, which other sites adjust for. {shown}"
        names = [question.covariates[at] for at in self.covariates[site]]
        columns = sorted(sources(names, formulas(question)))[:_MOST_NAMED]
        lines = add(*(site_line(column, site, "never measured") for column in columns))
        return (
            f"It has few or no values of {some_of(map(repr, names), _MOST_NAMED)}. {shown} Map the "
            f"column at this site. If nobody there knows it, {lines}."
        )

    def findings(self, sites: Collection[str]) -> list[Finding]:
        """The sites that may be the most biased: above the cut that best separates them from the rest."""
        if len(sites) < 2 or self._is_harmless(sites):
            return []
        # What leaves the main outcome alone may still confound another.
        most = {site: (its := self.over([site])).most + _TIE * its.sway for site in sites}
        ranked = sorted(sites, key=lambda site: (-most[site], site))
        values = floats([most[site] for site in ranked])
        sizes = floats([self.sizes.in_headline[site] for site in ranked])
        above = np.add.accumulate(sizes)[:-1]
        below = total(sizes) - above
        excess = np.add.accumulate(sizes * (values - total(sizes * values) / total(sizes)))[:-1]
        arms = np.add.accumulate(floats([self.sizes.arms[site] for site in ranked]))
        smallest_arm = np.minimum(arms[:-1], arms[-1] - arms[:-1]).min(axis=1)
        is_allowed = (np.diff(values) < 0) & (smallest_arm >= _LEAST_ARM_ROWS)
        if not is_allowed.any():
            return []
        cut = int(np.argmax(is_allowed * excess * excess / (above * below))) + 1
        return [Finding(site, "lacks covariates") for site in ranked[:cut]]

    def _is_harmless(self, sites: Collection[str]) -> bool:
        """Whether what these sites lack sways treatment too little to matter to any measure."""
        return not self.foreseen or all(
            self.over(sites, each).sway * math.sqrt(math.fsum(map(self.sizes.of(each).__getitem__, sites)))
            < _HARMLESS_SWAY
            for each in self.sizes.request.plan.measures()
            if not each.is_restated
        )


def _with_partial_gaps(sites: Sequence[str], filled: Floats, divides: Divides) -> list[Gap]:
    """Each site's gap, with the columns that it fills far less often than the best site does.

    Many a hospital simply orders a test less often. So those count only where they divide the sites' effects.
    """
    is_scarce = _SCARCER * filled <= filled.max(axis=0)
    tried = np.flatnonzero((is_scarce & (filled > 0)).any(axis=0)).tolist()
    by_chance = 2 * float(log(max(len(tried), 1) / _FALSE_GAP))
    shown = [at for at in tried if divides({*compress(sites, is_scarce[:, at])}) > by_chance]
    return [
        tuple(sorted({*gap, *(at for at in shown if row[at])}))
        for gap, row in zip(gaps_of(filled), is_scarce, strict=True)
    ]


def _at_own_risk(usual: Foreseen, own: Contrast | None) -> Foreseen:
    """The same odds ratios bias a difference more where the risk is higher."""
    if own is None or not own.is_risk:
        return usual
    times = float(factors(baseline(own), usual.baseline, is_risk=True)[Scale.ODDS_RATIO])
    return usual._replace(bias=times * usual.bias, most=times * usual.most)


def _off_scale(
    request: PooledScore, summaries: Mapping[str, Message], modifiers: list[int]
) -> dict[str, float]:
    odd = {site: tuple(at for at in modifiers if each.arrays["odd"][at]) for site, each in summaries.items()}
    foreseen = foreseen_biases(request, dict.fromkeys(filter(None, odd.values()), 0.0))
    return {site: foreseen[places].modifies for site, places in odd.items() if places}


def _is_never_measured(request: PooledScore, site: str, covariate: int) -> bool:
    """A derived covariate is so if one of its columns is, and none was merely left out."""
    notes = _notes(request, site, covariate)
    return "never measured" in notes and "left out" not in notes


def _notes(request: PooledScore, site: str, covariate: int) -> set[str | None]:
    question = request.question
    columns = sources([question.covariates[covariate]], formulas(question))
    return {request.header.dictionary.entry(column).at.get(site_hash(site)) for column in columns}
