"""The faults that a site waits out, and the one word that the network is told of each."""

import errno
import sqlite3

import msgspec

from fedeffect.site.access.policy import PolicyError
from fedeffect.sources.source import TableError
from fedeffect.wire import api
from fedeffect.wire.dial import Unreachable
from fedeffect.wire.endpoint import Rejected

PASSING_FAULTS = (OSError, sqlite3.Error, TableError)
"""A full disk, or a table that is out of reach or half copied. However long it lasts, it is no refusal."""

TROUBLE = (Unreachable, Rejected, PolicyError, msgspec.DecodeError, *PASSING_FAULTS)
"""Anything else is a bug, and stops the node."""

_FULL = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


def trouble_of(error: BaseException) -> api.Trouble | None:
    """None for a fault of the network's. A table cannot be copied to a full disk, so that comes first."""
    if _is_full(error):
        return "disk_full"
    if isinstance(error, PolicyError):
        return "policy"
    if isinstance(error, TableError):
        return "table"
    return "disk" if isinstance(error, PASSING_FAULTS) else None


def _is_full(error: BaseException | None) -> bool:
    return error is not None and (
        getattr(error, "errno", None) in _FULL
        or getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL
        or _is_full(error.__context__)
    )
