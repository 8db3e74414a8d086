"""Hazard ratios, the estimand and secondary outcomes, wherever an analyst reads a result."""

import math
import re

import pytest
import tomli_w
from scipy.stats import norm

from fedeffect.client import Client
from fedeffect.console import wording
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.end_to_end.network import Network

STUDY = hospitals.STUDY | {
    "estimand": "att",
    "secondary_outcomes": ["nail", "scan"],
    "negative_controls": [],
    "concepts": hospitals.STUDY["concepts"] | {"scan": [cdm.SCAN]},
}


@pytest.fixture(scope="module")
def published(tmp_path_factory):
    folder = tmp_path_factory.mktemp("published")
    for seed, name in enumerate(("county", "valley")):
        hospitals.hospital(seed)[0].write(folder / "sites" / name)
    (folder / "study.toml").write_text(tomli_w.dumps(STUDY))
    with Network(folder / "sites", folder / "home") as network, Client(network.home) as client:
        yield network, client.run(STUDY, progress=False), folder / "study.toml"


def test_the_terminal_shows_them(published):
    network, result, _ = published
    shown = " ".join(network.command("show", result.id, "--full").stdout.split())
    assert f"Hazard ratio {wording.ratio(result.estimate.estimands.hazard_ratio)}" in shown
    assert "target versus comparator on bleed within 365 days, in the treated." in shown
    assert "Concept 30 (unit 8840)" in shown
    assert "flags of history" in shown
    assert "Person-years" in shown
    assert wording.ratio(result.estimate.secondary_outcomes["nail"].hazard_ratio) in shown
    assert wording.ratio(result.estimate.subgroups["diabetic"].hazard_ratio) in shown


def test_the_report_shows_them_and_can_hide_the_sites_names(published, tmp_path):
    network, result, _ = published
    network.command("report", result.id, "--out", tmp_path / "report.html", "--hide-names")
    report = (tmp_path / "report.html").read_text().replace("\N{NO-BREAK SPACE}", " ")
    for expected in (
        wording.ratio(result.estimate.estimands.hazard_ratio),
        wording.ratio(result.estimate.secondary_outcomes["nail"].hazard_ratio),
        "The controls are weighted to resemble the treated.",
        "intention-to-treat effect, in the treated (ATT).",
        "New users of target are compared with new users of comparator.",
        "bleed: 21, with descendants",
        "Records of each concept set",
    ):
        assert expected in report
    assert "valley" not in report and "Effect in all patients" not in report


def test_the_frames_hold_them(published):
    result = published[1]
    outcomes, nail = result.frame.secondary_outcomes(), result.estimate.secondary_outcomes["nail"]
    assert list(outcomes.index) == ["nail", "scan"]
    assert outcomes.loc["nail", "hazard_ratio_high"] == nail.hazard_ratio.high
    assert outcomes.loc["nail", "simultaneous_low"] == nail.simultaneous.low
    assert outcomes.loc["nail", "treated_events"] == nail.arms.treated.events
    diabetic = result.estimate.subgroups["diabetic"]
    assert result.frame.subgroups().loc["diabetic", "hazard_ratio"] == diabetic.hazard_ratio.estimate


def test_a_dry_run_gives_the_smallest_detectable_effect_and_names_an_idle_set(published):
    network, result, study = published
    shown = " ".join(network.command("dry-run", study).stdout.split())
    assert "a record in these concept sets: scan." in shown
    assert re.search(r"Records of each concept set.* scan\W+Few or none", shown)
    people = result.frame.concept_sets().people
    assert people["target"] + people["comparator"] == pytest.approx(5000, rel=0.1)
    least = float(re.search(r"detect a hazard ratio above ([\d.]+)", shown)[1])
    arms = result.estimate.arms
    share = arms.treated.rows / result.estimate.rows
    information = (arms.treated.events + arms.control.events) * share * (1 - share)
    assert norm.cdf(math.log(least) * math.sqrt(information) - 1.96) == pytest.approx(0.8, abs=0.03)


def test_trimming_rate_ratios_and_numbers_at_risk_reach_every_reader(published, tmp_path):
    network = published[0]
    with Client(network.home) as client:
        result = client.run(STUDY | {"trim": [0.4, 1]}, progress=False)
    estimate = result.estimate
    (trimmed,) = estimate.trimming
    last = estimate.survival.curve[-1]
    network.command("report", result.id, "--out", tmp_path / "report.html")
    for text in (network.command("show", result.id, "--full").stdout, (tmp_path / "report.html").read_text()):
        shown = " ".join(text.split())
        assert "Rows removed by trimming" in shown and f"{trimmed.control:,}" in shown
        assert "Target, at risk" in shown and f"{last.at_risk.treated:,}" in shown
        for part in (estimate.estimands, estimate.secondary_outcomes["nail"], estimate.sites[0]):
            assert wording.ratio(part.rate_ratio) in shown and part.rate_ratio
        assert wording.ratio(estimate.estimands.simultaneous_hazard_ratio) in shown
    assert result.frame.trimming().loc["below", "control"] == trimmed.control
    assert result.frame.survival().loc[last.time, "treated_at_risk"] == last.at_risk.treated
    assert result.frame.sites().loc["county", "hazard_ratio"] == estimate.sites[0].hazard_ratio.estimate
    assert f"{last.at_risk.treated:,}" in result.plot.survival().get_xticklabels()[-1].get_text()
