"""A range for the whole network's effect, when some sites did not contribute.

journal/stating-the-result.md gives the reasoning. Its multiples are judgements, on the side of a wide range.
"""

import math
from collections.abc import Sequence

import numpy as np

from ...combining.estimate.attrition import unassigned
from ...combining.estimate.contributors import Contributors
from ...combining.estimate.profiles import Profiles
from ...combining.estimate.types import Interval, Range
from ...exact.maths import t_quantile, total
from ...messages.methods import UNASSIGNED
from ...messages.protocol import NonContributor


def whole_network(
    network: Contributors,
    headline: Interval,
    profiles: Profiles | None,
    non_contributors: Sequence[NonContributor],
) -> tuple[Range, str]:
    """The range, and a sentence on what it assumes. No data can check that assumption."""
    missing = sum(site.rows for site in non_contributors)
    if missing == 0 and UNASSIGNED.applies(network.request.method) and any(map(unassigned, network.sums)):
        return Range(headline.low, headline.high), "It is for the patients whose treatment is recorded."
    if missing == 0:
        return Range(headline.low, headline.high), "No patients are left out, so it assumes nothing more."
    share = missing / (missing + network.everyone.rows)
    like = _like_present(network, headline, profiles)
    low, high = (
        (1 - share) * headline.low + share * like.low,
        (1 - share) * headline.high + share * like.high,
    )
    return Range(low, high), (
        f"It assumes that the mean effect among the {100 * share:.3g}% of patients at sites that did not "
        f"contribute is between {like.low:.3g} and {like.high:.3g}, as it would be at a hospital like those "
        f"that did. If it is outside, the network's effect may be too, by up to {share:.2g} times as much."
    )


def _like_present(network: Contributors, headline: Interval, profiles: Profiles | None) -> Interval:
    """A range for the absent patients' mean effect, if their sites are no more unusual than those present.

    It is the widest of: any agreeing site's effect; a prediction interval for one more site; and the effect
    of a patient mix that is shifted by one SD in the worst direction. The absent sites are taken to differ
    all one way, since absence may go with size or kind.
    """
    agreeing = ~network.discordant
    effects, variances = network.borrowing.effect[agreeing], network.borrowing.variance[agreeing]
    count = len(effects)
    deviations = effects - total(effects) / count
    scatter = total(deviations * deviations + variances) / max(count - 1, 1) * (1 + 1 / count)
    between = float(t_quantile(0.99, max(count - 1, 3))) * math.sqrt(scatter)
    margin = max(between, 0.0 if profiles is None else profiles.patient_spread())
    low, high = min(headline.low - margin, np.min(effects)), max(headline.high + margin, np.max(effects))
    like = Interval(headline.estimate, float(low), float(high))
    return network.possible(like)
