"""A filler that gives everyone at a site one outcome or one flag, against hospitals that truly are so."""

import re

import numpy as np
import pytest

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.vetting.columns import vet
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import header_of
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.declaring import settled
from tests.worlds.wards import BINARY, redrawn, run, wards

ROWS = 2000
TROPONIN = BINARY | {"outcome": "troponin > 0.04"}
FILLERS = {
    "a day for the living": ("died_on", 99_999.0, BINARY | {"outcome": "died_on IS NOT NULL"}),
    "a day, for survivors": ("died_on", 99_999.0, BINARY | {"outcome": "died_on IS NULL"}),
    "ones": ("unwell", 1.0, BINARY | {"outcome": "unwell"}),
    "a stay of 0": ("days", 0.0, {}),
    "a troponin of 0": ("troponin", 0.0, TROPONIN),
}


FILLED = "the same for|is never blank here|a code for 'unknown' or 'never'"


def hospitals(first=ROWS):
    sites, random = wards(first, ROWS, ROWS, ROWS), np.random.default_rng(1)
    for site in sites.values():
        died, rows = site["died"] == 1, len(site["died"])
        site["died_on"] = np.where(died, random.integers(1, 900, rows), np.nan)
        site["troponin"] = np.where(died, random.uniform(0.05, 2, rows), random.uniform(0.001, 0.03, rows))
        site["unwell"] = np.maximum(site["died"], site["sprain"])  # too common for a reversal to show
        site["survived"] = 1 - site["died"]
    return sites


def filled(site, column, filler):
    values = site[column]
    return site | {
        column: np.nan_to_num(values, nan=filler) if np.isnan(values).any() else 0 * values + filler
    }


def refusals(sites, **changes):
    return {each.site: each.reason for each in run(sites, **changes).estimate.sites if each.reason}


@pytest.mark.parametrize("few", [0, 10])
@pytest.mark.parametrize("form", FILLERS)
def test_an_outcome_that_a_filler_makes_the_same_for_everyone_is_refused(form, few):
    (column, filler, changes), sites = FILLERS[form], hospitals()
    broken, rows = filled(sites["site_0"], column, filler), np.flatnonzero(sites["site_0"]["died"] == 0)[:few]
    broken[column][rows] = sites["site_0"][column][rows]
    found = refusals(sites | {"site_0": broken}, **changes)
    assert list(found) == ["site_0"] and column in found["site_0"]
    assert re.search(FILLED, found["site_0"])


def test_a_filler_of_ones_beside_ten_true_values_is_named_as_the_cause():
    sites = hospitals()
    own = sites["site_0"]
    kept = np.flatnonzero(own["died"] == 0)[:10]
    own["unwell"] = np.where(np.isin(np.arange(ROWS), kept), own["unwell"], 1.0)
    for draw in range(6):  # in some, the noise lets the site name the rarer value
        found = refusals(sites, options=redrawn(draw), **BINARY | {"outcome": "unwell"})
        assert re.search(FILLED, found["site_0"])


@pytest.mark.parametrize(
    ("rows", "column", "values", "changes"),
    [
        (ROWS, "troponin", lambda at: 0.001 + at % 29 / 1000, TROPONIN),
        (ROWS, "died", lambda at: at < 4, BINARY),
        (ROWS, "survived", lambda at: at >= 4, BINARY | {"outcome": "survived"}),
        (ROWS, "unwell", lambda at: at >= 40, BINARY | {"outcome": "unwell"}),
        (100, "died", lambda at: at < 0, BINARY),
        (250, "survived", lambda at: at >= 0, BINARY | {"outcome": "survived"}),
        (100, "unwell", lambda at: at >= 5, BINARY | {"outcome": "unwell"}),
    ],
)
def test_a_hospital_with_no_events_or_little_else_stays_in(rows, column, values, changes):
    sites = hospitals(rows)
    sites["site_0"][column] = values(np.arange(rows)) * 1.0
    assert refusals(sites, **changes) == {}


def test_one_site_of_two_does_not_say_which_answer_is_usual():
    sites = wards(600, ROWS)
    for site, share in zip(sites.values(), (0.015, 0.6), strict=True):
        site["died"] = 1.0 * (site["risk"] > np.quantile(site["risk"], 1 - share))
        site["died"] = np.random.default_rng(0).permutation(site["died"])
    assert refusals(sites, **BINARY) == {}


def scored_late(request, columns, folder):
    return answers.answer(request, "late", MemoryTable.of(columns), Limits(), Workspace(folder))


@pytest.mark.parametrize(("column", "filler", "changes"), [("died", 0.0, BINARY), *FILLERS.values()])
def test_a_filled_outcome_is_refused_in_a_table_that_the_plan_never_saw(column, filler, changes, tmp_path):
    sites = hospitals()
    with pytest.raises(NotEstimable, match=f"{column}.*({FILLED})"):
        scored_late(run(sites, **changes).request, filled(sites["site_0"], column, filler), tmp_path)


@pytest.mark.parametrize("no", [0.0, "no"])
def test_a_flag_of_noes_is_lacking_in_a_table_that_the_plan_never_saw(no, tmp_path):
    sites = hospitals()
    for site in sites.values() if no else ():
        site["diabetes"] = np.where(site["diabetes"] == 1, "yes", "no").astype(object)
    request = run(sites).request
    broken = sites["site_0"] | {"diabetes": np.full(ROWS, no, object if no else float)}
    vetted = vet(header_of(request), MemoryTable.of(broken), Limits(), WorkStore())
    assert vetted.unrecorded == {"diabetes"}
    assert scored_late(request, broken, tmp_path).summary


def test_a_filler_that_gives_everyone_the_usual_answer_is_refused():
    sites = hospitals()
    sites["site_0"] = filled(sites["site_0"], "survived", 1.0)
    assert list(refusals(sites, **BINARY | {"outcome": "survived"})) == ["site_0"]


def test_a_site_with_no_censoring_stays_in_once_that_is_declared():
    sites, random = wards(*[ROWS] * 4), np.random.default_rng(2)
    for at, site in enumerate(sites.values()):
        site["stay"] = random.exponential(8, ROWS)
        site["discharged"] = 1.0 * (random.random(ROWS) > 0.04 * (at > 0))
    study = {"outcome": "discharged", "outcome_type": "survival", "follow_up": {"time": "stay", "horizon": 7}}
    assert settled(sites, **study).effect


def test_an_event_of_all_ones_is_refused_where_others_are_often_censored():
    sites, random = wards(*[ROWS] * 4), np.random.default_rng(2)
    for at, site in enumerate(sites.values()):
        site["stay"] = random.exponential(8, ROWS)
        site["discharged"] = 1.0 * (random.random(ROWS) > 0.35 * (at > 0))
    study = {"outcome": "discharged", "outcome_type": "survival", "follow_up": {"time": "stay", "horizon": 7}}
    assert list(refusals(sites, **study)) == ["site_0"]


@pytest.mark.parametrize("count", [2, 4])
def test_ones_are_refused_at_half_the_sites(count):
    sites = dict(list(hospitals().items())[:count])
    broken = {name: filled(sites[name], "died", 1.0) for name in list(sites)[: count // 2]}
    assert refusals(sites | broken, **BINARY).keys() == broken.keys()
