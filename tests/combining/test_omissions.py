"""No part of a result drops a site in silence, or answers for patients that it never saw."""

from functools import cache

import numpy as np
import pytest

from fedeffect.combining.combine import effects_or_causes
from fedeffect.study.memory import MemoryTable
from tests.combining import studies
from tests.worlds import wards


def with_controls(sites):
    return studies.run(sites, outcome_type="binary", negative_controls=studies.CONTROLS).estimate


def left_out(estimate):
    return {omission.part: omission.sites for omission in estimate.omissions}


def test_failed_controls_widen_the_headline_to_the_calibrated_interval():
    estimate = with_controls([studies.confounded(0), studies.confounded(1)])
    assert estimate.face_value.low > 0.05
    assert estimate.effect.estimate == estimate.face_value.estimate
    assert estimate.effect.low == estimate.whole_network.low == estimate.sensitivity.calibrated.low < 0
    assert estimate.sensitivity.robustness_value_interval == 0
    assert any("spans that too" in warning for warning in estimate.warnings)


def test_controls_from_a_few_of_the_patients_calibrate_nobody_and_name_who_is_missing():
    bare = {name: values for name, values in studies.confounded(0).items() if name not in studies.CONTROLS}
    estimate = with_controls([bare, studies.confounded(1, 2000)])
    assert estimate.sensitivity.calibrated is None
    assert all(left_out(estimate)[f"negative_controls.{name}"] == ("site_00",) for name in studies.CONTROLS)
    assert any("'site_00'" in warning and "control_0" in warning for warning in estimate.warnings)


def test_a_contrast_compares_the_same_hospitals_on_both_sides():
    """The last site has a far larger effect, and no column for one subgroup."""
    sites = [studies.patients(seed, 3000) for seed in range(2)] + [studies.patients(2, 3000, shift=5.0)]
    for site in sites[:2]:
        site["assessed_as_frail"] = site["frail"]
    subgroups = {"frail": "assessed_as_frail = 1", "over_55": "age > 55"}
    estimate = studies.run(sites, subgroups=subgroups).estimate
    contrasts = [each for each in estimate.contrasts if each.subgroup == "frail"]
    assert [each.against for each in contrasts] == [None, "over_55"]
    for contrast in contrasts:
        assert contrast.omitted == left_out(estimate)["subgroups.frail"] == ("site_02",)
        assert abs(contrast.difference.estimate) < 0.3


def test_a_site_too_small_to_describe_a_modifier_or_a_subgroup_is_not_left_out():
    sites = [studies.patients(0, 3000), studies.patients(1, 3000), studies.patients(2, 50)]
    estimate = studies.run(sites, mu=np.inf).estimate
    assert list(left_out(estimate)) == ["subgroups.ancient"]
    assert estimate.subgroups["frail"].rows == sum(site["frail"].sum() for site in sites)


def test_small_sites_hide_their_range_but_ordinary_patients_still_get_an_effect():
    finished = wards.run(wards.wards(*[150] * 8), modifiers=["lab"])
    assert all(finished.predict(MemoryTable.of({"lab": wards.ward(500, 99)["lab"]})))


@cache
def adults():
    return wards.run(wards.wards(3000, 3000), modifiers=["age", "lab", "payer"], cohort="age >= 40")


@pytest.mark.parametrize(
    ("column", "value", "cause"),
    [
        ("payer", "z", "no effect"),
        ("payer", None, "blank"),
        ("lab", 8000.0, "range"),
        ("lab", 14.0, "range"),
        ("lab", np.nan, "blank"),
        ("age", 39.0, "cohort"),
    ],
)
def test_a_profile_unlike_any_patient_gets_a_cause_and_the_others_an_effect(column, value, cause):
    profiles = {"age": [40.0, 70.0], "lab": [148.0, 140.0], "payer": ["a", "b"]}
    profiles[column][1] = value
    table = MemoryTable.of(profiles)
    found = effects_or_causes(adults().request, adults().summaries, table, None, adults().opening)
    (said,) = (each for each in found if isinstance(each, str))
    assert repr(column) in said and cause in said
    assert adults().predict(table).count(None) == 1
