"""Putting an estimate together from totals. Everything here is a pure function of its arguments."""

from collections.abc import Mapping, Sequence
from itertools import chain

from msgspec import UNSET, structs

from fedeffect.combining.estimate.intervals import spanning
from fedeffect.combining.estimate.types import Estimate, Heterogeneity, Omission
from fedeffect.combining.totals import diagnostics, history, outcomes, sites, survival, table
from fedeffect.combining.totals.attrition import attrition, exclusions
from fedeffect.combining.totals.coding import coding_check, miscoded_outcomes, odd_covariates
from fedeffect.combining.totals.contrasts import contrasts
from fedeffect.combining.totals.controls import Controls, sensitivity
from fedeffect.combining.totals.equal_hospitals import equal_hospitals
from fedeffect.combining.totals.limits import row_limit
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.profiles import Profiles
from fedeffect.combining.totals.tails import trimming
from fedeffect.combining.totals.untimed import timing_warnings
from fedeffect.combining.totals.warnings import lacking_check, warnings
from fedeffect.combining.totals.whole_network import whole_network
from fedeffect.designs.combine import combine_of
from fedeffect.exact.message import Message, sha256
from fedeffect.messages.methods import METHOD
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import NonContributor
from fedeffect.messages.sums import Total
from fedeffect.study.model import StudyError
from fedeffect.study.spelling import some_of


def combine(
    request: Message,
    summaries: Mapping[str, Message],
    totals: Sequence[Total],
    non_contributors: Sequence[NonContributor],
) -> Estimate:
    """A site whose batch stayed closed is listed as not estimable, though it sent a summary."""
    asked = PooledScore.read(request)
    question = asked.question
    if not summaries:
        reasons = some_of((f"{each.site}: {each.reason}" for each in non_contributors), 2)
        within = " patients within `trim`" * bool(question.trim)
        raise StudyError(f"No site can contribute{within}. {reasons}")
    network = Network.of(asked, summaries, totals)
    everyone = network.everyone
    main = network.plan.headline
    entries = sites.site_entries(network, [each for each in non_contributors if each.site not in summaries])
    arms = outcomes.arms(network, main)
    assert arms is not None
    odd = odd_covariates(network, network.sites)
    table_one = table.table_one(everyone, odd)

    controls = Controls.of(network)
    checks = [diagnostics.balance(everyone, table_one), *diagnostics.diagnostics(everyone)]
    checks += [diagnostics.deaths(everyone)] if question.measures else []
    flags = history.balance(everyone, asked.history, question) if asked.history else None
    checks += [history.diagnostic(flags, network.everyone.remedy)] if flags else []
    checks += combine_of(network).diagnostics()
    checks += [controls.diagnostic()] * bool(question.negative_controls)
    checks.append(coding_check(network, network.sites))
    checks += lacking_check(network)
    risk_ratio = outcomes.risk_ratio(network, main)
    headline = network.stated(network.headline)
    calibrated = controls.calibrated(risk_ratio)
    has_bias = any(check.name == "negative_controls" and check.verdict == "fail" for check in checks)
    spanned = calibrated if has_bias else None
    if spanned is not None:
        headline = spanning(headline, spanned)

    estimands = outcomes.estimands(network, headline, equal_hospitals(network))
    robustness = structs.replace(
        sensitivity(network, headline, risk_ratio, calibrated),
        calibrated_risk_ratio=controls.calibrated_risk_ratio(main),
        calibrated_hazard_ratio=controls.calibrated_hazard_ratio(main),
    )
    profiles = Profiles.of(network)
    curves = {name: profiles.curve(name) for name in question.modifiers} if profiles else {}
    for_everyone, assumption = whole_network(network, headline, entries, chain(*curves.values()))
    omissions = (*_omissions(network), *(profiles.omissions() if profiles else ()))
    scale = asked.encoding.outcome.scale
    spread = network.agreement.spread
    statistic, degrees, p_value = profiles.variation() if profiles else (None, 0, None)
    cut = everyone.cut(0)
    trimmed = trimming(everyone)
    secondary = outcomes.secondary_outcomes(network)
    return Estimate(
        method=METHOD,
        round=sha256(request.encode()),
        features=asked.header.features,
        outcome_type=question.outcome_type,
        estimand=question.resolved_estimand,
        rows=arms.treated.rows + arms.control.rows,
        effect=headline,
        face_value=network.face_value.difference(),
        consensus=network.stated(network.consensus),
        standard_error=network.face_value.standard_error * scale,
        bias_allowance=network.face_value.allowance * scale,
        whole_network=for_everyone,
        whole_network_assumes=assumption,
        arms=arms,
        warnings=(
            *warnings(network, entries, checks, omissions, spanned),
            *miscoded_outcomes(network),
            *controls.warnings(),
            *timing_warnings(network),
            *(each.sentence for each in trimmed),
        ),
        trimming=trimmed or UNSET,
        diagnostics=tuple(checks),
        attrition=attrition(everyone),
        criteria=exclusions(question, everyone),
        balance=table.balance(table_one),
        history=flags or UNSET,
        overlap=table.overlap(everyone),
        table_one=table_one,
        subgroups=outcomes.subgroups(network),
        contrasts=contrasts(network),
        modifiers=curves,
        negative_controls=controls.effects(),
        calibration=controls.calibration() if question.negative_controls else UNSET,
        secondary_outcomes={name: controls.with_calibrated(name, each) for name, each in secondary.items()}
        or UNSET,
        estimands=estimands,
        heterogeneity=Heterogeneity(statistic, degrees, p_value, spread and spread * scale),
        sensitivity=robustness,
        survival=survival.survival(network, headline),
        rates=survival.rates(network, arms),
        sites=entries,
        transfer=sites.transfer(network),
        omissions=(*omissions, *(Omission(f"table_one.{name}", tuple(odd[name])) for name in odd)),
        site_choice=question.sites,
        outcome_bounds=cut.bounds() if cut else None,
        rows_per_patient=row_limit(question, network.plan),
    )


def _omissions(network: Network) -> tuple[Omission, ...]:
    measures = outcomes.measures_by_part(network)
    found = (Omission(part, outcomes.omitted(network, measure)) for part, measure in measures.items())
    return tuple(omission for omission in found if omission.sites)
