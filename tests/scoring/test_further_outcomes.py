"""Secondary outcomes and negative controls are for their own patients at risk, and for all of them."""

from dataclasses import replace

import numpy as np
import pytest

from fedeffect.study.model import StudyError
from tests.whole_studies.random.truths import truths
from tests.whole_studies.random.worlds import World
from tests.worlds.declaring import declaring, lines_in
from tests.worlds.hospitals import errors, width
from tests.worlds.wards import check


@pytest.mark.parametrize("blank_arm", [False, True])
def test_a_site_that_records_an_outcome_in_one_arm_is_left_out_of_its_effect(blank_arm):
    """The case secondary_outcome_in_one_arm."""
    world = World(kind="binary", sizes=(12_000, 6000), ratios=(0.7, 1.0, 1.0))
    sites = world.hospitals()
    risky = sites.columns["site_1"]
    risky["secondary"] = risky["secondary"] | (np.random.default_rng(0).random(6000) < 0.2)
    risky["secondary"] = np.where(risky["treated"] == blank_arm, np.nan, risky["secondary"])
    estimate = sites.run(world.study()).estimate
    effect = estimate.secondary_outcomes["secondary"].effect
    assert errors(effect, 0) < 3 and width(effect) < 0.04
    assert [each.sites for each in estimate.omissions] == [("site_1",)]


@pytest.mark.parametrize(
    ("kind", "treated", "rows"), [("survival", 0.01, 40_000), ("continuous", 0.05, 6000)]
)
def test_with_a_rare_drug_the_controls_outcome_is_the_whole_cohorts(kind, treated, rows):
    """The case secondary_risk_with_rare_drug. The reference has the true weights, and the same rows."""
    gaps = []
    for seed in range(5 if kind == "survival" else 16):
        world = World(seed, kind, sizes=(rows,), treated=treated, horizon=30, loss="after one supply")
        (site,) = world.hospitals().columns.values()
        weights = ~site["treated"] / (1 - world.propensity(site["severity"], site["flag"], 0))
        reference = np.average(site["secondary"] * (site.get("to_secondary", 0) <= 30), weights=weights)
        gaps.append(
            errors(world.run().estimate.secondary_outcomes["secondary"].arms.control.outcome, reference)
        )
    assert np.sqrt(np.mean(np.square(gaps))) < 0.6


def test_after_a_landmark_a_secondary_risk_is_of_those_who_had_not_had_it():
    world = World(sizes=(60_000,), shapes=("rare", "nearly all", "steady"), horizon=10, landmark=6)
    risk = world.run().estimate.secondary_outcomes["secondary"].arms.control.outcome
    assert errors(risk, truths(world)["secondary"]["control"]) < 3 and width(risk) < 0.025


@pytest.mark.parametrize(("on_control", "verdict"), [(1.0, "pass"), (1.3, "fail")])
def test_a_drug_that_saves_lives_does_not_seem_confounded_for_that(on_control, verdict):
    world = World(sizes=(30_000,), ratios=(0.7, 1.0, on_control), deaths=(1.2, 0.4))
    estimate = world.run().estimate
    assert estimate.negative_controls["control"].low > 0
    assert check(estimate, "negative_controls").verdict == verdict


def test_a_site_that_marks_no_death_after_the_main_outcome_is_asked():
    """W45. Its rows would fit as well if those patients had been lost."""
    world = World(sizes=(4000,), deaths=(0.4, 0.4))
    sites = world.hospitals()
    assert not replace(world, loss="staggered").run().non_contributors
    sites.columns["site_0"]["died"] &= ~sites.columns["site_0"]["main"]
    with pytest.raises(StudyError, match="'died' hardly ever marks") as refusal:
        _ = sites.run(world.study()).estimate
    assert not sites.run(world.study(), **declaring(*lines_in(str(refusal.value)))).non_contributors
