"""Which sites' sealed sums may be opened together."""

from collections.abc import Hashable, Mapping

from fedeffect.combining.totals.judging.judge import judge
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.request import header_of


def groups_of(request: Message, summaries: Mapping[str, Message]) -> Mapping[str, Hashable]:
    """A name for each site's group. No total mixes groups, and each further group costs its own noise.

    It is a pure function of the request and of the open parts of all the round's summaries.
    """
    header = header_of(request)
    if header.step == "score" and header.totals:
        agreement = judge(PooledScore.read(request), summaries)
        # Contrasts and profiles leave out a site that lacks a trait. One with no effect of its own hardly
        # matters.
        lacking = agreement.missing.shapeless.intersection(agreement.names)
        return {
            site: (group, site in lacking, *agreement.miscodings.apart(site))
            for site, group in agreement.verdicts.groups.items()
        }
    places = {site: place for place, group in enumerate(header.groups) for site in group}
    return {site: places.get(site, len(header.groups) - 1) for site in summaries}
