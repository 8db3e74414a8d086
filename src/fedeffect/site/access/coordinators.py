"""The coordinators that a hospital seals its sums to. A majority of them, acting together, could read those.

The first list is accepted if it has three or more, all certified by the network's authority and all in the
site's list of addresses. A coordinator may then renew its key. Any other change waits for the hospital, and
the site protects its own sums meanwhile.
"""

from pathlib import Path

import msgspec

from fedeffect.identity import pki
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import read_certificate, read_toml, write_toml
from fedeffect.site.home import SiteHome
from fedeffect.wire.committee import Committee, EnvelopeKey

LEAST_COORDINATORS = 3
"""With fewer, one coordinator could read a site's sums, or else could stop every study by failing."""


class Seating(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seats: dict[str, int]
    """Each coordinator's seat, by its name."""

    @classmethod
    def of(cls, committee: Committee) -> "Seating":
        return cls({name: seat for seat, name in sorted(committee.names.items())})


class Coordinators:
    def __init__(self, home: SiteHome) -> None:
        self._home = home
        self._accepted_file = home.path / "coordinators.toml"
        self._offered_file = home.record_folder / "coordinators-offered.toml"

    def accepted(self) -> Seating | None:
        return _read(self._accepted_file)

    def offered(self) -> Seating | None:
        """A sound list that the node has seen, and which waits for the hospital."""
        offered = _read(self._offered_file)
        return None if offered == self.accepted() else offered

    def accept_offered(self) -> None:
        offered = self.offered()
        if offered is None:
            raise HomeError("No new list of coordinators is waiting. The node notes one at its next study.")
        write_toml(self._accepted_file, offered)

    def objection(self, committee: Committee) -> str | None:
        """Why the site may not seal to this committee, if it may not."""
        if self._home.settings().local_network:
            return None if committee.seats else "no coordinator has a key yet"
        seating = Seating.of(committee)
        if len(seating.seats) < max(LEAST_COORDINATORS, len(committee.seats)):
            return f"fewer than {LEAST_COORDINATORS} coordinators have keys"
        for key in committee.seats.values():
            if not self._is_certified(key):
                return f"the network's authority has not certified the key of {key.name}"
        accepted = self.accepted()
        if accepted is None and seating.seats.keys() == self._home.network().by_name.keys():
            write_toml(self._accepted_file, seating)
        elif seating != accepted:
            if seating != _read(self._offered_file):
                write_toml(self._offered_file, seating)
            return "the coordinators have changed; see `fedeffect site coordinators`"
        self._offered_file.unlink(missing_ok=True)
        return None

    def _is_certified(self, key: EnvelopeKey) -> bool:
        root = read_certificate(self._home.keys / "coordinators.pem")
        signer = pki.signer(key.signed, key.signature, key.certificate, root)
        if signer is None or (signer.identity.role, signer.identity.name) != ("coordinator", key.name):
            return False
        return self._home.network().is_current(signer)


def _read(path: Path) -> Seating | None:
    return read_toml(path, Seating) if path.exists() else None
