import sqlite3
from contextlib import closing, nullcontext
from functools import partial

import pytest

from fedeffect.site import database
from fedeffect.site.database import Database, DatabaseDamaged


def test_a_command_never_writes_while_the_node_may_be_in_a_checkpoint(tmp_path, monkeypatch):
    """A checkpoint runs after the commit, when SQLite's own lock has ended."""
    monkeypatch.setattr(database, "_PATIENCE_S", 0.05, raising=False)
    path = tmp_path / "site.sqlite"
    with closing(Database(path)) as node, closing(Database(path)) as command:
        with node.transaction() as connection:
            node.change("INSERT INTO pins VALUES ('node', 'v')")
            assert not connection.in_transaction
            with pytest.raises(sqlite3.OperationalError, match="locked"):
                command.change("INSERT INTO pins VALUES ('command', 'v')")
            assert command.value("SELECT count(*) FROM pins") == 1
        assert command.change("INSERT INTO pins VALUES ('command', 'v')") == 1


def without_shared_memory(connect, path, **options):
    return connect(f"file:{path}?vfs=unix-dotfile", uri=True, **options)


def test_a_disk_that_cannot_keep_the_log_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite3, "connect", partial(without_shared_memory, sqlite3.connect))
    with pytest.raises(sqlite3.DatabaseError, match="use a local disk"):
        Database(tmp_path / "site.sqlite")


@pytest.mark.parametrize("damage", ["none", "a bit", "not text", "a column's name", "a block"])
def test_damage_that_sqlite_reads_as_other_values_is_found(tmp_path, damage):
    for cost in ("1", "2"):
        with closing(Database(path := tmp_path / "site.sqlite")) as database:
            database.change("REPLACE INTO spending VALUES ('key', 'ann', 1, ?, 0.1)", f"cost {cost}")
            database.change("UPDATE spending SET spent = spent + 0.9")
            database.change("INSERT INTO pins VALUES ('s', 'v')")
            database.change("INSERT INTO pinned_for VALUES ('s', 2)")
            assert database.change("DELETE FROM pins") == 1
    content = bytearray(path.read_bytes())
    at = content.index(b"spent REAL" if damage == "a column's name" else b"cost 2")
    content[at] ^= {"none": 0, "not text": 0x80}.get(damage, 1)
    if damage == "a block":
        content[at - at % 4096 : at - at % 4096 + 4096] = bytes(4096)
    path.write_bytes(content)
    with nullcontext() if damage == "none" else pytest.raises(DatabaseDamaged):
        Database(path).close()
