"""Toy statistics whose Fit and Score rounds are sealed, with the production cryptography."""

import asyncio
import dataclasses
import json
from collections import defaultdict
from functools import cache

import numpy as np

from fedeffect.coordinator.cluster.seats import KeyPair
from fedeffect.coordinator.compute import jobs
from fedeffect.coordinator.compute.interface import SealedSites
from fedeffect.disclosure.sealing.batches import repeats
from fedeffect.disclosure.sealing.envelopes import Scope, address, public_key
from fedeffect.disclosure.sealing.masks import seal
from fedeffect.disclosure.sealing.shares import give
from fedeffect.disclosure.sealing.totals import impossible_sites, totals, unpacked
from fedeffect.exact.message import Message, canonical_json
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sealed import Label
from fedeffect.messages.sums import LARGEST, Layout, Part
from fedeffect.study.model import StudyError
from fedeffect.wire.committee import EnvelopeKey, Parcel
from tests.coordinator.toy import ToyCompute, ToySite

LAYOUT = Layout((Part("rows", (4,), 2.0**-8, 1.0),))
LIMITS = Limits(secret="the table")
TOO_FEW = "Too few patients."
SEALED_STEPS = ("fit", "score")


@cache
def sealed_summary_of(site, request, rows):
    exact = LAYOUT.pack([rows / 2] * 2, {"rows": rows})
    arrays = seal(LAYOUT, exact, LIMITS, canonical_json([site, request]))
    return Message({"site": site, "request": request, "rows": rows}, arrays).encode()


class Keys(dict):
    """Each machine's key pair. Deleting one loses it, and the machine makes another when it next starts."""

    def __init__(self, world):
        self._random = world.random

    def __missing__(self, name):
        private = self._random.randbytes(32)
        self[name] = KeyPair(private, EnvelopeKey(name, public_key(private)))
        return self[name]


class Draws:
    """Sees every share that any coordinator gives, and checks what they could tell together."""

    def __init__(self, world):
        self._world, self._shares, self.repeats = world, {}, defaultdict(dict)

    def note(self, wanted, fixed, shares):
        check, known = self._world.check, self.repeats[wanted.scope]
        for at, batch in enumerate(wanted.batches):
            if wanted.probes:
                counts = [given[at] for _, given in shares.given if not wanted.count_shares]
                is_blind = len(batch.sites) == 1 and not any(b"".join(counts))
                check(is_blind, "blind probes", f"a probe opened counts of {batch.sites}")
            else:
                known.setdefault(batch, repeats(fixed)[batch])
            for hand, given in shares.given:
                first = self._shares.setdefault(
                    (wanted.scope, batch, wanted.probes, hand, len(given[at])), given[at]
                )
                check(first == given[at], "one draw", f"{batch.sites} was given two shares of {hand}")
            for site in batch.sites:
                told = sum(0.5**repeat for each, repeat in known.items() if site in each.sites)
                check(told < 2, "one draw", f"{site} has been opened in {known}")

    def note_probes(self, summaries, probes):
        """A probe has no place in the ledger, so its noise alone must hide the site's sums."""
        for probe in unpacked(probes):
            shown = (summaries[probe.sites[0]].arrays["sealed"] - probe.share).astype(float)
            is_blind = np.median(np.abs(shown)) > LARGEST / 10_000
            self._world.check(is_blind, "blind probes", f"a probe of {probe.sites} shows {shown}")


class SealedCompute(ToyCompute):
    """Each site whose name begins with "odd" is a group of its own."""

    def __init__(self, ledger, draws):
        super().__init__(ledger)
        self._draws = draws

    @staticmethod
    def parsed(content):
        return json.loads(content) if content.startswith(b"{") else Message.decode(content).meta

    async def _messages(self, summaries):
        return {site: Message.decode(await self._content(d)) for site, d in summaries.items()}

    async def _totals(self, summaries, opening):
        opened = Message.decode(await self._ledger.read_file(opening)) if opening else None
        found = jobs.judged(totals, LAYOUT, await self._messages(summaries), opened)
        return [
            (each.sites, each.sums["rows"].tolist(), each.variances["rows"][0].item())
            for each in found
            if each.sums
        ]

    async def sealed_sites(self, round, summaries):
        await asyncio.sleep(self.took_s / 5)
        labels = {
            site: Label.of(LAYOUT, site, each) for site, each in (await self._messages(summaries)).items()
        }
        groups = {site: site.startswith("odd") and site for site in summaries}
        return [SealedSites(labels, groups, LAYOUT.words, LAYOUT)]

    async def shares(self, wanted, fixed, addressee):
        await asyncio.sleep(self.took_s / 5)
        shares = give(LAYOUT, fixed, wanted, addressee)
        self._draws.note(wanted, fixed, shares)
        return shares

    async def impossible_sites(self, round, summaries, probes):
        opened = Message.decode(await self._ledger.read_file(probes))
        self._draws.note_probes(sent := await self._messages(summaries), opened)
        return impossible_sites(LAYOUT, sent, opened)

    async def next(self, round, summaries, opening):
        plan = await super().next(round, summaries, opening)
        request = plan.request
        if round.sealed:
            request = canonical_json([request.decode(), await self._totals(summaries, opening)])
        return dataclasses.replace(plan, request=request, sealed=plan.step in SEALED_STEPS)

    async def combine(self, round, summaries, non_contributors, opening):
        estimate = json.loads(await super().combine(round, summaries, non_contributors, opening))
        found, sealed = await self._totals(summaries, opening), await self._messages(summaries)
        if not found and len(sealed) == len(summaries):
            raise StudyError(TOO_FEW)
        for site in sorted(sealed.keys() - {site for sites, _, _ in found for site in sites}):
            estimate.setdefault("sites", []).append(
                {"site": site, "status": "not_estimable", "reason": TOO_FEW}
            )
        return canonical_json(estimate | {"opening": opening, "totals": found})

    async def summary_bytes(self, round, site):
        return 2000


class SealingSite(ToySite):
    secret = LIMITS.secret
    """With another, its envelopes hold the wrong seeds."""

    def summary(self, task):
        if task.step not in SEALED_STEPS:
            return super().summary(task)
        return sealed_summary_of(self.name, task.request, self.rows)

    async def parcel(self, task, content):
        if task.step not in SEALED_STEPS:
            return None
        committee = await self.call(lambda c: c.components.seats.latest())
        summary = Message.decode(content)
        scope = Scope(task.study, task.request, committee.era, 0 if task.final else task.round)
        label = Label.of(LAYOUT, self.name, summary)
        return Parcel(committee.digest, address(scope, label, self.secret, committee.keys))


def is_near(total, rows):
    sites, sums, variance = total
    return np.abs(np.array(sums) - sum(rows[site] for site in sites)).max() < 6 * variance**0.5
