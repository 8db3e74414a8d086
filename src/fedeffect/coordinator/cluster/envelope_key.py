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
    """Losing the key only makes sites send the envelopes of open rounds again.

    The file ends with the certificate's generation. So a coordinator that is removed and added again, as
    after a theft, makes a new key. Release 0.5.0 wrote the key alone.
    """
    path, generation = home.keys / "envelope-key", b"%d" % home.credential().generation
    stored = b""
    with suppress(FileNotFoundError):
        stored = path.read_bytes()
    private, made_in = stored[:KEY_BYTES], stored[KEY_BYTES:]
    if len(private) < KEY_BYTES or not any(private) or made_in not in (b"", generation):
        private = new_key()
    elif made_in:
        return private
    try:
        write_file(path, private + generation)
    except OSError as error:
        log.error("cannot store its envelope key, so a restart may change it", extra={"cause": str(error)})
    return private
