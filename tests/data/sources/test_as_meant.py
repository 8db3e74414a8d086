"""A value means the same whatever its stored type, scale or zone, or else the hospital is asked."""

import duckdb
import numpy as np
import pandas as pd
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.data.sources.source import Source, TableError, Unreadable
from fedeffect.dictionary.parse import parse_dictionary
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.planning.planner import first_step
from fedeffect.site import answers
from fedeffect.site.access.permitted import Permitted
from fedeffect.site.loading import state
from fedeffect.site.tables import snapshots
from fedeffect.site.troubles import lasting_reason
from fedeffect.study.parse import parse_study
from tests.data.sources.test_dates import matches
from tests.site.loading.homes import Site
from tests.site.tables.test_snapshots import snapshot_of

ROWS = np.arange(3000)
DIED = "died_on IS NOT NULL AND died_on - admitted <= 30"
SURVIVAL = {
    "outcome": "died_on IS NOT NULL",
    "outcome_type": "survival",
    "derived": {"days": "coalesce(died_on, seen) - admitted"},
    "follow_up": {"time": "days", "horizon": 30},
}
STAY = {"outcome": "stay", "outcome_type": "continuous"}


def saved(tmp_path, columns, suffix="parquet", **settings):
    frame = pd.DataFrame({"t": ROWS % 2, "y": ROWS % 7 == 0, **columns})
    getattr(frame, f"to_{suffix}")(tmp_path / f"t.{suffix}", index=False)
    return snapshot_of(tmp_path / f"t.{suffix}", **settings)


def vetted(table, entries=None, **study):
    question = parse_study(
        {"treatment": "t", "outcome": "y", "outcome_type": "binary", "covariates": []} | study
    ).question()
    sites = RegisteredSites({}, frozenset(), parse_dictionary({"columns": entries or {}}))
    request = first_step(question, sites).request
    return answers.vetted(
        request, "site", Permitted(table, question), Limits(), Workspace(table.folder.parent)
    )


def stays(code):
    return np.where(ROWS % 30, np.random.default_rng(0).gamma(9, 24, len(ROWS)).round(1), code)


@pytest.mark.parametrize("code", [999, -1, 1234.5])
def test_a_declared_code_is_blank_whatever_the_scale(tmp_path, code):
    table = saved(tmp_path, {"stay": stays(code)}, scale={"stay": 0.0416667})
    read = vetted(table, {"stay": {"missing": [code]}}, **STAY)
    assert matches(read, "stay IS NULL") == 100


def test_an_undeclared_code_is_asked_about_whatever_the_scale(tmp_path):
    with pytest.raises(NotEstimable, match=r"missing = \[999\]"):
        vetted(saved(tmp_path, {"stay": stays(999)}, scale={"stay": 0.0416667}), **STAY)


def test_a_code_that_is_a_true_value_in_the_hospital_s_units_stays(tmp_path):
    table = saved(tmp_path, {"stay": 60 + ROWS % 80}, scale={"stay": 0.01131})
    assert not matches(vetted(table, {"stay": {"missing": [99]}}, **STAY), "stay IS NULL")


@pytest.mark.parametrize("flags", [[0, 1, None], ["0", "1", None], [None, "1", ""], ["0.0", "1.0", "NA"]])
def test_a_blank_that_is_declared_zero_is_zero_in_any_type(tmp_path, flags):
    table = saved(tmp_path, {"hospice": flags * 1000})
    read = vetted(table, {"hospice": {"type": "flag", "blank": "zero"}}, cohort="hospice = 0")
    assert matches(read, "hospice = 0") == 2000


def instants():
    admitted = pd.Timestamp("2024-03-01", tz="UTC") + pd.to_timedelta(ROWS * 37, "min")
    return admitted, admitted + pd.Timedelta(hours=6)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("zones", [("+10:00", "UTC"), ("UTC", "-03:30"), ("Europe/Berlin", "Europe/Berlin")])
def test_instants_are_subtracted_as_instants(tmp_path, suffix, zones):
    columns = zip(("admitted", "dosed"), instants(), zones, strict=True)
    table = saved(tmp_path, {name: each.tz_convert(zone) for name, each, zone in columns}, suffix)
    read = vetted(table, derived={"hours": "(dosed - admitted) * 24"}, cohort="hours < 7")
    assert matches(read, "hours = 6") == len(ROWS)


def test_zoned_midnights_stay_whole_days_apart(tmp_path):
    days = instants()[0].tz_localize(None).normalize()
    columns = {"admitted": days, "left_on": days + pd.Timedelta(days=30)}
    table = saved(tmp_path, {name: each.tz_localize("Europe/Berlin") for name, each in columns.items()})
    assert {*(table.read("left_on", 0, 9999) - table.read("admitted", 0, 9999)).tolist()} == {30}


def test_a_time_with_no_zone_is_set_against_utc_only_on_the_hospital_s_word(tmp_path):
    admitted, dosed = instants()
    table = saved(tmp_path, {"admitted": admitted.tz_localize(None), "dosed": dosed})
    with pytest.raises(NotEstimable, match="'admitted' states no time zone"):
        vetted(table, cohort="dosed - admitted < 0.5")
    vetted(table, {"admitted": {"checked": True}}, cohort="dosed - admitted < 0.5")
    vetted(table, cohort="admitted > '2024-01-01' AND dosed > '2024-01-01'")


def deaths(filler):
    admitted = np.datetime64("2023-01-01") + ROWS % 365
    died_on = np.where(ROWS % 5, filler, (admitted + 1 + ROWS % 29).astype(str))
    return {
        "admitted": admitted.astype(str),
        "died_on": died_on,
        "seen": (admitted + 20 + ROWS % 90).astype(str),
    }


@pytest.mark.parametrize(
    ("filler", "study"),
    [
        ("1970-01-01", {"outcome": DIED}),
        ("1969-12-31 19:00", {"outcome": DIED}),
        ("1911-11-11", {"outcome": DIED}),
        ("1960-01-01", SURVIVAL),
        ("9999-12-31", SURVIVAL),
        ("2099-01-01", SURVIVAL),
    ],
)
def test_a_date_that_stands_for_never_is_asked_about(tmp_path, filler, study):
    with pytest.raises(NotEstimable, match="'died_on' seems to hold one date"):
        vetted(saved(tmp_path, deaths(filler), "csv"), **study)
    vetted(saved(tmp_path, deaths(filler), "csv", missing=(filler,)), **study)


@pytest.mark.parametrize(
    ("filler", "outcome"),
    [
        ("9999-12-31", DIED),
        ("infinity", "died_on - admitted <= 30"),
        ("1970-01-01", "died_on >= admitted AND died_on - admitted <= 30"),
    ],
)
def test_it_passes_where_the_study_reads_it_rightly(tmp_path, filler, outcome):
    read = vetted(saved(tmp_path, deaths(filler), "csv"), derived={"died": outcome}, outcome="died")
    assert matches(read, "died") == 600


@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP", "TIMESTAMPTZ"])
def test_infinity_comes_after_every_date(tmp_path, kind):
    rows = f"SELECT 1 AS n, unnest(['infinity', '-infinity', '2024-06-01']::{kind}[]) AS ended"
    duckdb.connect().execute(f"COPY ({rows}) TO '{tmp_path}/t.parquet'")
    table = snapshot_of(tmp_path / "t.parquet")
    assert [matches(table, text) for text in ("ended > '2030-01-01'", "ended < '1900-01-01'")] == [1, 1]


def test_an_unreadable_file_is_read_once_and_lasts_only_when_it_has_stopped_changing(tmp_path, monkeypatch):
    def reason():
        with pytest.raises(Unreadable, match="Row 3") as raised:
            site.current()
        return lasting_reason(raised.value)

    (path := tmp_path / "t.csv").write_text("age,sex\n70,f\n71,m,x\n72,f\n")
    site = Site(tmp_path, Source(path=str(path)), is_refreshed=False).loader
    assert reason() is None
    with monkeypatch.context() as patched:
        patched.delattr(snapshots, "ingest")
        assert reason() is None
        patched.setattr(state, "SETTLED_S", 0)
        assert "cannot be read" in reason() and str(tmp_path) not in reason()
    path.write_text("age,sex\n70,f\n71,m\n72")
    with pytest.raises(TableError, match="Row 4") as raised:
        site.current()
    assert not isinstance(raised.value, Unreadable)
    path.write_text("age,sex\n70,f\n71,m\n")
    assert site.current().rows == 2


def test_a_date_plus_hours_is_the_instant_that_it_names(tmp_path):
    table = saved(tmp_path, {"admitted": pd.Timestamp("2021-01-10") + pd.to_timedelta(ROWS % 24, "h")})
    read = vetted(table, derived={"later": "admitted + 1/24"}, cohort="later > '2021-01-01'")
    assert {matches(read, f"later = '2021-01-10 {hour:02}:00'") for hour in range(1, 24)} == {125}


@pytest.mark.parametrize("is_again", [True, False])
def test_a_second_export_to_one_folder_is_refused_but_new_rows_are_not(tmp_path, is_again):
    frame = pd.DataFrame({"year": ROWS % 2, "age": ROWS % 67, "lab": stays(1)})
    for rows in (frame[:2000], frame if is_again else frame[2000:]):
        rows.to_parquet(tmp_path / "t", partition_cols=["year"], index=False)
    if is_again:
        with pytest.raises(Unreadable, match="exported twice"):
            snapshot_of(tmp_path / "t")
    else:
        assert snapshot_of(tmp_path / "t").rows == len(ROWS)


def test_another_column_s_zone_moves_no_date(tmp_path):
    operated = pd.Timestamp("2021-07-01", tz="Europe/Berlin") + pd.to_timedelta(ROWS % 2 * 9, "h")
    table = saved(
        tmp_path, {"operated": operated, "created": pd.Timestamp("2022-01-01 03:00", tz="Europe/Berlin")}
    )
    hours = {"hours": "(created - coalesce(operated + 184, created)) * 24"}
    read = vetted(table, derived=hours, cohort="hours < 99")
    assert matches(read, "operated >= '2021-07-01' AND hours IN (4, -5)") == len(ROWS)


def test_a_zone_that_could_change_no_row_is_not_asked_about(tmp_path):
    admitted = instants()[0]
    table = saved(
        tmp_path, {"admitted": admitted, "born": admitted.tz_localize(None) - pd.Timedelta(days=9000)}
    )
    vetted(table, cohort="(admitted - born) / 365.25 >= 18")


@pytest.mark.parametrize("first", ["2000-01-01", "2002-06-01"])
def test_the_day_on_which_records_begin_is_no_filler(tmp_path, first):
    enrolled = np.datetime64(first) + 3 * ROWS * (ROWS % 3 > 0)
    vetted(saved(tmp_path, {"enrolled": enrolled}), cohort="enrolled < '2020-01-01'")


def test_a_filler_among_instants_on_several_clocks_is_asked_about(tmp_path):
    admitted, dosed = (each.tz_convert("Europe/Berlin").astype(str) for each in instants())
    table = saved(tmp_path, {"admitted": admitted, "dosed": np.where(ROWS % 3, "9999-12-31 00:00+01", dosed)})
    with pytest.raises(NotEstimable, match="'dosed' seems to hold one date"):
        vetted(table, cohort="dosed IS NOT NULL")
