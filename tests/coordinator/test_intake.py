import asyncio
import socket

from fedeffect.coordinator.web import intake


async def test_the_lag_grows_while_connections_wait_to_be_accepted_and_then_falls(monkeypatch):
    monkeypatch.setattr(intake, "EVERY_S", 0.01)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        probe = intake.Intake("0.0.0.0", listener.getsockname()[1])
        running = asyncio.create_task(probe.run())
        await asyncio.sleep(0)
        await asyncio.sleep(0.3)
        assert probe.lag_s() >= 0.3
        async with await asyncio.start_server(lambda _, writer: writer.close(), sock=listener):
            async with asyncio.timeout(20):
                while probe.lag_s() >= 0.3:
                    await asyncio.sleep(0.01)
            running.cancel()
