"""An instant that stands for an unknown date does so on every clock."""

import pyarrow as pa
import pytest

from fedeffect.data.omop import cdm, fields
from fedeffect.data.sources.source import Source

ZONE = "America/New_York"
NEVER = 47_117  # 1 January 2099


@pytest.mark.parametrize("as_text", [False, True])
@pytest.mark.parametrize(("saved_in", "stated"), [("UTC", ZONE), (ZONE, ZONE), (ZONE, None)])
def test_a_western_zone_moves_true_instants_but_no_filler(saved_in, stated, as_text):
    days = [0, -3653, NEVER, 10_957, 19_000]
    cells = pa.array([86_400 * day for day in days], pa.timestamp("s", saved_in))
    stored = {"person_id": pa.array(range(5)), "death_date": cells.cast(pa.string()) if as_text else cells}
    spelling = fields.Spelling.of(Source(time_zone=stated, missing=("2000-01-01",)))
    read = fields.typed(cdm.DEATH, stored, spelling, {}, "death")
    assert read["day"].to_pylist() == [0, -3653, NEVER, None, 18_999]
