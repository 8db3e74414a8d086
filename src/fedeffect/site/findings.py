"""What `site check` reports."""

from typing import Literal

import msgspec


class Finding(msgspec.Struct, frozen=True):
    """An `error` stops the site from taking part; a `warning` may spoil or expose its part."""

    severity: Literal["error", "warning", "note"]
    column: str | None
    message: str
