"""Answers wait for the link, by what TCP has had acknowledged."""

import asyncio
import socket

import pytest

from fedeffect.coordinator.web import send_window
from fedeffect.coordinator.web.send_window import LARGEST_SHARE, WINDOW_BYTES, SendWindow


@pytest.fixture
async def jammed():
    """A connection with more written to it than its other end, which reads nothing, has room for."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        _, writer = await asyncio.open_connection(*server.getsockname())
        writer.write(bytes(WINDOW_BYTES))
        yield writer.transport
        writer.transport.abort()


async def test_answers_take_turns_once_the_window_is_full(jammed, monkeypatch):
    monkeypatch.setattr(send_window, "PATIENCE_S", 600)
    link, admitted = SendWindow(), []

    async def send(number):
        await link.admit(jammed, 10 * WINDOW_BYTES)
        admitted.append(number)

    senders = [asyncio.create_task(send(number)) for number in range(20)]
    await asyncio.sleep(10 * send_window.LOOK_S)
    assert admitted == list(range(WINDOW_BYTES // LARGEST_SHARE))
    assert not link.admit_now(jammed, 1)
    senders.pop(10).cancel()
    jammed.abort()
    await asyncio.gather(*senders)
    assert admitted == [number for number in range(20) if number != 10]


async def test_a_caller_that_acknowledges_nothing_does_not_keep_its_share(jammed, monkeypatch):
    monkeypatch.setattr(send_window, "PATIENCE_S", 0.02)
    link = SendWindow()
    assert link.admit_now(jammed, WINDOW_BYTES)
    await link.admit(jammed, 1)
    assert send_window.unacknowledged_bytes(jammed) > 0
