"""What writing in a home leaves behind: after a failure, and when root does it in another user's."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest

from fedeffect.identity import home
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from tests.end_to_end.network import eventually
from tests.end_to_end.test_deploying import enrol, step

USER = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")


def users_home(root, role):
    Authority.create(root / "authority", Network("test", (Replica("c1", "127.0.0.1", 0, 0),)))
    path = enrol(root, role, "c1")
    for each in (path, *path.rglob("*")):
        os.chown(each, USER, USER)
    return path


def roots(path):
    return {each.name for each in path.rglob("*") if each.lstat().st_uid == 0}


def test_a_write_that_fails_leaves_nothing(tmp_path, monkeypatch):
    def no_room(path):
        raise OSError(errno.ENOSPC, "No space left on device")

    home.write_file(mark := tmp_path / "mark", b"old")
    monkeypatch.setattr(home, "sync_path", no_room)
    with pytest.raises(OSError, match="No space"):
        home.write_file(mark, b"new")
    assert ([*tmp_path.iterdir()], mark.read_bytes()) == ([mark], b"old")


@as_root
def test_a_running_node_can_read_roots_withdrawal_at_once(tmp_path):
    DecisionStore(SiteHome(path := users_home(tmp_path, "site"))).withdraw()
    assert not roots(path)


@as_root
@pytest.mark.parametrize(
    ("role", "command"),
    [
        ("site", "site rejoin"),
        ("site", "site held"),
        ("site", "enrol request site c1 --out request"),
        ("coordinator", "coordinator found"),
    ],
)
def test_a_command_of_roots_leaves_the_home_to_its_user(tmp_path, monkeypatch, role, command):
    monkeypatch.chdir(tmp_path)
    step(*command.split(), "--home", path := users_home(tmp_path, role))
    assert not roots(path)


@as_root
@pytest.mark.parametrize("role", ["coordinator", "site"])
def test_a_node_that_root_ran_leaves_the_home_to_its_user(tmp_path, monkeypatch, role):
    monkeypatch.chdir(tmp_path)
    path = users_home(tmp_path, role)
    if role == "coordinator":
        step("coordinator", "found", "--home", path)
    else:
        (table := tmp_path / "stays.csv").write_text("age\n70\n")
        (path / "site.toml").write_text(f'[source]\npath = "{table}"\n')
    made = "data/scratch" if role == "coordinator" else "data/snapshots/*.state"
    node = subprocess.Popen([sys.executable, "-m", "fedeffect", role, "--home", path], stderr=subprocess.PIPE)
    try:
        eventually(lambda: [*path.glob(made)] and "started" in os.read(node.stderr.fileno(), 65536).decode())
    finally:
        node.terminate()
        node.communicate(timeout=60)
    assert not roots(path)


@as_root
def test_roots_settings_tables_and_linked_files_stay_its_own(tmp_path):
    site = SiteHome(users_home(tmp_path, "site"))
    site.make_folders()
    (elsewhere := tmp_path / "elsewhere").mkdir()
    for file in (site.data / "extract.csv", elsewhere / "soft", elsewhere / "hard"):
        file.touch()
    os.chown(site.policy_file, 0, 0)
    (site.record_folder / "folder").symlink_to(elsewhere)
    (site.record_folder / "soft").symlink_to(elsewhere / "soft")
    (site.record_folder / "hard").hardlink_to(elsewhere / "hard")
    step("site", "held", "--home", site.path)
    assert roots(site.path) == {"policy.toml", "extract.csv", "folder", "soft", "hard"}
    assert roots(elsewhere) == {"soft", "hard"} and elsewhere.stat().st_uid == 0


def test_a_withdrawal_that_an_earlier_release_left_unreadable_can_be_told(tmp_path, monkeypatch):
    def read_text(path, read=Path.read_text, **options):
        if path.name == "withdrawn":
            raise PermissionError(errno.EACCES, "Permission denied")
        return read(path, **options)

    Authority.create(tmp_path / "authority", Network("test", (Replica("c1", "127.0.0.1", 0, 0),)))
    site = SiteHome(enrol(tmp_path, "site", "county"))
    site.withdrawn_file.touch()
    monkeypatch.setattr(Path, "read_text", read_text)
    assert DecisionStore(site).carry_over().log.standing("withdrawal")
