"""The network's data dictionary, as the ledger has it. Its Nth edition is the record `dictionary/N`."""

from functools import lru_cache

import msgspec

from fedeffect.dictionary.model import NOTHING_DECLARED
from fedeffect.ledger import View
from fedeffect.wire.dictionary_api import Edition

EDITIONS = "dictionary/"


def latest_edition(view: View) -> Edition:
    for _, value in view.scan(EDITIONS, limit=1, reverse=True):
        return decode_edition(value)
    return Edition(number=0, dictionary=NOTHING_DECLARED)


@lru_cache(maxsize=1)
def decode_edition(value: bytes) -> Edition:
    return msgspec.json.decode(value, type=Edition)
