"""The draft of a hospital's declarations."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.site.access.policy import open_policy
from fedeffect.site.check import check_table
from fedeffect.site.home import SiteHome
from tests.site.harness import patients

LINE = 'declared.died.blank = "unknown"\n'


@pytest.mark.parametrize("correction", [LINE, LINE.replace("unknown", "zero"), ""])
def test_a_check_replaces_a_draft_only_while_it_is_unedited(tmp_path, correction):
    def check(blanks):
        columns = patients()
        columns["died"][:blanks] = np.nan
        pq.write_table(pa.table(columns), tmp_path / "patients.parquet")
        check_table(tmp_path)
        return draft.read_text()

    draft = tmp_path / "declarations.draft.toml"
    SiteHome(tmp_path).configure(Source(path="patients.parquet"), open_policy())
    first = check(30)
    assert LINE in first
    draft.write_text(corrected := first.replace(LINE, correction))
    assert check(30) == corrected
    assert (check(0) == corrected) == (correction != LINE)
