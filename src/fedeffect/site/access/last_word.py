"""Keeps the hospital's latest policy with the network, so that an old disk cannot bring back an earlier one.

Each registration carries the policy, numbered and sealed with the site's secret. A disk that has not seen the
network's latest is behind, and its policy is cut to what that one allows too. So the network can neither read
a policy, nor write one, nor relax one by sending back an old one.
"""

import hmac
import threading
import zlib
from contextlib import suppress

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from fedeffect.identity.home import write_file
from fedeffect.site.access.policy import Policy, Resources, write_policy
from fedeffect.site.home import SiteHome
from fedeffect.wire.api import SealedPolicy

_PADDED_TO = 1024  # bytes, so that the length says little; a judgement


class _Seen(msgspec.Struct, frozen=True):
    """The latest sealed policy that this disk knows, and the policy that its own file held then."""

    sealed: SealedPolicy
    own: Policy | None


class LastWord:
    def __init__(self, home: SiteHome) -> None:
        self._home, self._file, self._lock = home, home.path / "policy.seen", threading.Lock()
        self._seen = _Seen(SealedPolicy(number=0, content=b""), None)
        with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            self._seen = msgspec.msgpack.decode(self._file.read_bytes(), type=_Seen)

    def catch_up(self, latest: SealedPolicy | None) -> bool:
        """Takes in what the network holds. Returns whether the policy file had to be made stricter."""
        with self._lock:
            if latest is None or latest == self._seen.sealed or latest.number < self._seen.sealed.number:
                return False
            own = self._home.policy()
            try:
                text = zlib.decompress(self._cipher().decrypt(latest.content, [b"%d" % latest.number]))
            except InvalidTag:  # it is from a machine with another secret
                self._note(self._seal(latest.number, own), own)
                return False
            theirs = msgspec.msgpack.decode(text, type=Policy)  # JSON has no infinity
            if (kept := own.within(theirs)) != own:
                write_file(self._home.path / "policy.old.toml", self._home.policy_file.read_bytes())
                write_policy(self._home.policy_file, kept)
            # What was written here since this disk last sealed a policy is a new word, and is sealed next.
            self._note(latest, kept if _as_word(own) == self._seen.own else theirs)
            return kept != own

    def sealed(self, policy: Policy) -> SealedPolicy:
        """What to register. Call it only after `catch_up`, or an old policy could pass for the next."""
        with self._lock:
            if _as_word(policy) != self._seen.own:
                self._note(self._seal(self._seen.sealed.number + 1, policy), policy)
            return self._seen.sealed

    def _seal(self, number: int, policy: Policy) -> SealedPolicy:
        packed = zlib.compress(msgspec.msgpack.encode(_as_word(policy)))
        padded = packed + bytes(-len(packed) % _PADDED_TO)
        return SealedPolicy(number=number, content=self._cipher().encrypt(padded, [b"%d" % number]))

    def _cipher(self) -> AESSIV:
        return AESSIV(hmac.digest(self._home.pin_secret(), b"policy", "sha512"))

    def _note(self, sealed: SealedPolicy, own: Policy) -> None:
        write_file(self._file, msgspec.msgpack.encode(seen := _Seen(sealed, _as_word(own))))
        self._seen = seen


def _as_word(policy: Policy) -> Policy:
    """Resources are the machine's own affair."""
    return replace(policy, resources=Resources())
