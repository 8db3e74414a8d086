"""SAS and Stata dates and times are read by their format's family."""

import datetime as dt

import numpy as np
import pandas as pd
import pyreadstat
import pytest

from fedeffect.data.sources.source import Source, TableError
from fedeffect.site.tables.snapshots import Snapshots
from tests.data.sources.test_dates import from_parquet
from tests.site.tables.test_snapshots import snapshot_of

MOMENT = dt.datetime(2024, 7, 1, 8, 30)
SECONDS = (MOMENT - dt.datetime(1960, 1, 1)).total_seconds()
DAYS = SECONDS // 86_400


def saved(tmp_path, shown_as, *values):
    frame = pd.DataFrame({"n": 1.0, "when": [*map(float, values), np.nan]})
    name, write = ("t.dta", pyreadstat.write_dta) if "%" in shown_as else ("t.xpt", pyreadstat.write_xport)
    write(frame, tmp_path / name, variable_format={"when": shown_as})
    return snapshot_of(tmp_path / name)


CASES = [
    ("DATETIME20. E8601DZ. E8601DN10. NLDATM. DTDATE9. DTMONYY7. MDYAMPM. TOD8.", SECONDS, MOMENT),
    ("DATE9. WORDDATE18. MONYY7. JULIAN7. YYMMDDC10. YEAR4. MMYYS7. E8601DA10.", DAYS, MOMENT.date()),
    ("TIME8. HHMM5. HOUR2. MMSS5. TOD8. E8601TM8.", 8.5 * 3600, MOMENT.time()),
    ("%tc %tcnn/dd/ccYY_hh:MM %-tcCCYY-NN-DD %tcHH:MM", SECONDS * 1000, MOMENT),
    ("%tC", (SECONDS + 27) * 1000, MOMENT),
    ("%tcHH:MM %tchh:MM_am", 8.5 * 3_600_000, MOMENT.time()),
    ("%tchh:MM:SS", 8.5 * 3_600_000 - 21_916 * 86_400_000, MOMENT.time()),  # on Excel's day 0
    ("%td %tdDD/NN/CCYY %dD_m_Y", DAYS, MOMENT.date()),
    ("%tm %tmMon_CCYY %tq %th %tw", 774, 774),
    ("DATE9. %td", (dt.date.max - dt.date(1960, 1, 1)).days, dt.date.max),
    ("BEST12. YEARFMT4. DOLLAR8.2 %ty %9.0g", 2024, 2024),
]


@pytest.mark.parametrize(
    ("shown_as", "value", "meant"), [(each, *rest) for formats, *rest in CASES for each in formats.split()]
)
def test_a_value_means_what_its_format_shows(tmp_path, shown_as, value, meant):
    assert saved(tmp_path, shown_as, value).version == from_parquet(tmp_path, [meant, None]).version


@pytest.mark.parametrize(
    ("shown_as", "value", "cause"),
    [
        ("TIME8.", 30 * 3600, "lengths of time"),
        ("HHMM5.", -3600, "lengths of time"),
        ("%tcHH:MM", 30 * 3_600_000, "lengths of time"),
        ("DATE9.", SECONDS, "too large"),
        ("%tbwards", 5, "business calendar"),
    ],
)
def test_what_is_neither_a_date_nor_a_time_of_day_spoils_only_its_column(tmp_path, shown_as, value, cause):
    table = saved(tmp_path, shown_as, 60, value)
    assert list(table.problems) == ["when"] and cause in table.problems["when"]


def test_times_that_run_past_a_spreadsheets_midnight_keep_their_order(tmp_path):
    midnight = -21_915 * 86_400_000
    assert saved(tmp_path, "%tchh:MM:SS", midnight - 3_600_000, midnight + 3_600_000).kinds["when"] == "date"


def with_last_byte(tmp_path, byte, **settings):
    frame, path = pd.DataFrame({"n": [1.0, 2.0], "note": ["abcd", "ok"]}), tmp_path / "t.xpt"
    pyreadstat.write_xport(frame, path, file_format_version=5)
    path.write_bytes(path.read_bytes().replace(b"abcd", b"abc" + byte))
    return Snapshots(tmp_path / "data", Source(path=str(path), **settings)).current()


@pytest.mark.parametrize("encoding", ["utf8", "latin1", "macintosh"])
def test_a_transport_file_that_names_its_encoding_may_end_a_text_in_any_byte(tmp_path, encoding):
    assert with_last_byte(tmp_path, "í".encode("cp1252"), encoding=encoding).read("n", 0, 2).sum() == 3


def test_otherwise_a_cut_letter_cannot_be_told_from_another_encoding(tmp_path):
    with pytest.raises(TableError, match=r"cp1252.*utf8"):
        with_last_byte(tmp_path, "í".encode("cp1252"))


@pytest.mark.parametrize("version", [5, 8])
def test_a_label_that_is_cut_inside_a_letter_stops_no_site(tmp_path, version):
    frame, path = pd.DataFrame({"n": [1.0], "note": ["Sí"], "m": [2.0]}), tmp_path / "t.xpt"
    label = "x" * 39 + "µ"
    labels = {"file_label": label, "column_labels": {"n": label, "m": label}}
    pyreadstat.write_xport(frame, path, file_format_version=version, **labels)
    table = snapshot_of(path)
    assert (table.rows, table.read("m", 0, 1)[0], table.kinds.keys()) == (1, 2, {"n", "note", "m"})
    assert "sí" in map(str.lower, table.read("note", 0, 1).levels)


def test_an_encoding_that_iconv_spells_otherwise_is_refused_with_the_remedy(tmp_path):
    pyreadstat.write_xport(pd.DataFrame({"n": [1.0]}), path := tmp_path / "t.xpt")
    with pytest.raises(TableError, match="latin1"):
        Snapshots(tmp_path / "data", Source(path=str(path), encoding="latin-1")).current()
