import asyncio
import select
import socket
import ssl

import pytest

from fedeffect.coordinator.web import acceptor
from fedeffect.local.ports import LOOPBACK, Ports


async def until(reached):
    async with asyncio.timeout(20):
        while not reached():
            await asyncio.sleep(0.01)


async def test_the_lag_grows_while_connections_wait_to_be_accepted_and_then_falls(monkeypatch):
    monkeypatch.setattr(acceptor, "PROBE_EVERY_S", 0.01)
    accepting = acceptor.ConnectionAcceptor(asyncio.Protocol, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
    accept, free = accepting._accept, asyncio.Event()

    async def held_up(listener):
        await free.wait()
        await accept(listener)

    accepting._accept = held_up
    async with accepting.listening(LOOPBACK, 0):
        await until(lambda: accepting.lag_s() > 0.5)
        free.set()
        await until(lambda: accepting.lag_s() < 0.5)


@pytest.mark.skipif(not hasattr(select, "POLLRDHUP"), reason="only Linux tells")
async def test_callers_who_left_the_queue_get_no_handshake():
    accepting, greeted = (
        acceptor.ConnectionAcceptor(asyncio.Protocol, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)),
        [],
    )

    async def shake_hands(connection):
        with connection:
            greeted.append(connection.getpeername())

    accepting._shake_hands = shake_hands
    with Ports() as ports:
        async with accepting.listening(LOOPBACK, port := ports.claim()):
            for _ in range(100):
                with socket.create_connection((LOOPBACK, port)) as leaver:
                    leaver.sendall(b"hello")
            with socket.create_connection((LOOPBACK, port)) as stayer:
                await until(lambda: greeted)
                assert greeted[0] == stayer.getsockname()
