"""Where a site's budget and its standby's still differ."""

import time

import msgspec
import pytest

from fedeffect.disclosure.protect import Protected
from fedeffect.exact.message import Message
from fedeffect.planning.fit_cohort import first_step
from fedeffect.site import operator
from fedeffect.site.access.budget import Budget
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.wire import site_api
from tests.site.access.test_budget import answered
from tests.site.harness import Hospital, question, until

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")


def estimate(study, asked):
    definition = msgspec.to_builtins(asked)
    return site_api.AnsweredStudy(
        study=study, analyst="ann", definition=definition, submitted=time.time(), answer="estimate"
    )


def test_a_standby_holds_no_study_that_the_other_machine_would_answer():
    """Each study costs a tenth of the most, as at a site of 30,000 rows."""
    main, standby = Budget(Database(":memory:")), Budget(Database(":memory:"))
    for seed in range(24):
        asked = question(seed=seed, cohort="n <> 17" if seed % 2 else "n >= 0")
        main.charge(str(seed), "ann", asked, Protected(Message(), 0.1, 0.1), Policy())
        standby.recover([estimate(str(seed), asked)], Policy())
    following = [{"cohort": "n <> 17", "seed": 24}]
    assert answered(following, ledger=standby) == answered(following, ledger=main)


async def test_a_standbys_estimate_is_charged_while_its_study_is_still_pending(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nbudget = 0.5')
        site.start()
        await site.script.ask("first", first_step(aimed := question(outcome="died AND n = 17")))
        site.script.received = site_api.Received(studies=(estimate("first", aimed),))
        site.script.post("second", first_step(question(outcome="died AND n = 17", seed=1)))
        await until(lambda: operator.held_studies(site.home.path) or not site.script.tasks)
        assert operator.held_studies(site.home.path)
