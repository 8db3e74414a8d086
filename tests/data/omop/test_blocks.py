"""A column's blocks give back any ranges of rows, and every block that is used is checked."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.data.omop import blocks
from fedeffect.data.omop.arrays import ranges
from fedeffect.exact import native
from fedeffect.support.checked import Damaged

BLOCK = 520


@pytest.fixture(params=["kernels", "numpy"])
def path(request, monkeypatch, tmp_path):
    if request.param == "numpy":
        monkeypatch.setattr(native, "kernels", None)
    return tmp_path / "column"


def written(path, cells, **described):
    seed, sealed = blocks.sealed(cells)
    with path.open("ab") as file:
        at = file.tell()
        file.write(sealed.data)
    return blocks.Column(len(cells), cells.itemsize, at=at, seed=seed, **described)


@pytest.mark.parametrize("seed", range(4))
def test_any_ranges_of_unlike_columns_come_back(path, seed):
    random, columns, expected = np.random.default_rng(seed), [blocks.Column(700, base=5)], [np.full(700, 5)]
    for width in random.permutation([1, 2, 4, 8]):
        cells = random.integers(0, 2 ** min(8 * width, 40), random.integers(1, 90_000)).astype(f"u{width}")
        cells[::7] = 0
        columns.append(written(path, cells, base=-3, has_blanks=bool(width > 2)))
        expected.append(np.where((cells == 0) & (width > 2), -99, cells.astype(np.int64) - 3))
    values = np.concatenate(expected)
    for count, longest in (3, 100_000), (400, 300), (5000, 2):
        firsts = random.integers(len(values), size=count)
        firsts = np.sort(firsts) if seed % 2 else firsts
        lengths = np.minimum(random.integers(longest, size=count), len(values) - firsts)
        found, filled = blocks.read(path, columns, firsts, lengths, blank=-99)
        assert (found == values[ranges(firsts, lengths)]).all() and (filled == (found != -99)).all()


def test_the_wanted_cells_are_found(path):
    random = np.random.default_rng(0)
    cells = [random.integers(300, size=size).astype(kind) for size, kind in ((40_001, "u2"), (63, "u4"))]
    cells[1][5], wanted = 70_000, np.isin(np.arange(70_001), [0, 7, 70_000])
    rows, found = blocks.find(path, [written(path, each) for each in cells], wanted)
    whole = np.concatenate(cells)
    assert (rows == np.flatnonzero(wanted[whole])).all() and (found == whole[rows]).all()


def test_both_paths_write_the_same_bytes(monkeypatch):
    cells = np.random.default_rng(0).integers(256, size=1300, dtype=np.uint8)
    sealed = blocks.sealed(cells)[1]
    monkeypatch.setattr(native, "kernels", None)
    assert (blocks.sealed(cells)[1] == sealed).all()


def test_a_block_that_is_changed_moved_lost_or_stale_is_damaged(path):
    column = written(path, np.zeros(700, np.uint16))
    content, wanted = path.read_bytes(), np.ones(1 << 16, bool)
    flipped = (
        content[:at] + bytes([content[at] ^ 1 << at % 8]) + content[at + 1 :]
        for at in range(BLOCK, 2 * BLOCK)
    )
    stale = blocks.sealed(np.append(np.zeros(699, np.uint16), np.uint16(1)))[1].tobytes()
    for spoilt in (*flipped, content[:BLOCK] * 3, bytes(len(content)), content[: BLOCK + 9], stale):
        path.write_bytes(spoilt)
        with pytest.raises(Damaged):
            blocks.read(path, [column], np.array([300]))
        with pytest.raises(Damaged):
            blocks.find(path, [column], wanted)
    path.unlink()
    with pytest.raises(Damaged):
        blocks.read(path, [column])


def test_a_disk_s_error_is_not_taken_for_cells(path):
    column = written(path, np.zeros(700, np.uint16))
    with pytest.raises(IsADirectoryError):
        blocks.read(path.parent, [replace(column, at=0)])
