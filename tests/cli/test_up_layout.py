"""What `up` makes of a home that an earlier command left half changed."""

from fedeffect import coordinator
from fedeffect.identity.addresses import Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home
from fedeffect.local.layout import lay_out
from fedeffect.local.ports import LOOPBACK, Ports


def laid_out(home, replicas=None):
    with Ports() as ports:
        return {node.name: node for node in lay_out(home, {}, ports, replicas, None, lambda _: None)}


def test_up_carries_on_from_a_ledger_that_was_founded_and_never_enrolled(tmp_path):
    folder = tmp_path / "nodes" / "coordinators" / "coordinator-1"
    coordinator.found(folder)
    assert laid_out(tmp_path)["coordinator-1"].home == folder
    assert Home(folder).credential().identity.name == "coordinator-1"


def test_up_founds_no_coordinator_that_was_added_later(tmp_path):
    laid_out(tmp_path)
    before = (authority := Authority(tmp_path / "authority")).network()
    added = [Replica(f"added-{at}", LOOPBACK, at, at + 1) for at in (40_000, 40_010)]
    authority.keep_network(before.revised([*before.coordinators, *added], before.by_name))
    assert [node.data.exists() for node in laid_out(tmp_path).values()] == [True, False, False]


def test_up_starts_those_who_are_leaving_and_keeps_the_lists_revision(tmp_path):
    first, *_ = laid_out(tmp_path, 3).values()
    before = Home(first.home).network()
    Home(first.home).learn(before.revised(before.coordinators[:1], before.by_name))
    assert len(laid_out(tmp_path)) == 3
    after = Home(first.home).network()
    assert (after.revision, len(after.coordinators), len(after.leaving)) == (1, 1, 2)
