"""A policy's rule holds however a study words its use of a column."""

import pytest
from msgspec.structs import replace

from fedeffect.data.sources.source import Source
from fedeffect.site import operator
from fedeffect.site.access.policy import ColumnRules, OmopRules, Policy
from fedeffect.study.parse import parse_study
from tests.data.omop import hospitals
from tests.data.omop import records as cdm

RULES = ColumnRules(treatment=("drug",), outcome=("died",), covariate=("*",), follow_up=("*",))
STUDY = {"treatment": "drug", "outcome": "died", "outcome_type": "survival", "covariates": ["hiv"]}
TIMED = {"time": "days", "horizon": 90}
LANDMARK = {"follow_up": TIMED | {"landmark": 2, "treatment_time": "given"}}


@pytest.mark.parametrize(
    ("changes", "needed"),
    [
        ({}, {}),
        ({"trim": [0.5, 1]}, {"cohort": "hiv"}),
        ({"trim": [0.5, 1], "covariates": ["x"], "derived": {"x": "2 * hiv"}}, {"cohort": "hiv"}),
        ({"follow_up": TIMED | {"competing": "overdose"}}, {"outcome": "overdose"}),
        (LANDMARK, {"cohort": "days", "treatment": "given"}),
    ],
)
def test_a_column_needs_every_role_in_which_it_can_act(changes, needed):
    def allowing(roles):
        return Policy(columns=replace(RULES, **{r: (*getattr(RULES, r), needed[r]) for r in roles}))

    study = parse_study(STUDY | {"follow_up": TIMED} | changes)
    assert allowing(needed).denial(study) is None
    for role, column in needed.items():
        assert f"{column!r} in the role {role!r}" in allowing({*needed} - {role}).denial(study)


@pytest.mark.parametrize("landmark", [0, 2])
@pytest.mark.parametrize("column", ["days", "stopped", "switched", "left_on", "left", "died"])
def test_whatever_can_end_follow_up_by_a_landmark_chooses_the_cohort(landmark, column):
    endings = {
        "on_treatment": {"stop": "stopped", "switch": "cut"},
        "competing": "left",
        "competing_time": "left_on",
    }
    follow_up = TIMED | endings | {"landmark": landmark, "treatment_time": "given"}
    study = parse_study(STUDY | {"follow_up": follow_up, "derived": {"cut": "9 * coalesce(switched, 0)"}})
    choosing = {"days", "stopped", "switched", "left_on", "left", "died"}
    rules = replace(RULES, treatment=("drug", "given"), outcome=("died", "left"))
    assert Policy(columns=replace(rules, cohort=(*choosing,))).denial(study) is None
    denial = Policy(columns=replace(rules, cohort=(*choosing - {column},))).denial(study)
    assert f"{column!r} in the role 'cohort'" in denial


def test_so_does_the_time_of_a_further_outcome():
    follow_up = LANDMARK["follow_up"] | {"times": {"fell": "cut"}}
    further = {"secondary_outcomes": ["fell"], "derived": {"cut": "9 * coalesce(switched, 0)"}}
    study = parse_study(STUDY | further | {"follow_up": follow_up})
    rules = replace(RULES, treatment=("drug", "given"), outcome=("died", "fell"), cohort=("days",))
    assert "'switched' in the role 'cohort'" in (Policy(columns=rules).denial(study) or "")
    assert Policy(columns=replace(rules, cohort=("days", "switched"))).denial(study) is None


@pytest.mark.parametrize("column", ["sex", "hiv", "*"])
def test_a_denied_column_closes_the_gate_of_an_omop_site(tmp_path, column):
    policy = Policy(columns=ColumnRules(never=(column,)), omop=OmopRules(("drug", "condition")))
    study = parse_study(cdm.study())
    assert replace(policy, columns=ColumnRules(never=("patient_id",))).denial(study) is None
    assert "columns.never" in policy.denial(study) and not policy.omop_access().domains
    tables = hospitals.hospital(0, 50)[0].write(tmp_path / "cdm")
    operator.SiteHome(tmp_path).configure(Source(path=str(tables)), policy)
    errors = [each.message for each in operator.check_table(tmp_path) if each.severity == "error"]
    assert "columns.never" in errors[0]
