"""Mutual TLS that takes up a renewed certificate as it runs, and refuses a removed coordinator's."""

import ssl
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

from fedeffect.identity import pki


class Context(ssl.SSLContext):
    @classmethod
    def of(cls, protocol: int, certificate: Path, key: Path, *roots: Path) -> Self:
        context = cls(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load(certificate, key)
        for root in roots:
            context.load_verify_locations(root)
        return context

    def load(self, certificate: Path, key: Path) -> None:
        self.load_cert_chain(certificate, key)


class Following(Context):
    """Each new connection shows the certificate that the files then hold."""

    def load(self, certificate: Path, key: Path) -> None:
        loaded = certificate.read_bytes()
        super().load(certificate, key)
        self._certificate, self._key, self._loaded = certificate, key, loaded

    def follow(self) -> bytes:
        """The certificate that a new connection would show.

        It passes over a pair of files that is half replaced, or is another authority's.
        """
        with suppress(OSError, ValueError):
            latest, before = self._certificate.read_bytes().decode(), self._loaded.decode()
            if (
                latest != before
                and pki.certifies(latest, pki.key_from_pem(self._key.read_bytes()))
                and pki.credential(latest).issuer == pki.credential(before).issuer
            ):
                self.load(self._certificate, self._key)
        return self._loaded

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        self.follow()
        return super().wrap_bio(*arguments, **options)


def trust_only(context: ssl.SSLContext, admits: Callable[[pki.Credential], bool]) -> ssl.SSLContext:
    """Makes a handshake fail, before any call is sent, unless the other end is admitted."""

    class Named(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            if not admits(held := holder_of(self)):
                name = held.identity.name
                error = ssl.SSLCertVerificationError(f"this {name} is not one of the coordinators")
                error.verify_message = str(error)
                raise error

    context.sslobject_class = Named
    return context


def holder_of(session: ssl.SSLObject) -> pki.Credential:
    return pki.credential(session.getpeercert(binary_form=True) or b"")
