"""Which policy is in force, and what a change to a machine's `policy.toml` does to the log.

In force is what the file and every standing policy all allow. Each change to the file is entered under a new
name, so no restriction depends on how it got there. Only an edit ends any, and only those that the file
showed: to lift any other, a person must accept the file. journal/policy-in-force.md has the reasons.
"""

from dataclasses import dataclass, replace

import msgspec

from fedeffect.site.access.lifting import lifted
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.decisions.book import Book
from fedeffect.site.decisions.keys import Seal, Signer, shared
from fedeffect.study.model import IDENTIFIER
from fedeffect.wire.decisions import Decision, names

NARROWED = (
    "policy.toml allows more than the hospital's log of decisions, whose restrictions still hold. "
    "`fedeffect site policy` shows the policy in force, and with `--accept` makes it this file."
)

_MISTAKE = "mistake/"
_REMAINDER = "~"
"""What an edit leaves of a policy has that policy's name, then this, then a nonce."""


@dataclass(frozen=True)
class PolicyFile:
    policy: Policy
    written_at: int
    """Its time of modification, which a copy may bring along."""
    arrived_at: int
    """Its time of change, which only the file system sets."""


@dataclass(frozen=True)
class Policies:
    signer: Signer
    seal: Seal

    def in_force(self, book: Book, own: Policy) -> Policy:
        _require_no_mistake(book)
        return self._narrow(book, own)

    def _narrow(self, book: Book, own: Policy) -> Policy:
        for _, policy in self._standing(book):
            own = own.within(policy)
        return own

    def has_entered(self, book: Book, own: Policy) -> bool:
        return book.policy == self.seal.fingerprint(own)

    def enter(self, book: Book, file: PolicyFile, nonce: str) -> Book:
        if mended := _own_mistakes(book):
            book = self._add(book, Decision(kind="return", name=f"mended/{nonce}", ends=mended))
        if book.narrowed and book.narrowed[0] != self.seal.key:
            book = self._add(
                book, self._entry(_unpacked(book.narrowed[1]), f"policy/{self.seal.key}/{nonce}")
            )
        if not self.has_entered(book, file.policy):
            book, ends = self._lift(book, file.policy, nonce) if self._is_edit(book, file) else (book, ())
            return self._enter(book, file, nonce, ends)
        if file.written_at == book.written_at:
            return book
        return replace(book, written_at=file.written_at, arrived_at=file.arrived_at)

    def enter_mistake(self, book: Book, place: str, nonce: str) -> Book:
        """A file that cannot be read may hold any restriction."""
        if _own_mistakes(book):
            return book
        entry = Decision(kind="policy", name=f"{_MISTAKE}{place}/{nonce}")
        return replace(self._add(book, entry), applied=(*book.applied, entry.name))

    def claim_mistakes(self, book: Book, place: str) -> Book:
        """Takes for its own those that were made here, which a disk that was put back has forgotten."""
        own = {name for name in _mistakes(book) if name.startswith(f"{_MISTAKE}{place}/")}
        return replace(book, applied=(*book.applied, *sorted(own.difference(book.applied))))

    def end_mistakes(self, book: Book, nonce: str) -> Book:
        ends = _mistakes(book)
        return self._add(book, Decision(kind="return", name=f"mended/{nonce}", ends=ends)) if ends else book

    def accept(self, book: Book, file: PolicyFile, nonce: str) -> Book:
        """A person says that this file is the hospital's whole policy."""
        _require_no_mistake(book)
        return self._enter(book, file, nonce, names(entry for entry, _ in self._standing(book)))

    def adopt(self, book: Book, own: Policy) -> Book:
        """Lets later edits here change the policies of other machines too, as befits the one that answers.

        A file that allows less than such a policy may hide its restrictions, and so does not adopt it.
        """
        origins = {_origin(entry) for entry, policy in self._standing(book) if not _hides(own, policy)}
        return self._compare(book, own, origins) if self.has_entered(book, own) else book

    def note(self, book: Book, own: Policy) -> Book:
        """Keeps the policy in force, and adopts none."""
        return self._compare(book, own, set()) if self.has_entered(book, own) else book

    def _is_edit(self, book: Book, file: PolicyFile) -> bool:
        """Whether it is shown to have been written while the last file lay here, and so not put back."""
        entries = [entry for entry in book.entries if entry.key == self.seal.key]
        if file.written_at > file.arrived_at:  # which no true date is
            return all(self.seal.opened(entry) != shared(file.policy) for entry in entries)
        was_entered = any(entry.name.endswith(self._mark(file, entry.ends)) for entry in entries)
        return file.written_at >= book.arrived_at and not was_entered

    def _mark(self, file: PolicyFile, ends: tuple[str, ...]) -> str:
        return self.seal.fingerprint(file.policy, file.written_at, ends)

    def _lift(self, book: Book, edited: Policy, nonce: str) -> tuple[Book, tuple[str, ...]]:
        """Replaces the policies that an edit lifts in part, and names those that it ends whole."""
        ended: list[Decision] = []
        for entry, policy in self._standing(book):
            if (origin := _origin(entry)) not in book.applied:
                continue
            looser = [_unpacked(packed) for name, packed in book.looser if name == origin]
            if not looser or _are_alike(policy, edited):
                ended.append(entry)
            elif not (remainder := lifted(policy, looser, edited)).is_within(policy):
                name = f"{origin}{_REMAINDER}{nonce}{book.log.next_number}"
                book = self._add(book, self._entry(remainder, name, (entry.name,)))
        return book, names(ended)

    def _enter(self, book: Book, file: PolicyFile, nonce: str, ends: tuple[str, ...]) -> Book:
        """Copies of the hospital's first file, each new to its machine, give entries of one name."""
        name = f"policy/{self.seal.key}/{nonce if book.policy else ''}{self._mark(file, ends)}"
        book = replace(
            self._add(book, self._entry(file.policy, name, ends)),
            policy=self.seal.fingerprint(file.policy),
            written_at=file.written_at,
            arrived_at=file.arrived_at,
        )
        return self._compare(book, file.policy, {name})

    def _compare(self, book: Book, own: Policy, origins: set[str]) -> Book:
        """Applies these too, and notes each applied policy that the file does not show in full."""
        applied, looser = {*_own_mistakes(book)}, set()
        for entry, policy in self._standing(book):
            if (origin := _origin(entry)) in origins or origin in book.applied:
                applied.add(origin)
                if not _are_alike(own, policy):
                    looser |= {each for each in book.looser if each[0] == origin}
                if not own.is_within(policy):
                    looser.add((origin, msgspec.msgpack.encode(own)))
        kept = self._narrow(book, own)
        narrowed = (self.seal.key, msgspec.msgpack.encode(kept)) if kept != own else None
        return replace(book, applied=tuple(sorted(applied)), looser=tuple(sorted(looser)), narrowed=narrowed)

    def _standing(self, book: Book) -> list[tuple[Decision, Policy]]:
        """A remainder ends with its policy, if a machine that had not heard of it has ended that whole."""
        enders = (each for id, each in book.log.entries.items() if id not in book.unproved)
        ended = {name for each in enders if _REMAINDER not in each.name and each.key for name in each.ends}
        standing = (entry for entry in book.log.standing("policy") if _origin(entry) not in ended)
        own = (entry for entry in standing if entry.key == self.seal.key)
        return [(entry, policy) for entry in own if (policy := self.seal.opened(entry))]

    def _entry(self, policy: Policy, name: str, ends: tuple[str, ...] = ()) -> Decision:
        content = self.seal.sealed(policy, name)
        return Decision(kind="policy", name=name, ends=ends, key=self.seal.key, content=content)

    def _add(self, book: Book, entry: Decision) -> Book:
        numbered = msgspec.structs.replace(entry, number=book.log.next_number)
        return book.learn(self.signer, [self.signer.signed(numbered)])


def _origin(entry: Decision) -> str:
    return entry.name.partition(_REMAINDER)[0]


def _mistakes(book: Book) -> tuple[str, ...]:
    return names(entry for entry in book.log.standing("policy") if entry.name.startswith(_MISTAKE))


def _require_no_mistake(book: Book) -> None:
    if _mistakes(book):
        raise PolicyError(
            "A machine of this hospital could not read its policy.toml. Mend it, and run its node. If that "
            "machine is gone or renamed, check this one's file and run `fedeffect site policy --resume`."
        )


def _own_mistakes(book: Book) -> tuple[str, ...]:
    return tuple(name for name in _mistakes(book) if name in book.applied)


def _hides(own: Policy, other: Policy) -> bool:
    unnamed = {*other.columns.never} - {*own.columns.never, IDENTIFIER}
    return not (other.is_within(own) and all(map(own.columns.roles, unnamed)))


def _are_alike(one: Policy, other: Policy) -> bool:
    return one.is_within(other) and other.is_within(one)


def _unpacked(packed: bytes) -> Policy:
    return msgspec.msgpack.decode(packed, type=Policy)
