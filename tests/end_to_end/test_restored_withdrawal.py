"""A withdrawal that came after the backup from which a network is restored."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.client import Client
from tests.end_to_end.network import Network, eventually, fedeffect
from tests.site.harness import patients


def test_a_site_that_withdrew_and_stopped_is_no_member_after_a_restore(tmp_path):
    (sites := tmp_path / "sites").mkdir()
    for seed, name in enumerate(("stays", "leaves")):
        pq.write_table(pa.table(patients(seed=seed)), sites / f"{name}.parquet")
    with Network(sites, tmp_path / "home", "--replicas", 1) as network:
        (coordinator,) = network.names("coordinator")
        home = network.home_of(coordinator)
        fedeffect("coordinator", "backup", "--home", home, "--out", tmp_path / "backup")
        network.kill("leaves")
        fedeffect("site", "withdraw", "--home", network.home_of("leaves"))
        network.kill(coordinator)
        shutil.rmtree(network.nodes[coordinator]["data"])
        fedeffect("coordinator", "restore", tmp_path / "backup", "--home", home)
        network.restart(coordinator)
        with Client(network.home, patience_s=120) as client:
            eventually(lambda: any(site.state == "online" for site in client.sites()))
            assert {site.site: site.state for site in client.sites()}["leaves"] == "withdrawn"

            fedeffect("site", "rejoin", "--home", network.home_of("leaves"))
            network.restart("leaves")
            eventually(lambda: all(site.state == "online" for site in client.sites()))
