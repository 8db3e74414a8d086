"""One table's times, however they were saved, give one table. Where they cannot, the hospital is asked."""

import random

import numpy as np
import pandas as pd
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.messages.protocol import NotEstimable
from fedeffect.site.tables.snapshots import Snapshots
from tests.data.sources.test_as_meant import ROWS, matches, saved, vetted
from tests.data.sources.test_postgres import pytestmark as needs_postgres
from tests.data.sources.test_postgres import server as server
from tests.data.sources.test_time_zones import DAYS, WRITERS
from tests.site.tables.test_snapshots import snapshot_of

NEW_YORK, SYDNEY = "America/New_York", "Australia/Sydney"
ZONES = (NEW_YORK, SYDNEY, "Europe/Paris", "Europe/London", "Asia/Tokyo", "Asia/Kolkata", "America/Santiago")


def local(times, zone):
    return times.tz_localize(zone, nonexistent="shift_forward", ambiguous=np.ones(len(times), bool))


def stays(seed):
    """As they are meant, and as instants that a warehouse may hold. The third is the source's settings."""
    rng, zone, count = np.random.default_rng(seed), ZONES[seed % len(ZONES)], 1500
    days = pd.Timestamp(f"{rng.choice([2021, 2039])}-01-01") + pd.to_timedelta(
        rng.integers(0, 730, count), "D"
    )
    meant, step = {"patient_id": range(count), "admitted": days.date}, rng.choice([1, 15, 60])
    for name in ("dosed", "left"):
        meant[name] = local(days + pd.to_timedelta(rng.integers(0, 9000, count) * step, "min"), zone)
    meant = pd.DataFrame(meant)
    held = meant.assign(
        admitted=local(days, str(rng.choice([zone, "UTC"]))),
        left=meant.left.dt.tz_convert("UTC").mask(meant.index < 600, pd.Timestamp("1900-01-01", tz="UTC")),
    )
    settings = {"time_zone": zone, "missing": ("1900-01-01",)}
    return meant.assign(left=meant.left.mask(meant.index < 600)), held, settings


def version(folder, frame):
    frame.to_csv(folder / "meant.csv", index=False)
    return snapshot_of(folder / "meant.csv").version


@pytest.mark.parametrize("seed", range(28))
def test_times_that_are_saved_in_any_way_give_one_table(tmp_path, seed):
    (meant, held, settings), draw = stays(seed), random.Random(seed)
    for name in ("admitted", "dosed", "left"):
        held[name] = held[name].dt.tz_convert(draw.choice(["UTC", "+03:00", draw.choice(ZONES)]))
    settings["times"] = {}
    if settings["time_zone"].startswith("Asia") and str(held.admitted.dt.tz) != "UTC":  # as it is asked to
        settings["times"]["admitted"] = "dates and instants"
    if draw.random() < 0.3:
        held["dosed"], settings["times"]["dosed"] = held.dosed.dt.tz_convert(None), "instants"
    name = draw.choice([*WRITERS])
    WRITERS[name](held.sample(frac=1, random_state=seed).reset_index(drop=True), tmp_path / name)
    assert snapshot_of(tmp_path / name, **settings).version == version(tmp_path, meant)


@needs_postgres
@pytest.mark.parametrize("seed", range(14))
def test_a_server_in_any_zone_gives_that_table(server, tmp_path, seed):
    meant, held, settings = stays(seed)
    rows = ", ".join(
        "({}, '{}'::timestamptz, '{}'::timestamptz, '{}'::timestamptz)".format(*each)
        for each in held.to_numpy()
    )
    query = f"""SELECT * FROM (VALUES {rows}) t(patient_id, admitted, dosed, "left")"""
    zone = random.Random(seed).choice(["UTC", *ZONES]) if seed < len(ZONES) else settings.pop("time_zone")
    source = Source(postgres=f"{server}&options=-cTimeZone%3D{zone}", query=query, **settings)
    assert Snapshots(tmp_path / "read", source).current().version == version(tmp_path, meant)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(("zone", "timed"), [("America/Santiago", 0), *((SYDNEY, n) for n in (1, 300, 2000))])
def test_no_share_of_timed_rows_shortens_the_days_between_midnights(tmp_path, suffix, zone, timed):
    came = DAYS + pd.to_timedelta(9 * (timed > ROWS), "h")
    table = saved(
        tmp_path, {"came": local(came, zone), "left": local(came + pd.Timedelta(days=90), zone)}, suffix
    )
    read = vetted(table, derived={"days": "left - came"}, cohort="days < 99")
    assert (read.read("days", 0, len(ROWS))[read.read("came", 0, len(ROWS)) % 1 < 0.3] == 90).all()


@pytest.mark.parametrize(("choice", "hours"), [("least", 1), ("greatest", 7), ("coalesce", 7)])
def test_instants_are_chosen_as_instants(tmp_path, choice, hours):
    came = local(DAYS + pd.to_timedelta(ROWS, "min"), SYDNEY)
    first, second = (came + pd.Timedelta(hours=each) for each in (1, 7))
    table = saved(tmp_path, {"came": came, "first": first, "second": second.tz_convert("UTC")})
    read = vetted(table, derived={"hours": f"({choice}(second, first) - came) * 24"}, cohort="hours < 8")
    assert matches(read, f"hours = {hours}") == len(ROWS)


def same_day(table):
    return matches(vetted(table, derived={"wait": "floor(dosed - came)"}, cohort="wait = 0"), "wait = 0")


MORNINGS = local(DAYS + pd.to_timedelta(360 + ROWS % 480, "min"), SYDNEY)
HALF_DATES = local(DAYS + pd.to_timedelta(14 * (ROWS % 2), "h"), "UTC")


@pytest.mark.parametrize(
    ("dosed", "zone", "question", "answer"),
    [
        (MORNINGS.tz_convert("UTC"), None, "has times in UTC", {"time_zone": SYDNEY}),
        (MORNINGS.tz_convert(None), SYDNEY, "states no time zone", {"times": {"dosed": "instants"}}),
        (MORNINGS.tz_localize(None), NEW_YORK, None, {}),
        (MORNINGS.tz_localize(None), "Pacific/Auckland", "states no", {"times": {"dosed": "as written"}}),
        (HALF_DATES, NEW_YORK, "has many midnights", {"times": {"dosed": "dates and instants"}}),
        (HALF_DATES, "Europe/Paris", None, {}),
        (
            local(DAYS, "UTC").tz_convert("-03:00"),
            None,
            "has many",
            {"times": {"dosed": "dates and instants"}},
        ),
        (local(DAYS + pd.Timedelta(hours=21), "-03:00"), None, "has many", {"times": {"dosed": "instants"}}),
        *((local(DAYS + pd.Timedelta(hours=hour), NEW_YORK), None, None, {}) for hour in (9, 18, 19, 20)),
    ],
)
def test_the_hospital_is_asked_where_two_readings_differ(tmp_path, dosed, zone, question, answer):
    columns, settings = {"came": DAYS.date, "dosed": dosed}, {"time_zone": zone}
    if question:
        with pytest.raises(NotEstimable, match=f"'dosed' {question}"):
            same_day(saved(tmp_path, columns, **settings))
    assert same_day(saved(tmp_path, columns, **settings | answer)) == len(ROWS)


def test_a_usual_hour_that_is_midnight_in_utc_is_asked_about(tmp_path):
    dosed = local(DAYS + pd.to_timedelta(540 + ROWS % 2 * (ROWS % 800), "min"), "Asia/Tokyo").tz_convert(
        "UTC"
    )
    columns, study = {"came": DAYS.date, "dosed": dosed}, {"cohort": "dosed - came > 0.25"}
    with pytest.raises(NotEstimable, match="'dosed' has many midnights"):
        vetted(saved(tmp_path, columns, time_zone="Asia/Tokyo"), **study)
    vetted(saved(tmp_path, columns, time_zone="Asia/Tokyo", times={"dosed": "instants"}), **study)


def test_a_morning_round_at_midnight_in_utc_is_asked_about_beside_true_times(tmp_path):
    dosed = local(DAYS, "UTC")
    columns = {
        "came": dosed - pd.to_timedelta(ROWS, "min"),
        "dosed": dosed,
        "ended": dosed + pd.Timedelta(days=9),
    }
    table = saved(tmp_path, columns, time_zone="Asia/Shanghai")
    with pytest.raises(NotEstimable, match="'dosed' has many midnights"):
        vetted(table, cohort="dosed - came < 1")
    vetted(table, cohort="ended - dosed >= 9")


def test_one_timed_row_among_dates_silences_no_question(tmp_path):
    came = local(DAYS + pd.to_timedelta(613 * (ROWS == 5), "min"), "UTC")
    with pytest.raises(NotEstimable, match="`time_zone`"):
        same_day(saved(tmp_path, {"came": came, "dosed": MORNINGS.tz_convert("UTC")}))


def test_local_times_that_were_labelled_utc_are_offered_their_answer(tmp_path):
    columns = {"came": DAYS.date, "dosed": local(MORNINGS.tz_localize(None), "UTC")}
    with pytest.raises(NotEstimable, match="as written"):
        same_day(saved(tmp_path, columns))
    assert same_day(saved(tmp_path, columns, times={"dosed": "as written"})) == len(ROWS)
