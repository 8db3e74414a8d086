"""Which sites' sealed sums may be opened together."""

from collections.abc import Hashable, Mapping

from fedeffect.exact.message import Message


def groups_of(request: Message, summaries: Mapping[str, Message]) -> Mapping[str, Hashable]:
    """A name for each site's group. No total mixes groups, and each further group costs its own noise.

    It is a pure function of the request and of the open parts of all the round's summaries.
    """
    return dict.fromkeys(summaries)
