"""A study that takes its models from a wider cohort."""

import numpy as np
import pytest
from fedeffect.planning.fit_cohort import WIDER_SCORE, first_step, next_step
from msgspec.structs import replace

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.protect import protect
from fedeffect.exact.message import Message
from fedeffect.learner.site import correction
from fedeffect.local.inprocess import run_study, standing_of
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import essence, header_of, with_header
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series

MAIN = {
    "treatment": "t",
    "outcome": "y",
    "outcome_type": "continuous",
    "covariates": ["age", "x", "sex"],
    "modifiers": ["age"],
    "cohort": "age >= 30",
}


def table(seed, rows=56_000):
    draw = np.random.default_rng(seed)
    age, x, sex = draw.uniform(20, 90, rows), draw.normal(size=rows), draw.choice(["f", "m"], rows)
    t = draw.random(rows) < 1 / (1 + np.exp(1 - np.abs(x) - (age - 55) / 30))
    y = np.abs(x) + age / 20 + t * np.where(age >= 65, 1.0, -1.0) + draw.normal(size=rows)
    return MemoryTable.of({"patient_id": np.arange(rows), "age": age, "x": x, "sex": sex, "t": t, "y": y})


TABLES = {f"s{seed}": table(seed) for seed in range(3)}


def ran(**changes):
    requests = []

    def noting(ask, *arguments):
        requests.append(Message.decode(ask.args[0]))
        return map(ask, *arguments)

    return run_study(parse_study(MAIN | changes), TABLES, mapper=noting).estimate, requests


@pytest.fixture(scope="module")
def main():
    return ran()[1]


@pytest.fixture(scope="module")
def older():
    return ran(cohort="age >= 65", fit_cohort=MAIN["cohort"], noise=2)


def test_it_estimates_the_narrower_cohorts_effect(older):
    estimate, alone = older[0], ran(cohort="age >= 65")[0]
    assert estimate.effect.low < 1 < estimate.effect.high
    assert estimate.effect.estimate == pytest.approx(alone.effect.estimate, abs=alone.standard_error)
    assert estimate.rows == pytest.approx(alone.rows, abs=40)
    assert min(point.value for point in estimate.modifiers["age"]) >= 65


def test_its_planning_rounds_are_those_of_the_wider_study(main, older):
    assert [*map(essence, older[1][1:-1])] == [*map(essence, main[:-1])]


def test_the_wider_studys_score_request_saves_those_rounds_and_changes_nothing(main, older, tmp_path):
    question = header_of(older[1][0]).question
    standing = {
        site: standing_of(rows, question, Limits(), Workspace(tmp_path)) for site, rows in TABLES.items()
    }
    step, summaries = first_step(question, RegisteredSites(standing)), {WIDER_SCORE: main[-1]}
    for site, rows in TABLES.items():
        exact = answers.answer(step.request, site, rows, Limits(), Workspace(tmp_path)).summary
        summaries[site] = protect(step.request, site, exact, Limits()).summary
    assert next_step(step, summaries).request.encode() == older[1][-1].encode()


def test_a_site_fits_once_for_both_and_answers_the_same_if_it_has_not(main, older, tmp_path, monkeypatch):
    def answer(request, workspace):
        return answers.answer(request, "s0", TABLES["s0"], Limits(), workspace).summary.encode()

    fresh, workspace = answer(older[1][-1], Workspace(tmp_path)), Workspace(tmp_path)
    answer(main[-1], workspace)
    monkeypatch.setattr(correction, "correct", None)
    assert answer(older[1][-1], workspace) == fresh


@pytest.mark.parametrize(
    "changes", [{"cohort": "age >= 86"}, {"cohort": "age >= 30 AND sex = 'f'", "modifiers": ["sex"]}]
)
def test_a_cohort_that_the_wider_models_would_serve_ill_fits_its_own(changes):
    assert header_of(ran(**changes, fit_cohort=MAIN["cohort"])[1][-1]).fit_encoding is None


def test_a_cohort_too_small_for_the_wider_search_to_learn_fits_its_own():
    def hospital(seed, rows=280):
        draw = np.random.default_rng(seed)
        icu, measures = draw.random(rows) < 0.3, draw.normal(size=(8, rows))
        acuity = icu * measures.sum(axis=0) / 3
        t = draw.random(rows) < 1 / (1 + np.exp(-acuity))
        columns = {"icu": 1.0 * icu, "t": t, "y": acuity + draw.normal(size=rows)}
        return MemoryTable.of(columns | {f"m{at}": values for at, values in enumerate(measures)})

    study = {"treatment": "t", "outcome": "y", "outcome_type": "continuous"}
    study |= {"covariates": ["icu", *(f"m{at}" for at in range(8))], "cohort": "icu = 1", "fit_cohort": ""}
    study["modifiers"] = ["m0"]
    run = run_study(parse_study(study), {f"s{seed}": hospital(seed) for seed in range(30)})
    assert abs(run.estimate.effect.estimate) < 3 * run.estimate.standard_error


def test_more_noise_costs_a_budget_less(main, tmp_path):
    exact = answers.answer(main[-1], "s0", TABLES["s0"], Limits(), Workspace(tmp_path)).summary
    header = header_of(main[-1])
    noisier = with_header(main[-1], replace(header, question=replace(header.question, noise=4)))
    usual, less = (protect(each, "s0", exact, Limits()).spent for each in (main[-1], noisier))
    assert less < 0.6 * usual


def test_an_earlier_horizon_shares_the_planning_rounds_and_gets_its_own_risk():
    def followed(seed, rows=6000):
        draw = np.random.default_rng(seed)
        x = draw.choice([0.0, 1.0], rows)
        t = draw.random(rows) < 0.3 + 0.4 * x
        event, left = draw.exponential(200 / (1 + 2 * x) * (1 + t)), draw.exponential(300, rows)
        start = np.datetime64("2024-01-01") + draw.integers(0, 99, rows)
        dates = {"start": start, "event_on": start + (event * 86_400).astype("m8[s]")}
        dates["left_on"] = start + (left * 86_400).astype("m8[s]")
        dates["event_on"][event > left] = np.datetime64("NaT")
        return MemoryTable.of({"patient_id": np.arange(rows), "x": x, "t": t} | dates)

    study = {
        "treatment": "t",
        "outcome": "event_on IS NOT NULL",
        "outcome_type": "survival",
        "covariates": ["x"],
    }
    study |= {
        "follow_up": {"time": "days", "horizon": 90},
        "derived": {"days": "LEAST(event_on, left_on) - start"},
    }
    tables = {f"s{seed}": followed(seed) for seed in range(3)}
    series = parse_series(study | {"variants": {"early": {"follow_up": {"horizon": 30}}}})
    main, early = (run_study(member.study, tables) for member in series)
    assert early.request.meta["nuisance"] == main.request.meta["nuisance"]
    for run, days in ((main, 90), (early, 30)):
        truth = np.mean([np.exp(-days * rate / 200) - np.exp(-days * rate / 400) for rate in (1, 3)])
        assert run.estimate.effect.estimate == pytest.approx(truth, abs=3 * run.estimate.standard_error)
