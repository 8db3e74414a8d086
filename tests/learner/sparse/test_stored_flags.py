"""A cohort's flags on disk, against the same flags in a dense matrix."""

import numpy as np
import pytest

from fedeffect.cohort.flat import spill
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.sparse import SparseFlags
from fedeffect.learner.site.sparse import flags


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("width", [40, 1 << 16, (1 << 16) + 1])
def test_any_range_of_rows_gives_the_dense_products(tmp_path, monkeypatch, width, threads):
    monkeypatch.setattr(flags, "_CHUNK_FLAGS", 150)
    rng = np.random.default_rng(width)
    dense = rng.random((200, 40)) < 0.2 * (rng.random((200, 1)) < 0.8)

    def piece(rows):
        columns = np.nonzero(rows)[1] + width - 40
        return SparseFlags(np.append(0, np.cumsum(rows.sum(axis=1))), columns.astype(np.int32), width)

    workspace = Workspace(tmp_path, threads)
    path = workspace.file(
        "flags", b"", lambda: spill.pieces(flags.chunks_of(map(piece, np.split(dense, 20))))
    )
    stored = flags.StoredFlags(spill.Spill(path), width, 0, 200, workspace)
    assert stored.stored.chunks > 3
    by_column, by_row = rng.integers(-999, 999, (3, width)), rng.integers(-999, 999, (3, 200))
    for start, stop in [(0, 200), (0, 1), (30, 60), (29, 61), (199, 200), (7, 143)]:
        some, rows = stored.of_rows(start, 200).of_rows(0, stop - start), dense[start:stop]
        assert some.lengths.tolist() == rows.sum(axis=1).tolist()
        assert some.row_sums(by_column).tolist() == (by_column[:, -40:] @ rows.T).tolist()
        sums = some.column_sums(by_row[:, start:stop].astype(float))
        assert sums[:, -40:].tolist() == (by_row[:, start:stop] @ rows).tolist()
        assert not sums[:, :-40].any()
