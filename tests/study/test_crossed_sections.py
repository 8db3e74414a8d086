"""Where variants are crossed with outcomes, each time and label stays with its own event."""

import pytest

from fedeffect.study.other_outcomes import other_outcomes
from fedeffect.study.series import parse_series
from fedeffect.study.terms import terms_of

MAIN = {
    "treatment": "drug",
    "outcome": "stroke",
    "outcome_type": "survival",
    "covariates": ["age"],
    "secondary_outcomes": ["bleed"],
    "derived": {"stroke": "lesion > 0", "bleed": "loss > 0"},
    "follow_up": {"time": "to_stroke", "horizon": 90, "times": {"Bleed": "to_bleed"}},
}
BLEED = {"outcome": "bleed", "secondary_outcomes": []}
STAY = {"outcome": "stay", "outcome_type": "continuous", "secondary_outcomes": []}


def studies(**sections):
    return {member.name: member.study for member in parse_series(MAIN | sections)}


@pytest.mark.parametrize("section", ["outcomes", "variants"])
def test_outcomes_that_change_places_keep_their_times(section):
    study = studies(**{section: {"swapped": BLEED | {"secondary_outcomes": ["stroke"]}}})["swapped"]
    assert study.follow_up.time == "to_bleed"
    assert [each.time for each in other_outcomes(study)] == ["to_stroke"]


def test_a_variant_of_the_main_outcomes_time_does_not_retime_another():
    found = studies(outcomes={"safety": BLEED}, variants={"scan": {"follow_up": {"time": "to_scan"}}})
    times = {name: study.follow_up.time for name, study in found.items()}
    assert times == {"main": "to_stroke", "scan": "to_scan", "safety": "to_bleed"}


@pytest.mark.parametrize(
    ("derived", "names"),
    [
        ({"stroke": "lesion > 2"}, ["severe", "bleed", "stay"]),
        ({"bleed": "loss > 2"}, ["stroke", "severe", "stay"]),
        ({"stroke": "lesion > 0"}, ["severe", "bleed", "stay"]),
    ],
)
def test_a_variants_label_names_only_the_outcome_that_it_is_for(derived, names):
    narrow = {"derived": derived, "labels": {"outcome": "severe"}}
    found = studies(outcomes={"safety": BLEED, "stay": STAY}, variants={"narrow": narrow})
    assert [terms_of(study).outcome for name, study in found.items() if "narrow" in name] == names


def test_an_untimed_outcome_takes_what_applies_of_a_timed_variant():
    variants = {
        "on_drug": {"follow_up": {"on_treatment": {"stop": "stop"}}, "derived": {"stop": "7 * weeks"}},
        "old": {"follow_up": {"horizon": 30}, "restrict": "age > 65"},
    }
    found = studies(outcomes={"stay": STAY}, variants=variants)
    assert list(found) == ["main", "on_drug", "old", "stay", "stay, old"]
    assert "age > 65" in found["stay, old"].cohort and found["stay, old"].follow_up is None


def test_a_landmark_variant_is_not_run_without_its_landmark():
    landmark = {"treatment": "early", "follow_up": {"landmark": 7, "treatment_time": "to_drug"}}
    assert list(studies(outcomes={"stay": STAY}, variants={"week": landmark})) == ["main", "week", "stay"]


def test_a_variant_may_time_a_binary_study_beside_a_timed_outcome():
    binary = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["age"]}
    timed = {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 90}}
    members = parse_series(
        binary | {"outcomes": {"bleed": timed | {"outcome": "bled"}}, "variants": {"timed": timed}}
    )
    assert members[1].name == "timed" and members[1].study.follow_up.horizon == 90
