"""A user's file is replaced whole or not at all."""

import os
import subprocess
import sys

from fedeffect.support.disk import write_text


def test_a_full_disk_leaves_the_earlier_file_and_is_reported_by_its_name(tmp_path):
    (report := tmp_path / "report.html").write_text("earlier" * 2000)
    script = (
        "import pathlib, resource, sys; from fedeffect.support.disk import write_text\n"
        "resource.setrlimit(resource.RLIMIT_FSIZE, (8192, 8192))\n"
        "write_text(pathlib.Path(sys.argv[1]), 'later' * 4000)"
    )
    done = subprocess.run([sys.executable, "-B", "-c", script, report], capture_output=True, text=True)
    assert done.stderr.strip().endswith(f"File too large: '{report}'")
    assert report.read_text() == "earlier" * 2000 and [*tmp_path.iterdir()] == [report]


def test_a_link_and_a_files_permissions_are_kept(tmp_path):
    (report := tmp_path / "report.html").touch(0o600)
    (link := tmp_path / "latest.html").symlink_to(report)
    write_text(link, "later")
    assert link.is_symlink() and report.read_text() == "later" and report.stat().st_mode & 0o777 == 0o600


def test_a_pipe_is_written_to(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with os.fdopen(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)) as reader:
        write_text(pipe, "later")
        assert reader.read() == "later"
