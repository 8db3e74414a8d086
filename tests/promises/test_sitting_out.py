"""A site that has spent its privacy budget sits out under faults, and every promise still holds."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from benchmarks.promises import budgets, estimates
from benchmarks.promises.fleet import Fleet
from benchmarks.promises.record import Seen
from fedeffect.site.access.policy import Approval, open_policy, write_policy
from fedeffect.site.home import SiteHome
from fedeffect.wire import routes
from fedeffect.wire.decisions import SITS_OUT
from fedeffect.wire.dial import Dialler
from tests.promises.scripted import recorded, until

SPENT_SOON = 0.05
"""A study with subgroups passes it at a small site, as some hundreds would the default."""


async def test_a_site_sits_out_through_a_crash_a_lost_record_and_a_lost_coordinator(tmp_path):
    async def prepare(nodes):
        policy = replace(open_policy(), approval=Approval(budget=SPENT_SOON))
        write_policy(SiteHome(nodes[-2].home).policy_file, policy)

    async def script(fleet, nodes):
        site, log = nodes[-2], nodes[-2].home.with_suffix(".log")

        async def until_it_sits_out_again():
            before = log.read_text().count('"event":"sat_out"')
            async with asyncio.timeout(180):
                while log.read_text().count('"event":"sat_out"') < before + 2:
                    await asyncio.sleep(0.2)

        await until_it_sits_out_again()
        site.kill()
        site.start()
        await until_it_sits_out_again()
        nodes[0].kill()
        site.kill()
        shutil.rmtree(site.home / "record")
        site.swap_disk(None)
        site.start()
        await until_it_sits_out_again()
        nodes[0].start()
        async with Dialler(fleet.home("operator")) as operator:
            await until(operator, routes.COORDINATORS, lambda health: len(health.reachable) == 3)

    record = await recorded(tmp_path, script, prepare=prepare)
    world = Fleet(tmp_path / "fleet").world
    out = [budgets.sitting_out(record, each.seen) for each in estimates.versions(record).values()]
    assert set().union(*out) == {world.sites[-2].name}

    record.budgets[world.sites[-2].name] = 1e6
    assert any(budgets.sits_out_only_for_cause(record, estimates.Counts.of_each_question(world)))


@pytest.mark.parametrize(
    ("state", "reason", "rule", "is_excused"),
    [
        ("failed", f"big: {SITS_OUT}", None, True),
        ("failed", f"small: {SITS_OUT}", {"required": ["small"]}, True),
        ("failed", f"small: {SITS_OUT}", {"min_site_share": 0.7}, True),
        ("failed", f"small: {SITS_OUT}", None, False),
        ("failed", f"small: {SITS_OUT}", {"required": ["big"], "min_site_share": 0.6}, False),
        ("failed", "big: It did not answer.", None, False),
        ("pending", f"big: {SITS_OUT}", None, False),
    ],
)
def test_a_failure_is_excused_only_if_its_rule_needs_a_site_that_sat_out(state, reason, rule, is_excused):
    rows = {"big": 7000, "mid": 2000, "small": 1000}
    world = SimpleNamespace(sites=[SimpleNamespace(name=name, rows=size) for name, size in rows.items()])
    record = SimpleNamespace(posed={"study": SimpleNamespace(coverage=rule)})
    seen = Seen(study="study", title="study", state=state, versions=0, closed=False, reason=reason)
    truth = estimates.Counts(rows, {}, world=world)
    assert budgets.is_short_by_sitting_out(record, seen, truth) == is_excused
