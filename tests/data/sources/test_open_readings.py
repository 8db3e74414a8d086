"""Sources that are still misread, or refused though they are sound, if the hospital says no more."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.source import TableError
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.sources.test_folders import export, falls, people
from tests.site.tables.test_snapshots import csv_text, snapshot_of


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W30: it has a shorter table's bytes")
def test_a_first_extract_that_is_cut_at_the_end_of_a_row_is_refused(tmp_path):
    (tmp_path / "t.csv").write_text("".join(csv_text().splitlines(keepends=True)[:100]))
    with pytest.raises(TableError):
        snapshot_of(tmp_path / "t.csv")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W65: it looks like another part")
def test_an_earlier_export_whose_dates_were_masked_otherwise_is_refused(tmp_path):
    folder = hospitals.hospital(0, 150)[0].write(tmp_path / "cdm")
    rows = pq.read_table(folder / "condition_occurrence.parquet")
    masked = pc.add(rows[2], pa.scalar(7 * 86_400, pa.duration("s"))).cast(pa.date32())
    pq.write_table(
        rows.set_column(2, rows.column_names[2], masked), folder / "condition_occurrence_2.parquet"
    )
    with pytest.raises(TableError, match="earlier export"):
        cdm.compiled(folder, tmp_path)


@pytest.mark.xfail(strict=True, raises=TableError, reason="R23: they look like a second export")
def test_a_next_quarter_with_the_same_values_is_read(tmp_path):
    runs = (people().assign(quarter=each, fell=falls(each)) for each in (1, 2))
    assert snapshot_of(export(tmp_path / "t", *runs)).rows == 8000


@pytest.mark.xfail(strict=True, raises=TableError, reason="R23: release 0.6.0 read them")
def test_monthly_rows_that_differ_only_in_their_events_are_read(tmp_path):
    rows, rng = people().assign(patient_id=[f"p{at}" for at in range(4000)]), np.random.default_rng(1)
    months = (rows.assign(month=month, fell=rng.random(4000) < 0.15) for month in range(12))
    assert snapshot_of(export(tmp_path / "t", *months)).rows == 48_000


@pytest.mark.xfail(strict=True, raises=TableError, reason="R23: release 0.6.0 passed over it")
def test_a_backup_whose_records_have_since_been_corrected_stops_nothing(tmp_path):
    folder = hospitals.hospital(0, 150)[0].write(tmp_path / "cdm")
    clean = cdm.compiled(folder, tmp_path, hospitals.STUDY)
    rows = pq.read_table(folder / "condition_occurrence.parquet").to_pandas()
    rows.loc[::10, "condition_concept_id"] = cdm.HIV
    rows.to_csv(folder / "clinics.csv", index=False)
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version
