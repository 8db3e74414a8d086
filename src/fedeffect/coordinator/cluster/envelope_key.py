"""A coordinator's key for the envelopes of sealed sums. It is in no backup, and is replaced every month.

The key before it is kept until the next replacement, which waits for every study that may have used that one.
"""

import asyncio
import logging
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.cluster.seats import KeyPair
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import records
from fedeffect.disclosure.sealing.envelopes import new_key, public_key
from fedeffect.identity import pki
from fedeffect.identity.home import Home, read_certificate, read_key, write_file
from fedeffect.ledger import Unavailable
from fedeffect.wire.committee import KEY_BYTES, EnvelopeKey

log = logging.getLogger(__name__)

# These are judgements.
LIFETIME_S = 30 * pki.DAY_S
HANDOVER_S = pki.DAY_S
"""A study that is submitted so soon after a key is made may still have envelopes for the one before."""
LOOK_S = 5.0


class _Notes(msgspec.Struct, frozen=True):
    """What follows the key in its file. Release 0.5.0 wrote the key alone."""

    generation: int
    """The certificate's. So a coordinator that is removed and added again, as after a theft, keeps no key."""
    made_at: float
    earlier: bytes = b""


def key_pair_of(home: Home) -> KeyPair:
    """Losing the key only makes sites send the envelopes of open rounds again."""
    private, notes = _stored(home)
    fresh = _Notes(home.credential().generation, time.time())
    if len(private) < KEY_BYTES or not any(private) or (notes or fresh).generation != fresh.generation:
        private, notes = new_key(), None
    try:
        if notes is None:
            _store(home, private, fresh)
    except OSError as error:
        log.error("cannot store its envelope key, so a restart may change it", extra={"cause": str(error)})
    return _signed(home, private, (notes or fresh).earlier)


async def keep_fresh(home: Home, components: Components) -> None:
    while True:
        await asyncio.sleep(LOOK_S)
        try:
            with suppress(Unavailable):
                await replace_if_due(home, components)
        except (OSError, ValueError) as error:
            log.warning("cannot replace its envelope key", extra={"cause": str(error)})
            await asyncio.sleep(pki.DAY_S)


async def replace_if_due(home: Home, components: Components) -> None:
    seats, today = components.seats, components.calendar()
    private, notes = await asyncio.to_thread(_stored, home)
    if notes is None or abs(today - notes.made_at) < LIFETIME_S:
        return
    is_seated = public_key(private) in (await seats.latest()).keys.values()
    if is_seated and not await _has_open_study_from(components, notes.made_at + HANDOVER_S):
        following = replace(notes, made_at=today, earlier=private)
        seats.key_pair = await asyncio.to_thread(_made, home, following)
        log.info("replaced its envelope key")


async def _has_open_study_from(components: Components, before: float) -> bool:
    view = await components.ledger_cache.sync()
    if (oldest := components.ledger_cache.oldest_open) is None:
        return False
    submitted = view.get(records.STUDIES + oldest.id)
    return submitted is None or records.decode_submitted(submitted).time < before


def _made(home: Home, notes: _Notes) -> KeyPair:
    pair = _signed(home, new_key(), notes.earlier)
    if not pki.is_signed_by(pair.public.signed, pair.public.signature, pair.public.certificate):
        raise Unavailable("a grant is half installed")
    _store(home, pair.private, notes)
    return pair


def _signed(home: Home, private: bytes, earlier: bytes) -> KeyPair:
    public = EnvelopeKey(
        home.coordinator().name, public_key(private), earlier=earlier and public_key(earlier)
    )
    certificate = pki.to_der(read_certificate(home.keys / "certificate.pem"))
    signature = pki.signature(public.signed, read_key(home.keys / "key.pem"))
    return KeyPair(private, replace(public, certificate=certificate, signature=signature), earlier)


def _stored(home: Home) -> tuple[bytes, _Notes | None]:
    stored = b""
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        stored = _path(home).read_bytes()
        return stored[:KEY_BYTES], msgspec.json.decode(stored[KEY_BYTES:], type=_Notes)
    return stored[:KEY_BYTES], None


def _store(home: Home, private: bytes, notes: _Notes) -> None:
    write_file(_path(home), private + msgspec.json.encode(notes))


def _path(home: Home) -> Path:
    return home.keys / "envelope-key"
