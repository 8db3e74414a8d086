"""Coordinators whose whole homes are outdated, as real processes."""

import http.client
import json
import shutil
import signal
import ssl
import time
import tomllib
import urllib.error
import urllib.request
from contextlib import chdir, closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from fedeffect.cli import network as commands
from fedeffect.client import Client
from fedeffect.coordinator.cluster.restores import HEARING_S
from fedeffect.identity import pki
from fedeffect.identity.home import Home, read_certificate, read_key, write_toml
from fedeffect.ledger.folder import inspected_store
from fedeffect.ledger.network import _prefix
from fedeffect.ledger.rows import StoreView
from fedeffect.site.decisions.watch import GAP_S
from fedeffect.wire import network_api, routes
from fedeffect.wire.dial import Unreachable
from fedeffect.wire.mark import KeptMark
from tests.end_to_end.network import PATIENCE_S, eventually, fedeffect
from tests.end_to_end.test_deploying import enrol, step
from tests.end_to_end.test_resizing import Machines


def ask(machines, name, path, body=None, member="bo", headers=None):
    """One coordinator's status and answer, as a plain HTTP client gets them."""
    url = f"https://127.0.0.{name[1]}:{machines.port}{path}"
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers or {})
    try:
        with urllib.request.urlopen(request, timeout=5, context=Home(Path(member)).client_context()) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as error:
        with error:
            return error.code, json.load(error)
    except (OSError, ssl.SSLError):
        return 0, None


def grow(machines, *names):
    addresses = " ".join(f"{name}={name}.example.org" for name in names)
    machines.follow(f"fedeffect network grow {addresses} --authority authority --home operator")
    for name in names:
        enrol(Path(), "coordinator", name)
        machines.start(name)


def copy_home(machines, name):
    machines.kill(name)
    shutil.copytree(name, f"{name}.old")
    machines.start(name)


def put_back(machines, name):
    if name in machines.running:
        machines.kill(name)
    shutil.rmtree(name)
    shutil.copytree(f"{name}.old", name)
    machines.start(name)


def publish(study):
    with Client(Path("ada"), patience_s=PATIENCE_S) as client:
        return f"/v1/studies/{client.run(study, progress=False).id}"


def test_a_home_from_when_it_was_alone_denies_nothing_and_rejoins(stack, study):
    machines = Machines(stack, ["c1"])
    copy_home(machines, "c1")
    eventually(lambda: ask(machines, "c1", "/v1/health")[0] == 200)
    grow(machines, "c2", "c3")
    machines.await_coordinators("c1", "c2", "c3")
    path, statuses = publish(study), set()
    put_back(machines, "c1")
    eventually(lambda: statuses.add(ask(machines, "c1", path)[0]) or 200 in statuses)
    assert statuses <= {0, 200, 503}

    # Nobody can tell it this time, so it is alone until the others wake.
    machines.await_coordinators("c1", "c2", "c3")
    machines.kill("county")
    for name in ("c2", "c3"):
        machines.running[name].send_signal(signal.SIGSTOP)
    put_back(machines, "c1")
    eventually(lambda: ask(machines, "c1", "/v1/sites")[0] == 200)
    definition = {
        "treatment": "early",
        "outcome": "readmitted",
        "outcome_type": "binary",
        "covariates": ["age"],
    }
    submission = {"key": "forked", "study": definition}
    assert ask(machines, "c1", path)[0] == ask(machines, "c1", "/v1/studies", submission)[0] == 503

    # A site that has missed the growth confirms it wrongly. What it then accepts must not vanish.
    assert ask(machines, "c1", "/v1/health", member="county")[0] == 200
    _, forked = ask(machines, "c1", "/v1/studies", submission)
    for name in ("c2", "c3"):
        machines.running[name].send_signal(signal.SIGCONT)
    eventually(lambda: ask(machines, "c1", path)[0] == 200)
    machines.start("county", "site")
    shown = f"/v1/studies/{forked['study']}"
    eventually(lambda: (ask(machines, "c2", shown)[1] or {}).get("state") == "published")
    assert len(ask(machines, "c1", "/v1/studies")[1]["studies"]) == 2
    (aside,) = Path("c1/data/ledger").glob("set-aside-*")
    assert forked["study"].encode() in (aside / "records.db").read_bytes()


def test_a_lone_coordinator_denies_and_accepts_nothing_on_the_word_of_its_own_disk(stack):
    """Its own disk is all that a snapshot from before a growth would be."""
    machines = Machines(stack, ["c1"])
    step("status", "--home", "operator")
    machines.kill("county")
    definition = {
        "treatment": "early",
        "outcome": "readmitted",
        "outcome_type": "binary",
        "covariates": ["age"],
    }

    def statuses():
        submitted = ask(machines, "c1", "/v1/studies", {"key": "k", "study": definition})
        return ask(machines, "c1", "/v1/studies/unknown")[0], submitted[0]

    for witness in ("operator", "county"):
        machines.kill("c1")
        machines.start("c1")
        eventually(lambda: ask(machines, "c1", "/v1/sites")[0] == 200)
        assert statuses() == (503, 503)
        step("status", "--home", witness) if witness == "operator" else machines.start(witness, "site")
        eventually(lambda: statuses() == (404, 200))


def test_a_home_from_when_it_was_alone_takes_no_write_from_a_member_who_has_seen_it_grow(stack):
    """Nothing but the growth has been written since the copy."""
    machines = Machines(stack, ["c1"])
    machines.kill("county")
    copy_home(machines, "c1")
    eventually(lambda: ask(machines, "c1", "/v1/health")[0] == 200)
    grow(machines, "c2", "c3")
    machines.await_coordinators("c1", "c2", "c3")
    step("status", "--home", "bo")
    for name in ("c2", "c3"):
        machines.running[name].send_signal(signal.SIGSTOP)
    put_back(machines, "c1")
    mark = KeptMark(Home(Path("bo"))).text
    assert status_with(machines, mark) == 503
    for name in ("c2", "c3"):
        machines.running[name].send_signal(signal.SIGCONT)
    machines.await_coordinators("c1", "c2", "c3")
    for name in ("c1", "c2", "c3"):
        eventually(lambda name=name: status_with(machines, mark, name) == 200)


def test_an_old_home_hears_coordinators_that_it_had_removed_and_that_have_enrolled_again(stack):
    machines = Machines(stack, ["c1", "c2", "c3"])
    machines.await_coordinators("c1", "c2", "c3")
    machines.follow("fedeffect network shrink c2 c3 --authority authority --home operator")
    for name in ("c2", "c3"):
        machines.kill(name)
        shutil.rmtree(name)
    copy_home(machines, "c1")
    eventually(lambda: ask(machines, "c1", "/v1/health")[0] == 200)
    grow(machines, "c2", "c3")
    machines.await_coordinators("c1", "c2", "c3")
    Path("c1.old/network.toml").touch()  # as a plain copy would leave it
    put_back(machines, "c1")
    assert eventually(lambda: (ask(machines, "c1", "/v1/health")[1] or {}).get("replicas")) == 3


def test_a_network_that_has_gone_back_stops_until_it_is_restored(stack, study):
    machines, names = Machines(stack, ["c1", "c2", "c3"]), ("c1", "c2", "c3")
    for name in names:
        machines.await_coordinators(*names)
        copy_home(machines, name)
    path = publish(study)
    mark = Path("ada/mark").read_text()
    for false in (mark[::-1], mark[:-8], "x", "é"):
        assert ask(machines, "c1", path, headers={"Fedeffect-Mark": false})[0] == 200

    for name in names:
        machines.kill(name)
    for name in names:
        put_back(machines, name)
    for name in names:  # the site, which ran throughout, is the only one to carry a mark here
        eventually(lambda name=name: "has lost records" in str(ask(machines, name, "/v1/health")))
    assert ask(machines, "c2", path)[0] == 503
    scrape = f"https://127.0.0.2:{machines.port}/metrics"
    with urllib.request.urlopen(scrape, timeout=5, context=Home(Path("operator")).client_context()) as reply:
        assert b"fedeffect_ready 0.0" in reply.read()

    machines.follow("fedeffect coordinator backup --home c1 --out backup")
    for name in names:
        machines.kill(name)
        shutil.rmtree(f"{name}/data")
        machines.follow(f"fedeffect coordinator restore backup --home {name}")
    for name in names:
        machines.start(name)
    # The homes went back too, so they may have lost a withdrawal.
    eventually(lambda: any("site rejoin" in (site.reason or "") for site in machines.operator.sites()))
    machines.follow("fedeffect site rejoin --home county")
    publish(study)


def test_a_lone_coordinator_learns_from_an_analysts_home_that_it_has_gone_back(stack, study):
    machines = Machines(stack, ["c1"])
    copy_home(machines, "c1")
    path = publish(study)
    machines.kill("county")
    put_back(machines, "c1")
    eventually(lambda: ask(machines, "c1", "/v1/ping")[0] == 200)
    assert "has lost records" in step("show", path.rpartition("/")[2], "--home", "ada", expect=3)


def restore_alone(machines, backup):
    machines.kill("c1")
    shutil.rmtree("c1/data")
    machines.follow(f"fedeffect coordinator restore {backup} --home c1")
    machines.start("c1")
    if "county" not in machines.running:
        confirm(machines)


def confirm(machines, name="c1"):
    eventually(lambda: ask(machines, name, "/v1/health")[0] == 200)
    machines.follow("fedeffect network confirm --authority authority --home operator")


def status_with(machines, mark, name="c1"):
    """Of the first answer that it gives as a serving coordinator."""
    eventually(lambda: ask(machines, name, "/v1/ping")[0] == 200)

    def answer():
        status, body = ask(machines, name, "/v1/sites", headers={"Fedeffect-Mark": mark})
        return status if status == 200 or "has lost records" in str(body) else None

    return eventually(answer)


def fresh_mark():
    """Of a record that has just been written."""
    with Client(Path("operator"), patience_s=PATIENCE_S) as client:
        client.call(routes.REVOKE, network_api.Revocation(serials=(f"{time.time_ns():x}",)))
    return Path("operator/mark").read_text()


def test_a_disk_from_before_the_last_restore_is_noticed_and_a_further_restore_is_not(stack):
    machines = Machines(stack, ["c1"])
    machines.kill("county")
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    copy_home(machines, "c1")
    marks = [fresh_mark()]
    for _ in range(2):
        restore_alone(machines, "monday")
        assert {status_with(machines, mark) for mark in marks} == {200}
        marks.append(fresh_mark())

    put_back(machines, "c1")
    assert status_with(machines, marks[-1]) == 503
    machines.follow("fedeffect coordinator backup --home c1 --out accepted")
    restore_alone(machines, "accepted")
    assert {status_with(machines, mark) for mark in marks} == {200}


def replace_authority(machines, *coordinators):
    shutil.rmtree("authority")
    listed = " ".join(f"--coordinator {name}={name}.example.org" for name in coordinators)
    machines.follow(f"fedeffect network create trial --authority authority {listed}")
    for role, name in [("operator", "operator"), ("analyst", "bo")]:
        enrol(Path(), role, name)
    for name in coordinators:
        machines.kill(name)
        enrol(Path(), "coordinator", name)
        machines.start(name)


def put_data_back(machines, name):
    machines.kill(name)
    shutil.rmtree(f"{name}/data")
    shutil.copytree("c1.old/data", f"{name}/data")
    machines.start(name)


@pytest.mark.parametrize("old", ["data", "home", "nothing"])
def test_a_disk_from_before_a_restore_is_noticed_under_a_new_authority(stack, old):
    """With nothing old, a new network is founded in the same homes."""
    machines = Machines(stack, ["c1"])
    machines.kill("county")
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    copy_home(machines, "c1")
    restore_alone(machines, "monday")
    earlier = fresh_mark()
    replace_authority(machines, "c1")
    later = fresh_mark()
    assert status_with(machines, earlier) == status_with(machines, later) == 200
    if old == "data":
        put_data_back(machines, "c1")
        assert status_with(machines, earlier) == 503
    elif old == "home":
        machines.kill("c1")
        shutil.rmtree("c1")
        Path("c1.old").rename("c1")
        enrol(Path(), "coordinator", "c1")
        machines.start("c1")
        assert status_with(machines, later) == 503
    else:
        machines.kill("c1")
        shutil.rmtree("c1/data")
        machines.follow("fedeffect coordinator found --home c1")
        machines.start("c1")
        assert status_with(machines, earlier) == 200


def test_a_disk_from_before_a_restore_is_noticed_once_the_restored_coordinator_has_left(stack):
    machines = Machines(stack, ["c1"])
    machines.kill("county")
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    copy_home(machines, "c1")
    restore_alone(machines, "monday")
    mark = fresh_mark()
    grow(machines, "c2")
    machines.await_coordinators("c1", "c2")
    machines.follow("fedeffect network shrink c1 --authority authority --home operator")
    machines.kill("c1")
    assert status_with(machines, mark, "c2") == 200
    put_data_back(machines, "c2")
    assert status_with(machines, mark, "c2") == 503


def test_a_disk_from_before_the_first_mark_is_noticed(stack):
    """As one from before an upgrade is."""
    machines = Machines(stack, ["c1"])
    machines.kill("county")
    mark = fresh_mark()
    machines.kill("c1")
    shutil.rmtree("c1/data")
    machines.follow("fedeffect coordinator found --home c1")
    machines.start("c1")
    assert status_with(machines, mark) == 503


@pytest.mark.parametrize("old", ["disk", "new ledger"])
def test_whoever_only_read_from_an_old_disk_does_not_stop_the_latest_one(stack, study, old):
    """The home repeats a revocation to the old disk. A new ledger has its own notice too."""
    machines = Machines(stack, ["c1"])
    machines.kill("county")
    with Client(Path("ada"), patience_s=PATIENCE_S) as client:
        waiting = f"/v1/studies/{client.submit(study).id}"
    copy_home(machines, "c1")
    fresh_mark()
    machines.kill("c1")
    Path("c1/data").rename("latest")
    if old == "disk":
        shutil.copytree("c1.old/data", "c1/data")
    else:
        machines.follow("fedeffect coordinator found --home c1")
    machines.start("c1")
    with Client(Path("bo"), patience_s=PATIENCE_S) as client:
        client.sites()
    machines.kill("c1")
    shutil.rmtree("c1/data")
    Path("latest").rename("c1/data")
    machines.start("c1")
    assert status_with(machines, KeptMark(Home(Path("bo"))).text) == ask(machines, "c1", waiting)[0] == 200


def test_the_coordinators_keep_their_seats_through_a_restore_from_before_they_changed(stack):
    def seats():
        return machines.operator.call(routes.COMMITTEE).names

    machines = Machines(stack, ["c1"])
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    grow(machines, "c2")
    machines.await_coordinators("c1", "c2")
    eventually(lambda: len(seats()) == 2)
    machines.follow("fedeffect network shrink c1 --authority authority --home operator")
    eventually(lambda: seats() == {1: "c2"})
    for name in ("c1", "c2"):
        machines.kill(name)
    shutil.rmtree("c2/data")
    machines.follow("fedeffect coordinator restore monday --home c2")
    machines.start("c2")
    confirm(machines, "c2")
    assert seats() == {1: "c2"}


def test_members_hear_of_a_change_though_a_restore_has_lost_the_revision_that_they_hold(stack):
    machines, analyst = Machines(stack, ["c1"]), Home(Path("bo"))
    machines.follow("fedeffect coordinator backup --home c1 --out monday")
    analyst.learn(replace(analyst.network(), revision=1))
    restore_alone(machines, "monday")
    confirm(machines)
    machines.follow("fedeffect network grow c2=c2.example.org --authority authority --home operator")
    step("status", "--home", "bo")
    assert "c2" in analyst.network().by_name


def opens(port, path, context):
    connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=5, context=context)
    with suppress(OSError, http.client.HTTPException), closing(connection):
        connection.request("GET", path)
        return connection.getresponse().status == 200
    return False


def opened_by(holder):
    """Which of c1's ports answer."""
    c1 = Home(Path("c1")).network().coordinator("c1")
    prefix = _prefix("c1")
    paths = {c1.port: "/v1/network", c1.peer_port: f"{prefix}/small-files/0"}
    return [opens(port, path, Home(Path(holder)).client_context()) for port, path in paths.items()]


def test_a_removed_coordinators_key_opens_nothing(stack):
    machines = Machines(stack, ["c1", "c2", "c3"])
    machines.await_coordinators("c1", "c2", "c3")
    forged = replace(Home(Path("c1")).network(), revision=9)
    eventually(lambda: all(opened_by("c3")))
    machines.follow("fedeffect network shrink c3 --authority authority --home operator")
    machines.kill("c3")
    for _ in range(2):
        machines.await_coordinators("c1", "c2")
        eventually(lambda: all(opened_by("c2")))
        assert not any(opened_by("c3"))
        tidings = {"network": to_builtins(forged), "veterans": []}
        assert ask(machines, "c1", "/v1/network", tidings, member="c3")[0] == 403
        machines.kill("c1")
        machines.start("c1")


def test_a_removed_key_opens_nothing_once_its_name_is_used_again(stack):
    machines = Machines(stack, ["c1", "c2", "c3"])
    machines.await_coordinators("c1", "c2", "c3")
    machines.follow("fedeffect network shrink c3 --authority authority --home operator")
    machines.kill("c3")
    Path("c3").rename("removed")
    grow(machines, "c3")
    machines.await_coordinators("c1", "c2", "c3")
    assert ask(machines, "c1", "/v1/network", member="removed")[0] == 403
    eventually(lambda: all(opened_by("c3")))
    assert not any(opened_by("removed"))

    # At its old address it is sent no member's call, but it is told why, and a new key lets it back in.
    machines.kill("c3")
    machines.start("removed")
    eventually(lambda: Home(Path("removed")).network().revision == 2)
    operator = Home(Path("operator"))
    write_toml(
        Path("bo/network.toml"), replace(operator.network(), coordinators=operator.network().coordinators[2:])
    )
    with Client(Path("bo"), patience_s=1) as bo, pytest.raises(Unreachable, match="c3 is not one of the"):
        bo.sites()
    machines.kill("removed")
    assert "enrol renew" in fedeffect("coordinator", "--home", "removed", expect=2).stderr
    machines.follow(
        """fedeffect enrol renew --home removed --out c3.request
        fedeffect network sign coordinator c3 c3.request --authority authority --out c3.grant
        fedeffect enrol accept c3.grant --home removed"""
    )
    machines.start("removed")
    eventually(lambda: ask(machines, "c3", "/v1/health")[0] == 200)


def test_a_coordinator_that_was_away_while_the_others_changed_returns(stack):
    machines = Machines(stack, ["c1", "c2", "c3"])
    machines.await_coordinators("c1", "c2", "c3")
    machines.kill("c3")
    grow(machines, "c4", "c5")
    eventually(lambda: ask(machines, "c4", "/v1/health")[0] == ask(machines, "c5", "/v1/health")[0] == 200)
    machines.follow("fedeffect network shrink c1 --authority authority --home operator")
    machines.kill("c1")
    machines.start("c3")
    machines.await_coordinators("c2", "c3", "c4", "c5")


def test_an_old_copy_of_the_authority_restores_a_network_that_has_used_a_name_again(stack):
    machines, names = Machines(stack, ["c1", "c2", "c3"]), ("c1", "c2", "c3")
    machines.await_coordinators(*names)
    shutil.copytree("authority", "authority.old")
    machines.follow("fedeffect network shrink c3 --authority authority --home operator")
    machines.kill("c3")
    Path("c3").rename("removed")
    grow(machines, "c3")
    machines.await_coordinators(*names)
    machines.follow("fedeffect coordinator backup --home c1 --out backup")
    time.sleep(1)  # certificates are dated to the second
    shutil.rmtree("authority")
    Path("authority.old").rename("authority")
    for name in names:
        machines.kill(name)
        shutil.rmtree(name)
        enrol(Path(), "coordinator", name)
        machines.follow(f"fedeffect coordinator restore backup --home {name}")
    for name in names:
        machines.start(name)
    eventually(lambda: machines.running["c3"].poll() or ask(machines, "c3", "/v1/health")[0] == 200)
    assert machines.running["c3"].poll() is None
    eventually(lambda: all(opened_by("c3")))
    assert not any(opened_by("removed"))
    third = replace(listed := Home(Path("operator")).network(), coordinators=listed.coordinators[2:])
    write_toml(Path("bo/network.toml"), third)
    with Client(Path("bo"), patience_s=PATIENCE_S) as bo:
        assert bo.sites()


def test_a_newcomers_foreign_folder_does_not_stop_a_lone_coordinator_under_a_new_authority(stack):
    Path("staging").mkdir()
    with chdir("staging"):
        Machines(stack, ["c2"]).kill("c2")
    machines = Machines(stack, ["c1"])
    machines.kill("county")
    replace_authority(machines, "c1")
    eventually(lambda: ask(machines, "c1", "/v1/health")[0] == 200)
    machines.follow("fedeffect network grow c2=c2.example.org --authority authority --home operator")
    shutil.copytree("staging/c2/data", enrol(Path(), "coordinator", "c2") / "data")
    machines.start("c2")
    for _ in range(2):
        eventually(lambda: "data folder" in str(ask(machines, "c2", "/v1/ping")))
        assert "another network's" in str(ask(machines, "c2", "/v1/ping"))
        eventually(lambda: ask(machines, "c1", "/v1/health")[0] == 200)
        machines.kill("c1")
        machines.start("c1")


@pytest.mark.parametrize("names", [["c1"], ["c1", "c2", "c3"]])
def test_disks_are_taken_for_current_on_the_word_of_a_site_only_if_it_kept_watch(stack, names):
    machines = Machines(stack, names)
    enrol(Path(), "site", "rural")
    for file in ("patients.parquet", "policy.toml"):
        shutil.copy(Path("county", file), "rural")
    machines.start("rural", "site")

    def online():
        sites = (ask(machines, "c1", "/v1/sites")[1] or {}).get("sites", ())
        return {each["site"] for each in sites if each["state"] == "online"}

    def restart():
        for act in (machines.kill, machines.start):
            for name in names:
                act(name)

    eventually(lambda: online() == {"county", "rural"})
    machines.kill("rural")
    restart()
    eventually(lambda: ask(machines, "c1", "/v1/studies/unknown")[0] == 404)

    machines.kill("county")
    lenient = {"coverage": {"min_patient_share": 0.1, "wait_s": 0}}
    definition = {
        "treatment": "early",
        "outcome": "readmitted",
        "outcome_type": "binary",
        "covariates": ["age"],
    }
    submission = {"key": "k", "study": definition | lenient}
    pending = eventually(lambda: (ask(machines, "c1", "/v1/studies", submission)[1] or {}).get("study"))
    restart()
    machines.start("county", "site")
    for _ in range(2):  # a watch over a ledger that is itself in doubt shows nothing
        eventually(online)
        restart()
    eventually(lambda: "has kept watch" in str(ask(machines, "c1", f"/v1/studies/{pending}")[1]))
    assert {ask(machines, name, "/v1/studies/unknown")[0] for name in names} == {503}
    machines.start("rural", "site")
    eventually(lambda: ask(machines, "c1", "/v1/studies/unknown")[0] == 404)


def test_a_reboot_needs_no_operator_if_most_sites_ran_throughout(stack):
    machines = Machines(stack, ["c1"])
    for site in ("rural", "city"):
        enrol(Path(), "site", site)
        for file in ("patients.parquet", "policy.toml"):
            shutil.copy(Path("county", file), site)
        machines.start(site, "site")

    def online():
        sites = (ask(machines, "c1", "/v1/sites")[1] or {}).get("sites", ())
        return sum(each["state"] == "online" for each in sites)

    def reboot():
        machines.running["c1"].send_signal(signal.SIGSTOP)
        time.sleep(GAP_S + 2)
        machines.kill("c1")
        machines.start("c1")

    eventually(lambda: online() == 3)
    machines.kill("rural")
    reboot()
    eventually(lambda: ask(machines, "c1", "/v1/studies/unknown")[0] == 404)

    machines.kill("city")
    reboot()
    machines.start("city", "site")
    eventually(lambda: online() == 2)
    time.sleep(HEARING_S + 2)
    assert ask(machines, "c1", "/v1/studies/unknown")[0] == 503


@pytest.mark.parametrize("reboots", [False, True])
def test_a_revocation_that_a_firewall_hid_from_every_site_outlasts_an_old_home(stack, study, reboots):
    machines = Machines(stack, ["c1"])
    publish(study)
    step("coordinator", "backup", "--home", "c1", "--out", "backup")
    machines.kill("c1")
    shutil.copytree("c1", "c1.old")
    Path("c1/coordinator.toml").write_text('listen = "127.0.1.1"\n')  # the site finds its port closed
    machines.start("c1")
    (context := Home(Path("operator")).client_context()).check_hostname = False
    body = json.dumps({"serials": [Home(Path("bo")).credential().serial]})

    def revoke():
        connection = http.client.HTTPSConnection("127.0.1.1", machines.port, timeout=30, context=context)
        with suppress(OSError), closing(connection):
            connection.request(routes.REVOKE.method, routes.REVOKE.path, body)
            return connection.getresponse().status == 200

    eventually(revoke)
    machines.kill("c1")
    if reboots:
        machines.reboot("c1")
    shutil.rmtree("c1")
    shutil.copytree("c1.old", "c1", ignore=shutil.ignore_patterns("data"))
    step("coordinator", "restore", "backup", "--home", "c1")
    machines.start("c1")
    eventually(lambda: ask(machines, "c1", "/v1/health", member="ada")[0] == 200)
    time.sleep(HEARING_S)  # in which the site's word would have let it serve
    assert ask(machines, "c1", "/v1/sites")[0] == (503 if reboots else 403)
    assert reboots or eventually(lambda: ask(machines, "c1", "/v1/sites", member="ada")[0] == 200)


def test_a_coordinator_that_lags_gives_no_backup_until_it_has_caught_up(stack, study):
    machines = Machines(stack, ["c1", "c2", "c3"])
    machines.await_coordinators("c1", "c2", "c3")
    machines.kill("c3")
    published = publish(study).rpartition("/")[2]
    words = "coordinator", "backup", "--home", "c3", "--out", "backup"
    assert "lacks records" in fedeffect(*words, expect=2).stderr and not Path("backup").exists()
    machines.start("c3")
    eventually(lambda: ask(machines, "c3", "/v1/health")[0] == 200)
    fedeffect(*words)
    assert published.encode() in Path("backup/records.db").read_bytes()


def test_a_hospital_that_neither_backup_nor_home_knows_is_listed_at_its_own_size(stack):
    machines = Machines(stack, ["c1"])
    step("coordinator", "backup", "--home", "c1", "--out", "backup")
    enrol(Path(), "site", "rural")
    for file in ("patients.parquet", "policy.toml"):
        shutil.copy(Path("county", file), "rural")
    machines.start("rural", "site")

    def listed(state):
        sites = (ask(machines, "c1", "/v1/sites")[1] or {}).get("sites", ())
        return {each["site"]: each["rows"] for each in sites if each["state"] == state}

    eventually(Path("rural/record/registered.json").exists)
    machines.kill("c1")
    with inspected_store(Path("c1/data/ledger")) as store:
        registrations = StoreView(store.rows, store.rows.position()).scan("site/rural/")
    sizes = {json.loads(value)["rows"] for _, value in registrations}
    for folder in ("c1/data", "c1/record/decisions"):
        shutil.rmtree(folder)
    step("coordinator", "restore", "backup", "--home", "c1")
    for site in ("county", "rural"):
        machines.kill(site)
    machines.start("c1")
    machines.start("rural", "site")
    eventually(lambda: ask(machines, "c1", "/v1/health")[0] == 200)
    warnings = ask(machines, "c1", "/v1/health")[1]["warnings"]
    step("network", "confirm", "--authority", "authority", "--home", "operator")
    assert eventually(lambda: listed("stuck").get("rural")) in sizes
    assert "network confirm" in warnings[0] and not ask(machines, "c1", "/v1/health")[1]["warnings"]


def test_a_renewal_that_a_restore_lost_is_not_listed_as_expired(stack, monkeypatch, capsys):
    machines, home = Machines(stack, ["c1"]), Home(Path("bo"))
    step("coordinator", "backup", "--home", "c1", "--out", "backup")
    first, signer = home.credential(), Home(Path("c1"))
    certificate, key = read_certificate(home.keys / "certificate.pem"), read_key(signer.keys / "key.pem")
    renewal = pki.renewed(
        pki.to_der(certificate), signer.renewals().issuer, key, time.time() + 30 * pki.DAY_S
    )
    home.renew(renewal)
    machines.kill("c1")
    shutil.rmtree("c1/data")
    step("coordinator", "restore", "backup", "--home", "c1")
    machines.start("c1")
    eventually(lambda: ask(machines, "c1", "/v1/health", member="ada")[0] == 200)
    step("network", "confirm", *(words := ["--authority", "authority", "--home", "operator"]))
    monkeypatch.setattr(commands, "time", SimpleNamespace(time=lambda: first.expires + 0.5))

    def standing():
        commands.members(words, standalone_mode=False)
        return next(line for line in capsys.readouterr().out.splitlines() if " bo " in line).split()[2]

    assert standing() == "unknown"
    assert ask(machines, "c1", "/v1/health")[0] == 200
    assert standing() == "valid"


@pytest.mark.parametrize("others_restart", [False, True])
def test_disks_that_know_of_a_loss_do_not_set_the_latest_one_aside(stack, study, others_restart):
    machines = Machines(stack, names := ["c1", "c2", "c3"])
    machines.await_coordinators(*names)
    for name in names:
        copy_home(machines, name)
    path = publish(study)
    mark = {"Fedeffect-Mark": KeptMark(Home(Path("ada"))).text}
    for name in names:
        machines.kill(name)
    for name in names:
        shutil.copytree(name, f"{name}.latest")
        put_back(machines, name)
    eventually(lambda: all("lost records" in str(ask(machines, name, path, headers=mark)) for name in names))

    def put_back_latest(name):
        shutil.rmtree(f"{name}.old")
        Path(f"{name}.latest").rename(f"{name}.old")
        put_back(machines, name)

    for name in names[1:] * others_restart:
        machines.kill(name)
    put_back_latest("c1")
    for name in names[1:] * others_restart:
        machines.start(name)
    eventually(lambda: (said := ask(machines, "c1", path))[0] == 200 or "lost records" in str(said))
    assert not any(Path("c1/data/ledger").glob("set-aside-*"))
    put_back_latest("c2")
    eventually(lambda: (said := ask(machines, "c2", path))[0] == 200 or "different histories" in str(said))
    put_back_latest("c3")
    eventually(lambda: all(ask(machines, name, path, headers=mark)[0] == 200 for name in names))
    assert not any(Path().glob("c?/data/ledger/set-aside-*"))


def test_homes_that_name_etcd_and_its_port_serve_and_grow_without_either(stack, study):
    machines = Machines(stack, ["c1", "c2", "c3"])
    path = publish(study)
    for name in ("c1", "c2", "c3"):
        machines.kill(name)
    for listed in Path().glob("*/network.toml"):
        text = listed.read_text().replace("peer_port =", "arbiter_port = 7445, peer_port =")
        assert "arbiter_port" in tomllib.loads(text)["coordinators"][0]
        listed.write_text(text)
    for name, arbiter in {"c1": "etcd", "c2": "etcd", "c3": "paxos"}.items():
        Path(name, "coordinator.toml").write_text(f'arbiter = "{arbiter}"\n')
        machines.start(name)
    eventually(lambda: ask(machines, "c1", path)[0] == 200)
    grow(machines, "c4")
    machines.await_coordinators("c1", "c2", "c3", "c4")
    assert "arbiter_port" not in Path("c1/network.toml").read_text()
    machines.kill("c3")
    assert ask(machines, "c1", publish(study))[0] == 200
