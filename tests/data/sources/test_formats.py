"""Files that a format's own library reads without complaint, though not as their owner meant."""

import datetime as dt
import gzip
import subprocess
import sys
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pyreadstat
import pytest

from fedeffect.data.sources import statistical
from fedeffect.data.sources.sas_pages import SasPages
from fedeffect.data.sources.source import TableError
from tests.data.sources.sas import write_sas7bdat, write_table
from tests.data.sources.test_dates import matches
from tests.site.tables.test_snapshots import snapshot_of, write_parquet


def saved(path, content):
    path.write_bytes(content)
    return path


@pytest.mark.parametrize(
    "rest",
    [
        b'70,f,"icu\n' + b"60,m,ward\n" * 3,
        b'70,f,"icu\r\n\r\n60,m,ward',
        b'70,"f,icu\n60,m,ward\n50,"f,icu\n',
        b'70,f,"icu\n' + b"60,m,ward\n" * 1_000_000,
    ],
    ids=["to the end", "over an empty line", "to another quote", "over megabytes"],
)
def test_a_stray_quote_never_swallows_rows(tmp_path, rest):
    path = saved(tmp_path / "a.csv", b"age,sex,unit\n" + b"80,m,ward\n" * 300 + rest)
    with pytest.raises(TableError, match=r"quote .* (in row 302|after row 301) "):
        snapshot_of(path)


def test_a_quoted_note_may_have_commas_and_lines(tmp_path):
    path = saved(tmp_path / "a.csv", b'age,sex,unit,note\n80,m,icu,"fell, at home\nwalks"\n70,f,icu,\n')
    assert snapshot_of(path).rows == 2


def test_the_spelling_of_a_suffix_or_an_encoding_does_not_matter(tmp_path):
    content = "\ufeffage,sex\n80,m\n".encode()
    table = snapshot_of(saved(tmp_path / "A.CSV.GZ", gzip.compress(content)), encoding="UTF8")
    assert list(table.kinds) == ["age", "sex"]


def test_a_code_for_missing_is_a_blank_in_every_format_but_never_an_identifier(tmp_path):
    text = saved(tmp_path / "a.csv", b"patient_id,age,sodium\n999,999,-9.9\n2,80,999.0\n3,70,140\n")
    coded = {"patient_id": [999, 2, 3], "age": [999, 80, 70], "sodium": np.float32([-9.9, 999, 140])}
    blank = {"patient_id": [999, 2, 3], "age": [None, 80, 70], "sodium": [None, None, 140]}
    expected = snapshot_of(write_parquet(tmp_path / "blank.parquet", blank)).version
    for path in (text, write_parquet(tmp_path / "a.parquet", coded)):
        assert snapshot_of(path, missing=("999", "-9.9")).version == expected


def test_codes_match_numbers_that_pandas_wrote_with_decimals(tmp_path):
    pd.DataFrame({"age": [80, 70, 60], "sex": [1, 2, None]}).to_csv(tmp_path / "a.csv")
    table = snapshot_of(tmp_path / "a.csv", codes={"sex": {"1": "male", "2": "female"}})
    assert table.read("sex", 0, 3).levels == ("female", "male")


@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_delta_encoded_text_gives_the_same_rows(tmp_path, encoding):
    columns = {"sex": ["f", "m", None], "ward": ["a", "b", "b"]}
    path = write_parquet(
        tmp_path / "a.parquet", columns, use_dictionary=["ward"], column_encoding={"sex": encoding}
    )
    assert snapshot_of(path).version == snapshot_of(write_parquet(tmp_path / "b.parquet", columns)).version


def test_a_sas_file_is_read_in_linear_time(tmp_path, monkeypatch):
    monkeypatch.setattr(statistical, "_MAX_BATCH_ROWS", 400)
    read, pages = SasPages.read, []
    monkeypatch.setattr(SasPages, "read", lambda self, page: pages.append(page) or read(self, page))
    ages = np.arange(40_000.0)
    assert snapshot_of(write_sas7bdat(tmp_path / "a.sas7bdat", ages, ages < 0)).rows == len(ages)
    assert len(pages) < 15 * 100


@pytest.mark.parametrize("batch", [300, 400, 1001])
@pytest.mark.parametrize("pages", [(), (0, 1), (3,), (2, 12), range(13)])
def test_rows_that_sas_has_deleted_are_not_read(tmp_path, monkeypatch, batch, pages):
    monkeypatch.setattr(statistical, "_MAX_BATCH_ROWS", batch)
    ages = np.arange(5000.0)
    deleted = (ages % 7 == 1) & np.isin(ages // 400, pages)
    table = snapshot_of(write_sas7bdat(tmp_path / "a.sas7bdat", ages, deleted))
    np.testing.assert_array_equal(np.sort(table.read("age", 0, 5000)), ages[~deleted])


@pytest.mark.parametrize("version", [5, 8])
@pytest.mark.parametrize("rows", [1, 160, 1001])
def test_a_transport_file_gives_the_same_rows_in_batches(tmp_path, monkeypatch, version, rows):
    monkeypatch.setattr(statistical, "_MAX_BATCH_ROWS", 100)
    frame = pd.DataFrame({"age": np.arange(rows) / 2, "sex": np.resize(["f", "male", ""], rows)})
    pyreadstat.write_xport(frame, tmp_path / "a.xpt", file_format_version=version)
    expected = snapshot_of(write_parquet(tmp_path / "a.parquet", frame))
    assert snapshot_of(tmp_path / "a.xpt").version == expected.version


def test_a_transport_file_of_two_data_sets_is_refused(tmp_path):
    pyreadstat.write_xport(pd.DataFrame({"age": np.arange(100.0)}), path := tmp_path / "a.xpt")
    with pytest.raises(TableError, match="more than one data set"):
        snapshot_of(saved(path, path.read_bytes() + path.read_bytes()[240:]))


def test_windows_text_in_a_transport_file_gets_a_message_and_then_works(tmp_path):
    pyreadstat.write_xport(pd.DataFrame({"remark": ["Crohn's"]}), path := tmp_path / "a.xpt")
    saved(path, path.read_bytes().replace(b"n's", b"n\x92s"))
    with pytest.raises(TableError, match="`encoding`"):
        snapshot_of(path)
    assert snapshot_of(path, encoding="cp1252").read("remark", 0, 1).levels == ("crohn\u2019s",)


def test_bytes_and_lengths_of_time_are_set_aside_not_read_as_categories(tmp_path):
    columns = {"patient_id": [b"\xff"], "age": [80], "sex": [b"m"], "stay": [dt.timedelta(days=3)]}
    assert list(snapshot_of(write_parquet(tmp_path / "a.parquet", columns)).problems) == ["sex", "stay"]


def test_a_parquet_file_that_fails_its_checksum_is_refused(tmp_path):
    options = {"compression": "none", "write_page_checksum": True, "write_statistics": False}
    path = write_parquet(tmp_path / "a.parquet", {"age": pa.array([80.5])}, **options)
    saved(path, path.read_bytes().replace(np.float64(80.5).tobytes(), np.float64(8).tobytes()))
    with pytest.raises(TableError, match="checksum"):
        snapshot_of(path)


def test_a_delta_table_is_not_read_as_a_folder_of_files(tmp_path):
    (tmp_path / "a" / "_delta_log").mkdir(parents=True)
    write_parquet(tmp_path / "a" / "replaced.parquet", {"age": [80]})
    with pytest.raises(TableError, match="Delta"):
        snapshot_of(tmp_path / "a")


def test_a_transport_file_cut_within_a_record_is_refused(tmp_path):
    pyreadstat.write_xport(pd.DataFrame({"age": np.arange(100.0)}), path := tmp_path / "a.xpt")
    assert snapshot_of(path).rows == 100
    with pytest.raises(TableError, match="cut short"):
        snapshot_of(saved(path, path.read_bytes()[:-100]))
    with pytest.raises(TableError, match="cut short"):  # version 8 states its number of rows
        snapshot_of(saved(path, path.read_bytes()[:-60]))


def test_every_format_is_read_alike_without_pandas(tmp_path):
    frame = pd.DataFrame({"lab": [1.5, None], "sex": ["f", ""], "day": [dt.date(2020, 1, 1)] * 2})
    pyreadstat.write_dta(frame, tmp_path / "a.dta")
    pyreadstat.write_xport(frame, tmp_path / "a.xpt")
    frame.to_csv(tmp_path / "a.csv")
    frame.to_parquet(tmp_path / "a", partition_cols=["day"])
    script = """
import sys, tempfile
from fedeffect.site import without_pandas
without_pandas.keep_out()
from fedeffect.site.tables.snapshots import Path, Snapshots, Source
for path in sys.argv[1:]:
    print(Snapshots(Path(tempfile.mkdtemp(dir=Path(path).parent)), Source(path=path)).current().version)
assert "pandas" not in sys.modules
"""
    paths = sorted(tmp_path.iterdir())
    run = subprocess.run([sys.executable, "-c", script, *paths], capture_output=True, text=True, check=False)
    assert (run.returncode, run.stdout.split()) == (0, [snapshot_of(p).version for p in paths]), run.stderr


@pytest.mark.parametrize(
    "rest",
    [
        b'70,f,"icu\n60,m,ward\n\n(302 rows affected)\n',
        b'70,f,"icu\n60,m,ward\n\x1a',
        b'70,f,"icu\n60,m,ward\nrows,\n50,f,bed 5"\n',
    ],
    ids=["before a footer", "before an end mark", "closed by inches"],
)
def test_a_stray_quote_is_found_whatever_follows_it(tmp_path, rest):
    with pytest.raises(TableError, match=r"quote .* in row 302 "):
        snapshot_of(saved(tmp_path / "a.csv", b"age,sex,unit\n" + b"80,m,ward\n" * 300 + rest))


@pytest.mark.parametrize("note", [b"gout, AF.\nTakes iron", b"Plan:\niron, rest, review", b"a,b\n\nc,d,e\nf"])
def test_a_note_may_have_as_many_commas_as_a_row(tmp_path, note):
    assert snapshot_of(saved(tmp_path / "a.csv", b'age,sex,note\n80,m,"' + note + b'"\n70,f,\n')).rows == 2


def test_the_last_row_may_be_of_the_category_total(tmp_path):
    assert snapshot_of(saved(tmp_path / "a.csv", b"hip,age\n" + b"partial,80\ntotal,70\n" * 9)).rows == 18


def test_a_version_5_transport_file_is_refused_at_every_cut_that_leaves_no_sound_file(tmp_path):
    def content(rows):
        frame = pd.DataFrame(np.arange(1.0, 1 + 3 * rows).reshape(rows, 3), columns=["a", "b", "c"])
        pyreadstat.write_xport(frame, tmp_path / "whole.xpt", file_format_version=5)
        return (tmp_path / "whole.xpt").read_bytes()

    whole, header = content(40), len(content(40)) - 40 * 24
    for size in range(80, 40 * 24, 80):
        cut = saved(tmp_path / "a.xpt", whole[: header + size])
        if size % 24:
            with pytest.raises(TableError, match="cut short"):
                snapshot_of(cut)
        else:  # past the times at which they were written, no byte tells it from a table of fewer rows
            assert cut.read_bytes()[560:] == content(size // 24)[560:]


@pytest.mark.parametrize("name", ["a.xpt", "a.dta", "a.csv"])
def test_the_zeros_of_an_unfinished_copy_are_not_patients(tmp_path, name):
    frame, path = pd.DataFrame({"age": np.arange(5000.0), "lab": 1.25}), tmp_path / name
    pyreadstat.write_xport(frame, tmp_path / "a.xpt")
    frame.to_stata(tmp_path / "a.dta", version=114)
    frame.to_csv(tmp_path / "a.csv")
    with pytest.raises(TableError, match="unfinished copy"):
        snapshot_of(saved(path, path.read_bytes()[:-8000] + bytes(8000)))


def test_codes_that_pandas_wrote_with_decimals_are_whole_but_true_decimals_stay(tmp_path):
    path = saved(tmp_path / "a.csv", b"drg,dx,mixed\n291.0,428.0,486.0\n292.0,250.00,401.9\n-9.0,428,\n")
    table = snapshot_of(path, text=("drg", "dx", "mixed"), missing=("-9",))
    assert table.read("drg", 0, 3).levels == ("291", "292")
    assert table.read("dx", 0, 3).levels == ("250.00", "428", "428.0")
    conditions = ["drg = '291'", "drg = '291.0'", "dx = '428.0'", "mixed = '486'", "dx = '250'"]
    assert [matches(table, text) for text in conditions] == [1, 1, 1, 1, 0]


def test_long_numbers_stay_different_codes_or_are_set_aside(tmp_path):
    columns = {
        "concept": ["a", "b", "c"],
        "snomed": [1e17, 2.0, 3.0],
        "dx": np.float32([401.9, 1, 2]).astype(float),
    }
    codes = {"concept": {"a": 4329847.0, "b": 4329848.0, "c": "other"}}
    table = snapshot_of(write_parquet(tmp_path / "a.parquet", columns), codes=codes, text=("snomed", "dx"))
    assert table.read("concept", 0, 3).levels == ("4329847", "4329848", "other")
    assert (list(table.problems), table.read("dx", 0, 3).levels) == (["snomed"], ("1", "2", "401.9"))


def test_a_key_matches_a_decimal_as_it_is_shown(tmp_path):
    given = pa.array([Decimal("2.50"), Decimal("0.00")], pa.decimal128(5, 2))
    pq.write_table(pa.table({"given": given}), tmp_path / "a.parquet")
    table = snapshot_of(tmp_path / "a.parquet", codes={"given": {"2.50": 1, "0.00": 0}})
    assert sorted(table.read("given", 0, 2)) == [0, 1]


def test_a_stray_quote_is_found_between_rows_whose_blanks_are_words(tmp_path):
    rows = b"1,1,1,1,none\n" * 300 + b'1,1,NA,NA,"unwell\nNA,NA,1,1,none\n1,1,1,1,bed 5"\n'
    with pytest.raises(TableError, match=r"quote .* in row 302 "):
        snapshot_of(saved(tmp_path / "a.csv", b"a,b,c,d,note\n" + rows))


def test_the_zeros_in_the_last_page_of_a_sas_file_are_not_patients(tmp_path):
    write_table(path := tmp_path / "a.sas7bdat", {"age": np.arange(400.0), "lab": np.zeros(400)}, {})
    assert snapshot_of(path).rows == 400
    whole = path.read_bytes()
    with pytest.raises(TableError, match="unfinished copy"):
        snapshot_of(saved(path, whole[: len(whole.rstrip(b"\0")) - 1600].ljust(len(whole), b"\0")))


@pytest.mark.parametrize("blank", ["None", "-", "0"])
@pytest.mark.parametrize("days", [2, 28])
def test_a_few_dates_among_many_fillers_are_not_read_as_text(tmp_path, blank, days):
    cells = [*(f"2024-01-{day + 1:02}" for day in range(days)), *[blank] * 90]
    path = saved(tmp_path / "a.csv", "\n".join(["age,came", *(f"70,{cell}" for cell in cells)]).encode())
    assert "mixes dates with text" in snapshot_of(path).problems["came"]
    assert snapshot_of(path, missing=(blank,)).kinds["came"] == "date"


@pytest.mark.parametrize("highest", ["1:40", "1:160"])
def test_titres_that_look_like_times_stay_text(tmp_path, highest):
    cells = ["1:10", "1:20", "1:40", highest, *["negative"] * 90]
    path = saved(tmp_path / "a.csv", "\n".join(["age,ana", *(f"70,{cell}" for cell in cells)]).encode())
    assert snapshot_of(path).kinds["ana"] == "text"


def test_the_null_of_a_database_dump_is_a_blank(tmp_path):
    path = saved(tmp_path / "a.csv", b"age,smokes,came\n70,1,\\N\n71,\\N,\\N\n72,\\N,2024-01-01\n")
    table = snapshot_of(path)
    assert [matches(table, f"{name} IS NULL") for name in ("smokes", "came")] == [2, 2]


@pytest.mark.parametrize("stored", [np.float32, float])
def test_a_scale_keeps_single_precision_values_on_their_thresholds(tmp_path, stored):
    shares = np.array([0.3, 0.35, 0.55, np.nan], np.float32).astype(stored)  # Stata's floats come as doubles
    table = snapshot_of(
        write_parquet(tmp_path / "a.parquet", {"lvef": shares, "age": [70] * 4}), scale={"lvef": 100}
    )
    assert [matches(table, test) for test in ("lvef IN (30, 35, 55)", "lvef IS NULL")] == [3, 1]


def test_codes_that_pandas_wrote_with_decimals_in_some_chunks_are_one_code(tmp_path):
    table = snapshot_of(
        saved(tmp_path / "a.csv", b"age,dx\n1,4280\n2,V5861\n3,4280.0\n4,486.0\n"), text=("dx",)
    )
    assert table.read("dx", 0, 4).levels == ("4280", "486", "v5861")
    assert matches(table, "dx = '4280'") == 2


@pytest.mark.parametrize(
    ("settings", "problem"),
    [
        ({"codes": {"x": {"a": "one", "A": "other"}}}, "letter case"),
        ({"text": ("x",), "scale": {"x": 10}}, "`scale`"),
    ],
)
def test_a_setting_that_cannot_be_applied_is_not_ignored(tmp_path, settings, problem):
    assert problem in snapshot_of(saved(tmp_path / "a.csv", b"age,x\n1,a\n2,A\n"), **settings).problems["x"]


def test_a_code_for_a_blank_may_have_an_exponent(tmp_path):
    table = snapshot_of(
        write_parquet(tmp_path / "a.parquet", {"age": [1, 2], "x": [1e30, 4]}), missing=("1E30",)
    )
    assert matches(table, "x IS NULL") == 1


def test_a_stata_table_of_flags_may_end_in_rows_of_zeros(tmp_path):
    flags = [1.0] * 100 + [0.0] * 900
    pyreadstat.write_dta(pd.DataFrame({"treated": flags, "died": flags}), tmp_path / "t.dta", version=10)
    assert snapshot_of(tmp_path / "t.dta").rows == 1000
