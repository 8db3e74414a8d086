"""Records that a study needs are used, or else a loss that could move the answer leaves the site out."""

import random
from contextlib import suppress
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.data.omop.manifest import Access, Unusable
from fedeffect.data.sources.source import Source
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.planning.planner import first_step
from fedeffect.site import answers
from fedeffect.site.access.policy import OmopRules, Policy, PolicyError, open_policy
from fedeffect.site.omop.check import check_omop
from fedeffect.site.omop.permitted import check_usable
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.site.loading.homes import Site

LAST_DAY, DAY_ZERO = 1500, -10_957  # of the data; 1970-01-01
DEATH = cdm.study(outcome="dead", concepts={"dead": {"death": True}})
CONDITIONS, PERIODS = "condition_occurrence", "observation_period"


def hospital():
    """A registry gives the deaths of those who have left too, and for a month after the data end."""
    draw, database = random.Random(0), cdm.Database()
    for person in range(1500):
        day0 = draw.randrange(LAST_DAY - 30)
        death, left, bleed = (day0 + 1 + int(draw.expovariate(rate / 365)) for rate in (0.3, 0.2, 0.4))
        end = min(death, left, LAST_DAY)
        found = [(cdm.GUT_BLEED, bleed), (cdm.NAIL, draw.randint(day0 - 400, end)), (cdm.ULCER, LAST_DAY)]
        database.patient(
            person,
            (cdm.TARGET if person % 2 else cdm.COMPARATOR, day0),
            *(each for each in found if each[1] <= end and (each[0] != cdm.ULCER or person < 9)),
            periods=[(day0 - 400, end)],
            deaths=[death] * (death <= LAST_DAY + 30),
        )
    return database


def spoilt(table, change, every=1):
    database = hospital()
    rows = database.rows[table]
    rows[::every] = [change(*row) for row in rows[::every]]
    return database


def vetted(database, tmp_path, document=cdm.STUDY, access=None):
    table = cdm.compiled(database, tmp_path, document, access)
    question = parse_study(document).question()
    check_usable(table, question)
    return answers.vetted(first_step(question).request, "site", table, Limits(), Workspace(Path()))


def with_periods_that_end_before_death(days):
    database = hospital()
    deaths = {*database.rows["death"]}
    database.rows[PERIODS] = [
        (person, first, last - person % days * ((person, last) in deaths))
        for person, first, last in database.rows[PERIODS]
    ]
    return database


@pytest.mark.parametrize("document", [cdm.STUDY, DEATH])
def test_sound_tables_lose_nothing(tmp_path, document):
    stated = cdm.compiled(hospital(), tmp_path, document).provenance
    assert (stated.doubts, stated.has_outage) == ((), False)


@pytest.mark.parametrize(
    ("kind", "document", "make"),
    [
        ("undated records", cdm.STUDY, lambda: spoilt(CONDITIONS, lambda who, what, _: (who, what, None), 5)),
        ("undated records", cdm.STUDY, lambda: spoilt("drug_exposure", lambda *row: (*row[:2], DAY_ZERO), 5)),
        ("records of nobody", cdm.STUDY, lambda: spoilt(CONDITIONS, lambda who, *rest: (-who, *rest), 5)),
        ("records of nobody", cdm.STUDY, lambda: spoilt(CONDITIONS, lambda _, *rest: (None, *rest), 5)),
        ("undated deaths", DEATH, lambda: spoilt("death", lambda who, _: (who, None), 5)),
        ("deaths of nobody", DEATH, lambda: spoilt("death", lambda who, day: (-who, day), 5)),
        ("early deaths", cdm.STUDY, lambda: spoilt("death", lambda who, day: (who, day - 5000), 5)),
        ("late deaths", DEATH, lambda: with_periods_that_end_before_death(15)),
        ("late deaths", DEATH, lambda: with_periods_that_end_before_death(120)),
        ("faulty periods", cdm.STUDY, lambda: spoilt(PERIODS, lambda *row: (*row[:2], DAY_ZERO), 5)),
        ("absent periods", cdm.STUDY, lambda: spoilt(PERIODS, lambda who, *rest: (-who, *rest), 5)),
        (
            "shared ids",
            cdm.STUDY,
            lambda: spoilt("person", lambda who, sex, _: (who // 2, sex, 1940 + who % 2)),
        ),
    ],
)
def test_a_loss_leaves_the_site_out_until_the_hospital_accepts_it(tmp_path, kind, document, make):
    with pytest.raises(NotEstimable, match=rf'accept = \["{kind}"\]') as raised:
        vetted(make(), tmp_path, document)
    assert not any(map(str.isdigit, str(raised.value)))  # or the gate would withhold it
    vetted(Source(path=str(tmp_path / "cdm"), accept=(kind,)), tmp_path, document)


def test_a_trivial_loss_is_only_counted(tmp_path):
    database = spoilt("death", lambda who, _: (who, None), 100)
    vetted(database, tmp_path, DEATH)
    found = check_omop(Source(path=str(tmp_path / "cdm")), open_policy(), tmp_path)
    undated = f"Records with no date, which are left out: {len(database.rows['death'][::100])}."
    assert ("death", undated) in [(each.column, each.message) for each in found]


@pytest.mark.parametrize("document", [cdm.STUDY, DEATH])
def test_people_who_are_withheld_whole_are_no_loss(tmp_path, document):
    database = hospital()
    del database.rows["person"][::3]
    assert vetted(database, tmp_path, document).rows == 1000


def test_a_loss_in_another_outcome_costs_only_that(tmp_path):
    database = spoilt(CONDITIONS, lambda who, what, day: (who, what, None if what == cdm.NAIL else day), 3)
    read = vetted(database, tmp_path, cdm.study(secondary_outcomes=["nail"], concepts={"nail": [cdm.NAIL]}))
    assert (read.kinds["bleed"], read.kinds["nail"]) == ("number", "blank")


@pytest.mark.parametrize("end", [None, 36_524, 2_921_939], ids=["blank", "2099-12-31", "9999-12-31"])
def test_a_period_with_no_end_lasts_as_long_as_the_data(tmp_path, end):
    database = spoilt(PERIODS, lambda who, first, last: (who, first, end if last == LAST_DAY else last))
    database.rows[CONDITIONS] += [(1, cdm.NAIL, LAST_DAY + days) for days in (40, 90, 5000)]
    assert (
        cdm.compiled(database, tmp_path, DEATH).version == cdm.compiled(hospital(), tmp_path, DEATH).version
    )


@pytest.mark.parametrize("born", [0, 1800, 1900, 9999])
def test_a_year_of_birth_that_stands_for_unknown_gives_no_age(tmp_path, born):
    database = (
        cdm.Database().patient(1, (cdm.TARGET, 400), born=born).patient(2, (cdm.TARGET, 400), born=1898)
    )
    table = cdm.compiled(database, tmp_path)
    assert [cdm.values(table, person, "age") for person in (1, 2)] == [(None,), (103,)]


def test_records_count_in_a_concept_s_former_table(tmp_path):
    database = cdm.Database().patient(1, (cdm.GUT_BLEED, 50), (cdm.ASPIRIN, 0))
    database.rows["observation"] += [(1, cdm.GUT_BLEED, 9), (1, cdm.TARGET, 0)]
    assert cdm.values(cdm.compiled(database, tmp_path), 1, "days_to_bleed") == (9,)


@pytest.mark.parametrize("table", ["empty", "absent", "not allowed"])
def test_a_descendant_in_a_table_that_cannot_be_seen_is_no_no(tmp_path, table):
    database = hospital()
    database.rows["concept_ancestor"].append((cdm.BLEED, cdm.SMOKER))
    database.rows["observation"] += [(1, cdm.SMOKER, 9)] * (table != "empty")
    folder = database.write(tmp_path / "cdm")
    if table == "absent":
        (folder / "observation.parquet").unlink()
    access = Access(domains=("condition", "drug")) if table == "not allowed" else None
    with pytest.raises((NotEstimable, Unusable), match=r"'bleed'.* observation"):
        vetted(folder, tmp_path, access=access)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"cohort": "NOT smoker", "concepts": {"smoker": [cdm.SMOKER]}}, "table for 'smoker' is empty"),
        ({"concepts": {"bleed": {"include": [cdm.BLEED], "exclude": [220]}}}, "no concept 220"),
        ({"concepts": {"bleed": {"include": [cdm.BLEED], "exclude_only": [220]}}}, "no concept 220"),
    ],
)
def test_an_empty_table_or_an_unknown_exclusion_is_refused(tmp_path, changes, cause):
    with pytest.raises(Unusable, match=cause):
        vetted(hospital(), tmp_path, cdm.study(**changes))


def test_descendants_need_an_ancestry(tmp_path):
    database = hospital()
    database.rows["concept_ancestor"].clear()
    with pytest.raises(Unusable, match="concept_ancestor is absent or empty"):
        vetted(database, tmp_path)
    alone = {name: {"include_only": ids} for name, ids in cdm.STUDY["concepts"].items()}
    vetted(database, tmp_path, cdm.study(concepts=alone))


def test_results_that_are_blank_or_in_only_some_parts_are_not_negative(tmp_path):
    database = hospital()
    database.rows["concept"].append((cdm.POSITIVE, "Positive", "Meas Value", "S"))
    database.rows["measurement"] += [(who, cdm.CREATININE, who) for who in range(1500)]
    document = cdm.study(concepts={"bleed": {"include": [cdm.CREATININE], "results": [cdm.POSITIVE]}})
    with pytest.raises(NotEstimable, match="no value_as_concept_id"):
        vetted(database, tmp_path, document)
    part = database.table("measurement").drop_columns("value_as_concept_id")[:10]
    pq.write_table(part, tmp_path / "cdm" / "measurement.2.parquet")
    with pytest.raises(Unusable, match="a part of the site's table measurement"):
        vetted(tmp_path / "cdm", tmp_path, document)


def test_an_entry_event_s_kind_and_earlier_episodes_are_history(tmp_path):
    records = (cdm.HIV, -200), (cdm.AIDS, 0), (cdm.TARGET, 0)
    entry = {"event": "hiv", "treatment": "target", "landmark_days": 2, "washout_days": 30}
    entry |= {"study_period": [cdm.date(0), cdm.date(9)], "covariate_days": [[-365, -1], [0, 0]]}
    document = cdm.study(entry=entry, concepts={"hiv": [cdm.HIV]})
    history = cdm.history_of(cdm.compiled(cdm.Database().patient(1, *records), tmp_path, document), 1)
    assert history == {(cdm.HIV, 0), (cdm.DISEASE, 0), (cdm.AIDS, 1), (cdm.HIV, 1), (cdm.DISEASE, 1)}


def test_a_set_with_a_barred_concept_is_still_left_out_of_the_history(tmp_path):
    database = cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.SCAN, -1))
    document = cdm.study(
        concepts={"work_up": [cdm.SCAN, cdm.AIDS]}, new_users={"excluded_covariates": ["work_up"]}
    )
    assert not cdm.history_of(cdm.compiled(database, tmp_path, document, Access(barred=(cdm.HIV,))), 1)


@pytest.mark.parametrize("fault", ["retired", "unplaced", "no ancestry", "mistyped"])
def test_a_bar_that_cannot_be_applied_closes_the_site(tmp_path, fault):
    database = cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.AIDS, 5))
    rows = database.rows
    if fault == "retired":
        rows["concept"] = [(*row[:3], None if row[0] == cdm.HIV else "S") for row in rows["concept"]]
    elif fault != "mistyped":
        rows["concept_ancestor"] = [
            row for row in rows["concept_ancestor"] if fault == "unplaced" and row[0] != cdm.HIV
        ]
    barred = 250 if fault == "mistyped" else cdm.HIV
    policy = Policy(omop=OmopRules(domains=("condition", "drug"), barred_concepts=(barred,)))
    source = Source(path=str(database.write(tmp_path / "cdm")))
    with pytest.raises(Unusable, match="cannot apply its policy") as raised:
        cdm.compiled(source, tmp_path, access=policy.omop_access())
    assert raised.value.is_denied and str(barred) not in str(raised.value)
    with pytest.raises(PolicyError, match=f"bars {barred}"):
        Site(tmp_path / "home", source, policy).registration()
    errors = [each.message for each in check_omop(source, policy, tmp_path) if each.severity == "error"]
    assert len(errors) == 1 and f"bars {barred}" in errors[0]


@pytest.mark.parametrize("is_absent", [False, True])
def test_a_large_set_does_without_a_few_descendants_that_the_site_never_records(tmp_path, is_absent):
    database = hospital()
    database.rows["concept"] += [(each, "Bleed", "Condition", "S") for each in range(100, 140)]
    database.rows["concept_ancestor"] += [(cdm.BLEED, each) for each in (cdm.SMOKER, *range(100, 140))]
    folder = database.write(tmp_path / "cdm")
    if is_absent:
        (folder / "observation.parquet").unlink()
    assert vetted(folder, tmp_path).kinds["bleed"] == "number"


def test_a_site_is_asked_if_no_competing_death_joins_a_person(tmp_path):
    with pytest.raises(NotEstimable, match="deaths of nobody"):
        vetted(spoilt("death", lambda who, day: (who + 10**6, day)), tmp_path)


@pytest.mark.parametrize("deaths", [140, 35])
def test_late_deaths_are_weighed_against_their_own_arm(tmp_path, deaths):
    database = cdm.Database()
    for person in range(2000):
        day0, is_treated, dies = person % 500, person < 400, person < deaths
        end = day0 + 20 if dies else LAST_DAY
        records = (
            (cdm.TARGET if is_treated else cdm.COMPARATOR, day0),
            (cdm.BLEED, day0 + 1 + person * 7 % (end - day0)),
        )
        database.patient(person, *records, periods=[(day0 - 400, end)], deaths=[end + 2] * dies)
    with pytest.raises(NotEstimable, match="late deaths"):
        vetted(database, tmp_path)


def test_an_outcomes_one_descendant_in_an_absent_table_is_accounted_for(tmp_path):
    database = hospital()
    database.rows["concept"] += [(each, "Bleed", "Condition", "S") for each in range(100, 140)]
    database.rows["concept_ancestor"] += [(cdm.BLEED, each) for each in (cdm.SMOKER, *range(100, 140))]
    (database.write(tmp_path / "cdm") / "observation.parquet").unlink()
    assert cdm.compiled(tmp_path / "cdm", tmp_path).provenance.doubts


@pytest.mark.parametrize(
    ("parent", "noted", "status"),
    [(cdm.BLEED, 200, "not_estimable"), (cdm.ULCER, 200, "not_estimable"), (cdm.BLEED, 3, "included")],
)
def test_other_sites_records_say_whether_a_table_can_be_spared(tmp_path, parent, noted, status):
    database, document = hospital(), cdm.study(cohort="NOT ulcer")
    database.rows["concept"] += [(each, "Rare", "Condition", "S") for each in range(100, 140)]
    database.rows["concept_ancestor"] += [(parent, each) for each in (cdm.SMOKER, *range(100, 140))]
    tables = {"lacking": cdm.compiled(database, tmp_path, document)}
    database.rows["observation"] += [(person, cdm.SMOKER, 700) for person in range(noted)]
    del database.rows["person"][1000:]
    tables["whole"] = cdm.compiled(database, tmp_path, document)
    lacking, whole = run_study(parse_study(document), tables).estimate.sites
    assert (lacking.status, whole.status) == (status, "included")
    assert status == "included" or "records in observation" in lacking.reason


def test_a_site_is_asked_if_half_of_the_competing_deaths_join_nobody(tmp_path):
    with pytest.raises(NotEstimable, match="deaths of nobody"):
        vetted(spoilt("death", lambda who, day: (who + 10**6, day), 2), tmp_path)


def test_undated_outcomes_of_one_arm_are_not_diluted_by_the_rest_of_the_database(tmp_path):
    database = spoilt(
        CONDITIONS, lambda who, what, day: (who, what, None if who % 6 == 1 and what != cdm.NAIL else day)
    )
    for person in range(2000, 8000):
        database.patient(person, (cdm.BLEED, person % 900))
    with pytest.raises(NotEstimable, match="undated records"):
        vetted(database, tmp_path)


def test_a_larger_study_may_lose_a_smaller_share(tmp_path):
    database = cdm.Database()
    for person in range(8000):
        drug = cdm.TARGET if person % 2 else cdm.COMPARATOR, person % 499
        database.patient(person, drug, (cdm.BLEED, person % 499 + 1 + person % 360 if person % 67 else None))
    with pytest.raises(NotEstimable, match="undated records"):
        vetted(database, tmp_path)


def test_an_end_that_stands_for_unknown_gives_way_to_the_supply_or_is_asked_about(tmp_path):
    document, never = cdm.study(new_users={"on_treatment": {}}), 2_921_939
    blank, filled = (spoilt("drug_exposure", lambda *row, end=end: (*row, end, 40)) for end in (None, never))
    assert cdm.compiled(filled, tmp_path, document).version == cdm.compiled(blank, tmp_path, document).version
    with pytest.raises(NotEstimable, match="unended records"):
        vetted(spoilt("drug_exposure", lambda *row: (*row, never)), tmp_path, document)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W63: no site has the table to tell by")
def test_a_lone_site_whose_absent_table_held_many_outcomes_is_asked(tmp_path):
    database = hospital()
    database.rows["concept"] += [(each, "Bleed", "Condition", "S") for each in range(100, 140)]
    database.rows["concept_ancestor"] += [(cdm.BLEED, each) for each in (cdm.SMOKER, *range(100, 140))]
    starts = database.rows["drug_exposure"][::5]
    database.rows["observation"] += [(who, cdm.SMOKER, day + 1) for who, _, day, *_ in starts]
    events = (vetted(database, tmp_path).read("bleed", 0, 1500) == 1).sum()
    (tmp_path / "cdm" / "observation.parquet").unlink()
    with suppress(NotEstimable):
        assert (vetted(tmp_path / "cdm", tmp_path).read("bleed", 0, 1500) == 1).sum() == events


def test_a_lone_site_that_lacks_a_descendants_table_is_warned_of(tmp_path):
    database = hospital()
    database.rows["concept"] += [(each, "Bleed", "Condition", "S") for each in range(100, 140)]
    database.rows["concept_ancestor"] += [(cdm.BLEED, each) for each in (cdm.SMOKER, *range(100, 140))]
    estimate = run_study(parse_study(cdm.STUDY), {"county": cdm.compiled(database, tmp_path)}).estimate
    assert any("bleed (at county)" in each and "table that is absent" in each for each in estimate.warnings)


def with_deaths(unlinked):
    """Observation ends at death, but for the `unlinked` of every four deaths, whose ids are broken."""
    database, draw = cdm.Database(), random.Random(0)
    for person in range(3000):
        day0, fate = draw.randrange(500), draw.choice(["dies", "leaves", "stays"])
        end = LAST_DAY if fate == "stays" else day0 + draw.randrange(2, 400)
        drug = cdm.TARGET if person % 2 else cdm.COMPARATOR
        database.patient(person, (drug, day0), (cdm.BLEED, draw.randrange(day0 + 1, end)))
        is_broken = fate == "dies" and person % 4 < unlinked
        database.rows[PERIODS][-1] = (*database.rows[PERIODS][-1][:2], LAST_DAY if is_broken else end)
        if fate == "dies":
            database.rows["death"].append((person + 10**6 * is_broken, end))
    return database


def test_deaths_that_did_not_link_and_so_ended_no_period_are_asked_about(tmp_path):
    with pytest.raises(NotEstimable, match="deaths of nobody"):
        vetted(with_deaths(2), tmp_path, DEATH)


@pytest.mark.xfail(strict=True, raises=NotEstimable, reason="regional_registry: it looks like broken ids")
def test_a_regional_registry_is_not_asked_about(tmp_path):
    database, draw = with_deaths(0), random.Random(1)
    database.rows["death"] += [(10**7 + each, draw.randrange(LAST_DAY)) for each in range(3000)]
    assert vetted(database, tmp_path).rows == 3000
