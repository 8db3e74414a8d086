"""A withdrawal that came after the backup from which a network is restored."""

import re
import shlex
import shutil
import subprocess
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.client import Client
from fedeffect.coordinator.cluster.restores import LOOK_S
from fedeffect.site import operator
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from fedeffect.wire import network_api, routes
from fedeffect.wire.dial import Rejected
from tests.end_to_end.network import COMMAND, Network, eventually, fedeffect
from tests.end_to_end.test_deploying import enrol
from tests.end_to_end.test_old_homes import ask, confirm, restore_alone
from tests.end_to_end.test_resizing import Machines
from tests.site.harness import patients
from tests.site.test_old_disk import exchange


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
    witness = enrol(Path(), "site", "witness")
    for name in ("patients.parquet", "policy.toml"):
        shutil.copy(Path("county", name), witness)
    machines.start("witness", "site")

    def restore(backup):
        restore_alone(machines, backup)
        exchange(witness)
        eventually(lambda: not DecisionStore(SiteHome(witness)).is_silent())

    eventually(lambda: len(machines.operator.sites()) == 2)
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    machines.kill("county")
    Path("county/policy.toml").write_text('[columns]\nany = ["age", "early", "readmitted"]\n')
    machines.start("county", "site")
    eventually(lambda: any(column.missing_at for column in machines.operator.call(routes.COLUMNS).columns))
    machines.kill("county")
    machines.follow("fedeffect coordinator backup --home c1 --out tuesday")
    restore("monday")
    machines.follow("fedeffect network remove county --home operator")
    for backup in ("tuesday", "monday", "tuesday"):
        restore(backup)
        assert state_of("county") == "withdrawn"

    machines.follow("fedeffect site rejoin --home county")  # it was off during the restores
    machines.start("county", "site")
    eventually(lambda: state_of("county") == "online")
    machines.kill("county")
    machines.follow("fedeffect coordinator backup --home c1 --out wednesday")
    restore("wednesday")
    assert state_of("county") != "withdrawn"


@pytest.mark.parametrize("home", ["new", "an old copy"])
def test_a_site_waits_for_a_person_after_a_restore_that_may_have_lost_its_withdrawal(stack, study, home):
    """The case `new_machines_forget_withdrawal`."""
    machines = Machines(stack, ["c1"])
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    machines.kill("county")
    shutil.copytree("county", "standby")
    shutil.copytree("c1", "c1.old", ignore=shutil.ignore_patterns("data", ".*"))
    machines.follow("fedeffect site withdraw --home county")
    machines.kill("c1")
    shutil.rmtree("c1")
    enrol(Path(), "coordinator", "c1") if home == "new" else Path("c1.old").rename("c1")
    machines.follow("fedeffect coordinator restore monday --home c1")
    machines.start("c1")
    confirm(machines)
    sent = len(operator.release_log(Path("standby")))
    machines.start("standby", "site")
    with Client(Path("ada"), patience_s=120) as client:
        waiting = client.submit(study).id
        (site,) = eventually(lambda: [each for each in client.sites() if each.state == "stuck"])
        assert "site rejoin" in site.reason
        assert {entry.kind for entry in operator.release_log(Path("standby"))[sent:]} == {"poll"}

        machines.follow("fedeffect site rejoin --home standby")
        eventually(lambda: client.show(waiting).status.state == "published")

    machines.start("county", "site")  # the rejoining had not seen this machine's withdrawal
    eventually(lambda: state_of("county") == "withdrawn")


@pytest.mark.parametrize("site", ["runs throughout", "is off"])
def test_nobody_is_served_after_a_restore_that_has_lost_a_revocation_until_the_authority_gives_it(
    stack, site
):
    machines = Machines(stack, ["c1"])
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    if site == "is off":
        machines.kill("county")
    machines.follow("fedeffect network revoke analyst ada --authority authority --home operator")
    machines.kill("c1")
    machines.reboot("c1")
    for lost in ("c1/data", "c1/record/revoked"):
        shutil.rmtree(lost)
    machines.follow("fedeffect coordinator restore monday --home c1")
    machines.start("c1")
    era = machines.operator.health().era
    assert operator.rejoin(Path("county"))
    with pytest.raises(Rejected, match="has not signed"):
        machines.operator.call(routes.CONFIRM, network_api.Confirmation(era=era, revoked=()))
    time.sleep(3 * LOOK_S)
    status, problem = ask(machines, "c1", "/v1/studies", member="ada")
    assert status == 503 and "network confirm" in problem["error"]
    confirm(machines)
    assert [ask(machines, "c1", "/v1/studies", member=name)[0] for name in ("ada", "bo")] == [403, 200]


def test_a_revocation_that_the_home_cannot_keep_is_not_acknowledged(stack):
    machines = Machines(stack, ["c1"])
    (obstacle := Path("c1/record/revoked")).touch()
    status, problem = ask(machines, "c1", "/v1/revocations", {"serials": ["a1"]}, member="operator")
    assert status == 503 and "cannot write to its home" in problem["error"]
    obstacle.unlink()
    assert ask(machines, "c1", "/v1/revocations", {"serials": ["a1"]}, member="operator")[0] == 200


def test_a_restored_local_network_says_what_it_waits_for(tmp_path):
    (sites := tmp_path / "sites").mkdir()
    pq.write_table(pa.table(patients()), sites / "only.parquet")
    with Network(sites, tmp_path / "home") as network:
        home = network.home_of(*network.names("coordinator"))
        fedeffect("coordinator", "backup", "--home", home, "--out", tmp_path / "backup")
    shutil.rmtree(home / "data")
    fedeffect("coordinator", "restore", tmp_path / "backup", "--home", home)
    up = [*COMMAND, "up", "--sites", sites, "--home", network.home]
    with (
        (said := tmp_path / "said").open("w") as file,
        subprocess.Popen(up, stdout=file, stderr=file) as process,
    ):
        try:
            advice = eventually(lambda: re.search("fedeffect (network confirm .*)\n", said.read_text()))
            fedeffect(*shlex.split(advice[1]))
            eventually(lambda: "ready" in said.read_text().splitlines())
        finally:
            process.terminate()
