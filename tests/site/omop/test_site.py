"""One site of OMOP tables, with a scripted coordinator."""

import os
import shutil
from contextlib import suppress
from itertools import count

import msgspec
import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from fedeffect.data.omop.compiler import compile_cohort
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source, Unreadable
from fedeffect.disclosure.cost import expected_cost
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.concept_counts import ConceptCounts
from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from fedeffect.site.access.exposure import Exposures, Reading
from fedeffect.site.access.groups import Sums
from fedeffect.site.access.patient_sets import PatientSets
from fedeffect.site.access.policy import (
    Approval,
    ColumnRules,
    OmopRules,
    Policy,
    Resources,
    open_policy,
    write_policy,
)
from fedeffect.site.copies import cohorts_folder
from fedeffect.site.omop.cohorts import Cohorts
from fedeffect.site.omop.offer import Offer
from fedeffect.site.omop.past import PastCohorts
from fedeffect.site.tasks.killable import Lost
from fedeffect.site.tasks.workspaces import bytes_under
from fedeffect.site.troubles import MachineFault
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from fedeffect.support.checkpoints import OverLimit
from fedeffect.wire.decisions import SITS_OUT
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.end_to_end.network import fedeffect
from tests.site.harness import Hospital, until
from tests.site.loading.homes import Site

ALLOWED = Policy(omop=OmopRules(domains=("condition", "drug", "measurement")))
CHANGED_COMPILER = """
import time
from fedeffect.data.omop import compiler
from fedeffect.site.tasks import killable, scheduler
from fedeffect.support import checkpoints
find_patients = compiler.find_patients
def changed(engine, tables, design, *arguments):
{}
    return find_patients(engine, tables, design, *arguments)
compiler.find_patients = changed
for _ in range(3):  # a process that is started later would lack this change
    killable.fork_ahead()
"""
SLOW_COMPILER = CHANGED_COMPILER.format("""
    for _ in range(30):
        time.sleep(0.05)
        checkpoints.check()""")
DEAF_COMPILER = CHANGED_COMPILER.format("""
    if design.horizon < 100:
        print("deaf", file=sys.stderr, flush=True)
        time.sleep(3600)""")
DEAF_COMPILER += "scheduler.UNLISTED_S = 3600"
SPILLING_COMPILER = CHANGED_COMPILER.format("""
    with (engine.folder() / "spilt").open("wb") as file:
        file.truncate(engine.disk_bytes + 1)
    engine.check_disk()""")


def question(**changes):
    return parse_study(cdm.study(**changes)).question()


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        hospital.tables = hospitals.hospital(0, 800)[0].write(tmp_path / "cdm")
        hospital.home.configure(Source(path=str(hospital.tables)), ALLOWED)
        yield hospital


def offered(site):
    body = site.script.sent("register")[-1].body
    return msgspec.convert(msgspec.json.decode(body)["concepts"], ConceptCounts)


async def test_a_study_keeps_its_cohort_through_a_refresh_a_restart_and_an_outage(site):
    site.start()
    rounds = await site.script.run("first", question())
    (profile, begun), (score, scored) = rounds[0], rounds[-1]
    assert scored.route == "summary"
    pinned = await site.script.ask("second", profile)
    site.kill()
    shutil.rmtree(site.home.work_folder)
    hospitals.hospital(1, 1200)[0].write(site.tables)
    operator.refresh(site.home.path)
    site.start()
    later = await site.script.ask("third", profile)
    assert (
        Message.decode(later.body).arrays["rows"].sum()
        > 1.3 * Message.decode(begun.body).arrays["rows"].sum()
    )
    (site.tables / "person.parquet").unlink()
    assert (await site.script.ask("second", score, 9, pin=pinned.parts["pin"])).body == scored.body


async def test_a_damaged_cohort_is_compiled_again_unless_its_tables_have_changed(site):
    site.start()
    pin = (await site.script.ask("study", first_step(question()))).parts["pin"]

    def damage():
        (file,) = cohorts_folder(site.home).glob("*/dense")
        file.write_bytes(bytes(64) + file.read_bytes()[64:])

    damage()
    assert (await site.script.ask("study", first_step(question(seed=1)), 1, pin=pin)).route == "summary"
    hospitals.hospital(1, 800)[0].write(site.tables)
    operator.refresh(site.home.path)
    damage()
    lost = await site.script.ask("study", first_step(question(seed=2)), 2, pin=pin)
    assert "no longer has the version" in lost.refusal.reason


async def test_a_late_task_that_pauses_while_it_compiles_holds_up_no_other(site):
    site.start(SLOW_COMPILER)
    site.script.post("late", first_step(question()), late=True)
    await until(lambda: [*cohorts_folder(site.home).glob("tmp*/cohort")])
    assert (
        await site.script.ask("urgent", first_step(question(follow_up={"horizon": 90})))
    ).route == "summary"
    assert (await site.script.answer("late")).route == "summary"


async def test_a_cohort_that_is_being_compiled_outlasts_its_round(site):
    site.start(
        SLOW_COMPILER.replace(
            "    for _ in", '    print("compiling", file=sys.stderr, flush=True)\n    for _ in'
        )
    )
    site.script.post("s", first_step(question()))
    await until(lambda: "compiling" in site.events)
    site.script.tasks.clear()
    assert (await site.script.ask("s", first_step(question()), 1)).route == "summary"
    assert site.events.count("compiling") == 1


async def test_a_cancelled_study_is_stopped_where_it_passes_no_checkpoint(site):
    site.start(DEAF_COMPILER)
    for study in "ab":
        site.script.post(study, first_step(question(follow_up={"horizon": ord(study)})))
    await until(lambda: "deaf" in site.events)
    site.script.tasks.clear()
    site.script.finished.update("ab")
    assert (await site.script.ask("plain", first_step(question()))).route == "summary"


async def test_killing_the_node_ends_its_compiler(site):
    site.start()
    await site.script.ask("s", first_step(question()))
    (compiler,) = psutil.Process(site.process.pid).children()
    site.kill()

    def has_ended():
        with suppress(psutil.NoSuchProcess):
            return compiler.status() == psutil.STATUS_ZOMBIE
        return True

    assert await until(has_ended)


async def test_a_study_that_needs_more_disk_than_the_policy_allows_is_declined(site):
    site.start(SPILLING_COMPILER)
    refusal = (await site.script.ask("s", first_step(question()))).refusal
    assert refusal.status == "declined" and "disk_mb" in refusal.reason


def test_a_cohort_whose_compiler_the_system_keeps_killing_is_over_the_limit(tmp_path, monkeypatch):
    def killed(_):
        raise Lost

    site = Site(tmp_path, Source(path=str(hospitals.hospital(0, 60)[0].write(tmp_path / "cdm"))))
    monkeypatch.setattr("fedeffect.site.omop.cohorts.system_kills", count().__next__)
    cohorts = Cohorts(site.cohorts.folder, site.loader.source, site.loader.store, killed)
    for expected in (*[MachineFault] * 3, OverLimit):
        with pytest.raises(expected):
            cohorts.compiled(design_of(question()), ALLOWED)


def test_unpinned_cohorts_go_when_old_or_when_room_is_short(tmp_path):
    source = Source(path=str(hospitals.hospital(0, 2500)[0].write(tmp_path / "cdm")))
    cohorts = Site(tmp_path, source).cohorts
    designs = (design_of(question(follow_up={"horizon": days})) for days in range(1, 7))
    made = [cohorts.compiled(design, ALLOWED) for design in designs]
    pinned, old, *_, last = made
    for each in (pinned, old):
        os.utime(each.folder, (0, 0))
    cohorts.prune([pinned.version], Resources())
    assert {*cohorts.versions()} == {each.version for each in made} - {old.version}
    cohorts.prune([pinned.version], Resources(disk_mb=1))
    assert cohorts.versions() == [last.version, pinned.version]


def test_the_budget_can_read_a_cohort_whose_history_has_made_room(tmp_path, monkeypatch):
    source = Source(path=str(hospitals.hospital(0, 500)[0].write(tmp_path / "cdm")))
    cohorts = (site := Site(tmp_path, source)).cohorts
    old, new = (
        cohorts.compiled(design_of(question(follow_up={"horizon": days})), ALLOWED) for days in (1, 2)
    )
    ages = old.read("age", 0, old.rows).tolist()
    used = bytes_under(old.folder) + bytes_under(new.folder)
    monkeypatch.setattr("fedeffect.site.omop.cohorts._KEPT_SHARE", (used - 1) / 2**20)
    cohorts.prune([], Resources(disk_mb=1))
    for node in (cohorts, site.restart().cohorts):
        assert node.finder(ALLOWED)(old.manifest.design).read("age", 0, old.rows).tolist() == ages
        assert node.open(new.version) and not node.open(old.version)
    node.compiled(old.manifest.design, ALLOWED)
    assert node.open(old.version).history.patients(np.arange(old.rows), 4)[0].any()


@pytest.mark.parametrize(
    ("policy", "changes", "reason"),
    [
        (Policy(), {}, "allows no domain"),
        (Policy(columns=ColumnRules(any=("*",), never=("hiv",))), {}, "allows no domain"),
        (Policy(omop=OmopRules(("drug",))), {}, "does not allow the concept set 'bleed'"),
        (
            replace(open_policy(), omop=OmopRules(barred_concepts=(cdm.HIV,))),
            {"concepts": {"ill": [cdm.AIDS]}, "negative_controls": ["ill"]},
            "does not allow the concept set 'ill'",
        ),
    ],
)
async def test_a_site_declines_what_it_has_not_allowed(site, policy, changes, reason):
    write_policy(site.home.policy_file, policy)
    site.start()
    refusal = (await site.script.ask("study", first_step(question(**changes)))).refusal
    assert refusal.status == "declined" and reason in refusal.reason
    assert {cdm.HIV, cdm.AIDS, cdm.DISEASE}.isdisjoint(each.id for each in offered(site).concepts)


async def test_a_concept_that_is_barred_during_a_study_ends_the_site_s_part(site):
    site.start()
    step = first_step(question())
    pin = (await site.script.ask("study", step)).parts["pin"]
    write_policy(
        site.home.policy_file, replace(ALLOWED, omop=replace(ALLOWED.omop, barred_concepts=(cdm.HIV,)))
    )
    refusal = (await site.script.ask("study", step, 1, pin=pin)).refusal
    assert refusal.status == "declined" and "policy has been narrowed" in refusal.reason
    assert (await site.script.ask("again", step)).route == "summary"


async def test_a_study_of_a_flat_table_is_told_what_the_site_holds(site):
    site.start()
    document = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "covariates": ["age"]}
    flat = parse_study(document).question()
    refusal = (await site.script.ask("study", first_step(flat))).refusal
    assert refusal.status == "not_estimable" and "holds OMOP tables" in refusal.reason


async def test_a_registration_has_one_size_names_no_rare_concept_and_bounds_the_cohort(site):
    write_policy(site.home.policy_file, open_policy())
    site.start()
    (small,) = await until(lambda: site.script.sent("register"))
    database, _ = hospitals.hospital(1, 1500)
    for person in range(2000, 5000):
        database.patient(person, *[(cdm.SCAN, 0)] * (person < 2010))
    site.kill()
    database.write(site.tables)
    operator.refresh(site.home.path)
    site.start()
    await until(lambda: len(site.script.sent("register")) > 1)
    assert len(site.script.sent("register")[-1].body) == len(small.body)
    assert cdm.SCAN not in {each.id for each in offered(site).concepts}
    assert 1500 <= offered(site).most_rows(design_of(question()), 4500) <= 1570


def test_a_large_site_surveys_a_fortieth_of_its_people_once_for_each_version(tmp_path, monkeypatch):
    source = Source(path=str(hospitals.hospital(0, 400)[0].write(tmp_path / "cdm")))
    site = Site(tmp_path, source)

    def after_a_restart():
        return Offer(site.restart().cohorts).survey(source, site.loader.store(), site.policy)

    with monkeypatch.context() as patched:
        patched.setattr("fedeffect.data.omop.survey.COUNTED_PEOPLE", 5)
        first = after_a_restart()
    assert first.inventory.sample == (400, 10)
    assert after_a_restart() == first
    hospitals.hospital(1, 300)[0].write(tmp_path / "cdm")
    site.refresh()
    assert after_a_restart().inventory.sample == (300, 300)


def test_a_rare_drug_of_no_class_is_listed_before_commoner_concepts(tmp_path):
    database = cdm.Database()
    for person in range(1, 400):
        database.patient(person, (cdm.TARGET if person < 100 else cdm.BLEED, 0))
    source = Source(path=str(database.write(tmp_path / "cdm")))
    listed = [each.id for each in Site(tmp_path, source, ALLOWED).registration().concepts.concepts]
    assert listed.index(cdm.TARGET) < listed.index(cdm.BLEED)


async def test_approval_shows_the_question_in_words_and_covers_every_round(site):
    write_policy(site.home.policy_file, replace(ALLOWED, approval=Approval(hold=True)))
    site.start()
    asked = question(lookbacks={"ulcers": {"concepts": "ulcer", "take": "count"}}, cohort="ulcers < 2")
    site.script.post("study", first_step(asked))
    await until(lambda: site.home.database_file.exists() and operator.held_studies(site.home.path))
    shown = fedeffect("site", "held", "--home", site.home.path).stdout
    assert "New users of target are compared with new users of comparator." in shown
    assert "bleed is Concept 21 (21), with descendants." in shown
    assert "ulcers is the number of records of ulcer, at any time up to day -1." in shown
    assert not site.script.sent("summary")
    operator.approve(site.home.path, "study")
    assert (await site.script.run("study", asked))[-1][1].route == "summary"


@pytest.mark.parametrize(("other_cohort", "is_stopped"), [("age > 0", False), ("age < 100", True)])
async def test_the_budget_follows_a_patient_through_new_names_and_designs(site, other_cohort, is_stopped):
    database, _ = hospitals.hospital(0, 300)
    database.patient(999, (cdm.TARGET, 0), (cdm.BLEED, 9), born=1890)
    database.write(site.tables)
    write_policy(site.home.policy_file, replace(ALLOWED, approval=Approval(budget=1.5)))
    site.start()

    async def study_until_it_sits_out():
        for number in range(12):
            name, cohort = f"bleed_{number}", other_cohort if number % 2 else "age > 0"
            changes = {"concepts": {name: [cdm.BLEED]}, "follow_up": {"horizon": 300 + number}}
            rounds = await site.script.run(name, question(outcome=name, cohort=cohort, **changes))
            if rounds[-1][1].route != "summary":
                return rounds[-1][1].refusal.reason
        return None

    await until(lambda: site.script.registered)
    assert await study_until_it_sits_out() == (SITS_OUT if is_stopped else None)
    assert not operator.held_studies(site.home.path)


@pytest.mark.parametrize("role", ["during", "censor_at"])
def test_the_budget_links_two_outcomes_that_one_concept_set_qualifies_or_censors(tmp_path, role):
    tables = hospitals.hospital(0, 100)[0].write(tmp_path / "cdm")

    def compiled(name, concept, is_linked):
        outcome = {"include": [concept]} | ({"during": "stay"} if is_linked and role == "during" else {})
        rules = {"censor_at": ["stay"]} if is_linked and role == "censor_at" else {}
        asked = question(outcome=name, concepts={name: outcome, "stay": [cdm.ADMISSION]}, new_users=rules)
        (tmp_path / name).mkdir()
        compile_cohort(Source(path=str(tables)), design_of(asked), Access(), Allowance(), tmp_path / name)
        return Sums(asked, expected_cost(asked)), StoredCohort(tmp_path / name)

    earlier, past = compiled("first", cdm.BLEED, True)
    for name, is_linked in (("linked", True), ("unlinked", False)):
        table = PastCohorts(compiled(name, cdm.ULCER, is_linked)[1], lambda _: past)
        assert len([*table.linking([earlier.question])(f"days_to_{name}")]) == is_linked


def test_site_check_reports_faults_of_quality(tmp_path):
    database = cdm.Database()
    database.patient(
        1, (cdm.TARGET, 0, None, 30), (cdm.ULCER, 200), periods=[(-9, 5), (6, 300)], deaths=[9, 10]
    )
    database.patient(2, (cdm.TARGET, 0), (cdm.CREATININE, 0, 1.5), periods=[])
    database.rows["condition_occurrence"] += [(2, 0, 1), (2, 0, 2), (2, cdm.ULCER, None)]
    database.rows["observation_period"].append((3, 0, 1))
    home = operator.SiteHome(tmp_path)
    home.configure(Source(path=str(database.write(tmp_path / "cdm"))), Policy())
    assert ("error", "No domain is allowed.") in [
        (each.severity, each.message[:21]) for each in operator.check_table(tmp_path)
    ]
    write_policy(
        home.policy_file, replace(ALLOWED, omop=replace(ALLOWED.omop, barred_concepts=(cdm.HIV, 999)))
    )
    found = "\n".join(
        f"{each.severity} {each.column}: {each.message}" for each in operator.check_table(tmp_path)
    )
    for expected in (
        "have 2 people. Vocabulary: v5.0 30-AUG-24",
        "25 Concept 25 is barred",
        "error None: policy.toml bars 999",
        "warning condition_occurrence: 50.0% of 4 records have concept 0",
        "Records with no date, which are left out: 1.",
        "People with records over 60 days after their death: 1.",
        "People with several dates of death: 1.",
        "Periods that overlap or touch another, and are merged with it: 1.",
        "People with no period, who are in no study: 1.",
        "Rows of people who are not in person, which are left out: 1.",
        "Exposures with no usable end date: 2. Of those, 1",
        "Values with no unit, which are never pooled with others: 1.",
    ):
        assert expected in found


def test_the_budget_counts_an_earlier_study_only_against_those_who_were_in_its_table(tmp_path):
    def compiled(name, people):
        database = cdm.Database()
        for person in people:
            database.patient(person, (cdm.TARGET, 0))
        source = Source(path=str(database.write(tmp_path / f"{name}-cdm")))
        return Site(tmp_path / name, source).cohorts.compiled(design_of(question()), ALLOWED)

    def exposed(past):
        """Of the new cohort's patients, by the earlier study alone."""
        table, asked = PastCohorts(new, lambda _: past), question(follow_up={"horizon": 99})
        ((_, column),) = table.linking([asked])("one_drug_on_day_0")
        earlier = Reading(Sums(asked, expected_cost(asked)), column)
        sets = PatientSets()
        Exposures(sets, 11).of(earlier, [])
        ours = sets.add(sets.numbers(new.keys(0, new.rows)))
        return sets.cells.overlaps[0, ours]

    new = compiled("new", range(1, 30))
    assert exposed(new) == 29
    assert exposed(compiled("strangers", range(30, 60))) == 0


async def test_a_value_that_cannot_be_read_ends_the_site_s_part_with_its_column(site):
    site.start()
    await until(lambda: site.script.registered)
    (site.tables / "measurement.2.csv").write_text(
        "person_id,measurement_concept_id,measurement_date,value_as_number\n1,30,2000-01-01,<0.5\n"
    )
    with pytest.raises(Unreadable, match=r"measurement\.2\.csv"):
        operator.refresh(site.home.path)
    refusal = (await site.script.ask("study", first_step(question()))).refusal
    assert refusal.status == "not_estimable" and "measurement.value_as_number" in refusal.reason
    (site.tables / "measurement.2.csv").unlink()
    assert (await site.script.ask("again", first_step(question()))).route == "summary"


def test_a_kept_cohort_takes_a_corrected_extract_date(tmp_path):
    path = str(hospitals.hospital(0, 100)[0].write(tmp_path / "cdm"))
    site = Site(tmp_path, Source(path=path))
    for stated in map(cdm.date, (9000, 9365, 9000)):
        site.set(extract_date=stated)
        assert site.cohorts.compiled(design_of(question()), ALLOWED).extract_date == stated
