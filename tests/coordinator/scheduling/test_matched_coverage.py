"""Under matching or `trim`, the coverage rule still compares whole cohorts. All times here are virtual."""

from dataclasses import replace

import pytest

from fedeffect.messages.summaries import profile_weight
from fedeffect.wire.site_api import Refusal
from tests.coordinator.scheduling.test_changing_sites import statuses, waiting_in_score
from tests.coordinator.toy import ToyCompute
from tests.worlds.wards import BINARY, run, wards

LACKS = Refusal(status="not_estimable", reason="It lacks the outcome.", cohort_rows=3000)


class Matching(ToyCompute):
    """Score keeps a tenth of the rows."""

    async def next(self, round, summaries, opening):
        step = await super().next(round, summaries, opening)
        return replace(step, profile_weight=1.0 if step.final else None)

    async def inspect(self, round, site, summary):
        return await super().inspect(round, site, summary) // (10 if round.final else 1)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_small_site_that_cannot_contribute_does_not_fail_a_matched_study(simulated, is_late):
    @simulated
    async def _(net):
        sites = {"a": {"rows": 40_000}, "b": {"rows": 7000}, "d": {"rows": 3000, "refusal": LACKS}}
        await net.start(sites | {"c": {"rows": 20_000}}, compute=Matching)
        if is_late:
            net.sites["c"].stop()
            net.sites["a"].rows = net.sites["b"].rows = 4500
            net.sites["c"].rows = 11_000
            await net.sites["c"].register()
        study = await net.analyst.submit("k")
        if is_late:
            await waiting_in_score(net, study, "c")
            net.sites["c"].start()
        status = await net.analyst.until(study)
        assert status.state == "published", status.reason
        assert statuses(await net.analyst.result(study)) == {"d": "not_estimable"}


def test_a_large_one_still_does(simulated):
    @simulated
    async def _(net):
        await net.start({"a": {"rows": 9000}, "d": {"rows": 3000, "refusal": LACKS}}, compute=Matching)
        assert "hold 75% of patients" in (await net.analyst.until(await net.analyst.submit("k"))).reason


@pytest.mark.parametrize(
    ("keys", "weight"), [({}, None), ({"matching": {"ratio": 1}}, 1.0), ({"trim": [0.1, 0.9]}, 1.0)]
)
def test_a_score_request_says_whether_its_summaries_count_whole_cohorts(keys, weight):
    assert profile_weight(run(wards(800, 800), **BINARY, **keys).request) == weight
