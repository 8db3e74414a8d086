"""Makes a node that starts on a full disk wait for room, as a running node does."""

import logging
import signal
import tempfile
import time
from collections.abc import Callable

from fedeffect.identity.home import Home
from fedeffect.support.disk import NO_ROOM

log = logging.getLogger(__name__)

PROBE_BYTES = 1 << 20  # by judgement, the least room that is worth starting in
PROBE_EVERY_S = 1.0


def run_despite_full_disk(
    home: Home, node: Callable[[], None], meanwhile: Callable[[], None] = lambda: None
) -> None:
    """Run a node, and run it again once there is room if it fails while its disk is full.

    `meanwhile` is called every second while it waits.
    SQLite, Arrow and the system each report a full disk in their own way, so the disk itself is asked.
    """
    while True:
        try:
            return node()
        except Exception as error:
            if not _is_full(home):
                raise
            cause = type(error).__name__
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, signal.SIG_DFL)  # the failed run's event loop leaves its handlers behind
        log.error("the disk is full; waiting for room", extra={"folder": str(home.data), "error": cause})
        while _is_full(home):
            meanwhile()
            time.sleep(PROBE_EVERY_S)


def _is_full(home: Home) -> bool:
    try:
        home.data.mkdir(mode=0o700, exist_ok=True)
        with tempfile.TemporaryFile(dir=home.data) as probe:
            probe.write(bytes(PROBE_BYTES))
    except OSError as error:
        return error.errno in NO_ROOM
    return False
