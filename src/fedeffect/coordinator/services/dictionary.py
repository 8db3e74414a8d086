"""The network's data dictionary. Its Nth edition is the ledger's record `dictionary/N`."""

import asyncio
import logging
from functools import lru_cache

import msgspec

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.dictionary.model import NOTHING_DECLARED, DictionaryError
from fedeffect.dictionary.parse import parse_dictionary
from fedeffect.ledger import View
from fedeffect.ledger.interface import MAX_VALUE_BYTES
from fedeffect.planning.cohort.draft import draft
from fedeffect.wire.dictionary_api import Draft, Edition, Proposal

log = logging.getLogger(__name__)

EDITIONS = "dictionary/"


def latest_edition(view: View) -> Edition:
    for _, value in view.scan(EDITIONS, limit=1, reverse=True):
        return _decoded(value)
    return Edition(number=0, dictionary=NOTHING_DECLARED)


@lru_cache(maxsize=1)
def _decoded(value: bytes) -> Edition:
    return msgspec.json.decode(value, type=Edition)


class DictionaryService:
    def __init__(self, components: Components) -> None:
        self._components = components

    async def show(self) -> Edition:
        return latest_edition(await self._components.ledger_cache.sync())

    async def publish(self, proposal: Proposal, by: str) -> Edition:
        """It must follow the edition that it names, so a repeat that comes late cannot undo a later one."""
        try:
            dictionary = parse_dictionary(proposal.dictionary)
        except DictionaryError as error:
            raise Denied(400, str(error)) from error
        latest = await self.show()
        if latest.dictionary == dictionary:
            return latest
        if latest.number == proposal.after:
            value = records.encode(Edition(number=latest.number + 1, dictionary=dictionary))
            if len(value) > MAX_VALUE_BYTES:
                raise Denied(413, f"The dictionary is larger than the limit of {MAX_VALUE_BYTES >> 10} KiB.")
            key = f"{EDITIONS}{latest.number + 1:08d}"
            latest = _decoded(await self._components.ledger.create(key, value))
        if latest.dictionary != dictionary:
            raise Denied(409, f"The dictionary is now at edition {latest.number}. Compare, and try again.")
        log.info("dictionary", extra={"edition": latest.number, "by": by})
        return latest

    async def draft(self) -> Draft:
        published = (await self.show()).dictionary
        roster = self._components.ledger_cache.roster
        offered = roster.columns
        missing_at = {column.name: column.missing_at for column in offered.catalogue.columns}
        registered = roster.among(roster.members())
        return Draft(text=await asyncio.to_thread(draft, published, offered.catalog, missing_at, registered))
