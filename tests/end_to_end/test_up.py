"""`up` and `run` as launchers: what they start, what they leave behind, and how they fail."""

import json
import os
import signal
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from fedeffect.identity.home import Home
from tests.end_to_end.network import COMMAND, PATIENCE_S, Network, eventually, fedeffect
from tests.machine import descendants, is_running


def listening_addresses(pids):
    sockets = set()
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()):
        sockets.add(os.path.realpath(path).rpartition("socket:[")[2].rstrip("]"))
    tables = [path for name in ("tcp", "tcp6") if (path := Path("/proc/net", name)).exists()]
    rows = [line.split() for path in tables for line in path.read_text().splitlines()[1:]]
    return {row[1].partition(":")[0] for row in rows if row[3] == "0A" and row[9] in sockets}


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_however_up_ends_no_node_outlives_it(sites, tmp_path, number):
    with Network(sites, tmp_path / "home", "--replicas", 3) as network:
        assert (len(network.names("coordinator")), len(network.names("site"))) == (3, 3)
        everyone = descendants(network.up.pid)
        assert listening_addresses(everyone) == {"0100007F"}
        if number != signal.SIGKILL:
            network.signal("county", signal.SIGSTOP)
        for name in network.nodes:
            network.may_die(name)
        network.up.send_signal(number)
        assert network.up.wait(PATIENCE_S) == (-number if number == signal.SIGKILL else 0)
        eventually(lambda: not any(map(is_running, everyone)))
        assert network.up.stdout.read() == ""


def test_killing_a_pid_ends_the_whole_node_and_its_argv_brings_it_back(sites, tmp_path):
    with Network(sites, tmp_path / "home", "--replicas", 3) as network:
        for node in network.nodes.values():
            assert Path(node["data"]).is_dir()
            assert not [path for path in Path(node["data"]).rglob("*") if path.suffix in (".pem", ".toml")]
        helpers = eventually(lambda: descendants(network.nodes["coordinator-2"]["pid"]))
        network.kill("coordinator-2")
        eventually(lambda: not any(map(is_running, helpers)))
        eventually(lambda: len(network.json("status")["health"]["reachable"]) == 2)
        network.restart("coordinator-2")
        eventually(lambda: len(network.json("status")["health"]["reachable"]) == 3)


def test_a_home_restarts_with_its_studies_and_policies_even_if_its_port_was_taken(sites, study, tmp_path):
    network = Network(sites, tmp_path / "home")
    with network:
        before = network.json("submit", study, "--wait")
        second = fedeffect("up", "--sites", sites, "--home", network.home, expect=2)
        assert "already running" in second.stderr
    policy = network.home_of("north") / "policy.toml"
    original = policy.read_text()
    policy.write_text(original + "\n[release]\n")
    assert "not valid TOML" in fedeffect("up", "--sites", sites, "--home", network.home, expect=2).stderr
    policy.write_text(edited := original.replace("[release]\n", "[release]\nmin_cell = 20\n"))
    assert edited != original
    with socket.create_server(("127.0.0.1", Home(network.home).network().coordinators[0].port)), network:
        assert network.json("show", before["study"]) == before
        assert policy.read_text() == edited
    resized = fedeffect("up", "--sites", sites, "--home", network.home, "--replicas", 3, expect=2)
    assert "--replicas 1" in resized.stderr


def test_an_unreadable_table_is_named_with_its_cause(sites, study):
    with (sites / "county.csv").open("a") as table:
        table.write("1,2\n")
    done = fedeffect("run", study, "--sites", sites, expect=2)
    assert "site county" in done.stderr
    assert "has 2 cells" in done.stderr


@contextmanager
def held_run(sites, study, scratch):
    """A `run` that its sites keep waiting. Afterwards none of its processes or tables may be left."""
    scratch.mkdir()
    (policy := scratch / "policy.toml").write_text('[columns]\nany = ["*"]\n[approval]\nhold = true\n')
    arguments = [*COMMAND, "run", study, "--sites", sites, "--policy", policy]
    environment = os.environ | {"TMPDIR": str(scratch)}
    with subprocess.Popen(
        arguments, stderr=subprocess.PIPE, text=True, env=environment, process_group=0
    ) as run:
        try:
            assert any("Counting the cohort" in line for line in run.stderr)
            everyone = descendants(run.pid)
            assert list(scratch.glob("fedeffect-*/nodes/sites/*/data/snapshots/*"))
            yield run
        finally:
            run.terminate()
    eventually(lambda: not any(map(is_running, everyone)))
    assert not list(scratch.glob("fedeffect-*"))


@pytest.mark.parametrize(("line", "seals"), [("", True), ("seal = false", False)])
def test_a_local_networks_policy_seals_unless_it_says_otherwise(sites, study, tmp_path, line, seals):
    (policy := tmp_path / "policy.toml").write_text(f'[columns]\nany = ["*"]\n[release]\n{line}\n')
    result = json.loads(fedeffect("run", study, "--sites", sites, "--policy", policy, "--json").stdout)
    assert bool(result.get("unsealed")) != seals


def test_a_column_that_the_policy_hides_is_not_just_called_unknown(sites, study, tmp_path):
    (policy := tmp_path / "policy.toml").write_text("[release]\nmin_cell = 50\n")
    assert "policy allows" in fedeffect("run", study, "--sites", sites, "--policy", policy, expect=2).stderr


def test_run_ends_when_a_site_dies(sites, study, tmp_path):
    with held_run(sites, study, tmp_path / "scratch") as run:
        os.kill(descendants(run.pid)[-1], signal.SIGKILL)
        assert "SIGKILL" in run.communicate(timeout=PATIENCE_S)[1]
    assert run.returncode == 1


@pytest.mark.parametrize("kill", [os.kill, os.killpg])
def test_a_killed_run_leaves_no_copy_of_a_table(sites, study, tmp_path, kill):
    with held_run(sites, study, tmp_path / "scratch") as run:
        kill(run.pid, signal.SIGKILL)
        assert run.wait(PATIENCE_S) == -signal.SIGKILL


def test_the_demo_replicates_with_no_other_program(tmp_path):
    demo = fedeffect("demo", env=os.environ | {"PATH": str(tmp_path)})
    assert "3 coordinator replicas" in demo.stderr
    assert "True effect" in demo.stdout
