"""A growth must not stop a working network."""

import socket
import time
from contextlib import ExitStack
from pathlib import Path

from fedeffect.client import Client
from fedeffect.ledger.membership import STEP_S
from fedeffect.wire import routes
from fedeffect.wire.network_api import Revocation
from tests.end_to_end.network import eventually
from tests.end_to_end.test_deploying import enrol
from tests.end_to_end.test_resizing import Machines


def test_a_lone_coordinator_goes_on_if_it_grows_while_the_newcomers_port_is_closed(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        machines = Machines(stack, ["c1"])
        machines.follow("fedeffect network grow c2=c2.example.org --authority authority --home operator")
        enrol(Path(), "coordinator", "c2")
        (settings := Path("c2/coordinator.toml")).write_text('listen = "127.0.1.2"\n')  # c1 dials 127.0.0.2
        machines.start("c2")
        eventually(lambda: is_listening("127.0.1.2", machines.port))
        time.sleep(3 * STEP_S)  # in which a newcomer would get its vote
        with Client(Path("operator"), patience_s=8) as operator:
            operator.call(routes.WITHDRAW, site="county")
        machines.kill("c2")
        settings.unlink()
        machines.start("c2")
        machines.await_coordinators("c1", "c2")
        machines.operator.call(routes.REVOKE, Revocation(serials=("a1",)))


def is_listening(host, port):
    with socket.socket() as caller:
        return caller.connect_ex((host, port)) == 0
