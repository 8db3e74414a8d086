"""One of the two sites that planned a study has its outcome reversed, and a third answers late."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.bundle import audit, write_bundle
from tests.estimation.pipeline import test_unplanned_sites as unplanned
from tests.estimation.pipeline.test_coding import refused
from tests.estimation.pipeline.test_mirrored_sites import is_warned
from tests.estimation.pipeline.test_open_biases import known
from tests.estimation.pipeline.wards import BINARY, covers, run, wards

ROWS, LATE = 6000, {"late": ["site_2"]}


def treating(policies, effect=-0.8):
    """The sites, and each one's true effect."""
    sites, random, truths = wards(*[ROWS] * len(policies)), np.random.default_rng(0), []
    for own, policy in zip(sites.values(), policies, strict=True):
        own["treated"] = 1.0 * (random.random(ROWS) < expit(policy * own["risk"] - 0.3))
        own["died"] = 1.0 * (random.random(ROWS) < expit(own["risk"] + 0.2 + effect * own["treated"]))
        truths.append(np.mean(expit(own["risk"] + 0.2 + effect) - expit(own["risk"] + 0.2)))
    return sites, np.array(truths)


def with_reversed(sites, name="site_1"):
    return sites | {name: sites[name] | {"died": 1 - sites[name]["died"]}}


def test_a_reversed_site_that_planned_with_one_other_is_refused_once_a_third_answers():
    sites = unplanned.early(2) | {"reversed": unplanned.site(8000, 9)}
    for name, columns in sites.items():
        columns["died"] = ((columns["days"] > 1) ^ (name == "reversed")) * 1.0
    found = run(sites, {"late": ["site_1"]}, covariates=["a", "b"], **BINARY).estimate
    assert [*refused(found)] == ["reversed"]


@pytest.mark.parametrize(("wrong", "effect"), [(0, -0.8), (1, -0.8), (1, 0.0)])
def test_the_estimate_without_it_is_right_and_passes_its_audit(wrong, effect, tmp_path):
    sites, truths = treating([0.8] * 3, effect)
    done = run(with_reversed(sites, f"site_{wrong}"), LATE, **BINARY)
    found = done.estimate
    assert [*refused(found)] == [f"site_{wrong}"] and "other way round" in refused(found)[f"site_{wrong}"]
    assert (
        covers(found.effect, np.delete(truths, wrong).mean()) and found.effect.high - found.effect.low < 0.06
    )
    summaries = {site: each.encode() for site, each in done.summaries.items()}
    write_bundle(tmp_path / "b.zip", found.encode(), done.request.encode(), summaries, study="s", version=2)
    assert audit(tmp_path / "b.zip").estimate == found


@pytest.mark.parametrize("policies", [(0.8, 0.8, -0.35), (0, 0, 0), (0, 0)], ids=["contrary", "trial", "two"])
def test_where_nothing_shows_which_is_reversed_both_stay_and_the_interval_allows_for_it(policies):
    sites, truths = treating(policies)
    found = run(with_reversed(sites), LATE, **BINARY).estimate
    assert not refused(found) and is_warned(found) and covers(found.effect, truths.mean())


@pytest.mark.parametrize("lost", [(0.1, 0.4), (0.5, 0.5), "the sick who are treated"])
def test_a_third_sites_missing_outcomes_do_not_turn_the_vote(lost):
    sites, truths = treating([0.4] * 3)
    late = sites["site_2"]
    is_treated = late["treated"] == 1
    chance = 0.8 * is_treated * (late["risk"] > 0) if isinstance(lost, str) else np.take(lost, is_treated)
    late["died"] = np.where(np.random.default_rng(1).random(ROWS) < chance, np.nan, late["died"])
    found = run(with_reversed(sites), LATE, **BINARY).estimate
    assert "site_0" not in refused(found) and covers(found.effect, truths.mean())
    (warning,) = (each for each in found.warnings if "run against" in each)
    assert "'site_1'" in warning and "'site_2'" not in warning


def test_the_planning_sites_missing_outcomes_do_not_turn_the_vote():
    sites, random = with_reversed(treating([0.4] * 3)[0]), np.random.default_rng(1)
    for own in (sites["site_0"], sites["site_1"]):
        chance = 0.85 * own["treated"] * (own["risk"] > 0)
        own["died"] = np.where(random.random(ROWS) < chance, np.nan, own["died"])
    assert "site_0" not in refused(run(sites, LATE, **BINARY).estimate)


def test_a_site_whose_patients_lie_apart_may_truly_run_the_other_way():
    sites, random = wards(*[ROWS] * 3), np.random.default_rng(0)
    for own, (usual, slope) in zip(sites.values(), [(65, 1), (30, -1), (65, 1)], strict=True):
        own["age"] = usual + 12 * (older := random.normal(size=ROWS))
        own["treated"] = 1.0 * (random.random(ROWS) < expit(0.6 * older))
        own["died"] = 1.0 * (random.random(ROWS) < expit(slope * older - 0.8 * own["treated"]))
    found = run(sites, LATE, covariates=["age"], **BINARY).estimate
    assert not refused(found) and not is_warned(found)


@known("with no confounding, only the effect could show which of the two is reversed")
def test_in_a_trial_too_the_reversed_site_is_refused():
    assert [*refused(run(with_reversed(treating([0] * 3)[0]), LATE, **BINARY).estimate)] == ["site_1"]


@known("each version is worked out afresh, from the pooled vote of its late sites")
def test_a_reversed_site_stays_out_when_a_fourth_with_a_contrary_policy_answers():
    sites = with_reversed(treating([0.8, 0.8, 0.4, -0.3])[0])
    assert "site_1" in refused(run(sites, {"late": ["site_2", "site_3"]}, **BINARY).estimate)
