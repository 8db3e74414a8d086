"""The coordinators that a hospital seals its sums to. A majority of them, acting together, could read those.

The first list is accepted if it has three or more, all certified by the network's authority and all in the
site's list of addresses. A coordinator may then renew its key. Any other change waits for the hospital, and
the site protects its own sums meanwhile.
"""

from collections.abc import Collection

import msgspec

from fedeffect.identity import pki
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import read_certificate, read_toml, write_toml
from fedeffect.site.home import SiteHome
from fedeffect.wire import routes
from fedeffect.wire.committee import Committee, EnvelopeKey
from fedeffect.wire.dial import Dialler

LEAST_COORDINATORS = 3
"""With fewer, one coordinator could read a site's sums, or else could stop every study by failing."""


class Seating(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    seats: dict[str, int]
    """Each coordinator's seat, by its name."""
    former: dict[str, int] = msgspec.field(default_factory=dict)
    """The seats of those who have left. They may have kept the seeds that they were dealt."""

    @classmethod
    def of(cls, committee: Committee) -> "Seating":
        return cls({name: seat for seat, name in sorted(committee.names.items())})


class Coordinators:
    def __init__(self, home: SiteHome) -> None:
        self._home = home
        self._file = home.path / "coordinators.toml"

    def accepted(self) -> Seating | None:
        return read_toml(self._file, Seating) if self._file.exists() else None

    async def fetch(self) -> Committee:
        async with Dialler(self._home) as dialler:
            return await dialler.call(routes.COMMITTEE)

    def accept(self, committee: Committee, names: Collection[str]) -> None:
        """`names` are those that the hospital means to accept."""
        if fault := self._fault(committee):
            raise HomeError(f"These coordinators cannot be accepted: {fault}.")
        seating, before = Seating.of(committee), self.accepted()
        if seating.seats.keys() != set(names):
            raise HomeError(f"The coordinators are {', '.join(seating.seats)}. None was accepted.")
        earlier = before.former | before.seats if before else {}
        for name, seat in earlier.items():
            if seating.seats.get(name, seat) != seat:
                raise HomeError(
                    f"{name} has changed its seat, and so could read the sums of an earlier study by asking "
                    f"it again. To accept that, first delete {self._file}."
                )
        former = {name: seat for name, seat in earlier.items() if name not in seating.seats}
        write_toml(self._file, Seating(seating.seats, former))

    def objection(self, committee: Committee) -> str | None:
        """Why the site may not seal to this committee, if it may not."""
        if self._home.settings().local_network:
            return None if committee.seats else "no coordinator has a key yet"
        if fault := self._fault(committee):
            return fault
        seating, accepted = Seating.of(committee), self.accepted()
        if accepted is None and seating.seats.keys() == self._home.network().by_name.keys():
            write_toml(self._file, seating)
        elif accepted is None or seating.seats != accepted.seats:
            return "the coordinators have changed; see `fedeffect site coordinators`"
        return None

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
