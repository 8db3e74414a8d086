"""Runs the detectors in order. Each sees the sites as the findings before it have left them.

    From the summaries' open parts, so that the verdicts can decide which sites are opened together:
    reversed_coding      a treatment or an outcome that runs against the other sites'
    miscoded_outcomes    a further outcome that does so, which changes no site's standing
    faults               a risk far outside 0 to 1
    missing_covariates   the sites that cannot adjust for all that others do
    unlike_effects       an effect unlike the others', for like patients

    From the opened totals, in `totals/network.py`:
    faults               noise that would swamp the rest
    unadjusted_bias      a bias that a missing covariate has clearly caused

`likely_swaps` and `shared_patients` change no site's standing. They only widen intervals.
"""

import math
from collections.abc import Mapping
from dataclasses import replace
from functools import cache, lru_cache, partial

from fedeffect.combining.totals.judging.agreement import Agreement
from fedeffect.combining.totals.judging.faults import impossible_risks
from fedeffect.combining.totals.judging.findings import Verdicts
from fedeffect.combining.totals.judging.miscoded_outcomes import Miscodings
from fedeffect.combining.totals.judging.missing_covariates import MissingCovariates
from fedeffect.combining.totals.judging.reversed_coding import Reversals
from fedeffect.combining.totals.judging.unlike_effects import sides, unlike_effects
from fedeffect.combining.totals.judging.unseen_history import Divides
from fedeffect.combining.totals.own import own_sums
from fedeffect.combining.totals.sizes import Sizes
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore


def judge(request: PooledScore, summaries: Mapping[str, Message]) -> Agreement:
    """The last result is kept, since the estimate needs that which grouped the sites."""
    return _judged(request, tuple(sorted(summaries.items())))


def forget_judgement() -> None:
    _judged.cache_clear()


@lru_cache(maxsize=1)
def _judged(request: PooledScore, summaries: tuple[tuple[str, Message], ...]) -> Agreement:
    sites = _unjudged(request, dict(summaries))
    in_cluster = request.plan.rows_in_cluster / request.plan.rows_each
    reversals = Reversals.of(request.header, sites.traits, len(summaries), sides(sites), in_cluster)
    sites = replace(sites, by_policy=reversals.by_policy)
    sites = sites.given([*reversals.findings, *impossible_risks(sites.effects)])
    sites = replace(sites, miscodings=Miscodings.of(request, sites.traits, sites.effects))
    sites = sites.given(sites.missing.findings(sites.verdicts.sites("agreeing")))
    findings, has_majority = unlike_effects(sites, reversals.doubts)
    if not has_majority:
        sites = replace(sites, has_majority=False)
    return sites.given(findings)


def _unjudged(request: PooledScore, summaries: Mapping[str, Message]) -> Agreement:
    read = {site: own_sums(request, site, summary) for site, summary in summaries.items()}
    traits = {site: its.traits for site, its in read.items() if its.traits.sums}
    effects = {site: its.reading for site, its in read.items() if its.reading}
    sizes = Sizes(request, summaries, effects)
    intercept = float(request.features.scales[0]) if request.features else 1.0

    def compared(divides: Divides) -> Agreement:
        missing = MissingCovariates.of(sizes, divides)
        return Agreement(effects, traits, missing, Verdicts(tuple(summaries)), intercept)

    # The models may have learned a bias from a scarce column's blanks, which must not explain it away.
    with_every_gap = cache(partial(compared, lambda _: math.inf))
    return compared(lambda sites: with_every_gap().division(sites))
