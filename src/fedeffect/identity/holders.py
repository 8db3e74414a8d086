"""Refuses the certificate of a coordinator that has been removed, which its root would still vouch for."""

import ssl
from collections.abc import Callable

from fedeffect.identity import pki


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
