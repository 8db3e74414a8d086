"""Whatever summary the coordinator accepts from a faulty site, an estimate must still come out."""

import math
from contextlib import suppress

import numpy as np
import pytest

from fedeffect.exact.message import Message
from fedeffect.messages.protocol import BadSummary
from fedeffect.messages.summaries import check_summary
from fedeffect.planning import planner
from tests.combining.studies import binary, hospitals, run, sound
from tests.combining.sums import reopened

SEEDS = 40


def spoilt(request, site, summary, rng):
    """Scales runs of numbers by wild factors, and keeps each change that the checks let through."""
    names = ["own", "own", "traits", "traits", "rows", "arms", "filled"]
    for _ in range(12):
        name = rng.choice(names)
        array = summary.arrays[name].copy()
        start = rng.integers(array.size)
        run = slice(start, start + rng.choice([1, 2, 6, 1000]))
        factor = rng.choice([0.0, -1.0, 1e-3, 0.1, 10, 1e3, -1e6, 1e9])
        array[run] = np.clip(array[run] * factor + rng.integers(9), -1e18, 1e18).astype(np.int64)
        changed = Message(summary.meta, {**summary.arrays, name: array})
        with suppress(BadSummary):
            check_summary(request, site, changed)
            summary = changed
    return summary


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("make", "count"), [(sound, 10), (sound, 1), (binary, 2), (binary, 4)])
def test_an_accepted_summary_never_stops_the_estimate(make, count):
    study = make()
    summaries = dict(list(study.summaries.items())[:count])
    for seed in range(SEEDS):
        odd = spoilt(study.request, "site_00", summaries["site_00"], np.random.default_rng(seed))
        assert reopened(study, summaries | {"site_00": odd}).estimate.encode(), seed


@pytest.mark.parametrize("factor", [1e-3, 1e3])
def test_a_site_in_other_units_does_not_move_the_others(factor, monkeypatch):
    sites = hospitals()
    sites[0]["y"] *= factor
    bounds = sound().estimate.outcome_bounds  # it is cached, so it must come before the patch
    monkeypatch.setattr(planner, "agree_conventions", lambda *_: ())  # or the site would refuse
    asked = {"outcome_bounds": (bounds.low, bounds.high), "mu": math.inf}
    found, before = run(sites, **asked).estimate, run(hospitals(), **asked).estimate
    assert found.sites[0].status == "discordant"
    assert found.effect.estimate == pytest.approx(before.effect.estimate, abs=0.05)
    for site, was in zip(found.sites[1:], before.sites[1:], strict=True):
        assert site.effect.estimate == pytest.approx(was.effect.estimate, abs=0.1)


@pytest.mark.parametrize("factor", [1e-3, 1e3])
def test_a_site_in_other_units_does_not_move_the_others_under_default_bounds(factor, monkeypatch):
    sites = hospitals()
    sites[0]["y"] *= factor
    monkeypatch.setattr(planner, "agree_conventions", lambda *_: ())  # or the site would refuse

    def moves(**noise):
        found, before = run(sites, **noise).estimate, run(hospitals(), **noise).estimate
        assert found.sites[0].status == "discordant"
        pairs = zip([found, *found.sites[1:]], [before, *before.sites[1:]], strict=True)
        headline, *others = (abs(now.effect.estimate - was.effect.estimate) for now, was in pairs)
        return headline, max(others)

    limits = [0.05, 0.1]
    assert np.less(moves(mu=math.inf), limits).all()
    # Noise alone passes a limit in one draw of five.
    assert (np.sqrt(np.mean(np.square([moves(draw=draw) for draw in range(12)]), axis=0)) < limits).all()


def test_other_units_in_the_cohorts_rows_alone_do_not_swamp_the_other_sites():
    """The check of units reads whole tables, so it lets this site through."""
    sites, asked = hospitals(), {"cohort": "frail = 1", "subgroups": {}}
    before = run(sites, **asked).estimate.effect.estimate
    sites[0]["y"] *= np.where(sites[0]["frail"], 1e3, 1.0)
    found = run(sites, **asked).estimate
    assert found.effect.low < before < found.effect.high
    assert found.effect.estimate == pytest.approx(before, abs=0.5)
