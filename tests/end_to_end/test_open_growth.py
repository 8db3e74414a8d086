"""A growth that stops a working network."""

import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from fedeffect.client import Client, Unreachable
from fedeffect.ledger import find_etcd
from fedeffect.wire import routes
from tests.end_to_end.network import eventually
from tests.end_to_end.test_deploying import enrol
from tests.end_to_end.test_resizing import Machines

pytestmark = pytest.mark.skipif(not find_etcd(), reason="needs etcd")

DEAF_ETCD = """#!/bin/bash
exec {etcd} "${{@/--listen-peer-urls=https:\\/\\/127.0.0./--listen-peer-urls=https://127.0.1.}}"
"""
"""It listens at another address than its peers dial, so they find its port closed."""


@pytest.mark.xfail(strict=True, raises=Unreachable, reason="journal/bugs/grow-with-closed-etcd-port.md")
def test_a_lone_coordinator_goes_on_if_it_grows_with_every_etcd_port_closed(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (etcd := tmp_path / "etcd").write_text(DEAF_ETCD.format(etcd=find_etcd()))
    etcd.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    with ExitStack() as stack:
        machines = Machines(stack, ["c1"])
        machines.follow("fedeffect network grow c2=c2.example.org --authority authority --home operator")
        enrol(Path(), "coordinator", "c2")
        machines.start("c2")
        eventually(lambda: [*tmp_path.glob("c2/data/ledger/arbiter*")])  # it has begun to use etcd
        with Client(Path("operator"), patience_s=8) as operator:
            operator.call(routes.WITHDRAW, site="county")
