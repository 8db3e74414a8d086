"""A range for the effect that allows for the sites that did not contribute."""

from collections.abc import Iterable, Sequence

import numpy as np

from fedeffect.combining.estimate.intervals import around, spanning
from fedeffect.combining.estimate.types import Interval, ModifierPoint, Range, Site
from fedeffect.combining.totals.attrition import unassigned
from fedeffect.combining.totals.carrying import Scale, factors_between
from fedeffect.combining.totals.judging.faults import is_impossible
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.own import own_sums
from fedeffect.combining.totals.sites import like_any
from fedeffect.exact.linalg import matvec
from fedeffect.exact.maths import Floats, floats, total

_MOST_IN_POPULATION = {"ate": 1.0, "att": 1.0, "overlap": 0.25}  # of one row


def whole_network(
    network: Network, headline: Interval, entries: Sequence[Site], points: Iterable[ModifierPoint]
) -> tuple[Range, str]:
    """The range, and a sentence on what it assumes. No data can check that assumption.

    The missing patients may be of any kind that the modifiers' `points` describe.
    """
    missing = [entry for entry in entries if entry.expected_rows]
    if not missing and unassigned(network.everyone):
        return Range(headline.low, headline.high), "It is for the patients whose treatment is recorded."
    if not missing:
        return Range(headline.low, headline.high), "No patients are left out, so it assumes nothing more."
    sizes = floats([_most_in_population(network, entry) for entry in missing])
    share = float(total(sizes) / (total(sizes) + _population(network)))
    like = spanning(network.stated(like_any(network, 0.99)), headline)
    for entry in entries:
        if entry.status == "included" and entry.borrowed:
            like = spanning(like, around(entry.borrowed.estimate, 0.0))
    for point in points:
        like = spanning(like, around(point.effect.estimate, 0.0))
    like = _at_their_baselines(network, like, missing, sizes)
    found = Range(
        headline.low + share * (like.low - headline.low), headline.high + share * (like.high - headline.high)
    )
    whom = f"the {100 * share:.3g}% of patients at sites that did not contribute"
    if not _is_for_every_row(network):
        whom = (
            f"patients at sites that did not contribute, who may be {100 * share:.3g}% of those whom it is "
            "for,"
        )
    return found, (
        f"It assumes that the mean effect among {whom} is between {like.low:.3g} and {like.high:.3g}, as it "
        "would be at a hospital like those that did. If it is outside, the network's effect may be too, by "
        f"up to {share:.2g} times as much."
    )


def _is_for_every_row(network: Network) -> bool:
    return network.plan.headline.population_plan.estimand == "ate" and not network.plan.trim


def _population(network: Network) -> float:
    """The size of the estimand's population at the sites that contributed."""
    if network.plan.headline.population_plan.estimand == "ate":
        return float(total(network.everyone.rows))
    return float(total(network.face_value.arms.denominators)) / 2


def _most_in_population(network: Network, missing: Site) -> float:
    """A site that sent no effect of its own may have treated any share of its patients."""
    if missing.site in network.summaries:
        own = own_sums(network.request, missing.site, network.summaries[missing.site]).reading
        if own and own.headline and not _is_for_every_row(network):
            return max(float(total(own.headline.arms.denominators)) / 2, 1.0)
    # An absent site is known only by its patients.
    rows_each = network.plan.rows_each if network.request.question.counts_episodes else 1.0
    rows = (missing.expected_rows or 0) * rows_each
    return rows * _MOST_IN_POPULATION[network.plan.headline.population_plan.estimand]


def _at_their_baselines(network: Network, like: Interval, missing: Sequence[Site], sizes: Floats) -> Interval:
    """A range for the missing patients' effect. A site that answered has shown its baseline all the same."""
    times = np.ones((len(missing), len(Scale)))
    for row, entry in zip(times, missing, strict=True):
        summary = network.summaries.get(entry.site)
        own = own_sums(network.request, entry.site, summary).reading if summary else None
        if own and own.headline and not is_impossible(own.headline):
            row[:] = factors_between(own.headline, network.face_value)
    ends = matvec(times.T, sizes / total(sizes))[:, None] * [like.low, like.high]
    return network.possible(spanning(like, Interval(like.estimate, float(ends.min()), float(ends.max()))))
