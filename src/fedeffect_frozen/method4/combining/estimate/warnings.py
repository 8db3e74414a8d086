"""The sentences that a reader must see beside the headline."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from msgspec import UNSET

from ...combining.estimate.attrition import unassigned
from ...combining.estimate.contributors import Contributors
from ...combining.estimate.intervals import reach
from ...combining.estimate.model_bias import HIDDEN, may_hide_bias
from ...combining.estimate.omissions import holds_much
from ...combining.estimate.types import Diagnostic, Interval, Omission, Site, Subgroup
from ...combining.estimate.unadjusted_flags import unadjusted_allowance
from ...combining.transfer.evidence import median
from ...messages.methods import BIAS_ONLY_WIDENS, FEWER_WARNINGS, UNASSIGNED
from ...study.spelling import some_of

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
    return (
        *_chosen(network),
        *_missing(network, sites),
        *_unassigned(network),
        *_disagreement(network, sites),
        *_doubted(network),
        *_mirrored(network),
        *(check.sentence for check in checks if check.verdict == "fail"),
        *_hidden_bias(network),
        *_rare_flags(network),
        *_calibration(spanned),
        *_failed_at_sites(network, sites, checks),
        *_withheld(network, subgroups),
        *_partial(network, omissions),
    )


def _chosen(network: Contributors) -> Iterator[str]:
    if (choice := network.request.question.sites) is not UNSET:
        what = f"use only {_names(choice.only)}" if choice.only else f"leave out {_names(choice.exclude)}"
        yield f"The study chose to {what}. No figure, share or range here speaks for the sites left out."


def _missing(network: Contributors, sites: Sequence[Site]) -> Iterator[str]:
    groups = {word: [s.site for s in sites if s.status == status] for status, word in _MISSING.items()}
    count = sum(map(len, groups.values()))
    if count:
        rows = network.everyone.rows
        share = rows / (rows + sum(site.expected_rows or 0 for site in sites))
        listed = "; ".join(f"{word}: {_names(names)}" for word, names in groups.items() if names)
        yield (
            f"{count} of {len(sites)} sites did not contribute ({listed}). The effect is for the other "
            f"sites' patients, {100 * share:.4g}% of all; whole_network allows for the rest."
        )


def _unassigned(network: Contributors) -> Iterator[str]:
    """Warns of sites at which over a fifth of the cohort has no recorded treatment."""
    sites = network.without(lambda site: 4 * unassigned(site) <= site.rows)
    if sites and UNASSIGNED.applies(network.request.method):
        lost = sum(map(unassigned, network.sums))
        share = lost / (lost + network.everyone.rows)
        yield (
            f"The treatment is blank for over a fifth of the cohort at {_names(sites)}. No figure or "
            f"range here speaks for such patients, who are {100 * share:.3g}% of the contributing sites'."
        )


def _disagreement(network: Contributors, sites: Sequence[Site]) -> Iterator[str]:
    discordant = [site.site for site in sites if site.status == "discordant"]
    unlike = [name for name, odd in zip(network.names, network.discordance.unlike, strict=True) if odd]
    families = len({site.family for site in sites if site.family is not None})
    if discordant:
        yield (
            f"Discordant with the other sites, for like patients: {_names(discordant)}. The headline "
            "replaces each by what the others imply for its patients, and its interval also spans "
            "face_value, which takes every site as it reports. "
            "The data cannot tell bias from a true difference."
        )
    elif families > 1 and not network.discordance.has_majority:
        yield (
            f"The sites form {families} families with different effects for like patients. Nobody is "
            "replaced, and the headline averages over them: read each site's own effect."
        )
    elif unlike:
        yield (
            f"Unlike the other sites, for like patients: {_names(unlike)}. The sites that agree are too few, "
            "or hold too few patients, to overrule that, so the headline takes every site at face value."
        )
    elif _vary_widely(network):
        yield (
            f"For like patients, the sites' effects differ with a standard deviation of about "
            f"{network.borrowing.spread:.2g}, which is more than the effect itself. "
            "Read each site's own effect."
        )


def _doubted(network: Contributors) -> Iterator[str]:
    if names := network.named(network.doubted):
        yield (
            f"A modifier is not on the network's scale at {_names(names)}, and the effect there is unlike "
            "the other sites'. That may come of other patients, or of other units and a bias, so intervals "
            "also span the other sites' estimate."
        )


def _mirrored(network: Contributors) -> Iterator[str]:
    if network.mirrored:
        yield (
            f"The covariates or the risks run against the other sites' at {_names(network.mirrored)}, as "
            "they do if the arms are swapped or the outcome is reversed. Intervals allow for the opposite "
            "effect there. Check the coding."
        )


def _vary_widely(network: Contributors) -> bool:
    """Whether the spread between sites exceeds both the effect and twice the median site's standard error."""
    error = median(np.array([site.everyone.standard_error for site in network.sums]))
    return network.borrowing.spread > max(abs(network.everyone.estimate), 2 * error)


def _hidden_bias(network: Contributors) -> Iterator[str]:
    """Warns of bias that a small study could not find, but only if it could bring zero into the interval."""
    effect, hidden = network.everyone, HIDDEN * network.everyone.standard_error
    if 0 < abs(effect.estimate) - reach(effect) < hidden and may_hide_bias(network.request, network.sums):
        yield (
            "The study is too small to find every interaction among the confounders. One that it missed "
            f"could move the effect by {hidden:.2g}, which would bring zero into the interval."
        )


def _rare_flags(network: Contributors) -> Iterator[str]:
    """Warns if the allowance for flags that no model can use about doubles the interval."""
    if BIAS_ONLY_WIDENS.applies(network.request.method):
        allowance = unadjusted_allowance(network.request, network.sums)
        if allowance > 2 * network.everyone.standard_error:
            yield (
                f"The interval allows {allowance:.2g} for flags that too few of a site's patients have to be "
                "adjusted for. To narrow it, join rare flags of one kind, or leave out those that cannot "
                "confound."
            )


def _calibration(spanned: Interval | None) -> Iterator[str]:
    if spanned is not None:
        yield (
            f"With a bias like the negative controls', the effect is {spanned.estimate:.3g} "
            f"({spanned.low:.3g} to {spanned.high:.3g}). The headline's interval spans that too."
        )


def _failed_at_sites(
    network: Contributors, sites: Sequence[Site], checks: Sequence[Diagnostic]
) -> Iterator[str]:
    """Names the sites at which each check failed.

    Among many sites, some small one fails some check in nearly every study. So from method 3, a check must
    also fail for the network, or at sites with many of the patients.
    """
    sparing = FEWER_WARNINGS.applies(network.request.method)
    overall = {check.name for check in checks if check.verdict == "fail"}
    failed: dict[str, list[str]] = {}
    for site in sites:
        for check in site.diagnostics:
            if check.verdict == "fail":
                failed.setdefault(check.name, []).append(site.site)
    for name, where in sorted(failed.items()):
        if not sparing or name in overall or (name != "model_bias" and holds_much(network, where)):
            yield f"The {name.replace('_', ' ')} check failed at {_names(where)}."


def _withheld(network: Contributors, subgroups: Mapping[str, Subgroup]) -> Iterator[str]:
    """Warns of a subgroup that sites with many of the patients withheld. Small sites often withhold one."""
    for name, subgroup in subgroups.items():
        if subgroup.estimate is None:
            yield f"Subgroup {name} has no estimate: no site has enough patients in it to release."
        elif holds_much(network, subgroup.omitted):
            yield f"Subgroup {name} leaves out {_names(subgroup.omitted)}, which could not release it."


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
            f"These parts of the result leave out {_names(sites)}, which lack the column or could not "
            f"release it: {some_of(names, _MOST_NAMED)}."
        )


def _names(names: Sequence[str]) -> str:
    return some_of((f"'{name}'" for name in names), _MOST_NAMED)
