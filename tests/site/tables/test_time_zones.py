"""Times that were saved in UTC give the table that the hospital's own clock gives."""

import pandas as pd
import pytest

from tests.site.tables.test_snapshots import snapshot_of

ZONE = "Europe/Berlin"
WRITERS = {
    "t.csv": lambda frame, path: frame.to_csv(path, index=False),
    "t.parquet": lambda frame, path: frame.to_parquet(path),
    "spark.parquet": lambda frame, path: frame.to_parquet(path, flavor="spark", store_schema=False),
}


def stays(zone, hours):
    days = pd.Series(pd.date_range("2022-01-01", periods=365))
    admitted = days.dt.tz_localize(ZONE).where(days.dt.day > 1)
    left = admitted + pd.to_timedelta(days.dt.day * hours, "h")
    return pd.DataFrame(
        {"dosed": days.dt.date, "came": admitted.dt.tz_convert(zone), "left": left.dt.tz_convert(zone)}
    )


@pytest.mark.parametrize(
    ("name", "zone", "hours"),
    [*((name, ZONE, 5) for name in WRITERS), ("t.csv", None, 0), ("t.parquet", None, 0)],
)
def test_a_flat_table_in_utc_is_read_on_the_hospitals_clock(tmp_path, name, zone, hours):
    stays(ZONE, hours).to_parquet(tmp_path / "local.parquet")
    WRITERS[name](stays("UTC", hours), tmp_path / name)
    assert (
        snapshot_of(tmp_path / name, time_zone=zone).version
        == snapshot_of(tmp_path / "local.parquet").version
    )
