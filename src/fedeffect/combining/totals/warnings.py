"""The sentences that a reader must see beside the headline."""

from collections.abc import Iterator, Mapping, Sequence

from fedeffect.combining.estimate import warnings as shared
from fedeffect.combining.estimate.types import Diagnostic, Interval, Omission, Site
from fedeffect.combining.estimate.warnings import names_of
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.table import unassigned
from fedeffect.exact.maths import total
from fedeffect.study.outcomes import continuous_outcomes
from fedeffect.study.spelling import some_of

_MOST_NAMED = 8
_MUCH = 0.2  # of the rows: too many for a part to leave out unremarked


def warnings(
    network: Network,
    sites: Sequence[Site],
    checks: Sequence[Diagnostic],
    omissions: Sequence[Omission],
    spanned: Interval | None,
) -> Iterator[str]:
    """`spanned` is the calibrated effect, if the headline's interval was widened to hold it."""
    yield from shared.chosen(network.request.question)
    yield from shared.missing(round(float(total(network.everyone.rows))), sites)
    yield from _unassigned(network)
    yield from _cut(network)
    yield from _trimmed(network)
    yield from _disagreement(network, sites)
    yield from _lacking(network)
    yield from (check.sentence for check in checks if check.verdict == "fail")
    yield from shared.calibration(spanned)
    yield from shared.failed_at_sites(sites, checks, lambda where: _holds_much(network, where))
    yield from _partial(network, omissions)


def _holds_much(network: Network, sites: Sequence[str]) -> bool:
    return sum(map(network.rows_of, sites)) > _MUCH * sum(map(network.rows_of, network.sites))


def _unassigned(network: Network) -> Iterator[str]:
    agreement = network.agreement
    share = unassigned(network.everyone)
    own = zip(agreement.names, agreement.own, strict=True)
    sites = [site for site, reading in own if unassigned(reading) > _MUCH]
    if sites or share > _MUCH:
        where = f", and for over a fifth at {names_of(sites)}" if sites else ""
        yield f"The treatment is blank for {share:.1%} of the cohort{where}. No figure speaks for them."


def _trimmed(network: Network) -> Iterator[str]:
    share = network.everyone.trimmed
    if share > _MUCH / 2 and (network.plan.is_survival or len(network.plan.outcomes) > 1):
        yield (
            "Hazard ratios, secondary outcomes and negative controls rest on the weights alone. They leave "
            f"out up to {share:.0%} of the population, among patients who are very likely to be in one arm."
        )


def _cut(network: Network) -> Iterator[str]:
    for place, name in enumerate(continuous_outcomes(network.request.question)):
        if cut := network.everyone.cut(place):
            yield from cut.warnings(name, is_main=place == 0)


def _disagreement(network: Network, sites: Sequence[Site]) -> Iterator[str]:
    families = len({site.family for site in sites if site.family is not None})
    if discordant := network.standing("discordant"):
        yield shared.DISCORDANT.format(names_of(discordant))
    elif families > 1 and not network.agreement.has_majority:
        yield shared.FAMILIES.format(families)
    if apart := network.standing("apart"):
        yield (
            f"Unlike the other sites, for like patients: {names_of(apart)}. The data cannot tell bias from a "
            "true difference, so every interval spans the estimates with that site and without it."
        )


def _lacking(network: Network) -> Iterator[str]:
    covariates = network.request.question.covariates

    def described(gaps: Mapping[str, Sequence[int]]) -> str:
        places = sorted({at for gap in gaps.values() for at in gap})
        return f"{some_of((repr(covariates[at]) for at in places), _MOST_NAMED)} at {names_of(sorted(gaps))}"

    if unmeasured := {
        site: gap for site, gap in network.agreement.unmeasured.items() if site in network.sites
    }:
        yield (
            f"The dictionary says that nobody measures {described(unmeasured)}. What is never measured "
            "guides no treatment, so no interval allows for its lack."
        )
    if not network.lacking:
        return
    unseen = network.agreement.unseen
    if network.measuring is None:
        meaning = "Too few sites have all the covariates, so the bias that this may leave is not allowed for."
    elif unseen:
        meaning = "The estimate may be confounded there, so every interval allows for the effect at the rest."
    elif network.measuring.may_confound:
        meaning = (
            "Every interval allows for the effect at the sites that have all the covariates. If a site never "
            "measures a column, saying so in the dictionary narrows them."
        )
    else:
        meaning = (
            "The arms are alike in that elsewhere, so an interval is widened only if the other sites clearly "
            "differ."
        )
    if unseen:
        listed = (f"{site!r} ({', '.join(unseen[site])})" for site in network.lacking)
        yield f"Some sites cannot see all that others adjust for: {some_of(listed, _MOST_NAMED)}. {meaning}"
        return
    gaps = {site: network.agreement.gaps[site] for site in network.lacking}
    yield f"There are next to no values of {described(gaps)}. {meaning}"


def _partial(network: Network, omissions: Sequence[Omission]) -> Iterator[str]:
    """Parts that leave out the same sites share one sentence."""
    parts: dict[tuple[str, ...], list[str]] = {}
    for omission in omissions:
        if _holds_much(network, omission.sites):
            parts.setdefault(omission.sites, []).append(omission.part)
    for sites, names in parts.items():
        listed = some_of(names, _MOST_NAMED)
        if len(sites) == len(network.sites):
            yield f"These parts of the result have too few patients, in or out, to estimate: {listed}."
        else:
            yield (
                f"These parts of the result leave out {names_of(sites)}, which lack the column or have too "
                f"few such patients: {listed}."
            )
