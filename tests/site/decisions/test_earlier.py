"""Homes and ledgers of earlier releases, written here as those wrote them, are carried into the log."""

import hmac
import zlib
from types import SimpleNamespace

import msgspec
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fedeffect.coordinator.state import earlier_decisions, records
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.site.access.policy import write_policy
from fedeffect.site.decisions.keys import Seal
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from fedeffect.wire.decisions import Exchanged
from tests.simulation.decision_scenario import denied_by, policy_denying

NOTE = "This site has withdrawn. `fedeffect site rejoin` undoes that.\n"


@pytest.fixture
def home(tmp_path):
    authority = Authority.create(tmp_path / "authority", Network("test", (Replica("c1", "one.example"),)))
    home = SiteHome(authority.enrol(tmp_path / "county", Identity("site", "county")).path)
    write_policy(home.policy_file, policy_denying(()))
    return home


def view_of(*members):
    stored = {records.site_key("county", n): msgspec.json.encode(each) for n, each in enumerate(members, 1)}
    return SimpleNamespace(keys=lambda _: [*stored], get=stored.get, scan=lambda _: [*stored.items()])


def from_ledger(*members):
    return Exchanged(entries=tuple(entry for _, entry in earlier_decisions.in_ledger(view_of(*members))))


def sealed(home, number, *denied):
    word = zlib.compress(msgspec.msgpack.encode({"policy": policy_denying(denied), "lineage": []}))
    cipher = AESSIV(hmac.digest(home.pin_secret(), b"policy", "sha512"))
    content = cipher.encrypt(word.ljust(1024, b"\0"), [b"%d" % number])
    return {"number": number, "content": content, "key": Seal(home.pin_secret()).key}


LEFT, BACK = {"withdrawn": True, "left_at": 7}, {"rejoin": "r", "left_at": 7}


@pytest.mark.parametrize(
    ("files", "ledger", "is_out"),
    [
        ({}, [{}], False),
        ({"withdrawn": NOTE}, [{}], True),
        ({"withdrawn": NOTE + "\n7"}, [{}], True),
        ({}, [{}, {"withdrawn": True}], True),
        ({}, [{}, LEFT], True),
        ({"rejoined": "r\n8\n7"}, [LEFT, BACK], False),
        ({"rejoined": "r\n8\n7"}, [LEFT], False),
        ({"rejoined": "r\n8", "rejoined.seen": "Ended.\n\n7"}, [LEFT], False),
        ({"rejoined": "r\n6\n5"}, [LEFT], True),
        ({"rejoined": "r"}, [{"withdrawn": True}], True),
        ({"rejoined": "r\n8\n7"}, [LEFT, BACK, BACK | {"withdrawn": True}], True),
        ({"rejoined": "r\n8\n7", "withdrawn": NOTE + "r\n9"}, [LEFT, BACK], True),
        ({"rejoined": "r\n8\n7", "withdrawn": NOTE + "r\n7"}, [LEFT], True),
    ],
)
def test_a_site_is_out_after_the_upgrade_just_if_it_was_before(home, files, ledger, is_out):
    for name, text in files.items():
        (home.path / name).write_text(text)
    (store := DecisionStore(home)).learn(from_ledger(*ledger))
    assert store.is_withdrawn() == is_out
    assert not any((home.path / name).exists() for name in files)
    store.rejoin()
    store.learn(from_ledger(*ledger))  # as when that backup is restored
    assert not store.is_withdrawn()


def test_a_coordinators_home_and_its_ledger_carry_one_removal_and_its_policy(home):
    member = {"withdrawn": True, "by_operator": True, "policies": [sealed(home, 1, "ward")]}
    policy, removal = from_ledger(member).entries
    kept = {"county": member | {"number": 1, "follows": [], "digest": removal.name.removeprefix("removal/")}}
    assert earlier_decisions.in_home(msgspec.json.encode(kept), view_of()) == [
        ("county", policy),
        ("county", removal),
    ]


@pytest.mark.parametrize(("on_disk", "denied"), [(None, {"ward"}), (1, {"ward"}), (3, set())])
def test_the_later_of_the_disks_policy_and_the_ledgers_holds(home, on_disk, denied):
    if on_disk:
        seen = {"sealed": sealed(home, on_disk), "own": policy_denying(())}
        (home.path / "policy.seen").write_bytes(msgspec.msgpack.encode(seen))
    (store := DecisionStore(home)).enter_policy()
    store.learn(from_ledger({"policies": [sealed(home, 2, "ward")]}))
    assert denied_by(store.policy()) == denied


def test_a_damaged_log_keeps_the_site_silent_until_a_person_confirms(home):
    (store := DecisionStore(home)).withdraw()
    home.decisions_file.write_bytes(home.decisions_file.read_bytes()[:50])
    store.enter_policy()
    assert DecisionStore(home).is_silent()
    store.rejoin()
    assert not DecisionStore(home).is_silent()


def test_a_home_that_missed_a_rejoining_does_not_bring_the_withdrawal_back():
    kept = {"left_at": 7, "digest": earlier_decisions._digest(*view_of(LEFT).scan("")[0])}
    content = msgspec.json.encode({"county": kept})
    assert not earlier_decisions.in_home(content, view_of(LEFT, BACK))
    assert [entry.name for _, entry in earlier_decisions.in_home(content, view_of({}))] == ["withdrawal/7"]
