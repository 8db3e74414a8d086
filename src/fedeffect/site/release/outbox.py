"""The exact bytes of what a site has sent: for the hospital to inspect, and to send again unchanged."""

from fedeffect.exact.message import sha256
from fedeffect.site.database import Database


class Outbox:
    def __init__(self, database: Database) -> None:
        self._database = database

    def keep(self, body: bytes, key: str | None = None) -> None:
        """Stores a body, unsynced, since the log has its hash. `key` names all that it was computed from."""
        digest = sha256(body)
        with self._database.transaction(durable=False) as database:
            database.execute("INSERT OR IGNORE INTO bodies VALUES (?, ?, ?)", (digest, len(body), body))
            if key:
                database.execute("INSERT OR REPLACE INTO answers VALUES (?, ?)", (key, digest))

    def body(self, digest: str) -> bytes | None:
        """The body with this hash, or None if it has been dropped for space, or is damaged."""
        body = self._database.value("SELECT body FROM bodies WHERE sha256 = ?", digest)
        if body is not None and sha256(body) != digest:
            self._database.change("DELETE FROM bodies WHERE sha256 = ?", digest)
            return None
        return body

    def answer(self, key: str) -> bytes | None:
        digest = self._database.value("SELECT sha256 FROM answers WHERE key = ?", key)
        return self.body(digest) if digest else None

    def shrink(self, limit_bytes: int) -> None:
        """Drop the oldest bodies. Their hashes stay in the log, and an answer can be computed again."""
        if (self._database.value("SELECT sum(bytes) FROM bodies") or 0) > limit_bytes:
            self._database.change(
                "DELETE FROM bodies WHERE rowid IN (SELECT id FROM "
                "(SELECT rowid AS id, sum(bytes) OVER (ORDER BY rowid DESC) AS newer FROM bodies) "
                "WHERE newer > ?)",
                limit_bytes * 3 // 4,
            )
