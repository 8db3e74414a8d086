"""Keeps the release log's last line in the database, since a chain of hashes cannot show a missing end."""

from pathlib import Path

from fedeffect.site.database import Database
from fedeffect.site.release.release_log import Head, LogBroken, ReleaseLog, once_had


class LogTail:
    def __init__(self, database: Database) -> None:
        self._database = database

    def note(self, head: Head) -> None:
        """Call it once the line is on disk, so that a power cut can leave this behind, but not ahead."""
        self._database.change("REPLACE INTO log_head VALUES (1, ?, ?)", *head, durable=False)

    def check(self, log_file: Path) -> None:
        if self._is_missing_from(log_file):
            raise LogBroken(
                f"{log_file} has lost its end, or was replaced. A node that starts marks the gap."
            )

    def mark_any_gap(self, log: ReleaseLog) -> None:
        """The network restores only the answers that it counted, so the log itself says that more is gone."""
        if self._is_missing_from(log.path):
            log.append("gap", b"", "entries were lost here")
            self.note(log.head)

    def _is_missing_from(self, log_file: Path) -> bool:
        noted = self._database.rows("SELECT log_bytes, log_line FROM log_head")
        return any(not once_had(log_file, Head(*head)) for head in noted)
