"""The scenarios of studies again, with sealed rounds, and with coordinators that lose their keys."""

import asyncio

from fedeffect.disclosure.sealing.totals import totals
from fedeffect.exact.message import Message
from tests.coordinator.sealed_toy import (
    LAYOUT,
    Draws,
    Keys,
    SealedCompute,
    SealingSite,
    is_near,
    sealed_summary_of,
)
from tests.coordinator.toy import Analyst, install
from tests.simulation import study_scenario
from tests.simulation.study_scenario import ROWS, Promises, UnreliableSite


class UnreliableSealingSite(UnreliableSite, SealingSite):
    pass


class SealedPromises(Promises):
    site = UnreliableSealingSite
    keeps_keys = True
    summary_of = staticmethod(sealed_summary_of)
    compute = SealedCompute

    def statistics(self):
        world, keys, draws = self.world, Keys(self.world), Draws(self.world)
        self.loss = loss = world.random.choice([0, 0.3, 0.9])

        def key_pair(name):
            if name in keys and world.random.random() < loss:
                del keys[name]
                world.tally["lost key"] += 1
            return keys[name]

        return {"compute": lambda ledger: self.compute(ledger, draws), "key_pair": key_pair}

    def one_summary_a_site(self, estimate, stored, stage):
        super().one_summary_a_site(estimate, stored, stage)
        check = self.world.check
        check(stage.opening == estimate["opening"], "2: one round", "the stage keeps another opening")
        opening = self.content(stage.opening, "an opening")
        if b"{}" in (opening, *stored.values()):
            return
        summaries = {site: Message.decode(content) for site, content in stored.items()}
        found = totals(LAYOUT, summaries, Message.decode(opening))
        for total, shown in zip(found, estimate["totals"], strict=True):
            check(total.sums["rows"].tolist() == shown[1], "2: one round", "the opening gives other totals")
            check(is_near(shown, ROWS), "2: one round", f"{shown} is not the sum of its sites")
            self.world.tally["totals read with more noise"] += shown[2] > 1
        is_complete = not stage.missed_planning and not estimate["bystanders"]
        if is_complete and self.keeps_keys and not self.loss:
            usual = [(sites, variance) for sites, _, variance in estimate["totals"]] == [(sorted(ROWS), 1)]
            check(usual, "one digest", f"a study with every site has {estimate['totals']}")
            self.world.tally["complete later versions read"] += stage.version > 1


class ChangingSealedPromises(SealedPromises):
    keeps_keys = False
    """They leave with the coordinators."""


class NoPlanSuits(SealedCompute):
    async def misfits(self, round, summaries, opening, estimate, missed):
        return ["arms"]


class RevisedPromises(SealedPromises):
    """Every site that answers a plan which it missed has the study planned again."""

    compute = NoPlanSuits

    def one_summary_a_site(self, estimate, stored, stage):
        super().one_summary_a_site(estimate, stored, stage)
        unplanned = stored.keys() & stage.missed_planning
        self.world.check(not unplanned, "2: one round", f"{unplanned} were scored by a plan for others")
        self.world.tally["later versions read from a new plan"] += (
            stage.version > 1 and stage.planned_after > 0
        )


async def revised_studies(world):
    await study_scenario.studies(world, RevisedPromises)


async def sealed_studies(world):
    await study_scenario.studies(world, SealedPromises)


async def changing_sealed_studies(world):
    await study_scenario.changing_studies(world, ChangingSealedPromises)


async def reopened_batches(world):
    """One site leaves before each late one answers, so those that stay are opened again and again."""
    draws, analyst = Draws(world), Analyst(world, "ann")
    install(world, compute=lambda ledger: SealedCompute(ledger, draws), key_pair=Keys(world).__getitem__)
    world.boot_all()
    await world.all_serving(5)
    sites = [SealingSite(world, f"s{number}", 1000) for number in range(9)]
    leaving, late = sites[:3], sites[-3:]
    for site in sites:
        await site.register()
        if site not in late:
            site.start()
    await asyncio.sleep(1)
    study = await analyst.submit("key", coverage={"min_patient_share": 0.5, "wait_s": 0})
    await analyst.until(study)
    for version, (gone, come) in enumerate(zip(leaving, late, strict=True), 2):
        await analyst.call(lambda c, gone=gone: c.sites.decisions.remove(gone.name), 5)
        come.start()
        await analyst.until(study, lambda status, version=version: status.versions == version)
