import os

import pytest

from fedeffect.site.home import RecordLost
from fedeffect.site.release.release_log import LogBroken, ReleaseLog, read_log


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "log"
    log = ReleaseLog(path)
    for size in (10, 20, 30):
        log.append("summary", b"x" * size, "fit")
    log.close()
    return path


def test_the_chain_continues_after_a_restart(path):
    ReleaseLog(path).append("poll", b"{}", "long " * 100_000)
    ReleaseLog(path).append("poll", b"{ }", "")
    assert [(e.number, e.bytes) for e in read_log(path)] == [(1, 10), (2, 20), (3, 30), (4, 2), (5, 3)]


@pytest.mark.parametrize(
    "edit",
    [
        lambda lines: lines[1:],
        lambda lines: [lines[0], lines[2]],
        lambda lines: [lines[1], lines[0], lines[2]],
        lambda lines: [lines[0], lines[1].replace(b'"bytes":20', b'"bytes":2'), lines[2]],
        lambda lines: [lines[0], b"\xff\n", lines[2]],
    ],
)
def test_an_edit_is_found(path, edit):
    path.write_bytes(b"".join(edit(path.read_bytes().splitlines(keepends=True))))
    with pytest.raises(LogBroken, match="Line"):
        list(read_log(path))


def test_a_line_torn_by_a_crash_is_dropped(path):
    path.write_bytes(path.read_bytes()[:-25])
    assert [entry.bytes for entry in read_log(path)] == [10, 20]
    ReleaseLog(path).append("summary", b"x" * 40, "fit")
    assert [entry.bytes for entry in read_log(path)] == [10, 20, 40]


def test_an_append_that_fails_leaves_the_chain_whole(path, monkeypatch):
    def full(_):
        raise OSError("No space left on device")

    log = ReleaseLog(path)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", full)
        with pytest.raises(OSError, match="No space"):
            log.append("summary", b"never sent", "fit")
    log.append("summary", b"x" * 40, "fit")
    assert [entry.bytes for entry in read_log(path)] == [10, 20, 30, 40]


def test_a_longer_log_that_is_copied_over_the_open_one_is_left_whole(path):
    log = ReleaseLog(rebuilt := path.with_name("rebuilt"))
    log.append("poll", b"{}", "")
    rebuilt.write_bytes(path.read_bytes())
    with pytest.raises(RecordLost):
        log.append("poll", b"{}", "")
    assert rebuilt.read_bytes() == path.read_bytes()
