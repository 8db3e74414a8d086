"""A backup that is checked against the network.

A replica that lags lacks acknowledged records, and not only the latest: it takes new writes before it has
fetched those that it missed. Its own disk cannot show that, but another coordinator's mark can.
"""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

import aiohttp

from fedeffect import ledger
from fedeffect.coordinator.cluster.announcing import CALL_S, CONNECT_S
from fedeffect.coordinator.cluster.home_record import ledger_folder, list_prefix
from fedeffect.coordinator.cluster.marks import is_in_copy
from fedeffect.identity.home import Home
from fedeffect.identity.tls import trust_only
from fedeffect.ledger.folder import may_be_open
from fedeffect.ledger.timeline import era_of
from fedeffect.support.http import client_session
from fedeffect.wire import api, routes

CATCH_UP_S, RETRY_S = 10.0, 0.5  # judgements


class _Behind(ledger.LedgerError):
    pass


def back_up(home: Home, destination: Path, since: Path | None = None) -> tuple[int, bool]:
    """The number of files, and whether the copy is known to have all that had been acknowledged."""
    folder = ledger_folder(home)
    mark: str | None = None

    def accept(origin: ledger.Origin, view: ledger.View) -> ledger.Origin:
        if mark and not asyncio.run(is_in_copy(mark, view, era_of(origin.timeline), list_prefix(home))):
            raise _Behind(
                f"{folder} lacks records that the network has acknowledged, so no backup was made. Try again "
                "once this coordinator has caught up, or use another. To copy it as it is, stop it first"
            )
        return origin

    give_up_at = time.monotonic() + CATCH_UP_S
    while True:
        if may_be_open(folder):
            with suppress(OSError, ValueError):  # a home with damaged keys must still give its records
                mark = asyncio.run(_latest_mark(home))
        try:
            return ledger.back_up(folder, destination, accept, since), mark is not None
        except _Behind:
            if time.monotonic() > give_up_at:
                raise
        time.sleep(RETRY_S)


async def _latest_mark(home: Home) -> str | None:
    """None if no coordinator serves. This home's is asked first, since it catches up before it answers."""
    own = home.coordinator().name
    network, saved_at = home.network(), home.network_saved_at()
    context = trust_only(home.client_context(), lambda held: network.admits(held, saved_at))
    timeout = aiohttp.ClientTimeout(total=CALL_S, sock_connect=CONNECT_S)
    async with client_session(aiohttp.TCPConnector(ssl=context), timeout=timeout) as session:
        for replica in sorted(network.coordinators, key=lambda each: each.name != own):
            with suppress(aiohttp.ClientError, OSError):
                async with session.get(
                    replica.url + routes.COORDINATORS.path, raise_for_status=True
                ) as reply:
                    return reply.headers.get(api.MARK_HEADER, "")
    return None
