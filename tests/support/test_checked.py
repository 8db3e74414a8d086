"""A checked file gives the bytes that were written, or an error, whatever happens to it."""

import numpy as np
import pytest

from fedeffect.support import checked
from fedeffect.support.checked import Checksums, Damaged

BLOCK = 64


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch):
    monkeypatch.setattr(checked, "BLOCK_BYTES", BLOCK)


@pytest.mark.parametrize("seed", range(20))
def test_any_range_reads_back_however_it_was_written(tmp_path, seed):
    random = np.random.default_rng(seed)
    pieces = [random.bytes(size) for size in random.choice([0, 1, 30, 34, 64, 128, 200], seed)]
    checked.write(tmp_path / "file", pieces)
    (tmp_path / "plain").write_bytes(whole := b"".join(pieces))
    assert Checksums.stored_in(tmp_path / "file") == Checksums.of(tmp_path / "plain")
    assert checked.read(tmp_path / "file").tobytes() == whole
    for start, stop in np.sort(random.integers(len(whole) + 1, size=(30, 2))).tolist():
        assert checked.read(tmp_path / "file", start, stop - start).tobytes() == whole[start:stop]


def test_every_flipped_byte_and_every_cut_is_noticed(tmp_path):
    checked.write(path := tmp_path / "file", [np.arange(50, dtype=np.int32).reshape(5, 10).T])
    sound = path.read_bytes()
    for at in range(len(sound)):
        for damaged in (sound[:at], sound[:at] + bytes([sound[at] ^ 16]) + sound[at + 1 :]):
            path.write_bytes(damaged)
            with pytest.raises(Damaged):
                checked.read(path)


def test_swapped_blocks_another_file_and_no_file_are_noticed(tmp_path):
    for name in ("swapped", "other"):
        checked.write(tmp_path / name, [np.arange(200, dtype=np.uint8)])
    sound = (tmp_path / "swapped").read_bytes()
    (tmp_path / "swapped").write_bytes(sound[BLOCK : 2 * BLOCK] + sound[:BLOCK] + sound[2 * BLOCK :])
    (tmp_path / "other").rename(tmp_path / "renamed")
    for name in ("swapped", "other", "renamed"):
        with pytest.raises(Damaged):
            checked.read(tmp_path / name, 0, 1)
