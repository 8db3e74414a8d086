"""What readers and operators can ask about the network itself."""

import asyncio
import logging
from importlib.metadata import version
from typing import Literal

from msgspec.structs import replace

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.services import concepts
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.coordinator.waiting import now
from fedeffect.exact.message import sha256
from fedeffect.identity.pki import Credential, Identity
from fedeffect.identity.revocations import (
    GENERATION_MARK,
    generation_mark,
    serial_number,
    with_issuer,
)
from fedeffect.ledger import Unavailable, View
from fedeffect.wire import api, network_api

log = logging.getLogger(__name__)

CERTIFICATES = "certificate/"
"""`certificate/SITE/SERIAL[/GENERATION/ISSUER[/OVERDUE/EXPIRES]]` says that the site has used it.
Its value is how many others the site had used before, or is empty if 0.5.0 or an earlier release wrote it."""

TROUBLES: dict[api.Trouble | None, str] = {
    "table": "It cannot read its table. `fedeffect site check` at the hospital says why.",
    "not_refreshed": "Its source is new or has changed. It takes no new study until the hospital runs "
    "`fedeffect site refresh`.",
    "disk_full": "Its disk is full.",
    "disk": "It cannot use its disk. Its own log says why.",
    "machine": "Its machine keeps failing a task, as when it is out of threads. Its own log says where.",
    "policy": "Its policy file has a mistake. `fedeffect site check` on each of its machines says where.",
    "unconfirmed": "A restore may have lost one of its decisions. If this lasts, the hospital must run "
    "`fedeffect site rejoin`.",
}


class NetworkService:
    def __init__(self, components: Components) -> None:
        self._components, self._ledger_cache = components, components.ledger_cache
        self._release = version("fedeffect")
        self._noted: set[Credential] = set()

    async def columns(self) -> network_api.Catalogue:
        await self._ledger_cache.sync()
        return self._ledger_cache.roster.columns.catalogue

    async def concepts(self, words: str) -> network_api.Concepts:
        await self._ledger_cache.sync()
        return await asyncio.to_thread(concepts.search, self._ledger_cache.roster.members(), words)

    async def sites(self) -> network_api.Sites:
        dates = self._certificate_dates(await self._ledger_cache.sync())
        today, delayed = self._components.calendar(), self._components.forecaster.loads.delayed(now())

        def described(site: str) -> network_api.SiteHealth:
            health = self._site_health(site, delayed.get(site, []))
            if health.state == "withdrawn" or site not in dates:
                return health
            if not dates[site]:
                return replace(health, state="revoked")
            _, *latest = max(dates[site])
            if not latest or today < latest[0]:
                return health
            if latest[1] < today < max(each[-1] for each in dates[site]) and health.state != "offline":
                return health  # another of its machines has one that lasts longer
            return replace(health, state="expired" if latest[1] < today else health.state, expires=latest[1])

        return network_api.Sites(sites=tuple(map(described, sorted(self._ledger_cache.roster.sites))))

    def ping(self) -> None:
        """Raises unless this coordinator is ready and hears a majority, so that its callers move on."""
        components = self._components
        if not components.gossip.ready:
            raise Unavailable(components.ledger.status().waiting_for or "this coordinator is starting")
        if not components.ledger.mesh.has_prompt_majority(components.presence.beat_s / 2):
            raise Unavailable("the other coordinators have fallen silent")

    async def health(self) -> network_api.Health:
        health = await self.coordinators()
        if health.coordinator in health.sick:
            raise Unavailable(f"{health.coordinator} is not healthy: {health.sick[health.coordinator]}")
        return health

    async def coordinators(self) -> network_api.Health:
        await self._ledger_cache.sync()
        gossip, mesh = self._components.gossip, self._components.ledger.mesh
        return network_api.Health(
            coordinator=gossip.name,
            release=self._release,
            replicas=len(gossip.others) + 1,
            reachable=tuple(sorted(gossip.alive())),
            sites_online=self.sites_online(),
            pending_studies=len(self._ledger_cache.pending),
            sick=gossip.health_monitor.sick(),
            joining=tuple(name for name in mesh.wanted if name not in mesh.voters),
            leaving=tuple(name for name in mesh.voters if name not in mesh.wanted),
            warnings=tuple(gossip.health_monitor.warnings()),
            era=self._components.ledger.era,
        )

    async def revoke(self, revocation: network_api.Revocation, by: str, issuer: str = "") -> None:
        if not (revocation.serials or revocation.members):
            raise Denied(400, "The revocation names no certificate.")
        if odd := [text for text in revocation.serials if serial_number(text) is None]:
            raise Denied(400, f"The serial number {odd[0]!r} is not in hexadecimal.")
        if odd := [text for text in revocation.members if not GENERATION_MARK.fullmatch(text)]:
            raise Denied(400, f"The member {odd[0]!r} is not ROLE/NAME/GENERATION, such as analyst/ann/0.")
        revocation = replace(revocation, members=tuple(with_issuer(m, issuer) for m in revocation.members))
        value = records.encode(revocation)
        await self._components.ledger.create(records.REVOKED + sha256(value), value)
        log.warning("revoked", extra={"serials": revocation.serials + revocation.members, "by": by})

    async def revoked(self) -> network_api.Revoked:
        await self._ledger_cache.sync()
        everything = network_api.Revocation.of(self._ledger_cache.roster.revoked)
        return network_api.Revoked(serials=everything.serials, members=everything.members)

    async def note_certificate(self, held: Credential) -> None:
        if held in self._noted:
            return
        key = f"{CERTIFICATES}{held.identity.name}/{held.serial}/{held.generation}/{held.issuer}"
        key += f"/{held.overdue_at:.0f}/{held.expires:.0f}"
        if self._ledger_cache.view.get(key) is None:
            prefix, ledger = f"{CERTIFICATES}{held.identity.name}/", self._components.ledger
            await ledger.create(key, b"%d" % (await ledger.view_of(prefix)).count(prefix))
        self._noted.add(held)

    def _certificate_dates(self, view: View) -> dict[str, list[list[int]]]:
        """The value, then OVERDUE and EXPIRES if noted, for each certificate that is not revoked."""
        dates: dict[str, list[list[int]]] = {}
        for key in view.keys(CERTIFICATES):
            _, site, serial, *rest = key.split("/")
            marks = [serial]
            if rest:
                marks.append(generation_mark(Identity("site", site), int(rest[0]), rest[1]))
            dates.setdefault(site, [])
            if self._ledger_cache.roster.revoked.isdisjoint(marks):
                dates[site].append([int(view.get(key) or 0), *map(int, rest[2:])])
        return dates

    def sites_online(self) -> int:
        return sum(self._state(site) == "online" for site in self._ledger_cache.roster.sites)

    def _state(self, site: str) -> Literal["online", "stuck", "offline", "withdrawn"]:
        if site in self._ledger_cache.roster.withdrawn - self._ledger_cache.roster.may_be_back:
            return "withdrawn"
        if not self._components.presence.is_online(site, now()):
            return "offline"
        return "stuck" if self._components.presence.workload(site).trouble else "online"

    def _site_health(self, site: str, delayed: list[str]) -> network_api.SiteHealth:
        presence, member = self._components.presence, self._ledger_cache.roster.sites[site]
        workload, silent_s = presence.workload(site), presence.silent_s(site, now())
        loads = self._components.forecaster.loads
        return network_api.SiteHealth(
            site=site,
            state=(state := self._state(site)),
            rows=member.rows,
            extract_date=member.extract_date,
            silent_s=None if silent_s is None else round(silent_s, 1),
            computing=len(workload.computing) + len(workload.sending),
            queued=workload.queued + len(workload.stuck),
            held=len(workload.held),
            protocol=workload.protocol,
            reason=TROUBLES[workload.trouble] if state == "stuck" else None,
            pace=loads.pace(site),
            backlog=max(loads.backlogs[site], len(delayed)),
            delaying=len(delayed),
            delays=tuple(delayed[: api.MAX_DELAYS]),
            history=loads.history(site),
        )
