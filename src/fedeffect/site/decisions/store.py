"""Keeps the book in `HOME/decisions.json`, where the node and the hospital's commands all change it."""

import dataclasses
import hmac
import secrets
import socket
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from fedeffect.exact.message import sha256
from fedeffect.identity.home import read_certificate, read_key, write_file
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.decisions import earlier
from fedeffect.site.decisions.book import Book
from fedeffect.site.decisions.keys import Seal, Signer
from fedeffect.site.decisions.policies import Policies
from fedeffect.site.home import SAVING_S, SiteHome
from fedeffect.support.disk import locked
from fedeffect.wire.decisions import Decision, Exchanged

_COPYING_S = 0.05  # by judgement, longer than it takes to write a policy file


def _decoded(content: bytes) -> Book:
    """Release 0.5.0 wrote no checksum."""
    fields = msgspec.json.decode(content, type=dict[str, object])
    if fields.pop("checksum", None) not in (None, sha256(msgspec.json.encode(fields))):
        raise msgspec.DecodeError("it does not match its checksum")
    return msgspec.json.decode(content, type=Book)


class BookStore:
    def __init__(self, home: SiteHome) -> None:
        self._home = home
        self._last: tuple[bytes, Book] | None = None
        self._in_force: tuple[Book, Policy, Policy] | None = None
        self._known_signer: tuple[list[bytes], Signer] | None = None

    @property
    def _signer(self) -> Signer:
        """A grant may be accepted while a node runs."""
        key, *certificates = (self._home.keys / f"{name}.pem" for name in ("key", "certificate", "members"))
        contents = [path.read_bytes() for path in (key, *certificates)]
        if (known := self._known_signer) is None or known[0] != contents:
            known = self._known_signer = contents, Signer(read_key(key), *map(read_certificate, certificates))
        return known[1]

    def read(self) -> Book:
        """A damaged file may have held a withdrawal that the network never heard of, so it is a doubt."""
        try:
            content = self._home.decisions_file.read_bytes()
        except FileNotFoundError:
            return Book()
        last = self._last
        if last is None or last[0] != content:
            try:
                book = _decoded(content)
            except (msgspec.DecodeError, UnicodeDecodeError):
                book = Book((Decision(kind="doubt", name=f"damage/{secrets.token_hex(8)}"),))
            last = self._last = content, book
        return last[1]

    def is_withdrawn(self) -> bool:
        return self._home.withdrawn_file.exists() or self.read().is_withdrawn

    def is_silent(self) -> bool:
        """Whether the site waits for a person to run `site rejoin`."""
        return self.is_withdrawn() or bool(self.read().log.standing("doubt"))

    def withdraw(self) -> None:
        self._change(lambda book: book.withdraw(self._signer, secrets.token_hex(8)))

    def rejoin(self) -> None:
        self._change(lambda book: book.rejoin(self._signer, secrets.token_hex(8)))

    def reject(self, *studies: str) -> None:
        self._change(lambda book: book.reject(self._signer, studies))

    def rejected(self) -> set[str]:
        return self.read().log.rejected

    def accept_seating(self, content: bytes) -> None:
        self._change(lambda book: book.accept_seating(self._signer, secrets.token_hex(8), content))

    def accept_nobody(self) -> None:
        """Every machine makes the same entry. It is unsigned, so it takes nothing from a real acceptance."""
        self._change(lambda book: book.learn(self._signer, [Decision(kind="seating", name="seating/nobody")]))

    def seatings(self) -> list[bytes]:
        """Those that stand, oldest first. One that the hospital has not signed is none of its own."""
        return [
            each.content for each in self.read().log.standing("seating") if self._signer.is_hospitals(each)
        ]

    def learn(self, reply: Exchanged, node: str = "", *, is_news: bool = False) -> Book:
        return self._change(lambda book: book.exchanged(self._signer, reply, node, is_news=is_news))

    def carry_over(self) -> Book:
        return self._change(lambda book: book)

    def enter_policy(self) -> Book:
        return self._change(self._with_file)

    def accept_policy(self) -> None:
        self._change(lambda book: self._policies.accept(book, self._home.policy(), secrets.token_hex(8)))

    def mistake(self) -> Decision:
        """One that is not entered here."""
        return self._policies.mistake(secrets.token_hex(8))

    def is_stricter_than(self, policy: Policy) -> bool:
        """Whether the file may have a restriction that this policy lacks."""
        file = self._readable_file()
        return not (file and policy.is_within(file))

    def claim_mistakes(self) -> None:
        self._change(lambda book: self._policies.claim_mistakes(book))

    def end_mistakes(self) -> None:
        self._change(lambda book: self._policies.end_mistakes(book, secrets.token_hex(8)))

    def place(self) -> str:
        """Names this machine and this home, whatever disk is put in it."""
        place = f"{socket.gethostname()}:{self._home.path.resolve()}".encode(errors="replace")
        return hmac.digest(self._home.pin_secret(), place, "sha256")[:8].hex()

    def note_policies(self) -> None:
        self._change(lambda book: self._policies.note(book, self._home.policy()))

    def policy(self) -> Policy:
        """The policy in force."""
        book, own = self.read(), self._home.policy()
        if (last := self._in_force) is None or last[0] is not book or last[1] != own:
            last = self._in_force = book, own, self._policies.in_force(book, own)
        return last[2]

    def coming_policy(self) -> Policy:
        """The policy that will be in force once a node has seen the file."""
        own, book = self._home.policy(), self.read()
        return self._policies.in_force(self._with_file(book), own) if book.entries else own

    def has_settled(self, book: Book, policy: Policy) -> bool:
        """Whether this policy is in force, and the book has the file."""
        return book.policy == self._seal().fingerprint(self._home.policy()) and policy == self.policy()

    def _with_file(self, book: Book) -> Book:
        """A file that is being saved or copied is no decision, so a change counts once it has lain still."""
        file, nonce = self._readable_file(), secrets.token_hex(8)
        later = self._policies.enter(book, file, nonce) if file else self._policies.enter_mistake(book, nonce)
        if later is book:
            return book
        time.sleep(_COPYING_S if file and file != Policy() else SAVING_S)
        return later if file == self._readable_file() else book

    def _readable_file(self) -> Policy | None:
        with suppress(PolicyError, FileNotFoundError):
            return self._home.policy()
        return None

    @property
    def _policies(self) -> Policies:
        return Policies(self._signer, self._seal(), self.place())

    def _seal(self) -> Seal:
        return Seal(self._home.pin_secret())

    def _change(self, change: Callable[[Book], Book]) -> Book:
        with locked(self._home.keys):
            before = book = self.read()
            if files := earlier.files(self._home):
                book = earlier.carried(self._home, book, self._signer)
            book = change(book.under(signer := self._signer)).under(signer)
            if book != before:
                self._write(book)
            for file in files:
                with suppress(FileNotFoundError):
                    file.unlink()
            return book

    def _write(self, book: Book) -> None:
        fields = {field.name: getattr(book, field.name) for field in dataclasses.fields(book)}
        fields["checksum"] = sha256(msgspec.json.encode(fields))
        write_file(self._home.decisions_file, msgspec.json.format(msgspec.json.encode(fields)))
