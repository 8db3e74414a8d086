"""What a site knows of its source, and so what a new study gets. It does no I/O."""

from datetime import datetime, timedelta
from typing import NamedTuple, Self

from msgspec import Struct
from msgspec.structs import replace

from fedeffect.data.sources.files import Stamp
from fedeffect.data.sources.source import NotRefreshed, Source, TableError, Unreadable
from fedeffect.site.loading.manifest import Manifest

SETTLED_S = 30.0
"""A file that the node could not read, and that has not changed for so long, is finished. A judgement."""
_TICK_NS = 10_000_000  # the longest of the clock that stamps files
_ADVICE = "The site takes no new study until `fedeffect site refresh` is run."


class Look(NamedTuple):
    settings: str
    """A hash of all that decides how the source is read."""
    export: str = ""
    """A hash that changes when files are written."""
    state: str | None = None
    """Changes whenever the rows may have. None if only reading them could tell."""
    chain: tuple[Stamp, ...] = ()
    """If the source is one file: that file, its folder and the folder above."""
    born_ns: int = 0
    is_parquet: bool = False

    @property
    def shows_rename(self) -> bool:
        """A rename of the file or its folder stamps both that and its holder, after the last write.

        Within a tick of that write it leaves no stamp of its own, and then no later change may hide it.
        """
        return any(
            min(moved.changed_ns, holder.modified_ns) >= self.chain[0].modified_ns
            and (
                moved.changed_ns != moved.modified_ns
                or abs(holder.modified_ns - moved.changed_ns) <= _TICK_NS
            )
            for moved, holder in zip(self.chain, self.chain[1:], strict=False)
        )


class Failure(Struct, frozen=True):
    settings: str
    export: str
    message: str
    reason: str | None
    """What studies are told. With none, they wait."""
    found_at: datetime | None = None
    """If the node found it by itself, so that the file may be unfinished."""

    @classmethod
    def of(cls, error: TableError, look: Look, source: Source, found_at: datetime | None) -> Self | None:
        """None if another try may do better. Files that a refresh calls whole are at fault, if no disk is."""
        is_in_files = not (found_at or source.is_database or getattr(error.__context__, "errno", None))
        if not (is_in_files or isinstance(error, Unreadable | NotRefreshed)):
            return None
        reason = getattr(error, "reason", Unreadable("").reason)
        message = str(error) if found_at else f"The last refresh failed. {reason} {_ADVICE}"
        return cls(look.settings, look.export, message, reason, found_at)


class State(Struct, frozen=True):
    """Each accepted export begins a new one."""

    accepted: Manifest | None = None
    is_revoked: bool = False
    """A count has since shown that the accepted export is not whole."""
    awaits_count: bool = False
    failure: Failure | None = None
    written: tuple[int, int] | None = None
    """The inode and birth of a lone file that was seen being written where it lies."""

    @property
    def standing(self) -> Manifest | None:
        return None if self.is_revoked else self.accepted

    def is_young(self, max_age_hours: float | None, now: datetime) -> bool:
        age = (now - self.standing.refreshed).total_seconds() if self.standing else -1
        return 0 <= age < 3600 * (max_age_hours or 0)

    def needs_no_refresh(self, look: Look) -> bool:
        """Whether the source is a new lone file that shows by itself that it is whole.

        It does if it was renamed into place, or is Parquet, whose index is written last. But a job that has
        given a count will give another, and the file waits for that.
        """
        last = self.accepted
        if not look.chain or self.awaits_count or (last and (last.is_counted or last.state == look.state)):
            return False
        file, before = look.chain[0], last and last.lone_file
        if look.is_parquet or not (last and before and before.path == file.path):
            return True
        is_last = file.inode == before.inode and last.born_ns in (None, look.born_ns)
        return look.shows_rename and not is_last and (file.inode, look.born_ns) != self.written

    def seen(self, look: Look) -> Self:
        """Whatever then happens to such a file's stamps is no rename."""
        is_written = look.chain and not (look.is_parquet or look.shows_rename)
        is_new = self.accepted and self.accepted.state != look.state
        return replace(self, written=(look.chain[0].inode, look.born_ns)) if is_written and is_new else self

    def miscounted(self, found: Manifest) -> Self:
        """The count also refuses the accepted export, if that is the same and was never counted."""
        last = self.accepted
        return replace(self, is_revoked=True) if last and not last.is_counted and last.lists(found) else self

    def dated(self, found: Manifest) -> Manifest:
        """A stated date holds for the rows that it was first given for."""
        if not ((last := self.accepted) and found.stated_date and found.stated_date == last.stated_date):
            return found
        return replace(found, is_outdated=last.is_outdated or not last.lists(found))

    def fault(self, look: Look, now: datetime, *, may_load: bool = True) -> TableError | None:
        """Why the last load of this export failed. Other settings earn another try, if the node may load."""
        if not (failure := self.failure) or failure.export != look.export:
            return None
        if failure.settings != look.settings and (may_load or failure.found_at):
            return None
        if not (failure.found_at and failure.reason):
            return NotRefreshed(failure.message, failure.reason)
        error = Unreadable(failure.message, reason=failure.reason)
        error.is_lasting = now >= failure.found_at + timedelta(seconds=SETTLED_S)
        return error

    def refusal(self, look: Look, now: datetime, *, is_seen: bool = True) -> TableError:
        """For a new study, once the source is not what was accepted."""
        change = "has not been loaded"
        if last := self.standing:
            when = f"{last.refreshed:%Y-%m-%d %H:%M} UTC"
            change = f"{'has' if is_seen else 'may have'} changed since it was loaded at {when}"
        return self.fault(look, now, may_load=False) or NotRefreshed(f"The source {change}. {_ADVICE}")


def as_expected(look: Look, listed: Manifest | None, found: Manifest) -> Manifest:
    """Of a load that nobody asked for: it has the parts that are `listed`, or else the file that was seen."""
    if not (listed.lists(found) if listed else found.state == look.state):
        raise NotRefreshed(f"The source has changed since it was loaded. {_ADVICE}")
    return replace(found, refreshed=listed.refreshed, is_counted=listed.is_counted) if listed else found
