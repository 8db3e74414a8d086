import sqlite3
from contextlib import closing
from functools import partial

import pytest

from fedeffect.site import database
from fedeffect.site.database import Database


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
