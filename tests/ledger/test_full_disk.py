"""A disk that is really full: a small tmpfs, in a mount namespace of the test's own."""

import asyncio
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from tests.ledger.cluster import all_serving, running

IN_A_NAMESPACE = ["unshare", "--map-root-user", "--mount"]


async def restart_beside_a_full_disk(folder):
    (small := folder / "r0").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "none", small], check=True)
    async with running(folder, 3) as nodes:
        await nodes[1].publish("before")
        with suppress(OSError), (small / "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))
        for turn, node in enumerate(nodes[1:]):
            await node.publish(f"full {turn}")
            node.kill()
            node.start()
            assert await node.retry("get", f"full {turn}")
        assert "disk" in (await nodes[0].call("status"))["fault"]
        (small / "filler").unlink()
        await all_serving(nodes)


def test_a_replica_can_restart_while_another_has_a_full_disk(tmp_path):
    if subprocess.run(["env", *IN_A_NAMESPACE, "true"], capture_output=True).returncode:
        pytest.skip("needs a mount namespace")
    command = [*IN_A_NAMESPACE, sys.executable, "-m", "tests.ledger.test_full_disk", tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


if __name__ == "__main__":
    asyncio.run(restart_beside_a_full_disk(Path(sys.argv[1])))
