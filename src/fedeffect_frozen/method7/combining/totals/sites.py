"""Each site's entry in an estimate, the weights by which it borrows, and a range for those that are
missing."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from functools import reduce

import numpy as np
from msgspec import UNSET, structs

from ...combining.estimate.intervals import around, spanning, with_bias
from ...combining.estimate.types import Interval, ModifierPoint, Range, Site, Transfer
from ...combining.estimate.weights import MOST_IN_FULL, published
from ...combining.totals.attrition import attrition, unassigned
from ...combining.totals.carrying import Scale, factors_between
from ...combining.totals.coding import coding_check
from ...combining.totals.diagnostics import diagnostics
from ...combining.totals.judging.faults import is_impossible
from ...combining.totals.judging.unadjusted_bias import Weighed
from ...combining.totals.network import Network, mixed, widened
from ...combining.totals.outcomes import hazard_ratio_in, rate_ratio_in
from ...combining.totals.own import own_sums
from ...combining.totals.reading import Reading
from ...combining.transfer.posterior import LowRank
from ...exact.linalg import matvec
from ...exact.maths import Z_95, Floats, floats, t_quantile, total
from ...messages.protocol import NonContributor

UNOPENED = "It answered, but its batch of sites has too few patients in an arm for their total to be opened."
_FEW_ROWS = 50.0  # a smaller site takes less of the correction to the rows, so that it keeps some
QUANTILES = (0.973, 0.997)
"""The near and far quantiles of `leaning`, for a 97% interval. A borrowed interval that is cut to it then
still covers: journal/sharp-intervals.md."""


def site_entries(network: Network, non_contributors: Sequence[NonContributor]) -> tuple[Site, ...]:
    """Every site in the study, by name."""
    entries = [
        Site(each.site, each.status, each.reason, expected_rows=each.rows) for each in non_contributors
    ]
    contributing = _reconciled_rows(network)
    places = network.agreement.places
    like_any = _like_any(network)
    corrections = _borrowed_corrections(network)
    for site in network.summaries:
        own = own_sums(network.request, site, network.summaries[site])
        rows = contributing.get(site, network.rows_of(site))
        entry = Site(site, "included", rows=rows, summary=own.digest, summary_bytes=own.size)
        if site not in contributing:
            reason = network.agreement.verdicts.excluded.get(site, UNOPENED)
            entry = structs.replace(
                entry, status="not_estimable", reason=reason, rows=None, expected_rows=rows
            )
        elif site in places:
            entry = _with_own_effect(network, places[site], entry, float(corrections[places[site]]))
        else:
            entry = structs.replace(entry, family=1, borrowed=like_any)
        entries.append(entry)
    return tuple(sorted(entries, key=lambda entry: entry.site))


def _reconciled_rows(network: Network) -> dict[str, int]:
    stated = {site: network.rows_of(site) for site in network.sites}
    return reconciled(stated, float(total(np.rint(network.everyone.rows))))


def reconciled(by_site: Mapping[str, float], in_all: float) -> dict[str, int]:
    """Sites' noisy rows, moved so that they add up to the network's, which has less noise."""
    stated = floats([*by_site.values()])
    shares = np.minimum(stated, _FEW_ROWS)
    gap = in_all - total(stated)
    running = np.rint(np.add.accumulate(stated + gap * shares / total(shares)))
    rows = np.maximum(np.diff(running, prepend=0.0), 1.0)
    return dict(zip(by_site, map(int, rows), strict=True))


def _borrowed_corrections(network: Network) -> Floats:
    """Each site takes its lenders' corrections for what they lack, by the weights with which it borrows."""
    borrowing = network.agreement.borrowing
    if network.lacking is None or borrowing is None:
        return np.zeros(len(network.agreement.names))
    return borrowing.low_rank().times(network.lacking.corrections)


def _with_allowances(network: Network, site: str) -> Reading:
    """A site's own sums have no evidence of the models' bias, nor of what the outcome's bounds cut."""
    everyone = network.everyone
    further = network.lacking.at_site(site) if network.lacking else Weighed(np.zeros(2))
    by_cutting = everyone.by_cutting(network.plan.headline).max()  # here the tail may be in either arm
    further = replace(further, allowances=further.allowances + by_cutting)
    return widened(network.agreement.effects[site].with_bias_of(everyone), lambda _: further)


def _with_own_effect(network: Network, place: int, entry: Site, correction: float) -> Site:
    agreement = network.agreement
    borrowing = agreement.borrowing
    reading = _with_allowances(network, entry.site)
    own = reading.headline
    assert borrowing is not None and own is not None
    scale = own.scaling.scale
    expected = float(agreement.expected[place])

    allowance = max(own.allowance, network.face_value.allowance)  # the second is its lenders'
    variance = borrowing.variance[place] + agreement.baselines.variances[place]
    reach = with_bias(Z_95, math.sqrt(variance), allowance)
    borrowed = around((borrowing.effect[place] + expected + correction) * scale, reach * scale)
    near, far = (
        scale * float(with_bias(t_quantile(quantile, own.arms.degrees), own.standard_error, own.allowance))
        for quantile in QUANTILES
    )
    valid = leaning(own.estimate * scale, near, far, (borrowing.expected[place] + expected) * scale)
    borrowed = cut(borrowed, valid)
    checks = [*diagnostics(reading), coding_check(network, [entry.site])]
    if len(network.sites) > MOST_IN_FULL:
        checks = [check for check in checks if check.verdict != "pass"]
    is_discordant = agreement.verdicts.standing[entry.site] == "discordant"
    implied = (borrowing.implied[place] + expected) * scale
    return structs.replace(
        entry,
        status="discordant" if is_discordant else "included",
        reason=discordance(own.estimate * scale, implied) if is_discordant else None,
        family=int(borrowing.family[place]) + 1,
        own=own.difference(),
        effect=network.possible(_plain(spanning(borrowed, valid))),
        borrowed=network.possible(_plain(borrowed)),
        attrition=attrition(reading),
        diagnostics=tuple(checks),
        hazard_ratio=hazard_ratio_in(reading, reading.totals.plan.headline)
        if network.plan.is_survival
        else UNSET,
        rate_ratio=rate_ratio_in(reading, reading.totals.plan.headline)
        if network.plan.is_survival
        else UNSET,
    )


def _plain(found: Interval) -> Interval:
    return Interval(float(found.estimate), float(found.low), float(found.high))


def _like_any(network: Network, quantile: float = 0.975) -> Interval:
    """For a site that shows nothing of its own: the network's effect, give or take the spread between sites.

    Where too few sites show that spread, it is taken to be as large as the effect.
    """
    agreement = network.agreement
    headline = network.consensus
    reach = (headline.high - headline.low) / 2
    agreeing = [
        at for at, site in enumerate(agreement.names) if agreement.verdicts.standing[site] != "discordant"
    ]
    if agreement.borrowing is None or len(agreeing) < 2:
        between = float(t_quantile(quantile, 3.0)) * max(abs(headline.estimate), reach) / 2
    else:
        effects = (agreement.borrowing.effect + agreement.expected)[agreeing]
        deviations = effects - total(effects) / len(effects)
        scatter = total(deviations * deviations + agreement.borrowing.variance[agreeing]) / (len(effects) - 1)
        between = float(t_quantile(quantile, max(len(effects) - 1, 3))) * math.sqrt(
            scatter * (1 + 1 / len(effects))
        )
        between *= network.request.encoding.outcome.scale
    return network.possible(around(headline.estimate, math.sqrt(reach * reach + between * between)))


def transfer(network: Network) -> Transfer:
    """A site with no effect of its own takes the network's, so it borrows from all by their rows."""
    agreement = network.agreement
    sites = network.sites
    rows = floats([network.rows_of(site) for site in sites])
    rows *= [agreement.verdicts.standing[site] != "discordant" for site in sites]
    places = {site: at for at, site in enumerate(sites)}
    with_own = [at for at, site in enumerate(agreement.names) if site in places]
    chosen = [places[agreement.names[at]] for at in with_own]
    left = np.ones((len(sites), 1))
    left[chosen] = 0.0
    right = (rows / total(rows))[:, None]
    own = np.zeros(len(sites))
    if agreement.borrowing is not None:
        among_own = agreement.borrowing.low_rank()
        further = np.zeros((2, len(sites), among_own.left.shape[1]))
        further[:, chosen] = among_own.left[with_own], among_own.right[with_own]
        left = np.hstack([left, further[0]])
        right = np.hstack([right, further[1]])
        own[chosen] = among_own.own[with_own]
    return published(tuple(sites), LowRank(left, right, own))


def equal_hospitals(network: Network, entries: Sequence[Site]) -> Interval | None:
    """The plain mean of the sites' own effects, if all have one. Odd sites count as in the headline."""
    effects = {entry.site: entry.own for entry in entries if entry.own}
    if len(effects) < len(network.sites):
        return None

    def replacing(odd: Sequence[str]) -> Interval:
        others = [effect for site, effect in effects.items() if site not in odd] or list(effects.values())
        reaches = floats([(effect.high - effect.low) / 2 for effect in others])
        mean = total([effect.estimate for effect in others]) / len(others)
        found = around(mean, math.sqrt(total(reaches * reaches)) / len(others))
        return (
            mixed(found, network.implied(odd, np.ones(len(odd))), len(odd) / len(effects)) if odd else found
        )

    discordant = network.standing("discordant")
    return reduce(spanning, map(replacing, (discordant, [], discordant + network.standing("outlying"))))


def whole_network(
    network: Network, headline: Interval, entries: Sequence[Site], points: Iterable[ModifierPoint]
) -> tuple[Range, str]:
    """The range, and a sentence on what it assumes. No data can check that assumption.

    The missing patients may be of any kind that the modifiers' `points` describe.
    """
    missing = sum(entry.expected_rows or 0 for entry in entries)
    if missing == 0 and unassigned(network.everyone):
        return Range(headline.low, headline.high), "It is for the patients whose treatment is recorded."
    if missing == 0:
        return Range(headline.low, headline.high), "No patients are left out, so it assumes nothing more."
    if network.request.question.counts_episodes:  # an absent site is known only by its patients
        missing = round(missing * network.plan.rows_each)
    share = missing / (missing + float(total(network.everyone.eligible)))
    like = spanning(_like_any(network, 0.99), headline)
    for entry in entries:
        if entry.status == "included" and entry.borrowed:
            like = spanning(like, around(entry.borrowed.estimate, 0.0))
    for point in points:
        like = spanning(like, around(point.effect.estimate, 0.0))
    like = _at_their_baselines(network, like, entries)
    found = mixed(headline, like, share)
    return Range(found.low, found.high), (
        f"It assumes that the mean effect among the {100 * share:.3g}% of patients at sites that did not "
        f"contribute is between {like.low:.3g} and {like.high:.3g}, as it would be at a hospital like those "
        f"that did. If it is outside, the network's effect may be too, by up to {share:.2g} times as much."
    )


def _at_their_baselines(network: Network, like: Interval, entries: Sequence[Site]) -> Interval:
    """A range for the missing patients' effect. A site that answered has shown its baseline all the same."""
    missing = [entry for entry in entries if entry.expected_rows]
    times = np.ones((len(missing), len(Scale)))
    for row, entry in zip(times, missing, strict=True):
        summary = network.summaries.get(entry.site)
        own = own_sums(network.request, entry.site, summary).reading if summary else None
        if own and own.headline and not is_impossible(own.headline):
            row[:] = factors_between(own.headline, network.face_value)
    rows = floats([entry.expected_rows or 0 for entry in missing])
    ends = matvec(times.T, rows / total(rows))[:, None] * [like.low, like.high]
    return network.possible(spanning(like, Interval(like.estimate, float(ends.min()), float(ends.max()))))


def leaning(centre: float, near: float, far: float, expected: float) -> Interval:
    """An interval that keeps its level whatever the truth, and is shortest when the others predict well.

    It follows Yu and Hoff (2018). A candidate effect on one side of `expected` is tested with nine tenths of
    the error rate in the tail that faces it. The prediction does not use this site's mean, so the level is
    exact.
    """
    low = min(max(expected, centre - far), centre - near)
    return Interval(centre, low, max(min(expected, centre + far), centre + near))


def cut(borrowed: Interval, valid: Interval) -> Interval:
    """`borrowed`, cut to `valid`. It keeps a quarter of each side, so that its estimate stays inside it."""
    centre, least = borrowed.estimate, (borrowed.high - borrowed.estimate) / 4
    low, high = (
        max(borrowed.low, min(valid.low, centre - least)),
        min(borrowed.high, max(valid.high, centre + least)),
    )
    return Interval(centre, low, high)


def discordance(own: float, implied: float) -> str:
    return (
        f"Its own patients give an effect of {own:.3g}, where the other sites imply {implied:.3g} for such "
        "patients. Its data may be biased or miscoded, or its effect may truly differ."
    )
