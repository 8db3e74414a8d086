"""A coordinator's commands leave another member's home alone."""

import pytest

from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from tests.end_to_end.test_deploying import enrol, step


@pytest.mark.parametrize("command", ["found", "restore ."])
def test_a_sites_home_gets_no_ledger(tmp_path, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    Authority.create(tmp_path / "authority", Network("test", (Replica("c1", "127.0.0.1", 0, 0),)))
    home = enrol(tmp_path, "site", "county")
    assert "not of a coordinator" in step("coordinator", *command.split(), "--home", home, expect=2)
    assert not (home / "data").exists()
