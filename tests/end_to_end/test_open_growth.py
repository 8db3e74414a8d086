"""A growth must not stop a working network."""

import os
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from fedeffect.client import Client
from fedeffect.ledger import find_etcd
from fedeffect.ledger.membership import STEP_S
from fedeffect.wire import routes
from fedeffect.wire.network_api import Revocation
from tests.end_to_end.network import eventually
from tests.end_to_end.test_deploying import enrol
from tests.end_to_end.test_resizing import Machines

pytestmark = pytest.mark.skipif(not find_etcd(), reason="needs etcd")

DEAF_ETCD = """#!/bin/bash
exec {etcd} "${{@/--listen-peer-urls=https:\\/\\/127.0.0./--listen-peer-urls=https://127.0.1.}}"
"""
"""It listens at another address than its peers dial, so they find its port closed."""


def test_a_lone_coordinator_goes_on_if_it_grows_with_every_etcd_port_closed(tmp_path, monkeypatch, capfd):
    monkeypatch.chdir(tmp_path)
    (etcd := tmp_path / "etcd").write_text(DEAF_ETCD.format(etcd=find_etcd()))
    etcd.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    with ExitStack() as stack:
        machines = Machines(stack, ["c1"], "etcd")
        machines.follow("fedeffect network grow c2=c2.example.org --authority authority --home operator")
        enrol(Path(), "coordinator", "c2")
        machines.start("c2")
        eventually(lambda: [*tmp_path.glob("c?/data/ledger/arbiter*")])  # one has begun to use etcd
        time.sleep(3 * STEP_S)  # in which a newcomer would get its vote
        with Client(Path("operator"), patience_s=8) as operator:
            operator.call(routes.WITHDRAW, site="county")
        assert "etcd's port is closed at c1" in capfd.readouterr().err
        etcd.unlink()
        eventually(lambda: [*tmp_path.glob("c2/data/ledger/arbiter*")])  # with the port open, it votes
        machines.operator.call(routes.REVOKE, Revocation(serials=("a1",)))
