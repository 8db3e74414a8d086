"""What a site of OMOP tables says of them when it registers: its people, and its common concepts."""

import hmac
import math
import time
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from fedeffect.data.omop import sources
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.decisions import always_enough, are_enough, noise_room, raised
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.messages.cohort.concept_counts import LONGEST_NAME, ROOM_BYTES, ConceptCount, ConceptCounts
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.omop.cohorts import Cohorts, allowance
from fedeffect.site.tables.snapshots import QUERY_EVERY_S
from fedeffect.wire import api, site_api

if TYPE_CHECKING:
    from fedeffect.data.omop.survey import Inventory

_HEADER_BYTES = 128  # room for all of the counts' fields but the concepts


class Offer:
    """Files are read again when they change, and a database every `QUERY_EVERY_S`."""

    def __init__(self, cohorts: Cohorts) -> None:
        self._cohorts = cohorts
        self._made: dict[bytes, site_api.Registration] = {}
        self._made_at = -math.inf

    def registration(self, policy: Policy, site_secret: bytes) -> site_api.Registration:
        source = self._cohorts.source()
        is_due = bool(source.postgres) and time.monotonic() >= self._made_at + QUERY_EVERY_S
        state = None if source.postgres else sources.state(source)
        key = canonical_json([source, state, policy.omop_access(), policy.release])
        if is_due or key not in self._made:
            self._made = {key: self._make(source, policy, site_secret)}
            self._made_at = time.monotonic()
        return self._made[key]

    def _make(self, source: Source, policy: Policy, site_secret: bytes) -> site_api.Registration:
        access = policy.omop_access()
        allowed = allowance(policy.resources)
        self._cohorts.refreshes.check_finished(source, access, allowed)
        _, inventory, unenforceable = self._cohorts.refreshes.survey(source, access, allowed)
        if unenforceable:
            raise PolicyError(min(unenforceable.values()))
        version = sha256(canonical_json(inventory))
        return site_api.Registration(
            rows=inventory.sample.people,
            columns=(),
            concepts=concept_counts(inventory, policy.release.limits(version, site_secret)),
            protocol=api.PROTOCOL,
            table=hmac.digest(site_secret, f"table {version}".encode(), "sha256")[:16].hex(),
            extract_date=sources.extract_date(source).isoformat(),
        )


def concept_counts(inventory: "Inventory", limits: Limits) -> ConceptCounts:
    """Those that enough patients have, as far as the room goes: drugs' ingredients, then the commonest."""
    exact = np.array([each.patients for each in inventory.concepts], np.int64)
    noisy = raised(exact, limits, "concepts", names=(each.id for each in inventory.concepts)).tolist()
    common = np.flatnonzero(are_enough(exact, limits, "concepts")).tolist()
    common.sort(key=lambda at: (not inventory.concepts[at].is_ingredient, -noisy[at]))
    listed = []
    room = ROOM_BYTES - _HEADER_BYTES
    unlisted = always_enough(limits)
    for at in common:
        concept = inventory.concepts[at]
        entry = ConceptCount(
            concept.id, concept.name[:LONGEST_NAME], concept.domain[:LONGEST_NAME], noisy[at]
        )
        room -= len(msgspec.json.encode(entry)) + 1
        if room >= 0:
            listed.append(entry)
        else:
            unlisted = max(unlisted, entry.patients)
    sample = inventory.sample
    return ConceptCounts(
        concepts=tuple(listed),
        sampled=sample.sampled if sample.sampled < sample.people else None,
        raised_by=noise_room(limits) // 2,
        unlisted=unlisted if inventory.is_whole else None,
    )
