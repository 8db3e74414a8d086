"""A study that chooses its sites is a study of those alone, and says so."""

import pytest

from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.end_to_end.hospitals import ROWS, STUDY, write_study
from tests.end_to_end.network import fedeffect, fedeffect_json


def test_a_site_that_is_left_out_does_no_work_and_counts_in_no_share(network, tmp_path):
    def study(**sites):
        return write_study(tmp_path / "study.toml", sites=sites, title="Without St Mary's")

    assert "Did you mean 'county'" in network.json("submit", study(only=["conty"]), expect=2)["error"]
    assert "every site" in network.json("submit", study(exclude=[*ROWS]), expect=2)["error"]
    alone = network.json("submit", study(only=["north"]), "--wait")
    assert [site["site"] for site in alone["sites"]] == ["north"]
    assert "chose to use only 'north'" in alone["warnings"][0]
    released = fedeffect_json("site", "log", "--home", network.home_of("st_marys"))
    assert not {"summary", "refusal"} & {sent["kind"] for sent in released}

    network.kill("st_marys")  # it holds over half of the patients
    result = network.json("submit", study(exclude=["st_marys"]), "--wait")
    assert {site["site"] for site in result["sites"]} == {"county", "north"}
    assert result["site_choice"] == {"only": [], "exclude": ["st_marys"]}
    assert "chose to leave out 'st_marys'" in result["warnings"][0]
    assert result["whole_network"] == {end: result["effect"][end] for end in ("low", "high")}
    network.command("export", result["study"], "--out", bundle := tmp_path / "bundle")
    fedeffect("audit", bundle, "--digest", result["digest"])
    network.command("report", result["study"], "--out", page := tmp_path / "report.html")
    assert "We chose to leave out st_marys" in page.read_text()
    network.command("report", result["study"], "--out", page, "--hide-names")
    assert "mary" not in page.read_text().lower().replace("summary", "")


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"sites": {"only": []}}, "at least one name"),
        ({"sites": {"only": ["a"], "exclude": ["b"]}}, "one of `only` and `exclude`"),
        ({"sites": {"exclud": ["a"]}}, "Did you mean 'exclude'"),
        ({"sites": {"exclude": ["a"]}, "coverage": {"required": ["a"]}}, "leaves it out"),
    ],
)
def test_a_choice_that_makes_no_sense_is_an_error(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(STUDY | changes)


def test_a_variants_own_report_hides_the_names_in_its_name(network, tmp_path):
    variants = {"nocountyOrNorth": {"sites": {"exclude": ["county", "north"]}}}
    series = network.json("submit", write_study(tmp_path / "s.toml", variants=variants), "--wait")
    network.command(
        "report", series["members"][1]["study"], "--out", page := tmp_path / "r.html", "--hide-names"
    )
    assert "leave out Site 2, Site 3" in page.read_text() and "county" not in page.read_text().lower()
