"""The privacy budget charges fitting rounds, and cohorts of any size."""

import asyncio

import numpy as np
from msgspec.structs import replace

from fedeffect.coordinator.scheduling.stages import MAX_ROUNDS
from fedeffect.disclosure.cost import Cost
from fedeffect.exact.message import Message, canonical_json
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site import operator
from fedeffect.site.access import spending
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import Approval, Policy
from fedeffect.site.database import Database
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import FollowUp
from tests.site.access.test_budget import answered, hospital, in_turn
from tests.site.harness import SITE, Hospital, question, until


async def test_fitting_rounds_that_are_aimed_at_one_patient_are_held(tmp_path):
    """With their Score rounds, the second of these studies is held."""

    async def fit_without_scoring(site):
        for seed in range(4):
            step, pin, number = first_step(question(outcome="died AND n = 17", seed=seed)), None, 0
            while not step.final:
                sites = [each for each in (SITE, "twin") if step.asked is None or each in step.asked]
                summaries = {}
                if SITE in sites:
                    call = await site.script.ask(f"study{seed}", step, number, pin=pin)
                    pin, summaries = call.parts.get("pin"), dict.fromkeys(sites, Message.decode(call.body))
                step, number = next_step(step, summaries), number + 1

    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nbudget = 1')
        site.start()
        await until(lambda: site.script.registered)
        fitting = asyncio.create_task(fit_without_scoring(site))
        await until(lambda: fitting.done() or operator.held_studies(site.home.path))
        if not fitting.cancel():
            fitting.result()
        assert operator.held_studies(site.home.path)


def test_large_cohorts_with_and_without_one_patient_are_held():
    rows, random = 260_000, np.random.default_rng(0)
    columns = {"patient_id": np.arange(rows), "n": np.arange(rows), "age": random.integers(18, 95, rows)}
    table = MemoryTable.of(columns | {name: random.random(rows) < 0.3 for name in ("drug", "died")})
    ledger, policy = Budget(Database(":memory:")), Policy(approval=Approval(budget=1))

    def is_held(seed):
        asked = question(cohort="n <> 17" if seed % 2 else None, seed=seed)
        held = ledger.would_overspend(str(seed), "ann", asked, Check(table, policy))
        ledger.charge(str(seed), "ann", asked, Cost(outcome=0.4), policy)
        return held

    assert any(map(is_held, range(40)))


def test_a_questions_fitting_rounds_are_counted_until_its_estimate_is_charged():
    ledger, table, asked = Budget(database := Database(":memory:")), hospital(), question()

    def rounds_answered():
        for number in range(1000):
            if ledger.fitting_verdict("ann", asked, Check(table, Policy())).action == "ask":
                return number
            ledger.charge_fitting(str(number), "ann", asked, Policy())
        return 1000

    assert rounds_answered() == 2 * MAX_ROUNDS
    assert ledger.fitting_verdict("ann", asked, Check(table, Policy()), family=1).action == "answer"
    ledger.charge("estimate", "ann", asked, Cost(outcome=0.4), Policy())
    assert database.rows("SELECT key FROM spending") == [("estimate",)]
    assert rounds_answered() == 2 * MAX_ROUNDS


AIMED_DEATH = {
    "outcome_type": "survival",
    "follow_up": FollowUp(time="age", horizon=50, competing="hiv AND n = 17"),
}


def test_a_competing_event_that_is_written_for_one_patient_is_held():
    assert answered(in_turn(AIMED_DEATH)[:10]) == 3


def test_a_competing_event_in_an_entry_of_release_0_5_0_costs_what_the_outcome_did():
    entry = {"question": replace(question(), **AIMED_DEATH), "cost": {"outcome": 2.5}, "only_aimed": True}
    assert spending.read(canonical_json(entry).decode(), 2.5).columns["hiv"] == 2.5


async def test_counts_whose_first_criterion_reads_one_patient_are_held_though_nobody_meets_the_rest(tmp_path):
    async def count_again_and_again(site):
        for number in range(8):
            asked = question(
                cohort=f"(n < 27 OR (n = 50 AND died)) AND n > {100 + number} AND age > 200 AND lab > 999"
            )
            assert (await site.script.ask(f"count{number}", first_step(asked, dry_run=True))).refusal

    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nbudget = 1')
        site.start()
        await until(lambda: site.script.registered)
        counting = asyncio.create_task(count_again_and_again(site))
        await until(lambda: counting.done() or operator.held_studies(site.home.path))
        if not counting.cancel():
            counting.result()
        assert operator.held_studies(site.home.path)
