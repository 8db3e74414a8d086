"""Which sites' sums are opened together in the learner's rounds.

Each group's total has its own noise, and costs an opening. But only groups can be compared, so that a corrupt
one cannot steer the models.
"""

from collections.abc import Mapping

from fedeffect.messages.learner.request import LEAST_GROUPS

ROWS_TO_OPEN_ALONE = 5000
MOST_ALONE = 12
_LEAST_ARM_ROWS = 60
"""A group should expect so many rows in its smaller arm, or its total may stay under the floor."""


def groups_of(sizes: Mapping[str, int], smaller_share: float) -> list[tuple[str, ...]]:
    """The largest sites alone, and the others in batches of about equal size."""
    ranked = sorted(sizes, key=lambda site: (-sizes[site], site))
    least = _LEAST_ARM_ROWS / smaller_share
    large = min(ROWS_TO_OPEN_ALONE, sum(sizes.values()) / LEAST_GROUPS)
    alone = [site for site in ranked[:MOST_ALONE] if sizes[site] >= max(large, least)]
    while alone and 0 < sum(sizes[site] for site in ranked[len(alone) :]) < least:
        alone.pop()
    rest = ranked[len(alone) :]
    affordable = int(sum(sizes[site] for site in rest) / least)
    batches = min(max(min(LEAST_GROUPS - len(alone), affordable), 1), len(rest))
    return [(site,) for site in alone] + [tuple(rest[first::batches]) for first in range(batches)]
