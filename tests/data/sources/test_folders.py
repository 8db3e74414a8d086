"""A folder's snapshot is of the very files that are its table."""

import filecmp
import zipfile
from contextlib import nullcontext

import numpy as np
import pandas as pd
import pytest

from fedeffect.data.sources.site_folder import find_sources, passed_over
from fedeffect.data.sources.source import TableError
from tests.site.tables.test_snapshots import snapshot_of, write_parquet


def part(path, *ages):
    path.parent.mkdir(parents=True, exist_ok=True)
    return write_parquet(path, {"age": list(ages)})


def test_a_change_behind_a_link_is_seen(tmp_path):
    (table := tmp_path / "sites" / "t").mkdir(parents=True)
    (table / "year=2026").symlink_to(part(tmp_path / "volume" / "0.parquet", 80).parent)
    assert list(find_sources(table.parent)) == ["t"]
    assert snapshot_of(table).read("age", 0, 9).tolist() == [80]
    part(tmp_path / "volume" / "0.parquet", 70)
    assert snapshot_of(table).read("age", 0, 9).tolist() == [70]
    (tmp_path / "volume").rename(tmp_path / "unmounted")
    with pytest.raises(TableError, match="No such file"):
        snapshot_of(table)


def test_a_renamed_partition_is_seen(tmp_path):
    arm = part(tmp_path / "t" / "arm=2" / "0.parquet", 80).parent
    assert snapshot_of(tmp_path / "t").read("arm", 0, 9).tolist() == [2]
    arm.rename(arm.with_name("arm=1"))
    assert snapshot_of(tmp_path / "t").read("arm", 0, 9).tolist() == [1]


@pytest.mark.parametrize(
    "stray",
    [
        "a/1.parquet.bak",
        "a/2.parquet.new",
        "a/1.old.parquet",
        "a/1 - Copy.parquet",
        "a/1 (2).parquet",
        "a.bak/1.parquet",
        "backup/a/1.parquet",
        "a/old/1.parquet",
    ],
)
def test_a_copy_of_a_part_is_never_more_patients(tmp_path, stray):
    part(tmp_path / "t" / "a" / "1.parquet", 80)
    part(tmp_path / "t" / stray, 80)
    with pytest.raises(TableError) as refusal:
        snapshot_of(tmp_path / "t")
    assert stray in str(refusal.value)


@pytest.mark.parametrize("target", ["a", "."])
def test_a_link_never_repeats_a_part(tmp_path, target):
    part(tmp_path / "t" / "a" / "1.parquet", 80)
    (tmp_path / "t" / "latest").symlink_to(target)
    with pytest.raises(TableError, match="latest"):
        snapshot_of(tmp_path / "t")


@pytest.mark.parametrize(
    "names",
    [
        ["000000_0", "000001_0", "_SUCCESS", ".000000_0.crc"],
        ["age=old/0.parquet", "age=new/0.parquet", "_temporary/0.parquet"],
        ["york.parquet", "newyork.parquet"],
    ],
)
def test_the_parts_that_usual_writers_leave_are_read(tmp_path, names):
    for name in names:
        part(tmp_path / "t" / name, 80)
    assert snapshot_of(tmp_path / "t").rows == 2


def test_a_partitions_name_is_read_as_a_csv_cell(tmp_path):
    part(tmp_path / "t/dx=041/_on=true/ward=a%2Fb/0.parquet", 80)
    part(tmp_path / "t/dx=410/_on=false/ward=__HIVE_DEFAULT_PARTITION__/0.parquet", 70)
    (tmp_path / "t.csv").write_text("age,dx,_on,ward\n80,041,true,a/b\n70,410,false,\n")
    assert snapshot_of(tmp_path / "t").version == snapshot_of(tmp_path / "t.csv").version


def test_a_delta_table_within_the_folder_is_refused(tmp_path):
    (part(tmp_path / "t" / "stays" / "0.parquet", 80).parent / "_delta_log").mkdir()
    with pytest.raises(TableError, match="Delta"):
        snapshot_of(tmp_path / "t")


@pytest.mark.parametrize("path", ["extract.parquet", "exports/june.parquet", "exports"])
def test_a_table_that_a_sites_settings_name_is_no_second_site(tmp_path, path):
    part(tmp_path / (path if "." in path else f"{path}/0.parquet"), 80)
    (tmp_path / "st_marys.source.toml").write_text(f"[source]\npath = '{path}'\n")
    assert {name: each.path for name, each in find_sources(tmp_path).items()} == {
        "st_marys": str(tmp_path / path)
    }


@pytest.mark.parametrize("name", ["0.pq", "0.PARQUET", "year=2026/000000_0"])
def test_a_folder_is_a_site_whatever_its_parts_are_called(tmp_path, name):
    part(tmp_path / "county" / name, 80)
    assert list(find_sources(tmp_path)) == ["county"]


@pytest.mark.parametrize("name", ["county.xlsx", "county/2026.csv"])
def test_a_table_that_cannot_be_read_is_not_left_out_in_silence(tmp_path, name):
    part(tmp_path / "north.parquet", 80)
    for other in (name, "north.xlsx", "_old.xlsx", "notes/readme"):
        (tmp_path / other).parent.mkdir(exist_ok=True)
        (tmp_path / other).touch()
    with pytest.raises(TableError, match=r"county.* cannot be read"):
        find_sources(tmp_path)
    part(tmp_path / "county.parquet", 80)
    assert list(find_sources(tmp_path)) == ["county", "north"]
    part(tmp_path / "county.pq", 80)
    with pytest.raises(TableError, match="two tables"):
        find_sources(tmp_path)


def test_a_padded_month_is_a_number(tmp_path):
    for month in ("01", "12"):
        part(tmp_path / f"t/month={month}/0.parquet", 80)
    assert sorted(snapshot_of(tmp_path / "t").read("month", 0, 2)) == [1, 12]


@pytest.mark.parametrize("copy", ["year=1/0 2.parquet", "archive/year=1/0.parquet"])
def test_a_copy_of_a_part_is_known_by_its_bytes(tmp_path, copy):
    for name in ("year=1/0.parquet", "year=2/0.parquet"):
        part(tmp_path / "t" / name, 70, 80)
    for name in ("year=1/1.parquet", "year=1/2.parquet"):
        part(tmp_path / "t" / name, 60, 60)
    assert snapshot_of(tmp_path / "t").rows == 8
    part(tmp_path / "t" / copy, 70, 80)
    with pytest.raises(TableError, match="seems to be a copy"):
        snapshot_of(tmp_path / "t")


@pytest.mark.parametrize(
    "name",
    ["county.sqlite", "county.txt", "county.parquet.gzip", "county.zip", "county.tar.gz", "county.json"],
)
def test_a_table_in_any_other_format_is_not_left_out_in_silence(tmp_path, name):
    def zipped(path, member):
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr(member, "")

    part(tmp_path / "north.parquet", 80)
    (tmp_path / "readme.txt").write_text("Three tables, all synthetic.\n" * 3 + "Ask Ann, Bob, or Cy.\n" * 9)
    (tmp_path / "Thumbs.db").write_bytes(bytes(512))
    (tmp_path / "truth.json").write_text('{"effect": {"estimate": 0.1}}')
    zipped(tmp_path / "result.zip", "estimate.json")
    assert list(find_sources(tmp_path)) == ["north"]
    (tmp_path / name).write_text("Admissions\nage\tdrug\tdied\n" + "70\t1\t0\n" * 20)
    if name.endswith(".json"):
        (tmp_path / name).write_text('{"age":{"0":70}}')
    if name.endswith(".zip"):
        zipped(tmp_path / name, "county")  # as pandas names it
    with pytest.raises(TableError, match=r"county.* cannot be read"):
        find_sources(tmp_path)


def test_many_empty_parts_are_not_each_compared_with_all_the_others(tmp_path, monkeypatch):
    compared, real = [], filecmp.cmp
    monkeypatch.setattr(filecmp, "cmp", lambda *files, **how: compared.append(files) or real(*files, **how))
    for at in range(30):
        part(tmp_path / "t" / f"{at}.parquet", 60)
    assert snapshot_of(tmp_path / "t").rows == 30 > len(compared)


@pytest.mark.parametrize("is_narrow", [False, True])
@pytest.mark.parametrize("is_repeat", [False, True])
def test_a_second_export_is_known_in_any_order_and_with_any_stamp(tmp_path, is_repeat, is_narrow):
    random = np.random.default_rng(0)
    everyone = pd.DataFrame(random.integers(0, [60, 2, 2, 2 if is_narrow else 900], (12_000, 4)))
    everyone.columns = ["age", "sex", "died", "lab"]
    for day, rows in enumerate([everyone[:6000], everyone[:6300] if is_repeat else everyone[6000:]]):
        shuffled = rows.sample(frac=1, random_state=day).assign(row=range(len(rows)), exported=day)
        shuffled.to_parquet(tmp_path / "t", partition_cols=["sex"], index=False)
    with pytest.raises(TableError, match="exported twice") if is_repeat else nullcontext():
        assert snapshot_of(tmp_path / "t").rows == 12_000


def people(width=3):
    values = np.random.default_rng(0).integers(0, 90, (4000, width))
    return pd.DataFrame(values).add_prefix("lab_").assign(campus="main", patient_id=range(4000))


def falls(seed):
    return np.random.default_rng(seed).random(4000) < 0.02


def export(folder, *runs):
    for rows in runs:
        rows.to_parquet(folder, partition_cols=["campus"], index=False)
    return folder


def test_a_shuffled_second_export_is_known_however_long(tmp_path):
    rows = pd.DataFrame({"charges": np.random.default_rng(0).random(700_000), "campus": "main"})
    with pytest.raises(TableError, match="exported twice"):
        snapshot_of(export(tmp_path / "t", rows, rows.sample(frac=1, random_state=0)))


@pytest.mark.parametrize("files", [3, 4])
def test_a_second_export_is_refused_though_each_file_has_its_own_name(tmp_path, files):
    (folder := tmp_path / "t").mkdir()

    def write(day, files):
        rows = people().drop(columns="patient_id").assign(exported=day).sample(frac=1, random_state=day)
        for at in range(files):
            rows[at::files].to_parquet(folder / f"{day}{at:031}.parquet", index=False)

    write(1, 4)
    assert snapshot_of(folder).rows == 4000
    write(2, files)
    with pytest.raises(TableError, match="exported twice"):
        snapshot_of(folder)


@pytest.mark.parametrize("text", ["", "\r\n", ",,\n"])
def test_an_empty_file_is_called_empty(tmp_path, text):
    (tmp_path / "t.csv").write_text(text)
    with pytest.raises(TableError, match="is empty"):
        snapshot_of(tmp_path / "t.csv")


@pytest.mark.parametrize("name", ["PERSON.xlsx", "2026/person.dat", "export.sqlite", "tables.tar.gz"])
def test_a_folder_of_tables_in_any_format_is_not_left_out_in_silence(tmp_path, name):
    part(tmp_path / "north.parquet", 80)
    (file := tmp_path / "county" / name).parent.mkdir(parents=True)
    file.write_text("person_id|gender_concept_id|year_of_birth\n" + "1|8507|1950\n" * 30)
    with pytest.raises(TableError, match=r"county cannot be read"):
        find_sources(tmp_path)


def test_a_folder_with_no_table_is_named_unless_it_is_a_home(tmp_path):
    part(tmp_path / "north" / "0.parquet", 80)
    part(tmp_path / "home" / "nodes" / "0.parquet", 80)
    (tmp_path / "home" / "network.toml").touch()
    (tmp_path / "mount").mkdir()
    (tmp_path / "link").symlink_to("unmounted")
    sources = find_sources(tmp_path)
    assert ([*sources], passed_over(tmp_path, sources)) == (
        ["north"],
        [tmp_path / "link", tmp_path / "mount"],
    )


@pytest.mark.parametrize("width", [3, 20])
@pytest.mark.parametrize("apart", [{"quarter": 2}, {"patient_id": range(4000, 8000)}])
@pytest.mark.parametrize("is_repeat", [False, True])
def test_runs_that_repeat_most_rows_are_read_once_the_hospital_says_so(tmp_path, is_repeat, apart, width):
    """W68: a next quarter and a second export in which a passing state has moved have the same rows."""
    first = people(width).assign(quarter=1, fell=falls(1))
    folder = export(tmp_path / "t", first, first.assign(**apart, fell=falls(2) | (first.fell & is_repeat)))
    with pytest.raises(TableError, match="exported twice"):
        snapshot_of(folder)
    assert snapshot_of(folder, accept=("repeated parts",)).rows == 8000


def test_a_year_of_monthly_rows_of_the_same_patients_is_read(tmp_path):
    rows, rng = people().assign(patient_id=[f"p{at}" for at in range(4000)]), np.random.default_rng(1)
    months = (rows.assign(month=month, lab_0=rng.integers(0, 90, 4000)) for month in range(12))
    assert snapshot_of(export(tmp_path / "t", *months)).rows == 48_000


def test_a_partition_may_be_empty_but_a_job_that_was_left_unfinished_is_named(tmp_path):
    part(tmp_path / "t/year=1/0.parquet", 80)
    (tmp_path / "t/year=2").mkdir()
    assert snapshot_of(tmp_path / "t").rows == 1
    part(tmp_path / "t/year=2/_temporary/0/task/0.parquet", 70)
    with pytest.raises(TableError, match="_temporary is left over"):
        snapshot_of(tmp_path / "t")


@pytest.mark.parametrize("is_repeat", [False, True])
@pytest.mark.parametrize(
    ("name", "parts"),
    [
        ("admissions_2026-0{day}-28.parquet", [1, 1]),
        ("data_{part}.parquet", [8, 4]),
        ("export_date=2026-0{day}-28/part-{part}.parquet", [2, 3]),
        ("ward={part}/day={day}/rows.parquet", [6, 6]),
    ],
)
def test_a_second_export_is_known_whatever_its_files_are_named(tmp_path, name, parts, is_repeat):
    for day, count in enumerate(parts, 1):
        labs = np.random.default_rng(0 if is_repeat else day).integers(0, 90, (4000, 3))
        rows = pd.DataFrame(labs).add_prefix("lab_").assign(fell=falls(day))[: 3800 + 100 * day]
        for at in range(count):
            (file := tmp_path / "t" / name.format(day=day, part=at)).parent.mkdir(parents=True, exist_ok=True)
            rows[at::count].to_parquet(file, index=False)
    with pytest.raises(TableError, match="exported twice") if is_repeat else nullcontext():
        assert snapshot_of(tmp_path / "t").rows > 5900


@pytest.mark.parametrize("is_repeat", [False, True])
@pytest.mark.parametrize("kind", ["datetime64[us]", str])
def test_patients_who_return_each_year_are_no_second_export(tmp_path, kind, is_repeat):
    patients = pd.DataFrame(np.random.default_rng(0).integers(0, 90, (4000, 3))).add_prefix("lab_")
    (tmp_path / "t").mkdir()
    for year in (2024, 2025):
        days = np.datetime64(f"{2024 if is_repeat else year}-01-01") + np.arange(4000) % 365
        loaded = np.datetime64(f"{year + 1}-01-01T23:30") + np.arange(4000).astype("timedelta64[s]")
        rows = patients.assign(admitted=days.astype(kind), loaded=loaded)
        rows.to_parquet(tmp_path / f"t/{year}.parquet", index=False)
    with pytest.raises(TableError, match="exported twice") if is_repeat else nullcontext():
        assert snapshot_of(tmp_path / "t").rows == 8000


@pytest.mark.xfail(strict=True, raises=TableError, reason="R23: parts of like counts pass for two exports")
def test_a_sorted_table_that_was_dealt_into_parts_is_no_second_export(tmp_path):
    chance = np.random.default_rng(0)
    rows = pd.DataFrame({"age": chance.integers(18, 95, 20_000), "fell": chance.integers(0, 2, 20_000)})
    rows = rows.sort_values(["age", "fell"]).assign(patient_id=chance.permutation(20_000))
    (tmp_path / "t").mkdir()
    for at in range(4):
        rows[at::4].to_parquet(tmp_path / f"t/{at}.parquet", index=False)
    assert snapshot_of(tmp_path / "t").rows == 20_000
