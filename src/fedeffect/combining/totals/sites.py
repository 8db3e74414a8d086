"""Each site's entry in an estimate, and the weights by which it borrows."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np
from msgspec import UNSET, structs

from fedeffect.combining.estimate.figure import Figure, by_chance, independent_sum
from fedeffect.combining.estimate.intervals import spanning, with_bias
from fedeffect.combining.estimate.types import Interval, Site, Transfer
from fedeffect.combining.estimate.weights import MOST_IN_FULL, published
from fedeffect.combining.totals.attrition import attrition
from fedeffect.combining.totals.coding import coding_check
from fedeffect.combining.totals.diagnostics import diagnostics
from fedeffect.combining.totals.hazards import Course
from fedeffect.combining.totals.judging.unadjusted_bias import Weighed
from fedeffect.combining.totals.network import Network, widened
from fedeffect.combining.totals.own import own_sums
from fedeffect.combining.totals.own_ratios import own_ratio
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.transfer.posterior import LowRank
from fedeffect.exact.maths import Z_95, Floats, floats, t_quantile, total
from fedeffect.messages.protocol import NonContributor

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
    like_others = network.stated(like_any(network))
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
            entry = structs.replace(entry, family=1, borrowed=like_others)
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


def own_reading(network: Network, site: str) -> Reading:
    """A site's own sums have no evidence of the models' bias, nor of what the outcome's bounds cut."""
    everyone = network.everyone
    further = network.lacking.at_site(site) if network.lacking else Weighed(np.zeros(2))
    by_cutting = everyone.by_cutting(network.plan.headline).max()  # here the tail may be in either arm
    further = replace(further, allowances=further.allowances + by_cutting)
    return widened(network.agreement.effects[site].with_bias_of(everyone), lambda _: further)


def allowances_at(network: Network, site: str) -> Floats:
    """Those of a site's borrowed effect, in the outcome's units: its own, or its lenders'."""
    if site not in network.agreement.places:
        return network.consensus.allowances
    own = own_reading(network, site).headline
    assert own is not None
    return np.maximum(own.figure().allowances, network.face_value.figure().allowances)


def _with_own_effect(network: Network, place: int, entry: Site, correction: float) -> Site:
    agreement = network.agreement
    borrowing = agreement.borrowing
    reading = own_reading(network, entry.site)
    own = reading.headline
    assert borrowing is not None and own is not None
    scale = own.scaling.scale
    expected = float(agreement.expected[place])

    error = math.sqrt(borrowing.variance[place] + agreement.baselines.variances[place])
    likely = by_chance(borrowing.effect[place] + expected + correction, error, Z_95).times(scale)
    likely = replace(likely, allowances=allowances_at(network, entry.site))
    borrowed = likely.spanning(replace(likely, estimate=likely.estimate - correction * scale)).interval()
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
        hazard_ratio=own_ratio(network, reading, Course.hazard_ratio) if network.plan.is_survival else UNSET,
        rate_ratio=own_ratio(network, reading, Course.rate_ratio) if network.plan.is_survival else UNSET,
    )


def _plain(found: Interval) -> Interval:
    return Interval(float(found.estimate), float(found.low), float(found.high))


def like_any(network: Network, quantile: float = 0.975) -> Figure:
    """For a site that shows nothing of its own: the network's effect, give or take the spread between sites.

    Where too few sites show that spread, it is taken to be as large as the effect.
    """
    agreement = network.agreement
    headline = network.consensus
    agreeing = [
        at for at, site in enumerate(agreement.names) if agreement.verdicts.standing[site] != "discordant"
    ]
    if agreement.borrowing is None or len(agreeing) < 2:
        degrees = 3
        between = max(abs(headline.estimate), headline.critical * float(total(headline.errors)) / 2) / 2
    else:
        effects = (agreement.borrowing.effect + agreement.expected)[agreeing]
        deviations = effects - total(effects) / len(effects)
        scatter = total(deviations * deviations + agreement.borrowing.variance[agreeing]) / (len(effects) - 1)
        degrees = max(len(effects) - 1, 3)
        between = math.sqrt(scatter * (1 + 1 / len(effects))) * network.request.encoding.outcome.scale
    return independent_sum([headline, by_chance(0.0, between, float(t_quantile(quantile, degrees)))])


def transfer(network: Network) -> Transfer:
    """A site with no effect of its own takes the network's, so it borrows from all by their part in that."""
    agreement = network.agreement
    sites = network.sites
    sizes = floats([agreement.sizes.in_headline[site] for site in sites])
    sizes *= [agreement.verdicts.standing[site] != "discordant" for site in sites]
    places = {site: at for at, site in enumerate(sites)}
    with_own = [at for at, site in enumerate(agreement.names) if site in places]
    chosen = [places[agreement.names[at]] for at in with_own]
    left = np.ones((len(sites), 1))
    left[chosen] = 0.0
    right = (sizes / total(sizes))[:, None]
    own = np.zeros(len(sites))
    if agreement.borrowing is not None:
        among_own = agreement.borrowing.low_rank()
        further = np.zeros((2, len(sites), among_own.left.shape[1]))
        further[:, chosen] = among_own.left[with_own], among_own.right[with_own]
        left = np.hstack([left, further[0]])
        right = np.hstack([right, further[1]])
        own[chosen] = among_own.own[with_own]
    return published(tuple(sites), LowRank(left, right, own))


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
    centre = borrowed.estimate
    least = min(borrowed.high - centre, centre - borrowed.low) / 4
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
