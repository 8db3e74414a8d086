"""A site's budget and its standby's agree."""

import time

import msgspec

from fedeffect.disclosure.cost import Cost, charged
from fedeffect.site.access import spending
from fedeffect.site.access.budget import Budget
from fedeffect.site.access.more_noise import MoreNoise
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.study.model import Study
from fedeffect.wire import site_api
from tests.site.access.test_budget import answered
from tests.site.harness import question

COST = {"outcome": 0.1, "member": 0.1}


def estimate(study, asked):
    definition = msgspec.to_builtins(asked)
    return site_api.AnsweredStudy(
        study=study, analyst="ann", definition=definition, submitted=time.time(), answer="estimate", cost=COST
    )


def test_a_machine_that_has_taken_over_holds_no_study_that_the_other_would_have_answered():
    """Each study costs a tenth of the most, as at a site of 30,000 rows."""
    main, standby = Budget(Database(":memory:")), Budget(Database(":memory:"))
    for seed in range(24):
        asked = question(seed=seed, cohort="n <> 17" if seed % 2 else "n >= 0")
        main.charge(str(seed), "ann", asked, Cost(**COST), Policy())
        standby.recover([estimate(str(seed), asked)], Policy())
    following = [{"cohort": "n <> 17", "seed": 24}]
    assert answered(following, ledger=standby) == answered(following, ledger=main)


def test_a_standby_charges_a_study_at_the_noise_that_it_had():
    told_question = msgspec.convert(msgspec.to_builtins(question()), Study).question()
    main, standby, noise = Database(":memory:"), Database(":memory:"), MoreNoise(2, 8)
    Budget(main).charge("key", "ann", question(), Cost(**COST), Policy(), noise)
    Budget(standby).recover(
        [msgspec.structs.replace(estimate("one", question()), more_noise=noise)], Policy()
    )
    assert Budget(standby).noise_of(told_question, "any table") == noise
    lost, kept = (spending.read(each.value("SELECT question FROM spending"), 0) for each in (standby, main))
    assert lost.cost == kept.cost == noise.lowers(charged(question(), Cost(**COST)))
