import numpy as np
import pytest

from fedeffect.exact.sparse import SparseFlags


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
    by_column, by_row = rng.integers(-(2**40), 2**40, 20), rng.integers(-(2**40), 2**40, 60)
    assert flags.row_sums(by_column).tolist() == (dense @ by_column).tolist()
    assert flags.column_sums(by_row.astype(float)).tolist() == (by_row @ dense).tolist()

    kept = np.array([0, 3, 4, 19], np.int32)
    assert_holds(flags.only(kept), dense[:, kept])
    assert_holds(SparseFlags.stacked([compressed(dense[:7]), compressed(dense[7:])]), dense)
    levels = rng.integers(0, 3, (60, 2), np.int32)
    added = np.eye(3, dtype=bool)[levels].reshape(60, 6)
    assert_holds(flags.extended(levels + np.int32([0, 3]), 6), np.hstack([dense, added]))
