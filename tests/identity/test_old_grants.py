"""Grants that are not the latest: from an old copy of the authority, or for the first of two requests."""

import shutil
import time
from contextlib import nullcontext
from pathlib import Path

import pytest

from fedeffect.identity.addresses import HomeError, Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home, write_toml
from fedeffect.identity.pki import Credential, Identity, new_key, renewed, to_der

C1, C2 = Replica("c1", "one.example"), Replica("c2", "two.example")
FOUNDED, SECOND = Network("test", (C1, C2)), Identity("coordinator", "c2")
READDED = FOUNDED.revised([C1], ["c1"]).revised([C1, C2], ["c1"])


def test_a_coordinator_that_accepted_either_of_two_grants_can_move(tmp_path: Path) -> None:
    authority = Authority.create(tmp_path / "authority", FOUNDED)
    home = Home(tmp_path / "c2")
    grants = [authority.sign(home.request_enrolment(SECOND), SECOND) for _ in range(2)]
    moved = authority.regrant("c2")
    assert moved is not None
    for index, grant in enumerate(grants):
        copy = Home(shutil.copytree(home.path, tmp_path / str(index)))
        copy.accept(grant)
        copy.accept(moved)
        copy.client_context()


@pytest.mark.parametrize(("host", "is_refused"), [("new.example", True), (C2.host, False)])
def test_a_grant_from_before_a_move_spoils_no_certificate(
    tmp_path: Path, host: str, is_refused: bool
) -> None:
    authority = Authority.create(tmp_path / "authority", FOUNDED)
    home = Home(tmp_path / "c2")
    renewal = authority.sign(home.request_enrolment(SECOND), SECOND)
    authority.keep_network(FOUNDED.revised([C1, Replica("c2", host, 8443)], ["c1", "c2"]))
    moved = authority.regrant("c2")
    assert moved is not None
    present = home.accept(moved)
    with pytest.raises(HomeError, match="moved") if is_refused else nullcontext():
        home.accept(renewal)
    assert (home.credential() == present) == is_refused


def test_an_old_copy_of_the_authority_spoils_no_key_and_can_be_given_the_list(tmp_path: Path) -> None:
    authority = Authority.create(tmp_path / "authority", FOUNDED)
    old = Authority(shutil.copytree(authority.path, tmp_path / "old"))
    authority.keep_network(READDED)
    home = authority.enrol(tmp_path / "c2", SECOND)
    before = home.credential()
    with pytest.raises(HomeError, match="older copy"):
        old.enrol(home.path, SECOND)
    assert home.credential() == before
    shutil.copy(home.path / "network.toml", old.path)
    assert READDED.admits(old.enrol(home.path, SECOND).credential(), 0)


def held(name: str, issued: float, generation: int = 0) -> Credential:
    return Credential(Identity("coordinator", name), "1", 9e9, issued, generation)


def test_an_old_copy_of_the_authority_enrols_a_name_that_was_added_again(tmp_path: Path) -> None:
    old = Authority.create(tmp_path / "old", FOUNDED)
    removed = old.enrol(tmp_path / "removed", SECOND)
    again = FOUNDED.revised([C1], ["c1"]).revised([C1, C2], ["c1"], old.signed_until())
    time.sleep(1.01)  # certificates are dated to the second
    home = old.enrol(tmp_path / "c2", SECOND)
    for each in (home, removed):
        each.learn(again)  # as a restore does
    home.check_generation(home.credential())
    with pytest.raises(HomeError, match="enrol renew"):
        removed.check_generation(removed.credential())

    old.keep_network(moved := again.revised([C1, Replica("c2", "new.example")], ["c1", "c2"], 2**32))
    grant = old.regrant("c2")
    assert grant is not None and moved.admits(home.accept(grant), 0)
    gone = moved.revised([C1], ["c1", "c2"], old.signed_until()).left_with(())
    for later in (gone, gone.revised([C1, C2], ["c1"], old.signed_until())):
        assert not later.admits(home.credential(), 0)


def test_a_member_who_was_away_admits_a_coordinator_that_an_old_release_added() -> None:
    assert FOUNDED.admits(held("c4", issued=100), saved_at=200)
    shrunk = Network("test", (C1,), revision=1)
    assert shrunk.admits(held("c4", issued=300), saved_at=200)
    assert not shrunk.admits(held("c2", issued=100), saved_at=200)


def test_a_dated_list_refuses_a_removed_coordinator_whenever_it_was_signed() -> None:
    shrunk = FOUNDED.revised([C1], ["c1", "c2"], signed_until=200).left_with(())
    for saved_at in (0, 9e9):
        assert [shrunk.admits(held("c2", issued), saved_at) for issued in (200, 201)] == [False, False]
        assert shrunk.admits(held("c2", 100, generation=2), saved_at)


@pytest.mark.xfail(
    strict=True, reason="R11: neither the lists nor the certificates of 0.3.0 say who came first"
)
def test_a_copied_home_admits_a_name_that_an_old_release_added_again() -> None:
    assert Network("test", (C1,), revision=1).admits(held("c2", issued=300), saved_at=400)


@pytest.mark.parametrize("list_is", ["one that uses its name again", "undated"])
def test_an_old_copy_of_the_authority_cannot_renew_or_move_a_removed_machine(
    tmp_path: Path, list_is: str
) -> None:
    old = Authority.create(tmp_path / "old", FOUNDED)
    removed = old.enrol(tmp_path / "removed", SECOND)
    later = FOUNDED.revised([C1], ["c1"]).revised([C1, C2], ["c1"], old.signed_until())
    if list_is == "undated":
        later = Network("test", (C1,), revision=1)
    saved_at = time.time()
    time.sleep(1.01)  # certificates are dated to the second
    moved = old.regrant("c2")
    assert moved is not None and not later.admits(removed.accept(moved), saved_at)
    for _ in range(2):
        assert not later.admits(old.enrol(removed.path, SECOND).credential(), saved_at)
    newcomer = old.enrol(tmp_path / "c2", SECOND)
    assert later.admits(old.enrol(newcomer.path, SECOND).credential(), saved_at)


def test_a_removed_machine_that_was_added_again_can_be_renewed_by_an_old_copy(tmp_path: Path) -> None:
    authority = Authority.create(tmp_path / "authority", FOUNDED)
    home = authority.enrol(tmp_path / "c2", SECOND)
    old = Authority(shutil.copytree(authority.path, tmp_path / "old"))
    again = FOUNDED.revised([C1], ["c1"]).revised([C1, C2], ["c1"], authority.signed_until())
    authority.keep_network(again)
    time.sleep(1.01)
    for signer in (authority, old, old):
        assert again.admits(signer.enrol(home.path, SECOND).credential(), 0)


def test_a_renewal_keeps_the_address_of_a_proxy_until_that_coordinator_moves(tmp_path: Path) -> None:
    authority, site = Authority.create(tmp_path / "authority", FOUNDED), Identity("site", "county")
    home = authority.enrol(tmp_path / "county", site)
    proxied = Replica("c1", "proxy.example", 1), Replica("c2", "proxy.example", 2)
    write_toml(home.path / "network.toml", Network("test", proxied))
    assert authority.enrol(home.path, site).network().coordinators == proxied
    authority.keep_network(FOUNDED.revised([C1, moved := Replica("c2", "new.example")], ["c1", "c2"]))
    assert authority.enrol(home.path, site).network().coordinators == (proxied[0], moved)
    assert Authority.create(tmp_path / "new", FOUNDED).enrol(home.path, site).network() == FOUNDED


def test_a_renewal_brings_a_local_networks_new_port(tmp_path: Path) -> None:
    before, after = (Network("local", (Replica("c1", "127.0.0.1", port),)) for port in (7000, 7100))
    home = Authority.create(tmp_path / "authority", before).enrol(
        tmp_path / "bob", bob := Identity("analyst", "bob")
    )
    write_toml(tmp_path / "authority" / "network.toml", after)
    assert Authority(tmp_path / "authority").enrol(home.path, bob).network() == after


def test_a_member_keeps_its_certificate_if_a_renewal_was_signed_with_the_wrong_key(tmp_path: Path) -> None:
    authority = Authority.create(tmp_path / "authority", FOUNDED)
    renewals = authority.enrol(tmp_path / "c2", SECOND).renewals()
    home = authority.enrol(tmp_path / "ann", Identity("analyst", "ann"))
    held = (home.keys / "certificate.pem").read_text()
    assert renewals is not None
    with pytest.raises(HomeError, match="not signed"):
        home.renew(renewed(to_der(held), renewals.issuer, new_key(), time.time()))
    assert (home.keys / "certificate.pem").read_text() == held
