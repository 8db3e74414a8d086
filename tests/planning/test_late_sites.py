"""A site that misses the planning is adjusted as if it had not, or says why it cannot be."""

from pathlib import Path

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import header_of
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import entry, run

EFFECT, NARROW = 2.0, {"cohort": "age > 68", "covariates": ["age", "x"]}


def words(sick, usual):
    return np.where(sick, "Y", "N").astype(object)


def own_levels(sick, usual):
    return np.where(sick, "p", np.where(usual > 0, "q", "a")).astype(object)


CODINGS = {
    "blank flag": ("flag", lambda sick, usual: np.where(sick, np.nan, usual)),
    "third code": ("flag", lambda sick, usual: np.where(sick, 2, usual)),
    "two more codes": ("flag", lambda sick, usual: np.where(sick, 2, 3 * usual)),
    "words": ("flag", words),
    "blank number": ("number", lambda sick, usual: np.where(sick, np.nan, usual)),
    "own levels": ("text", own_levels),
}


def site(rows, seed, kind="flag", recode=None):
    """Where `recode` is given, it marks in `x` a sick fifth of patients, who are treated more."""
    random = np.random.default_rng(seed)
    age, sick = np.rint(random.normal(65, 12, rows)), random.random(rows) < 0.15 * bool(recode)
    x = random.normal(0, 1, rows) if kind == "number" else (random.random(rows) < 0.3) * 1.0
    treated = random.random(rows) < expit((age - 65) / 30 - 0.5 + 2 * sick)
    days = 10 + age / 10 + 4 * sick + EFFECT * treated + random.normal(0, 2, rows)
    x = recode(sick, x) if recode else np.where(x > 0, "b", "a").astype(object) if kind == "text" else x
    return {"age": age, "x": x, "treated": treated * 1.0, "days": days}


def others(kind="flag"):
    return {f"site_{at}": site(6000, at, kind) for at in range(3)}


def errors(interval, truth=EFFECT):
    return abs(interval.estimate - truth) / ((interval.high - interval.low) / 3.92)


def score(request, columns, folder: Path):
    return answers.answer(request, "late", MemoryTable.of(columns), Limits(), Workspace(folder))


@pytest.mark.parametrize("coding", CODINGS)
def test_a_late_site_keeps_a_confounder_that_only_it_has(coding):
    kind, recode = CODINGS[coding]
    found = run(others(kind) | {"late": site(20_000, 9, kind, recode)}, {"late": ["late"]}, **NARROW)
    assert errors(entry(found.estimate, "late").own) < 3


@pytest.mark.parametrize("coding", CODINGS)
def test_a_table_that_the_plan_never_saw_is_not_scored_without_its_confounder(coding, tmp_path):
    kind, recode = CODINGS[coding]
    request = run(others(kind), **NARROW).request
    with pytest.raises(NotEstimable, match="'x' cannot be adjusted for"):
        score(request, site(8000, 9, kind, recode), tmp_path)


@pytest.mark.parametrize("formula", ["x * 2", "x + x * (age > 0)", "x + (route = 'transfer')"])
def test_a_late_site_keeps_a_derived_count_that_is_zero_at_the_others(formula):
    def counts(sick, usual):
        return np.where(sick, 3 + usual, usual + (np.arange(len(sick)) % 3 == 0))

    sites = {name: each | {"x": 0 * each["x"]} for name, each in others().items()}
    sites["late"] = site(8000, 9, recode=counts)
    for each in sites.values():
        each["route"] = np.where(np.arange(len(each["x"])) % 2, "planned", "emergency").astype(object)
    found = run(sites, {"late": ["late"]}, covariates=["age", "e"], derived={"e": formula}).estimate
    assert entry(found, "late").status == "included"
    assert errors(entry(found, "late").own) < 3


@pytest.mark.parametrize("share", [1.0, 0.04])
@pytest.mark.parametrize(
    "covariate", ["change", "x"], ids=["derived at a late site", "stored in other units"]
)
def test_a_change_that_is_tiny_on_the_networks_scale_is_adjusted_for(covariate, share):
    sites, is_late = {}, covariate == "change"
    for at, name in enumerate(["a", "b", "c", "last"]):
        random = np.random.default_rng(at)
        before, change = np.rint(random.normal(0, [[2000], [1.5]], (2, 6000)))
        if name == "last":
            change *= (random.random(6000) < share) / share**0.5
        elif is_late:
            change *= 0
        treated = 1.0 * (random.random(6000) < expit(0.3 * change))
        days = 2 * change + EFFECT * treated + random.normal(0, 1, 6000)
        sites[name] = {"before": before, "after": before + change, "treated": treated, "days": days}
        sites[name]["x"] = change / 2000 if name == "last" else change
    study = {"covariates": ["before", covariate], "derived": {"change": "after - before"}}
    found = entry(run(sites, {"late": ["last"] * is_late}, **study).estimate, "last")
    assert found.status == "included" and abs(found.own.estimate - EFFECT) < 0.2


def test_no_such_refusal_turns_on_a_few_patients(tmp_path):
    request, columns = run(others(), **NARROW).request, site(900, 9)
    few = np.flatnonzero(columns["age"] > 68)[:20]
    columns["x"][few[:10]], columns["days"][few[10:]] = np.nan, np.nan
    assert score(request, columns, tmp_path).summary


def test_missing_outcomes_are_foreseen_at_a_late_site_and_refused_at_an_unknown_one(tmp_path):
    late = site(5000, 9)
    late["days"][np.random.default_rng(1).random(5000) < expit((late["age"] - 75) / 5)] = np.nan
    found = run(others() | {"late": late}, {"late": ["late"]}, covariates=["age", "x"])
    assert header_of(found.request).encoding.outcome.unknown
    assert errors(entry(found.estimate, "late").own) < 3
    with pytest.raises(NotEstimable, match="'days' is missing for some patients"):
        score(run(others(), covariates=["age", "x"]).request, late, tmp_path)
