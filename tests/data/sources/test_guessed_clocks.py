"""No time is moved by a reading that the hospital has not declared, unless that guess is listed (W66)."""

import tomllib

import pandas as pd
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.site import operator
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.omop.test_every_form import with_midnights_in_utc
from tests.data.sources.test_as_meant import ROWS, saved
from tests.data.sources.test_every_clock import MORNINGS, NEW_YORK, local, same_day
from tests.data.sources.test_time_zones import DAYS
from tests.site.loading.homes import Site

BEDTIMES = local(DAYS + pd.Timedelta(hours=21), "America/Los_Angeles").tz_convert("UTC")
"""They are New York's midnights too."""


def guessed(table):
    return [(each.setting, each.value, each.column) for each in table.manifest.guesses or () if each.column]


def test_one_hour_that_is_another_zone_s_midnight_is_listed_until_it_is_declared(tmp_path):
    columns = {"came": DAYS.date, "dosed": BEDTIMES}
    [(setting, zone, column)] = guessed(saved(tmp_path, columns))
    assert (setting, column) == ("time_zone", "dosed") and (BEDTIMES.tz_convert(zone).hour == 0).all()
    assert guessed(saved(tmp_path, columns, time_zone="America/Los_Angeles")) == []
    assert same_day(saved(tmp_path, columns, time_zone="America/Los_Angeles")) == len(ROWS)


@pytest.mark.parametrize(
    ("dosed", "zone", "guess"),
    [
        (MORNINGS.tz_convert("UTC"), None, ("time_zone", None)),
        (local(DAYS, "UTC"), NEW_YORK, ("times.dosed", "dates and instants")),
        (MORNINGS.tz_localize(None), NEW_YORK, ("times.dosed", "as written")),
        (local(DAYS, "Europe/Berlin").tz_convert("UTC"), NEW_YORK, ("times.dosed", None)),
        (MORNINGS, None, None),
        (MORNINGS.tz_localize(None), None, None),
        (MORNINGS.tz_convert("UTC"), NEW_YORK, None),
        (local(DAYS, "UTC"), None, None),
        (local(DAYS, NEW_YORK), None, None),
    ],
)
def test_a_guess_is_listed_only_where_two_readings_differ(tmp_path, dosed, zone, guess):
    table = saved(tmp_path, {"came": DAYS.date, "dosed": dosed}, time_zone=zone)
    assert guessed(table) == ([(*guess, "dosed")] if guess else [])


def accept_the_draft(site):
    operator.check_table(site.home.path)
    draft = site.home.path / "declarations.draft.toml"
    drafted = tomllib.loads(draft.read_text())
    draft.rename(draft.with_name("declarations.toml"))
    return drafted


def test_the_draft_reads_a_flat_table_as_its_guesses_did_and_leaves_none(tmp_path):
    midnights = local(DAYS, "Europe/Berlin").tz_convert("UTC")
    frame = pd.DataFrame(
        {"came": midnights, "left": midnights[::-1], "seen": MORNINGS.tz_localize(None), "n": 0.5}
    )
    frame.to_csv(tmp_path / "t.csv", sep=";", decimal=",", index=False)
    site = Site(tmp_path / "home", Source(path=str(tmp_path / "t.csv")))
    before = site.loader.current()
    assert {column for *_, column in guessed(before)} == {*frame}
    drafted = accept_the_draft(site)
    assert drafted["time_zone"].startswith("Europe/") and drafted["decimal"] == ","
    assert (site.loader.current().version, guessed(site.loader.current())) == (before.version, [])


def test_an_omop_site_registers_its_guess_until_it_accepts_the_draft(tmp_path):
    database = hospitals.hospital(0, 150)[0]
    folder = database.write(tmp_path / "cdm")
    for name in ("condition_occurrence", "drug_exposure"):
        pq.write_table(
            with_midnights_in_utc(database.table(name), "Europe/Berlin"), folder / f"{name}.parquet"
        )
    site = Site(tmp_path / "home", Source(path=str(folder)))
    listed = {(each.setting, each.column) for each in site.registration().guesses}
    assert listed == {("time_zone", "condition_start_date"), ("time_zone", "drug_exposure_start_date")}
    assert accept_the_draft(site).keys() == {"time_zone"}
    assert not site.registration().guesses
    assert cdm.compiled(site.home.source(), tmp_path).version == cdm.compiled(database, tmp_path).version
