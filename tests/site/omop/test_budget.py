"""The privacy budget over studies that each have a cohort of their own."""

from itertools import combinations, cycle, islice, product

import numpy as np
import pytest

from benchmarks.privacy import switchers
from fedeffect.disclosure.cost import Cost, expected_cost
from fedeffect.exact.message import canonical_json
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.exposure import Exposure, Reading
from fedeffect.site.access.groups import Asked, Sums
from fedeffect.site.access.policy import Approval, Policy
from fedeffect.site.database import Database
from fedeffect.site.omop.past import PastCohorts
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.site.access.replay import exposure_of, put
from tests.worlds import wards

DRUGS = (cdm.TARGET, cdm.COMPARATOR, cdm.ASPIRIN, 16, 17, 18)
ESTIMANDS = ("ate", "att", "overlap")
OUTCOMES = {"bleed": [cdm.BLEED], "ulcer": [cdm.ULCER], "nail": [cdm.NAIL]}


def hospital(people, drugs=DRUGS):
    """A tenth later take a second drug. One patient is far the oldest, and she alone has had a bad nail."""
    random, database = np.random.default_rng(people), cdm.Database()
    database.rows["concept"] += [(each, f"Concept {each}", "Drug", "S") for each in DRUGS[3:]]
    database.rows["concept_ancestor"] += [(each, each) for each in DRUGS[3:]]
    for person in range(1, people):
        records = [(int(random.choice(drugs)), 0)]
        records += [(int(random.choice(drugs)), int(random.integers(30, 400)))] * (random.random() < 0.1)
        records += [(cdm.BLEED, int(random.integers(-300, 366)))] * (random.random() < 0.15)
        records += [(each, 500) for each in (cdm.ULCER, cdm.NAIL) if random.random() < 0.15]
        database.patient(person, *records)
    return database.patient(people, (cdm.TARGET, 0), (cdm.NAIL, -9), born=1890)


def answered(database, documents, folder, analysts=1, cost=None):
    """How many are answered before the first is stopped, if each costs what a small study does."""
    return len([*noises(database, documents, folder, analysts, cost)])


def noises(database, documents, folder, analysts, cost=None):
    """The noise at which each of those is answered."""
    tables = database.write(folder / "cdm") if isinstance(database, cdm.Database) else database
    ledger, cohorts = Budget(Database(":memory:")), {}
    for count, document in enumerate(documents):
        question = parse_study(document).question()
        if (design := canonical_json(design_of(question))) not in cohorts:
            cohorts[design] = cdm.compiled(tables, folder, document)
        table = PastCohorts(cohorts[design], lambda past: cohorts[canonical_json(past)])
        analyst = str(count % analysts)
        verdict = put(ledger, str(count), analyst, question, table, cost)
        if verdict.action != "answer":
            return
        yield verdict.noise


def pair(target, comparator, **changes):
    return cdm.study(concepts={"target": [target], "comparator": [comparator]}, **changes)


def with_main(outcome, **changes):
    others = [each for each in OUTCOMES if each != outcome]
    return cdm.study(concepts=OUTCOMES, outcome=outcome, secondary_outcomes=others, **changes)


def test_studies_that_are_read_together_get_the_verdicts_and_exposures_that_they_would_apart(
    tmp_path, monkeypatch
):
    """Three analysts' pairs, with two main outcomes, and some that are aimed at the oldest patient."""
    tables, cohorts, questions = hospital(300).write(tmp_path / "cdm"), {}, []
    for at, (target, comparator) in enumerate(islice(cycle(combinations(DRUGS[:4], 2)), 20)):
        outcome, *others = ("ulcer", "bleed", "nail") if at % 7 == 6 else OUTCOMES
        document = cdm.study(
            concepts=OUTCOMES | {"target": [target], "comparator": [comparator]},
            outcome=outcome,
            secondary_outcomes=others,
            seed=at,
            **({"cohort": "age < 100 OR prior_nail"} if at % 2 else {}),
        )
        questions.append(question := parse_study(document).question())
        if (design := design_of(question).digest) not in cohorts:
            cohorts[design] = cdm.compiled(tables, tmp_path, document)

    def campaign():
        ledger, policy, found = Budget(Database(":memory:")), Policy(approval=Approval(budget=1.5)), []
        for at, question in enumerate(questions):
            table = PastCohorts(cohorts[design_of(question).digest], lambda past: cohorts[past.digest])
            found.append(ledger.admission(str(at % 3), question, Check(table, policy), 231 * (at % 3 == 0)))
            cost = expected_cost(question) * (1 + at / 100)
            ledger.charge(str(at), str(at % 3), question, cost, policy, found[-1].noise)
        return found

    def noted(exposure):
        exposures.append(largest(exposure))
        readings.append(len(exposure._readings))
        return exposures[-1]

    largest, exposures, readings = Exposure.largest, [], []
    monkeypatch.setattr(Exposure, "largest", noted)
    together, (exposed, read), exposures, readings = campaign(), (exposures, readings), [], []
    monkeypatch.setattr(Asked, "pattern", property(lambda _: object()))
    assert together == campaign() and exposed == pytest.approx(exposures, rel=1e-6)
    assert len({each.action for each in together}) > 1 and sum(read) < sum(readings)


@pytest.mark.parametrize("people", [300, 1500])
def test_a_screen_is_not_held_at_a_small_hospital(tmp_path, people):
    assert answered(hospital(people), [pair(*each) for each in combinations(DRUGS, 2)], tmp_path) == 15


@pytest.mark.parametrize(("people", "seed"), [(8000, 1), (8000, 2)])
def test_pairs_are_answered_though_patients_switch_and_drugs_and_outcomes_are_rare(tmp_path, people, seed):
    """As in the outside case `ordinary_pairs_are_held`. Some also start two drugs at once."""
    tables = switchers.write(tmp_path / "cdm", people, seed)
    first = cdm.compiled(tables, tmp_path, switchers.study((0, 1)))
    assert np.mean(first.read("prior_observation", 0, first.rows)) > 0.8
    assert answered(tables, [switchers.study(each) for each in combinations(range(6), 2)], tmp_path) == 15


def test_a_week_of_single_outcomes_is_not_held_for_the_one_who_has_had_a_common_one(tmp_path):
    washouts = [cdm.study(concepts=OUTCOMES, outcome=each) for each in ("ulcer", "nail")] * 9
    assert answered(hospital(150, DRUGS[:2]), washouts, tmp_path, analysts=17) == len(washouts)


def test_the_models_of_studies_with_several_outcomes_do_not_single_out_who_had_the_main_one(tmp_path):
    studies = [with_main(outcome, estimand=whom) for outcome, whom in product(["bleed", "ulcer"], ESTIMANDS)]
    studies += [with_main("nail", estimand=whom) for whom in ESTIMANDS[:2]]
    assert answered(hospital(300, DRUGS[:2]), studies, tmp_path) == len(studies)


@wards.known("R8: one analyst's own limit is reached at the ninth, from which the site sits out")
def test_an_outcome_that_one_patient_has_had_may_be_studied_for_each_estimand(tmp_path):
    studies = [with_main(outcome, estimand=whom) for outcome, whom in product(OUTCOMES, ESTIMANDS)]
    assert answered(hospital(300, DRUGS[:2]), studies, tmp_path) == len(studies)


def test_a_week_of_studies_of_one_cohort_is_not_held_for_the_one_who_has_had_an_outcome(tmp_path):
    database = hospital(150, DRUGS[:2])
    detailed = {"modifiers": ["age", "sex"], "subgroups": {"adult": "age >= 18", "women": "sex = 'female'"}}
    week = [with_main(each, seed=seed, **detailed) for seed in range(12) for each in ("ulcer", "nail")]
    assert answered(database, week, tmp_path, analysts=5) == len(week)


def test_one_who_has_had_an_outcome_is_in_none_of_its_sums_whether_it_is_the_main_one_or_not(tmp_path):
    tables, documents = hospital(150, DRUGS[:2]).write(tmp_path / "cdm"), [*map(with_main, ("ulcer", "nail"))]
    studies = [
        (
            Sums(parse_study(each).question(), Cost(outcome=50, other_outcome=50)),
            cdm.compiled(tables, tmp_path, each),
        )
        for each in documents
    ]
    for (new, cohort), (past, earlier) in (studies, studies[::-1]):
        table = PastCohorts(cohort, lambda _, earlier=earlier: earlier)
        both = [Reading(past, column) for _, column in table.linking([past.question])("nail")]
        both.append(Reading(new, table.column("nail")))
        assert len(both) == 2 and exposure_of(both) < 1


WITHOUT_HER = {"cohort": "age < 100"}
CAMPAIGNS = {
    "one pair": [pair(*DRUGS[:2]), pair(*DRUGS[:2], **WITHOUT_HER)] * 4,
    "the arms swapped": [pair(*DRUGS[:2]), pair(*DRUGS[1::-1], **WITHOUT_HER)] * 4,
    "new comparators": [pair(cdm.TARGET, other, **each) for other in DRUGS[1:] for each in ({}, WITHOUT_HER)],
    "a washout": [cdm.study(concepts=OUTCOMES, outcome=each) for each in ("ulcer", "nail")] * 4,
    "several outcomes": [with_main("ulcer"), with_main("ulcer", **WITHOUT_HER)] * 4,
}


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_cohorts_with_and_without_one_patient_are_held(tmp_path, name):
    """The first study with a new comparator tells nothing, until the second can be taken from it."""
    assert answered(hospital(900), CAMPAIGNS[name], tmp_path) <= 4 + (name == "new comparators")


def test_a_washout_campaign_with_several_outcomes_is_stopped(tmp_path):
    assert answered(hospital(900), [with_main("ulcer"), with_main("nail")] * 9, tmp_path) <= 7
