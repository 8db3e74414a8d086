"""The checks beside every estimate. A site gets the same ones, as a network of one.

A check fails only on evidence that chance would not explain, or small sites would fail most of them. Limits
on balance and equipoise are OHDSI's. The others are judgements, which trade missed problems against warnings
that readers learn to ignore.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cache

import numpy as np

from ...combining.estimate import lacking
from ...combining.estimate.intervals import reach
from ...combining.estimate.model_bias import may_hide_bias
from ...combining.estimate.proxies import proxy_diagnostics
from ...combining.estimate.tables import standardised_differences
from ...combining.estimate.types import BALANCE_LIMIT, Diagnostic
from ...combining.sums.types import SiteSums, Support
from ...exact.maths import normal_quantile, total
from ...messages.methods import BOUNDED_OVERLAP, FEWER_WARNINGS, LACKING_COLUMNS, UNOBSERVED
from ...messages.request import ScoreRequest
from ...messages.score.balance_terms import balance_terms
from ...messages.score.moments import Effect, pooled
from ...messages.score.summary import FURTHEST_MEAN
from ...study.spelling import some_of

LEAST_EQUIPOISE = 0.2  # the share of patients with a preference score from 0.3 to 0.7
MOST_WITHOUT_CHOICE = 0.05  # the share who are almost never, or almost always, treated
MOST_OFF_SUPPORT = 0.01  # the share of a kind that one arm lacks altogether
LEAST_EFFECTIVE_SHARE = 0.1  # an arm's effective sample size, over its rows
MOST_LOSS_GAP = 0.05  # between the arms' shares of missing or censored outcomes
LEAST_FOLLOWED = 0.1  # of those with no event, the share followed to the horizon
FEW_EVENT_FREE = 0.05  # an arm with a smaller share of such patients has next to no follow-up to lack
MOST_CONTROL_RATIO = 0.05
"""A negative control's effect, over its risk without treatment."""
FALSE_ALARM = 0.01  # the level of a check's tests together, by Bonferroni's correction
_MOST_NAMED = 5
_REMEDY = "Narrow the cohort, or read the effect for the overlap population instead."

Sites = Sequence[SiteSums]


def site_diagnostics(request: ScoreRequest, site: SiteSums) -> tuple[Diagnostic, ...]:
    odd = some_of([repr(column) for column in site.checks.odd_columns], _MOST_NAMED)
    return (*_shared(request, [site]), _coding(request, len(site.checks.odd_columns), f"column {odd}"))


def network_diagnostics(request: ScoreRequest, sites: Mapping[str, SiteSums]) -> tuple[Diagnostic, ...]:
    odd = [
        f"column {column!r} at {name!r}" for name, site in sites.items() for column in site.checks.odd_columns
    ]
    return (*_shared(request, list(sites.values())), _coding(request, len(odd), some_of(odd, _MOST_NAMED)))


def _shared(request: ScoreRequest, sites: Sites) -> list[Diagnostic]:
    checks = [
        _balance(request, sites),
        *_support(request, sites),
        _model_fit(sites),
        _bias(request, sites),
        _loss(request, sites),
    ]
    checks += [*lacking.diagnostic(sites), *_unobserved(request, sites)]
    checks += [_follow_up(request, sites)] if request.times else []
    checks += proxy_diagnostics(sites) if request.question.proxies else []
    return checks + [_controls(request, sites)] * bool(request.question.negative_controls)


def _verdict(name: str, value: float, passes: bool, finding: str, consequence: str) -> Diagnostic:
    return Diagnostic(
        name, float(value), "pass" if passes else "fail", finding if passes else f"{finding} {consequence}"
    )


def _unevaluated(name: str) -> Diagnostic:
    return Diagnostic(
        name, None, "not_evaluated", "There are too few patients to release the sums for this check."
    )


@cache
def _critical(tests: int) -> float:
    return float(normal_quantile(1 - FALSE_ALARM / (2 * tests)))


def _balance(request: ScoreRequest, sites: Sites) -> Diagnostic:
    found = standardised_differences(sites)
    if found is None or not len(shown := np.flatnonzero(~np.isnan(found[1]))):
        return _unevaluated("balance")
    sizes, errors = np.abs(found[0][1]), found[1]
    sure = sizes - _critical(len(shown)) * errors
    passes = not sure[shown].max() > BALANCE_LIMIT
    worst = int(shown[(sizes if passes else sure)[shown].argmax()])
    name = balance_terms(request.encoding)[worst].name
    finding = f"After weighting, the arms differ by {sizes[worst]:.3f} standard deviations in {name}"
    if passes:
        within = (
            "which is the most" if sizes[worst] <= BALANCE_LIMIT else "which is the most, and could be chance"
        )
        return Diagnostic("balance", float(sizes[worst]), "pass", f"{finding}, {within}.")
    sentence = f"{finding}. The limit is {BALANCE_LIMIT}: the estimate leans on the outcome model there."
    return Diagnostic("balance", float(sizes[worst]), "fail", sentence)


def _support(request: ScoreRequest, sites: Sites) -> list[Diagnostic]:
    found = [(site.arm_rows, site.checks.support) for site in sites if site.checks.support is not None]
    if not found:
        return [_unevaluated(name) for name in ("equipoise", "overlap", "effective_sample_size")]
    control, treated = map(sum, zip(*(rows for rows, _ in found), strict=True))
    supports = [support for _, support in found]
    share = min(sum(support.equipoise for support in supports) / (control + treated), 1.0)
    effective = [*map(sum, zip(*(support.effective for support in supports), strict=True))]
    return [
        _verdict(
            "equipoise",
            share,
            share >= LEAST_EQUIPOISE,
            f"{share:.0%} of patients could well have been in either arm (preference score 0.3 to 0.7).",
            f"Under {LEAST_EQUIPOISE:.0%}, the arms are different kinds of patient. {_REMEDY}",
        ),
        _positivity(supports, control + treated, _is_bounded(request, sites)),
        _verdict(
            "effective_sample_size",
            min(effective),
            min(effective[0] / control, effective[1] / treated) >= LEAST_EFFECTIVE_SHARE,
            f"After weighting, {treated:,} treated rows count for about {effective[1]:,}, and {control:,} "
            f"untreated rows for about {effective[0]:,}.",
            f"A few heavily weighted patients carry the estimate. {_REMEDY}",
        ),
    ]


def _is_bounded(request: ScoreRequest, sites: Sites) -> bool:
    """Whether the allowance for patients whom one arm lacks is enough to show in the interval."""
    off_support = sum(sum(site.checks.support.off_support) for site in sites if site.checks.support)
    return _would_show(request, sites, off_support)


def _unobserved_by(request: ScoreRequest, sites: Sites) -> Counter[str | None]:
    causes = Counter[str | None]()
    for site in sites if UNOBSERVED.applies(request.method) else ():
        if support := site.checks.support:
            causes[support.unobserved_by] += support.unobserved
    return causes


def _unobserved(request: ScoreRequest, sites: Sites) -> list[Diagnostic]:
    """A check only where there are such patients. It fails if they widen the interval enough to show."""
    causes = _unobserved_by(request, sites)
    if not (count := causes.total()):
        return []
    ((cause, _),) = causes.most_common(1)
    seen = "was followed to the horizon" if request.times else "has the outcome recorded"
    kind = "" if cause == request.question.outcome else f" They differ from the rest most in {cause!r}."
    return [
        _verdict(
            "unobserved_outcomes",
            min(count / sum(site.rows for site in sites), 1.0),
            not _would_show(request, sites, count),
            f"In one arm or both, nobody like about {count:,} patients {seen}.{kind} The data cannot show "
            "their outcome, so the interval allows for any.",
            "Narrow the cohort, or choose an earlier horizon." if request.times else "Narrow the cohort.",
        )
    ]


def _would_show(request: ScoreRequest, sites: Sites, off_support: int) -> bool:
    effect = pooled([site.everyone for site in sites])
    unseen = (
        1.0
        if request.question.outcome_type != "continuous"
        else FURTHEST_MEAN * request.encoding.outcome.scale
    )
    return (
        BOUNDED_OVERLAP.applies(request.method) and unseen * off_support / effect.rows > effect.standard_error
    )


def _positivity(supports: Sequence[Support], rows: int, bounded: bool) -> Diagnostic:
    """The check of overlap.

    Patients are counted by the propensity model, or by a covariate's value at which an arm is empty,
    whichever finds more.
    """
    never = sum(max(support.never_treated, support.off_support[1]) for support in supports)
    always = sum(max(support.always_treated, support.off_support[0]) for support in supports)
    stuck, capped = min((never + always) / rows, 1.0), min(sum(s.capped for s in supports) / rows, 1.0)
    causes = Counter[str | None]()
    for support in supports:
        for column, count in zip(support.off_support_by, support.off_support, strict=True):
            causes[column] += count
    cause, off_support = causes.most_common(1)[0]
    named = f"For about {off_support:,} patients, one arm has nobody with such a value of {cause!r}. " * (
        off_support > 0
    )
    consequence = f"{named}Overlap is poor: their effect is extrapolated, not observed."
    if bounded:
        consequence = (
            f"One arm has nobody like about {causes.total():,} patients, who differ from the rest most in "
            f"{cause!r}. The data cannot show their effect, so the interval is widened to allow for any."
        )
    return _verdict(
        "overlap",
        stuck,
        stuck <= MOST_WITHOUT_CHOICE and off_support <= MOST_OFF_SUPPORT * rows and not bounded,
        f"About {never:,} patients are of a kind that is almost never treated, and {always:,} almost "
        f"always ({stuck:.1%} in all); weights are clipped for {capped:.1%}.",
        f"{consequence} {_REMEDY}",
    )


def _model_fit(sites: Sites) -> Diagnostic:
    """Fails if a model predicts worse than a constant.

    An uninformative model scores a little under 0 out of fold, the more so on few rows, so there is a margin.
    """
    found = [(site.rows, *site.checks.explained) for site in sites if site.checks.explained is not None]
    if not found:
        return _unevaluated("model_fit")
    rows, *shares = np.array(found).T
    treatment, outcome = total(rows * shares) / total(rows)
    return _verdict(
        "model_fit",
        outcome,
        min(treatment, outcome) > -0.05 - 3 / math.sqrt(total(rows)),
        f"On rows that they were not fitted to, the models explain {treatment:.1%} of the variance of "
        f"the treatment and {outcome:.1%} of the outcome's.",
        "One of them predicts worse than a constant would: look for miscoded columns.",
    )


def _bias(request: ScoreRequest, sites: Sites) -> Diagnostic:
    """Fails if the allowance for bias is large beside both the standard error and the effect."""
    effect = pooled([site.everyone for site in sites])
    if _is_bounded(request, sites):
        sentence = "The allowance for the models' bias is within that for poor overlap."
        return Diagnostic("model_bias", None, "not_evaluated", sentence)
    if _would_show(request, sites, _unobserved_by(request, sites).total()):
        sentence = "The allowance for the models' bias is within that for unobserved outcomes."
        return Diagnostic("model_bias", None, "not_evaluated", sentence)
    ratio, size = effect.allowance / effect.standard_error, abs(effect.estimate)
    slight = ratio <= 2 or effect.allowance <= 0.1 * size
    if not slight and FEWER_WARNINGS.applies(request.method):
        # It then fails only if twice the allowance would bring zero into the interval.
        slight = not 0 < size - reach(effect) < effect.allowance
    finding = (
        f"The interval allows {effect.allowance:.2g}, or {ratio:.2f} standard errors, for the models' bias."
    )
    if may_hide_bias(request, sites):
        finding += " The study is too small to find every interaction among confounders, so it may be more."
    return _verdict(
        "model_bias",
        ratio,
        slight,
        finding,
        "Model error, not chance, limits this estimate, and the allowance for it is itself an estimate.",
    )


def _loss(request: ScoreRequest, sites: Sites) -> Diagnostic:
    rows = np.sum([site.arm_rows for site in sites], axis=0)
    shares = np.minimum(np.sum([site.checks.unknown for site in sites], axis=0) / rows, 1.0)
    gap = abs(shares[1] - shares[0])
    # Rounding to the smallest cell adds noise of its own, which the second term covers.
    error = math.sqrt(total(shares * (1 - shares) / rows + 10 * len(sites) / (1.0 * rows * rows)))
    what = "Follow-up ends before the horizon" if request.times else "The outcome is missing"
    return _verdict(
        "differential_loss",
        gap,
        gap <= MOST_LOSS_GAP or gap <= _critical(1) * error,
        f"{what} for about {shares[1]:.1%} of treated and {shares[0]:.1%} of untreated patients.",
        "Loss differs by arm. Weighting corrects that only if the covariates explain who is lost.",
    )


def _follow_up(request: ScoreRequest, sites: Sites) -> Diagnostic:
    """Of those who had no event, the share seen to the horizon, in the arm where it is smaller."""
    reached, censored = np.sum([(site.checks.reached, site.checks.unknown) for site in sites], axis=0)
    if not (reached + censored).all():
        return _unevaluated("follow_up")
    shares, rows = reached / (reached + censored), np.sum([site.arm_rows for site in sites], axis=0)
    is_complete = (reached + censored < FEW_EVENT_FREE * rows) & UNOBSERVED.applies(request.method)
    share = float(np.min(shares))
    if share < LEAST_FOLLOWED and (is_complete | (shares >= LEAST_FOLLOWED)).all():
        finding = (
            f"Few reached the horizon, since over {1 - FEW_EVENT_FREE:.0%} of an arm had an event first."
        )
        return _verdict("follow_up", share, True, finding, "")
    return _verdict(
        "follow_up",
        share,
        share >= LEAST_FOLLOWED,
        f"In each arm, at least {share:.0%} of those with no event were followed to the horizon.",
        "The risk late in follow-up rests on very few patients. Choose an earlier horizon.",
    )


def _pooled_controls(request: ScoreRequest, sites: Sites) -> dict[str, Effect]:
    return {
        name: pooled(released)
        for name in request.question.negative_controls
        if (released := [effect for site in sites if (effect := site.controls[name]) is not None])
    }


def _controls(request: ScoreRequest, sites: Sites) -> Diagnostic:
    """Fails if a control's effect is material as well as significant, as in a huge study any trace is.

    Sites that lack no covariate are also judged by themselves, or the others' allowance could hide it.
    """
    effects, found = _pooled_controls(request, sites), dict[str, float]()
    if not effects:
        return _unevaluated("negative_controls")
    quantile = 1 - FALSE_ALARM / (2 * len(effects))
    complete = _pooled_controls(request, [site for site in sites if not (site.lack and site.lack.controls)])
    for name, effect in (*effects.items(), *complete.items()):
        if abs(effect.estimate) > max(reach(effect, quantile), MOST_CONTROL_RATIO * abs(effect.arms[0])):
            found.setdefault(name, effect.estimate)
    moved = [f"{name} ({estimate:+.2g})" for name, estimate in found.items()]
    return _verdict(
        "negative_controls",
        len(moved),
        not moved,
        f"The treatment seems to affect {len(moved)} of {len(effects)} negative controls.",
        f"It cannot affect {some_of(moved, _MOST_NAMED)}, so some confounding probably remains.",
    )


def _coding(request: ScoreRequest, count: int, where: str) -> Diagnostic:
    if not count:
        return Diagnostic(
            "coding", 0.0, "pass", "No column seems to be in other units or codes than the network's."
        )
    sentence = f"There are other units or codes than the network's in {where}. Check the mapping."
    if LACKING_COLUMNS.applies(request.method):
        return Diagnostic("coding", float(count), "fail", sentence)
    sentence = (
        f"There are no values, or other units or codes than the network's, in {where}. Check the mapping: "
        "a covariate with no values is not adjusted for."
    )
    return Diagnostic("coding", float(count), "fail", sentence)
