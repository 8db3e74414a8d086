"""Keeps a round's requests from overflowing this machine's link.

TCP paces one connection, but not a thousand that each send one burst at the same moment. Most of those are
dropped, are sent again together at doubling intervals, and arrive up to a minute late. So only so many bytes
may be unacknowledged at once, whatever the link's speed (journal/coordinator-speed.md).
"""

import asyncio
import fcntl
import sys
import termios
from collections import deque
from dataclasses import dataclass

from fedeffect.coordinator.waiting import now

WINDOW_BYTES = 1 << 20
"""Enough to fill 200 Mbit/s at a round trip of 40 ms."""
LARGEST_SHARE = WINDOW_BYTES // 8
"""A long answer counts for no more, since TCP paces it."""
LOOK_S, PATIENCE_S = 0.005, 0.5
"""How often the sockets are checked, and when a share is taken back anyway, since a site that has died
acknowledges nothing. Both are judgements."""


@dataclass(frozen=True)
class _Sending:
    transport: asyncio.Transport
    share: int
    began: float


class SendWindow:
    def __init__(self) -> None:
        self._sending: list[_Sending] = []
        self._waiting: deque[tuple[asyncio.Transport, int, asyncio.Future[None]]] = deque()
        self._free = WINDOW_BYTES
        self._timer: asyncio.TimerHandle | None = None

    def admit_now(self, transport: asyncio.Transport | None, size: int) -> bool:
        """Whether this many bytes may be written at once. If so, they are counted."""
        if transport is None or self._waiting or size > self._free:
            return False
        self._begin(transport, size)
        return True

    async def admit(self, transport: asyncio.Transport | None, size: int) -> None:
        """Waits until this many bytes may be written, first come first served."""
        share = min(size, LARGEST_SHARE)
        if transport is not None and not self.admit_now(transport, share):
            self._waiting.append((transport, share, turn := asyncio.get_running_loop().create_future()))
            await turn

    def _begin(self, transport: asyncio.Transport, share: int) -> None:
        self._free -= share
        self._sending.append(_Sending(transport, share, now()))
        self._timer = self._timer or asyncio.get_running_loop().call_later(LOOK_S, self._look)

    def _look(self) -> None:
        self._sending = [each for each in self._sending if _is_under_way(each)]
        self._free = WINDOW_BYTES - sum(each.share for each in self._sending)
        self._timer = asyncio.get_running_loop().call_later(LOOK_S, self._look) if self._sending else None
        while self._waiting and self._waiting[0][1] <= self._free:
            transport, share, turn = self._waiting.popleft()
            if not turn.done():
                turn.set_result(None)
                self._begin(transport, share)


def _is_under_way(sending: _Sending) -> bool:
    """Whether a send still counts. One that has only just been admitted may not have been written yet."""
    age_s = now() - sending.began
    return age_s < LOOK_S / 2 or (age_s < PATIENCE_S and unacknowledged_bytes(sending.transport) > 0)


def unacknowledged_bytes(transport: asyncio.Transport) -> int:
    """The bytes in the socket's send queue. Zero where the system does not say, so nothing waits long."""
    if transport.is_closing():
        return 0
    try:
        count = fcntl.ioctl(transport.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4))
    except (OSError, ValueError):
        return 0
    return int.from_bytes(count, sys.byteorder)
