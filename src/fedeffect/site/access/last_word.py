"""Keeps the hospital's latest policy with the network, so that an old disk cannot bring back an earlier one.

Each registration carries the policy, numbered and sealed with the site's secret. A disk that has not seen the
network's latest is behind, and its policy is cut to what that one allows too. So the network can neither read
a policy, nor write one, nor relax one by sending back an old one.
"""

import hashlib
import hmac
import threading
import time
import zlib
from contextlib import suppress

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from fedeffect.identity.home import write_file
from fedeffect.site.access.policy import Policy, Resources, write_policy
from fedeffect.site.home import SiteHome
from fedeffect.wire.site_api import SealedPolicy

_PADDED_TO = 1024  # bytes, so that the length says little; a judgement
_LINEAGE = 24  # replaced policies that are remembered; a judgement


class _Replaced(msgspec.Struct, frozen=True, array_like=True):
    number: int
    digest: bytes
    time: float


class _Word(msgspec.Struct, frozen=True):
    """What is sealed: a policy, and the last few that it follows from."""

    policy: Policy
    lineage: tuple[_Replaced, ...]


class _Seen(msgspec.Struct, frozen=True):
    """The latest sealed policy that this disk knows, and the policy that its own file held then."""

    sealed: SealedPolicy
    own: Policy | None


class LastWord:
    def __init__(self, home: SiteHome) -> None:
        self._home, self._file, self._lock = home, home.path / "policy.seen", threading.Lock()
        self._seen = _Seen(SealedPolicy(number=0, content=b""), None)
        with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            seen = msgspec.msgpack.decode(self._file.read_bytes(), type=_Seen)
            self._seen = seen if seen.sealed.key == self.key() else self._seen

    def key(self) -> str:
        """Names the secret. The network keeps a policy for each, as a standby may have one of its own."""
        return hmac.digest(self._home.pin_secret(), b"policy's key", "sha256")[:8].hex()

    def catch_up(self, latest: SealedPolicy | None) -> bool:
        """Takes in what the network holds. Returns whether the policy file had to be made stricter."""
        with self._lock:
            if latest is None or latest == self._seen.sealed or latest.number < self._seen.sealed.number:
                return False
            own = self._home.policy()
            if (word := self._open(latest)) is None:
                self._note(self._seal(latest.number, own), own)
                return False
            theirs, is_old = word.policy, self._is_replaced(own, word)
            if (kept := own.within(theirs)) != own:
                write_file(self._home.path / "policy.old.toml", self._home.policy_file.read_bytes())
                write_policy(self._home.policy_file, kept)
            self._note(latest, kept if is_old else theirs)  # a new word is sealed next
            return kept != own

    def sealed(self, policy: Policy) -> SealedPolicy:
        """What to register. Call it only after `catch_up`, or an old policy could pass for the next."""
        with self._lock:
            if _as_word(policy) != self._seen.own:
                self._note(self._seal(self._seen.sealed.number + 1, policy), policy)
            return self._seen.sealed

    def has_changed(self, policy: Policy) -> bool:
        """Whether this disk last sealed another."""
        return self._seen.own not in (None, _as_word(policy))

    def is_lost_from(self, kept: dict[str, tuple[int, str]]) -> bool:
        """Whether the network has neither the last that this disk knows, nor a later one."""
        last = self._seen.sealed
        if self._seen.own is None or last.key not in kept:
            return True
        number, digest = kept[last.key]
        return number <= last.number and digest != hashlib.sha256(last.content).hexdigest()

    def _is_replaced(self, own: Policy, word: _Word) -> bool:
        """Whether the network once kept this disk's policy, and the hospital has changed it since."""
        if self._seen.own is None:  # it has never run, and may as well have been given the policy afresh
            written = self._home.policy_file.stat().st_mtime
            return any(each.digest == _digest(own) and written < each.time for each in word.lineage)
        last = self._open(self._seen.sealed)
        if last is None or _as_word(own) != self._seen.own:
            return False
        number = self._seen.sealed.number
        if len(word.lineage) == _LINEAGE and number < word.lineage[0].number:
            return True
        return any((each.number, each.digest) == (number, _digest(last.policy)) for each in word.lineage)

    def _open(self, sealed: SealedPolicy) -> _Word | None:
        try:
            text = zlib.decompress(self._cipher().decrypt(sealed.content, [b"%d" % sealed.number]))
        except InvalidTag:  # it is not this machine's
            return None
        return msgspec.msgpack.decode(text, type=_Word)  # JSON has no infinity

    def _seal(self, number: int, policy: Policy) -> SealedPolicy:
        lineage: tuple[_Replaced, ...] = ()
        if self._seen.own is not None and (last := self._open(self._seen.sealed)):
            lineage = *last.lineage, _Replaced(self._seen.sealed.number, _digest(last.policy), time.time())
        packed = zlib.compress(msgspec.msgpack.encode(_Word(_as_word(policy), lineage[-_LINEAGE:])))
        padded = packed + bytes(-len(packed) % _PADDED_TO)
        content = self._cipher().encrypt(padded, [b"%d" % number])
        return SealedPolicy(number=number, content=content, key=self.key())

    def _cipher(self) -> AESSIV:
        return AESSIV(hmac.digest(self._home.pin_secret(), b"policy", "sha512"))

    def _note(self, sealed: SealedPolicy, own: Policy) -> None:
        write_file(self._file, msgspec.msgpack.encode(seen := _Seen(sealed, _as_word(own))))
        self._seen = seen


def _as_word(policy: Policy) -> Policy:
    """Resources are the machine's own affair."""
    return replace(policy, resources=Resources())


def _digest(policy: Policy) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(_as_word(policy))).digest()[:8]
