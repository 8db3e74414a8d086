"""What a site of OMOP tables says of them when it registers: its people, and its common concepts."""

import hmac
from contextlib import suppress
from itertools import groupby, pairwise
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from fedeffect.data.omop.sources import key_of
from fedeffect.data.omop.store import Store
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.decisions import always_enough, are_enough, noise_room, raised
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.messages.cohort.concept_counts import (
    LONGEST_NAME,
    NAMED_BYTES,
    UNNAMED_BYTES,
    ConceptCount,
    ConceptCounts,
    Tier,
)
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.omop.cohorts import Cohorts, allowance
from fedeffect.site.tasks.workspaces import RELEASE
from fedeffect.support import checked
from fedeffect.wire import api, site_api

if TYPE_CHECKING:
    from fedeffect.data.omop.survey import Inventory, Survey

_HEADER_BYTES = 128  # room for all of the counts' fields but the concepts


class Offer:
    """Made once for each store and policy."""

    def __init__(self, cohorts: Cohorts) -> None:
        self._cohorts = cohorts
        self._made: dict[str, site_api.Registration] = {}

    def registration(
        self, source: Source, store: Store, policy: Policy, site_secret: bytes
    ) -> site_api.Registration:
        key = key_of(source, store.version, policy.omop_access(), policy.release)
        if key not in self._made:
            self._made = {key: self._make(source, store, policy, site_secret)}
        return self._made[key]

    def survey(self, source: Source, store: Store, policy: Policy) -> "Survey":
        """It outlives a restart."""
        from fedeffect.data.omop import opening, survey  # a site of a flat table never loads DuckDB

        access, kept = policy.omop_access(), self._cohorts.folder / "survey"
        key = key_of(RELEASE, source, store.version, access)
        with suppress(checked.Damaged, msgspec.DecodeError):
            made_for, found = msgspec.json.decode(checked.read(kept).data, type=tuple[str, survey.Survey])
            if made_for == key:
                return found
        with (
            self._cohorts.reading(store) as scratch,
            opening.opened(store, allowance(policy.resources), scratch / "spill") as (engine, tables),
        ):
            store.check(access)
            found = survey.survey(engine, tables, access)
        with suppress(OSError):  # it only saves time
            checked.write(kept, [msgspec.json.encode([key, found])])
        return found

    def _make(
        self, source: Source, store: Store, policy: Policy, site_secret: bytes
    ) -> site_api.Registration:
        inventory, unenforceable = self.survey(source, store, policy)
        if unenforceable:
            raise PolicyError(min(unenforceable.values()))
        version = sha256(canonical_json(inventory))
        return site_api.Registration(
            rows=inventory.sample.people,
            columns=(),
            concepts=concept_counts(inventory, policy.release.limits(version, site_secret)),
            protocol=api.PROTOCOL,
            table=hmac.digest(site_secret, f"table {version}".encode(), "sha256")[:16].hex(),
            extract_date=(source.extract_date or store.index.written).isoformat(),
            guesses=store.guesses(policy.omop_access()),
        )


def concept_counts(inventory: "Inventory", limits: Limits) -> ConceptCounts:
    """Those that enough patients have, as far as the room goes: drugs' ingredients, then the commonest."""
    exact = np.array([each.patients for each in inventory.concepts], np.int64)
    noisy = raised(exact, limits, "concepts", names=(each.id for each in inventory.concepts)).tolist()
    common = np.flatnonzero(are_enough(exact, limits, "concepts")).tolist()
    common.sort(key=lambda at: (not inventory.concepts[at].is_ingredient, -noisy[at]))
    listed, left, room = list[ConceptCount](), list[ConceptCount](), NAMED_BYTES - _HEADER_BYTES
    for at in common:
        concept = inventory.concepts[at]
        entry = ConceptCount(
            concept.id, concept.name[:LONGEST_NAME], concept.domain[:LONGEST_NAME], noisy[at]
        )
        room -= len(msgspec.json.encode(entry)) + 1
        (listed if room >= 0 else left).append(entry)
    unnamed, unlisted = _in_tiers(left)
    sample = inventory.sample
    return ConceptCounts(
        concepts=tuple(listed),
        sampled=sample.sampled if sample.sampled < sample.people else None,
        raised_by=noise_room(limits) // 2,
        unlisted=max(unlisted, always_enough(limits)) if inventory.is_whole else None,
        unnamed=unnamed,
    )


def _in_tiers(concepts: list[ConceptCount]) -> tuple[tuple[Tier, ...], int]:
    """The commonest, as far as the room goes, and the most patients of any other. Tiers are a fifth apart."""
    tiers, room = list[Tier](), UNNAMED_BYTES
    ordered = sorted(concepts, key=lambda each: -each.patients)
    for _, grouped in groupby(ordered, lambda each: (each.patients**4).bit_length()):
        alike = [*grouped]
        ids = sorted(each.id for each in alike)
        tier = Tier(alike[0].patients, tuple(after - before for before, after in pairwise([0, *ids])))
        if (room := room - len(msgspec.json.encode(tier)) - 1) < 0:
            return tuple(tiers), tier.most_patients
        tiers.append(tier)
    return tuple(tiers), 0
