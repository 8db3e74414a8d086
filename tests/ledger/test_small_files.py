"""Copying files between two replicas' real ports."""

import asyncio
from contextlib import closing
from random import Random

from fedeffect.ledger import network
from fedeffect.ledger.files import SMALL_BYTES, FileFolder
from fedeffect.ledger.mesh import Mesh
from fedeffect.local.ports import Ports
from tests.ledger.cluster import configure


async def test_small_files_travel_together_and_only_sound_ones_arrive(tmp_path, monkeypatch):
    with (
        Ports() as ports,
        closing(FileFolder(tmp_path / "theirs")) as theirs,
        closing(FileFolder(tmp_path / "ours")) as ours,
    ):
        holder, asker, _ = configure(tmp_path, 3, "paxos", ports)
        contents = [b"", bytes(SMALL_BYTES + 1), *(b"%d" % n for n in range(100))]
        sound, damaged = [await theirs.put(content) for content in contents], await theirs.put(b"damaged")
        theirs.path(damaged).write_bytes(b"damagex")
        batches, read_small = [], theirs.read_small
        monkeypatch.setattr(theirs, "read_small", lambda *given: batches.append(given) or read_small(*given))
        async with (
            network.listen(holder, holder.peers[0], Mesh(holder.name, [], None, Random(0)), theirs),
            network.dial(asker, ours) as transport,
        ):
            asked = [damaged, "0" * 64, *sound]
            copied = await asyncio.gather(*(transport.copy_file(holder.name, digest) for digest in asked))
        assert copied == [False, False] + [True] * len(sound)
        assert [await ours.read(digest) for digest in sound] == contents
        assert len(batches) == 2
