"""The sentences that a reader must see beside the headline."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial

import numpy as np
from msgspec import UNSET

from fedeffect.combining.estimate.attrition import unassigned
from fedeffect.combining.estimate.contributors import Contributors
from fedeffect.combining.estimate.cut_outcomes import Cut
from fedeffect.combining.estimate.diagnostics import can_show_bias, pooled_controls
from fedeffect.combining.estimate.omissions import holds_much
from fedeffect.combining.estimate.types import Diagnostic, Interval, Omission, Site, Subgroup
from fedeffect.combining.estimate.unadjusted_flags import unadjusted_allowance
from fedeffect.combining.transfer.evidence import median
from fedeffect.study.model import Question
from fedeffect.study.spelling import some_of

DISCORDANT = (
    "Discordant with the other sites, for like patients: {}. The headline replaces each by what the others "
    "imply for its patients, and its interval also spans face_value, which takes every site as it reports. "
    "The data cannot tell bias from a true difference."
)
FAMILIES = (
    "The sites form {} families with different effects for like patients. Nobody is replaced, and the "
    "headline averages over them: read each site's own effect."
)

_MOST_NAMED = 12
_ASKED_FOR = ("modifiers.", "negative_controls.", "survival.")
_MISSING = {"absent": "absent", "declined": "declined", "not_estimable": "not estimable"}


def warnings(
    network: Contributors,
    sites: Sequence[Site],
    checks: Sequence[Diagnostic],
    subgroups: Mapping[str, Subgroup],
    omissions: Sequence[Omission],
    spanned: Interval | None,
) -> tuple[str, ...]:
    """The warnings. `spanned` is the calibrated effect, if the headline's interval was widened to hold it."""
    cut = Cut.at_sites(network.request, network.sums)
    return (
        *chosen(network.request.question),
        *missing(network.everyone.rows, sites),
        *_unassigned(network),
        *_same_patients(network),
        *(cut.warnings(network.request.question.outcome) if cut else ()),
        *_disagreement(network, sites),
        *_apart(network),
        *_mirrored(network),
        *(check.sentence for check in checks if check.verdict == "fail"),
        *_rare_flags(network),
        *_empty_controls(network),
        *calibration(spanned),
        *failed_at_sites(sites, checks, partial(holds_much, network)),
        *_withheld(network, subgroups),
        *_partial(network, omissions),
    )


def chosen(question: Question) -> Iterator[str]:
    if (choice := question.sites) is not UNSET:
        what = f"use only {names_of(choice.only)}" if choice.only else f"leave out {names_of(choice.exclude)}"
        yield f"The study chose to {what}. No figure, share or range here speaks for the sites left out."


def missing(rows: int, sites: Sequence[Site]) -> Iterator[str]:
    groups = {word: [s.site for s in sites if s.status == status] for status, word in _MISSING.items()}
    count = sum(map(len, groups.values()))
    if count:
        share = rows / (rows + sum(site.expected_rows or 0 for site in sites))
        listed = "; ".join(f"{word}: {names_of(names)}" for word, names in groups.items() if names)
        yield (
            f"{count} of {len(sites)} sites did not contribute ({listed}). The effect is for the other "
            f"sites' patients, {100 * share:.4g}% of all; whole_network allows for the rest."
        )


def _unassigned(network: Contributors) -> Iterator[str]:
    """Warns of sites at which over a fifth of the cohort has no recorded treatment."""
    sites = network.without(lambda site: 4 * unassigned(site) <= site.rows)
    if sites:
        lost = sum(map(unassigned, network.sums))
        share = lost / (lost + network.everyone.rows)
        yield (
            f"The treatment is blank for over a fifth of the cohort at {names_of(sites)}. No figure or "
            f"range here speaks for such patients, who are {100 * share:.3g}% of the contributing sites'."
        )


def _same_patients(network: Contributors) -> Iterator[str]:
    for names in sorted({site.same_patients for site in network.sums if site.same_patients}):
        yield (
            f"These sites seem to hold the very same patients: {names_of(names)}. Intervals count them "
            "once, but the rows and the estimate's weights count them at each site. Leave out all but one."
        )


def _disagreement(network: Contributors, sites: Sequence[Site]) -> Iterator[str]:
    discordant = [site.site for site in sites if site.status == "discordant"]
    families = len({site.family for site in sites if site.family is not None})
    if discordant:
        yield DISCORDANT.format(names_of(discordant))
    elif families > 1 and not network.discordance.has_majority:
        yield FAMILIES.format(families)
    elif unlike := network.named(network.discordance.unlike & ~network.apart):
        yield (
            f"Unlike the other sites, for like patients: {names_of(unlike)}. The sites that agree are too "
            "few, or hold too few patients, to overrule that, so the headline takes every site at face value."
        )
    elif _vary_widely(network) and not network.apart.any():
        yield (
            f"For like patients, the sites' effects differ with a standard deviation of about "
            f"{network.borrowing.spread:.2g}, which is more than the effect itself. "
            "Read each site's own effect."
        )


def _apart(network: Contributors) -> Iterator[str]:
    off_scale = np.array([bool(site.off_scale) for site in network.sums])
    if names := network.named(network.apart & off_scale):
        yield (
            f"A modifier is not on the network's scale at {names_of(names)}, and the effect there is unlike "
            "the other sites'. That may come of other patients, or of other units and a bias, so intervals "
            "also span the other sites' estimate."
        )
    if names := network.named(network.apart & ~off_scale):
        yield (
            f"The effect at {names_of(names)} lies clearly apart from the other sites', for like patients. "
            "The estimate takes that site as it reports, and intervals also span the estimate without it. "
            "The data cannot tell a true difference from a fault, so check its coding."
        )


def _mirrored(network: Contributors) -> Iterator[str]:
    if network.mirrored:
        yield (
            f"The covariates or the risks run against the other sites' at {names_of(network.mirrored)}, as "
            "they do if the arms are swapped or the outcome is reversed. Intervals allow for the opposite "
            "effect there. Check the coding."
        )


def _vary_widely(network: Contributors) -> bool:
    """Whether the spread between sites exceeds both the effect and twice the median site's standard error."""
    error = median(np.array([site.everyone.standard_error for site in network.sums]))
    return network.borrowing.spread > max(abs(network.everyone.estimate), 2 * error)


def _rare_flags(network: Contributors) -> Iterator[str]:
    """Warns if the allowance for flags that no model can use about doubles the interval."""
    allowance = unadjusted_allowance(network.request, network.sums)
    if allowance > 2 * network.everyone.standard_error:
        yield (
            f"The interval allows {allowance:.2g} for flags that too few of a site's patients have to be "
            "adjusted for. To narrow it, join rare flags of one kind, or leave out those that cannot "
            "confound."
        )


def _empty_controls(network: Contributors) -> Iterator[str]:
    controls = pooled_controls(network.request, network.sums)
    if empty := [name for name, effect in controls.items() if not can_show_bias(effect)]:
        yield (
            f"Next to no patient has these negative controls, or next to all do: {names_of(empty)}. They can "
            "show no bias, so neither the check nor the calibration counts them. Check their codes."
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


def _withheld(network: Contributors, subgroups: Mapping[str, Subgroup]) -> Iterator[str]:
    """Warns of a subgroup that sites with many of the patients withheld. Small sites often withhold one."""
    for name, subgroup in subgroups.items():
        if subgroup.estimate is None:
            yield f"Subgroup {name} has no estimate: no site has enough patients in it to release."
        elif holds_much(network, subgroup.omitted):
            yield f"Subgroup {name} leaves out {names_of(subgroup.omitted)}, which could not release it."


def _partial(network: Contributors, omissions: Sequence[Omission]) -> Iterator[str]:
    """Warns of parts that the study asked for and that leave out many patients.

    Those with the same sites share one.
    """
    parts: dict[tuple[str, ...], list[str]] = {}
    for omission in omissions:
        if omission.part.startswith(_ASKED_FOR) and holds_much(network, omission.sites):
            parts.setdefault(omission.sites, []).append(omission.part)
    for sites, names in parts.items():
        yield (
            f"These parts of the result leave out {names_of(sites)}, which lack the column or could not "
            f"release it: {some_of(names, _MOST_NAMED)}."
        )


def names_of(names: Sequence[str]) -> str:
    return some_of((f"'{name}'" for name in names), _MOST_NAMED)
