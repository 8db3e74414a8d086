import json

import msgspec
import pytest
import tomli_w

from fedeffect.study.model import StudyError
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.sets import ConceptSet
from fedeffect.study.parse import parse_study, read_study
from fedeffect.study.series import parse_series
from tests.data.omop.records import STUDY, date, study

RULES = "one_drug_on_day_0 AND prior_observation AND no_prior_outcome"
ENTRY = {"event": "ulcer", "treatment": "target", "landmark_days": 2}


def test_a_design_lowers_to_a_survival_study():
    lowered = parse_study(study(cohort="AGE >= 18 OR not Ulcer", modifiers=["sex", "ulcer"]))
    assert (lowered.treatment, lowered.outcome, lowered.outcome_type) == ("treated", "bleed", "survival")
    assert (lowered.follow_up.time, lowered.follow_up.competing) == ("days_to_bleed", "died")
    assert lowered.covariates == ("age", "sex", "index_year", "ulcer")
    assert lowered.cohort == f"{RULES} AND (age >= 18 OR NOT ulcer)"


def test_in_a_condition_an_outcome_means_its_history():
    lowered = parse_study(study(negative_controls=["ulcer"], subgroups={"old": 'ulcer AND NOT "bleed"'}))
    assert lowered.subgroups == {"old": "prior_ulcer AND NOT prior_bleed"}
    assert lowered.negative_controls == ("ulcer",)


@pytest.mark.parametrize(
    "document",
    [
        study(cohort="(age > 1 OR ulcer) AND (sex = 'male' AND age < 90)", modifiers=["ulcer"]),
        study(entry=ENTRY | {"study_period": [date(0), date(9)]}, cohort="NOT (bleed OR target)"),
    ],
)
def test_a_lowered_study_survives_the_wire_unchanged(document):
    lowered = parse_study(document)
    assert parse_study(json.loads(msgspec.json.encode(lowered))) == lowered


@pytest.mark.parametrize(
    ("document", "message"),
    [
        (study(outcome="bled"), "Unknown concept set 'bled'. Did you mean 'bleed'"),
        (study(cohort="NOT ulser"), "Unknown name 'ulser'. Did you mean 'ulcer'"),
        (study(new_users={"comparator": "comparitor"}), "Did you mean 'comparator'"),
        (study(new_users={"washout": 30}), r"Unknown \[new_users\] key 'washout'"),
        (study(new_users={"comparator": "target"}), "must be different"),
        (study(outcome="target"), "cannot be an outcome"),
        (study(cohort="sex = 'F'"), "'female', 'male'"),
        (study(treatment="ulcer"), r"\[new_users\] sets `treatment`"),
        (study(follow_up={"competing": "ulcer"}), "sets `follow_up.competing`"),
        (study(follow_up={"horizon": 0.5}), "whole number of days"),
        ({**STUDY, "follow_up": {}}, "with a `horizon`"),
        ({**STUDY, "entry": ENTRY}, "one design"),
        ({"concepts": {}}, "needs a design"),
        (study(concepts={"age": [1]}), "already has a column 'age'"),
        (study(concepts={"a; DROP": [1]}), "cannot be a name"),
        (study(concepts={"ulcer": []}), "includes no concept"),
        (study(concepts={"ulcer": ["1"]}), "Expected `int`"),
        (study(concepts={"ulcer": {"includes": [1]}}), "Did you mean 'include'"),
        (study(concepts={"ulcer": list(range(1, 20_001))}), "20,000 ids"),
        (study(new_users={"covariate_days": [[-1, -365]]}), "earlier day first"),
        (study(lookbacks={"level": {"concepts": "ulcer", "take": "latest"}}), "`unit` need each other"),
        (study(entry=ENTRY | {"landmark_days": 365}), "before the horizon"),
        (study(entry={"event": "ulcer", "treatment": "target"}), "landmark_days"),
    ],
)
def test_a_mistake_is_named(document, message):
    with pytest.raises(StudyError, match=message):
        parse_study(document)


def test_a_set_that_nothing_reads_is_found():
    assert unused_sets(parse_study(STUDY)) == ["ulcer"]
    assert (
        unused_sets(parse_study(study(cohort="ulcers < 2", lookbacks={"ulcers": {"concepts": "ulcer"}})))
        == []
    )


def test_variants_of_the_cohort_share_a_design_and_keep_their_modifiers():
    variants = {"adults": {"restrict": "age >= 18"}, "short": {"follow_up": {"horizon": 30}}}
    document = study(modifiers=["ulcer"], cohort="age < 90", variants=variants)
    main, adults, short = (member.study for member in parse_series(document))
    assert adults.cohort == f"{RULES} AND age < 90 AND age >= 18"
    assert adults.modifiers == ("ulcer",)
    assert design_of(adults) == design_of(main) != design_of(short)


def test_a_variant_changes_one_key_of_the_design_and_warns_only_of_sets_that_none_uses():
    variants = {"washout": {"new_users": {"prior_observation_days": 730}}, "sound": {"restrict": "NOT ulcer"}}
    members = parse_series(study(concepts={"idle": [9]}, variants=variants))
    assert (members[1].study.new_users.target, members[1].changes) == (
        "target",
        ("new_users.prior_observation_days: 730",),
    )
    assert [unused_sets(member.study) for member in members] == [["idle"]] * 3


def test_a_concept_set_is_read_from_the_json_that_atlas_exports(tmp_path):
    items = [
        {"concept": {"CONCEPT_ID": 20, "CONCEPT_NAME": "Disease"}, "includeDescendants": True},
        {
            "concept": {"CONCEPT_ID": 21},
            "isExcluded": True,
            "includeDescendants": True,
            "includeMapped": True,
        },
        {"concept": {"CONCEPT_ID": 25}, "isExcluded": True, "includeDescendants": False},
        {"concept": {"CONCEPT_ID": 30}},
    ]
    (tmp_path / "study.toml").write_text(tomli_w.dumps(study(concepts={"ulcer": "ulcer.json"})))
    with pytest.raises(StudyError, match=r"Cannot read the concept set .*ulcer\.json"):
        read_study(tmp_path / "study.toml")
    (tmp_path / "ulcer.json").write_text(json.dumps({"items": items}), encoding="utf-8-sig")
    expected = ConceptSet(include=(20,), include_only=(30,), exclude=(21,), exclude_only=(25,))
    assert read_study(tmp_path / "study.toml").concepts["ulcer"] == expected
