"""Shows, publishes and drafts the network's data dictionary."""

import asyncio
import logging

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.editions import EDITIONS, decode_edition, latest_edition
from fedeffect.dictionary.model import DictionaryError
from fedeffect.dictionary.parse import parse_dictionary
from fedeffect.ledger.interface import MAX_VALUE_BYTES
from fedeffect.planning.cohort.draft import draft
from fedeffect.wire.dictionary_api import Draft, Edition, Proposal

log = logging.getLogger(__name__)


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
            latest = decode_edition(await self._components.ledger.create(key, value))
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
