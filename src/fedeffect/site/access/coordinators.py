"""The coordinators that a hospital seals its sums to. A majority of them, acting together, could read those.

The first list is accepted if all of it is certified by the network's authority, and it is the list in the
site's grant. A coordinator may then renew its key. Any other change waits for the hospital, and the site
protects its own sums meanwhile, if it has the patients for that. Each acceptance is in the hospital's log, so
a standby keeps to it.
"""

from collections.abc import Collection

import msgspec

from fedeffect.identity import pki
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import read_certificate
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from fedeffect.wire import routes
from fedeffect.wire.committee import Committee, EnvelopeKey
from fedeffect.wire.dial import Dialler

LEAST_COORDINATORS = 3
"""With fewer, one coordinator could read a site's sums, or else could stop every study by failing."""


class Seating(msgspec.Struct, frozen=True):
    seats: dict[str, int]
    """Each coordinator's seat, by its name."""

    @classmethod
    def of(cls, committee: Committee) -> "Seating":
        return cls({name: seat for seat, name in sorted(committee.names.items())})


class Coordinators:
    def __init__(self, home: SiteHome) -> None:
        self._home = home
        self._decisions = DecisionStore(home)

    def accepted(self) -> Seating | None:
        """The latest, if machines that were out of touch have accepted different ones."""
        standing = self._seatings()
        return standing[-1] if standing else None

    async def fetch(self) -> Committee:
        async with Dialler(self._home) as dialler:
            return await dialler.call(routes.COMMITTEE)

    def accept(self, committee: Committee, names: Collection[str]) -> None:
        """`names` are those that the hospital means to accept."""
        if fault := self._fault(committee):
            raise HomeError(f"These coordinators cannot be accepted: {fault}.")
        seating = Seating.of(committee)
        if seating.seats.keys() != set(names):
            raise HomeError(f"The coordinators are {', '.join(seating.seats)}. None was accepted.")
        self._decisions.accept_seating(msgspec.json.encode(seating))

    def objection(self, committee: Committee) -> str | None:
        """Why the site may not seal to this committee, if it may not."""
        if self._home.settings().local_network:
            return None if committee.seats else "no coordinator has a key yet"
        if fault := self._fault(committee):
            return fault
        seating, standing = Seating.of(committee), self._seatings()
        if not self.has_decided() and seating.seats.keys() == self._home.granted_coordinators():
            self._decisions.accept_seating(msgspec.json.encode(seating))
        elif not standing or any(each != seating for each in standing):
            return "the coordinators have changed; see `fedeffect site coordinators`"
        return None

    def note_grant(self) -> None:
        """A hospital that joined too few to seal to accepts no list unasked, even on a later standby."""
        if (
            0 < len(self._home.granted_coordinators()) < LEAST_COORDINATORS
            and not self._home.settings().local_network
        ):
            self._decisions.accept_nobody()

    def has_decided(self) -> bool:
        return bool(self._decisions.read().log.standing("seating"))

    def expects_to_seal(self) -> bool:
        """False in a deployed network that has never had enough coordinators."""
        has_enough = len(self._home.network().coordinators) >= LEAST_COORDINATORS
        return has_enough or self._home.settings().local_network or self.accepted() is not None

    def _seatings(self) -> list[Seating]:
        return [msgspec.json.decode(content, type=Seating) for content in self._decisions.seatings()]

    def _fault(self, committee: Committee) -> str | None:
        if len(set(committee.names.values())) < max(LEAST_COORDINATORS, len(committee.seats)):
            return f"fewer than {LEAST_COORDINATORS} coordinators have keys"
        for key in committee.seats.values():
            if not self._is_certified(key):
                return f"the network's authority has not certified the key of {key.name}"
        return None

    def _is_certified(self, key: EnvelopeKey) -> bool:
        root = read_certificate(self._home.keys / "coordinators.pem")
        signer = pki.signer(key.signed, key.signature, key.certificate, root)
        if signer is None or (signer.identity.role, signer.identity.name) != ("coordinator", key.name):
            return False
        return self._home.network().is_current(signer)
