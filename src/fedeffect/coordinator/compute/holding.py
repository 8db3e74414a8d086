"""The job in which a worker gives this coordinator's shares. Other jobs have no use for the ciphers."""

from pathlib import Path

from msgspec import msgpack

from fedeffect.coordinator.compute.jobs import request_at
from fedeffect.disclosure.sealing.batches import Batch
from fedeffect.disclosure.sealing.envelopes import Addressee
from fedeffect.disclosure.sealing.shares import Refused, Shares, Wanted, give
from fedeffect.messages.sections import sections_of
from fedeffect.messages.summaries import sealed_layout


def shares(request: Path, asked: bytes, addressee: Addressee) -> Shares:
    """`asked` has what is wanted and the fixed batches. Pickling a thousand labels would hold up the node."""
    wanted, fixed = msgpack.decode(asked, type=tuple[Wanted, list[Batch]])
    sections, place = sections_of(request_at(request)), wanted.scope.section
    layout = sealed_layout(sections[place].request) if place < len(sections) else None
    if layout is None:
        raise Refused("This request asks for no sealed sums.")
    return give(layout, fixed, wanted, addressee)
