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
from fedeffect.site.decisions.book import Book
from fedeffect.site.decisions.keys import Seal, Signer, shared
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

    def in_force(self, book: Book, own: Policy) -> Policy:
        _require_no_mistake(book)
        return self._narrow(book, own)

    def has_entered(self, book: Book, own: Policy) -> bool:
        """The file that enrolling wrote is nobody's decision, so it needs no entry."""
        return book.policy == self.seal.fingerprint(own) if book.policy else shared(own) == _AS_ENROLLED

    def enter(self, book: Book, own: Policy, nonce: str) -> Book:
        shares_entry = book.place != self.place and self._is_shown(book, own)
        book = self._here(book)
        if mended := _own_mistakes(book):
            book = self._add(book, Decision(kind="return", name=f"mended/{nonce}", ends=mended))
        if book.in_force and book.in_force[0] != self.seal.key:
            before = msgspec.msgpack.decode(book.in_force[1], type=Policy)
            book = replace(self._add(book, self._entry(before, f"kept-{nonce}")), in_force=None)
        if not self.has_entered(book, own) or (book.policy and shares_entry):
            return self._enter(book, own, nonce, self._replaced(book, own))
        return book

    def enter_mistake(self, book: Book, nonce: str) -> Book:
        """A file that cannot be read may hold any restriction."""
        if _own_mistakes(book := self._here(book)):
            return book
        entry = self.mistake(nonce)
        return replace(self._add(book, entry), applied=(*book.applied, entry.name), place=self.place)

    def mistake(self, nonce: str) -> Decision:
        return self.signer.signed(Decision(kind="policy", name=f"{_MISTAKE}{self.place}/{nonce}"))

    def claim_mistakes(self, book: Book) -> Book:
        """Takes for its own those that were made here, which a disk that was put back has forgotten."""
        book = self._here(book)
        own = {name for name in _mistakes(book) if name.startswith(f"{_MISTAKE}{self.place}/")}
        return replace(book, applied=(*book.applied, *sorted(own.difference(book.applied))))

    def end_mistakes(self, book: Book, nonce: str) -> Book:
        ends = _mistakes(book)
        return self._add(book, Decision(kind="return", name=f"mended/{nonce}", ends=ends)) if ends else book

    def accept(self, book: Book, own: Policy, nonce: str) -> Book:
        """A person says that this file is the hospital's whole policy."""
        _require_no_mistake(book := self.enter(book, own, nonce))
        standing = self._opened(book.log.standing("policy"))
        return self._enter(book, own, f"accepted-{nonce}", tuple(sorted(dict(standing))))

    def note(self, book: Book, own: Policy) -> Book:
        """Keeps the policy in force where a new secret can read it."""
        if book.policy != self.seal.fingerprint(own):
            return book
        return replace(book, in_force=(self.seal.key, msgspec.msgpack.encode(self._narrow(book, own))))

    def _narrow(self, book: Book, own: Policy) -> Policy:
        for _, policy in self._opened(book.log.standing("policy")):
            own = own.within(policy)
        return own

    def _is_shown(self, book: Book, own: Policy) -> bool:
        """Whether a policy that stands has all its restrictions, so that entering it revives none."""
        return any(policy.is_within(own) for _, policy in self._opened(book.log.standing("policy")))

    def _here(self, book: Book) -> Book:
        """A copy of a home leaves the original its entries. Release 0.5.0 noted no place."""
        if book.place in ("", self.place):
            return book
        return replace(book, place=self.place, applied=())

    def _replaced(self, book: Book, own: Policy) -> tuple[str, ...]:
        """This machine's policies whose restrictions the file all has."""
        standing = self._opened(book.log.standing("policy"))
        return tuple(sorted({name for name, old in standing if name in book.applied and _keeps(own, old)}))

    def _enter(self, book: Book, own: Policy, nonce: str, ends: tuple[str, ...]) -> Book:
        book = self._add(book, entry := self._entry(own, nonce, ends))
        applied = names(e for e in book.log.standing("policy") if e.name in (*book.applied, entry.name))
        book = replace(book, place=self.place, policy=self.seal.fingerprint(own), applied=applied)
        return self.note(book, own)

    def _opened(self, entries: Iterable[Decision]) -> list[tuple[str, Policy]]:
        own = (entry for entry in entries if entry.key == self.seal.key)
        return [(entry.name, policy) for entry in own if (policy := self.seal.opened(entry))]

    def _entry(self, policy: Policy, nonce: str, ends: tuple[str, ...] = ()) -> Decision:
        name = f"policy/{self.seal.key}/{nonce}"
        content = self.seal.sealed(policy, name)
        return Decision(kind="policy", name=name, ends=ends, key=self.seal.key, content=content)

    def _add(self, book: Book, entry: Decision) -> Book:
        numbered = msgspec.structs.replace(entry, number=book.log.next_number)
        return book.learn(self.signer, [self.signer.signed(numbered)])


def _keeps(new: Policy, old: Policy) -> bool:
    """Whether the new policy has every restriction of the old. A bar counts though no list needs it."""
    return new.is_within(old) and {*old.columns.never} <= {*new.columns.never, IDENTIFIER}


def _mistakes(book: Book) -> tuple[str, ...]:
    return names(entry for entry in book.log.standing("policy") if entry.name.startswith(_MISTAKE))


def _require_no_mistake(book: Book) -> None:
    if _mistakes(book):
        raise PolicyError(
            "A machine of this hospital could not read its policy.toml, or had no room to record it. Mend "
            "that, and run its node. If that machine is gone or renamed, check this one's file and run "
            "`fedeffect site policy --resume`."
        )


def _own_mistakes(book: Book) -> tuple[str, ...]:
    return tuple(name for name in _mistakes(book) if name in book.applied)
