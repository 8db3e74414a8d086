"""Moves a coordinator on to its next certificate, renews other members', and warns of overdue ones."""

import asyncio
import logging
from contextlib import suppress

from cachetools import TTLCache

from fedeffect.console.wording import moment
from fedeffect.coordinator.cluster.eras import MARKS, rank_of
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.identity import pki
from fedeffect.identity.home import Home, read_key
from fedeffect.ledger import Unavailable
from fedeffect.ledger.timeline import FIRST_ERA
from fedeffect.wire.network_api import Renewed

log = logging.getLogger(__name__)

LOOK_S, REVIEWS_A_LIFETIME = 1.0, 400  # judgements: the log has each warning about once a day
BY_HAND = "run `fedeffect enrol renew` there, and sign and accept it"
CANNOT_RENEW = f"was enrolled before 0.5.0, so it renews no certificate: {BY_HAND}"


class Renewer:
    def __init__(self, home: Home, coordinator: Coordinator) -> None:
        self._home, self._components, self._network = home, coordinator.components, coordinator.network
        self._health = coordinator.gossip.health_monitor
        self.held = home.credential()
        self._noted: dict[str, tuple[str, float]] = {}
        """By serial number, the era and expiry that were last recorded."""

    async def renew(self, certificate: bytes) -> str:
        """For a caller whose standing has been checked."""
        if pki.credential(certificate).is_final:
            raise Denied(403, "This certificate was signed with --final, so it cannot be renewed.")
        if (renewals := self._home.renewals()) is None:
            raise Denied(409, f"Coordinator {self.held.identity.name} {CANNOT_RENEW}.")
        key = read_key(self._home.keys / "key.pem")
        if not pki.certifies(renewals.issuer, key):
            raise Unavailable(f"{self.held.identity.name} is changing its key; `enrol accept` must end there")
        renewed = pki.renewed(certificate, renewals.issuer, key, self._health.calendar())
        held = pki.credential(renewed)
        await self._record(held.serial, held)
        return renewed

    async def note(self, held: pki.Credential) -> None:
        """Records a caller's renewal again, since a restore may have lost it."""
        era = self._components.ledger.era
        is_renewal = held.expires > held.issued + held.lifetime_s
        if is_renewal and era != FIRST_ERA and self._noted.get(held.serial) != (era, held.expires):
            with suppress(Unavailable):
                await self._record(held.serial, held)
                self._noted[held.serial] = era, held.expires

    async def renewed(self) -> Renewed:
        view = await self._components.ledger.view_of(records.RENEWED, MARKS)
        entries = (key.split("/") for key in view.keys(records.RENEWED))
        restored_at = rank_of(self._components.ledger.era, view)
        return Renewed({serial: float(expires) for _, serial, expires in entries}, restored_at)

    async def _record_own(self) -> None:
        case = self._components.ledger.era, self.held.expires
        if self._noted.get(self.held.serial) != case:
            renewals = await asyncio.to_thread(self._home.renewals)
            if renewals and (first := pki.credential(renewals.own[0])) != self.held:
                await self._record(first.serial, self.held)
            self._noted[self.held.serial] = case

    async def _record(self, serial: str, held: pki.Credential) -> None:
        """The expiry is rounded down, so that a member who keeps asking adds about one record a day."""
        expires = held.expires - held.expires % (held.lifetime_s / REVIEWS_A_LIFETIME)
        await self._components.ledger.create(f"{records.RENEWED}{serial}/{int(expires):011d}", b"")

    async def run(self) -> None:
        logged: TTLCache[str, None] = TTLCache(1, pki.DAY_S)
        while True:
            has_majority = len(self._components.gossip.alive()) >= self._components.ledger.mesh.majority
            try:
                warning = await asyncio.to_thread(self._move_on, self._health.calendar(), has_majority)
            except (OSError, ValueError) as error:
                warning = (
                    f"cannot renew its certificate, which expires on {moment(self.held.expires)}: {error}"
                )
            if warning and warning not in logged:
                log.warning("certificate", extra={"cause": f"this coordinator {warning}"})
                logged[warning] = None
            self._health.warning = warning
            if has_majority:
                with suppress(Unavailable, OSError, ValueError):  # the warning tells of a fault in the home
                    await self._record_own()
            await asyncio.sleep(LOOK_S)

    async def review_sites(self) -> None:
        while True:
            await asyncio.sleep(max(self.held.lifetime_s / REVIEWS_A_LIFETIME, LOOK_S))
            with suppress(Unavailable):
                for site in (await self._network.sites()).sites:
                    if site.expires:
                        log.warning("certificate", extra={"site": site.site, "expires": moment(site.expires)})

    def _move_on(self, today: float, has_majority: bool) -> str | None:
        """Returns a warning, if one is due. While its certificate is valid, it does not go by one clock."""
        self.held = self._home.credential()
        if not self._home.renewals_file.exists():
            return f"{CANNOT_RENEW}. Its own expires on {moment(self.held.expires)}"
        keeps_until = self.held.renews_at if has_majority else self.held.expires
        if not self.held.issued <= today < keeps_until and (renewals := self._home.renewals()):
            begun = [each for each in renewals.own if pki.credential(each).issued <= today]
            due = begun[-1] if begun else renewals.own[0]
            if pki.credential(due) != self.held:
                self._home.renew(due)
                self.held = pki.credential(due)
                log.info("renewed", extra={"expires": moment(self.held.expires)})
        if today > self.held.overdue_at:
            return f"has no certificate for after {moment(self.held.expires)}: {BY_HAND}"
        return None
