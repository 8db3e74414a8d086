"""A withdrawal that came after the backup from which a network is restored."""

import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.client import Client
from fedeffect.wire import routes
from tests.end_to_end.network import Network, eventually, fedeffect
from tests.end_to_end.test_deploying import enrol
from tests.end_to_end.test_old_homes import restore_alone
from tests.end_to_end.test_resizing import Machines
from tests.site.harness import patients


def test_a_site_that_withdrew_and_stopped_is_no_member_after_a_restore(tmp_path):
    (sites := tmp_path / "sites").mkdir()
    for seed, name in enumerate(("stays", "leaves")):
        pq.write_table(pa.table(patients(seed=seed)), sites / f"{name}.parquet")
    with Network(sites, tmp_path / "home", "--replicas", 1) as network:
        (coordinator,) = network.names("coordinator")
        home = network.home_of(coordinator)
        fedeffect("coordinator", "backup", "--home", home, "--out", tmp_path / "backup")
        network.kill("leaves")
        fedeffect("site", "withdraw", "--home", network.home_of("leaves"))
        network.kill(coordinator)
        shutil.rmtree(network.nodes[coordinator]["data"])
        fedeffect("coordinator", "restore", tmp_path / "backup", "--home", home)
        network.restart(coordinator)
        with Client(network.home, patience_s=120) as client:
            eventually(lambda: any(site.state == "online" for site in client.sites()))
            assert {site.site: site.state for site in client.sites()}["leaves"] == "withdrawn"

            fedeffect("site", "rejoin", "--home", network.home_of("leaves"))
            network.restart("leaves")
            eventually(lambda: all(site.state == "online" for site in client.sites()))


def state_of(site):
    with Client(Path("operator"), patience_s=120) as client:
        return {each.site: each.state for each in client.sites()}[site]


def test_a_removal_outlasts_a_second_restore_and_a_return_does_too(stack):
    machines = Machines(stack, ["c1"])
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    machines.kill("county")
    Path("county/policy.toml").write_text('[columns]\nany = ["age", "early", "readmitted"]\n')
    machines.start("county", "site")
    eventually(lambda: len(machines.operator.call(routes.COLUMNS).columns) == 3)
    machines.kill("county")
    machines.follow("fedeffect coordinator backup --home c1 --out tuesday")
    restore_alone(machines, "monday")
    machines.follow("fedeffect network remove county --home operator")
    for backup in ("tuesday", "monday", "tuesday"):
        restore_alone(machines, backup)
        assert state_of("county") == "withdrawn"

    machines.start("county", "site")
    eventually(lambda: state_of("county") == "online")
    machines.kill("county")
    machines.follow("fedeffect coordinator backup --home c1 --out wednesday")
    restore_alone(machines, "wednesday")
    assert state_of("county") != "withdrawn"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the stopped site still knows")
def test_a_withdrawal_outlasts_the_loss_of_every_machine(stack):
    machines = Machines(stack, ["c1"])
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    machines.kill("county")
    machines.follow("fedeffect site withdraw --home county")
    machines.kill("c1")
    shutil.rmtree("c1")
    enrol(Path(), "coordinator", "c1")
    machines.follow("fedeffect coordinator restore monday --home c1")
    machines.start("c1")
    assert state_of("county") == "withdrawn"
