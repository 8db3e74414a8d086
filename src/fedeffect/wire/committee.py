"""The coordinators that sites seal their sums to, and the envelopes that go with a sealed summary."""

import base64
from hashlib import sha256
from typing import Annotated

import msgspec
from msgspec import Meta

from fedeffect.wire.api import Name, Wire

KEY_BYTES = 32


class EnvelopeKey(Wire, frozen=True):
    """A coordinator's X25519 public key, signed with the key of its certificate, which is in DER."""

    name: Name
    key: Annotated[bytes, Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]
    certificate: bytes = b""
    signature: bytes = b""
    earlier: bytes = b""
    """The key that this one replaced. No site seals to it, but its envelopes can still be opened."""

    @property
    def signed(self) -> bytes:
        return b"fedeffect envelope key " + self.key


class Committee(Wire, frozen=True):
    """Each coordinator's key, by its seat. A seat decides which of a site's seeds its holder is sent.

    `era` names the network's last restore. Envelopes from before that cannot be opened.
    """

    seats: dict[Annotated[int, Meta(ge=0)], EnvelopeKey] = msgspec.field(default_factory=dict)
    era: str = ""

    @property
    def keys(self) -> dict[int, bytes]:
        return {seat: each.key for seat, each in self.seats.items()}

    @property
    def names(self) -> dict[int, str]:
        return {seat: each.name for seat, each in self.seats.items()}

    @property
    def seating(self) -> str:
        """Unlike the digest, it outlasts a new key and a restore."""
        return msgspec.json.encode(sorted(self.names.items())).decode()

    @property
    def digest(self) -> str:
        """Of all that a site judges it by, so that a site's copy with this digest is never out of date."""
        seats = sorted((seat, each.key, each.certificate) for seat, each in self.seats.items())
        return sha256(msgspec.json.encode([seats, self.era])).hexdigest()[:16]


def circumstances(committee: str | None, decisions: str) -> str:
    """Stands for all that decides whether a site can seal, given digests of the committee and of its log."""
    return sha256(f"{committee}/{decisions}".encode()).hexdigest()[:16]


class Parcel(Wire, frozen=True):
    """A sealed summary's envelopes, by the public key that each is for. `committee` is a digest."""

    committee: str
    envelopes: dict[bytes, bytes]

    def for_committee(self, committee: Committee) -> dict[bytes, bytes]:
        """The envelopes that its coordinators can open, by their present keys."""
        return {
            each.key: envelope
            for each in committee.seats.values()
            if (envelope := self.envelopes.get(each.key, self.envelopes.get(each.earlier))) is not None
        }

    def encode(self) -> str:
        return base64.urlsafe_b64encode(msgspec.msgpack.encode(self)).decode()

    @classmethod
    def decode(cls, text: str) -> "Parcel":
        """Raises `ValueError` or `msgspec.DecodeError`."""
        return msgspec.msgpack.decode(base64.urlsafe_b64decode(text), type=cls)
