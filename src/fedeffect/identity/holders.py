"""Refuses the certificate of a coordinator that has been removed, which its root would still vouch for."""

import math
import ssl
from collections.abc import Callable, Mapping

from fedeffect.identity import pki


def trust_only(context: ssl.SSLContext, generations: Callable[[], Mapping[str, int]]) -> ssl.SSLContext:
    """Makes a handshake fail, before any call is sent, unless the other end has one of these names, and at
    least that name's generation."""

    class Named(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            held = holder_of(self)
            if held.generation < generations().get(name := held.identity.name, math.inf):
                error = ssl.SSLCertVerificationError(f"this {name} is not one of the coordinators")
                error.verify_message = str(error)
                raise error

    context.sslobject_class = Named
    return context


def holder_of(session: ssl.SSLObject) -> pki.Credential:
    return pki.credential(session.getpeercert(binary_form=True) or b"")
