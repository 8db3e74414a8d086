"""Keeps the local log in `HOME/decisions.json`, where the node and the hospital's commands all change it."""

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
from fedeffect.site.decisions.keys import Seal, Signer
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.policies import Policies
from fedeffect.site.home import SAVING_S, SiteHome
from fedeffect.support.disk import locked
from fedeffect.wire.decisions import Decision, Exchanged

_COPYING_S = 0.05  # by judgement, longer than it takes to write a policy file


def _decoded(content: bytes) -> LocalLog:
    """Release 0.5.0 wrote no checksum."""
    fields = msgspec.json.decode(content, type=dict[str, object])
    if fields.pop("checksum", None) not in (None, sha256(msgspec.json.encode(fields))):
        raise msgspec.DecodeError("it does not match its checksum")
    return msgspec.json.decode(content, type=LocalLog)


class DecisionStore:
    def __init__(self, home: SiteHome) -> None:
        self._home = home
        self._last: tuple[bytes, LocalLog] | None = None
        self._in_force: tuple[LocalLog, Policy, Policy] | None = None
        self._known_signer: tuple[list[bytes], Signer] | None = None

    @property
    def _signer(self) -> Signer:
        """A grant may be accepted while a node runs."""
        key, *certificates = (self._home.keys / f"{name}.pem" for name in ("key", "certificate", "members"))
        contents = [path.read_bytes() for path in (key, *certificates)]
        if (known := self._known_signer) is None or known[0] != contents:
            known = self._known_signer = contents, Signer(read_key(key), *map(read_certificate, certificates))
        return known[1]

    def read(self) -> LocalLog:
        """A damaged file may have held a withdrawal that the network never heard of, so it is a doubt."""
        try:
            content = self._home.decisions_file.read_bytes()
        except FileNotFoundError:
            return LocalLog()
        last = self._last
        if last is None or last[0] != content:
            try:
                local_log = _decoded(content)
            except (msgspec.DecodeError, UnicodeDecodeError):
                local_log = LocalLog((Decision(kind="doubt", name=f"damage/{secrets.token_hex(8)}"),))
            last = self._last = content, local_log
        return last[1]

    def is_withdrawn(self) -> bool:
        return self._home.withdrawn_file.exists() or self.read().is_withdrawn

    def is_silent(self) -> bool:
        """Whether the site waits for a person to run `site rejoin`."""
        return self.is_withdrawn() or bool(self.read().log.standing("doubt"))

    def withdraw(self) -> None:
        self._change(lambda local_log: local_log.withdraw(self._signer, secrets.token_hex(8)))

    def rejoin(self) -> None:
        self._change(lambda local_log: local_log.rejoin(self._signer, secrets.token_hex(8)))

    def reject(self, *studies: str) -> None:
        self._change(lambda local_log: local_log.reject(self._signer, studies))

    def rejected(self) -> set[str]:
        return self.read().log.rejected

    def accept_seating(self, content: bytes) -> None:
        self._change(lambda local_log: local_log.accept_seating(self._signer, secrets.token_hex(8), content))

    def accept_nobody(self) -> None:
        """Every machine makes the same entry. It is unsigned, so it takes nothing from a real acceptance."""
        self._change(
            lambda local_log: local_log.learn(self._signer, [Decision(kind="seating", name="seating/nobody")])
        )

    def seatings(self) -> list[bytes]:
        """Those that stand, oldest first. One that the hospital has not signed is none of its own."""
        return [
            each.content for each in self.read().log.standing("seating") if self._signer.is_hospitals(each)
        ]

    def learn(self, reply: Exchanged, node: str = "", *, is_news: bool = False) -> LocalLog:
        return self._change(lambda local_log: local_log.exchanged(self._signer, reply, node, is_news=is_news))

    def carry_over(self) -> LocalLog:
        return self._change(lambda local_log: local_log)

    def enter_policy(self) -> LocalLog:
        return self._change(self._with_file)

    def accept_policy(self) -> None:
        self._change(
            lambda local_log: self._policies.accept(local_log, self._home.policy(), secrets.token_hex(8))
        )

    def mistake(self) -> Decision:
        """One that is not entered here."""
        return self._policies.mistake(secrets.token_hex(8))

    def is_stricter_than(self, policy: Policy) -> bool:
        """Whether the file may have a restriction that this policy lacks."""
        file = self._readable_file()
        return not (file and policy.is_within(file))

    def claim_mistakes(self) -> None:
        self._change(lambda local_log: self._policies.claim_mistakes(local_log))

    def end_mistakes(self) -> None:
        self._change(lambda local_log: self._policies.end_mistakes(local_log, secrets.token_hex(8)))

    def place(self) -> str:
        """Names this machine and this home, whatever disk is put in it."""
        place = f"{socket.gethostname()}:{self._home.path.resolve()}".encode(errors="replace")
        return hmac.digest(self._home.pin_secret(), place, "sha256")[:8].hex()

    def note_policies(self) -> None:
        self._change(lambda local_log: self._policies.note(local_log, self._home.policy()))

    def policy(self) -> Policy:
        """The policy in force."""
        local_log, own = self.read(), self._home.policy()
        if (last := self._in_force) is None or last[0] is not local_log or last[1] != own:
            last = self._in_force = local_log, own, self._policies.in_force(local_log, own)
        return last[2]

    def coming_policy(self) -> Policy:
        """The policy that will be in force once a node has seen the file."""
        own, local_log = self._home.policy(), self.read()
        return self._policies.in_force(self._with_file(local_log), own) if local_log.entries else own

    def has_settled(self, local_log: LocalLog, policy: Policy) -> bool:
        """Whether this policy is in force, and the local log has the file."""
        return local_log.policy == self._seal().fingerprint(self._home.policy()) and policy == self.policy()

    def _with_file(self, local_log: LocalLog) -> LocalLog:
        """A file that is being saved or copied is no decision, so a change counts once it has lain still."""
        file, nonce = self._readable_file(), secrets.token_hex(8)
        later = (
            self._policies.enter(local_log, file, nonce)
            if file
            else self._policies.enter_mistake(local_log, nonce)
        )
        if later is local_log:
            return local_log
        time.sleep(_COPYING_S if file and file != Policy() else SAVING_S)
        return later if file == self._readable_file() else local_log

    def _readable_file(self) -> Policy | None:
        with suppress(PolicyError, FileNotFoundError):
            return self._home.policy()
        return None

    @property
    def _policies(self) -> Policies:
        return Policies(self._signer, self._seal(), self.place())

    def _seal(self) -> Seal:
        return Seal(self._home.pin_secret())

    def _change(self, change: Callable[[LocalLog], LocalLog]) -> LocalLog:
        with locked(self._home.keys):
            before = local_log = self.read()
            if files := earlier.files(self._home):
                local_log = earlier.carried(self._home, local_log, self._signer)
            local_log = change(local_log.under(signer := self._signer)).under(signer)
            if local_log != before:
                self._write(local_log)
            for file in files:
                with suppress(FileNotFoundError):
                    file.unlink()
            return local_log

    def _write(self, local_log: LocalLog) -> None:
        fields = {field.name: getattr(local_log, field.name) for field in dataclasses.fields(local_log)}
        fields["checksum"] = sha256(msgspec.json.encode(fields))
        write_file(self._home.decisions_file, msgspec.json.format(msgspec.json.encode(fields)))
