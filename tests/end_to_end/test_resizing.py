"""The commands in docs/operating.md that grow, move and shrink, run as written while studies go on."""

import re
import shlex
import shutil
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pyarrow.parquet
import pytest

from fedeffect.cli.exits import Failure
from fedeffect.cli.network import shrink
from fedeffect.client import Client
from fedeffect.coordinator.cluster.home_record import network_name
from fedeffect.coordinator.cluster.machine_memory import MachineMemory
from fedeffect.identity.home import Home
from fedeffect.local.ports import Ports
from fedeffect.wire import routes
from tests.end_to_end import hospitals
from tests.end_to_end.network import COMMAND, PATIENCE_S, eventually
from tests.end_to_end.test_deploying import enrol, step

MANUAL = (Path(__file__).parents[2] / "docs/operating.md").read_text()
HOSTS = {f"c{n}.example.org": f"127.0.0.{n}" for n in range(1, 6)} | {"new.example.org": "127.0.0.6"}


class Machines:
    """A folder and a loopback address for each machine."""

    def __init__(self, stack, founders):
        self.running, ports = {}, stack.enter_context(Ports())
        stack.callback(lambda: [self.kill(name) for name in list(self.running)])
        self.port = ports.claim_in_a_row(2)  # members' and peers'
        self.follow(
            "fedeffect network create trial --authority authority "
            + " ".join(f"--coordinator {name}={name}.example.org" for name in founders)
        )
        for role, name in [
            ("operator", "operator"),
            ("analyst", "ada"),
            ("analyst", "bo"),
            ("site", "county"),
        ]:
            enrol(Path(), role, name)
        pyarrow.parquet.write_table(hospitals.table("county"), "county/patients.parquet")
        Path("county/policy.toml").write_text('[columns]\nany = ["age", "payer", "early", "readmitted"]\n')
        for name in founders:
            step("coordinator", "found", "--home", enrol(Path(), "coordinator", name))
            self.start(name)
        self.start("county", "site")
        self.operator = stack.enter_context(Client(Path("operator"), patience_s=PATIENCE_S))
        eventually(self.operator.sites)

    def start(self, name, role="coordinator"):
        self.running[name] = subprocess.Popen([*COMMAND, role, "--home", name])

    def kill(self, name):
        self.running[name].kill()
        self.running.pop(name).wait()

    def reboot(self, name):
        """A stopped coordinator's machine loses its memory."""
        MachineMemory(network_name(Home(Path(name))), name, Path(name), int).path.unlink(missing_ok=True)

    def follow(self, script, expect=0):
        for host, address in HOSTS.items():
            script = script.replace(host, f"{address}:{self.port}")
        for words in filter(None, (shlex.split(line, comments=True) for line in script.splitlines())):
            if words[:2] == ["systemctl", "stop"]:
                self.kill("c3")
            elif words[:3] == ["fedeffect", "coordinator", "--home"]:
                self.start(words[3])
            else:
                said = step(*words[1:], expect=expect)
        return said

    def await_coordinators(self, *names):
        def is_over():
            health = self.operator.call(routes.COORDINATORS)
            return health.reachable == names and health.replicas == len(names) and not health.sick

        eventually(is_over)


def test_shrink_does_not_succeed_while_the_coordinator_still_votes(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("fedeffect.cli.network.WAIT_S", 3.0)
    with ExitStack() as stack:
        machines = Machines(stack, ["c1", "c2", "c3"])
        machines.kill("c3")
        machines.follow("fedeffect network grow c4=c4.example.org --authority authority --home operator")
        with pytest.raises(Failure, match=r"not over\. Start c4 first"):
            shrink.callback(["c3"], Path("authority"), Path("operator"))


def test_a_growth_is_refused_while_a_port_is_taken_and_can_be_called_off_twice(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    grow = "fedeffect network grow c2=c2.example.org --authority authority --home operator"
    with ExitStack() as stack:
        machines = Machines(stack, ["c1"])
        with socket.create_server(("127.0.0.1", machines.port + 1)):
            assert "free that port" in machines.follow(grow, expect=2)
        machines.follow(grow)
        assert "c2" in Home(Path("operator")).network().by_name
        before = Path("authority/network.toml").read_bytes()
        for _ in range(2):
            Path("authority/network.toml").write_bytes(before)
            machines.follow("fedeffect network shrink c2 --authority authority --home operator")
        assert "c2" not in Path("authority/network.toml").read_text()


def test_a_restore_waits_for_nobody_who_has_lost_its_vote(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        machines = Machines(stack, ["c1", "c2", "c3"])
        machines.await_coordinators("c1", "c2", "c3")
        machines.follow("fedeffect coordinator backup --home c1 --out backup")
        machines.follow("fedeffect network shrink c2 c3 --authority authority --home operator")
        for name in ("c1", "c2", "c3"):
            machines.kill(name)
        for lost in ("c1/data", "c1"):
            shutil.rmtree(lost)
            if lost == "c1":
                enrol(Path(), "coordinator", "c1")
            machines.follow("fedeffect coordinator restore backup --home c1")
            machines.start("c1")
            machines.await_coordinators("c1")
            machines.kill("c1")


def test_a_lost_machine_is_replaced_at_a_new_address_and_the_site_goes_on_sealing(
    study, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        machines = Machines(stack, ["c1", "c2", "c3"])
        with Path("county/policy.toml").open("a") as policy:
            policy.write("[release]\nseal = true\n")
        client = stack.enter_context(Client(Path("ada"), patience_s=PATIENCE_S))
        machines.await_coordinators("c1", "c2", "c3")
        machines.follow("fedeffect site policy --accept --home county")
        before, old = client.run(study, progress=False), Home(Path("c3")).credential()
        machines.kill("c3")
        shutil.rmtree("c3")
        there, here = (line for line in documented("Replace a lost machine").splitlines() if line[0] != "#")
        machines.running["c3"] = subprocess.Popen([*COMMAND, *there.replace("HOME", "c3").split()[1:]])
        eventually(Path("c3/record/replaces").exists)
        assert "needs --home" in machines.follow(here.replace(" c3 ", " c3=new.example.org "), expect=2)
        machines.follow(here.replace(" c3 ", " c3=new.example.org ") + " --home operator")
        machines.await_coordinators("c1", "c2", "c3")
        eventually(lambda: not Home(Path("county")).network().is_current(old))
        after = client.run(study, progress=False)
        assert after.publication.digest == before.publication.digest and not after.status.unsealed


def documented(heading):
    return re.search(rf"### {heading}\n.*?```sh\n(.*?)```", MANUAL, re.DOTALL)[1]


def test_a_network_grows_moves_and_shrinks_while_studies_run(study, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    digests, is_over = {}, threading.Event()

    def analyse():
        with Client(Path("ada"), patience_s=PATIENCE_S) as client:
            while True:
                result = client.run(study, progress=False)
                digests[result.id] = result.publication.digest
                if is_over.wait(0.2):
                    return

    def one_more_study():
        before = len(digests)
        eventually(lambda: len(digests) > before + 1 or analyst.done())
        assert not analyst.done(), analyst.exception()

    with ExitStack() as stack:
        machines = Machines(stack, ["c1"])
        analyst = stack.enter_context(ThreadPoolExecutor(1)).submit(analyse)
        stack.callback(is_over.set)
        one_more_study()
        move = "fedeffect network move c1=new.example.org --authority authority --home operator --out g"
        assert "grow to three first" in machines.follow(move, expect=2)

        grow, join = documented("Grow").split("\n# ", 1)
        for added in (("c2", "c3"), ("c4", "c5")):
            for _ in range(2):
                machines.follow(grow.replace("c4", added[0]).replace("c5", added[1]))
            assert "is joining" in step("status", "--home", "operator")
            for name in added:
                machines.follow("# " + join.replace("c4", name).replace("HOME", name))
            eventually(lambda added=added: added[0] in machines.operator.call(routes.COORDINATORS).reachable)
            machines.kill("c1")  # between two steps
            machines.start("c1")
            machines.await_coordinators(*sorted(machines.running.keys() - {"county"}))
            one_more_study()

        assert "stop it first" in machines.follow(move, expect=2)
        machines.follow(documented("Move").replace("HOME", "c3"))
        machines.await_coordinators("c1", "c2", "c3", "c4", "c5")
        step("status", "--home", "bo")  # it still has only the first address

        machines.kill("c2")
        machines.follow(documented("Shrink"))
        machines.kill("c1")
        machines.await_coordinators("c3", "c4", "c5")
        machines.kill("c4")
        shutil.rmtree("c4/data")
        one_more_study()
        machines.follow(documented("Shrink").replace("c1 c2", "c4 c5"))
        for name in ("c5", "c3"):
            machines.kill(name)
        machines.start("c3")
        one_more_study()
        is_over.set()
        analyst.result()

        assert Home(Path("county")).network().coordinator("c3").host == HOSTS["new.example.org"]
        with Client(Path("bo"), patience_s=PATIENCE_S) as client:
            assert {id: client.show(id).publication.digest for id in digests} == digests
        step("export", next(iter(digests)), "--home", "ada", "--out", "first.bundle")
        step("audit", "first.bundle")
