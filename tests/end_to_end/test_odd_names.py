"""A hospital's name may be any printable text without a slash, and a call's path must carry it."""

from tests.end_to_end.hospitals import write_sites
from tests.end_to_end.network import Network, fedeffect

NAMES = "Mercy {north}", "100% #1?", "a%7Bb; ü"


def test_a_site_with_an_odd_name_can_be_removed_and_can_withdraw(tmp_path):
    """The case `braces_in_name_cannot_withdraw`."""
    sites = write_sites(tmp_path / "sites")
    for table, name in zip(sorted(sites.iterdir()), NAMES, strict=True):
        table.rename(table.with_stem(name))
    with Network(sites, tmp_path / "home") as network:
        for name in NAMES:
            fedeffect("network", "remove", name, "--home", network.home / "operator")
            assert "NOT" not in fedeffect("site", "withdraw", "--home", network.home_of(name)).stderr
        assert {site["site"]: site["state"] for site in network.json("status")["sites"]} == dict.fromkeys(
            NAMES, "withdrawn"
        )
