"""A restored network has no mark to give until it has acknowledged something."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.client import Client
from fedeffect.wire import routes
from tests.combining.studies import STUDY, patients
from tests.end_to_end.network import PATIENCE_S, Network, fedeffect


def test_an_operator_who_has_never_called_can_open_a_restored_network_whose_site_is_down(tmp_path):
    (sites := tmp_path / "sites").mkdir()
    pq.write_table(pa.table(patients(0, 600)), sites / "only.parquet")
    with Network(sites, home := tmp_path / "home") as network, Client(home, patience_s=PATIENCE_S) as client:
        study, own = client.run(STUDY, progress=False).id, network.home_of("coordinator-1")
        fedeffect("coordinator", "backup", "--home", own, "--out", tmp_path / "backup")
        for name in network.nodes:
            network.kill(name)
        shutil.rmtree(own / "data")
        fedeffect("coordinator", "restore", tmp_path / "backup", "--home", own)
        network.restart("coordinator-1")
        client.call(routes.PING)
        fedeffect("network", "confirm", "--authority", home / "authority", "--home", home / "operator")
        client.export(study, tmp_path / "bundle.zip")
