"""A change of coordinators costs a study time, and not its small hospitals."""

import sqlite3
from contextlib import closing

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.site import operator
from fedeffect.site.access.coordinators import Seating
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from tests.end_to_end.network import Network, eventually, fedeffect
from tests.site.harness import patients

STUDY = 'treatment = "drug"\noutcome = "died"\noutcome_type = "binary"\ncovariates = ["age", "lab"]\n'
LARGE = ["east", "north", "south"]


def test_a_site_with_six_treated_patients_waits_until_it_can_seal(tmp_path):
    (sites := tmp_path / "sites").mkdir()
    tables = {name: patients(3000, seed) for seed, name in enumerate(LARGE)}
    tables["small"] = patients(50, 3)
    tables["small"]["drug"] = [1] * 6 + [0] * 44
    for name, columns in tables.items():
        pq.write_table(pa.table(columns), sites / f"{name}.parquet")
    study, of_large = tmp_path / "study.toml", tmp_path / "large.toml"
    study.write_text(STUDY)
    of_large.write_text(f"{STUDY}[sites]\nonly = {LARGE}\n")
    with Network(sites, tmp_path / "home", "--replicas", 3) as network:
        homes = {name: SiteHome(network.home_of(name)) for name in tables}
        for home in homes.values():
            staged = home.path / "staged"
            staged.write_text(home.settings_file.read_text().replace("local_network = true", ""))
            staged.replace(home.settings_file)

        def sent(name, study):
            log = operator.release_log(homes[name].path)
            return [(entry.kind, entry.note) for entry in log if entry.study == study]

        def submit_after_a_change(key):
            former = Seating({"coordinator-1": 0, "coordinator-2": 1, "removed": 2})
            for home in homes.values():
                DecisionStore(home).accept_seating(msgspec.json.encode(former))
            waiting = network.json("submit", study, "--key", key)["study"]
            eventually(lambda: all(("summary", "score") in sent(name, waiting) for name in LARGE))
            assert "envelopes" not in dict(sent("north", waiting))
            eventually(lambda: network.json("show", waiting)["progress"]["delays"] == {"small": "held"})
            eventually(
                lambda: network.json("show", waiting)["progress"]["held_for"] == {"small": "coordinators"}
            )
            assert not sent("small", waiting)

        def accept(name):
            present = ",".join(network.names("coordinator"))
            fedeffect("site", "coordinators", "--home", homes[name].path, "--accept", present)

        def statuses(key):
            result = network.json("submit", study, "--key", key, "--wait")
            return [site["status"] for site in result["sites"]]

        submit_after_a_change("accepted")
        with closing(sqlite3.connect(homes["small"].database_file)) as database:
            assert database.execute("SELECT 1 FROM spending").fetchall(), "waiting tells as much as refusing"
        for name in LARGE:
            accept(name)
        assert network.json("submit", of_large, "--wait")["unsealed"] == []
        accept("small")
        assert statuses("accepted") == ["included"] * 4

        submit_after_a_change("given up")
        policy, staged = homes["small"].policy_file, tmp_path / "staged"
        staged.write_text(policy.read_text().replace("seal = true", "seal = false"))
        staged.replace(policy)
        assert statuses("given up") == ["included", "included", "not_estimable", "included"]
