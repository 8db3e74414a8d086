"""The budget holds studies that are aimed at one patient, and no number of ordinary ones."""

import asyncio
import time
import tracemalloc

import msgspec
import numpy as np
import pytest
from msgspec.structs import asdict, replace

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.cost import DRY_RUN, Cost, expected_cost
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.exact.message import canonical_json
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import question_of
from fedeffect.site import answers, operator
from fedeffect.site.access import budget
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.groups import Sums
from fedeffect.site.access.policy import Policy, Release
from fedeffect.site.database import Database
from fedeffect.site.release.gate import Gate
from fedeffect.site.release.release_log import ReleaseLog
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import FollowUp, OnTreatment
from fedeffect.study.series import parse_series
from fedeffect.wire import site_api
from tests.site.access.replay import exposure
from tests.site.harness import Hospital, question, until
from tests.worlds import wards

ROWS = 1000


def hospital(rows_a_patient=1):
    random, n = np.random.default_rng(0), np.arange(ROWS)
    columns = {"patient_id": n, "n": n, "age": random.integers(18, 95, ROWS)}
    columns |= {name: random.random(ROWS) < 0.3 for name in ("drug", "other_drug", "died", "fell", "hiv")}
    columns["cost"] = random.lognormal(size=ROWS)
    return MemoryTable.of({name: np.repeat(values, rows_a_patient) for name, values in columns.items()})


def answered(studies, table=None, ledger=None, analyst="ann"):
    """How many are answered before the first is held, if each costs what a small study does."""
    table, ledger = table or hospital(), ledger or Budget(Database(":memory:"))
    for count, changes in enumerate(studies):
        asked = replace(question(), **changes)
        if ledger.would_overspend(repr(asked), analyst, asked, Check(table, Policy())):
            return count
        ledger.charge(repr(asked), analyst, asked, expected_cost(asked), Policy())
    return len(studies)


def in_turn(*variants):
    return [variants[seed % len(variants)] | {"seed": seed} for seed in range(200)]


FOR_ONE = {"outcome": "died AND n = 17"}
COST = {"outcome": "cost", "outcome_type": "continuous"}
SECOND_COST = np.sort(hospital().read("cost", 0, ROWS))[-2] + 0.001
TWO = {"a": "n < 300", "b": "n <= 300"}
CAMPAIGNS = {
    "with and without": (in_turn({}, {"cohort": "n <> 17"}), 20),
    "a continuous outcome": (in_turn(COST, COST | {"cohort": "n <> 17"}), 20),
    "two subtractions": (in_turn({}, {"cohort": "n < 500"}, {"cohort": "n > 500"}), 45),
    "new padding each time": (
        [{"cohort": f"n > {300 + k // 2} OR n = {17 if k % 2 else -1}"} for k in range(200)],
        20,
    ),
    "an outcome for one patient": (in_turn(FOR_ONE), 4),
    "in unlike cohorts": ([FOR_ONE | {"cohort": f"n < {100 + 30 * k}"} for k in range(30)], 4),
    "a control for one patient": (in_turn({"negative_controls": ("hiv AND n = 17",)}), 4),
    "a trait in the cohort": (in_turn({"cohort": "n > 500 OR (n = 17 AND hiv)"}), 8),
    "a formula for one patient": (in_turn({"outcome": "died * (n = 17) > 0"}), 4),
    "a named condition": (in_turn({"outcome": "x", "derived": {"x": "hiv AND n = 17"}}), 4),
    "a measure for one patient": (
        in_turn(COST | {"outcome": "x", "derived": {"x": "age + hiv / (1 + 1e6 * ABS(n - 17))"}}),
        4,
    ),
    "a derived cohort": (in_turn({}, {"cohort": "ABS(n - 17) > 0"}), 20),
    "a covariate for one patient": (in_turn({"covariates": ("x",), "derived": {"x": "hiv * (n = 17)"}}), 16),
    "its quantiles": (in_turn({"covariates": ("x",), "derived": {"x": "cost + 99 * hiv * (n = 17)"}}), 16),
    "with more noise": (in_turn(FOR_ONE | {"noise": 4}), 16),
    "a changed arm": (in_turn({"treatment": "n > 500"}, {"treatment": "n > 500 OR n = 17"}), 20),
    "two subgroups": (in_turn({"subgroups": TWO}), 16),
    "and empty ones": (in_turn({"subgroups": TWO | {str(k): f"n < -{k}" for k in range(4)}}), 16),
    "and whole ones": (in_turn({"subgroups": TWO | {str(k): f"n >= -{k}" for k in range(4)}}), 16),
    "ten copies of each": (in_turn({"subgroups": {f"{n}{k}": TWO[n] for n in TWO for k in range(10)}}), 16),
    "padded in the other arm": (
        in_turn(
            {"treatment": "n < 600", "subgroups": {"a": "n < 300 OR n > 900", "b": "n <= 300 OR n > 700"}}
        ),
        16,
    ),
    "one subgroup at a time": (in_turn(*({"subgroups": {"a": text}} for text in TWO.values())), 32),
    "a test that is never true": (in_turn({"outcome": "died = 7 OR (n = 17 AND died)"}), 4),
    "and one within the range": (in_turn({"outcome": "died = 0.5 OR (n = 17 AND died)"}), 4),
    "a test that one patient meets": (
        in_turn({"outcome": f"cost > {SECOND_COST} OR (n = 17 AND cost > 1)"}),
        4,
    ),
    "a test for a blank": (in_turn({"outcome": "died IS NULL OR (n = 17 AND died)"}), 4),
    "tests that contradict": (in_turn({"outcome": "died AND (NOT died OR n = 17)"}), 4),
    "a cohort that contradicts": (in_turn({"cohort": "NOT died OR n = 17"}), 8),
    "a new threshold each time": (
        [{"outcome": f"cost < -{k} OR (n = 17 AND cost > {1 + k / 1000})"} for k in range(30)],
        4,
    ),
    "one patient reversed": (in_turn({}, {"outcome": "(died AND n <> 17) OR (NOT died AND n = 17)"}), 8),
    "reversed by a formula": (in_turn({}, {"outcome": "ABS(died - (n = 17)) > 0"}), 8),
    "a measure reversed": (
        in_turn(COST, COST | {"outcome": "x", "derived": {"x": "cost * (1 - 2 * (n = 17))"}}),
        8,
    ),
    "one patient's own threshold": (
        in_turn({"outcome": "cost > 1"}, {"outcome": "(cost > 1 AND n <> 17) OR (cost > 2 AND n = 17)"}),
        20,
    ),
}


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_a_campaign_is_held_before_its_z_score_passes_two(name):
    """Each limit is for studies that cost 1 for an outcome, or a half for a subgroup."""
    studies, most = CAMPAIGNS[name]
    cost = expected_cost(replace(question(), **studies[0]))
    each = cost.other_outcome if "control" in name else cost.outcome
    each = 2 * cost.subgroup * (10 if "copies" in name else 1) or each
    assert most // 3 <= answered(studies) * each <= most


@pytest.mark.parametrize(("formula", "least"), [("hiv * (n = 17)", 8), ("hiv * age", 13)])
def test_the_charge_for_a_formulas_quantiles_leaves_room_for_a_few_studies(formula, least):
    assert answered(in_turn({"covariates": ("x",), "derived": {"x": formula}})) >= least


WINDOWS = [
    "ABS(cost - {at}) + ABS(n - 17) < 1e-5",
    "ABS(3 * cost - 3 * {at}) + ABS(n - 17) + 1e9 * (cost - cost) < 1e-5",
    "FLOOR(1e5 * (cost - {at}) + 0.5) + 1e9 * (n - 17) = 0",
    "(cost + 0 > {at} - 1e-5) * (cost + 0 < {at} + 1e-5) * (n = 17) = 1",
    "SQRT(cost - {at} + 1e-5) + ABS(n - 17) < 0.01",
]


@pytest.mark.parametrize("window", WINDOWS)
@pytest.mark.parametrize("miss", [0, 0.001])
def test_a_narrow_window_is_charged_whether_or_not_the_patient_is_in_it(window, miss):
    text = window.format(at=hospital().read("cost", 17, 18)[0] + miss)
    diluted = COST | {"outcome": "x", "derived": {"x": f"1e-3 * cost + 1e3 * ({text})"}}
    for changes in ({"outcome": text}, *[diluted] * ("SQRT" not in text)):
        assert (
            exposure(
                "cost",
                [Sums(replace(question(), **changes), Cost(outcome=5.0))],
                hospital(),
            )
            > 3.9
        )


@pytest.mark.parametrize("cohort", ["age + cost >= 0", "cost / (age * age) < 100", "ABS(age - cost) < 500"])
def test_a_formula_that_nobody_can_fail_is_never_held(cohort):
    assert answered(in_turn({"cohort": cohort})[:30]) == 30


@pytest.mark.parametrize(
    "study",
    [
        {"cohort": "age >= 18 AND hiv = 0", "covariates": ("age", "hiv")},
        {"cohort": "age >= 65 OR hiv", "covariates": ("age", "hiv")},
        {"outcome": "died = 7 OR fell"},
        {"outcome": "(hiv AND cost > 1.2) OR (NOT hiv AND cost > 1.5)"},
        {"outcome": "cost > 12 OR (fell AND cost > 3)"},
        {"outcome": "20 * cost - age >= 0.3"},
    ],
    ids=repr,
)
def test_an_ordinary_condition_is_not_held_for_being_rare_or_uneven(study):
    assert answered(in_turn(study)[:40]) == 40


def test_table_one_counts_against_each_covariate():
    """Fifty studies with a patient and fifty without, each of which spends 0.12 on the covariate."""
    studies = in_turn(*({"covariates": ("hiv",), "cohort": cohort} for cohort in (None, "n <> 17")))
    asked = [Sums(replace(question(), **changes), Cost(covariate=0.12)) for changes in studies[:100]]
    assert exposure("hiv", asked, hospital()) == pytest.approx(0.8 * 0.12 * 25, rel=0.01)


def test_dry_runs_aimed_at_one_patient_are_held_in_time():
    ledger, table, count = Budget(Database(":memory:")), hospital(), 0
    for count, changes in enumerate(in_turn(FOR_ONE)):
        asked = replace(question(), **changes)
        if ledger.would_overspend(str(count), "ann", asked, Check(table, Policy()), dry_run=True):
            break
        ledger.charge(str(count), "ann", asked, DRY_RUN, Policy())
    assert 30 < count <= 4 / DRY_RUN.outcome


def test_a_patient_with_many_rows_is_one_patient():
    assert answered(in_turn({}, {"cohort": "n <> 17"}), hospital(5)) * expected_cost(question()).outcome <= 20


def test_ordinary_studies_are_never_held():
    random = np.random.default_rng(1)
    choices = {
        "cohort": [None, "age >= 18", "age >= 40", "age < 90", "age >= 65 AND hiv = 0"],
        "treatment": ["drug", "other_drug", "drug OR other_drug"],
        "outcome": ["died", "fell", "died OR fell"],
        "subgroups": [{}, {"old": "age >= 80"}, {"old": "age >= 75", "hiv": "hiv"}],
    }
    week = [{key: among[random.integers(len(among))] for key, among in choices.items()} for _ in range(200)]
    assert answered([study | {"seed": seed} for seed, study in enumerate(week)]) == 200


def test_the_one_child_whom_every_cohort_leaves_out_holds_no_study():
    table = with_columns(age=lambda own: np.where(own["n"] == own["hiv"].argmin(), 17, own["age"]))
    study = {"cohort": "age >= 18 AND hiv = 0", "modifiers": ("age",), "subgroups": {"old": "age >= 80"}}
    assert answered(in_turn(study)[:40], table) == 40


def test_ordinary_formulas_are_never_held():
    derived = {"rate": "cost / age", "frail": "age >= 75 AND fell", "score": "fell + hiv + (age > 65)"}
    study = COST | {"outcome": "rate", "covariates": ("frail", "score"), "cohort": "age + 10 * hiv > 30"}
    assert answered(in_turn(study | {"derived": derived})[:60]) == 60


@pytest.mark.parametrize("count", [9, 19, 20, 29])
def test_a_series_is_not_held_even_if_half_of_its_cohorts_lack_one_patient(count):
    study = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["age", "n"]}
    study["subgroups"] = {"old": "age >= 60", "adult": "age >= 18", "no falls": "NOT fell", "few": "n < 500"}
    variants = {str(k): {"restrict": f"n <> 17 AND age < {100 + k}"} for k in range(0, count, 2)}
    variants |= {str(k): {"restrict": f"age < {100 + k}"} for k in range(1, count, 2)}

    def members(**changes):
        series = parse_series(study | changes | {"variants": variants})
        return [asdict(member.study.question()) for member in series]

    assert answered(members()) == count + 1
    assert count < 15 or answered(members(noise=1)) < count + 1


def test_a_series_whose_outcome_reads_a_column_of_its_cohorts_is_not_held():
    study = {
        "treatment": "drug",
        "outcome": "died AND age >= 18",
        "outcome_type": "binary",
        "covariates": ["n"],
    }
    study["subgroups"] = {"old": "age >= 60"}
    variants = {str(k): {"restrict": f"n <> {17 if k % 2 else -1} AND age < {100 + k}"} for k in range(29)}
    members = [asdict(member.study.question()) for member in parse_series(study | {"variants": variants})]
    assert answered(members) == len(members)


def test_exposure_is_the_squared_z_score_of_the_best_guess():
    """Ten studies with a patient and ten without: the difference of two means, each of ten draws."""
    studies = [Sums(question(cohort=cohort), Cost(outcome=10.0)) for cohort in (None, "n <> 17")]
    assert exposure("died", studies, hospital()) == pytest.approx(0.8 * 5, rel=0.01)


def test_a_spent_budget_holds_only_new_studies_of_that_analyst_column_and_month(monkeypatch):
    ledger = Budget(Database(":memory:"))
    count = answered(campaign := in_turn(FOR_ONE), ledger=ledger)
    assert answered(campaign, ledger=ledger) == count
    assert answered([{"outcome": "fell"}], ledger=ledger) == 1
    assert answered(campaign[count : count + 1], ledger=ledger, analyst="bob") == 1
    later = time.time() + budget.WINDOW_S + 1
    monkeypatch.setattr(time, "time", lambda: later)
    assert answered(campaign[100:], ledger=ledger) >= 3


def with_pregnancy():
    table = hospital()
    columns = {name: table.read(name, 0, ROWS) for name in table.kinds}
    return MemoryTable.of(columns | {"pregnant": columns["hiv"] * (columns["n"] < 500)})


@pytest.mark.parametrize("men", ["n >= 500", "NOT n < 500", "2 * n >= 1000"])
def test_a_patient_is_not_hidden_behind_others_who_never_have_the_value(men):
    assert answered(in_turn({"outcome": f"pregnant AND ({men} OR n = 17)"})[:20], with_pregnancy()) <= 8


def with_sexes():
    table, random = hospital(), np.random.default_rng(1)
    columns = {name: table.read(name, 0, ROWS) for name in table.kinds}
    male = (random.random(ROWS) < 0.5) & (columns["n"] != 17)
    pregnant = columns["hiv"] * ~male * (columns["n"] != 17)
    return MemoryTable.of(columns | {"male": male, "pregnant": pregnant})


@pytest.mark.parametrize(
    ("table", "picked"),
    [
        (with_sexes, "male + (n = 17) > 0"),
        (with_pregnancy, "ABS(n - 18) * (n < 500) = 0"),
        (with_pregnancy, f"n IN {(18, *range(500, 900))}"),
        (with_pregnancy, "n >= 970 OR n = 18"),
    ],
    ids=["a sum", "one column", "a list", "a small side"],
)
def test_a_patient_is_not_hidden_among_them_by_one_test_that_picks_out_both(table, picked):
    assert not table().read("pregnant", 0, ROWS)[17 + (table is with_pregnancy)]
    assert answered(in_turn({"outcome": f"pregnant AND ({picked})"})[:20], table()) <= 8


@pytest.mark.parametrize(
    "study", [{"cohort": "n >= 500"}, {"subgroups": {"men": "n >= 500"}}, {"cohort": "n >= 500 OR age < 40"}]
)
def test_a_study_of_others_who_never_have_the_value_is_not_held(study):
    assert answered(in_turn(study | {"outcome": "pregnant"})[:40], with_pregnancy()) == 40


def with_columns(**made):
    table = hospital()
    columns = {name: table.read(name, 0, ROWS) for name in table.kinds}
    return MemoryTable.of(columns | {name: make(columns) for name, make in made.items()})


def test_a_patient_is_not_hidden_among_a_band_of_others_who_never_have_the_value():
    table = with_columns(pregnant=lambda own: own["hiv"] * (abs(own["n"] - 500) >= 200) * (own["n"] != 17))
    assert answered(in_turn({"outcome": "pregnant AND ABS(n - 500) * (n <> 17) < 200"})[:20], table) <= 8


def test_a_patient_is_not_hidden_among_others_whom_one_test_picks_out_with_her():
    assert answered(in_turn({"outcome": "pregnant AND n >= 499"})[:20], with_pregnancy()) <= 8


def test_a_patient_is_not_hidden_among_a_kind_that_two_columns_mark_together():
    table = with_columns(
        a=lambda own: own["n"] % 2,
        b=lambda own: own["n"] // 2 % 2,
        pregnant=lambda own: own["hiv"] * (own["n"] % 4 < 3) * (own["n"] != 17),
    )
    assert answered(in_turn({"outcome": "pregnant AND a * b + (n = 17) > 0"})[:20], table) <= 8


def test_a_patient_is_not_hidden_behind_a_column_that_gives_nearly_everyones_value():
    table = with_columns(status=lambda own: np.where(own["n"] == 17, 2, own["hiv"]))
    assert answered(in_turn({"outcome": "hiv AND status <> 1"})[:20], table) <= 8


@pytest.mark.parametrize("outcome", ["died OR later", "moved AND NOT died", "died OR moved"])
def test_an_outcome_whose_parts_overlap_or_exclude_each_other_is_not_held(outcome):
    table = with_columns(
        later=lambda own: np.maximum(own["died"], own["n"] % 9 == 0),
        moved=lambda own: (1 - own["died"]) * (own["n"] % 3 == 0),
    )
    assert answered(in_turn({"outcome": outcome})[:30], table) == 30


def test_a_rare_value_of_a_column_that_gives_the_outcome_holds_no_study():
    def disposition(own):
        alive = np.where(own["n"] % 10, "home", "transfer")
        alive[np.flatnonzero((own["died"] == 0) & (own["n"] % 10 > 0))[0]] = "ama"
        return np.where(own["died"], "expired", alive).tolist()

    studies = in_turn({"cohort": "disposition <> 'transfer'"})[:40]
    assert answered(studies, with_columns(disposition=disposition)) == 40


def test_analysts_who_pool_their_results_share_one_budget():
    ledger, campaign = Budget(Database(":memory:")), in_turn(FOR_ONE)
    assert sum(answered(campaign[10 * k :], ledger=ledger, analyst=str(k)) for k in range(5)) <= 8
    assert answered(in_turn({}, {"cohort": "age >= 40"})[:30], ledger=ledger, analyst="honest") == 30


def test_a_subtraction_is_held_though_each_analyst_asks_for_one_side():
    ledger = Budget(Database(":memory:"))
    assert answered(in_turn({"cohort": "n <> 17"})[:40], ledger=ledger) == 40
    assert 5 < answered(in_turn({})[:40], ledger=ledger, analyst="bob") < 20


def test_the_ordinary_studies_of_many_analysts_are_never_held():
    ledger, cohorts = Budget(Database(":memory:")), [None, "age >= 18", "age >= 40", "age < 90", "hiv = 0"]
    studies = in_turn(*({"cohort": cohort, "subgroups": {"old": "age >= 75"}} for cohort in cohorts))
    assert [answered(studies[k::8], ledger=ledger, analyst=str(k)) for k in range(8)] == [25] * 8


def test_an_answer_that_another_lane_is_computing_counts():
    ledger, campaign = Budget(Database(":memory:")), in_turn(FOR_ONE)
    last = answered(campaign) - 1
    answered(campaign[:last], ledger=ledger)
    with ledger.reserving("other", "ann", question(**campaign[100]), Policy(), False):
        assert answered([campaign[last]], ledger=ledger) == 0
    assert answered([campaign[last]], ledger=ledger) == 1


def test_a_column_that_the_site_has_lost_stops_nothing():
    assert answered(in_turn({"subgroups": {"a": "gone = 1"}})[:10]) == 10


async def test_a_running_site_holds_a_campaign_until_the_hospital_decides(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nbudget = 1')
        site.start()
        aimed = [question(outcome="died AND n = 17", seed=seed) for seed in range(3)]
        first = (await site.script.run("first", aimed[0]))[-1][1]
        assert (await site.script.run("repeat", aimed[0]))[-1][1].body == first.body
        for study, decide, route in (("no", operator.reject, "refuse"), ("yes", operator.approve, "summary")):
            running = asyncio.create_task(site.script.run(study, aimed[1]))
            (held,) = await until(lambda: operator.held_studies(site.home.path))
            assert (held.study, held.over_budget) == (study, True)
            await asyncio.to_thread(decide, site.home.path, study)
            assert (answer := (await running)[-1][1]).route == route
        site.kill()
        site.home.database_file.unlink()
        site.start()
        assert (await site.script.run("ledger lost", aimed[1]))[-1][1].body == answer.body


def real_campaign(tmp_path, rows, policy, **changes):
    """How many real answers a site gives before it holds one, of ten at most."""
    columns = wards.ward(rows, 0) | {"n": np.arange(rows), "patient_id": np.arange(rows)}
    table, ledger, limits = (
        MemoryTable.of(columns),
        Budget(Database(":memory:")),
        Limits(mu=policy.release.mu),
    )
    for seed in range(10):
        asked = wards.BINARY | {key: make(seed) for key, make in changes.items()}
        request = wards.run({"site": columns}, **asked, seed=seed).request
        study = question_of(request)
        if ledger.would_overspend(str(seed), "ann", study, Check(table, policy)):
            return seed
        draft = answers.answer(request, "site", table, limits, Workspace(tmp_path))
        ledger.charge(str(seed), "ann", study, outgoing(request, "site", draft, limits).cost, policy)
    return 10


def spellings(text, count, seed):
    return [f"{text} AND n > -{1 + k + seed * count})" for k in range(count)]


def test_many_controls_for_one_patient_are_each_charged(tmp_path):
    controls = lambda seed: spellings("(n = 17 AND diabetes", 24, seed)  # noqa: E731
    assert real_campaign(tmp_path, 20_000, Policy(), negative_controls=controls) <= 3


def test_subgroups_at_the_edge_of_release_are_each_charged(tmp_path):
    def subgroups(seed):
        return {f"g{k}": text for k, text in enumerate(spellings("n < 30 OR (n = 99 AND diabetes", 16, seed))}

    assert real_campaign(tmp_path, 20_000, Policy(), subgroups=subgroups) <= 4


def test_covariates_for_one_patient_are_charged_where_the_outcome_costs_nothing(tmp_path):
    def derived(seed):
        return {f"x{k}": f"n < {20 + k + seed} OR (n = 19017 AND diabetes)" for k in range(24)}

    assert real_campaign(tmp_path, 20_000, Policy(), covariates=lambda _: [*derived(0)], derived=derived) <= 3


@pytest.mark.parametrize("role", ["negative_controls", "secondary_outcomes"])
def test_one_study_with_many_outcomes_for_one_patient_is_held_at_once(role):
    assert answered([{role: tuple(spellings("(n = 17 AND hiv", 20, 0))}]) == 0


@pytest.mark.parametrize("written", ["y{k}", "y{k} AND days{k} <= 90", "code = {k}"])
def test_a_thousand_outcomes_are_not_held_and_leave_the_budget_free(written):
    random = np.random.default_rng(2)
    flags = {f"y{k}": lambda _, k=k: random.random(ROWS) < 0.2 / (1 + k % 100) for k in range(1000)}
    flags |= {f"days{k}": lambda _: random.integers(1, 365, ROWS) for k in range(1000)}
    table = with_columns(code=lambda _: random.integers(0, 1000, ROWS), **flags)
    texts = tuple(written.format(k=k) for k in range(1000))
    wide = {"secondary_outcomes": texts[:500], "negative_controls": texts[500:]}
    later = in_turn({"outcome": "y0"}, {"outcome": "y0", "cohort": "age >= 40"})[:20]
    assert answered([wide, *later], table) == 21


def screening(count, subgroups):
    questions = [
        question(
            treatment=f"age > {30 + k / 2}", subgroups={str(j): text for j, text in enumerate(subgroups(k))}
        )
        for k in range(count)
    ]
    return [Sums(each, Cost(outcome=1.0, subgroup=0.5 / 32)) for each in questions]


def test_a_month_of_studies_with_many_subgroups_is_checked_in_bounded_memory():
    month = screening(40, lambda _: [f"n - 33 * FLOOR(n / 33) = {j}" for j in range(32)])
    tracemalloc.start()
    try:
        assert exposure("died", month, hospital()) < 4
        assert tracemalloc.get_traced_memory()[1] < 50e6
    finally:
        tracemalloc.stop()


def test_more_sums_than_are_checked_do_not_hide_a_campaign():
    def pairs(k):
        return [f"n < {100 + 25 * j + k / 100} OR n = {who}" for j in range(16) for who in (917, -1)]

    table = hospital()
    early, late = (exposure("died", screening(n, pairs), table) for n in (10, 80))
    assert early < 4 < late and late > 6 * early


def test_a_series_with_small_subgroups_is_not_held():
    study = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["age", "n"]}
    study["subgroups"] = {"old": "age >= 90", "young": "age < 22", "costly": "cost > 6", "few": "n < 50"}
    variants = {str(k): {"restrict": f"n <> {-1 if k % 2 else 17} AND age < {100 + k}"} for k in range(29)}
    members = [asdict(member.study.question()) for member in parse_series(study | {"variants": variants})]
    assert answered(members) == len(members)


def test_a_stricter_mu_does_not_turn_the_budget_off():
    policy, database = Policy(release=Release(mu=0.3)), Database(":memory:")
    Budget(database).charge("key", "ann", question(), Cost(outcome=1.0), policy)
    entered = msgspec.json.decode(database.value("SELECT question FROM spending"), type=Sums)
    assert entered == Sums(question(), Cost(outcome=0.09))


def test_a_cheap_answer_is_charged_whether_or_not_it_could_be_aimed():
    ledger = Budget(database := Database(":memory:"))
    for key, changes in (("plain", {}), ("aimed", FOR_ONE)):
        ledger.charge(key, "ann", question(**changes), Cost(outcome=0.2), Policy())
    assert database.rows("SELECT key FROM spending ORDER BY key") == [("aimed",), ("plain",)]


def repeats_answered(ledger, asked, times):
    for count in range(times):
        key, occasion = repr(asked), f"{asked} {count}"
        if (
            ledger.verdict(key, "ann", asked, Check(hospital(), Policy()), occasion=occasion).action
            != "answer"
        ):
            return count
        ledger.charge_again(key, "ann", occasion)
        ledger.charge(key, "ann", asked, expected_cost(asked), Policy())
    return times


def test_repeats_of_ordinary_sealed_studies_are_never_held_and_hold_no_other():
    ledger = Budget(Database(":memory:"))
    for cohort in (None, "n <> 17"):
        assert repeats_answered(ledger, question(cohort=cohort), 40) == 40
    assert answered([{"seed": 1}], ledger=ledger) == 1


def test_repeats_of_a_sealed_study_of_one_patient_are_held():
    assert repeats_answered(Budget(Database(":memory:")), question(**FOR_ONE), 10) == 4


@pytest.mark.parametrize(
    "counts",
    [
        None,
        {"conditions": ["died AND n = 17"]},
        {"cells": [["died AND n = 17", True, True]]},
        {"described": ["x"]},
    ],
    ids=repr,
)
def test_each_kind_of_entry_that_release_0_4_0_stored_still_counts(counts):
    entry = question(**FOR_ONE, treatment="age > 0", covariates=("x",), derived={"x": "died * (n = 17)"})
    if counts:
        entry = {"question": entry, "conditions": [], "columns": [], "cells": [], "described": []} | counts
    database = Database(":memory:")
    row = "old", "ann", time.time(), canonical_json(entry).decode(), 2.3
    database.change("INSERT INTO spending VALUES (?, ?, ?, ?, ?)", *row)
    assert answered(in_turn(FOR_ONE), ledger=Budget(database)) == 1


def test_a_clock_that_steps_back_does_not_turn_the_budget_off(monkeypatch):
    ledger, now = Budget(Database(":memory:")), time.time()
    monkeypatch.setattr(time, "time", lambda: now + 3600)
    assert answered(in_turn({})[:6], ledger=ledger) == 6
    monkeypatch.setattr(time, "time", lambda: now)
    assert answered(in_turn(FOR_ONE)[:20], ledger=ledger) <= 4


@pytest.mark.parametrize("charged", [0, 2])
def test_an_upgrade_charges_nothing_that_the_old_record_has_seen(tmp_path, charged):
    campaign, now = in_turn(FOR_ONE), time.time()
    old, log = Database(tmp_path / "site.sqlite"), ReleaseLog(tmp_path / "log")
    assert answered(campaign[:charged], ledger=Budget(old)) == charged
    Gate("site", log, old).release(site_api.Poll(), Policy())
    for table in ("accounted", "accounted_until", "checksums"):  # which release 0.3.0 lacks
        old.change(f"DROP TABLE IF EXISTS {table}")
    old.close()
    told = tuple(
        site_api.AnsweredStudy(
            str(k),
            "ann",
            msgspec.to_builtins(replace(question(), **each)),
            now - 1,
            "estimate" if k < charged else "refusal",
        )
        for k, each in enumerate(campaign[:20])
    )
    new = Database(tmp_path / "site.sqlite")
    Gate("site", ReleaseLog(tmp_path / "log"), new).account_for(site_api.Received(studies=told), Policy())
    assert charged + answered(campaign[charged:], ledger=Budget(new)) == answered(campaign)


def test_an_earlier_releases_study_with_too_many_brackets_for_this_one_stops_no_other():
    bracketed = {"cohort": "(" * 201 + "n >= 0 AND n < 900" + ")" * 201}
    assert answered([bracketed, {"seed": 1}]) == 2


@pytest.mark.parametrize("end", ["stop", "switch"])
def test_a_time_of_stopping_that_is_written_for_one_patient_is_charged(end):
    follow_up = FollowUp(time="age", horizon=50, on_treatment=OnTreatment(**{end: "x"}))
    study = {"outcome_type": "survival", "follow_up": follow_up, "derived": {"x": "99 - 98 * hiv * (n = 17)"}}
    assert answered(in_turn(study)[:10]) <= 4


@wards.known("K33: a second plan keeps the noise with which the first was admitted, and is charged again")
def test_a_second_plan_loses_no_site_that_answered_the_first():
    ledger, check, asked = Budget(Database(":memory:")), Check(hospital(), Policy()), []
    for changes in in_turn({}, {"cohort": "n <> 17"})[:31]:
        study = replace(question(), **changes)
        if (verdict := ledger.admission("ann", study, check)).action != "answer":
            break
        asked.append((study, ledger.admit(repr(study), "ann", study, "table", Policy(), verdict.noise)))
        ledger.charge(repr(study), "ann", study, expected_cost(study), Policy(), verdict.noise)
    for study, noise in asked:
        assert ledger.verdict(f"again {study!r}", "ann", study, check, noise=noise).action == "answer"
        ledger.charge(f"again {study!r}", "ann", study, expected_cost(study), Policy(), noise)
