"""Refuses the certificate of a coordinator that has been removed, which its root would still vouch for."""

import ssl
from collections.abc import Callable, Container

from fedeffect.identity import pki


def trust_only(context: ssl.SSLContext, names: Callable[[], Container[str]]) -> ssl.SSLContext:
    """Makes a handshake fail, before any call is sent, unless the other end has one of these names."""

    class Named(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            if (name := name_of(self)) not in names():
                error = ssl.SSLCertVerificationError(f"{name} is not one of the coordinators")
                error.verify_message = str(error)
                raise error

    context.sslobject_class = Named
    return context


def name_of(session: ssl.SSLObject) -> str:
    return pki.credential(session.getpeercert(binary_form=True) or b"").identity.name
