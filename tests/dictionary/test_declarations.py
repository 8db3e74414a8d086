"""Where two readings fit a table, a result lists the guess, and the hospital's declaration settles it."""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.dictionary.declarations import Declarations
from fedeffect.dictionary.guesses import Guess
from fedeffect.dictionary.model import DictionaryError
from fedeffect.dictionary.parse import parse_dictionary
from fedeffect.local.inprocess import run_study, standing_of
from fedeffect.messages.protocol import Limits
from fedeffect.planning.cohort.declarations import MOST_NAMED, Hospitals
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.site.catalogue import offer
from fedeffect.study.model import StudyError
from tests.combining.judging import test_lacking as lacking
from tests.combining.profiles.test_modifier_levels import network as modified
from tests.combining.profiles.test_open_predictions import coverage
from tests.worlds.declaring import declaring
from tests.worlds.wards import BINARY, check, covers, study, tables, true_effect, wards


class Network:
    """What a coordinator does at submission. `declared` has each site's columns, and perhaps its `row`."""

    def __init__(self, sites, declared=None, *lines, **changes):
        self.tables, self.question = tables(sites), study(**changes).question()
        standing = {
            name: standing_of(table, self.question, Limits(), Workspace(Path()))
            for name, table in self.tables.items()
        }
        self.sites = RegisteredSites(standing)
        self.declared = {
            name: msgspec.convert(
                {"row": own.get("row"), "columns": {key: own[key] for key in own.keys() - {"row"}}},
                Declarations,
            )
            for name, own in (declared or {}).items()
        }
        published = declaring(*lines)["dictionary"]
        self.entries = Hospitals(self.sites, self.declared, {}).with_declarations(self.question, published)

    def guesses(self, of_loading=None):
        catalog = {}
        for table in self.tables.values():
            for column in table.kinds:
                catalog.setdefault(column, []).append(offer(table, column, Limits()))
        hospitals = Hospitals(self.sites, self.declared, of_loading or {})
        found = hospitals.guesses(self.question, self.entries, catalog)
        return {each.setting: each.sites for each in found}

    def run(self):
        return run_study(self.question, self.tables, dictionary=self.entries)


def units(column, *each):
    return {f"site_{at}": {column: {"unit": unit}} for at, unit in enumerate(each)}


def test_a_site_that_declares_an_outcome_in_other_units_is_left_out():
    """W29."""
    sites = wards(1000, 1000, 1000)
    sites["site_0"]["days"] *= 2
    assert Network(sites).guesses() == {"declared.days.unit": ("site_0", "site_1", "site_2")}
    network = Network(sites, units("days", "half days", "Days", "days "))
    finished = network.run()
    (refused,) = finished.non_contributors
    assert refused.site == "site_0" and "'days' is declared to be in other units" in refused.reason
    del sites["site_0"]
    assert covers(
        finished.estimate.effect, true_effect({"site_0": sites["site_1"], "other": sites["site_2"]})
    )
    assert not network.guesses()


def test_the_dictionarys_unit_outvotes_the_hospitals_and_settles_a_tie():
    sites = wards(300, 300)
    with pytest.raises(StudyError, match=r"'d', 'h'.*columns\.days\.unit"):
        Network(sites, units("days", "d", "h"))
    found = Network(sites, units("days", "d", "h"), 'columns.days.unit = "h"').entries
    assert found.entry("days").at == {"site_0": "other units"}
    assert not Network(sites, units("lab", "\N{MICRO SIGN}mol/L", "umol/l")).entries.columns


def test_a_covariate_in_other_units_is_still_adjusted_for():
    sites = wards(1000, 1000, 1000)
    sites["site_0"]["lab"] *= 1.05
    finished = Network(sites, units("lab", "other", "mmol/L", "mmol/L")).run()
    assert (
        not finished.non_contributors and "'lab' at 'site_0'" in check(finished.estimate, "coding").sentence
    )


@pytest.mark.parametrize("zero_at", [["site_0"], ["site_0", "site_1"]])
def test_each_hospital_says_what_its_own_blanks_mean(zero_at):
    """W52."""
    sites = wards(6000, 6000, 6000)
    for site in sites.values():
        site["visits"] = np.where(np.arange(6000) % 20, np.arange(6000.0) % 19 + 1, np.nan)
    asked = {"outcome": "visits >= 10", "outcome_type": "binary"}
    assert Network(sites, **asked).guesses()["declared.visits.blank"] == tuple(sites)
    declared = {name: {"visits": {"blank": "zero" if name in zero_at else "unknown"}} for name in sites}
    network = Network(sites, declared, **asked)
    assert "declared.visits.blank" not in network.guesses()
    assert len(network.entries.entry("visits").blank_at) == 1
    unknown = network.run().estimate.attrition[-1].lost
    assert unknown == pytest.approx(300 * (3 - len(zero_at)), abs=40)


def test_a_declared_zero_does_not_give_everyone_an_outcome_that_tests_for_blanks():
    sites = wards(1000, 1000)
    for site in sites.values():
        site["died"] = np.where(site["died"], 1.0, np.nan)
    declared = {name: {"died": {"blank": "zero"}} for name in sites}
    for outcome in ("died", "died IS NOT NULL"):
        network = Network(sites, declared, outcome=outcome, outcome_type="binary")
        assert 0.2 < network.run().estimate.arms.control.outcome.estimate < 0.4 and not network.guesses()


def test_a_covariates_blanks_are_no_guess_and_change_no_request():
    sites = wards(500, 500)
    sites["site_0"]["lab"][::3] = np.nan
    assert not Network(sites, **BINARY).guesses()
    assert not Network(
        sites, {"site_0": {"lab": {"blank": "unknown", "unit": "g"}}}, **BINARY
    ).entries.columns


def test_a_sex_that_is_zero_throughout_is_a_guess_until_it_is_declared():
    """W50."""
    sites = wards(1000, 1000, 1000)
    for name, site in sites.items():
        site["male"] = np.arange(1000.0) % 2 * (name != "site_0")
    asked = BINARY | {"cohort": "male = 0"}
    assert Network(sites, **asked).guesses() == {"declared.male.values": ("site_0",)}
    for values, is_in in (("checked", True), ("left out", False)):
        network = Network(sites, {"site_0": {"male": {"values": values}}}, **asked)
        assert not network.guesses() and (not network.run().non_contributors) == is_in


def test_a_covariate_that_a_site_lacks_is_a_guess_until_it_says_why():
    """W8."""
    sites = wards(500, 500, 500)
    del sites["site_0"]["lab"]
    sites["site_1"]["lab"][:] = np.nan
    assert Network(sites, **BINARY).guesses() == {"declared.lab.values": ("site_0", "site_1")}
    network = Network(sites, {"site_0": {"lab": {"values": "never measured"}}}, **BINARY)
    assert network.guesses() == {"declared.lab.values": ("site_1",)}
    assert any("nobody measures 'lab' at 'site_0'" in each for each in network.run().estimate.warnings)


def test_seven_sites_of_eight_that_left_out_a_confounder_are_nearly_always_set_aside():
    """W8. They have its proxy, so the gap is faint. Undeclared, they are set aside in 14 of these draws."""
    declared = {f"site_{at}": {"creatinine": {"values": "left out"}} for at in range(7)}
    asked = BINARY | {"covariates": lacking.COVARIATES}
    networks = (
        Network(lacking.network([["creatinine"]] * 7, seed=seed), declared, **asked) for seed in range(20)
    )
    found = [each.run().estimate for each in networks]
    assert sum(bool(lacking.set_aside(each)) for each in found) >= 18
    assert abs(np.mean([each.effect.estimate for each in found])) < 0.004


def test_a_site_that_declares_a_modifier_in_other_units_does_not_flatten_the_profiles():
    """W47."""

    def draw(random, rows, at):
        x, rest = random.normal(size=(2, rows))
        return {"x": x, "y": 0.8 * x + 0.6 * rest}

    def effect(columns):
        return 0.5 * columns["x"]

    sites = modified([10_000] * 3, draw, effect)
    sites["site_0"]["x"] *= 2.2
    asked = {"covariates": ["age", "x", "y"], "modifiers": ["x", "y"]}
    assert "declared.x.unit" in Network(sites, **asked).guesses()
    finished = Network(sites, units("x", "lb", "kg", "kg"), **asked).run()
    profiles = dict(zip("xy", np.random.default_rng(0).uniform(-1, 1, (2, 200)), strict=True))
    assert coverage(finished, profiles, effect) > 0.8


def test_a_word_that_no_hospital_has_registered_is_a_guess_until_the_levels_are_declared():
    """W28."""
    sites, asked = wards(300, 300), BINARY | {"cohort": "payer IN ('a', 'veterans')"}
    assert Network(sites, **asked).guesses() == {"columns.payer.levels": ()}
    levels = 'columns.payer.levels = ["a", "b", "c", "veterans"]'
    assert not Network(sites, None, levels, **asked).guesses()


def test_a_study_lists_only_the_loading_guesses_that_bear_on_it():
    made = [Guess(setting=f"times.{name}", sentence="", column=name) for name in ("age", "dosed")]
    of_loading = {"site_1": [Guess(setting="row", value="patient", sentence=""), *made]}
    sites = wards(300, 300)
    assert Network(sites, **BINARY).guesses(of_loading) == {"row": ("site_1",), "times.age": ("site_1",)}
    assert "row" not in Network(sites, None, 'row = "patient"', **BINARY).guesses(of_loading)


def test_neither_a_request_nor_a_list_grows_with_the_hospitals_that_agree():
    sites = wards(*[100] * 20)
    for site in sites.values():
        site["died"][::4] = np.nan
    declared = {name: {"row": "patient", "died": {"blank": "unknown"}} for name in sites}
    entries = Network(sites, declared, **BINARY).entries
    assert entries == declaring('row = "patient"', 'columns.died.blank = "unknown"')["dictionary"]
    assert len(Network(sites, **BINARY).guesses()["declared.died.blank"]) == MOST_NAMED


def test_the_networks_dictionary_cannot_hold_a_studys_own_keys():
    with pytest.raises(DictionaryError, match="Each hospital declares"):
        parse_dictionary({"row_at": {"north": "patient"}})
