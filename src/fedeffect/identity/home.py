"""A member's folder. Every role has the same layout.

network.toml             the network's name and its coordinators' addresses
keys/key.pem             the private key, made here and never sent
keys/certificate.pem     this member's role and name
keys/coordinators.pem    the root that signs coordinators
keys/members.pem         the root that signs everybody else
keys/renewals.toml       a coordinator's later certificates, and the one with which it renews members'
coordinator.toml         a coordinator's optional settings
proxy.toml               any other member's web proxy, if it needs one
site.toml, policy.toml   a site's table, and what it may release
data/                    mutable state; losing it loses no key and no setting
mark                     how far the ledger had got when this member last called
record/                  what must outlast `data`: a site's releases, a coordinator's revocations
"""

import hashlib
import os
import secrets
import ssl
import tempfile
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec
import tomli_w

from fedeffect.identity import pki, tls
from fedeffect.identity.addresses import HomeError, Network
from fedeffect.identity.owner import give_file
from fedeffect.identity.revocations import marks_of
from fedeffect.study import strict
from fedeffect.support.disk import sync_path

T = TypeVar("T")


class Renewals(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A coordinator's `own` certificates, in order, and that as the `issuer` of other members' renewals."""

    own: tuple[str, ...]
    issuer: str


class Grant(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The authority's answer to an enrolment request. Nothing in it is secret."""

    certificate: str
    coordinators_root: str
    members_root: str
    network: Network
    revoked: tuple[str, ...] = ()
    """The marks of revoked certificates, for a coordinator: it may restore a backup that lacks them."""
    renewals: Renewals | None = None
    replaced: dict[str, int] = {}
    """For a coordinator, as `Home.replaced` gives it."""


@dataclass(frozen=True)
class Home:
    path: Path

    @property
    def data(self) -> Path:
        return self.path / "data"

    @property
    def keys(self) -> Path:
        return self.path / "keys"

    @property
    def renewals_file(self) -> Path:
        return self.keys / "renewals.toml"

    @property
    def granted_file(self) -> Path:
        """The names of the coordinators in the last grant, which a person has accepted."""
        return self.keys / "granted-coordinators"

    def revoked(self) -> set[str]:
        """The marks of the revoked certificates that this home has been told of."""
        return marks_of(
            mark for path in self.path.glob("record/revoked/*.json") for mark in _read_serials(path)
        )

    def keep_revoked(self, serials: Collection[str]) -> None:
        """Records revocations. Each call writes its own file, so none can undo another."""
        content = msgspec.json.encode(sorted(serials))
        (folder := self.path / "record" / "revoked").mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file(folder / f"{hashlib.sha256(content).hexdigest()[:16]}.json", content)
        for parent in folder.parents[:2]:
            sync_path(parent)

    def replaced(self) -> dict[str, int]:
        """For each coordinator that has been replaced, the time by which the lost machines had enrolled."""
        return read_toml(self._replaced_file, dict[str, int]) if self._replaced_file.exists() else {}

    def keep_replaced(self, replaced: Mapping[str, int]) -> None:
        self._replaced_file.parent.mkdir(mode=0o700, exist_ok=True)
        write_toml(self._replaced_file, dict(sorted([*self.replaced().items(), *replaced.items()])))

    @property
    def _replaced_file(self) -> Path:
        return self.path / "record" / "replaced.toml"

    def network(self) -> Network:
        self._require_enrolment()
        return read_toml(self.path / "network.toml", Network)

    def network_saved_at(self) -> float:
        return (self.path / "network.toml").stat().st_mtime

    def learn(self, later: Network) -> Network:
        """Takes in a later revision of the coordinators' addresses, unless another process has."""
        if (network := self.network()).revision < later.revision:
            write_toml(self.path / "network.toml", network := network.updated(later))
        return network

    def credential(self) -> pki.Credential:
        self._require_enrolment()
        return pki.credential(read_certificate(self.keys / "certificate.pem"))

    def coordinator(self) -> pki.Identity:
        """Raises unless this is a coordinator's home."""
        if (own := self.credential().identity).role != "coordinator":
            raise HomeError(f"{self.path} is the home of the {own.role} {own.name!r}, not of a coordinator")
        return own

    def request_enrolment(self, identity: pki.Identity) -> str:
        """Make a key, and return the request for the authority to sign. Renewal starts the same way.

        The key in use stays in use until the grant is accepted. Each request has a new key, since the last
        may have been signed and revoked, and a grant for any of them can be accepted.
        """
        self.keys.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file(self.keys / f"next-key-{secrets.token_hex(4)}.pem", pki.key_to_pem(key := pki.new_key()))
        held = None
        if identity.role == "coordinator":
            with suppress(FileNotFoundError, ValueError):  # a damaged certificate is mended by enrolling
                held = self.credential()
        return pki.signing_request(key, identity, held)

    def accept(self, grant: Grant) -> pki.Credential:
        """Install a grant. After a crash part-way, accepting it again finishes the job."""
        later = (*grant.renewals.own, grant.renewals.issuer) if grant.renewals else ()
        for certificate in (grant.certificate, grant.coordinators_root, grant.members_root, *later):
            pki.to_der(certificate)  # so that a damaged grant replaces nothing
        matching = []
        for path in (*self.keys.glob("next-key*.pem"), *self.keys.glob("key.pem")):
            with suppress(HomeError):  # a damaged key is mended by enrolling
                if pki.certifies(grant.certificate, read_key(path)):
                    matching.append(path)
        if not matching:
            raise HomeError(f"this grant answers a request that was not made in {self.path}")
        granted, own = pki.credential(grant.certificate), self._own_list_for(grant)
        # A grant may predate a change of coordinators, or come from an old copy of the authority.
        if knows_later := own and own.revision > grant.network.revision:
            self.check_generation(granted)
            self._check_host(grant, granted.identity)
        write_file(self.granted_file, "\n".join(grant.network.by_name).encode())
        if grant.revoked:
            self.keep_revoked(grant.revoked)
        if grant.replaced:
            self.keep_replaced(grant.replaced)
        if not knows_later:
            network = own.updated(grant.network) if own and not grant.network.is_local else grant.network
            write_toml(self.path / "network.toml", network)
        write_file(self.keys / "coordinators.pem", grant.coordinators_root.encode())
        write_file(self.keys / "members.pem", grant.members_root.encode())
        if grant.renewals:
            write_toml(self.renewals_file, grant.renewals)
        write_file(self.keys / "certificate.pem", grant.certificate.encode())
        matching[0].replace(self.keys / "key.pem")
        if granted.identity.role != "coordinator":  # a move is granted to whichever key was signed last
            for unused in self.keys.glob("next-key*.pem"):
                unused.unlink()
        sync_path(self.keys)
        return granted

    def renewals(self) -> Renewals | None:
        """None unless it is a coordinator with a grant from 0.5.0 or later."""
        return read_toml(self.renewals_file, Renewals) if self.renewals_file.exists() else None

    def renew(self, certificate: str) -> None:
        if not pki.certifies(certificate, read_key(self.keys / "key.pem")):
            raise HomeError(f"the renewal is not for the present key of {self.path}")
        if not pki.is_chain(certificate):
            raise HomeError("the renewal was not signed by the coordinator that it names")
        write_file(self.keys / "certificate.pem", certificate.encode())

    def check_generation(self, held: pki.Credential) -> None:
        """Refuses a coordinator's certificate that the others would take for a removed one's."""
        name = held.identity.name
        if held.identity.role == "coordinator" and not self.network().is_current(held):
            raise HomeError(
                f"the certificate for {self.path} is from before {name} was last added to the network; run "
                "`fedeffect enrol renew`, and have that signed. If an older copy of the authority has just "
                f"signed it, check that machine's clock, or first copy {self.path / 'network.toml'} into it"
            )

    def _check_host(self, grant: Grant, identity: pki.Identity) -> None:
        """A coordinator's certificate names its host, and its peers dial no other."""
        network, name = self.network(), identity.name
        if identity.role != "coordinator" or network.since.get(name, 0) <= grant.network.since.get(name, 0):
            return
        if (host := network.coordinator(name).host) != grant.network.coordinator(name).host:
            raise HomeError(
                f"this grant is from before {name} moved to {host}, so {self.path} keeps its "
                "certificate. For a new one, give `fedeffect network move` again with that address"
            )

    def _own_list_for(self, grant: Grant) -> Network | None:
        """This home's list of coordinators, if it is already in the grant's network."""
        try:
            is_ours = read_certificate(self.keys / "coordinators.pem") == grant.coordinators_root
            return self.network() if is_ours else None
        except (FileNotFoundError, HomeError):
            return None

    def client_context(self) -> tls.Following:
        """For dialling a coordinator."""
        return self._context(ssl.PROTOCOL_TLS_CLIENT, "coordinators.pem")

    def server_context(self) -> ssl.SSLContext:
        """For a coordinator's public port: any member of the network, and nobody else."""
        context = self._context(ssl.PROTOCOL_TLS_SERVER, "coordinators.pem", "members.pem")
        context.num_tickets = 0  # so every connection shows its certificate afresh
        return context

    def _context(self, protocol: int, *roots: str) -> tls.Following:
        self._require_enrolment()
        try:
            return tls.Following.of(
                protocol, *(self.keys / name for name in ("certificate.pem", "key.pem", *roots))
            )
        except ssl.SSLError:  # which names no file
            for name in ("certificate.pem", *roots):
                read_certificate(self.keys / name)
            read_key(self.keys / "key.pem")
            raise

    def _require_enrolment(self) -> None:
        if not (self.keys / "key.pem").exists():
            raise HomeError(f"{self.path} is not the home of an enrolled member: it has no keys/key.pem")


def read_certificate(path: Path) -> str:
    try:
        pki.to_der(text := path.read_text(encoding="utf-8"))
    except ValueError as error:
        raise _damaged(path) from error
    return text


def read_key(path: Path) -> pki.Key:
    try:
        return pki.key_from_pem(path.read_bytes())
    except ValueError as error:
        raise _damaged(path) from error


def _damaged(path: Path) -> HomeError:
    enrol = ", or enrol again with `fedeffect enrol request`" * (path.parent.name == "keys")
    return HomeError(f"{path} is damaged. Put back a sound copy{enrol}")


def _read_serials(path: Path) -> list[str]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[str])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise HomeError(f"{path} is damaged. Delete it, and check `fedeffect network members`") from error


def read_toml(path: Path, kind: type[T]) -> T:
    return strict.read_settings(path, kind, HomeError)


def write_toml(path: Path, value: msgspec.Struct | Mapping[str, int]) -> None:
    write_file(path, tomli_w.dumps(msgspec.to_builtins(value), multiline_strings=True).encode())


def write_file(path: Path, content: bytes) -> None:
    """Replace a file in one step, readable by its owner only, so a crash never leaves half of it."""
    descriptor, name = tempfile.mkstemp(dir=path.parent, prefix=".")
    scratch = Path(name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            give_file(descriptor, path)
            file.write(content)
        sync_path(scratch)
        scratch.replace(path)
    except BaseException:
        with suppress(OSError):
            scratch.unlink()
        raise
    sync_path(path.parent)
