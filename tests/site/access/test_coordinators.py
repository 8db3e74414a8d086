"""Whom a deployed site seals its sums to."""

import shutil

import msgspec
import pytest
from msgspec.structs import replace

from fedeffect.coordinator.cluster.envelope_key import key_pair_of
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.sealing.masks import seal, seeds_of
from fedeffect.exact.message import Message
from fedeffect.identity.addresses import HomeError, Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home, write_toml
from fedeffect.identity.pki import Identity
from fedeffect.messages.sealed import SEEDS, Label
from fedeffect.messages.sums import Layout, Part
from fedeffect.site.access.coordinators import Coordinators, Seating
from fedeffect.site.access.policy import (
    POLICY_TEMPLATE,
    Policy,
    Release,
    open_policy,
    read_policy,
    write_policy,
)
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome, SiteSettings
from fedeffect.wire.committee import Committee
from fedeffect.wire.decisions import Exchanged


class Deployment:
    def __init__(self, folder):
        self.folder = folder
        replicas = tuple(Replica(name, f"{name}.example") for name in "abcd")
        authority = Authority.create(folder / "authority", Network("test", replicas))
        for name in "abcd":
            authority.enrol(folder / name, Identity("coordinator", name))
        self.home = SiteHome(authority.enrol(folder / "site", Identity("site", "site")).path)
        write_toml(self.home.path / "network.toml", Network("test", replicas[:3]))
        self.home.configure(Source(path="table.csv"), open_policy())
        self.home.make_folders()
        self.coordinators = Coordinators(self.home)
        self.objection = self.coordinators.objection

    def key(self, name):
        return key_pair_of(Home(self.folder / name)).public

    def committee(self, names):
        return Committee(dict(enumerate(map(self.key, names))))


@pytest.fixture
def deployed(tmp_path):
    return Deployment(tmp_path / "ours")


def test_the_first_list_is_accepted_only_if_it_is_the_one_that_the_site_was_given(deployed):
    assert "have changed" in deployed.objection(deployed.committee("abd"))
    assert deployed.objection(deployed.committee("abc")) is None
    assert deployed.coordinators.accepted().seats == {"a": 0, "b": 1, "c": 2}


@pytest.mark.parametrize("names", ["", "a", "ab", "aab", "abca"])
def test_it_takes_three_different_coordinators(deployed, names):
    assert "fewer than 3" in deployed.objection(deployed.committee(names))


def test_a_local_networks_site_seals_to_one(deployed):
    write_toml(deployed.home.settings_file, SiteSettings(Source(path="table.csv"), local_network=True))
    assert deployed.objection(deployed.committee("a")) is None


def test_each_key_must_be_signed_by_the_coordinator_that_it_names(deployed, tmp_path):
    sound, foreign = deployed.committee("abc"), Deployment(tmp_path / "theirs")
    swapped = replace(sound.seats[2], key=sound.seats[0].key)
    for key in (swapped, replace(deployed.key("d"), name="c"), foreign.key("c")):
        assert "not certified the key of c" in deployed.objection(Committee(sound.seats | {2: key}))


def test_a_removed_coordinators_key_does_not_pass_for_its_namesakes(deployed):
    network = deployed.home.network()
    write_toml(deployed.home.path / "network.toml", replace(network, revision=2, since={"c/joined": 2}))
    assert "not certified the key of c" in deployed.objection(deployed.committee("abc"))


def test_a_new_certificate_changes_the_digest_by_which_sites_fetch_the_list(deployed):
    before = deployed.committee("abc")
    Authority(deployed.folder / "authority").enrol(deployed.folder / "c", Identity("coordinator", "c"))
    after = deployed.committee("abc")
    assert after.keys == before.keys and after.digest != before.digest


def test_a_coordinator_keeps_its_envelope_key_over_an_upgrade_but_not_once_it_is_added_again(deployed):
    key, file = deployed.key("c").key, deployed.folder / "c/keys/envelope-key"
    file.write_bytes(file.read_bytes()[:32])
    assert deployed.key("c").key == key
    authority = Authority(deployed.folder / "authority")
    authority.keep_network(replace(authority.network(), revision=2, since={"c/joined": 2}))
    authority.enrol(deployed.folder / "c", Identity("coordinator", "c"))
    assert deployed.key("c").key != key


def test_a_coordinator_may_renew_a_lost_or_damaged_key(deployed):
    before = deployed.committee("abc")
    assert deployed.objection(before) is None and deployed.committee("abc").digest == before.digest
    (deployed.folder / "a/keys/envelope-key").unlink()
    (deployed.folder / "b/keys/envelope-key").write_bytes(bytes(32))
    after = deployed.committee("abc")
    assert [after.keys[seat] == before.keys[seat] for seat in range(3)] == [False, False, True]
    assert deployed.objection(after) is None


@pytest.mark.parametrize("names", ["abd", "abcd"])
def test_a_change_of_coordinators_waits_for_the_hospital(deployed, names):
    assert deployed.objection(deployed.committee("abc")) is None
    changed = deployed.committee(names)
    with pytest.raises(HomeError, match="None was accepted"):
        deployed.coordinators.accept(changed, "abc")
    assert "have changed" in deployed.objection(changed)
    deployed.coordinators.accept(changed, names)
    assert deployed.objection(changed) is None
    assert "have changed" in deployed.objection(deployed.committee("abc"))


@pytest.mark.parametrize(("names", "reason"), [("ab", "fewer than 3")])
def test_a_hospital_does_not_accept_an_unsafe_list_by_mistake(deployed, names, reason):
    assert deployed.objection(deployed.committee("abc")) is None
    with pytest.raises(HomeError, match=reason):
        deployed.coordinators.accept(deployed.committee(names), names)
    assert deployed.objection(deployed.committee(names))


def test_each_seating_gets_other_seeds_whatever_the_policy_says(deployed):
    """With the seeds of two seats, a coordinator would hold all ten of a repeated study's."""
    layout = Layout((Part("all", (4,), 2.0**-8, 3.0),))
    exact, policy = layout.pack([50, 50], {"all": 0}), deployed.home.policy()
    assert not policy.release.site_secret
    lists, seeds = ("abc", "abd", "abdc", "abcd", "bcd"), set()
    for names in lists:
        deployed.coordinators.accept(committee := deployed.committee(names), names)
        assert deployed.objection(committee) is None
        limits = deployed.home.limits(policy, "version", committee.seating)
        label = Label.of(layout, "site", Message(arrays=seal(layout, exact, limits, b"request")))
        seeds.update(seeds_of(limits.secret, label.nonce))
    assert len(seeds) == len(lists) * SEEDS


def test_a_standby_keeps_to_what_its_first_machine_accepted(deployed, tmp_path):
    standby = SiteHome(shutil.copytree(deployed.home.path, tmp_path / "standby"))
    assert deployed.objection(deployed.committee("abc")) is None
    DecisionStore(standby).learn(Exchanged(entries=DecisionStore(deployed.home).read().entries))
    shutil.copy(deployed.folder / "authority" / "network.toml", standby.path)
    assert Coordinators(standby).objection(deployed.committee("bca"))
    assert Coordinators(standby).objection(deployed.committee("abcd"))
    assert Coordinators(standby).objection(deployed.committee("abc")) is None


def test_a_coordinator_cannot_accept_for_a_hospital(deployed):
    assert deployed.objection(deployed.committee("abc")) is None
    (accepted,) = DecisionStore(deployed.home).read().entries
    content = msgspec.json.encode(Seating.of(deployed.committee("abd")))
    forged = replace(accepted, name="seating/forged", ends=(accepted.name,), content=content)
    DecisionStore(deployed.home).learn(Exchanged(entries=(forged,)))
    assert deployed.objection(deployed.committee("abd"))
    assert deployed.objection(deployed.committee("abc")) is None


def test_a_site_with_a_secret_may_accept_other_seats(deployed):
    assert deployed.objection(deployed.committee("abc")) is None
    write_policy(deployed.home.policy_file, Policy(Release(seal=True, site_secret=True)))
    deployed.coordinators.accept(deployed.committee("bcd"), "bcd")
    assert deployed.objection(deployed.committee("bcd")) is None


def test_only_a_policy_that_says_so_seals(tmp_path):
    (path := tmp_path / "policy.toml").write_text("[release]\nmin_cell = 11\n")
    old = read_policy(path)
    path.write_text(POLICY_TEMPLATE)
    new = read_policy(path)
    policies = old, Policy(), new.within(old), new, open_policy()
    assert [each.release.limits("v", b"").seals for each in policies] == [False, False, False, True, True]


def test_coordinators_that_were_added_since_the_grant_wait_for_the_hospital(deployed, tmp_path):
    authority, site, grown = (
        Authority(deployed.folder / "authority"),
        Identity("site", "new"),
        deployed.home.network(),
    )
    write_toml(authority.path / "network.toml", Network("test", grown.coordinators[:1]))
    (home := SiteHome(authority.enrol(tmp_path / "new", site).path)).configure(
        Source(path="t.csv"), open_policy()
    )
    write_toml(authority.path / "network.toml", home.learn(replace(grown, revision=1)))
    assert "have changed" in Coordinators(home).objection(deployed.committee("abc"))
    Coordinators(home).note_grant()

    for name, entries in (("standby", DecisionStore(home).read().entries), ("newcomer", ())):
        later = SiteHome(authority.enrol(tmp_path / name, site).path)
        later.configure(Source(path="t.csv"), open_policy())
        DecisionStore(later).learn(Exchanged(entries=entries))
        assert bool(Coordinators(later).objection(deployed.committee("abc"))) == (name == "standby")


def test_a_damaged_acceptance_is_not_taken_for_none(deployed):
    assert deployed.objection(deployed.committee("abc")) is None
    before, mark, after = deployed.home.decisions_file.read_text().partition('"signature": "M')
    deployed.home.decisions_file.write_text(before + mark.replace("M", "L") + after)
    assert DecisionStore(deployed.home).is_silent()


def test_what_a_hospital_had_ended_or_accepted_outlasts_a_change_of_authority(deployed, tmp_path):
    assert deployed.objection(deployed.committee("abc")) is None
    (store := DecisionStore(deployed.home)).withdraw()
    store.rejoin()
    accepted, new = store.seatings(), Authority.create(tmp_path / "new", deployed.home.network())
    new.enrol(deployed.home.path, Identity("site", "site"))
    standby = DecisionStore(SiteHome(new.enrol(tmp_path / "standby", Identity("site", "site")).path))
    standby.learn(Exchanged(entries=store.carry_over().entries))
    assert not standby.is_withdrawn() and standby.seatings() == store.seatings() == accepted
