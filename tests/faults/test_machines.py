"""Real coordinators and sites are killed, paused, and brought back on old or empty disks."""

import json
import os
import resource
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from tests.end_to_end.hospitals import STUDY
from tests.end_to_end.network import PATIENCE_S, eventually
from tests.faults.running import running
from tests.machine import descendants, is_running


@pytest.fixture
def network(tmp_path):
    with running(tmp_path, 3) as network:
        yield network


def under_way(network, count=3):
    """Studies that have begun, and that the test can disturb before they end, since north is paused."""
    network.signal("north", signal.SIGSTOP)
    studies = [network.client.submit(STUDY) for _ in range(count)]
    eventually(lambda: all(network.client.show(study).status.waiting_for == ("north",) for study in studies))
    network.signal("north", signal.SIGCONT)
    return studies


def digests(network, studies):
    return {network.finish(study).publication.digest for study in studies}


def test_studies_finish_without_a_paused_coordinator_which_is_never_stale_on_waking(network):
    expected = digests(network, [network.client.submit(STUDY)])
    for name in network.coordinators[:2]:
        studies = under_way(network)
        network.signal(name, signal.SIGSTOP)
        assert digests(network, studies) == expected
        network.signal(name, signal.SIGCONT)
        assert {network.shown_by(name, study.id).get("digest") for study in studies} == expected
        network.until_whole()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_an_estimate_outlives_the_rollback_of_one_of_its_only_two_copies(network, tmp_path, disk):
    rolled_back, behind, holder = network.coordinators
    data = network.nodes[rolled_back]["data"]
    network.kill(rolled_back)
    shutil.copytree(data, tmp_path / "old")
    network.restart(rolled_back)
    network.until_whole()
    network.kill(behind)
    result = network.finish(network.client.submit(STUDY))
    network.kill(rolled_back)
    network.kill(holder)
    shutil.rmtree(data)
    if disk == "old":
        shutil.copytree(tmp_path / "old", data)
    for name in (rolled_back, behind):
        network.restart(name)
    for name in (rolled_back, behind):
        assert eventually(lambda name=name: network.ask(name, f"/v1/studies/{result.id}")[0]) == 503
    network.restart(holder)
    network.until_whole()
    network.kill(holder)
    assert network.shown_by(rolled_back, result.id)["digest"] == result.publication.digest
    assert network.audited(result) == result.publication.digest


def test_studies_resume_when_every_node_is_killed_at_once(network):
    expected = digests(network, [network.client.submit(STUDY)])
    studies = under_way(network)
    children = [pid for name in network.coordinators for pid in descendants(network.nodes[name]["pid"])]
    for name in network.nodes:
        network.kill(name)
    eventually(lambda: not any(map(is_running, children)))
    shutil.rmtree(network.nodes["county"]["data"])
    for name in network.nodes:
        network.restart(name)
    assert digests(network, studies) == expected


def test_a_rolling_restart_under_load_fails_no_call_and_no_study(network):
    studies = []
    for name in network.coordinators:
        studies += [network.client.submit(STUDY) for _ in range(2)]
        network.signal(name, signal.SIGTERM)
        studies.append(network.client.submit(STUDY))
        eventually(lambda name=name: not is_running(network.nodes[name]["pid"]))
        lines = [json.loads(line) for line in (network.home_of(name) / "node.log").read_text().splitlines()]
        assert lines[-1]["event"] == "stopped"
        assert [line for line in lines if line["level"] == "ERROR"] == []
        network.restart(name)
        network.until_whole()
    assert len(digests(network, studies)) == 1


@pytest.mark.parametrize("name", ["north", "coordinator-1"])
@pytest.mark.parametrize("room_returns", [True, False])
def test_a_node_that_starts_on_a_full_disk_says_so_and_waits(tmp_path, name, room_returns):
    """A limit on file size makes each write fail, as a full disk does."""

    def fill():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    with running(tmp_path, 1) as network:
        network.kill(name)
        argv, quiet = network.nodes[name]["argv"], os.environ | {"PYTHONDONTWRITEBYTECODE": "1"}
        with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True, env=quiet, preexec_fn=fill) as node:
            try:
                assert any("the disk is full" in line for line in node.stderr)
                if room_returns:
                    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
                    network.finish(network.client.submit(STUDY))
                node.terminate()
                assert "Traceback" not in node.communicate(timeout=PATIENCE_S)[1]
            finally:
                node.kill()


def test_a_study_survives_the_death_of_the_workers(tmp_path):
    """The study is a new one, as a repeat is served from memory and needs no worker."""
    with running(tmp_path, 1) as network:
        (coordinator,) = network.coordinators
        network.finish(network.client.submit(STUDY))
        helpers = descendants(network.nodes[coordinator]["pid"])
        workers = [
            pid for pid in helpers if b"resource_tracker" not in Path(f"/proc/{pid}/cmdline").read_bytes()
        ]
        assert workers
        for pid in workers:
            os.kill(pid, signal.SIGSTOP)
        study = network.client.submit(another := STUDY | {"seed": 1})
        eventually(lambda: network.client.show(study).status.waiting_for == ())
        assert network.client.show(study).state == "pending"
        for pid in helpers:
            with suppress(ProcessLookupError):  # a pool that has lost one worker ends the others itself
                os.kill(pid, signal.SIGKILL)
        disturbed = digests(network, [study])
        assert "a worker process died" in (network.home_of(coordinator) / "node.log").read_text()
        network.kill(coordinator)
        network.restart(coordinator)
        assert digests(network, [network.client.submit(another)]) == disturbed
