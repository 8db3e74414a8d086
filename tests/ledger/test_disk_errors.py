"""Syncs that fail, and files that cannot be read."""

import asyncio
import errno
import os
import shutil
import threading
from contextlib import closing

import pytest

from fedeffect.ledger import Unavailable, files
from fedeffect.ledger.files import FileFolder


class Linux:
    """Reports one failed write-out of a file, and then calls it clean. `lost` are the inodes that it hit."""

    def __init__(self, monkeypatch):
        self.is_failing, self.lost, self.pins = True, set(), []
        self.reported, self.resume = threading.Event(), threading.Event()
        self.resume.set()
        monkeypatch.setattr(os, "fsync", self.fsync)

    def fsync(self, descriptor):
        is_file = not os.path.isdir(f"/dev/fd/{descriptor}")  # noqa: PTH112
        if self.is_failing and is_file and (inode := os.fstat(descriptor).st_ino) not in self.lost:
            self.lost.add(inode)
            self.pins.append(os.dup(descriptor))  # so that no new file takes its number
            self.reported.set()
            self.resume.wait(5)
            raise OSError(errno.EIO, "Input/output error")


@pytest.fixture
def linux(monkeypatch):
    yield (system := Linux(monkeypatch))
    for descriptor in system.pins:
        os.close(descriptor)


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_file_whose_sync_failed_counts_only_once_it_is_written_again(tmp_path, linux, restarts):
    with closing(FileFolder(tmp_path)) as first:
        digest = await first.put(b"request")
        with pytest.raises(Unavailable):
            await first.secure([digest])
        with closing(FileFolder(tmp_path) if restarts else first) as folder:
            with pytest.raises(Unavailable):
                await folder.secure([digest])
            assert folder.path(digest).read_bytes() == b"request"
            linux.is_failing = False
            assert await folder.secure([digest]) == []
            assert folder.path(digest).stat().st_ino not in linux.lost
            assert folder.path(digest).read_bytes() == b"request"


async def test_a_doubt_outlasts_a_restart_after_the_files_folder_was_deleted(tmp_path, linux):
    with closing(FileFolder(tmp_path / "files")) as first:
        shutil.rmtree(tmp_path / "files")
        await first.examine()
        with pytest.raises(Unavailable):
            await first.secure([digest := await first.put(b"request")])
    linux.is_failing = False
    with closing(FileFolder(tmp_path / "files")) as folder:
        assert await folder.secure([digest]) == []
        assert folder.path(digest).stat().st_ino not in linux.lost


async def test_a_doubt_outlasts_a_read_that_fails_once(tmp_path, linux, monkeypatch):
    def fail_once(*_, **__):
        monkeypatch.delattr(files, "open")
        raise OSError(errno.EIO, "Input/output error")

    with closing(FileFolder(tmp_path)) as folder:
        with pytest.raises(Unavailable):
            await folder.secure([digest := await folder.put(b"request")])
        linux.is_failing = False
        monkeypatch.setattr(files, "open", fail_once, raising=False)
        assert await folder.secure([digest]) == [digest]
        assert await folder.secure([digest]) == []
        assert folder.path(digest).stat().st_ino not in linux.lost


async def test_a_second_sync_at_the_same_moment_does_not_miss_the_failure(tmp_path, linux):
    with closing(FileFolder(tmp_path)) as folder:
        digest = await folder.put(b"request")
        linux.resume.clear()
        first = asyncio.create_task(folder.secure([digest]))
        await asyncio.to_thread(linux.reported.wait)
        second = asyncio.create_task(folder.secure([digest]))
        await asyncio.wait([second], timeout=0.2)
        linux.resume.set()
        outcomes = await asyncio.gather(first, second, return_exceptions=True)
        assert all(isinstance(outcome, Unavailable) for outcome in outcomes)


@pytest.mark.skipif(not os.path.exists("/proc/self/mem"), reason="needs a file that gives EIO")  # noqa: PTH110
@pytest.mark.parametrize("cure", ["another copy", "the error passes"])
async def test_an_unreadable_file_counts_as_absent_and_spoils_no_other(tmp_path, cure):
    with closing(FileFolder(tmp_path)) as folder:
        bad, *good = digests = [await folder.put(bytes([number])) for number in range(8)]
        await folder.secure(digests)
        kept = folder.path(bad).rename(tmp_path / "kept")
        folder.path(bad).symlink_to("/proc/self/mem")
        assert await folder.secure(digests) == await folder.lacking(digests) == [bad]
        assert await folder.read_small([bad, good[0]]) == {bad: None, good[0]: b"\1"}
        assert folder.path(bad).is_symlink()
        if cure == "another copy":
            await folder.put(b"\0")
        else:
            kept.replace(folder.path(bad))
        assert await folder.lacking(digests) == await folder.secure(digests) == []
        assert await folder.read(bad) == b"\0"
