"""What every call of the HTTP API shares: the protocol's version, its limits, headers and errors."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

State = Literal["pending", "published", "failed", "cancelled"]
MemberState = Literal[State, "unsubmitted"]
Delay = Literal["computing", "sending", "queued", "held", "stuck", "offline", "outdated", "withdrawn"]
HeldFor = Literal["review", "budget", "coordinators"]
Trouble = Literal["table", "not_refreshed", "disk_full", "disk", "policy", "machine", "unconfirmed"]

PROTOCOL = 8
"""The version of the rounds' messages. A release raises it if the one before could refuse or misread them.

A site answers only requests of its own protocol, and waits while the coordinators have another. A study that
an earlier protocol left unfinished is planned afresh. Its published versions stand, and can still be audited.
"""

# The limits bound what one caller can cost a coordinator. They are judgements, well above ordinary use.
MAX_JSON_BYTES = 1 << 20
MAX_SUMMARY_BYTES = 256 << 20
MAX_SITES = 5000
MAX_COLUMNS = 10_000
MAX_PENDING_STUDIES = 1000
MAX_PENDING_STUDIES_EACH = 600
MAX_DELAYS = 20
MAX_TASKS = 256
MAX_HELD_TASKS = 1000
PAGE, MAX_PAGE = 50, 500
MAX_WAIT_S = 30.0
MAX_HOLD_S = 10.0
SECONDS_STEP = 0.25
"""A site rounds down the seconds that it has computed, to a multiple of this."""

SERIES_PREFIX = "series-"
"""A series' id starts with it, and no study's does."""

BEAT_HEADER = "Fedeffect-Beat"
BEAT_S = (0.15, 11.0)
"""The bounds of that header: how many seconds a site should let a call take before it checks with a ping."""
SLOW_HEADER = "Fedeffect-Slow"
"""Present if this coordinator has a faulty or slow disk. A caller should try the next one first."""
NARROW_HEADER = "Fedeffect-Narrow"
"""The coordinator whose link has lately been slowest, if any has been slow. A caller should try it last."""
REVISION_HEADER = "Fedeffect-Revision"
"""Present once the coordinators have changed. A caller that is behind should ask for the network."""
MARK_HEADER = "Fedeffect-Mark"
"""How far the ledger had got. A caller sends the last one back, and a network that has lost it stops."""

Name = Annotated[str, Meta(min_length=1, max_length=256)]
Sentence = Annotated[str, Meta(max_length=1000)]
Count = Annotated[int, Meta(ge=0, le=1 << 40)]
Seconds = Annotated[float, Meta(ge=0, le=1 << 40)]


class Wire(msgspec.Struct, frozen=True, kw_only=True):
    """A JSON message. Unknown fields are ignored, so that neighbouring releases can talk."""


class Problem(Wire, frozen=True):
    """The body of every error.

    400 bad input, 403 not allowed, 404 unknown, 409 conflicts with what is stored, 413 too large,
    426 the site must be upgraded, 429 the queue is full, 503 this coordinator cannot reach a majority (try
    another).
    """

    error: str


class Done(Wire, frozen=True):
    """An empty answer. Any change that the call made is on a majority's disks."""
