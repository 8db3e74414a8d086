"""A study of OMOP tables, while nodes are killed and paused and the tables are replaced."""

import shutil
import signal

import tomli_w

from fedeffect.client import Client
from tests.data.omop import hospitals
from tests.end_to_end.network import Network, eventually, fedeffect


def test_it_publishes_what_an_undisturbed_network_does(tmp_path):
    """A digest is owed only if no site misses a round. So the paused site has most of the patients, and no
    round can close until it is resumed, once the others are back."""
    sites, study = tmp_path / "sites", tmp_path / "study.toml"
    for seed, name in enumerate(("county", "st_marys", "valley")):
        hospitals.hospital(seed, 2000 if name == "valley" else 800)[0].write(sites / name)
    study.write_text(tomli_w.dumps(hospitals.STUDY))
    with Network(sites, tmp_path / "calm") as calm:
        expected = calm.json("submit", study, "--wait")

    with Network(sites, tmp_path / "home", "--replicas", 3) as network:

        def online():
            with Client(network.home) as client:
                return {each.site for each in client.sites() if each.state == "online"}

        network.signal("valley", signal.SIGSTOP)
        pending = network.json("submit", study, "--key", "once")
        eventually(lambda: network.json("show", pending["study"])["waiting_for"] == ["valley"])
        network.kill("county")
        network.kill("coordinator-1")
        for name in ("county", "st_marys"):
            shutil.rmtree(sites / name)
            hospitals.hospital(9, 2400)[0].write(sites / name)
            fedeffect("site", "refresh", "--home", network.home / "nodes" / "sites" / name)
        eventually(lambda: "county" not in online())
        network.restart("county")
        eventually(lambda: online() == {"county", "st_marys"})
        network.signal("valley", signal.SIGCONT)
        result = network.json("submit", study, "--key", "once", "--wait")
        assert (result["missed_planning"], result["digest"]) == ([], expected["digest"])
        network.command("export", result["study"], "--out", tmp_path / "bundle")
        assert result["digest"] in fedeffect("audit", tmp_path / "bundle").stdout
        assert network.json("submit", study, "--wait")["rows"] > 1.5 * result["rows"]
