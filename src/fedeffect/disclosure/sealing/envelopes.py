"""How a site's seeds reach the coordinators: by HPKE (RFC 9180), in one envelope for each."""

from collections.abc import Mapping

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Struct

from fedeffect.disclosure.sealing.dealing import deal
from fedeffect.disclosure.sealing.masks import commitment, seeds_of
from fedeffect.messages.sealed import SEED_BYTES, SEEDS, Label

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_LACKING = bytes(SEED_BYTES)

Keys = Mapping[int, bytes]
"""The public key of the coordinator in each seat."""
Envelopes = dict[bytes, bytes]
"""By the public key that each is addressed to."""


class BadEnvelope(ValueError):
    """It was made for another summary or study, or holds other seeds than its summary commits to."""


class Scope(Struct, frozen=True, array_like=True):
    """What a site's envelopes may be opened for. `request` is a hash, and `era` names the last restore."""

    study: str
    request: str
    era: str = ""
    round: int = 0
    """Its number, unless it is Score. A second plan may repeat a request, and begins its batches afresh."""


def new_key() -> bytes:
    return X25519PrivateKey.generate().private_bytes_raw()


def public_key(private: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(private).public_key().public_bytes_raw()


def address(scope: Scope, label: Label, nonce: bytes, secret: str, keys: Keys) -> Envelopes:
    """A site's envelopes for one of its summaries. `keys` must be ones that the hospital has accepted."""
    seeds = seeds_of(secret, nonce)
    about = _about(scope, label)
    envelopes = {}
    for seat, held in deal(tuple(sorted(keys))).items():
        letter = b"".join(seed if number in held else _LACKING for number, seed in enumerate(seeds))
        envelopes[keys[seat]] = _SUITE.encrypt(letter, X25519PublicKey.from_public_bytes(keys[seat]), about)
    return envelopes


class Addressee:
    """A coordinator, as the one who can open its envelopes."""

    def __init__(self, private: bytes) -> None:
        self._key = X25519PrivateKey.from_private_bytes(private)
        self.public = public_key(private)

    def seeds(self, scope: Scope, label: Label, envelope: bytes) -> dict[int, bytes]:
        """The seeds that it was dealt, by their numbers."""
        try:
            letter = _SUITE.decrypt(envelope, self._key, _about(scope, label))
        except InvalidTag:
            raise BadEnvelope(f"The envelope of {label.site} does not fit its summary.") from None
        seeds = {}
        for number in range(SEEDS):
            place = slice(number * SEED_BYTES, (number + 1) * SEED_BYTES)
            if letter[place] == _LACKING:
                continue
            if commitment(letter[place]) != label.commitments[place]:
                raise BadEnvelope(f"The envelope of {label.site} holds a wrong seed.")
            seeds[number] = letter[place]
        return seeds


def _about(scope: Scope, label: Label) -> bytes:
    return b"fedeffect sealed sums 1" + msgspec.json.encode((scope, label))
