"""The synthetic OMOP network: its tables hold the cohort that the truth is for, and the truth is right."""

import json
from collections import defaultdict
from dataclasses import replace
from itertools import combinations

import duckdb
import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner

from fedeffect.cli.synth import synth
from fedeffect.study.parse import parse_study
from fedeffect.synth import omop
from fedeffect.synth.omop import QUESTIONS, Question, make_network, true_effects

NETWORK = make_network([2500, 1500, 1500, 1500], seed=3, share=0.9, events=20)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("omop")
    omop.write(NETWORK, folder)
    return folder


def connect(site):
    database = duckdb.connect(config={"threads": 1})
    for path in site.iterdir():
        database.execute(f"CREATE TABLE {path.stem} AS FROM '{path}'")
    database.execute("CREATE MACRO number(d) AS d::DATE - DATE '1970-01-01'")
    return database


def by_person(database, query):
    rows = defaultdict(list)
    for person, *values in sorted(database.execute(query).fetchall()):
        rows[person].append(values)
    return rows


def merged(spans, gap):
    eras = []
    for start, end in spans:
        if eras and start <= eras[-1][1] + 1 + gap:
            eras[-1][1] = max(eras[-1][1], end)
        else:
            eras.append([start, end])
    return eras


def cohort_by_the_manual(database, question):
    """The rules of docs/omop.md, applied to the files one patient at a time."""
    concepts = question.document()["concepts"]

    def records(table, prefix, days, name):
        (root,) = concepts[name]
        members = f"SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = {root}"
        return by_person(
            database, f"SELECT person_id, {days} FROM {table} WHERE {prefix}_concept_id IN ({members})"
        )

    span = (
        "number(drug_exposure_start_date) AS s, coalesce(number(drug_exposure_end_date), s + days_supply - 1)"
    )
    target = records("drug_exposure", "drug", span, question.target)
    outcomes = records("condition_occurrence", "condition", "number(condition_start_date)", question.outcome)
    deaths = by_person(database, "SELECT person_id, number(death_date) FROM death")
    periods = by_person(database, "SELECT person_id, number(COLUMNS('(?i)_date')) FROM observation_period")
    entries = {}
    if question.landmark:
        for person, visits in records(
            "visit_occurrence", "visit", "number(visit_start_date)", "admission"
        ).items():
            index = visits[0][0]
            entries[person] = index, any(0 <= start - index <= 2 for start, _ in target[person]), np.inf
    else:
        other = records("drug_exposure", "drug", span, question.comparator)
        for person in {*target, *other}:
            eras = [merged(drug[person], 30)[0] if drug[person] else [np.inf] for drug in (target, other)]
            if eras[0][0] != eras[1][0]:
                index, last_dose = min(eras)
                entries[person] = index, eras[0] < eras[1], last_dose if question.on_treatment else np.inf

    rows = []
    for person, (index, treated, last_dose) in sorted(entries.items()):
        death = min(deaths[person], default=[np.inf])[0]
        onset = min(outcomes[person], default=[np.inf])[0]
        for start, end in merged(periods[person], 0):
            if (
                start + 365 <= index <= min(end, death) - question.landmark
                and onset > index + question.landmark
            ):
                last = min(end, death, last_dose, onset, index + question.horizon)
                rows.append((person, treated, last - index, onset == last, death == last != onset))
    return rows


@pytest.mark.parametrize("site", ["hospital_01", "hospital_04"])
def test_the_tables_hold_the_cohort_that_the_truth_is_for(folder, site):
    database = connect(folder / site)
    others = [
        Question("echozide", "carlozide", "lung_failure", horizon=730),
        Question("hotelofen", "golfoxib", on_treatment=True),
    ]
    for question in [*QUESTIONS.values(), *others]:
        found = cohort_by_the_manual(database, question)
        meant = omop.cohort(NETWORK, question, site).select(["person_id", "treated", "day", "event", "died"])
        assert found == [tuple(row.values()) for row in meant.to_pylist()]
        assert len(found) == true_effects(NETWORK, question, [site]).effect().rows > 100


def oracle(rows, question, estimand):
    """Both risks, their errors and the hazard ratio, weighted by the true chances of arm and follow-up."""
    e = rows.propensity
    weight = {"ate": 1, "att": e, "overlap": e * (1 - e)}[estimand] / e.where(rows.treated, 1 - e)

    def followed(day):
        return weight * np.exp(rows.censoring_hazard * ((day - 0.5 - question.landmark) / 365) ** 0.8)

    events = rows.event * followed(rows.day)
    arms = [rows.treated, ~rows.treated]
    risks = np.array([events[arm].sum() / weight[arm].sum() for arm in arms])
    errors = np.array([np.sqrt((events[arm] ** 2).sum()) / weight[arm].sum() for arm in arms])
    days = np.linspace(question.landmark + 1, question.horizon, 12).round()
    at_risk = np.array([np.bincount(rows.treated, followed(day) * (rows.day >= day)) for day in days])
    odds = np.interp(rows.day, days, at_risk[:, 1] / at_risk[:, 0])
    ratio = 1.0
    for _ in range(30):
        ratio *= events[rows.treated].sum() / (events * ratio * odds / (1 + ratio * odds)).sum()
    return risks, errors, ratio


@pytest.mark.parametrize("question", [Question(), QUESTIONS["on_treatment"], QUESTIONS["admissions"]])
def test_an_oracle_finds_the_truth_in_what_happened_and_a_crude_analysis_does_not(question):
    network = make_network([60_000] * 2, seed=1, treatments=(question.target, question.comparator), events=20)
    rows = pd.concat(
        [omop.cohort(network, question, site.name).to_pandas() for site in network.sites], ignore_index=True
    )
    truth = true_effects(network, question)
    for estimand in ("ate", "att", "overlap"):
        effect = truth.effect(estimand=estimand)
        risks, errors, ratio = oracle(rows, question, estimand)
        assert np.all(abs(risks - [effect.treated, effect.control]) < 3.5 * errors)
        assert abs(np.log(ratio / effect.hazard_ratio)) < 3.5 * np.hypot(*errors / risks)
    rates = np.bincount(rows.treated, rows.event) / np.bincount(rows.treated, rows.day)
    assert rates[1] / rates[0] > 1.15 * truth.effect().hazard_ratio
    assert truth.effect(subgroup="age_65_plus").hazard_ratio < truth.effect(subgroup="under_65").hazard_ratio


def test_most_outcomes_and_all_negative_controls_are_null_for_every_pair():
    network = make_network([600])
    for target, comparator in combinations(omop.DIABETES_DRUGS, 2):
        truth = true_effects(
            network, replace(QUESTIONS["all_outcomes"], target=target, comparator=comparator)
        )
        moved = {name for name in truth.question.outcomes if abs(truth.effect(name).hazard_ratio - 1) > 1e-6}
        assert moved <= set(omop.OUTCOMES)
        assert 5 <= len(moved) <= 25


def test_a_site_written_alone_has_the_same_bytes_and_truth(folder, tmp_path):
    omop.write(NETWORK, tmp_path, sites=["hospital_02"])
    for path in (folder / "hospital_02").iterdir():
        assert (tmp_path / "hospital_02" / path.name).read_bytes() == path.read_bytes()
    alone = json.loads((tmp_path / "hospital_02.truth.json").read_text())["study"]
    whole = json.loads((folder / "truth.json").read_text())["study"]
    assert alone["ate"]["heart_failure"] == whole["sites"]["hospital_02"]
    assert not (tmp_path / "truth.json").exists()


def test_the_tables_are_messy_and_the_hospitals_unlike(folder):
    first, third = connect(folder / "hospital_01"), connect(folder / "hospital_03")
    for mess in (
        "FROM condition_occurrence WHERE condition_concept_id = 0",
        "SELECT 1 FROM visit_occurrence GROUP BY person_id, visit_start_date HAVING count(*) > 1",
        "FROM drug_exposure WHERE drug_exposure_end_date IS NULL",
        "SELECT 1 FROM observation_period GROUP BY person_id HAVING count(*) > 2",
        "SELECT 1 FROM death GROUP BY person_id HAVING count(*) > 1",
    ):
        assert first.execute(mess).fetchone(), mess
    units = "SELECT DISTINCT unit_concept_id FROM measurement WHERE value_as_number > 0"
    assert set(first.execute(units).fetchall()).isdisjoint(third.execute(units).fetchall())
    assert (folder / "hospital_04" / "PERSON.csv").exists()
    real = first.execute("SELECT DISTINCT domain_id FROM concept WHERE concept_id <= 2e9").fetchall()
    assert {domain for (domain,) in real} == {"Gender", "Visit", "Unit", "Type Concept"}


@pytest.mark.parametrize("name", QUESTIONS)
def test_each_question_is_a_valid_study(name):
    assert parse_study(QUESTIONS[name].document()).outcome


def test_the_command_writes_again_only_over_the_same_network(tmp_path):
    def run(*more):
        return CliRunner().invoke(synth, ["omop", "--out", str(tmp_path), "--scale", "0.001", *more])

    assert run("--site", "hospital_08").exit_code == 0
    assert run().exit_code == 0
    before = (tmp_path / "truth.json").read_text()
    for bad in (["--seed", "1"], ["--site", "nowhere"], ["--scale", "nan"]):
        assert run(*bad).exit_code == 2
    assert (tmp_path / "truth.json").read_text() == before


def test_a_site_of_one_patient_can_be_written(tmp_path):
    truths = omop.write(make_network([1] * 6, share=0.5, events=10), tmp_path)
    assert len(truths["study"].by_site()) < 6


@pytest.mark.parametrize(
    "keys", [{"comparator": "golfoxib"}, {"comparator": "alfazide"}, {"outcome": "gout"}, {"horizon": 731}]
)
def test_a_question_with_no_known_truth_is_refused(keys):
    with pytest.raises(ValueError):
        Question(**keys)
