"""Putting an estimate together. Everything here is a pure function of its arguments."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import reduce

from msgspec import UNSET, structs
from threadpoolctl import threadpool_limits

from ...combining.estimate import lacking
from ...combining.estimate.absence import whole_network
from ...combining.estimate.attrition import attrition, by_criterion
from ...combining.estimate.contributors import Contributors
from ...combining.estimate.correction import corrected
from ...combining.estimate.diagnostics import network_diagnostics
from ...combining.estimate.estimands import arms, estimands, everyone, survival
from ...combining.estimate.fine_profiles import refined
from ...combining.estimate.impossible import refuse_impossible
from ...combining.estimate.intervals import interval, spanning
from ...combining.estimate.mirrored import allowing_for_mirrors
from ...combining.estimate.modifier_curves import along_modifiers
from ...combining.estimate.omissions import omissions
from ...combining.estimate.outvoted import outvoted
from ...combining.estimate.profiles import Profiles, heterogeneity
from ...combining.estimate.rates import rates
from ...combining.estimate.sensitivity import calibrate, negative_controls, sensitivity
from ...combining.estimate.sites import site_entries
from ...combining.estimate.subgroups import contrasts, subgroups
from ...combining.estimate.table_one import table_one
from ...combining.estimate.tables import balance, overlap
from ...combining.estimate.types import Estimate, Interval
from ...combining.estimate.uneven_variance import with_measured_variance
from ...combining.estimate.unseen import unseen
from ...combining.estimate.warnings import warnings
from ...combining.estimate.weights import published, weights_of
from ...combining.sums.decoding import read_summary
from ...exact.message import Message, sha256
from ...messages.methods import (
    DESCRIPTIONS,
    LACKING_COLUMNS,
    MEASURED_VARIANCE,
    MIRRORS,
    OMISSIONS,
    POSSIBLE_FIGURES,
    SIGNED_BIAS,
    SPANS_CALIBRATED,
    UNSEEN_PROFILES,
)
from ...messages.protocol import NonContributor
from ...messages.request import ScoreRequest
from ...study.model import StudyError
from ...study.spelling import unknown
from ...study.table import Table


class PredictionError(ValueError):
    """The profiles or the site do not fit the study."""


def combine(
    request: Message,
    summaries: Mapping[str, Message],
    non_contributors: Sequence[NonContributor],
    method: int | None = None,
) -> Estimate:
    """The estimate from each contributing site's summary. The order of the sites does not matter.

    A site that lacks a confounder, or is `outvoted`, may be listed as not estimable though it sent a summary.
    To repeat a published estimate, give its `method`: a coordinator of an older release may have made it.
    """
    listed = [*summaries, *(site.site for site in non_contributors)]
    if not summaries or len(set(listed)) < len(listed):
        raise ValueError("An estimate needs at least one summary, and each site listed once.")
    network, files, set_aside = _read(request, summaries, method)
    non_contributors = [*non_contributors, *set_aside]
    if POSSIBLE_FIGURES.applies(network.request.method):
        refuse_impossible(network)
    headline, consensus = _headline(network)
    profiles, weights = Profiles.of(network, headline), weights_of(network)
    sites = site_entries(network, weights, files, non_contributors)
    checks = network_diagnostics(network.request, dict(zip(network.names, network.sums, strict=True)))
    calibrated = calibrate(network, headline)
    failed = {check.name for check in checks if check.verdict == "fail"}
    spans = SPANS_CALIBRATED.applies(network.request.method) and "negative_controls" in failed
    if spans and calibrated is not None:
        headline = spanning(headline, calibrated)
    whole, assumption = whole_network(network, headline, profiles, non_contributors)
    left_out = omissions(network) if OMISSIONS.applies(network.request.method) else UNSET
    by_subgroup, others = subgroups(network), estimands(network, headline)
    estimate = Estimate(
        method=network.request.method,
        round=sha256(request.encode()),
        features=network.request.features,
        outcome_type=network.request.question.outcome_type,
        rows=sum(site.rows for site in network.sums),
        effect=headline,
        face_value=network.possible(interval(network.everyone)),
        consensus=consensus,
        standard_error=network.everyone.standard_error,
        bias_allowance=network.everyone.allowance,
        whole_network=whole,
        whole_network_assumes=assumption,
        arms=arms(network),
        warnings=warnings(network, sites, checks, by_subgroup, left_out or (), calibrated if spans else None),
        diagnostics=tuple(checks),
        attrition=tuple(attrition(network.sums)),
        balance=tuple(balance(network.request, network.sums)),
        overlap=overlap(network.sums),
        subgroups=by_subgroup,
        contrasts=contrasts(network, profiles),
        modifiers={} if profiles is None else along_modifiers(profiles),
        negative_controls=negative_controls(network),
        estimands=others,
        heterogeneity=heterogeneity(network, profiles),
        sensitivity=sensitivity(network, headline, others.risk_ratio, calibrated),
        survival=survival(network),
        sites=sites,
        transfer=published(network.names, weights),
        omissions=left_out,
        site_choice=network.request.question.sites,
    )
    return _described(estimate, network) if DESCRIPTIONS.applies(network.request.method) else estimate


def _described(estimate: Estimate, network: Contributors) -> Estimate:
    request, sums = network.request, network.sums
    criteria = by_criterion(request.question, estimate.attrition, [site.excluded for site in sums])
    return structs.replace(
        estimate, table_one=table_one(request, sums), criteria=criteria, rates=rates(network, estimate.arms)
    )


def effects_or_causes(
    request: Message, summaries: Mapping[str, Message], profiles: Table, site: str | None, method: int | None
) -> list[Interval | str]:
    """As `predict`, but a row for which the study has no effect gets a sentence that says why."""
    try:
        psi = ScoreRequest.read(request).basis.evaluate(profiles)
    except ValueError as error:
        raise PredictionError(str(error)) from error
    network, *_ = _read(request, summaries, method)
    if site is not None and site not in network.names:
        raise PredictionError(unknown("contributing site", site, network.names))
    function = Profiles.of(network, _headline(network)[0])
    if function is None:
        odd = [name for each in network.sums for name in each.off_scale]
        why = f"Column {odd[0]!r} is not on one scale at enough sites" if odd else "No site was large enough"
        return [f"{why} to say how the effect varies with the modifiers."] * len(psi)
    place = None if site is None else network.names.index(site)
    if place is not None and (off_scale := network.sums[place].off_scale):
        return [f"Column {off_scale[0]!r} is not on the network's scale at this site."] * len(psi)
    codes, readings = network.request.basis.codes(profiles), []
    for each in function.readings(place):
        with threadpool_limits(1):  # on a busy machine, BLAS's threads can wait for one another for minutes
            finer = refined(each, psi, codes, place)
        readings.append([fine or coarse for fine, coarse in zip(finer, each.at(psi, place), strict=True)])
    effects = [reduce(spanning, found) for found in zip(*readings, strict=True)]
    if not UNSEEN_PROFILES.applies(network.request.method):
        return [*effects]
    causes = unseen(network, profiles, psi, function.sums.gram)
    return [cause or effect for cause, effect in zip(causes, effects, strict=True)]


def _read(
    request: Message, summaries: Mapping[str, Message], method: int | None
) -> tuple[Contributors, dict[str, tuple[str, int]], list[NonContributor]]:
    """The network, each summary's hash and size, and the sites that are set aside.

    Summaries may load lazily, so each is taken once.
    """
    asked, sums, files = ScoreRequest.read(request), {}, {}
    if method is not None:
        if not 1 <= method <= asked.method:
            raise ValueError(f"The request allows no method but 1 to {asked.method}, so not method {method}.")
        asked = replace(asked, method=method)
    for name, summary in summaries.items():
        encoded = summary.encode()
        sums[name], files[name] = read_summary(asked, summary), (sha256(encoded), len(encoded))
    kept, reasons = lacking.screen(asked, sums) if LACKING_COLUMNS.applies(asked.method) else (sums, {})
    if MIRRORS.applies(asked.method) and (beaten := outvoted(asked, {name: sums[name] for name in kept})):
        kept, lacks = lacking.screen(asked, {name: sums[name] for name in kept if name not in beaten})
        reasons |= beaten | lacks
    if not kept:
        raise StudyError(f"No site can contribute. {min(reasons)}: {reasons[min(reasons)]}")
    if SIGNED_BIAS.applies(asked.method):
        kept = corrected(asked, kept)
    if MEASURED_VARIANCE.applies(asked.method):
        kept = with_measured_variance(asked, kept)
    set_aside = [
        NonContributor(site=name, status="not_estimable", reason=reason, rows=sums[name].rows)
        for name, reason in reasons.items()
    ]
    network = Contributors.of(asked, kept)
    return allowing_for_mirrors(network) if MIRRORS.applies(asked.method) else network, files, set_aside


def _headline(network: Contributors) -> tuple[Interval, Interval]:
    part = network.part(everyone)
    headline, consensus = network.headline(part, 0), network.consensus(part, 0)
    assert headline is not None and consensus is not None  # every summary covers some patients
    return headline, network.possible(consensus)
