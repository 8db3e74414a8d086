"""What one site's summary says by itself. A coordinator works it out while other answers arrive."""

from typing import NamedTuple
from weakref import WeakKeyDictionary

from fedeffect.combining.totals.figures import Pooled
from fedeffect.combining.totals.reading import Reading
from fedeffect.exact.message import Message, sha256
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.traits import read_traits
from fedeffect.messages.sums import Total


class OwnSums(NamedTuple):
    digest: str
    size: int
    traits: Total
    reading: Reading | None
    """None unless it has an effect of its own."""


_known: WeakKeyDictionary[Message, dict[tuple[Message, str], OwnSums]] = WeakKeyDictionary()


def own_sums(request: PooledScore, site: str, summary: Message) -> OwnSums:
    """They are kept for as long as the summary is."""
    known = _known.setdefault(summary, {})
    if (key := (request.message, site)) not in known:
        encoded, traits = summary.encode(), read_traits(site, summary, len(request.compared))
        known[key] = OwnSums(sha256(encoded), len(encoded), traits, _reading(request, site, summary))
    return known[key]


def _reading(request: PooledScore, site: str, summary: Message) -> Reading | None:
    if (plan := request.own_plan(summary)) is None:
        return None
    totals = Pooled(plan, [request.own_total(site, summary, plan)])
    reading = Reading(totals, request.encoding, 0.0, remedy=request.question.design.remedy)
    return reading if reading.headline else None
