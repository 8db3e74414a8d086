"""Public protocols as study files. journal/omop-protocols.md says how close each one comes."""

from pathlib import Path

import numpy as np
import pytest

from benchmarks.accuracy.omop.worlds import compiled
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study, read_document
from fedeffect.synth import omop
from tests.end_to_end.network import Network
from tests.worlds.wards import known

ROOT = Path(__file__).parents[3]
TREATMENTS = ("alfazide", "bravozide", "indiaparin", "untreated")
WORLD = omop.make_network(omop.uneven_sizes(3, 18_000), treatments=TREATMENTS, events=30)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    sites = tmp_path_factory.mktemp("sites")
    omop.write(WORLD, sites)
    with Network(sites, tmp_path_factory.mktemp("home")) as running:
        running.tables = sites
        yield running


def example(network, name):
    result = network.json("submit", ROOT / f"examples/protocols/{name}.toml", "--wait")
    assert [site["status"] for site in result["sites"]] == ["included"] * 3
    return result


def width(ratio):
    return ratio["high"] / ratio["low"]


def assert_near(ratio, truth, widest):
    assert_centred(ratio, truth, widest)
    assert width(ratio) < widest


def assert_centred(ratio, truth, widest):
    """Within three standard errors, since any change to a request redraws the noise."""
    spread = min(width(ratio), widest) ** (3 / 3.92)
    assert truth / spread < ratio["estimate"] < truth * spread


def hospitals_own(network):
    """The sites' processes, and every file that their staff could have edited."""
    homes = [network.home_of(site.name) for site in WORLD.sites]
    files = [*network.tables.rglob("*"), *(file for home in homes for file in Path(home).glob("*.toml"))]
    stamps = {file: file.stat().st_ctime_ns for file in files}
    return stamps, (network.home / "processes.json").read_text()


def test_a_second_question_with_other_drugs_and_outcomes_needs_nothing_at_any_hospital(network):
    untouched = hospitals_own(network)
    first = example(network, "angioedema")
    truth = omop.true_effects(WORLD, omop.Question(on_treatment=True)).effect(estimand="att")
    assert_centred(first["estimands"]["hazard_ratio"], truth.hazard_ratio, 1.8)

    second = example(network, "tocilizumab")
    assert_near(second["estimands"]["hazard_ratio"], 1, 8)  # no treatment changes the hazard of death
    assert (first["labels"]["treated"], second["labels"]["treated"]) == ("ace_inhibitor", "tocilizumab")
    assert example(network, "angioedema")["digest"] == first["digest"]
    assert hospitals_own(network) == untouched


@known("with weights for who stops in each arm, it is about 1.87")
def test_the_ratio_on_treatment_has_a_narrow_interval(network, tmp_path):
    document = read_document(ROOT / "examples/protocols/angioedema.toml")
    cohorts = compiled(document, network.tables, tmp_path)
    runs = (run_study(parse_study(document), cohorts, limits=Limits(secret=str(draw))) for draw in range(12))
    ratios = [run.estimate.estimands.hazard_ratio for run in runs]
    assert np.mean([ratio.high / ratio.low for ratio in ratios]) < 1.8


def test_a_lagged_study_of_a_harmless_drug_finds_no_effect(network):
    result = example(network, "ranitidine")
    assert_near(result["estimands"]["hazard_ratio"], 1, 2)
    assert_near(result["secondary_outcomes"]["any_death"]["hazard_ratio"], 1, 2.5)
