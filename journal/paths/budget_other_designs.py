"""Three ways for a small hospital to pass a week, which lost: see journal/budget-for-small-hospitals.md.

    python -m journal.paths.budget_other_designs FOLDER PEOPLE

Each runs on the product's own accounting. None is wired into a site.
"""

import sys
from collections import Counter
from itertools import combinations
from math import erf, sqrt
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.privacy.small_hospitals import PAIRS, arrivals_of_week, omop_question
from fedeffect.disclosure import cost as costs
from fedeffect.disclosure.cost import DRY_RUN
from fedeffect.local.inprocess import run_study
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.sealed import score_layout
from fedeffect.site.access import budget
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.influence import Influence
from fedeffect.site.access.more_noise import USUAL, MoreNoise
from fedeffect.site.access.policy import Policy
from fedeffect.site.access.verdict import Entry
from fedeffect.site.database import Database
from fedeffect.study.roles import condition_of

ALWAYS_APPLIED = 2  # of the cohort's first terms: one drug on day 0, and prior observation


def verdict(ledger, analyst, question, table, cost, noises):
    entry = Entry("new", str(analyst), budget._expected(question, Policy(), cost == DRY_RUN))
    return ledger._verdict(entry, Check(table, Policy()), noises=noises)


def sitting_out(week):
    """With no repair at all."""
    ledger, found = Budget(Database(":memory:")), Counter()
    for key, (analyst, question, table, cost) in enumerate(week):
        action = verdict(ledger, analyst, question, table, cost, [USUAL]).action
        found[action] += 1
        if action == "answer":
            ledger.charge(str(key), str(analyst), question, cost, Policy())
    return dict(found)


def moving(week):
    """Where the product would ask for more noise, the site waives rules that remove only a handful.

    One analyst's limit is judged on the sets that were summed, so no lone reader gets further than before.
    """
    ledger, found = Budget(Database(":memory:")), Counter()
    for key, (analyst, question, table, cost) in enumerate(week):
        choices = [*waivers(question, table.column("age").table)]
        asked = [(ledger, analyst, each, table, cost) for each, _ in choices]
        spared = (
            at
            for at, each in enumerate(asked)
            if verdict(*each, [USUAL, MoreNoise(16, 16)]) == ("answer", USUAL)
        )
        allowed = (
            at for at in reversed(range(len(asked))) if verdict(*asked[at], [USUAL]).action == "answer"
        )
        if (at := next(spared, None)) is None and (at := next(allowed, None)) is None:
            found["sit out"] += 1
            continue
        found["waived" if at else "exact"] += 1
        found["patients moved"] += choices[at][1]
        ledger.charge(str(key), str(analyst), choices[at][0], cost, Policy())
    return dict(found)


def waivers(question, cohort):
    """The question as asked, and then without each choice of such rules, with the patients put back."""
    terms, rows = question.cohort.split(" AND "), Influence(cohort, {}, "", 0, cohort.rows)

    def size(without):
        kept = [rows.holds(condition_of(question, each)) for each in terms if each not in without]
        return int(np.all(kept, axis=0).sum())

    most = min(10, max(2, size(()) // 10))
    slight = [each for each in terms[ALWAYS_APPLIED:] if 0 < size([each]) - size(()) <= most]
    for waived in (each for count in range(len(slight) + 1) for each in combinations(slight, count)):
        kept = " AND ".join(each for each in terms if each not in waived)
        yield replace(question, cohort=kept), size(waived) - size(())


def with_a_crowd(week):
    """At its best: the key-holders always find a crowd, so only the open part costs anything."""
    question, table = omop_question(PAIRS[0], "heart_failure"), week[0].table
    cohort = table._cohort_of(question)
    run = run_study(question, dict.fromkeys("abc", cohort))
    plan = PooledScore.read(run.request).own_plan(run.summaries["a"])
    open_part = costs._of_traits(cohort.rows)
    if plan:
        open_part += costs._Reading(plan, score_layout(plan), 1.0).cost()
    sealed = costs._HISTORIES, budget.expected_cost
    costs._HISTORIES, budget.expected_cost = costs.Cost(), lambda _: open_part
    try:
        return sitting_out([each._replace(cost=open_part) for each in week if each.cost != DRY_RUN])
    finally:
        costs._HISTORIES, budget.expected_cost = sealed


def reader_of_a_crowd(studies=200, cost=0.9 * 0.8):
    """He asks with and without her, of every hospital and of all but hers. Each total has a crowd."""
    return (1 + erf(sqrt(cost * studies / 16) / 2 / sqrt(2))) / 2


if __name__ == "__main__":
    people = int(sys.argv[2])
    arrivals = [*arrivals_of_week(people, 1, Path(sys.argv[1], f"week-{people}"))]
    for design in (sitting_out, moving, with_a_crowd):
        print(design.__name__, design(arrivals), flush=True)
    print(f"a reader who subtracts the other hospitals is right in {reader_of_a_crowd():.0%}")
