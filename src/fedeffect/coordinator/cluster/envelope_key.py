"""A coordinator's key for the envelopes of sealed sums. It is in no backup, and nothing needs it for long."""

import logging
from contextlib import suppress

from msgspec.structs import replace

from fedeffect.coordinator.cluster.seats import KeyPair
from fedeffect.disclosure.sealing.envelopes import new_key, public_key
from fedeffect.identity import pki
from fedeffect.identity.home import Home, read_certificate, read_key, write_file
from fedeffect.wire.committee import KEY_BYTES, EnvelopeKey

log = logging.getLogger(__name__)


def key_pair_of(home: Home) -> KeyPair:
    private = _stored_or_new(home)
    public = EnvelopeKey(home.coordinator().name, public_key(private))
    certificate = pki.to_der(read_certificate(home.keys / "certificate.pem"))
    signature = pki.signature(public.signed, read_key(home.keys / "key.pem"))
    return KeyPair(private, replace(public, certificate=certificate, signature=signature))


def _stored_or_new(home: Home) -> bytes:
    """Losing the key only makes sites send the envelopes of open rounds again."""
    path = home.keys / "envelope-key"
    with suppress(FileNotFoundError):
        if len(private := path.read_bytes()) == KEY_BYTES and any(private):
            return private
    private = new_key()
    try:
        write_file(path, private)
    except OSError as error:
        log.error("cannot store a new envelope key, so it lasts until a restart", extra={"cause": str(error)})
    return private
