"""Files that must outlast a power cut are synced, with their folders."""

import os
from contextlib import closing
from types import SimpleNamespace

import pytest

from fedeffect.site.database import Database
from fedeffect.site.tasks.pins import Pins
from fedeffect.support import disk


@pytest.fixture
def synced(monkeypatch):
    inodes = set()
    monkeypatch.setattr(disk, "is_disposable", lambda _: False)
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.add(os.fstat(descriptor).st_ino))
    return lambda path: {path.stat().st_ino, path.parent.stat().st_ino} <= inodes


def test_a_pin_is_on_the_disk_before_its_study_is_answered(tmp_path, synced):
    snapshots = SimpleNamespace(current=lambda _: SimpleNamespace(version="v1"))
    with closing(Database(tmp_path / "site.db")) as database:
        Pins(database, snapshots, tmp_path / "pins").snapshot(
            SimpleNamespace(study="s", submitted=1.0, pin=None)
        )
    (file,) = (tmp_path / "pins").iterdir()
    assert synced(file)


def test_so_is_a_file_that_has_replaced_another(tmp_path, synced):
    disk.write_text(tmp_path / "tables.json", "{}")
    assert synced(tmp_path / "tables.json")
