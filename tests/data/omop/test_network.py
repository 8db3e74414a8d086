"""Studies of OMOP tables on real processes, as an analyst runs them."""

import shutil

import numpy as np
import pytest
import tomli_w

from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.end_to_end.network import Network, eventually, fedeffect, fedeffect_json

NAMES = ("county", "st_marys", "valley")


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    """The folder of sites, and each patient's true effect. The last site has an older vocabulary."""
    sites, effects = tmp_path_factory.mktemp("sites"), []
    for seed, name in enumerate(NAMES):
        database, own = hospitals.hospital(seed)
        if name == "valley":
            database.rows["vocabulary"] = [("None", "v5.0 18-JAN-19")]
            database.rows["concept_ancestor"].append((cdm.DIABETES, 28))
            database.rows["procedure_occurrence"] += [
                (each[0], 0, each[2]) for each in database.rows["measurement"]
            ]
        database.write(sites / name, as_csv=name == "st_marys")
        effects += own
    return sites, effects


@pytest.fixture(scope="module")
def network(world, tmp_path_factory):
    with Network(world[0], tmp_path_factory.mktemp("home")) as running:
        yield running


def written(folder, document):
    (folder / "study.toml").write_text(tomli_w.dumps(document))
    return folder / "study.toml"


def test_a_study_runs_to_an_audited_estimate_with_one_digest(world, network, tmp_path):
    sites, effects = world
    study, bundle = written(tmp_path, hospitals.STUDY), tmp_path / "bundle"
    result = fedeffect_json("run", study, "--sites", sites, "--replicas", 3, "--bundle", bundle)
    assert result["effect"]["low"] < np.mean(effects) < result["effect"]["high"] < 0.125  # crude: 0.16
    assert result["rows"] == pytest.approx(len(effects), abs=40)
    assert result["digest"] in fedeffect("audit", bundle).stdout
    assert network.json("submit", study, "--wait")["digest"] == result["digest"]

    rules = ["one_drug_on_day_0", "prior_observation", "no_prior_outcome", "age >= 45", "NOT ulcer"]
    assert [each["condition"] for each in result["criteria"]] == rules
    assert [each["vocabulary"][5:] for each in result["omop"].values()] == [
        "30-AUG-24",
        "30-AUG-24",
        "18-JAN-19",
    ]
    assert [each["differing_sets"] for each in result["omop"].values()] == [[], [], ["diabetes"]]
    warnings = " ".join(result["warnings"])
    assert "adjusted only" not in warnings
    assert result["history"]["before"]["usual"] > 0.1 > 0.04 > result["history"]["after"]["usual"]
    worst = {flag["concept"] for flag in result["history"]["worst"]}
    assert worst and worst <= set(cdm.CONCEPTS)
    assert "diabetes (at valley)" in warnings
    assert "100% of procedure records at valley" in warnings
    log = fedeffect_json("site", "log", "--home", network.home_of("county"))
    assert {"profile", "score"} <= {entry["note"] for entry in log if entry["kind"] == "summary"}


def test_another_design_needs_nothing_of_any_hospital(network, tmp_path):
    entry = {"event": "admission", "treatment": "nsaid", "landmark_days": 2, "prior_observation_days": 0}
    concepts = {"admission": [cdm.ADMISSION], "nsaid": [cdm.TARGET, cdm.COMPARATOR], "nail": [cdm.NAIL]}
    concepts |= {"typo": [999], "scan": [cdm.SCAN]}
    document = cdm.study(entry=entry, outcome="nail", concepts=concepts, negative_controls=["typo", "scan"])
    result = network.json("submit", written(tmp_path, document), "--wait")
    assert result["effect"]["low"] < 0 < result["effect"]["high"]
    assert [site["status"] for site in result["sites"]] == ["included"] * 3
    warnings = " ".join(result["warnings"])
    assert "does not use: bleed, comparator, target, ulcer." in warnings
    assert "typo (at county, st_marys, valley). Check the ids." in warnings
    assert "a record in these concept sets: scan." in warnings


def test_a_misspelt_concept_fails_the_study_by_name(network, tmp_path):
    study = written(tmp_path, cdm.study(concepts={"target": [1118084]}))
    result = network.json("submit", study, "--wait", expect=1)
    assert "'target' cannot be used here: the site's vocabulary has no concept 1118084" in result["reason"]


def test_a_study_of_flat_tables_is_refused_at_once(network, tmp_path):
    flat = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": []}
    assert "The sites hold OMOP tables" in network.command("submit", written(tmp_path, flat), expect=2).stderr


def test_concepts_are_found_by_name_with_their_descendants_counted(network):
    assert network.json("concepts", "DRUG", "concept", "10") == [
        {"id": cdm.NSAID, "name": "Concept 10", "domain": "Drug", "patients": 7500, "sites": 3}
    ]
    assert network.json("concepts", str(cdm.SCAN)) == []


def test_an_absent_site_counts_at_its_users_and_answers_later(world, tmp_path):
    sites = shutil.copytree(world[0], tmp_path / "sites")
    database, _ = hospitals.hospital(7, 600)
    for person in range(1000, 20_000):
        database.patient(person)
    database.write(sites / "large")
    study = written(tmp_path, hospitals.STUDY | {"coverage": {"min_patient_share": 0.85, "wait_s": 0}})
    with Network(sites, tmp_path / "home") as network:
        network.kill("large")
        first = network.json("submit", study, "--wait")
        assert {site["site"]: site["status"] for site in first["sites"]}["large"] == "absent"
        network.restart("large")
        eventually(lambda: "large" in network.json("show", first["study"])["omop"])
