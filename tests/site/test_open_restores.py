"""What a restore still loses of a hospital's last word."""

import pytest

from fedeffect.coordinator.cluster.withdrawals import _Withdrawal
from fedeffect.site import operator
from fedeffect.site.home import SiteHome
from tests.end_to_end.hospitals import write_sites, write_study
from tests.end_to_end.network import Network, eventually
from tests.end_to_end.test_deploying import running
from tests.site.test_old_disk import (
    after_two_repeats,
    copy_of_home,
    go_back_to,
    losing_records,
    state_of_county,
    withdraw_county,
)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")


@pytest.fixture
def network(tmp_path):
    with Network(write_sites(tmp_path / "sites"), tmp_path / "home") as started:
        yield started


def test_a_site_that_goes_back_to_a_disk_from_its_withdrawal_is_not_waited_for(network, tmp_path):
    operator.withdraw(home := network.home_of("county"))
    image = copy_of_home(network, tmp_path / "image")
    operator.rejoin(home)
    eventually(lambda: state_of_county(network) == "online")
    network.kill("county")
    eventually(lambda: state_of_county(network) == "offline")
    with running("site", image):
        assert after_two_repeats(network, image) == "withdrawn"


def test_a_standby_does_not_undo_a_rejoining_when_the_disk_and_the_network_both_go_back(network, tmp_path):
    home, image = network.home_of("county"), copy_of_home(network, tmp_path / "image")
    with losing_records(network):
        withdraw_county(network)
        standby = copy_of_home(network, tmp_path / "standby")
        operator.rejoin(home)
        eventually(lambda: state_of_county(network) == "online")
        go_back_to(network, image)
        network.json("submit", write_study(tmp_path / "s.toml", seed=1), "--wait")
    network.json("submit", write_study(tmp_path / "s.toml", seed=2), "--wait")
    with running("site", standby):
        assert after_two_repeats(network, standby) == "online"


def test_a_standby_does_not_undo_a_rejoining_after_a_withdrawal_that_has_no_stamp(network, tmp_path):
    """One that was made under 0.3.0 has none."""
    network.kill("county")
    SiteHome(home := network.home_of("county")).withdraw(0)
    network.restart("county")
    eventually(lambda: state_of_county(network) == "withdrawn")
    standby = copy_of_home(network, tmp_path / "standby")
    operator.rejoin(home)
    eventually(lambda: state_of_county(network) == "online")
    with running("site", standby):
        assert after_two_repeats(network, standby) == "online"


def test_a_removed_sites_policy_is_written_again_to_a_ledger_from_before_it_joined():
    removal = _Withdrawal(1, None, True, frozenset(), "digest", 0, 0, ("its sealed policy",))
    assert removal.is_lost_from([], 1)
