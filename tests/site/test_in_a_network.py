"""The site's guards with real coordinators, as an analyst sees them."""

import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from benchmarks.differencing import IST_STUDIES, ist_sites, large_enough
from fedeffect.site.database import Database
from fedeffect.site.differencing import clear
from fedeffect.site.history import History
from fedeffect.site.policy import Release
from tests.end_to_end.hospitals import table, write_sites, write_study
from tests.end_to_end.network import Network, eventually
from tests.machine import STROKE_TRIAL, needs_public_data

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


def test_a_second_study_cannot_single_out_a_patient(network, tmp_path):
    def submit(expect=0, **changes):
        return network.json("submit", write_study(tmp_path / "s.toml", **changes), "--wait", expect=expect)

    first = submit()
    assert submit(title="Again")["digest"] == first["digest"]
    for change in (
        {"cohort": "n <> 5"},
        {"treatment": "early = 1 OR n < 9"},
        {"outcome": "readmitted OR n < 9"},
    ):
        assert submit(expect=1, **change)["state"] == "failed"
    subgroup = submit(subgroups={"old": "age >= 70 OR n < 9"})["subgroups"]["old"]
    assert not subgroup or (subgroup["rows"], len(subgroup["omitted"])) == (0, 3)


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


@needs_public_data
def test_the_stroke_trials_analyses_of_all_patients_lose_no_country_when_run_in_turn():
    countries = 0
    for studies in ist_sites(STROKE_TRIAL):
        history, countries = History(Database(Path(":memory:"))), countries + large_enough(studies[0])
        for (name, question), sets in zip(IST_STUDIES.items(), studies, strict=True):
            if question.cohort is None and large_enough(sets):
                history.record(clear(name, sets, history, Release()))
    assert countries == 32
