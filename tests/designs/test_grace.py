"""A grace period, against its rules written out for one patient, and against cloning the pooled rows."""

import math
import random

import numpy as np
import pytest

from benchmarks.accuracy.designs import grace, tables
from benchmarks.accuracy.designs.worlds import WORLDS, drawn, estimated
from fedeffect.cohort.workspace import Workspace
from fedeffect.console.form import values as form
from fedeffect.console.paper.protocol import protocol
from fedeffect.designs.rows import rows_of
from fedeffect.exact.message import Message
from fedeffect.exact.sparse import concept_hashes
from fedeffect.local.inprocess import run_study
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.learner.sparse.request import Request
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.messages.sections import sections_of
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site import answers
from fedeffect.study.model import StudyError
from fedeffect.study.omop.events import Cells
from fedeffect.study.parse import parse_study
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm
from tests.worlds.wards import known, redrawn

DAYS, NEVER = 3, 99
ENTRY = {"event": "admission", "treatment": "target", "grace_days": DAYS}
STUDY = {
    "outcome": "bleed",
    "concepts": {"target": [cdm.TARGET], "bleed": [cdm.BLEED], "admission": [cdm.ADMISSION]},
    "entry": ENTRY,
    "follow_up": {"horizon": 10},
}
CREATININE = f"measurement_{cdm.CREATININE}_unit_{cdm.MG_DL}"


def rows_of_patient(view, table, person):
    key = table.keys(row := cdm.row_of(table, person), row + 1)
    return np.flatnonzero(view.keys(0, view.rows) == key)


def test_each_patient_chooses_and_is_cloned_as_the_rules_say(tmp_path):
    draw, database, people = random.Random(0), cdm.Database(), {}
    for person in range(1, 500):
        people[person] = start, event, death, lost, stay, scan = [
            draw.choice([NEVER, draw.randint(0, 5)]) for _ in range(6)
        ]
        records = [(cdm.TARGET, start, start), (cdm.BLEED, event), (cdm.SCAN, scan)]
        records += [(cdm.CREATININE, day, day + 1, cdm.MG_DL) for day in range(6)]
        records = [(cdm.ADMISSION, 0, min(stay, death)), *(each for each in records if each[1] <= death)]
        database.patient(person, *records, periods=[(-400, min(lost, 50))], deaths=[death] * (death < NEVER))
    table = cdm.compiled(database, tmp_path, STUDY)
    choices, clones = (rows_of(parse_study(STUDY)).view(table, use) for use in ("learn", "score"))
    scans = Cells(40, (concept_hashes(np.array([cdm.SCAN])) >> np.uint64(24)).astype(np.int64))

    for person, (start, event, death, lost, stay, scan) in people.items():
        has_started = start <= min(DAYS, event, death, lost)
        days = [*range(start + 1 if has_started else min(DAYS + 1, event, death, lost + 1))]
        rows = rows_of_patient(choices, table, person)
        found = zip(
            *choices.codes(rows).tolist(),
            choices.read("treated", 0, choices.rows)[rows],
            choices.read(CREATININE, 0, choices.rows)[rows],
            choices.history.flags(rows, scans).lengths > 0,
            strict=True,
        )
        assert sorted(found) == [
            (day, stay < day, has_started and day == start, max(day, 1), scan < day) for day in days
        ]

        rows = rows_of_patient(clones, table, person)
        arms = [1] if has_started else [0] if DAYS in days else [0, 1]
        ended, is_event = min(event, death, lost, 10), event <= min(death, lost, 10)
        time = max(ended, 0.5)
        assert [clones.read(name, 0, clones.rows)[rows].tolist() for name in ("treated", "bleed")] == [
            arms,
            [is_event] * len(arms),
        ]
        assert clones.read("days_to_bleed", 0, clones.rows)[rows].tolist() == [time] * len(arms)
        assert not clones.history.flags(rows, scans).lengths.any()
        assert cdm.values(table, person, "no_prior_outcome", CREATININE) == (1, 1)
    assert table.measurements() == {CREATININE: len(people)}


def test_an_outcome_on_day_0_is_not_in_the_history(tmp_path):
    """Only those who started that day have a choice then, so it would seem to decide the treatment."""
    database = cdm.Database().patient(2, (cdm.ADMISSION, 0, 3), (cdm.GUT_BLEED, 0))
    database.patient(1, (cdm.ADMISSION, 0, 3), (cdm.TARGET, 0, 0), (cdm.GUT_BLEED, 0), (cdm.NAIL, 0))
    table = cdm.compiled(database, tmp_path, STUDY)
    choices = rows_of(parse_study(STUDY)).view(table, "learn")
    for concept, expected in (cdm.NAIL, True), (cdm.BLEED, False):
        cells = Cells(40, (concept_hashes(np.array([concept])) >> np.uint64(24)).astype(np.int64))
        assert choices.history.flags(np.arange(choices.rows), cells).lengths.any() == expected
        assert table.history.flags(np.arange(table.rows), cells).lengths.any() == expected


def test_the_entry_event_is_no_outcome_of_day_0(tmp_path):
    database = cdm.Database().patient(1, (cdm.ULCER, 0)).patient(2, (cdm.ULCER, 0), (cdm.BLEED, 0))
    database.patient(3, (cdm.ULCER, 0), (cdm.ULCER, 4), (cdm.TARGET, 1, 1))
    concepts = STUDY["concepts"] | {"admission": [cdm.ULCER], "bleed": [cdm.ULCER, cdm.BLEED]}
    table = cdm.compiled(database, tmp_path, STUDY | {"concepts": concepts})
    found = [cdm.values(table, person, "bleed", "days_to_bleed") for person in (1, 2, 3)]
    assert found == [(0, 10), (1, 0.5), (1, 4)]


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"entry": ENTRY | {"landmark_days": 2}}, "either `landmark_days` or `grace_days`"),
        ({"entry": {"event": "admission", "treatment": "target"}}, "either `landmark_days` or `grace_days`"),
        ({"entry": ENTRY | {"grace_days": 0}}, "grace_days"),
        ({"entry": ENTRY | {"grace_days": 10}}, "`grace_days` must be before the horizon"),
        ({"entry": ENTRY | {"covariate_days": [[-day, -1] for day in range(1, 9)]}}, "1 to 7 windows"),
        ({"lookbacks": {"early": {"concepts": "bleed", "days": [0, 1]}}}, "known by day 0"),
        ({"cohort": f"{CREATININE} > 1"}, "changes during a grace period"),
        ({"estimand": "att"}, "Remove `estimand`"),
        ({"trim": [0.1, 0.9]}, "Remove `trim`"),
        ({"matching": {"ratio": 1}}, r"\[matching\] cannot be used with `grace_days`"),
    ],
)
def test_a_study_that_cannot_be_run_is_refused_with_its_cause(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(STUDY | changes)


def test_a_study_survives_its_file_and_the_form():
    study = parse_study(STUDY)
    written, faults = form.to_document(form.to_texts(as_written(study), "entry"), "entry")
    assert not faults and parse_study(written) == study
    assert "Starting target by day 3" in " ".join(protocol(study)["Treatment strategies"])
    assert "per-protocol" in protocol(study)["Causal contrast"][0]


def checks(estimate):
    return {each.name: each for each in estimate.diagnostics}


@pytest.mark.parametrize("name", ["grace", "grace-same-day"])
def test_the_figures_are_those_of_cloning_the_pooled_rows(name, tmp_path):
    """Whether a day's events or its starts come first, which the product is not told."""
    care = grace.CARE[name]._replace(sizes=(9000, 6000), ratio=1.0)
    further = {"negative_controls": ["other"], "subgroups": {"coded": "coded"}}
    study = grace.study(care)
    study |= further | {"concepts": study["concepts"] | {"other": [tables.SHOCK], "coded": [tables.CODES[0]]}}
    sites, rows = drawn(grace.world(WORLDS[name], care)._replace(study=study), 0, tmp_path)
    estimate, *again = (run_study(parse_study(study), sites, **redrawn(draw)).estimate for draw in range(3))
    weights, scores = grace.cloned(rows, care)
    for found, event, among in (
        (estimate.effect, rows.event, True),
        (estimate.secondary_outcomes["death"].effect, rows.death, True),
        (estimate.subgroups["coded"], rows.event, rows[str(tables.CODES[0])].to_numpy()),
    ):
        pooled, error = grace.difference(rows, weights, scores, event, among)
        assert found.estimate == pytest.approx(pooled, abs=2.5 * error)
    assert estimate.rows == pytest.approx(len(rows), abs=30)
    ages = (
        line.after for each in (estimate, *again) for line in each.table_one.lines if line.covariate == "age"
    )
    by_arm = np.mean([[each.control.value, each.treated.value] for each in ages], axis=0)
    assert by_arm == pytest.approx(rows.age.mean(), abs=0.7)
    assert {checks(estimate)[each].verdict for each in ("overlap", "grace_period", "balance")} == {"pass"}
    assert "same_day_events" not in checks(estimate)


def test_overlap_fails_if_nobody_starts_after_discharge(tmp_path):
    estimate, _ = estimated(WORLDS["grace-home"], 0, tmp_path)
    assert checks(estimate)["overlap"].verdict == checks(estimate)["grace_period"].verdict == "fail"
    assert "discharged" in checks(estimate)["grace_period"].sentence
    assert estimate.effect.high - estimate.effect.low > 0.2
    assert not any("estimand" in each for each in estimate.warnings)


def test_a_treatment_that_answers_the_outcome_is_warned_of(tmp_path):
    estimate, _ = estimated(grace.world(WORLDS["grace"], grace.Care(answering=0.9)), 0, tmp_path)
    assert checks(estimate)["same_day_events"].sentence in estimate.warnings


def test_the_outcome_can_be_a_measure(tmp_path):
    world = WORLDS["grace"]._replace(sizes=(3000, 2000))
    study = {key: world.study[key] for key in ("concepts", "entry")} | {"outcome_type": "binary"}
    study |= {"outcome": "late", "measures": {"late": {"concepts": "clot", "days": [4, 30]}}}
    study["concepts"] = {name: each for name, each in study["concepts"].items() if name != "death"}
    sites, _ = drawn(world._replace(study=study), 0, tmp_path)
    estimate = run_study(parse_study(study), sites).estimate
    assert estimate.effect.estimate == pytest.approx(-0.03, abs=0.04)
    assert estimate == run_study(parse_study(study), sites, threads=3).estimate


def test_a_patient_moves_the_sums_as_one_however_many_her_days_and_arms(tmp_path):
    care = grace.Care(days=6)
    study, (hospital, rows) = grace.study(care), grace.hospital(np.random.default_rng(0), 2500, care)
    requests = []

    def compiled(name):
        hospital.write(tmp_path / name)
        return cdm.compiled(tmp_path / name, tmp_path, study)

    def noting(ask, *sites):
        requests.extend(each.request for each in sections_of(Message.decode(ask.args[0])))
        return map(ask, *sites)

    def sums(table):
        given = "site", table, Limits(mu=math.inf), Workspace(table.folder / "work")
        return [answers.answer(each, *given).sums / sealed_layout(each).noise_steps for each in asked]

    run_study(parse_study(study), {"site": (table := compiled("all"))}, mapper=noting)
    asked = [each for each in requests if Request.of(each) or header_of(each).step in ("census", "score")]
    before = sums(table)
    for kind in ("event == 5 and start > 6", "start == 6 and event < 30"):
        hospital.forget(place := int(rows.query(kind).index[0]))
        after = sums(compiled(str(place)))
        moves, before = np.concatenate(after) - np.concatenate(before), after
        assert np.abs(moves).max() <= CLIP_FACTOR


def test_the_hazard_ratio_does_not_depend_on_who_is_lost(tmp_path):
    """The strategies barely differ in the first days, which a Cox model of those who remain would favour."""
    care = grace.Care(sizes=(20_000,), ratio=0.15, daily_loss=0.05)
    sites, rows = drawn(world := grace.world(WORLDS["grace"], care), 0, tmp_path)
    estimate = run_study(parse_study(world.study), sites, limits=Limits(mu=math.inf)).estimate
    weights, _ = grace.cloned(rows, care)
    (whole, _), (of_those_left, _) = (
        grace.hazard_ratio(rows, weights, care._replace(daily_loss=loss)) for loss in (care.daily_loss, 0)
    )
    found = math.log(estimate.estimands.hazard_ratio.estimate)
    assert abs(found - whole) < (of_those_left - whole) / 3


def test_the_interval_allows_for_each_order_of_a_days_starts_and_events(tmp_path):
    """Half as many events on the day of a start may mean that the drug acts at once, or that it came late."""
    care = grace.CARE["grace-mixed"]._replace(sizes=(30_000,))
    estimate, rows = estimated(grace.world(WORLDS["grace"], care), 0, tmp_path)
    pooled, error = grace.difference(rows, *grace.cloned(rows, care), rows.event)
    effect = estimate.effect
    assert effect.high > pooled + error and effect.high - effect.estimate > 1.3 * (
        effect.estimate - effect.low
    )


@known("W81: the limit on one patient's weight cuts that of the sickest who never start")
def test_the_limit_on_weights_leaves_the_controls_their_events_after_six_days(tmp_path):
    """It takes about 1% of them with two days of grace."""
    care, world = grace.CARE["grace-week"], WORLDS["grace-week"]
    run = run_study(parse_study(world.study), drawn(world, 0, tmp_path)[0])
    limit = PooledScore.read(run.request).plan.headline.clip_bound[0]
    rows = grace.hospital(np.random.default_rng(1), 100_000, care)[1].assign(site=0)
    weights = grace.cloned(rows, care)[0][0, -1, rows.event <= rows.lost.clip(upper=grace.HORIZON)]
    assert np.minimum(weights, limit).sum() > 0.98 * weights.sum()


def test_the_weights_of_a_long_period_do_not_compound(tmp_path):
    care = grace.CARE["grace-weeks"]._replace(sizes=(2500, 1500))
    estimate, rows = estimated(grace.world(WORLDS["grace-weeks"], care), 0, tmp_path)
    untreated = grace.truths(care)["clot"][0, -1]
    risk, error = estimate.arms.control.outcome, math.sqrt(untreated * (1 - untreated) / len(rows))
    assert risk.estimate == pytest.approx(untreated, abs=4 * error)


def test_a_record_that_comes_with_an_outcome_on_day_0_foretells_no_start(tmp_path):
    care = grace.CARE["grace-scanned"]._replace(sizes=(8000,))
    world = grace.world(WORLDS["grace-scanned"], care)
    run = run_study(parse_study(world.study), drawn(world, 0, tmp_path)[0], limits=Limits(mu=math.inf))
    model = SparseModel.of(run.request)
    scan = concept_hashes(np.array([tables.SCAN])) >> np.uint64(64 - model.histories.bits)
    flags = model.coefficients[TREATMENT].reshape(len(model.histories.listed), -1)
    assert flags.any() and not flags[model.histories.listed == int(scan[0])].any()
