"""What a restore still loses of a hospital's last word."""

import pytest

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


def test_a_restore_keeps_a_denial_from_while_the_site_was_withdrawn(network, tmp_path):
    image, home = copy_of_home(network, tmp_path / "image"), network.home_of("county")
    withdraw_county(network)
    with losing_records(network):
        (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
        eventually(lambda: "policy_registered" in (home / "node.log").read_text())
    for _ in range(3):
        (told := SiteHome(home).network_told_file).unlink()  # so it says it again
        eventually(told.exists)
    operator.rejoin(image)
    go_back_to(network, image)
    eventually(lambda: state_of_county(network) == "online")
    assert "early" in (home / "policy.toml").read_text()


def test_a_restore_that_loses_two_withdrawals_does_not_let_the_first_count_again(network, tmp_path):
    with losing_records(network):
        for turn in range(2):
            withdraw_county(network)
            copy_of_home(network, tmp_path / f"standby{turn}")
            operator.rejoin(network.home_of("county"))
            network.json("submit", write_study(tmp_path / "s.toml", seed=turn), "--wait")
            eventually(lambda: state_of_county(network) == "online")
    eventually(lambda: state_of_county(network) == "online")
    network.json("submit", write_study(tmp_path / "s.toml", seed=2), "--wait")
    (told := SiteHome(standby := tmp_path / "standby0").network_told_file).unlink()
    with running("site", standby):
        eventually(told.exists)
        assert state_of_county(network) == "online"


def test_a_site_that_goes_back_to_a_disk_from_its_withdrawal_is_not_waited_for(network, tmp_path):
    operator.withdraw(home := network.home_of("county"))
    image = copy_of_home(network, tmp_path / "image")
    operator.rejoin(home)
    eventually(lambda: state_of_county(network) == "online")
    network.kill("county")
    eventually(lambda: state_of_county(network) == "offline")
    with running("site", image):
        assert after_two_repeats(network, image) == "withdrawn"
