"""The site's guards with real coordinators, as an analyst sees them."""

import shutil

import pyarrow.parquet as pq
import pytest

from tests.end_to_end.hospitals import table, write_sites, write_study
from tests.end_to_end.network import Network, eventually

WAITS_FOR_ALL = {"min_patient_share": 0.5, "required": ["st_marys"], "wait_s": 600}


@pytest.fixture
def network(tmp_path):
    sites = write_sites(tmp_path / "sites")
    for name in ("county", "north"):
        (sites / f"{name}.csv").unlink()
    for name in ("st_marys", "county", "north"):
        rows = table(name)
        pq.write_table(rows.append_column("n", [range(len(rows))]), sites / f"{name}.parquet")
    with Network(sites, tmp_path / "home") as running:
        yield running


def test_a_study_near_an_earlier_one_is_answered_and_changes_no_digest(network, tmp_path):
    def submit(**changes):
        return network.json("submit", write_study(tmp_path / "s.toml", **changes), "--wait")

    first = submit()
    for change in (
        {"cohort": "n <> 5"},
        {"treatment": "early = 1 OR n < 9"},
        {"outcome": "readmitted OR n < 9"},
    ):
        assert {site["status"] for site in submit(**change)["sites"]} == {"included"}
    assert submit(subgroups={"old": "age >= 70 OR n < 9"})["subgroups"]["old"]["omitted"] == []
    assert submit(title="Again")["digest"] == first["digest"]


def test_a_table_replaced_while_the_data_folder_was_lost_is_never_mixed_in(network, tmp_path):
    network.kill("st_marys")  # the others hold under half of the patients, so the first round must wait
    study = network.json("submit", write_study(tmp_path / "s.toml", coverage=WAITS_FOR_ALL), "--key", "k")[
        "study"
    ]
    eventually(lambda: network.json("show", study)["waiting_for"] == ["st_marys"])
    network.kill("county")
    shutil.rmtree(network.nodes["county"]["data"])
    pq.write_table(table("county")[:1000], network.sites / "county.parquet")
    for name in ("county", "st_marys"):
        network.restart(name)
    result = network.json("submit", tmp_path / "s.toml", "--key", "k", "--wait")
    (county,) = [site for site in result["sites"] if site["site"] == "county"]
    assert county["status"] == "declined"
    assert "no longer has the version" in county["reason"]
