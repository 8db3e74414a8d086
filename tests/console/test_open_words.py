"""Reports, series and heat maps that say something untrue. Each test names the case that first showed it."""

import re

from msgspec import json, to_builtins
from msgspec.structs import replace

from fedeffect.combining.estimate import types as t
from fedeffect.combining.estimate.omop import OmopSource
from fedeffect.console import screens
from fedeffect.console.pseudonyms import Pseudonyms
from fedeffect.coordinator.services.figures import of_estimate
from fedeffect.study.pair import Pair
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from tests.console.results import STUDY, around, estimate
from tests.console.test_hidden_names import member, report, series
from tests.console.test_paper import words
from tests.worlds.wards import known

STAYS = {
    "outcome": "death",
    "concepts": {"stay": [9201], "heparin": [1], "death": {"death": True}},
    "entry": {"event": "stay", "treatment": "heparin", "landmark_days": 2, "episodes": "all"},
    "follow_up": {"horizon": 90},
}


def cells(found):
    """The heat map's, by row, for a screen of one pair with this estimate."""
    figures = of_estimate(json.encode(to_builtins(found)), "", "died")
    pair = Pair(target="a", comparator="b")
    return {
        name: cell
        for name, (cell,) in screens.heat_map(series(member(pair.name, figures=figures, pair=pair))).rows
    }


@known("W111: a cell with no ratio is left empty")
def test_the_heat_map_marks_a_harm_that_only_one_arm_has():
    """`heat_map_hides_a_harm_of_one_arm`."""
    found = estimate(effect=around(0.02))
    found = replace(found, estimands=replace(found.estimands, risk_ratio=None, hazard_ratio=None))
    assert cells(found)["died"].shade > 0


@known("W112: it reads a control's difference in risk")
def test_the_heat_map_judges_a_negative_control_by_its_ratio():
    """`heat_map_marks_sound_controls`. A drug that saves lives leaves more time for every other event."""
    calibration = t.Calibration({"cyst": around(1.0, 0.1)}, None)
    found = estimate(negative_controls={"cyst": around(0.03)}, calibration=calibration)
    assert cells(found)["Negative controls marked"].text == "0/1"


@known("W113: only the sites of published studies are ranked")
def test_a_hospitals_number_is_the_same_before_and_after_the_main_study_publishes():
    """`hidden_numbers_change_within_a_series`."""
    main = estimate(["university", "north", "west"])
    largest = replace(main.sites[0], rows=10**7)
    main, variant = replace(main, sites=(largest, *main.sites[1:])), replace(main, sites=main.sites[1:])
    network = ["university", "north", "west"]
    before, after = (
        Pseudonyms(each, network, [], []).apply("north") for each in ([variant], [main, variant])
    )
    assert before == after


@known("W114: a short name in another spelling passes for an ordinary word")
def test_a_warning_hides_a_subgroup_that_is_named_after_a_hospital():
    """`hidden_report_names_a_subgroups_hospital`."""
    found = estimate(["mercy", "county", "west"], warnings=("Only one site has the subgroup Mercy.",))
    assert "mercy" not in report(found, replace(STUDY, subgroups={"Mercy": "day_case = 1"})).lower()


@known("W115: the limit is stated only for flat tables")
def test_the_methods_give_the_limit_on_a_patients_stays():
    """`methods_omit_the_limit_on_stays`."""
    source = OmopSource(
        release=None, vocabulary=None, unmapped_percent={}, differing_sets=(), unusable_sets=()
    )
    found = estimate(omop={"county": source}, rows_per_patient=t.RowLimit(17, "privacy", has_repeats=True))
    assert re.search(r"no patient counted for more than about 17\b", words(found, parse_study(STAYS)))


@known("W115: the sentence ignores `trim`")
def test_the_methods_of_a_trimmed_study_do_not_say_that_everyone_counted():
    """`methods_say_trimmed_patients_counted`."""
    assert "All patients counted" not in words(estimate(method=8), replace(STUDY, trim=(0.2, 0.8)))


@known("W115: only the horizon of an OMOP study's follow-up is compared")
def test_a_series_lists_a_change_of_clock():
    """`series_hides_a_change_of_clock`."""
    _, variant = parse_series(STAYS | {"variants": {"later": {"follow_up": {"from": "discharge"}}}})
    assert any("discharge" in change for change in variant.changes)
