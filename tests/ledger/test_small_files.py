"""Copying files between two replicas' real ports."""

import math
from contextlib import closing
from random import Random

from fedeffect.ledger import network
from fedeffect.ledger.files import SMALL_BYTES, FileFolder
from fedeffect.ledger.mesh import Mesh
from fedeffect.local.ports import Ports
from tests.ledger.cluster import configure


async def test_a_second_upload_never_replaces_a_synced_file_but_mends_a_torn_one(tmp_path):
    with closing(FileFolder(tmp_path)) as files:
        await files.secure([digest := await files.put(b"summary")])
        synced = files.path(digest).stat().st_ino
        assert await files.unsound([await files.put(b"summary")]) == []
        assert files.path(digest).stat().st_ino == synced
        files.path(digest).write_bytes(b"sum")
        assert await files.secure([await files.put(b"summary")]) == []
        assert files.path(digest).read_bytes() == b"summary"


async def test_small_files_travel_together_and_only_sound_ones_arrive(tmp_path, monkeypatch):
    with (
        Ports() as ports,
        closing(FileFolder(tmp_path / "theirs")) as theirs,
        closing(FileFolder(tmp_path / "ours")) as ours,
    ):
        holder, asker, _ = configure(tmp_path, 3, ports)
        contents = [b"", bytes(SMALL_BYTES + 1), *(b"%d" % n for n in range(100))]
        sound, damaged = [await theirs.put(content) for content in contents], await theirs.put(b"damaged")
        assert await theirs.secure([*sound, damaged]) == []
        theirs.path(damaged).write_bytes(b"damagex")
        batches, read_small = [], theirs.read_small
        monkeypatch.setattr(theirs, "read_small", lambda *given: batches.append(given) or read_small(*given))
        mesh = Mesh(holder.name, [asker.name], None, Random(0))
        async with (
            network.listen(holder, holder.peers[0], mesh, network.HttpTransport(holder, theirs), theirs),
            network.dial(asker, ours) as transport,
        ):
            asked = [damaged, "0" * 64, *sound]
            assert await transport.copy_files(holder.name, asked) == asked[:2]
        assert [await ours.read(digest) for digest in sound] == contents
        assert len(batches) == math.ceil(len(asked) / network.SMALL_FILES)
