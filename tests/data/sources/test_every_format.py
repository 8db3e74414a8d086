"""One awkward table, saved in every format as that format's usual tools would, gives one estimate."""

import gzip

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pyreadstat

from fedeffect.data.sources.source import Source
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.local.inprocess import run_study
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.study.parse import parse_study
from tests.data.sources.sas import write_table
from tests.data.sources.test_postgres import INITDB, execute, server  # noqa: F401

ROWS, HOUR = 900, np.timedelta64(1, "h")
SETTINGS = {
    "missing": ("", "NA", "N/A", "-999", "31DEC9999"),
    "text": ("ndc", "drg"),
    "codes": {"back": {"Yes": 1.0, "No": 0.0, "N/A": 0.0, "": 0.0}, "sex": {"4329847": "f", "4329848": "m"}},
    "scale": {"krea": 0.01131},
}
STUDY = {
    "treatment": "dosed IS NOT NULL AND dosed - came <= 2",
    "outcome": "back",
    "outcome_type": "binary",
    "covariates": ["krea", "sex", "drg", "dx", "born", "clock"],
    "cohort": "ndc IN ('3089421', '50458057830') AND dx NOT LIKE '04%' AND drg <> '293'",
    "features": 4,
}


def awkward():
    random = np.random.default_rng(0)
    came = np.datetime64("2024-01-01", "us") + random.integers(0, 8000, ROWS) * HOUR
    dosed = came + random.integers(1, 80, ROWS) * HOUR
    return pd.DataFrame(
        {
            "mrn": 1_234_000_000_000 + random.integers(0, 2000, ROWS),
            "came": came,
            "dosed": np.where(random.random(ROWS) < 0.2, np.datetime64("9999-12-31", "us"), dosed),
            "born": np.datetime64("1940-01-01", "us") + random.integers(0, 15_000, ROWS) * 24 * HOUR,
            "clock": random.integers(0, 1440, ROWS) * 60.0,
            "ndc": random.choice([3089421.0, 50458057830.0, 50458057831.0], ROWS, p=[0.45, 0.45, 0.1]),
            "drg": random.choice([291.0, 292.0, 293.0, np.nan], ROWS, p=[0.45, 0.45, 0.05, 0.05]),
            "dx": random.choice(["038", "041", "410"], ROWS, p=[0.45, 0.1, 0.45]),
            "sex": random.choice([4329847.0, 4329848.0], ROWS),
            "krea": np.where(random.random(ROWS) < 0.1, -999, random.lognormal(4.4, 0.3, ROWS).round(1)),
            "back": random.choice(["Yes", "No", "N/A", ""], ROWS),
            "note": random.choice(["none", 'fell, "badly"\nwalks, eats'], ROWS),
        }
    )


def with_times(frame):
    return frame.assign(clock=pd.to_datetime(frame.clock, unit="s").dt.time)


def since_1960(frame, per_second):
    seconds = {
        n: (frame[n].to_numpy() - np.datetime64("1960")) / HOUR * 3600 for n in ("came", "dosed", "born")
    }
    counts = {name: np.rint(each) * per_second for name, each in seconds.items()}
    counts |= {"born": np.rint(seconds["born"] / 86_400), "clock": frame.clock * per_second}
    return frame.assign(**counts, mrn=frame.mrn.astype(float))


def write_files(frame, folder):
    timed, sas = with_times(frame), since_1960(frame, 1)
    timed.to_csv(folder / "a.csv")
    text = timed.to_csv(sep="\t", index=False, date_format="%d%b%Y:%H:%M:%S", lineterminator="\r\n")
    (folder / "a.tsv.gz").write_bytes(gzip.compress(text.encode()))
    table = pa.Table.from_pandas(timed)
    pq.write_table(table, folder / "a.parquet")
    pq.write_table(table, folder / "spark.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    pq.write_to_dataset(table, folder / "hive", partition_cols=["dx", "drg", "back"])
    formats = {"came": "E8601DZ20.", "dosed": "DTDATE9.", "born": "WORDDATE18.", "clock": "HOUR5."}
    write_table(folder / "a.sas7bdat", sas, formats)
    for version in (5, 8):
        path = folder / f"{version}.xpt"
        pyreadstat.write_xport(sas, path, variable_format=formats, file_format_version=version)
    formats = {
        "came": "%tcnn/dd/ccYY_hh:MM",
        "dosed": "%tcHH:MM",
        "born": "%tdDD/NN/CCYY",
        "clock": "%tcHH:MM",
    }
    pyreadstat.write_dta(since_1960(frame, 1000), folder / "a.dta", variable_format=formats)
    return {path.name: Source(path=str(path), **SETTINGS) for path in folder.iterdir()}


def write_database(frame, address):
    types = "numeric, timestamp, timestamp, date, time, numeric(14, 2), real, text, int, numeric, text, text"
    columns = ", ".join(map(" ".join, zip(frame, types.replace(", 2", ",2").split(", "), strict=True)))
    rows = (
        ", ".join("NULL" if pd.isna(cell) else f"'{str(cell).removesuffix('.0')}'" for cell in row)
        for row in with_times(frame).itertuples(index=False)
    )
    execute(address, f"CREATE TABLE stays ({columns})", f"INSERT INTO stays VALUES ({'), ('.join(rows)})")
    return Source(postgres=address, query="SELECT * FROM stays", **SETTINGS)


def test_every_format_gives_one_version_and_one_digest(tmp_path, request):
    (tmp_path / "tables").mkdir()
    sources = write_files(frame := awkward(), tmp_path / "tables")
    if INITDB:
        sources["postgres"] = write_database(frame, request.getfixturevalue("server"))
    tables = {name: Snapshots(tmp_path / name, source).current() for name, source in sources.items()}
    first = tables["a.parquet"]
    assert (len(tables), first.rows, first.problems) == (9 + bool(INITDB), ROWS, {})
    assert np.isnan(first.read("dosed", 0, ROWS)).sum() == (frame.dosed.dt.year == 9999).sum()
    assert first.read("back", 0, ROWS).sum() == (frame.back == "Yes").sum()
    assert first.read("ndc", 0, 1).levels == ("3089421", "50458057830", "50458057831")
    assert {name: table.version for name, table in tables.items()} == dict.fromkeys(tables, first.version)
    estimates = (run_study(parse_study(STUDY), {"site": table}).estimate for table in tables.values())
    assert len({sha256(canonical_json(estimate)) for estimate in estimates}) == 1
