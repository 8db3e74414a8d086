"""Sites that lack a covariate.

The sites that have it measure the bias of leaving it out. Whoever chose the treatment at a site that lacks
it may have known it or not, so the bias there may be anything from none of that to twice as much. The
site's sums are corrected by the measured bias, and its intervals allow as much again either way. Where that
would cost the headline more than the site adds to it, the site is set aside. Both figures fade as the site's
own estimate shows that it lacks the bias. The allowance grows as it shows more.
`lacking_measures` allows for another mix of patients.

journal/lacking-columns.md has the trials. The constants are judgements, which trade a narrow interval against
keeping sites in the study.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from ...combining.estimate.contributors import stack
from ...combining.estimate.discordance import MARGIN
from ...combining.estimate.intervals import with_bias
from ...combining.estimate.lacking_measures import Donors
from ...combining.estimate.types import Diagnostic
from ...combining.sums.types import Lack, SiteSums
from ...combining.transfer.evidence import median
from ...combining.transfer.posterior import borrow
from ...exact.linalg import dot, matvec
from ...exact.maths import Z_95, Floats, expit, total
from ...messages.gaps import Gap, gaps_of
from ...messages.methods import CARRIED_LACK
from ...messages.request import ScoreRequest
from ...messages.score.summary import ablated_controls, ablated_outcomes
from ...study.spelling import some_of

_WORTH_KEEPING = 1.25
"""A site stays unless it makes the headline's interval this many times wider, since without it the estimate
speaks for fewer patients."""
_FAR_OUT = 3.0  # standard errors against the bias's sign, beyond which a site's own estimate is ignored
_FEWEST_WITNESSES, _MOST_WITNESSES = 3, 40
"""Sites with no material bias, which predict a lacking site's effect. Fewer cannot show how far sound sites
differ, and more cost time."""
_LITTLE = 0.01
"""No site is set aside over an allowance of under this many standard deviations of the scores, beyond its
noise. That is about a point of risk for a common outcome."""
_SHOWN = 1.5
"""A site's gap starts to show a larger bias than was measured at this many standard errors, and does so in
full from one more."""
_PAST_THE_GAP = 1.33  # a covariate that is commoner at a site moves its true effect too
_WITNESSING = 0.05  # of the patients. If the unsuspected sites have fewer, each site is held against all
_MOST_NAMED = 5


def screen(request: ScoreRequest, sums: Mapping[str, SiteSums]) -> tuple[dict[str, SiteSums], dict[str, str]]:
    """The sites that stay, each with what it lacks; and those that are set aside, with the reason.

    What stays would all stay if it were screened alone, so an audit needs no summary that was set aside.
    """
    kept, aside = dict(sorted(sums.items())), dict[str, str]()
    while kept and any(lacks := _lacks(request, list(kept.values()))):
        names, lacks = list(kept), _weighed(request, list(kept.values()), lacks)
        if not (leaving := _leaving(request, list(kept.values()), lacks)):
            lacks = _widened(request, list(kept.values()), lacks)
            lacks = _in_time(request, list(kept.values()), lacks)
            lacks = _in_controls(request, list(kept.values()), lacks)
            marked = {names[at]: replace(kept[names[at]], lack=lack) for at, lack in enumerate(lacks) if lack}
            return kept | marked, aside
        for at in leaving:
            aside[names[at]] = _reason(lacks[at])
            del kept[names[at]]
    return kept, aside


def diagnostic(sites: Sequence[SiteSums]) -> list[Diagnostic]:
    """The check, for one site or the network.

    It never fails, since the interval allows for what it reports.
    """
    lacking = [(site.rows, site.lack) for site in sites if site.lack]
    if not lacking:
        return []
    rows = sum(site.rows for site in sites)
    columns = dict.fromkeys(column for _, lack in lacking for column in lack.columns)
    bias, allowance = total([(n / rows * lack.bias, n / rows * lack.allowance) for n, lack in lacking], 0)
    where = f" at {len(lacking)} of {len(sites)} sites" * (len(sites) > 1)
    sentence = (
        f"There are next to no values of {some_of(map(repr, columns), _MOST_NAMED)}{where}. By what leaving "
        f"that out does at other sites, the estimate is moved by {0.0 - bias:.2g}, and its interval allows "
        f"{allowance:.2g} either way."
    )
    return [Diagnostic("lacking_columns", float(allowance), "pass", sentence)]


@dataclass(frozen=True)
class _Donors:
    """Method 3's pooling of the sites' ablations, over those that have the covariates in question."""

    weights: Floats
    variance: Floats
    has: Floats  # (site, covariate): 1 if the site has it and released its measures
    measures: Floats  # (site, set of covariates, figure)

    def measure(self, place: int, columns: Gap) -> Floats | None:
        """The bias, its allowance, and the covariates' two standard deviations."""
        weights = self.weights * np.min(self.has[:, columns], axis=1)
        if not weights.any():
            return None
        weights, figures = weights / total(weights), self.measures[:, place]
        bias, treatment, outcome = matvec(figures.T, weights)
        # Chance moves a site's measure by less than its standard error. More scatter than that is real.
        between = max(float(dot(weights, np.square(figures[:, 0] - bias) - self.variance)), 0.0)
        return np.array([bias, math.sqrt(bias * bias + 4 * between), abs(treatment), abs(outcome)])


def _lacks(request: ScoreRequest, sites: Sequence[SiteSums]) -> list[Lack | None]:
    filled = np.array([site.filled for site in sites])
    gaps = gaps_of(filled)
    if not any(gaps):
        return [None] * len(sites)
    if CARRIED_LACK.applies(request.method):
        carrying = Donors(request, sites, *_standing(request, sites, gaps)[:2])
        return [carrying.lack(site, gap) if gap else None for site, gap in zip(sites, gaps, strict=True)]
    has, doubt, measures = _standing(request, sites, gaps)
    donors = _Donors(1 / doubt, np.array([site.everyone.variance for site in sites]), has, measures)
    found = {gap: _lack(request, donors, gap) for gap in set(gaps) if gap}
    return [found.get(gap) for gap in gaps]


def _standing(
    request: ScoreRequest, sites: Sequence[SiteSums], gaps: Sequence[Gap]
) -> tuple[Floats, Floats, Floats]:
    """Which covariates each site has measured, the variance of its measures, and the measures."""
    covariates = len(request.question.covariates)
    has, nothing = np.ones((len(sites), covariates)), np.zeros((len(request.gaps) + covariates, 3))
    for row, site, gap in zip(has, sites, gaps, strict=True):
        row[slice(None) if site.ablations is None else list(gap)] = 0.0
    variance = np.array([site.everyone.variance for site in sites])
    measures = np.array([nothing if site.ablations is None else site.ablations[:, :3] for site in sites])
    # At a site that lacks a confounder, other covariates stand in for it, and seem to confound too.
    precision = has / variance[:, None]
    alone = total(precision * measures[:, len(request.gaps) :, 0], 0) / np.maximum(
        total(precision, 0), 1e-300
    )
    own = matvec(1 - has, np.abs(alone))
    return has, variance + own * own, measures


def _lack(request: ScoreRequest, donors: _Donors, gap: Gap) -> Lack:
    """A gap's bias, from its own ablation, or else from those of its covariates one by one."""
    names = tuple(request.question.covariates[index] for index in gap)
    if gap in request.gaps and (whole := donors.measure(request.gaps.index(gap), gap)) is not None:
        return Lack(names, float(whole[0]), float(whole[1]))
    singles = [donors.measure(len(request.gaps) + index, (index,)) for index in gap]
    if unmeasured := tuple(name for name, single in zip(names, singles, strict=True) if single is None):
        return Lack(unmeasured, 0.0, math.inf)
    biases, allowances, treatment, outcome = np.array(singles).T
    # One covariate may sway the treatment and another the outcome. This bounds what they do together.
    crossed = max(float(total(treatment) * total(outcome) - dot(treatment, outcome)), 0.0)
    return Lack(names, float(total(biases)), float(total(allowances)) + crossed)


def _weighed(request: ScoreRequest, sites: Sequence[SiteSums], lacks: list[Lack | None]) -> list[Lack | None]:
    """Each bias, scaled by the probability that the site has it, given what the others predict for it."""
    biases = np.array([lack.bias if lack else 0.0 for lack in lacks])
    own, variance = np.array([(site.everyone.estimate, site.everyone.variance) for site in sites]).T
    suspects = np.flatnonzero(biases * biases > variance)
    by_precision = np.argsort(variance, kind="stable")
    witnesses = by_precision[~np.isin(by_precision, suspects)][:_MOST_WITNESSES]
    if not len(suspects) or len(witnesses) < _FEWEST_WITNESSES:
        return lacks
    heard, count = np.r_[suspects, witnesses], len(suspects)
    others = borrow(stack(request, [sites[at] for at in heard]), off_support=np.arange(len(heard)) < count)
    doubt = (variance[heard] + others.implied_variance + others.spread * others.spread)[:count]
    sizes, gaps = (
        np.abs(biases[suspects]),
        (own[suspects] - others.implied[:count]) * np.sign(biases[suspects]),
    )
    # A site that is far out on the other side differs in some way of its own, and shows nothing.
    far_out, by_mix = (
        gaps < -_FAR_OUT * np.sqrt(doubt),
        np.array([lack.by_mix if lack else 0.0 for lack in lacks]),
    )
    # Its allowance fades only if it shows that it lacks even the least bias that its mix could have.
    chances, least = (
        np.where(far_out, 1.0, expit(size * (gaps - size / 2) / doubt)).tolist()
        for size in (sizes, np.maximum(sizes - by_mix[suspects], 0.0))
    )
    weighed, noises = list(lacks), (_FAR_OUT * np.sqrt(doubt)).tolist()
    for at, chance, possible, gap, noise in zip(suspects, chances, least, gaps.tolist(), noises, strict=True):
        lack, fading = weighed[at], min(2 * math.sqrt(possible), 1.0)
        assert lack is not None
        allowance = max(lack.allowance * fading, min(gap, lack.allowance))
        # If the site shows that it lacks the bias, the rest of its allowance is mostly its gap's noise.
        weighed[at] = replace(
            lack,
            bias=chance * lack.bias,
            allowance=allowance,
            uneven=lack.uneven * fading,
            by_chance=lack.by_chance + (1 - possible) * noise,
        )
    return weighed


def _donors(request: ScoreRequest, sites: Sequence[SiteSums]) -> tuple[Sequence[Gap], Donors]:
    gaps = gaps_of(np.array([site.filled for site in sites]))
    return gaps, Donors(request, sites, *_standing(request, sites, gaps)[:2])


def _in_time(request: ScoreRequest, sites: Sequence[SiteSums], lacks: list[Lack | None]) -> list[Lack | None]:
    """Adds the restricted mean's own figures, scaled as the site's estimate has scaled the risk's."""
    if not (plan := request.question.follow_up) or ablated_outcomes(request) == 1:
        return lacks
    (gaps, donors), span = _donors(request, sites), plan.horizon - (plan.landmark or 0.0)
    timing = replace(donors, sites=[replace(site, ablations=site.time_ablations) for site in sites])

    def timed(site: SiteSums, gap: Gap, lack: Lack) -> Lack:
        risk, lost = donors.lack(site, gap), timing.lack(site, gap)
        chance = lack.bias / risk.bias if risk.bias else 1.0
        growth = lack.allowance / risk.allowance if risk.allowance else 1.0
        return replace(lack, in_time=(-span * chance * lost.bias, span * growth * lost.allowance))

    return [lack and timed(site, gap, lack) for site, gap, lack in zip(sites, gaps, lacks, strict=True)]


def _in_controls(
    request: ScoreRequest, sites: Sequence[SiteSums], lacks: list[Lack | None]
) -> list[Lack | None]:
    """Adds each negative control's own figures, so that it shows only the bias that the estimate has left."""
    if not (count := ablated_controls(request)):
        return lacks
    gaps, donors = _donors(request, sites)
    by_control = [donors.of_control(index) for index in range(count)]

    def controlled(site: SiteSums, gap: Gap, lack: Lack) -> Lack:
        measured, found = donors.lack(site, gap).bias, (each.whole(site, gap) for each in by_control)
        chance = lack.bias / measured if measured else 1.0
        return replace(
            lack, controls=tuple((chance * f.bias, f.allowance) if f else (0.0, 0.0) for f in found)
        )

    return [lack and controlled(site, gap, lack) for site, gap, lack in zip(sites, gaps, lacks, strict=True)]


def _widened(request: ScoreRequest, sites: Sequence[SiteSums], lacks: list[Lack | None]) -> list[Lack | None]:
    """Each allowance, raised where the site's outcomes suggest more bias than the others measured.

    Its risk may be far higher, or the covariate commoner there, which only its gap from the others can show.
    That may as well be a true difference, so no estimate moves, and no site leaves.
    """
    if not CARRIED_LACK.applies(request.method):
        return lacks
    gaps, donors = _donors(request, sites)
    times = {gap: donors.most_times(gap) for gap in set(gaps)}
    measured, by_risk, most, applied = np.array(
        [
            (donors.lack(site, gap).bias, donors.times_by_risk(site, gap), times[gap], lack.bias)
            if lack
            else (0.0,) * 4
            for site, gap, lack in zip(sites, gaps, lacks, strict=True)
        ]
    ).T
    size = np.abs(measured)
    shown = _shown(request, sites, applied, most * measured)
    least = np.maximum(
        shown, (by_risk > 2) * (by_risk * size - np.abs(applied))
    )  # twice is allowed for already
    return [
        lack and replace(lack, allowance=max(lack.allowance, each))
        for lack, each in zip(lacks, least.tolist(), strict=True)
    ]


def _shown(request: ScoreRequest, sites: Sequence[SiteSums], applied: Floats, most: Floats) -> Floats:
    """The bias that each site's gap shows beyond what was `applied`, up to `most`, which has its sign."""
    rows, own, variance = np.array(
        [(site.rows, site.everyone.estimate, site.everyone.variance) for site in sites]
    ).T
    suspects = np.abs(most) > _SHOWN * np.sqrt(variance)
    if not suspects.any() or len(sites) < 2:
        return np.zeros(len(sites))
    enough = dot(rows, ~suspects * 1.0) > _WITNESSING * total(rows)
    others = borrow(stack(request, sites), off_support=suspects if enough else None)
    beyond = (own - applied - others.implied) * np.sign(most)
    sure = np.clip(beyond / np.sqrt(variance + others.implied_variance) - _SHOWN, 0.0, 1.0)
    return suspects * np.minimum(sure * _PAST_THE_GAP * beyond, np.abs(most))


def _leaving(request: ScoreRequest, sites: Sequence[SiteSums], lacks: Sequence[Lack | None]) -> list[int]:
    """The fewest sites, from the largest allowance down, without which the rest are all worth keeping."""
    allowances = np.array([lack.allowance if lack else 0.0 for lack in lacks])
    if np.isinf(allowances).any():
        return np.flatnonzero(np.isinf(allowances)).tolist()
    rows, variance = np.array([(site.rows, site.everyone.variance) for site in sites]).T
    ranks, deviation = allowances, math.sqrt(median(rows * variance))
    if CARRIED_LACK.applies(request.method):
        ranks = _ranks(lacks, allowances, _LITTLE * deviation)
    limits = np.unique(ranks)[::-1]
    kept = (ranks <= limits[:, None]) * rows
    shares = kept / total(kept)[:, None]
    allowed = matvec(shares, allowances)
    reach = with_bias(Z_95, np.sqrt(matvec(shares * shares, variance)), allowed)
    immaterial = allowed <= MARGIN * deviation
    limit = limits[np.argmax(immaterial | (reach <= _WORTH_KEEPING * np.min(reach)))]
    return np.flatnonzero(ranks > limit).tolist()


def _ranks(lacks: Sequence[Lack | None], allowances: Floats, little: float) -> Floats:
    """The order of leaving, with 0 for never. Sites with one gap and like allowances go together."""
    ranks, leaders = np.zeros(len(lacks)), dict[tuple[str, ...], float]()
    for at in np.argsort(-allowances, kind="stable").tolist():
        if (lack := lacks[at]) and lack.allowance - lack.by_chance > little:
            if 2 * lack.allowance < leaders.get(lack.columns, math.inf):
                leaders[lack.columns] = lack.allowance
            ranks[at] = leaders[lack.columns]
    return ranks


def _reason(lack: Lack | None) -> str:
    assert lack is not None
    head = f"It has next to no values of {some_of(map(repr, lack.columns), _MOST_NAMED)}"
    if math.isinf(lack.allowance):
        return (
            f"{head}, and no site that answered could measure what leaving that out does. "
            "Map the column, or take it out of the study's covariates."
        )
    return (
        f"{head}. By the sites that have them, the bias of leaving that out may be so large that allowing "
        "for it would widen the network's interval more than the site narrows it. "
        "Map the column at this site."
    )
