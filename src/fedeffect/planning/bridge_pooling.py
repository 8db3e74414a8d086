"""Pools the sites' Bridge summaries into the network's moments, which the Score request carries."""

from collections.abc import Mapping

import numpy as np

from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.proximal.bridge_summary import layout_of, shapes
from fedeffect.messages.proximal.bridges import BridgeMoments, Sides, sides_of, strength
from fedeffect.messages.proximal.pooled_moments import (
    MOST_FROM_OTHER_ARM,
    PooledMoments,
    cross_differences,
    gap_differences,
    mixed,
    trust_in,
)


def pooled(request: Message, summaries: Mapping[str, Message]) -> Message:
    """The request's models, with the network's moments if any site gave its own."""
    terms = layout_of(request)
    sent = [arrays for site in sorted(summaries) if (arrays := summaries[site].arrays)["gram_rows"].any()]
    if not sent:
        return request
    sites = {name: np.array([arrays[name] for arrays in sent]) for name in shapes(request)}
    gap = np.zeros((len(sent), 2, terms.size))
    gap[..., terms.regressors] = sites["gap"]
    moments = BridgeMoments(layout.square(sites["gram"]), sites["gram_rows"], gap, sites["gap_rows"])
    linear = sides_of(terms, 1, np.ones(terms.linear, bool))
    network = pool(moments, layout.square(sites["even"]), sites["even_rows"][:, 0], linear)
    return Message(request.meta, {**request.arrays, **network.arrays()})


_MOST_GAP_ROWS = 10_000.0  # the most rows' worth of the network's gap that a site may borrow, by judgement


def pool(sites: BridgeMoments, even: Floats, even_rows: Floats, linear: Sides) -> PooledMoments:
    """The network's moments, from the sites', whose axes are sites and then arms.

    Each arm also borrows from the other, as far as they agree.
    """
    gram_rows, gap_rows = total(sites.gram_rows, 0), total(sites.gap_rows, 0)
    gram = total(sites.gram * sites.gram_rows[..., None, None], 0) / gram_rows[:, None, None]
    gap = total(sites.gap * sites.gap_rows[..., None], 0) / gap_rows[:, None]
    gram_spread = _spread(cross_differences(sites.gram - gram, gram, linear), sites.gram_rows)
    gap_spread = _spread(gap_differences(sites.gap - gap, gram, linear), sites.gap_rows)
    apart = strength(gram, linear) / MOST_FROM_OTHER_ARM
    trust = trust_in(cross_differences(gram - gram[::-1], gram, linear), 1 / total(1 / gram_rows), apart)
    lent = trust * np.minimum(gram_rows[::-1], 1 / apart)
    gram = mixed(gram, gram_rows, gram[::-1], lent)
    moments = BridgeMoments(gram, gram_rows + lent, gap, gap_rows)
    rows = float(total(even_rows))
    even = total(even * even_rows[:, None, None], 0) / rows
    return PooledMoments(moments, gram_spread, np.maximum(gap_spread, 1 / _MOST_GAP_ROWS), even, rows)


def _spread(differences: Floats, rows: Floats) -> Floats:
    """DerSimonian and Laird's between-site variance, summed over the entries as if it all lay in one."""
    excess = total(rows * total(differences * differences), 0) - (len(rows) - 1) * differences.shape[-1]
    return np.maximum(excess, 0.0) / np.maximum(total(rows, 0) - total(rows * rows, 0) / total(rows, 0), 1.0)
