"""Each profile gets its own effect, or none if the study had no such patient."""

import datetime as dt
import warnings
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from fedeffect.client import profiles
from fedeffect.client.frames import with_effects
from fedeffect.combining.bundle import Bundle
from tests.worlds.wards import COVARIATES, run, wards

ROWS = 3000


def bundle_of(modifier, codes=("a",), **study):
    sites = wards(ROWS, ROWS)
    for at, columns in enumerate(sites.values()):
        random = np.random.default_rng([5, at])
        columns["dx"] = random.choice(np.array(codes, object), ROWS)
        columns["came"] = np.datetime64("2022-01-01") + random.integers(0, 700, ROWS)
        columns["clock"] = random.integers(0, 24 * 60, ROWS).astype("m8[m]")
        columns["seen"] = np.datetime64("2022-05-31T00:00") + random.integers(0, 4000, ROWS)
        columns["days"] += 0.002 * (columns["seen"] - columns["seen"].min()).astype(int) * columns["treated"]
        columns["lab"][::10] = np.nan
    done = run(sites, covariates=[*{*COVARIATES, modifier}], modifiers=[modifier], features=None, **study)
    return Bundle("", 1, "", done.estimate, done.request, done.summaries, opening=done.opening)


def predict(tmp_path, bundle, *lines):
    (path := tmp_path / "profiles.csv").write_text("".join(f"{line}\n" for line in lines))
    return profiles.effects(bundle, profiles.read_profiles(path, bundle), None)


@pytest.mark.parametrize("site", [None, "site_1"])
def test_a_profiles_effect_has_the_same_bits_whatever_others_are_asked_for(site):
    done = run(wards(20_000, 20_000, 20_000), modifiers=["age", "lab"], features=None)
    bundle = Bundle("", 1, "", done.estimate, done.request, done.summaries, opening=done.opening)
    table = pa.table({"age": np.linspace(50, 80, 31), "lab": np.linspace(137, 142, 31)})
    together = profiles.effects(bundle, table, site)
    assert all(together)
    assert together == [profiles.effects(bundle, table.slice(at, 1), site)[0] for at in range(31)]


def test_an_empty_line_is_a_profile_with_a_blank(tmp_path):
    bundle = bundle_of("lab")
    assert predict(tmp_path, bundle, "lab", 138, "", 143) == predict(tmp_path, bundle, "lab", 138, "NA", 143)


@pytest.mark.parametrize(
    "study",
    [
        {"cohort": "eligible", "derived": {"eligible": "age NOT BETWEEN 60 AND 69"}},
        {"cohort": "(age NOT BETWEEN 60 AND 69 AND diabetes < 9) AND payer IS NOT NULL"},
        {"cohort": "FLOOR(age / 10) <> 6"},
    ],
)
def test_a_profile_outside_the_cohort_has_no_effect_however_that_is_written(tmp_path, study):
    found = predict(tmp_path, bundle_of("age", **study), "age", 50, 65, 75)
    assert [*map(bool, found)] == [True, False, True]


@pytest.mark.parametrize("test", ["= '1'", "IN ('1', '2')"])
def test_a_flag_that_is_tested_in_quotes_may_be_spelt_true_and_false(tmp_path, test):
    bundle = bundle_of("dm", derived={"dm": f"diabetes {test}"})
    spelt = predict(tmp_path, bundle, "diabetes", "True", "False")
    assert spelt == predict(tmp_path, bundle, "diabetes", 1, 0) and spelt[0] != spelt[1]


@pytest.mark.parametrize(
    "frame",
    [pd.DataFrame([[50, 60]], columns=["age", "age"]), pd.DataFrame({"age": [50, "old"]})],
)
def test_a_frame_with_a_doubled_or_mixed_column_is_refused_by_name(frame):
    with pytest.raises(profiles.PredictionError, match="age"):
        with_effects(bundle_of("age"), frame, None)


def test_a_word_that_no_site_had_does_not_get_the_effect_of_no(tmp_path):
    bundle = bundle_of("dm", derived={"dm": "diabetes = '1'"})
    assert predict(tmp_path, bundle, "diabetes", "yes") != predict(tmp_path, bundle, "diabetes", 0)


@pytest.mark.parametrize(
    ("codes", "test", "unsure"), [(("y", "n"), "= 'Y'", ("yes", 1)), (("yes", "no"), "<> 'no'", ("N", 0))]
)
def test_a_flag_that_is_spelt_unlike_its_test_has_no_effect(tmp_path, codes, test, unsure):
    bundle = bundle_of("dm", codes, derived={"dm": f"dx {test}"})
    found = predict(tmp_path, bundle, "dx", *codes, *unsure)
    assert [*map(bool, found)] == [True, True, False, False]


def test_true_stays_a_word_where_the_sites_had_it_as_one(tmp_path):
    assert all(predict(tmp_path, bundle_of("dx", ("true", "false", "unsure")), "dx", "True", "False"))


def test_a_date_may_be_a_modifier_and_bound_the_cohort(tmp_path):
    bundle = bundle_of("came", cohort="came >= '2022-03-01'")
    assert [*map(bool, predict(tmp_path, bundle, "came", "2022-06-01", "2022-02-22"))] == [True, False]


def test_a_time_of_day_may_come_from_a_frame(tmp_path):
    bundle = bundle_of("clock")
    found = profiles.effects(bundle, pa.table({"clock": [dt.time(8, 30)]}), None)
    assert found[0] and found == predict(tmp_path, bundle, "clock", "08:30")


def test_a_code_has_its_effect_whatever_else_the_file_holds(tmp_path):
    codes = ["401.9", "250.0", "250.00", "V58.1"]
    bundle = bundle_of("dx", codes)
    expected = predict(tmp_path, bundle, "dx", *codes)
    assert len(set(expected)) == 4 and all(expected)
    assert [predict(tmp_path, bundle, "dx", code)[0] for code in codes] == expected


def test_codes_that_a_spreadsheet_has_stripped_of_zeros_are_still_known(tmp_path):
    bundle = bundle_of("dx", ["01", "02", "10"])
    assert predict(tmp_path, bundle, "dx", 1, 10) == predict(tmp_path, bundle, "dx", "01", "10")


def test_a_timestamp_is_read_on_its_own_clock():
    bundle, naive = bundle_of("seen"), pd.DataFrame({"seen": pd.to_datetime(["2022-06-01 02:00"])})
    zoned = naive.assign(seen=naive.seen.dt.tz_localize("Asia/Tokyo"))
    late = naive.assign(seen=naive.seen - pd.Timedelta(hours=9))
    first, second, third = (with_effects(bundle, each, None).estimate[0] for each in (naive, zoned, late))
    assert first == second != third


def test_a_file_may_have_the_studys_own_levels_and_any_other_columns(tmp_path):
    bundle = bundle_of("dx", ["<65", "65-79", ">=80"])
    found = predict(tmp_path, bundle, "dx,born", "<65,01/02/1970", ">=80,03/04/1930")
    assert all(found) and found == predict(tmp_path, bundle, "dx", "<65", ">=80")


def test_a_frame_may_have_any_type_of_number_and_any_other_columns():
    bundle = bundle_of("age")
    expected = with_effects(bundle, pd.DataFrame({"age": [50, 70]}), None).estimate.tolist()
    for ages in (pd.Categorical([50, 70]), [Decimal(50), Decimal(70)]):
        frame = pd.DataFrame({"Age": ages, "patient_id": ["a", None], "notes": [[1], "x"]}, index=[7, 7])
        assert with_effects(bundle, frame, None).estimate.tolist() == expected


def with_source(values, formula, **study):
    """A study whose modifier `m` is derived from `source`, which has these values."""
    sites = wards(ROWS, ROWS)
    for at, columns in enumerate(sites.values()):
        columns["source"] = np.random.default_rng([6, at]).choice(values, ROWS)
    study = {"covariates": ["age", "m"], "modifiers": ["m"], "derived": {"m": formula}} | study
    done = run(sites, features=None, **study)
    return Bundle("", 1, "", done.estimate, done.request, done.summaries, opening=done.opening)


SMOKING = np.array(["current", "never", "former"], object)
DATES = np.r_[np.datetime64("2020-01-01") + np.arange(500), [np.datetime64("NaT")] * 500]
LABS = np.r_[np.linspace(1, 9, 500), [np.nan] * 500]
CODES = np.array([f"{letter}50.{n}" for letter in "IJK" for n in range(60)] + [None] * 90, object)


@pytest.mark.parametrize(
    ("values", "formula", "sound", "unseen"),
    [
        (SMOKING, "source = 'current'", ["Current", "never", "former"], ["yes", 1]),
        (SMOKING, "source IN ('current', 'pipe') OR source LIKE 'cig%'", ["pipe", "cigar"], ["yes"]),
        (DATES, "source IS NOT NULL", ["2020-02-01", ""], ["None", "-"]),
        (DATES, "source IS NOT NULL", ["2031-01-01"], []),
        (DATES, "source IS NOT NULL", [""], [0]),
        (LABS, "source IS NULL", [2, "", 900], ["None"]),
        (LABS[:500], "source > 5", [1, 9], [-999, 440]),
        (np.exp(np.random.default_rng(0).normal(2, 1, 999)), "source > 9", [0.2, 600], [-1, 9999]),
        ([0.0, 0.0, 0.0, 1.0, 2.0, 3.0], "source > 0", [0, 9], [99]),
        ([0.0, 1.0], "source = 1", [0, 1], [2]),
        ([1.0, 2.0], "source = 2", [1, 2], [0]),
        (CODES[:180], "source LIKE 'I50%'", ["I50.99", "Z99.1"], []),
        (CODES, "source IS NOT NULL", ["Z99.1", ""], ["None", "-"]),
    ],
)
def test_a_derived_modifier_needs_a_source_that_patients_had(tmp_path, values, formula, sound, unseen):
    lines = [f"60,{value}" for value in (*sound, *unseen)]
    found = predict(tmp_path, with_source(values, formula), "age,source", *lines)
    assert [*map(bool, found)] == [True] * len(sound) + [False] * len(unseen)


@pytest.mark.parametrize("subgroup", ["m", "source IS NOT NULL"])
def test_a_word_for_no_date_does_not_put_a_profile_in_a_subgroup(subgroup):
    study = {"covariates": ["age"], "modifiers": ["age"], "subgroups": {"had": subgroup}}
    study |= {} if subgroup == "m" else {"derived": {}}
    bundle = with_source(DATES, "source IS NOT NULL", **study)
    table = pa.table({"age": [60] * 3, "source": ["2020-02-01", None, "None"]})
    dated, blank, worded = profiles.answers(bundle, table, None)
    assert dated.estimate != blank.estimate and "'source'" in worded


def test_a_source_is_not_judged_if_the_profile_gives_the_modifier_itself(tmp_path):
    bundle = with_source(SMOKING, "source = 'current'")
    assert predict(tmp_path, bundle, "m,source", "1,yes") == predict(tmp_path, bundle, "source", "current")


def test_a_header_may_name_columns_after_their_values(tmp_path):
    sites = wards(ROWS, ROWS)
    for columns in sites.values():
        columns["smoker"] = np.where(columns["payer"] == "a", "smoker", "non-smoker")
        columns["diabetic"] = np.where(columns["diabetes"], "diabetic", "non-diabetic")
    done = run(sites, covariates=["smoker", "diabetic"], modifiers=["smoker", "diabetic"])
    bundle = Bundle("", 1, "", done.estimate, done.request, done.summaries, opening=done.opening)
    found = predict(tmp_path, bundle, "smoker,diabetic", "smoker,non-diabetic", "non-smoker,diabetic")
    assert [*map(bool, found)] == [True, True]


@pytest.mark.parametrize("covariates", [["age"], ["age", "source"]])
@pytest.mark.parametrize(
    ("values", "subgroup", "sound"),
    [
        (CODES[:180], "source LIKE 'I50%'", ["I50.99", "Z99.1"]),
        (DATES[:500], "source >= '2020-09-01'", ["2031-01-01", "2020-02-01"]),
    ],
)
def test_a_subgroup_takes_any_date_and_any_of_many_codes(tmp_path, values, subgroup, sound, covariates):
    study = {"covariates": covariates, "modifiers": ["age"], "subgroups": {"g": subgroup}, "derived": {}}
    bundle = with_source(values, "", **study)
    inside, outside, blank = predict(tmp_path, bundle, "age,source", *(f"60,{each}" for each in (*sound, "")))
    assert inside and outside and inside != outside and not blank


def test_a_frame_may_hold_dates_as_text(tmp_path):
    bundle = bundle_of("came")
    expected = [each.estimate for each in predict(tmp_path, bundle, "came", "2022-06-01", "2023-02-03")]
    for dates in (["2022-06-01", "2023-02-03"], pd.Categorical(["1 Jun 2022", "3 Feb 2023", "", None])):
        with warnings.catch_warnings(action="ignore"):  # of the blanks
            assert with_effects(bundle, pd.DataFrame({"Came": dates}), None).estimate[:2].tolist() == expected
    with pytest.raises(profiles.PredictionError, match="came"):
        with_effects(bundle, pd.DataFrame({"came": ["01/06/2022"]}), None)


def test_two_zoned_times_in_a_profile_are_subtracted_as_instants(tmp_path):
    bundle = bundle_of("wait", derived={"wait": "seen - came"})
    times = "2022-06-01 09:00:00+00:00", "2022-05-01 19:00:00+10:00"
    meant = predict(tmp_path, bundle, "seen,came", "2022-06-01 09:00:00,2022-05-01 09:00:00")
    frame = pa.table({"seen": [pd.Timestamp(times[0])], "Came": [pd.Timestamp(times[1])]})
    assert meant != predict(tmp_path, bundle, "seen,came", "2022-06-01 09:00:00,2022-05-01 19:00:00")
    assert predict(tmp_path, bundle, "seen,came", ",".join(times)) == meant
    assert profiles.effects(bundle, frame, None) == meant
