"""Small files are written and checked a page at a time."""

import asyncio
import hashlib
from contextlib import closing

import pytest

from fedeffect.ledger import Unavailable, files

CONTENTS = [bytes([n]) * (100 * n) for n in range(70)]


@pytest.fixture
async def folder(tmp_path):
    with closing(files.FileFolder(tmp_path)) as folder:
        yield folder


async def put_all(folder):
    return await asyncio.gather(*map(folder.put, CONTENTS))


@pytest.mark.parametrize("check", ["unsound", "secure"])
async def test_a_check_finds_just_the_missing_and_damaged_files(folder, check):
    digests = [*await put_all(folder), await folder.put(bytes(files.SMALL_BYTES + 1))]
    assert digests[:-1] == [hashlib.sha256(content).hexdigest() for content in CONTENTS]
    folder.path(digests[3]).unlink()
    folder.path(digests[40]).write_bytes(CONTENTS[40][:-1])
    folder.path(digests[41]).write_bytes(CONTENTS[41] + b"x")
    assert sorted(await getattr(folder, check)(digests)) == sorted(digests[n] for n in (3, 40, 41))
    assert not folder.path(digests[40]).exists()


async def test_writing_again_keeps_sound_files_and_replaces_damaged_ones(folder, tmp_path):
    digests = await put_all(folder)
    kept = folder.path(digests[5]).stat().st_ino
    folder.path(digests[6]).write_bytes(b"torn")
    await put_all(folder)
    assert folder.path(digests[5]).stat().st_ino == kept
    assert [folder.path(digest).read_bytes() for digest in digests] == CONTENTS
    assert not [*(tmp_path / "incoming").iterdir()]


async def test_a_write_that_fails_is_not_acknowledged(folder, tmp_path):
    (tmp_path / "incoming").rmdir()
    outcomes = await asyncio.gather(*map(folder.put, CONTENTS), return_exceptions=True)
    assert all(isinstance(outcome, Unavailable) for outcome in outcomes)
