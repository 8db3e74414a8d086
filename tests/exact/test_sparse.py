from dataclasses import replace

import numpy as np
import pytest
from scipy import sparse

from fedeffect.data.omop import history
from fedeffect.exact import native
from fedeffect.exact.sparse import SparseFlags, concept_hashes
from fedeffect.study.omop.events import Cells
from tests.learner.sparse.network import HeldHistory


@pytest.fixture(autouse=True, params=["kernels", "numpy"])
def path(request, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(native, "kernels", None)


def compressed(dense):
    starts = np.append(0, np.cumsum(dense.sum(axis=1)))
    return SparseFlags(starts, np.nonzero(dense)[1].astype(np.int32), dense.shape[1])


def assert_holds(flags, dense):
    expected = compressed(dense)
    assert flags.starts.tolist() == expected.starts.tolist()
    assert flags.columns.tolist() == expected.columns.tolist()
    assert flags.width == expected.width


@pytest.mark.parametrize("density", [0.0, 0.03, 0.5, 1.0])
def test_every_operation_equals_the_dense_one(density):
    rng = np.random.default_rng(0)
    dense = rng.random((60, 20)) < density
    flags = compressed(dense)
    for functions in [(), *((count,) for count in range(1, 17))]:
        by_column, by_row = (rng.integers(-(2**40), 2**40, (*functions, size)) for size in (20, 60))
        assert flags.row_sums(by_column).tolist() == (by_column @ dense.T).tolist()
        assert flags.column_sums(by_row.astype(float)).tolist() == (by_row @ dense).tolist()

    assert_holds(SparseFlags.stacked([compressed(dense[:7]), compressed(dense[7:])]), dense)


@pytest.mark.parametrize("largest", [2**10, 2**24, 2**26, 2**27, 2**31])
@pytest.mark.parametrize("kind", [np.uint16, np.int32])
def test_no_narrow_sum_overflows(largest, kind):
    rng = np.random.default_rng(largest)
    dense = rng.random((700, 150)) < rng.random((700, 1)) * 2
    flags = replace(compressed(dense), columns=compressed(dense).columns.astype(kind))
    for signs in ([1], [-1], [1, 0, -1]):
        by_column, by_row = (largest * rng.choice(signs, (11, size)) for size in (150, 700))
        assert flags.row_sums(by_column).tolist() == (by_column @ dense.T).tolist()
        assert flags.column_sums(by_row.astype(float)).tolist() == (by_row @ dense).tolist()


@pytest.mark.parametrize("bits", [3, 6, 12])
def test_concepts_that_share_a_cell_make_one_flag(bits):
    rng = np.random.default_rng(bits)
    dense = rng.random((50, 100, 2)) < 0.05
    hashes = concept_hashes(np.arange(100))
    stored = HeldHistory(sparse.csr_array(dense.reshape(50, 200)), np.argsort(hashes))
    in_cell = (hashes >> np.uint64(64 - bits)) == np.arange(1 << bits)[:, None]
    rows = np.flatnonzero(rng.random(50) < 0.7)
    listed = np.flatnonzero(rng.random(1 << bits) < 0.7)
    expected = in_cell @ dense[rows]
    assert_holds(stored.flags(rows, Cells(bits, listed)), expected[:, listed].reshape(len(rows), -1))
    assert stored.patients(rows, bits)[0].tolist() == expected.any(axis=2).sum(axis=0).tolist()


@pytest.mark.parametrize("concepts", [1, 63, 64, 65, 200])
def test_an_ancestor_has_all_its_descendants_windows(concepts):
    rng = np.random.default_rng(concepts)
    stands_for = np.eye(concepts, dtype=bool) | (rng.random((concepts, concepts)) < 0.03)
    windows = rng.integers(1, 256, (30, concepts)) * (rng.random((30, concepts)) < 0.1)
    rows, places = np.nonzero(windows)
    is_given = (rows >= 4) & (rows < 25)
    given = np.repeat((places << history.WINDOW_BITS | windows[rows, places])[is_given], 2).astype(np.uint32)
    firsts = 2 * np.searchsorted(rows[is_given], np.arange(4, 26))
    starts, entries = history.with_ancestors(firsts, given, compressed(stands_for))
    expected = np.bitwise_or.reduce(windows[4:25, :, None] * stands_for, axis=1)
    assert starts.tolist() == compressed(expected > 0).starts.tolist()
    assert entries.tolist() == (np.nonzero(expected)[1] << 8 | expected[expected > 0]).tolist()
