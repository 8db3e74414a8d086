"""Grants that are not the latest: from an old copy of the authority, or for the first of two requests."""

import shutil
from pathlib import Path

import pytest

from fedeffect.identity.addresses import HomeError, Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home
from fedeffect.identity.pki import Identity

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
    assert READDED.admits("c2", old.enrol(home.path, SECOND).credential().generation)


@pytest.mark.xfail(strict=True, reason="an old copy of the authority must be given the list by hand")
def test_an_old_copy_of_the_authority_enrols_a_name_that_was_added_again(tmp_path: Path) -> None:
    home = Authority.create(tmp_path / "old", FOUNDED).enrol(tmp_path / "c2", SECOND)
    home.learn(READDED)  # as a restore does
    home.check_generation(home.credential())


@pytest.mark.xfail(strict=True, reason="certificates of 0.3.0 do not say when their holders joined")
def test_a_member_who_was_away_admits_a_coordinator_that_an_old_release_added() -> None:
    assert FOUNDED.admits("c4", 0)
