"""Who is renewed, what a renewal can stand for, and what an operator sees of one that is overdue."""

import time

import pytest
from msgspec.structs import replace

from fedeffect.client import Client
from fedeffect.identity import pki
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home, read_certificate, read_key, write_file
from fedeffect.site.decisions.keys import Signer
from fedeffect.wire import routes
from fedeffect.wire.decisions import Decision
from tests.end_to_end.hospitals import STUDY
from tests.end_to_end.network import eventually, fedeffect, fedeffect_json
from tests.end_to_end.test_deploying import running as node
from tests.faults.running import running

ONE = "coordinator-1"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with running(tmp_path_factory.mktemp("renewal"), 1) as network:
        network.authority = Authority(network.home / "authority")
        network.one = Home(network.home / "nodes" / "coordinators" / ONE)
        yield network


def renew(network, path):
    status, body = network.ask(ONE, routes.RENEW.path, method="POST", home=path)
    if status == 200:
        Home(path).renew(body.decode())
    return status


def test_a_renewal_changes_only_the_expiry_and_is_revoked_with_the_first(network):
    home = Home(network.member("analyst", "ann"))
    first = home.credential()
    time.sleep(1.1)
    assert renew(network, home.path) == renew(network, home.path) == 200
    assert home.credential().expires > first.expires
    assert replace(home.credential(), expires=first.expires) == first
    operator = network.home / "operator"
    fedeffect(
        "network", "revoke", "analyst", "ann", "--authority", network.authority.path, "--home", operator
    )
    assert renew(network, home.path) == network.ask(ONE, routes.SITES.path, home=home.path)[0] == 403


def test_the_list_of_members_shows_renewals(network, tmp_path, monkeypatch):
    now = time.time()
    with monkeypatch.context() as earlier:
        earlier.setattr(time, "time", lambda: now - 200 * pki.DAY_S)
        homes = [network.authority.enrol(tmp_path / name, pki.Identity("analyst", name)) for name in "xy"]
    assert renew(network, homes[0].path) == 200
    options = "--authority", network.authority.path, "--home", network.home / "operator"
    listed = {each["serial"]: each["expires"] for each in fedeffect_json("network", "members", *options)}
    days_left = [(listed[home.credential().serial] - now) / pki.DAY_S for home in homes]
    assert days_left == pytest.approx([pki.MEMBER_DAYS, pki.MEMBER_DAYS - 200], abs=1)


def test_a_renewal_by_a_clock_that_was_months_ahead_still_works(network):
    home, issuer_key = Home(network.member("analyst", "cy")), read_key(network.one.keys / "key.pem")
    first = pki.to_der(read_certificate(home.keys / "certificate.pem"))
    home.renew(pki.renewed(first, network.one.renewals().issuer, issuer_key, time.time() + 200 * pki.DAY_S))
    assert network.ask(ONE, routes.SITES.path, home=home.path)[0] == 200


def test_a_final_certificate_is_not_renewed(network, tmp_path):
    home, guest = Home(tmp_path), pki.Identity("analyst", "guest")
    home.accept(network.authority.sign(home.request_enrolment(guest), guest, 30, is_final=True))
    assert network.ask(ONE, routes.SITES.path, home=home.path)[0] == 200
    assert renew(network, home.path) == 403


def test_a_coordinator_whose_new_key_is_half_installed_spoils_no_certificate(network, tmp_path):
    member, before = network.member("analyst", "di"), network.one.renewals_file.read_bytes()
    rekeyed = network.authority.enrol(tmp_path, pki.Identity("coordinator", ONE))
    write_file(network.one.renewals_file, rekeyed.renewals_file.read_bytes())
    try:
        assert renew(network, member) == 503
    finally:
        write_file(network.one.renewals_file, before)
    assert renew(network, member) == 200


def signer_of(home):
    certificate, root = (read_certificate(home.keys / name) for name in ("certificate.pem", "members.pem"))
    return Signer(read_key(home.keys / "key.pem"), certificate, root)


def test_decisions_from_before_and_after_a_renewal_are_the_hospitals(network):
    home = Home(network.member("site", "west"))
    before, entry = signer_of(home), Decision(kind="rejoining", name="a")
    assert renew(network, home.path) == 200
    after = signer_of(home)
    assert after.is_hospitals(before.signed(entry)) and before.is_hospitals(after.signed(entry))


@pytest.mark.parametrize("role", ["operator", "site", "coordinator"])
@pytest.mark.parametrize("encloses", [False, True], ids=["bare", "with another key's enrolment"])
def test_a_coordinator_cannot_give_a_name_to_a_new_key(network, role, encloses, monkeypatch, tmp_path):
    identity, key = pki.Identity(role, ONE), pki.new_key()
    home = network.authority.enrol(tmp_path, identity)
    genuine, issuer = signer_of(home), network.one.renewals().issuer
    issuer_key, build = read_key(network.one.keys / "key.pem"), pki._member
    if encloses:
        monkeypatch.setattr(pki, "_member", lambda subject, _, *rest: build(subject, key.public_key(), *rest))
        made = pki.renewed(pki.to_der(genuine.certificate), issuer, issuer_key, time.time())
    else:
        made = (
            pki.member_certificate(pki.signing_request(key, identity), issuer, issuer_key, 1, None) + issuer
        )
    (home.keys / "key.pem").write_bytes(pki.key_to_pem(key))
    (home.keys / "certificate.pem").write_text(made)

    status, body = network.ask(ONE, routes.PING.path, home=home.path)
    assert status == 403 and b"has not enrolled" in body
    for root in ("members.pem", "coordinators.pem"):  # as for a decision, and for an envelope key
        signature = pki.signature(b"words", key)
        assert pki.signer(b"words", signature, pki.to_der(made), read_certificate(home.keys / root)) is None


def test_a_site_that_stays_off_is_warned_of_then_expired_and_returns_with_a_new_grant(network):
    home, identity = Home(network.home / "nodes" / "sites" / "east"), pki.Identity("site", "east")
    north = home.path.with_name("north")

    def east():
        return next((each for each in network.client.sites() if each.site == "east"), None)

    def status():
        return " ".join(fedeffect("status", "--home", network.home).stdout.split())

    network.authority.enrol(home.path, identity, 24 / pki.DAY_S)
    for name in ("site.toml", "policy.toml"):
        (home.path / name).write_bytes((north / name).read_bytes())
    with node("site", home.path):
        assert eventually(east).expires is None
    eventually(lambda: east().expires)
    assert east().state == "offline" and "renewed" in status()
    eventually(lambda: east().state == "expired")
    assert "east expired" in status()
    with node("site", home.path):
        time.sleep(3)
        assert east().state == "expired"
        network.authority.enrol(home.path, identity)
        eventually(lambda: east().state == "online" and east().expires is None)
    fedeffect("network", "remove", "east", "--home", network.home / "operator")


def test_a_coordinator_from_an_earlier_release_says_what_to_do_and_needs_no_restart(network, caplog):
    network.one.renewals_file.unlink()
    (warning,) = eventually(lambda: network.client.health().warnings)
    assert "before 0.5.0" in warning and "fedeffect enrol renew" in warning
    assert "before 0.5.0" in (network.one.path / "node.log").read_text()
    home = network.authority.enrol(network.home.parent / "bo", pki.Identity("analyst", "bo"), 18 / pki.DAY_S)
    first = home.credential()
    time.sleep(first.overdue_at - time.time() + 0.1)
    with Client(home.path) as client:
        client.health()
    assert "was not renewed" in caplog.text and home.credential() == first

    network.authority.enrol(network.one.path, pki.Identity("coordinator", ONE))
    with Client(home.path) as client:
        client.health()
    assert home.credential().expires > first.expires
    eventually(lambda: not network.client.health().warnings)
    network.finish(network.client.submit(STUDY))
