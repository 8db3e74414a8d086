"""Putting an estimate together. Everything here is a pure function of its arguments."""

from collections.abc import Mapping, Sequence
from functools import reduce

from msgspec import UNSET, structs
from threadpoolctl import threadpool_limits

from fedeffect.combining.estimate import lacking, omop
from fedeffect.combining.estimate.absence import whole_network
from fedeffect.combining.estimate.attrition import attrition, by_criterion
from fedeffect.combining.estimate.contributors import Contributors
from fedeffect.combining.estimate.correction import corrected
from fedeffect.combining.estimate.cut_outcomes import Cut
from fedeffect.combining.estimate.diagnostics import network_diagnostics
from fedeffect.combining.estimate.estimands import arms, estimands, everyone, survival
from fedeffect.combining.estimate.fine_profiles import refined
from fedeffect.combining.estimate.impossible import refuse_impossible
from fedeffect.combining.estimate.intervals import interval, spanning
from fedeffect.combining.estimate.mirrored import allowing_for_mirrors
from fedeffect.combining.estimate.modifier_curves import along_modifiers
from fedeffect.combining.estimate.omissions import omissions
from fedeffect.combining.estimate.profiles import Profiles, heterogeneity
from fedeffect.combining.estimate.rates import rates
from fedeffect.combining.estimate.same_patients import counting_once
from fedeffect.combining.estimate.sensitivity import calibrate, negative_controls, sensitivity
from fedeffect.combining.estimate.sites import site_entries
from fedeffect.combining.estimate.subgroups import contrasts, subgroups
from fedeffect.combining.estimate.table_one import table_one
from fedeffect.combining.estimate.tables import balance, overlap
from fedeffect.combining.estimate.types import Estimate, Interval, ModifierPoint
from fedeffect.combining.estimate.uneven_variance import with_measured_variance
from fedeffect.combining.estimate.unseen import PredictionError, unseen
from fedeffect.combining.estimate.warnings import warnings
from fedeffect.combining.estimate.weights import published, weights_of
from fedeffect.combining.estimate.withheld_subgroups import leaving_open
from fedeffect.combining.sums.decoding import read_summary
from fedeffect.combining.totals import assemble as from_totals
from fedeffect.combining.totals.predicting import predicted
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.message import Message, sha256
from fedeffect.messages.methods import METHOD
from fedeffect.messages.protocol import NonContributor
from fedeffect.messages.request import ScoreRequest, question_of
from fedeffect.study.model import StudyError
from fedeffect.study.spelling import unknown
from fedeffect.study.table import Table


def combine(
    request: Message,
    summaries: Mapping[str, Message],
    non_contributors: Sequence[NonContributor],
    opening: Message | None = None,
) -> Estimate:
    """The estimate from each contributing site's summary. The order of the sites does not matter.

    A site that lacks a confounder may be listed as not estimable though it sent a summary.
    """
    question = question_of(request)
    if question.is_pooled:
        estimate = from_totals.combine(
            request, summaries, totals_of(request, summaries, opening), non_contributors
        )
    else:
        estimate = _from_sites(request, summaries, non_contributors, opening)
    if question.is_omop:
        sources, cautions = omop.describe(question, summaries)
        unadjusted = [] if estimate.history else [omop.adjustment_warning(question)]
        cautions = [*unadjusted, *estimate.warnings, *cautions]
        labels = omop.labels(question, summaries)
        estimate = structs.replace(estimate, omop=sources, labels=labels, warnings=tuple(cautions))
    return structs.replace(estimate, opening=sha256(opening.encode()) if opening else UNSET)


def _from_sites(
    request: Message,
    summaries: Mapping[str, Message],
    non_contributors: Sequence[NonContributor],
    opening: Message | None,
) -> Estimate:
    listed = [*summaries, *(site.site for site in non_contributors)]
    if not summaries or len(set(listed)) < len(listed):
        raise ValueError("An estimate needs at least one summary, and each site listed once.")
    network, files, set_aside = _read(request, summaries, opening)
    non_contributors = [*non_contributors, *set_aside]
    refuse_impossible(network)
    headline, consensus = _headline(network)
    profiles, weights = Profiles.of(network, headline), weights_of(network)
    sites = site_entries(network, weights, files, non_contributors)
    checks = network_diagnostics(network)
    calibrated = calibrate(network, headline)
    failed = {check.name for check in checks if check.verdict == "fail"}
    spans = "negative_controls" in failed
    if spans and calibrated is not None:
        headline = spanning(headline, calibrated)
    whole, assumption = whole_network(network, headline, profiles, non_contributors)
    left_out = omissions(network)
    by_subgroup, others = subgroups(network), estimands(network, headline)
    cut = Cut.at_sites(network.request, network.sums)
    estimate = Estimate(
        method=METHOD,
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
        warnings=warnings(network, sites, checks, by_subgroup, left_out, calibrated if spans else None),
        diagnostics=tuple(checks),
        attrition=tuple(attrition(network.sums)),
        balance=tuple(balance(network.request, network.sums)),
        overlap=overlap(network.sums),
        subgroups=by_subgroup,
        contrasts=contrasts(network, profiles),
        modifiers=_curves(network, profiles),
        negative_controls=negative_controls(network),
        estimands=others,
        heterogeneity=heterogeneity(network, profiles),
        sensitivity=sensitivity(network, headline, others.risk_ratio, calibrated),
        survival=survival(network),
        sites=sites,
        transfer=published(network.names, weights),
        omissions=left_out,
        site_choice=network.request.question.sites,
        outcome_bounds=cut.bounds() if cut else None,
    )
    return _described(estimate, network)


def _curves(network: Contributors, profiles: Profiles | None) -> dict[str, tuple[ModifierPoint, ...]]:
    if profiles is None:
        return {}
    curves = along_modifiers(profiles)
    other = _profiles_otherwise(network)
    for name, points in along_modifiers(other).items() if other else ():
        without = {point.value: point.effect for point in points}
        curves[name] = tuple(
            ModifierPoint(point.value, spanning(point.effect, without.get(point.value, point.effect)))
            for point in curves[name]
        )
    return curves


def _profiles_otherwise(network: Contributors) -> Profiles | None:
    other = network.otherwise
    return Profiles.of(other, _headline(other)[0]) if other else None


def _described(estimate: Estimate, network: Contributors) -> Estimate:
    request, sums = network.request, network.sums
    criteria = by_criterion(request.question, estimate.attrition, [site.excluded for site in sums])
    return structs.replace(
        estimate, table_one=table_one(request, sums), criteria=criteria, rates=rates(network, estimate.arms)
    )


def predict(
    request: Message,
    summaries: Mapping[str, Message],
    profiles: Table,
    site: str | None = None,
    opening: Message | None = None,
) -> list[Interval | None]:
    """The effect for each row of modifiers, over all contributing patients or at one site."""
    return intervals_of(effects_or_causes(request, summaries, profiles, site, opening))


def effects_or_causes(
    request: Message,
    summaries: Mapping[str, Message],
    profiles: Table,
    site: str | None,
    opening: Message | None = None,
) -> list[Interval | str]:
    """As `predict`, but a row for which the study has no effect gets a sentence that says why."""
    if question_of(request).is_pooled:
        return predicted(request, summaries, totals_of(request, summaries, opening), profiles, site)
    try:
        psi = ScoreRequest.read(request).basis.evaluate(profiles)
    except ValueError as error:
        raise PredictionError(str(error)) from error
    network, *_ = _read(request, summaries, opening)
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
    withheld = leaving_open(network, psi)
    psi = withheld.psi
    codes, readings = network.request.basis.codes(profiles), []
    other = _profiles_otherwise(network) if place is None else None
    for each in [*function.readings(place), *filter(None, [other])]:
        with threadpool_limits(1):  # on a busy machine, BLAS's threads can wait for one another for minutes
            finer = refined(each, psi, codes, place)
        readings.append([fine or coarse for fine, coarse in zip(finer, each.at(psi, place), strict=True)])
    effects = [reduce(spanning, found) for found in zip(*readings, strict=True)]
    causes = unseen(network, profiles, psi, function.sums.gram)
    return [cause or withheld.answer(row, effects[row]) for row, cause in enumerate(causes)]


def intervals_of(answers: Sequence[Interval | str]) -> list[Interval | None]:
    return [None if isinstance(answer, str) else answer for answer in answers]


def _read(
    request: Message, summaries: Mapping[str, Message], opening: Message | None
) -> tuple[Contributors, dict[str, tuple[str, int]], list[NonContributor]]:
    """The network, each summary's hash and size, and the sites that are set aside.

    Summaries may load lazily, so each is taken once.
    """
    totals_of(request, summaries, opening)  # it refuses an opening that does not fit them
    asked, sums, files = ScoreRequest.read(request), {}, {}
    for name, summary in summaries.items():
        encoded = summary.encode()
        sums[name], files[name] = read_summary(asked, summary), (sha256(encoded), len(encoded))
    kept, reasons = lacking.screen(asked, sums)
    if not kept:
        raise StudyError(f"No site can contribute. {min(reasons)}: {reasons[min(reasons)]}")
    kept = corrected(asked, kept)
    kept = with_measured_variance(asked, kept)
    kept = counting_once(asked.encoding, kept)
    set_aside = [
        NonContributor(site=name, status="not_estimable", reason=reason, rows=sums[name].rows)
        for name, reason in reasons.items()
    ]
    network = Contributors.of(asked, kept)
    return allowing_for_mirrors(network), files, set_aside


def _headline(network: Contributors) -> tuple[Interval, Interval]:
    part = network.part(everyone)
    headline, consensus = network.headline(part, 0), network.consensus(part, 0)
    assert headline is not None and consensus is not None  # every summary covers some patients
    return headline, network.possible(consensus)
