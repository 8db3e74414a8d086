"""Certificates: a member's role and name are its certificate's, and its key never leaves its machine.

A network has two roots. One signs coordinators and the other signs everybody else, so TLS itself
keeps a site or an analyst from posing as a coordinator, or from reaching the replication port.
Members do not check host names: a coordinator's certificate is good behind any proxy or address.

Only a root binds a name to a key. It signs a coordinator's renewals in advance. Anybody else's are signed by
a coordinator, and count only for the key and name of the root's certificate that they enclose, which is the
member's *enrolment*. journal/renewal.md has the reasons.
"""

import datetime as dt
import hashlib
import ipaddress
import time
from itertools import pairwise
from typing import Any, get_args

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedeffect.identity.roles import Role

DAY_S = 86_400
MEMBER_DAYS = 397  # as is usual for TLS certificates
RENEWALS = 50  # that a coordinator is given: 19 years' worth, so they run out just before the root does
ROOT_DAYS = 20 * 365  # long, since a new root means enrolling everybody again
BACKDATE = dt.timedelta(days=2)  # a machine whose clock is behind must still accept a new certificate
MAX_NAME_BYTES = 64  # X.509's limit on a common name
_GENERATION, _ENROLLED, _FINAL = NameOID.GENERATION_QUALIFIER, NameOID.DN_QUALIFIER, NameOID.TITLE
_ENROLMENT = x509.ObjectIdentifier("2.5.4.36")  # X.520's userCertificate
_MALFORMED = (
    *(ValueError, TypeError, KeyError, UnsupportedAlgorithm),
    *(x509.InvalidVersion, x509.DuplicateExtension, x509.UnsupportedGeneralNameType),
)

Key = ec.EllipticCurvePrivateKey


class CertificateError(ValueError):
    """A name, request or certificate that cannot be used."""


class Identity(msgspec.Struct, frozen=True):
    role: Role
    name: str

    def __post_init__(self) -> None:
        if self.role not in get_args(Role):
            raise CertificateError(f"{self.role!r} is not a role; use one of {', '.join(get_args(Role))}")
        name = self.name
        if not name.isprintable() or name != name.strip() or "/" in name or name in ("", ".", ".."):
            raise CertificateError(f"{name!r} cannot be a name: use printable text without a slash")
        if len(name.encode()) > MAX_NAME_BYTES:
            raise CertificateError(f"the name {name!r} is longer than {MAX_NAME_BYTES} bytes")


class Credential(msgspec.Struct, frozen=True):
    """What a certificate says. `serial` is in lower-case hexadecimal; the times are in Unix seconds."""

    identity: Identity
    serial: str
    expires: float
    issued: float
    generation: int = 0
    """How often the member had been revoked when it was signed: see `revocations`. For a coordinator, the
    revision of the list that it had joined in."""
    issuer: str = ""
    """Names the root that signed it."""
    first_issued: float | None = None
    """For a coordinator that was renewed or moved, when its first of this generation was signed."""
    lifetime_s: float = MEMBER_DAYS * DAY_S
    is_final: bool = False
    """The authority has ruled out its renewal."""

    @property
    def renews_at(self) -> float:
        """A third of the way through its life, so a machine can be off for the rest."""
        return self.expires - 2 * self.lifetime_s / 3

    @property
    def overdue_at(self) -> float:
        return self.expires - self.lifetime_s / 3

    @property
    def enrolled(self) -> float:
        return self.first_issued or self.issued

    def is_later(self, generation: int, signed_until: int) -> bool:
        """Whether a coordinator's is of this generation at least, or it enrolled after that time, if there is
        one. An old copy of the authority knows no later generation."""
        return self.generation >= generation or 0 < signed_until < self.enrolled


def new_key() -> Key:
    return ec.generate_private_key(ec.SECP256R1())


def key_to_pem(key: Key) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def key_from_pem(pem: bytes) -> Key:
    try:
        key = serialization.load_pem_private_key(pem, password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise CertificateError("the private key cannot be read") from error
    if not isinstance(key, Key):
        raise CertificateError("the private key is not an elliptic-curve key")
    return key


def signing_request(key: Key, identity: Identity, renews: Credential | None = None) -> str:
    subject = _subject(identity, renews.generation, renews.enrolled) if renews else _subject(identity)
    request = x509.CertificateSigningRequestBuilder().subject_name(subject)
    return request.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def requested_identity(request_pem: str) -> Identity:
    """Who a request claims to be, for the operator to confirm before signing."""
    return _identity(_load_request(request_pem).subject)


def root_certificate(key: Key, label: str) -> str:
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, label)])
    return _sign(_authority(name, key.public_key(), key), key)


def issuer_certificate(certificate_pem: str, root_pem: str, root_key: Key) -> str:
    """Lets a coordinator's key sign renewals. It has the root's own name, so it is self-issued, and does not
    count towards the root's path length of zero (RFC 5280, 4.2.1.9)."""
    name = _name(root_pem)
    return _sign(_authority(name, _load_certificate(certificate_pem).public_key(), root_key), root_key)


def _authority(name: x509.Name, public_key: Any, root_key: Key) -> x509.CertificateBuilder:
    return (
        _builder(name, public_key, name, root_key, time.time(), ROOT_DAYS * DAY_S)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_key_usage(signs_certificates=True), critical=True)
    )


def member_certificate(
    request_pem: str,
    root_pem: str,
    root_key: Key,
    days: float,
    host: str | None,
    generation: int = 0,
    *,
    is_final: bool = False,
) -> str:
    """Sign a request. Only its key, role and name are taken from it, never its extensions.

    A coordinator's certificate also names its `host`, which its peers check. Unless its generation rises, it
    keeps the time of enrolment that the request states, so a removed one does not pass for a newcomer.
    """
    request, now = _load_request(request_pem), time.time()
    is_renewal = host is not None and generation <= _number(request.subject, _GENERATION)
    enrolled = _number(request.subject, _ENROLLED) if is_renewal else 0
    subject = _subject(_identity(request.subject), generation, min(enrolled, now), is_final)
    builder = _member(subject, request.public_key(), _name(root_pem), root_key, now, days * DAY_S, host)
    return _sign(builder, root_key)


def reissued(certificate_pem: str, root_pem: str, root_key: Key, host: str, start: float) -> str:
    """A coordinator's certificate for another host or time, with the same key, generation and enrolment."""
    held, key = credential(certificate_pem), _load_certificate(certificate_pem).public_key()
    subject = _subject(held.identity, held.generation, held.enrolled, held.is_final)
    lifetime_s = held.expires - start if held.is_final else held.lifetime_s
    return _sign(_member(subject, key, _name(root_pem), root_key, start, lifetime_s, host), root_key)


def renewed(certificate_der: bytes, issuer_pem: str, issuer_key: Key, now: float) -> str:
    """A member's next certificate, followed by its issuer's. It keeps the serial number, to be revoked by.

    It is valid from the enrolment on, so a clock that was ahead at the renewal locks nobody out.
    """
    first = _enrolment(x509.load_der_x509_certificate(certificate_der))
    held = credential(certificate_der)
    span_s = now + held.lifetime_s - held.issued
    builder = _member(
        first.subject, first.public_key(), _name(issuer_pem), issuer_key, held.issued, span_s, None
    )
    enclosed = x509.UnrecognizedExtension(_ENROLMENT, first.public_bytes(serialization.Encoding.DER))
    return (
        _sign(builder.add_extension(enclosed, critical=False), issuer_key, first.serial_number) + issuer_pem
    )


def _member(
    subject: x509.Name,
    public_key: Any,
    issuer: x509.Name,
    issuer_key: Key,
    start: float,
    lifetime_s: float,
    host: str | None,
) -> x509.CertificateBuilder:
    purposes = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if _identity(subject).role == "coordinator":
        purposes.append(ExtendedKeyUsageOID.SERVER_AUTH)
    builder = (
        _builder(subject, public_key, issuer, issuer_key, start, lifetime_s)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(_key_usage(signs_certificates=False), critical=True)
        .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
    )
    if host is None:
        return builder
    return builder.add_extension(x509.SubjectAlternativeName([_host_name(host)]), critical=False)


def _enrolment(certificate: x509.Certificate) -> x509.Certificate:
    for extension in certificate.extensions:
        if extension.oid == _ENROLMENT:
            return x509.load_der_x509_certificate(extension.value.public_bytes())
    return certificate


def credential(certificate: str | bytes) -> Credential:
    """Read a certificate: PEM text from a file, or DER bytes from a TLS handshake.

    A renewal gives only the expiry. All else is its enrolment's.
    """
    if isinstance(certificate, str):
        parsed = _load_certificate(certificate)
    else:
        parsed = x509.load_der_x509_certificate(certificate)
    first = _enrolment(parsed)
    issued = (first.not_valid_before_utc + BACKDATE).timestamp()
    return Credential(
        _identity(first.subject),
        f"{first.serial_number:x}",
        parsed.not_valid_after_utc.timestamp(),
        issued,
        _number(first.subject, _GENERATION),
        _short_name(first.issuer),
        _number(first.subject, _ENROLLED) or None,
        first.not_valid_after_utc.timestamp() - issued,
        bool(first.subject.get_attributes_for_oid(_FINAL)),
    )


def vouched(certificate_der: bytes, root_pem: str) -> Credential | None:
    """The certificate's holder, if the root itself has certified its key, however long ago."""
    try:
        certificate = x509.load_der_x509_certificate(certificate_der)
        first = _enrolment(certificate)
        first.verify_directly_issued_by(_load_certificate(root_pem))
        return credential(certificate_der) if first.public_key() == certificate.public_key() else None
    except (InvalidSignature, *_MALFORMED):
        return None


def is_chain(certificates_pem: str) -> bool:
    """Whether each certificate was signed with the key of the next."""
    try:
        for certificate, issuer in pairwise(x509.load_pem_x509_certificates(certificates_pem.encode())):
            certificate.verify_directly_issued_by(issuer)
    except (InvalidSignature, *_MALFORMED):
        return False
    return True


def issuer_name(root_pem: str) -> str:
    """The `issuer` of whatever this root signs."""
    return _short_name(_name(root_pem))


def _name(certificate_pem: str) -> x509.Name:
    return _load_certificate(certificate_pem).subject


def _short_name(root: x509.Name) -> str:
    return hashlib.sha256(root.public_bytes()).hexdigest()[:12]


def certifies(certificate_pem: str, key: Key) -> bool:
    return _load_certificate(certificate_pem).public_key() == key.public_key()


def has_key_of(certificate_pem: str, request_pem: str) -> bool:
    certificate = _load_certificate(certificate_pem)
    return certificate.public_key() == _load_request(request_pem).public_key()


def to_der(certificate_pem: str) -> bytes:
    return _load_certificate(certificate_pem).public_bytes(serialization.Encoding.DER)


def signature(content: bytes, key: Key) -> bytes:
    return key.sign(content, ec.ECDSA(hashes.SHA256()))


def signer(content: bytes, signed: bytes, certificate_der: bytes, root_pem: str) -> Credential | None:
    """The certificate's holder, if it has signed the content and the root has signed it, however long ago."""
    holder = vouched(certificate_der, root_pem)
    return holder if holder and is_signed_by(content, signed, certificate_der) else None


def is_signed_by(content: bytes, signed: bytes, certificate_der: bytes) -> bool:
    key = x509.load_der_x509_certificate(certificate_der).public_key()
    if not isinstance(key, ec.EllipticCurvePublicKey):
        return False
    try:
        key.verify(signed, content, ec.ECDSA(hashes.SHA256()))
    except InvalidSignature:
        return False
    return True


def _subject(
    identity: Identity, generation: int = 0, enrolled: float = 0, is_final: bool = False
) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role),
            x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
            *[x509.NameAttribute(_GENERATION, str(generation))] * bool(generation),
            *[x509.NameAttribute(_ENROLLED, str(int(enrolled)))] * bool(enrolled),
            *[x509.NameAttribute(_FINAL, "final")] * is_final,
        ]
    )


def _number(subject: x509.Name, name: x509.ObjectIdentifier) -> int:
    try:
        return next((int(each.value) for each in subject.get_attributes_for_oid(name)), 0)
    except ValueError:
        raise CertificateError("the subject's qualifiers must be whole numbers") from None


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def _identity(subject: x509.Name) -> Identity:
    roles = subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    names = subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    if len(roles) != 1 or len(names) != 1:
        raise CertificateError("the subject must hold one role (OU) and one name (CN)")
    role: Any = roles[0].value
    return Identity(role, str(names[0].value))


def _load_certificate(pem: str) -> x509.Certificate:
    try:
        certificate = x509.load_pem_x509_certificate(pem.encode())
        first = _enrolment(certificate)
        _ = first.subject, first.issuer, certificate.public_key()  # these are parsed on demand
    except _MALFORMED as error:
        raise CertificateError("the certificate is damaged") from error
    return certificate


def _load_request(pem: str) -> x509.CertificateSigningRequest:
    try:
        request = x509.load_pem_x509_csr(pem.encode())
    except ValueError as error:
        raise CertificateError("this is not a certificate request") from error
    if not request.is_signature_valid:
        raise CertificateError("the request was not signed with the key that it names")
    return request


def _builder(
    subject: x509.Name, public_key: Any, issuer: x509.Name, issuer_key: Key, start: float, lifetime_s: float
) -> x509.CertificateBuilder:
    begins = dt.datetime.fromtimestamp(start, dt.UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .not_valid_before(begins - BACKDATE)
        .not_valid_after(begins + dt.timedelta(seconds=lifetime_s))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), critical=False
        )
    )


def _key_usage(*, signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not signs_certificates,
        key_cert_sign=signs_certificates,
        crl_sign=signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )


def _sign(builder: x509.CertificateBuilder, key: Key, serial: int | None = None) -> str:
    certificate = builder.serial_number(serial or x509.random_serial_number()).sign(key, hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM).decode()
