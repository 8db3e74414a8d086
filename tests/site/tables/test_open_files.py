"""Files that are still misjudged."""

import pandas as pd
import pyreadstat
import pytest

from fedeffect.data.sources.source import TableError
from tests.site.tables.test_snapshots import snapshot_of


@pytest.mark.xfail(strict=True, raises=TableError, reason="R10: it is taken for an unfinished copy")
def test_a_stata_table_of_flags_may_end_in_rows_of_zeros(tmp_path):
    flags = [1.0] * 100 + [0.0] * 900
    pyreadstat.write_dta(pd.DataFrame({"treated": flags, "died": flags}), tmp_path / "t.dta", version=10)
    assert snapshot_of(tmp_path / "t.dta").rows == 1000
