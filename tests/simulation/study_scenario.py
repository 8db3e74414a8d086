"""Studies on the production coordinators and ledger, with toy statistics, and one checker a promise.

The fifth promise is about what leaves a site. It does not depend on faults, and the sites' tests cover it.
"""

import asyncio
import json
from contextlib import suppress
from copy import copy
from itertools import cycle

from msgspec import msgpack

from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state.records import stage_key
from fedeffect.exact.message import sha256
from fedeffect.identity.pki import Identity
from fedeffect.ledger import MissingFile
from fedeffect.wire import site_api
from tests.coordinator.toy import Analyst, Caller, ToySite, install, summary_of
from tests.simulation.loop import now
from tests.simulation.resize_scenario import Operator, restart
from tests.simulation.sync_scenario import SyncNemesis
from tests.simulation.world import Nemesis

ROWS = {"north": 5000, "south": 3000, "east": 800, "west": 200}
DECLINES = site_api.Refusal(status="declined", reason="Its policy declines.")
RULES = (
    None,
    {"min_site_share": 0.5, "min_patient_share": 0.5, "wait_s": 1},
    {"min_site_share": 0.75, "min_patient_share": 0.3, "wait_s": 2},
    {"min_site_share": 0.5, "min_patient_share": 0.1, "wait_s": 1, "required": ["east"]},
)


class UnreliableSite(ToySite):
    """It sends answers twice, and sends old ones again long after their round."""

    async def send(self, task, content, pin="pin"):
        if self.world.random.random() < 0.3:
            self.echoes.append(asyncio.create_task(self._echo(task, content)))
        return await super().send(task, content, pin)

    async def _echo(self, task, content):
        await asyncio.sleep(self.world.random.choice([0, 0.1, 2]))
        with suppress(Denied):
            twin = copy(self)
            Caller.__init__(twin, self.world, self.name)  # it calls the coordinators in another order
            twin._computed_s = 0.0
            await ToySite.send(twin, task, content)

    async def come_and_go(self):
        random = self.world.random
        while True:
            await asyncio.sleep(random.choice([0, 1, 2]) * random.random())
            self.stop() if random.random() < 0.6 else setattr(self, "took_s", random.choice([0.05, 3]))
            await asyncio.sleep(random.choice([1, 12]) * random.random())
            self.start()


class Promises:
    """Judges by what readers are shown and by what is on the disks, never by the coordinators' own rolls."""

    site = UnreliableSite
    summary_of = staticmethod(summary_of)

    def __init__(self, world, declining):
        self.world, self.declining = world, declining
        self.rules, self.shown, self.reached = {}, {}, {}
        self.last_with_west = {}
        self._as_show = cycle([True, False])

    def statistics(self):
        """What `install` is to give each coordinator."""
        return {}

    async def read(self, coordinator, study, version=None):
        """One request of a reader, as the web layer serves it. `show` syncs one study, and the rest all."""
        before = self.reached.get(study)
        try:
            if next(self._as_show):
                found = await coordinator.studies.wait(study, version, wait_s=0, after=0)
            else:
                found = await coordinator.studies.find(study, version)
        except Denied as denied:
            self.world.check(before is None, "4: latest", f"{study} version {version} is gone: {denied}")
            return None
        status = coordinator.studies.status(found)
        self.latest_or_pending(study, before, status, found.shown)
        if found.shown.result:
            with suppress(MissingFile):
                await coordinator.components.ledger.read_file(found.shown.result)
            self.durable(study, found)
        return status

    def latest_or_pending(self, study, before, status, stage):
        check, state = self.world.check, (status.versions, status.closed, status.state)
        check(
            before is None or state[:2] >= before[:2], "4: latest", f"{study} went from {before} to {state}"
        )
        check(not (before and before[1]) or state == before, "4: latest", f"{study} changed after closing")
        check((status.state == "published") == bool(stage.result), "4: latest", f"{study} is partial")
        self.reached[study] = max(state, self.reached.get(study, state))

    def content(self, digest, what, if_damaged=b"{}"):
        machines = self.world.machines.values()
        holders = sum(machine.damaged or machine.has_file(digest) for machine in machines)
        self.world.check(holders >= self.world.majority, "1: durable", f"{what} is on {holders} disks")
        return next((machine.files[digest] for machine in machines if machine.has_file(digest)), if_damaged)

    def durable(self, study, found):
        version, digest = found.shown.version, found.shown.result
        same = self.shown.setdefault((study, version), digest) == digest
        self.world.check(same, "1: durable", f"version {version} of {study} changed")
        key = stage_key(study, found.number)
        holders = sum(m.damaged or m.value(key) is not None for m in self.world.machines.values())
        self.world.check(holders >= self.world.majority, "1: durable", f"{key} is on {holders} disks")
        if estimate := json.loads(self.content(digest, "an estimate")):
            self.content(estimate["round"], "a Score request")
            packs = [msgpack.decode(self.content(each, "a pack", b"\x90")) for each in found.shown.packs]
            packed = {sha256(content): content for contents in packs for content in contents}
            stored = {
                site: packed.get(d) or self.content(d, "a summary")
                for site, d in estimate["summaries"].items()
            }
            self.one_summary_a_site(estimate, stored, found.shown)
            self.nobody_dropped(estimate, self.rules[study])
            is_allowed = "west" not in stored or version <= self.last_with_west.get(study, version)
            self.world.check(is_allowed, "3: marked", f"version {version} of {study} has a removed site")
            self.world.tally["estimates read"] += 1

    def one_summary_a_site(self, estimate, stored, stage):
        """The stored roll must name just the summaries that were combined, or an audit would differ."""
        for site, content in stored.items():
            expected = self.summary_of(site, estimate["round"], ROWS[site])
            self.world.check(content == expected, "2: one round", f"{site}'s summary answers another round")
        participants = json.loads(self.content(stage.participant_list, "a roll")).get("seats", {})
        rolled = {
            site: d
            for site, participant in participants.items()
            if (d := participant.get("answer", {}).get("summary"))
        }
        same = rolled == estimate["summaries"] and stage.round.request == estimate["round"]
        self.world.check(same, "2: one round", "the stored inputs would recompute to another estimate")

    def nobody_dropped(self, estimate, rule):
        included, marked = (
            set(estimate["summaries"]),
            {b["site"]: b["status"] for b in estimate["bystanders"]},
        )
        check = self.world.check
        check(sorted([*included, *marked]) == sorted(ROWS), "3: marked", f"lists {included} and {marked}")
        for site, status in marked.items():
            check(status == "absent" or site in self.declining, "3: marked", f"{site} is called {status}")
        if "absent" in marked.values():
            self.world.tally["estimates with an absence"] += 1
            allowed = rule is not None and (
                len(included) / len(ROWS) >= rule["min_site_share"]
                and sum(ROWS[site] for site in included) / sum(ROWS.values()) >= rule["min_patient_share"]
                and included.issuperset(rule.get("required", ()))
            )
            check(allowed, "3: marked", f"published with only {included} under {rule}")


async def follow(world, promises, name):
    """An analyst submits a study, perhaps twice, reads it from any coordinator, and may cancel it."""
    random, analyst = world.random, Analyst(world, name)
    await asyncio.sleep(random.uniform(0, 1.5))
    rule = random.choice(RULES)
    keys = {"coverage": rule} if rule else {}
    try:
        (study,) = {await analyst.submit("key", **keys) for _ in range(random.choice([1, 2]))}
    except Denied as denied:
        return world.check(False, "4: latest", f"a coordinator does not see what was just stored: {denied}")
    promises.rules[study], promises.reached[study] = rule, (0, False, "pending")
    cancel_at = now() + random.uniform(0, 6) if random.random() < 0.15 else None
    while True:
        random.shuffle(analyst.reaches)
        if cancel_at and now() > cancel_at:
            with suppress(Denied):
                await analyst.call(lambda c: c.studies.cancel(Identity("analyst", name), study))
                promises.reached[study] = (0, True, "cancelled")
            cancel_at = None
        version = random.choice([None, None, random.randint(0, promises.reached[study][0]) or None])
        await analyst.call(lambda c, version=version: promises.read(c, study, version))
        await asyncio.sleep(random.expovariate(1 / 0.25))


def prepare(world, kind):
    declining = ["west"] * (world.random.random() < 0.3)
    promises = kind(world, declining)
    notebooks = install(world, tidy_every_s=world.random.choice([1, 3, 120]), **promises.statistics())
    world.boot_hooks.insert(0, lambda run: run.machine.rolled_back and notebooks[run.name].entries.clear())
    return promises


async def start_sites(world, promises):
    """The sites, and the tasks that trouble some of them."""
    random, declining = world.random, promises.declining
    sites = [promises.site(world, s, n, 0.05, DECLINES if s in declining else None) for s, n in ROWS.items()]
    for site in sites:
        site.echoes = []
        await site.register()
        site.start()
    troubles = [
        asyncio.create_task(site.come_and_go()) for site in random.sample(sites, random.randint(1, 2))
    ]
    return sites, troubles


async def studies(world, kind=Promises):
    random, promises = world.random, prepare(world, kind)
    world.boot_all()
    await world.all_serving(5)
    sites, troubles = await start_sites(world, promises)
    analysts = [asyncio.create_task(follow(world, promises, name)) for name in ("ann", "bob")]
    await asyncio.sleep(random.choice([0, 1.5]))
    await Nemesis(world).run(random.choice([3, 6]))
    await asyncio.sleep(random.choice([0, 3]))
    await finish(world, promises, sites, troubles, analysts)


async def lost_after_profile(world):
    """A site answers the first round and no other, until the study has published without it."""
    promises, analyst = Promises(world, []), Analyst(world, "ann")
    install(world)
    world.boot_all()
    await world.all_serving(5)
    # They answer apart, so each summary is a file of its own, which a later round could read.
    sites = [ToySite(world, site, ROWS[site], 0.2 * turn) for turn, site in enumerate(ROWS, 1)]
    for site in sites:
        await site.register()
        site.start()
    await asyncio.sleep(1)
    study = await analyst.submit("key", coverage=RULES[1])
    promises.rules[study] = RULES[1]
    while not sites[-1].answered:
        await asyncio.sleep(0.001)
    sites[-1].stop()
    for version in (1, 2):
        await analyst.until(study, lambda status, version=version: status.versions == version)
        await analyst.call(lambda c: promises.read(c, study))
        sites[-1].start()


async def remove_a_site(world, promises):
    """No version that a reader has not been able to see by then may have it."""
    await asyncio.sleep(world.random.uniform(0, 12))
    promises.declining.append("west")
    operator, begun = Analyst(world, "operator"), list(promises.rules)
    await operator.call(lambda c: c.sites.decisions.remove("west"), 5)
    for study in begun:
        promises.last_with_west[study] = (await operator.status(study)).versions


async def changing_studies(world, kind=Promises):
    """The voters keep changing, syncs fail, and a site is removed."""
    random, promises, operator = world.random, prepare(world, kind), Operator(world)
    await operator.found()
    sites, troubles = await start_sites(world, promises)
    changing, analysts = asyncio.create_task(operator.change_minds()), []
    for turn in range(3):
        analysts.append(asyncio.create_task(follow(world, promises, f"analyst {turn}")))
        if turn == 2:
            while len(promises.rules) < len(analysts) and now() < 60:  # so that each lists every site
                await asyncio.sleep(0.05)
            removing = asyncio.create_task(remove_a_site(world, promises))
        await asyncio.sleep(random.uniform(0, 2))
        await SyncNemesis(world).run(4)
    changing.cancel()
    voters = await operator.settle()
    await asyncio.wait_for(removing, 60)
    await restart(world, voters)
    auditor = Analyst(world, "auditor")
    for study in promises.rules:
        for version in range((await auditor.status(study)).versions):
            await auditor.call(lambda c, study=study, version=version: promises.read(c, study, version + 1))
    promises.last_with_west.clear()
    await sites[-1].register()  # a study that it is absent from stays open to it
    await finish(world, promises, sites, troubles, analysts)


async def finish(world, promises, sites, troubles, analysts):
    for task in troubles:
        task.cancel()
    for site in sites:
        site.took_s = 0.05
        site.start()
    deadline = now() + 60
    while sum(closed for _, closed, _ in promises.reached.values()) < len(analysts):
        world.check(now() < deadline, "progress", f"studies are stuck at {promises.reached}")
        for analyst in filter(asyncio.Task.done, analysts):
            analyst.result()
        await asyncio.sleep(0.2)
    auditor = Analyst(world, "auditor")
    for study, version in list(promises.shown):
        await auditor.call(lambda c, study=study, version=version: promises.read(c, study, version))
    for versions, _, state in promises.reached.values():
        world.check(state != "failed", "progress", "a study failed although its rule could be met")
        world.tally.update([f"studies {state}", *["later versions"] * (versions - 1)])
