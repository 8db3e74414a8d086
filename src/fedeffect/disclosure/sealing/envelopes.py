"""How a site's seeds reach the coordinators: in one envelope for each.

An envelope has an AES-256-GCM key, wrapped by HPKE (RFC 9180), and under that key a letter for each section
of the round. A site's process uses one such key for each coordinator, so neither end does public-key work
after the first envelope. Every envelope still stands alone.
"""

import os
from collections.abc import Mapping
from functools import lru_cache
from typing import Annotated

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Meta, Struct
from msgspec.structs import replace

from fedeffect.disclosure.sealing.dealing import deal
from fedeffect.disclosure.sealing.masks import DIGEST, commitment, keys_of, seeds_of
from fedeffect.messages.sealed import SEED_BYTES, SEEDS, Label

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_PURPOSE = b"fedeffect sealed sums 2"
_WRAPPED_BYTES, _IV_BYTES, _TAG_BYTES = 80, 12, 16
_PLACES = [slice(2 + number * SEED_BYTES, 2 + (number + 1) * SEED_BYTES) for number in range(SEEDS)]
"""A letter has a bit for each seed that is dealt, and then each seed, or else its digest."""
_SLOT_BYTES = _IV_BYTES + _PLACES[-1].stop + _TAG_BYTES  # zeros, for a section that the site was not asked
_KEYS_KEPT = 1 << 14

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
    section: Annotated[int, Meta(ge=0)] = 0


def new_key() -> bytes:
    return X25519PrivateKey.generate().private_bytes_raw()


def public_key(private: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(private).public_key().public_bytes_raw()


def address(scope: Scope, label: Label, secret: str, keys: Keys) -> Envelopes:
    return address_sections(scope, {0: label}, secret, keys)


def address_sections(scope: Scope, labels: Mapping[int, Label], secret: str, keys: Keys) -> Envelopes:
    """A site's envelopes for one of its summaries. `keys` must be ones that the hospital has accepted."""
    envelopes = {}
    for seat, held in deal(tuple(sorted(keys))).items():
        cipher, wrapped = _new_cipher(labels[max(labels)].site, keys[seat])
        slots = [bytes(_SLOT_BYTES)] * (max(labels) + 1)
        for section, label in labels.items():
            letter = sum(1 << number for number in held).to_bytes(2)
            for number, seed in enumerate(seeds_of(secret, label.nonce)):
                letter += seed if number in held else keys_of(label.nonce, seed)[DIGEST]
            iv, about = (
                os.urandom(_IV_BYTES),
                msgspec.msgpack.encode((replace(scope, section=section), label)),
            )
            slots[section] = iv + cipher.encrypt(iv, letter, about)
        envelopes[keys[seat]] = wrapped + b"".join(slots)
    return envelopes


class Addressee:
    """A coordinator, as the one who can open its envelopes."""

    def __init__(self, private: bytes, earlier: bytes = b"") -> None:
        """`earlier` is the key that `private` replaced."""
        self._private, self._earlier = private, earlier
        self.public = public_key(private)

    def seeds(self, scope: Scope, label: Label, envelope: bytes) -> dict[int, bytes]:
        """The keys of the seeds that it was dealt, by their numbers."""
        try:
            cipher = _unwrapped(label.site, self._private, self._earlier, envelope[:_WRAPPED_BYTES])
            slot = envelope[_WRAPPED_BYTES + scope.section * _SLOT_BYTES :][:_SLOT_BYTES]
            letter = cipher.decrypt(
                slot[:_IV_BYTES], slot[_IV_BYTES:], msgspec.msgpack.encode((scope, label))
            )
        except (InvalidTag, ValueError):
            raise BadEnvelope(f"The envelope of {label.site} does not fit its summary.") from None
        dealt = int.from_bytes(letter[:2])
        found = [letter[place] for place in _PLACES]
        held = {}
        for number, seed in enumerate(found):
            if dealt >> number & 1:
                found[number] = held[number] = keys_of(label.nonce, seed)
        if len(letter) != _PLACES[-1].stop or commitment(found) != label.commitment:
            raise BadEnvelope(f"The envelope of {label.site} holds a wrong seed.")
        return held


@lru_cache(_KEYS_KEPT)
def _new_cipher(site: str, public: bytes) -> tuple[AESGCM, bytes]:
    key = AESGCM.generate_key(256)
    wrapped = _SUITE.encrypt(key, X25519PublicKey.from_public_bytes(public), _PURPOSE + site.encode())
    return AESGCM(key), wrapped


@lru_cache(_KEYS_KEPT)
def _unwrapped(site: str, private: bytes, earlier: bytes, wrapped: bytes) -> AESGCM:
    key = X25519PrivateKey.from_private_bytes(private)
    try:
        return AESGCM(_SUITE.decrypt(wrapped, key, _PURPOSE + site.encode()))
    except InvalidTag:
        if not earlier:
            raise
        return _unwrapped(site, earlier, b"", wrapped)
