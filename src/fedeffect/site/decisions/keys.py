"""Signs a hospital's decisions, and encrypts its policies. The network can neither forge nor read them."""

import hmac
import zlib
from dataclasses import dataclass

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from fedeffect.identity import pki
from fedeffect.site.access.policy import Policy, Resources
from fedeffect.wire.decisions import Decision

_PURPOSE = b"fedeffect decision\0"
_PADDED_TO = 1024  # bytes, so that the length says little; a judgement


@dataclass(frozen=True)
class Signer:
    key: pki.Key
    certificate: str
    root: str

    @property
    def is_whole(self) -> bool:
        """False while a grant is half installed."""
        return self.is_hospitals(self.signed(Decision(kind="return", name="trial")))

    def signed(self, entry: Decision) -> Decision:
        signature = pki.signature(_PURPOSE + entry.id.encode(), self.key)
        return replace(entry, certificate=pki.to_der(self.certificate), signature=signature)

    def is_hospitals(self, entry: Decision) -> bool:
        """Whether any machine of this site has signed it."""
        signer = pki.signer(_PURPOSE + entry.id.encode(), entry.signature, entry.certificate, self.root)
        return signer is not None and signer.identity == pki.credential(self.certificate).identity


class _Sealed(msgspec.Struct, frozen=True):
    policy: Policy


@dataclass(frozen=True)
class Seal:
    secret: bytes

    @property
    def key(self) -> str:
        return hmac.digest(self.secret, b"policy's key", "sha256")[:8].hex()

    def fingerprint(self, policy: Policy, *context: object) -> str:
        said = msgspec.msgpack.encode((shared(policy), context))
        return hmac.digest(self.secret, b"policy's fingerprint" + said, "sha256")[:12].hex()

    def sealed(self, policy: Policy, name: str) -> bytes:
        packed = zlib.compress(msgspec.msgpack.encode(_Sealed(shared(policy))))  # JSON has no infinity
        return self._cipher().encrypt(packed + bytes(-len(packed) % _PADDED_TO), _bound_to(name))

    def opened(self, entry: Decision) -> Policy | None:
        """None if another secret has sealed it."""
        try:
            packed = self._cipher().decrypt(entry.content, _bound_to(entry.name))
        except InvalidTag:
            return None
        return msgspec.msgpack.decode(zlib.decompress(packed), type=_Sealed).policy

    def _cipher(self) -> AESSIV:
        return AESSIV(hmac.digest(self.secret, b"policy", "sha512"))


def _bound_to(name: str) -> list[bytes]:
    return [name.rpartition("/")[2].encode()]


def shared(policy: Policy) -> Policy:
    """Resources are each machine's own affair."""
    return replace(policy, resources=Resources())
