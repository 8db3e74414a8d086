"""The faults that a site waits out, and the one word that the network is told of each."""

import errno
import sqlite3

import msgspec

from fedeffect.data.sources.source import NotRefreshed, TableError, Unreadable
from fedeffect.site.access.policy import PolicyError
from fedeffect.support.disk import NO_ROOM
from fedeffect.wire import api
from fedeffect.wire.dial import Unreachable
from fedeffect.wire.endpoint import Rejected


class MachineFault(Exception):
    """Stands for an unexpected error that another try may not meet. That one's text may quote a patient."""


PASSING_FAULTS = (OSError, sqlite3.Error, TableError, MachineFault, MemoryError)
"""Faults that a site waits out and never turns into a refusal: a full disk, a machine short of memory, or a
table that is out of reach or half copied. But see `lasting_reason`."""
_SHORTAGES = (errno.EAGAIN, errno.EMFILE, errno.ENFILE, errno.ENOMEM)

TROUBLE = (Unreachable, Rejected, PolicyError, msgspec.DecodeError, *PASSING_FAULTS)
"""The errors after which the node tries again. Any other is a bug, and stops it."""


def lasting_reason(error: BaseException) -> str | None:
    """What to tell a study of a table that no waiting will mend."""
    if (isinstance(error, Unreadable) and error.is_lasting) or (
        isinstance(error, NotRefreshed) and error.reason
    ):
        return f"{error.reason} `fedeffect site check` at the hospital says more."
    return None


def trouble_of(error: BaseException) -> api.Trouble | None:
    """The kind of trouble to report, or None for a network fault. A full disk is tested for first, since it
    also makes a table fail to load."""
    if _is_full(error):
        return "disk_full"
    if isinstance(error, MachineFault | MemoryError) or getattr(error, "errno", None) in _SHORTAGES:
        return "machine"
    if isinstance(error, PolicyError):
        return "policy"
    if isinstance(error, NotRefreshed):
        return "not_refreshed"
    if isinstance(error, TableError):
        return "table"
    return "disk" if isinstance(error, PASSING_FAULTS) else None


def _is_full(error: BaseException | None) -> bool:
    return error is not None and (
        getattr(error, "errno", None) in NO_ROOM
        or getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL
        or _is_full(error.__context__)
    )
