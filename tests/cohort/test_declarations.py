"""What each key of the dictionary does to a study: how its columns are read, and which tables are refused."""

import numpy as np
import pytest

from fedeffect.cohort.flat.selection import truth
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.table.study_table import StudyTable
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.request import Header, header_of
from fedeffect.study.memory import MemoryTable
from tests.cohort.vetting.test_coding import SURVIVAL, coded, diagnosed, network, renamed
from tests.worlds.declaring import declaring, lines_in, questions, settled
from tests.worlds.wards import BINARY, COVARIATES, EXACT, covers, rows_of, run, study, wards


def exactly(sites, *lines, late=(), **study):
    finished = run(sites, declaring(*lines) | EXACT | {"late": late}, **study)
    assert not finished.non_contributors
    return finished.estimate.effect


def identified(sites):
    """So that each patient keeps their fold when their values change."""
    return {name: own | {"patient_id": np.arange(len(own["treated"]))} for name, own in sites.items()}


@pytest.mark.parametrize("late", [(), ("site_1",)])
@pytest.mark.parametrize(("column", "code"), [("days", 999), ("lab", 0), ("diabetes", 9)])
def test_a_declared_code_is_read_as_a_blank(column, code, late):
    def estimate(value, *lines):
        sites = identified(network(3))
        for own in sites.values():
            own[column] = coded(column, value, 10)(own)
        return exactly(sites, *lines, late=late).estimate

    assert estimate(code, f"columns.{column}.missing = [{code}]") == pytest.approx(estimate(np.nan), abs=0.02)


def test_one_sites_declared_code_does_not_hide_anothers():
    sites = network(2)
    for own, code in zip(sites.values(), (999, 9999), strict=True):
        own["days"] = coded("days", code)(own)
    found = questions(sites, "columns.days.missing = [999]")
    assert list(found) == ["site_1"] and lines_in(found["site_1"])[0] == "columns.days.missing = [9999]"
    assert not questions(sites, "columns.days.missing = [999, 9999]")


@pytest.mark.parametrize("kind", [BINARY, SURVIVAL], ids=["binary", "survival"])
@pytest.mark.parametrize("outcome", ["rare", "rare IS NOT NULL AND rare"])
def test_a_site_that_lacks_a_secondary_outcome_is_asked_nothing_and_left_out_of_that(outcome, kind):
    sites = network(2)
    del sites["site_1"]["rare"]
    finished = run(sites, **kind, secondary_outcomes=[outcome])
    assert not finished.non_contributors
    omitted = [each.sites for each in finished.estimate.omissions if each.part.startswith("secondary")]
    assert omitted == [("site_1",)]


def test_a_site_whose_only_second_diagnosis_is_another_has_no_such_patients():
    sites = network(2)
    for own, second in zip(sites.values(), ("cirrhosis", "sepsis"), strict=True):
        own["second"] = np.where(own["diabetes"], second, None)
    assert "no eligible patients" in questions(sites, cohort="second = 'sepsis'")["site_0"]


def test_a_word_cannot_be_zero_so_its_blanks_are_still_asked_about():
    sites = network(2)
    for own in sites.values():
        own["status"] = np.where(own["died"], "dead", None)
    assert questions(sites, 'columns.status.blank = "zero"', **BINARY | {"outcome": "status = 'dead'"})


def test_what_a_large_site_keeps_from_one_edition_does_not_serve_another(tmp_path):
    table = MemoryTable.of({"x": np.arange(60_000) % 10.0, "treated": np.arange(60_000) % 2.0})
    question = study(covariates=[], outcome="x", cohort="x > 5").question()

    def eligible(*lines):
        header = Header("profile", question, dictionary=declaring(*lines)["dictionary"])
        read = StudyTable(table, header, "site", Workspace(tmp_path, store=WorkStore(tmp_path)))
        return int(truth(question.cohort, read, 0, 60_000).holds.sum())

    assert [eligible(), eligible("columns.x.missing = [9]"), eligible()] == [24_000, 18_000, 24_000]


def test_a_profile_names_a_declared_code_by_its_number():
    sites = network(2)
    for own in sites.values():
        own["ward"] = np.array([101.0, 205.0, 37.0])[np.arange(1500) % 3]
        own["days"] += 3 * own["treated"] * (own["ward"] == 205)
    declared = declaring('columns.ward.type = "code"')
    finished = run(sites, declared, covariates=[*COVARIATES, "ward"], modifiers=["ward"])
    (usual,), (other,) = (
        finished.predict(MemoryTable.of({"ward": np.array([ward])})) for ward in (101.0, 205.0)
    )
    assert other.estimate - usual.estimate == pytest.approx(3, abs=0.8)


def test_minus_one_for_never_is_asked_about_until_the_study_reads_it_rightly():
    """The outside case minus_one_for_never_treated."""
    sites = wards(3000, 3000)
    right = run(sites).estimate.effect
    for own in sites.values():
        late = np.where(np.arange(3000) % 10 < 7, -1, 3 + np.arange(3000) % 27)
        own["wait"] = np.where(own["treated"], np.arange(3000) % 3, late)
    first, _ = lines_in(questions(sites, treatment="wait <= 2")["site_0"])
    assert first == "columns.wait.missing = [-1]"
    assert "(wait IS NOT NULL AND ...)" in questions(sites, first, treatment="wait <= 2")["site_0"]
    assert covers(exactly(sites, first, treatment="wait IS NOT NULL AND wait <= 2"), right.estimate)


def test_zero_for_unknown_below_a_threshold_is_asked_about_though_every_site_has_it():
    sites = network(2)
    for own in sites.values():
        own["urea"] = coded("urea", 0, 8)(own)
    assert lines_in(questions(sites, cohort="urea < 4")["site_0"])[0] == "columns.urea.missing = [0]"
    assert not questions(sites, cohort="urea > 0")


def test_a_date_that_stands_for_never_is_asked_about():
    sites = wards(1500, 1500)
    for own in sites.values():
        own["came"] = np.datetime64("2024-01-01") + np.arange(1500) % 300
        own["dosed"] = np.where(own["treated"], own["came"] + 1, np.datetime64("1900-01-01"))
        own["dosed"][::5] = own["came"][::5] + 9
    assert "'dosed' seems to hold a code" in questions(sites, treatment="dosed - came <= 2")["site_0"]


def test_a_flag_that_is_one_or_blank_is_read_rightly_once_its_blanks_are_declared_zero():
    sites = identified(network(2))
    right = exactly(sites, **BINARY)
    for own in sites.values():
        own["died"] = np.where(own["died"], 1, np.nan)
    line = lines_in(questions(sites, **BINARY)["site_0"])[0]
    assert exactly(sites, line, **BINARY).estimate == pytest.approx(right.estimate, abs=1e-9)


def test_a_blank_that_means_nothing_happened_is_never_read_as_unknown():
    sites = network(2)
    for own in sites.values():
        own["urea"][::30] = np.nan
    study = BINARY | {"outcome": "urea > 5"}
    assert not questions(sites, **study)
    assert "(urea IS NOT NULL AND ...)" in questions(sites, 'columns.urea.blank = "none"', **study)["site_0"]


def test_numbers_that_are_declared_as_codes_are_adjusted_for():
    sites = {f"site_{at}": diagnosed(200, 8000, at) for at in range(2)}
    for own in sites.values():
        own["diagnosis"] = np.array([float(code[1:]) for code in own["diagnosis"]])
    study = BINARY | {"covariates": ["diagnosis"], "features": None}
    line = lines_in(questions(sites, **study)["site_0"])[0]
    assert exactly(sites, line, **study).estimate == pytest.approx(0, abs=0.02)


BROKEN = {
    "slightly other units": ("lab", lambda x: 1.1 * x, "columns.lab.range = [120, 160]", "`range`"),
    "another level": ("payer", renamed("c", "d"), 'columns.payer.levels = ["a", "b", "c"]', "`levels`"),
    "another number": ("diabetes", lambda x: x + 1, "columns.diabetes.levels = [0, 1]", "`levels`"),
    "no flag": ("diabetes", lambda x: 2 * x, 'columns.diabetes.type = "flag"', "neither 0 nor 1"),
    "text": ("age", lambda x: np.where(x > 70, "old", "young"), 'columns.age.type = "number"', "holds text"),
}


@pytest.mark.parametrize("late", [(), ("site_1",)])
@pytest.mark.parametrize("fault", BROKEN)
def test_a_table_that_contradicts_the_dictionary_is_refused(fault, late):
    column, recode, line, cause = BROKEN[fault]
    sites = network(3)
    sites["site_1"][column] = recode(sites["site_1"][column])
    (refusal,) = run(sites, declaring(line) | {"late": late}).non_contributors
    assert refusal.site == "site_1" and repr(column) in refusal.reason and cause in refusal.reason


def test_a_declared_range_finds_an_outcome_in_slightly_other_units():
    sites = wards(*[3000] * 3)
    sites["site_1"]["days"] *= 1.3
    assert list(questions(sites, "columns.days.range = [-5, 25]")) == ["site_1"]


def test_a_few_slips_of_the_pen_refuse_no_site():
    sites = network(2)
    sites["site_0"]["age"][:9] = 650
    assert not questions(sites, "columns.age.range = [0, 120]")


def test_a_declared_range_settles_an_even_split():
    sites = network()
    for site in ("site_0", "site_2"):
        sites[site]["days"] *= 24
    assert list(questions(sites)) == [None]
    assert list(questions(sites, "columns.days.range = [-10, 40]")) == ["site_0", "site_2"]


def test_a_column_that_a_site_is_declared_to_lack_is_blank_there_whatever_it_holds():
    sites = identified(network(3))
    line = 'columns.lab.at.site_1 = "never measured"'
    declared = exactly(sites, line)
    del sites["site_1"]["lab"]
    assert declared.estimate == pytest.approx(exactly(sites, line).estimate, abs=0.02)


def test_a_strong_predictor_is_no_leak_once_it_is_declared_to_come_first():
    sites = network(2)
    for own in sites.values():
        own["moribund"] = own["died"] * (np.arange(1500) % 4 > 0)
    assert settled(sites, **BINARY, covariates=[*COVARIATES, "moribund"]).effect


def test_a_request_holds_only_the_entries_of_its_own_columns_and_sites():
    sites = network(2)
    idle = "columns.weight.range = [0, 300]", 'columns.age.at.elsewhere = "checked"'
    assert run(sites, declaring(*idle)).request.encode() == run(sites).request.encode()
    request = run(sites, declaring(*idle, 'columns.age.at.site_1 = "checked"')).request
    assert list(header_of(request).dictionary.columns) == ["age"] and b"site_1" not in request.encode()


def in_intervals(own):
    """A row for each 30 days of a patient's follow-up, with the event on the last."""
    pieces = np.ceil(own["time"] / 30).astype(int)
    rows = rows_of(own, np.repeat(np.arange(len(pieces)), pieces))
    stops = 30.0 * np.concatenate([1 + np.arange(count) for count in pieces])
    return rows | {"event": rows["event"] * (rows["time"] <= stops), "time": np.minimum(rows["time"], stops)}


def test_rows_that_are_intervals_of_one_follow_up_are_refused():
    """The outside case start_stop_rows."""
    sites = {name: in_intervals(own) for name, own in identified(network(2)).items()}
    assert lines_in(questions(sites, **SURVIVAL)["site_0"]) == ['row = "episode"']
    assert "a row is an interval" in questions(sites, 'row = "interval"', **SURVIVAL)["site_0"]
    assert "a row is a patient" in questions(sites, 'row = "patient"', **SURVIVAL)["site_0"]
    assert not questions(sites, 'row = "episode"', **SURVIVAL)


def test_a_patients_separate_episodes_raise_no_question():
    sites = {name: own | {"patient_id": np.arange(1500) // 3} for name, own in network(2).items()}
    assert not questions(sites, **SURVIVAL)


def test_nor_do_episodes_whose_event_is_too_rare_to_come_twice():
    sites = {name: own | {"patient_id": np.arange(1500) // 3} for name, own in network(2).items()}
    for at, own in enumerate(sites.values()):
        random = np.random.default_rng(at)
        event, lost = random.exponential([[2000], [300]], (2, 1500)) * SURVIVAL["follow_up"]["horizon"] / 90
        own |= {"event": 1.0 * (event < lost / 3), "time": np.where(event < lost / 3, event, lost)}
    assert not questions(sites, **SURVIVAL)
