"""The sentences that a reader must see beside the headline."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from statistics import median_low

from msgspec import UNSET

from fedeffect.combining.estimate.types import Diagnostic, Interval, Omission, Site
from fedeffect.combining.totals.attrition import unassigned
from fedeffect.combining.totals.limits import bounds_warnings, row_warnings
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.outcomes import measures_by_part
from fedeffect.designs.combine import combine_of
from fedeffect.exact.maths import Z_95, total
from fedeffect.study.model import Question
from fedeffect.study.other_outcomes import other_outcomes
from fedeffect.study.outcomes import continuous_outcomes
from fedeffect.study.spelling import some_of

_MOST_NAMED = 8
_MUCH = 0.2  # of the patients: too many for a part to leave out unremarked
DISCORDANT = (
    "Discordant with the other sites, for like patients: {}. The headline replaces each by what the others "
    "imply for its patients, and its interval also spans face_value, which takes every site as it reports. "
    "The data cannot tell bias from a true difference."
)
FAMILIES = (
    "The sites form {} families with different effects for like patients. Nobody is replaced, and the "
    "headline averages over them: read each site's own effect."
)
MORE_NOISE = "Since recent studies come near to singling out a patient, the privacy noise was raised for"
_MOST_SITES = 12
_MISSING = {"absent": "absent", "declined": "declined", "not_estimable": "not estimable"}


def warnings(
    network: Network,
    sites: Sequence[Site],
    checks: Sequence[Diagnostic],
    omissions: Sequence[Omission],
    spanned: Interval | None,
) -> Iterator[str]:
    """`spanned` is the calibrated effect, if the headline's interval was widened to hold it."""
    yield from chosen(network.request.question)
    yield from missing(round(float(total(network.everyone.eligible))), sites)
    yield from _more_noise(network)
    yield from _unassigned(network)
    yield from _cut(network)
    yield from _trimmed(network)
    yield from _never_recorded(network)
    yield from _excluded_overlap(network)
    yield from _disagreement(network, sites)
    yield from _lacking(network)
    yield from _by_subgroups(network)
    yield from (check.sentence for check in checks if check.verdict == "fail")
    yield from calibration(spanned)
    yield from failed_at_sites(sites, checks, lambda where: _holds_much(network, where))
    explained = {}
    for part, where, reason in combine_of(network).omissions():
        explained[part] = where
        at_sites = "has no effect" if len(where) == len(network.sites) else f"leaves out {names_of(where)}"
        yield f"{part} {at_sites}: {reason}."
    for part, measure in measures_by_part(network).items():
        if measure.outcome in network.agreement.miscodings.withheld:
            explained[part] = tuple(network.sites)
    yield from _partial(network, [each for each in omissions if each.sites != explained.get(each.part)])


def _more_noise(network: Network) -> Iterator[str]:
    if sites := [site for site in network.sites if network.summaries[site].arrays["more_noise"].max() > 1]:
        yield f"{MORE_NOISE} {names_of(sites)}. The intervals allow for it, but counts are less exact."


def _holds_much(network: Network, sites: Sequence[str]) -> bool:
    return network.share_of(sites) > _MUCH


def _unassigned(network: Network) -> Iterator[str]:
    agreement = network.agreement
    share = unassigned(network.everyone)
    own = zip(agreement.names, agreement.own, strict=True)
    sites = [site for site, reading in own if unassigned(reading) > _MUCH]
    if (
        share and sites
    ) or share > _MUCH:  # a small site's own count may be all noise, unless the total has it
        where = f", and for over a fifth at {names_of(sites)}" if sites else ""
        yield f"The treatment is blank for {share:.1%} of the cohort{where}. No figure speaks for them."


def _trimmed(network: Network) -> Iterator[str]:
    share = network.everyone.trimmed
    if share > _MUCH / 2 and network.plan.is_survival:
        yield (
            "Hazard ratios and rate ratios rest on the weights alone. They leave "
            f"out up to {share:.0%} of the population, among patients who are very likely to be in one arm."
        )


def _never_recorded(network: Network) -> Iterator[str]:
    """The main outcome has a check for it."""
    others = enumerate(other_outcomes(network.request.question), 1)
    if names := [other.text for at, other in others if network.everyone.never_recorded_of(at).any()]:
        yield (
            f"For some kind of patient, an arm never records {names_of(names)}. Its interval allows for any "
            "effect in such patients."
        )


def _excluded_overlap(network: Network) -> Iterator[str]:
    """The check `overlap` is of the main outcome's patients."""
    always, never = network.everyone.excluded_off_support.tolist()
    barred = {"ate": always + never, "att": always, "overlap": 0.0}
    if rows := round(barred[network.plan.headline.population_plan.estimand]):
        yield (
            f"Overlap fails for about {rows:,} patients who had the main outcome before: one arm seems "
            "to have nobody like them. The other outcomes count them, so their intervals allow for any "
            "effect in them. Leave them out in `cohort`, or set `trim`."
        )


def _by_subgroups(network: Network) -> Iterator[str]:
    others = zip(
        other_outcomes(network.request.question),
        network.plan.measures()[len(network.plan.populations) :],
        strict=True,
    )
    if names := [other.text for other, its in others if network.everyone.by_other_subgroups(its)]:
        yield (
            f"Adjusting for the subgroups too would move the effect on {names_of(names)}, whose interval "
            "allows for that. If their columns are recorded before treatment, add them to `covariates`."
        )
    if move := network.everyone.by_subgroups * network.request.encoding.outcome.scale:
        yield (
            f"Adjusting for the subgroups too would move the effect by {move:+.2g}, and its interval "
            "allows for that. If their columns are recorded before treatment, add them to `covariates`. "
            "If one is recorded later, drop its subgroup."
        )


def _cut(network: Network) -> Iterator[str]:
    for place, name in enumerate(continuous_outcomes(network.request.question)):
        if cut := network.everyone.cut(place):
            seen = [*cut.warnings(name, is_main=place == 0)]
            yield from seen or bounds_warnings(name, cut.bounds(), is_main=place == 0)
    yield from row_warnings(network.request.question, network.plan)


def _disagreement(network: Network, sites: Sequence[Site]) -> Iterator[str]:
    families = len({site.family for site in sites if site.family is not None})
    if discordant := network.standing("discordant"):
        yield DISCORDANT.format(names_of(discordant))
    elif families > 1 and not network.agreement.has_majority:
        yield FAMILIES.format(families)
    elif spread := _wide_spread(network):
        yield (
            f"For like patients, the sites' effects differ with a standard deviation of about {spread:.2g}, "
            "which is more than the effect itself. Read each site's own effect."
        )
    if apart := network.standing("outlying"):
        yield (
            f"{names_of(apart)} {'lies' if len(apart) == 1 else 'lie'} clearly apart from the rest of the "
            "network, for like patients. The data cannot tell a miscoding from a true difference, so every "
            "interval spans the estimates with such a site and without it."
        )
    for group in network.agreement.copies:
        yield (
            f"{names_of(group)} seem to hold the same patients. Intervals count those patients once, but "
            "counts and means do not. Leave all but one of these sites out of the study."
        )


def _wide_spread(network: Network) -> float | None:
    """That between sites, if it is over both the effect and twice a usual site's standard error."""
    if (spread := network.agreement.spread) is None:
        return None
    error = median_low(level.standard_error for level in network.agreement.levels)
    is_wide = spread > max(abs(network.face_value.estimate), 2 * error)
    return spread * network.face_value.scaling.scale if is_wide else None


def _lacking(network: Network) -> Iterator[str]:
    missing = network.agreement.missing
    if unmeasured := _described(network, missing.unmeasured):
        yield (
            f"The dictionary says that nobody measures {unmeasured}. What is never measured guides no "
            "treatment, so no interval allows for its lack."
        )
    error = network.face_value.standard_error * network.face_value.scaling.scale
    for check in lacking_check(network):
        if missing.unseen or (check.value or 0.0) > error / 2:
            yield check.sentence
    if parts := _biased_by_lack(network):
        yield (
            f"{_lacked(network)} That may bias {some_of(parts, _MOST_NAMED)} more than chance does. Rely on "
            "the intervals, which allow for it as far as the other sites can show it."
        )


def _biased_by_lack(network: Network) -> list[str]:
    """The subgroups and further outcomes whose allowance for it is more than that for chance."""
    if network.lacking is None:
        return []
    return [
        part
        for part, measure in measures_by_part(network).items()
        if (effect := network.everyone.totals.means(measure))
        and network.lacking.of_measure(measure).allowances.max() > Z_95 * effect.standard_error()
    ]


def _lacked(network: Network) -> str:
    missing = network.agreement.missing
    if not missing.unseen:
        return f"There are few or no values of {_described(network, missing.covariates)}."
    listed = (
        f"{site!r} ({', '.join(missing.unseen[site])})" for site in network.sites if site in missing.unseen
    )
    return f"Some sites cannot see all that others adjust for: {some_of(listed, _MOST_NAMED)}."


def lacking_check(network: Network) -> list[Diagnostic]:
    """It never fails, since the interval allows for what it reports."""
    if network.lacking is None:
        return []
    missing = network.agreement.missing
    weighed = network.lacking.of_measure(network.plan.headline)
    scale = network.face_value.scaling.scale
    allowance = float(weighed.allowances.max()) * scale
    sentence = (
        f"{_lacked(network)} By what the other sites show, the estimate is moved by "
        f"{weighed.correction * scale + 0.0:.2g}, and the interval allows for a bias of {allowance:.2g}."
    )
    if not missing.unseen:
        sentence += " If a site never measures a column, saying so in the dictionary removes that."
    return [Diagnostic("lacking_columns", allowance, "pass", sentence)]


def _described(network: Network, gaps: Mapping[str, Sequence[int]]) -> str:
    sites = [site for site in network.sites if site in gaps]
    covariates = network.request.question.covariates
    names = (repr(covariates[at]) for at in sorted({at for site in sites for at in gaps[site]}))
    return f"{some_of(names, _MOST_NAMED)} at {names_of(sites)}" if sites else ""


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
                f"These parts of the result leave out {names_of(sites)}, which lack the column or could not "
                f"release it: {listed}."
            )


def chosen(question: Question) -> Iterator[str]:
    if (choice := question.sites) is not UNSET:
        what = f"use only {names_of(choice.only)}" if choice.only else f"leave out {names_of(choice.exclude)}"
        yield f"The study chose to {what}. No figure, share or range here speaks for the sites left out."


def missing(rows: int, sites: Sequence[Site]) -> Iterator[str]:
    groups = {word: [s.site for s in sites if s.status == status] for status, word in _MISSING.items()}
    count = sum(map(len, groups.values()))
    if count:
        listed = "; ".join(f"{word}: {names_of(names)}" for word, names in groups.items() if names)
        finding = f"{count} of {len(sites)} sites did not contribute ({listed})."
        left_out = sum(site.expected_rows or 0 for site in sites)
        if not left_out:
            yield f"{finding} The effect is for the other sites' patients only."
            return
        percent = 100 * rows / (rows + left_out)
        share = "over 99.99%" if percent > 99.99 else f"{percent:.4g}%"
        yield (
            f"{finding} The effect is for the other sites' patients, {share} of all; whole_network allows "
            "for the rest."
        )


def calibration(spanned: Interval | None) -> Iterator[str]:
    if spanned is not None:
        yield (
            f"With a bias like the negative controls', the effect is {spanned.estimate:.3g} "
            f"({spanned.low:.3g} to {spanned.high:.3g}). The headline's interval spans that too."
        )


def failed_at_sites(
    sites: Sequence[Site], checks: Sequence[Diagnostic], hold_much: Callable[[Sequence[str]], bool]
) -> Iterator[str]:
    """Names the sites at which each check failed.

    Among many sites, some small one fails some check in nearly every study. So a check must
    also fail for the network, or at sites with many of the patients.
    """
    overall = {check.name for check in checks if check.verdict == "fail"}
    failed: dict[str, list[str]] = {}
    for site in sites:
        for check in site.diagnostics:
            if check.verdict == "fail":
                failed.setdefault(check.name, []).append(site.site)
    for name, where in sorted(failed.items()):
        if name in overall or (name != "model_bias" and hold_much(where)):
            yield f"The {name.replace('_', ' ')} check failed at {names_of(where)}."


def names_of(names: Sequence[str]) -> str:
    return some_of((f"'{name}'" for name in names), _MOST_SITES)
