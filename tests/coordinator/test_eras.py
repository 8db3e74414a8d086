"""Which notices of eras a coordinator believes, and how it ranks its own."""

import pytest

from fedeffect.coordinator.cluster.eras import Eras, era_in, original_of
from fedeffect.identity.pki import Identity
from tests.coordinator.test_restoring import machine, network


def eras(home, time=1000.0, is_removed=False):
    return Eras(home, lambda _: is_removed, lambda: time)


@pytest.fixture
def authority(tmp_path):
    return network(tmp_path)


def test_only_a_coordinator_of_this_network_can_give_notice(authority, tmp_path):
    own, other = (machine(authority, tmp_path / name) for name in ("own", "other"))
    notice = eras(other).announce("restored", 3, [])
    assert eras(own).checked(notice) == ("restored", 1000, 3)
    assert eras(own, is_removed=True).checked(notice) is None
    analyst = authority.enrol(tmp_path / "ann", Identity("analyst", "c0"))
    for stranger in (analyst, machine(network(tmp_path / "drill"), tmp_path / "theirs")):
        assert eras(own).checked(eras(stranger).announce("restored", 3, [])) is None
    for at in range(len(notice) - 4):
        damaged = notice[:at] + (b"B" if notice[at] == ord("A") else b"A") + notice[at + 1 :]
        assert {eras(own).checked(damaged), eras(own).checked(notice[:at])} <= {None, era_in(notice)}


async def test_a_notice_outlasts_its_signer(authority, tmp_path):
    gone, stays, new = (machine(authority, tmp_path / name) for name in ("gone", "stays", "new"))
    notice, another = (eras(gone).announce("restored", 3, []) for _ in range(2))
    await eras(stays).note(notice, "ours")
    assert eras(stays, is_removed=True).checked(notice, "ours") == era_in(notice)
    assert eras(stays, is_removed=True).checked(notice, "founded anew") is None
    assert eras(stays, is_removed=True).checked(another, "ours") is None
    repeated = eras(stays).repeat(notice)
    assert Eras(new, lambda held: held == gone.credential(), float).checked(repeated) == era_in(notice)
    assert original_of(repeated) == original_of(notice) != original_of(another)


async def test_a_restore_outranks_an_era_that_began_under_a_fast_clock(authority, tmp_path):
    old, new = (machine(authority, tmp_path / name) for name in ("old", "new"))
    notice = eras(old, 9e9).announce("fast", 3, [])
    await eras(old).note(notice, "ours")
    fast = era_in(notice)
    assert era_in(eras(old).announce("next", 3, [])).rank > fast.rank
    assert era_in(eras(new).announce("next", 3, [notice])).rank > fast.rank
