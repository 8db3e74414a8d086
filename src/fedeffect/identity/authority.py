"""The network's certificate authority: a folder that an operator keeps, best offline.

No node needs it to run. It holds the two root keys, the list of coordinators, and a copy of every
certificate issued, so that a member can be revoked by name, with the revocations so far.
"""

import secrets
import time
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from fedeffect.identity import pki
from fedeffect.identity.addresses import HomeError, Network
from fedeffect.identity.home import (
    Grant,
    Home,
    Renewals,
    read_certificate,
    read_key,
    read_toml,
    write_file,
    write_toml,
)
from fedeffect.identity.revocations import generation_mark, is_revoked, next_generation


@dataclass(frozen=True)
class Authority:
    path: Path

    @classmethod
    def create(cls, path: Path, network: Network) -> "Authority":
        if (path / "network.toml").exists():
            raise HomeError(f"{path} already holds a network; choose another folder")
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        (path / "issued").mkdir(exist_ok=True)
        for root in ("coordinators", "members"):
            key = pki.new_key()
            label = f"fedeffect {root} {secrets.token_hex(8)}"
            write_file(path / f"{root}.key", pki.key_to_pem(key))
            write_file(path / f"{root}.pem", pki.root_certificate(key, label).encode())
        write_toml(path / "network.toml", network)
        return cls(path)

    def network(self) -> Network:
        return read_toml(self.path / "network.toml", Network)

    def sign(
        self,
        request_pem: str,
        identity: pki.Identity,
        days: float = pki.MEMBER_DAYS,
        *,
        is_final: bool = False,
    ) -> Grant:
        """Grant a request, if it asks for the role and name that the operator expects."""
        asked = pki.requested_identity(request_pem)
        if asked != identity:
            raise pki.CertificateError(
                f"the request is for the {asked.role} {asked.name!r}, "
                f"not the {identity.role} {identity.name!r}"
            )
        revoked = self.revoked()
        root, host, generation = "members", None, next_generation(identity, self._issuer(), revoked)
        if identity.role == "coordinator":
            root, host = "coordinators", self.network().coordinator(identity.name).host
            generation = self.network().joined(identity.name)
        for held in self.issued_to(identity) if revoked or generation else ():
            is_void = held.generation < generation or is_revoked(held, revoked)
            if is_void and pki.has_key_of(self._certificate(held), request_pem):
                raise pki.CertificateError(
                    f"the request is for a key that was revoked; have {identity.name} run "
                    "`fedeffect enrol renew` for a new one"
                )
        signed = pki.member_certificate(
            request_pem, self._root(root), self._key(root), days, host, generation, is_final=is_final
        )
        return self._grant(signed)

    def signature(self, content: bytes) -> bytes:
        return pki.signature(content, self._key("members"))

    def regrant(self, coordinator: str) -> Grant | None:
        """A grant for a coordinator's last key at its present address, or None if it has to enrol."""
        issued = self.issued_to(pki.Identity("coordinator", coordinator))
        held = [each for each in issued if self.network().is_current(each)]
        if not held:
            return None
        last = self._certificate(max(held, key=lambda each: each.issued))
        return self._grant(self._reissued(last, [time.time()])[0])

    def _reissued(self, certificate: str, starts: Iterable[float]) -> tuple[str, ...]:
        host = self.network().coordinator(pki.credential(certificate).identity.name).host
        root, key = self._root("coordinators"), self._key("coordinators")
        return tuple(pki.reissued(certificate, root, key, host, start) for start in starts)

    def _grant(self, certificate: str) -> Grant:
        held = pki.credential(certificate)
        write_file(self.path / "issued" / f"{held.serial}.pem", certificate.encode())
        grant = Grant(certificate, self._root("coordinators"), self._root("members"), self.network())
        if held.identity.role != "coordinator":
            return grant
        step_s = held.renews_at - held.issued
        starts = [] if held.is_final else [held.renews_at + n * step_s for n in range(pki.RENEWALS)]
        renewals = Renewals(
            own=(certificate, *self._reissued(certificate, starts)),
            issuer=pki.issuer_certificate(certificate, grant.members_root, self._key("members")),
        )
        return replace(
            grant, revoked=tuple(sorted(self.revoked())), renewals=renewals, replaced=self.replaced()
        )

    def keep_network(self, network: Network) -> None:
        write_toml(self.path / "network.toml", network)

    def is_that_of(self, member: Home) -> bool:
        return read_certificate(member.keys / "coordinators.pem") == self._root("coordinators")

    def enrol(self, path: Path, identity: pki.Identity, days: float = pki.MEMBER_DAYS) -> Home:
        """Request, sign and accept in one step, for a home on the authority's own machine."""
        home = Home(path)
        home.accept(self.sign(home.request_enrolment(identity), identity, days))
        return home

    def issued(self) -> list[pki.Credential]:
        credentials = (
            pki.credential(read_certificate(path)) for path in (self.path / "issued").glob("*.pem")
        )
        return sorted(credentials, key=lambda c: (c.identity.role, c.identity.name, c.expires))

    def sites(self) -> tuple[str, ...]:
        """The sites that hold a certificate which is not revoked."""
        revoked = self.revoked()
        held = (each.identity for each in self.issued() if not is_revoked(each, revoked))
        return tuple(sorted({each.name for each in held if each.role == "site"}))

    def signed_until(self) -> int:
        """No certificate so far is dated later: none of this copy's, and with sound clocks no other's."""
        return int(max([time.time(), *(each.issued for each in self.issued())]))

    def issued_to(self, identity: pki.Identity) -> list[pki.Credential]:
        return [each for each in self.issued() if each.identity == identity]

    def marks_to_revoke(self, identity: pki.Identity, known: Collection[str] = ()) -> set[str]:
        """Those of every certificate issued to a member so far, by any copy of this folder.

        `known` are the network's revocations, which this copy may lack.
        """
        if identity.role == "coordinator":
            raise pki.CertificateError(
                "a coordinator cannot be revoked while it votes; use `fedeffect network shrink`, "
                "after which its keys open nothing"
            )
        issuer, revoked = self._issuer(), self.revoked().union(known)
        generations = range(next_generation(identity, issuer, revoked) + 1)
        serials = [held.serial for held in self.issued_to(identity)]
        return {*serials, *(generation_mark(identity, each, issuer) for each in generations)}

    def revoked(self) -> set[str]:
        return Home(self.path).revoked()

    def keep_revoked(self, serials: Collection[str]) -> None:
        Home(self.path).keep_revoked(serials)

    def replaced(self) -> dict[str, int]:
        return Home(self.path).replaced()

    def keep_replaced(self, coordinator: str, request_pem: str) -> None:
        """Notes that this request's key, which has been granted, takes the place of all earlier ones."""
        issued = self.issued_to(pki.Identity("coordinator", coordinator))
        own = (each.enrolled for each in issued if pki.has_key_of(self._certificate(each), request_pem))
        Home(self.path).keep_replaced({coordinator: int(min(own)) - 1})

    def _certificate(self, held: pki.Credential) -> str:
        return read_certificate(self.path / "issued" / f"{held.serial}.pem")

    def _issuer(self) -> str:
        return pki.issuer_name(self._root("members"))

    def _key(self, root: str) -> pki.Key:
        return read_key(self.path / f"{root}.key")

    def _root(self, root: str) -> str:
        return read_certificate(self.path / f"{root}.pem")
