"""Which policy is in force, and what a change to a machine's `policy.toml` does to the log.

In force is what the file and every standing policy all allow. Each change to the file is a new entry, which
may end only that machine's own, and only those that it is as strict as. Nothing tells an edit from an old
file or a draft that was copied in, so no file lifts a restriction: a person must accept it.
journal/policy-in-force.md has the reasons.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace

import msgspec

from fedeffect.site.access.policy import POLICY_TEMPLATE, Policy, PolicyError
from fedeffect.site.decisions.keys import Seal, Signer, shared
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.study.model import IDENTIFIER
from fedeffect.wire.decisions import Decision, names

NARROWED = (
    "policy.toml allows more than the hospital's log of decisions, whose restrictions still hold. "
    "`fedeffect site policy` shows the policy in force, and with `--accept` makes it this file."
)

_MISTAKE = "mistake/"
_AS_ENROLLED = msgspec.toml.decode(POLICY_TEMPLATE, type=Policy)


@dataclass(frozen=True)
class Policies:
    signer: Signer
    seal: Seal
    place: str

    def in_force(self, local_log: LocalLog, own: Policy) -> Policy:
        _require_no_mistake(local_log)
        return self._narrow(local_log, own)

    def has_entered(self, local_log: LocalLog, own: Policy) -> bool:
        """The file that enrolling wrote is nobody's decision, so it needs no entry."""
        return (
            local_log.policy == self.seal.fingerprint(own)
            if local_log.policy
            else shared(own) == _AS_ENROLLED
        )

    def enter(self, local_log: LocalLog, own: Policy, nonce: str) -> LocalLog:
        shares_entry = local_log.place != self.place and self._is_shown(local_log, own)
        local_log = self._here(local_log)
        if mended := _own_mistakes(local_log):
            local_log = self._add(local_log, Decision(kind="return", name=f"mended/{nonce}", ends=mended))
        if local_log.in_force and local_log.in_force[0] != self.seal.key:
            before = msgspec.msgpack.decode(local_log.in_force[1], type=Policy)
            local_log = replace(self._add(local_log, self._entry(before, f"kept-{nonce}")), in_force=None)
        if not self.has_entered(local_log, own) or (local_log.policy and shares_entry):
            return self._enter(local_log, own, nonce, self._replaced(local_log, own))
        return local_log

    def enter_mistake(self, local_log: LocalLog, nonce: str) -> LocalLog:
        """A file that cannot be read may hold any restriction."""
        if _own_mistakes(local_log := self._here(local_log)):
            return local_log
        entry = self.mistake(nonce)
        return replace(
            self._add(local_log, entry), applied=(*local_log.applied, entry.name), place=self.place
        )

    def mistake(self, nonce: str) -> Decision:
        return self.signer.signed(Decision(kind="policy", name=f"{_MISTAKE}{self.place}/{nonce}"))

    def claim_mistakes(self, local_log: LocalLog) -> LocalLog:
        """Takes for its own those that were made here, which a disk that was put back has forgotten."""
        local_log = self._here(local_log)
        own = {name for name in _mistakes(local_log) if name.startswith(f"{_MISTAKE}{self.place}/")}
        return replace(local_log, applied=(*local_log.applied, *sorted(own.difference(local_log.applied))))

    def end_mistakes(self, local_log: LocalLog, nonce: str) -> LocalLog:
        ends = _mistakes(local_log)
        return (
            self._add(local_log, Decision(kind="return", name=f"mended/{nonce}", ends=ends))
            if ends
            else local_log
        )

    def accept(self, local_log: LocalLog, own: Policy, nonce: str) -> LocalLog:
        """A person says that this file is the hospital's whole policy."""
        _require_no_mistake(local_log := self.enter(local_log, own, nonce))
        standing = self._opened(local_log.log.standing("policy"))
        return self._enter(local_log, own, f"accepted-{nonce}", tuple(sorted(dict(standing))))

    def note(self, local_log: LocalLog, own: Policy) -> LocalLog:
        """Keeps the policy in force where a new secret can read it."""
        if local_log.policy != self.seal.fingerprint(own):
            return local_log
        return replace(
            local_log, in_force=(self.seal.key, msgspec.msgpack.encode(self._narrow(local_log, own)))
        )

    def _narrow(self, local_log: LocalLog, own: Policy) -> Policy:
        for _, policy in self._opened(local_log.log.standing("policy")):
            own = own.within(policy)
        return own

    def _is_shown(self, local_log: LocalLog, own: Policy) -> bool:
        """Whether a policy that stands has all its restrictions, so that entering it revives none."""
        return any(policy.is_within(own) for _, policy in self._opened(local_log.log.standing("policy")))

    def _here(self, local_log: LocalLog) -> LocalLog:
        """A copy of a home leaves the original its entries. Release 0.5.0 noted no place."""
        if local_log.place in ("", self.place):
            return local_log
        return replace(local_log, place=self.place, applied=())

    def _replaced(self, local_log: LocalLog, own: Policy) -> tuple[str, ...]:
        """This machine's policies whose restrictions the file all has."""
        standing = self._opened(local_log.log.standing("policy"))
        return tuple(
            sorted({name for name, old in standing if name in local_log.applied and _keeps(own, old)})
        )

    def _enter(self, local_log: LocalLog, own: Policy, nonce: str, ends: tuple[str, ...]) -> LocalLog:
        local_log = self._add(local_log, entry := self._entry(own, nonce, ends))
        applied = names(
            e for e in local_log.log.standing("policy") if e.name in (*local_log.applied, entry.name)
        )
        local_log = replace(local_log, place=self.place, policy=self.seal.fingerprint(own), applied=applied)
        return self.note(local_log, own)

    def _opened(self, entries: Iterable[Decision]) -> list[tuple[str, Policy]]:
        own = (entry for entry in entries if entry.key == self.seal.key)
        return [(entry.name, policy) for entry in own if (policy := self.seal.opened(entry))]

    def _entry(self, policy: Policy, nonce: str, ends: tuple[str, ...] = ()) -> Decision:
        name = f"policy/{self.seal.key}/{nonce}"
        content = self.seal.sealed(policy, name)
        return Decision(kind="policy", name=name, ends=ends, key=self.seal.key, content=content)

    def _add(self, local_log: LocalLog, entry: Decision) -> LocalLog:
        numbered = msgspec.structs.replace(entry, number=local_log.log.next_number)
        return local_log.learn(self.signer, [self.signer.signed(numbered)])


def _keeps(new: Policy, old: Policy) -> bool:
    """Whether the new policy has every restriction of the old. A bar counts though no list needs it."""
    return new.is_within(old) and {*old.columns.never} <= {*new.columns.never, IDENTIFIER}


def _mistakes(local_log: LocalLog) -> tuple[str, ...]:
    return names(entry for entry in local_log.log.standing("policy") if entry.name.startswith(_MISTAKE))


def _require_no_mistake(local_log: LocalLog) -> None:
    if _mistakes(local_log):
        raise PolicyError(
            "A machine of this hospital could not read its policy.toml, or had no room to record it. Mend "
            "that, and run its node. If that machine is gone or renamed, check this one's file and run "
            "`fedeffect site policy --resume`."
        )


def _own_mistakes(local_log: LocalLog) -> tuple[str, ...]:
    return tuple(name for name in _mistakes(local_log) if name in local_log.applied)
