"""Generated sequences of exports, refusals, kills, restarts and edits, against what the hospital knows."""

import os
import random
import shutil
import time
from contextlib import nullcontext, suppress

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.source import Source, TableError
from fedeffect.site.access.policy import OmopRules, Policy, open_policy
from fedeffect.site.loading import changes, loader
from fedeffect.site.troubles import lasting_reason
from fedeffect.support.disk import birth_ns
from tests.site.loading.homes import Site

NAMES = {"csv": "t.csv", "parquet": "t.parquet", "folder": "parts/a.parquet"}


class Killed(BaseException):
    pass


class Story:
    """Each export has a number of rows of its own."""

    def __init__(self, folder, kind, chance, monkeypatch):
        self.kind, self.chance, self.monkeypatch = kind, chance, monkeypatch
        self.file, self.rows = folder / "exports" / NAMES[kind], 10
        self.file.parent.mkdir(parents=True)
        self.write(self.file)
        self.site = Site(
            folder / "home", Source(path=str(self.file.parent if kind == "folder" else self.file))
        )
        self.accepted, self.was_counted = self.rows, False
        self.awaits_count = self.has_failed = self.has_stray = False

    def write(self, path):
        self.rows += 1
        self.has_failed = False
        table = pa.table({"age": range(self.rows), "died": [0] * self.rows})
        (pyarrow.csv.write_csv if self.kind == "csv" else pq.write_table)(table, path)

    def shows_itself(self):
        if self.kind != "folder" and not self.awaits_count:
            self.accepted, self.was_counted = self.rows, False

    def renames(self):
        """Twice, so that the file may get its old inode back, if its birth can tell the two apart."""
        staged, born = self.file.with_name(".staged"), birth_ns(self.file)
        for _ in range(self.chance.randint(1, 2 if born else 1)):
            while staged.touch() or 0 < birth_ns(staged) <= born:  # it comes a tick after the last export
                staged.unlink()
            self.write(staged)
            staged.replace(self.file)
        self.shows_itself()

    def overwrites(self):
        (lock := self.file.with_name(".lock")).touch()
        if self.chance.random() < 0.5:
            self.file.replace(self.file.with_name(".yesterday"))
        self.write(self.file)
        if self.kind == "parquet":
            self.shows_itself()
        else:
            while self.file.stat().st_mtime_ns <= self.file.parent.stat().st_mtime_ns:  # it outlasts a tick
                os.utime(self.file)
            self.check()
        lock.unlink()

    def sets_the_mode(self):
        self.file.chmod(self.chance.choice([0o600, 0o640]))

    def refreshes(self, **count):
        with pytest.raises(TableError, match="copy") if self.has_stray else nullcontext():
            self.site.refresh(**count)
        self.has_failed, self.awaits_count = self.has_stray, self.awaits_count or bool(count)
        if not self.has_stray:
            self.accepted, self.was_counted, self.awaits_count = self.rows, bool(count), bool(count)

    def counts(self):
        self.refreshes(**{"": self.rows})

    def miscounts(self):
        with pytest.raises(TableError):
            self.site.refresh(**{"": self.rows + 1})
        self.awaits_count = self.has_failed = True
        if self.accepted == self.rows and not (self.was_counted or self.has_stray):
            self.accepted = None

    def is_killed(self):
        def die(path, content, write=loader.write_file):
            if path == self.site.home.manifest_file:
                raise Killed
            write(path, content)

        with self.monkeypatch.context() as patched, pytest.raises((Killed, TableError)):
            patched.setattr(loader, "write_file", die)
            self.site.refresh(**{"": self.rows})
        self.awaits_count, self.has_failed = True, self.has_failed or self.has_stray

    def leaves_or_removes_a_backup(self):
        if self.kind == "folder":
            backup = self.file.with_suffix(".parquet.bak")
            backup.unlink() if self.has_stray else backup.write_bytes(time.time_ns().to_bytes(16))
            self.has_stray, self.has_failed = not self.has_stray, None  # an earlier failure may be true again

    def restarts(self):
        self.site.restart()

    def edits(self):
        self.site.set(missing=("", str(-self.chance.randrange(1, 10**9))))

    def edits_the_policy(self):
        self.site.policy = self.chance.choice([open_policy(), Policy(omop=OmopRules(("drug",)))])

    def loses_its_data(self):
        shutil.rmtree(self.site.home.data, ignore_errors=True)

    def check(self):
        with suppress(TableError):
            self.site.loader.look_if_due(nullcontext)
        if self.accepted == self.rows and not self.has_stray:
            assert self.site.loader.current().rows == self.rows
            return
        with pytest.raises(TableError) as raised:
            self.site.loader.current()
        assert self.has_failed in (None, bool(lasting_reason(raised.value)))


STEPS = [name for name in vars(Story) if name[0] != "_" and name not in ("write", "shows_itself", "check")]


@pytest.mark.parametrize("kind", NAMES)
@pytest.mark.parametrize("seed", range(12))
def test_studies_get_the_accepted_export_or_the_true_cause(tmp_path, monkeypatch, kind, seed):
    monkeypatch.setattr(changes, "_LEAST_PAUSE_S", 0)
    monkeypatch.setattr(changes, "_IDLE_TIMES", 0)
    story = Story(tmp_path, kind, chance := random.Random(seed), monkeypatch)
    for step in chance.choices([*STEPS, "refreshes", "renames", "overwrites"], k=40):
        print(step)
        getattr(story, step)()
        story.check()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="W30: it has the stamps of a renamed file"
)
def test_an_export_that_died_unseen_and_was_tidied_up_is_not_studied(tmp_path, monkeypatch):
    story = Story(tmp_path, "csv", random.Random(0), monkeypatch)
    (lock := story.file.with_name(".lock")).touch()
    story.file.replace(story.file.with_name(".yesterday"))
    story.write(story.file)
    lock.unlink()
    story.sets_the_mode()
    with pytest.raises(TableError):
        story.site.loader.current()
