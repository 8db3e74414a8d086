"""What the history reads by default: every allowed domain, and day 0 without what may be the treatment.

The outside scripts are `indication_coded_on_day_0` and `confounder_is_an_observation`.
"""

import math
import random
from functools import partial

import pytest

from fedeffect.data.omop.manifest import Access
from fedeffect.local import inprocess
from fedeffect.messages.cohort.concept_counts import ConceptCount, ConceptCounts
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm

YEAR, MONTH, DAY_0 = range(3)
DESCRIBING = (cdm.ULCER, cdm.CREATININE, cdm.SMOKER, cdm.ADMISSION)
GIVEN = (cdm.ASPIRIN, cdm.SCAN, cdm.STENT)


def windows_of(table, concept):
    return {window for each, window in cdm.history_of(table, 1) if each == concept}


def with_everything(*days):
    records = [(concept, day) for concept in DESCRIBING + GIVEN for day in days]
    return cdm.Database().patient(1, (cdm.TARGET, 0), *records)


def test_every_domain_is_read_before_day_0(tmp_path):
    table = cdm.compiled(with_everything(-1, 1), tmp_path)
    assert [windows_of(table, each) for each in DESCRIBING + GIVEN] == [{YEAR, MONTH}] * 7


def test_day_0_leaves_out_drugs_procedures_and_devices(tmp_path):
    table = cdm.compiled(with_everything(0), tmp_path)
    assert [windows_of(table, each) for each in DESCRIBING + GIVEN] == [{DAY_0}] * 4 + [set()] * 3


@pytest.mark.parametrize(("days", "read"), [([[-365, -1]], set()), ([[-9, -1], [0, 0]], {1})])
def test_listed_windows_are_read_exactly(tmp_path, days, read):
    table = cdm.compiled(with_everything(0), tmp_path, cdm.study(new_users={"covariate_days": days}))
    assert [windows_of(table, each) for each in DESCRIBING + GIVEN] == [read] * 7


def test_a_policy_decides_which_domains_and_concepts_are_read(tmp_path):
    access = Access(("condition", "drug", "observation"), barred=(cdm.SMOKER,))
    table = cdm.compiled(with_everything(-1, 0), tmp_path, access=access)
    assert {each for each, _ in cdm.history_of(table, 1)} == {cdm.ULCER, cdm.DISEASE, cdm.ASPIRIN, cdm.NSAID}
    assert table.provenance.unmapped.keys() == {"condition", "drug"}


def test_a_value_measured_on_day_0_is_the_latest(tmp_path):
    tests = [(cdm.CREATININE, day, 2.0 + day, cdm.MG_DL) for day in (-1, 0, 1)]
    table = cdm.compiled(cdm.Database().patient(1, (cdm.TARGET, 0), *tests), tmp_path)
    assert cdm.values(table, 1, f"measurement_{cdm.CREATININE}_unit_{cdm.MG_DL}") == (2.0,)


def hospital(seed, concept, day, sway=1.0):
    """The drug does nothing. Patients with the record get it more often, and bleed more."""
    draw, database = random.Random(seed), cdm.Database()
    for person in range(2500):
        day0, is_marked = draw.randrange(700), draw.random() < 0.4
        is_treated = draw.random() < 0.35 + 0.4 * sway * is_marked
        bleeds = day0 + math.ceil(draw.expovariate((0.15 + 0.5 * sway * is_marked) / 365))
        records = [(cdm.TARGET if is_treated else cdm.COMPARATOR, day0), (cdm.BLEED, bleeds)]
        records += [(concept, day0 + day)] * is_marked + [(cdm.DIABETES, day0 - 90)] * (draw.random() < 0.3)
        database.patient(person, *records, periods=[(day0 - 900, day0 + 900)], born=draw.randint(1930, 1970))
    return database


def estimate_of(folder, databases):
    tables = {f"site_{at}": cdm.compiled(each, folder) for at, each in enumerate(databases)}
    return inprocess.run_study(parse_study(cdm.STUDY), tables).estimate


@pytest.mark.parametrize(("concept", "day"), [(cdm.ULCER, 0), (cdm.SMOKER, -200), (cdm.STENT, -9)])
def test_a_drug_that_does_nothing_is_found_to_do_nothing(tmp_path, concept, day):
    ratio = estimate_of(tmp_path, [hospital(at, concept, day) for at in range(3)]).estimands.hazard_ratio
    assert ratio.low < 1 < ratio.high < 1.3


def without_optional_tables(database, folder):
    database.write(folder)
    for table in ("observation", "device_exposure", "visit_occurrence"):
        (folder / f"{table}.parquet").unlink()
    return folder


@pytest.fixture
def registered(monkeypatch):
    """The sites register their common concepts, as nodes do."""
    concepts = tuple(ConceptCount(each, "", cdm.DOMAINS[each // 10], 100) for each in cdm.CONCEPTS)
    counts = ConceptCounts(concepts=concepts, sampled=None, raised_by=0, unlisted=None)
    monkeypatch.setattr(
        inprocess, "RegisteredSite", partial(inprocess.RegisteredSite, concepts=lambda: counts)
    )


def test_a_site_that_lacks_tables_which_sway_nothing_widens_no_interval(tmp_path, registered):
    databases = [hospital(at, cdm.ULCER, -9) for at in range(3)]
    for database in databases:
        database.rows["observation"] = [(person, cdm.SMOKER, -1) for person in range(0, 2500, 2)]
    estimate = estimate_of(tmp_path, [without_optional_tables(databases[0], tmp_path / "0"), *databases[1:]])
    assert [site.status for site in estimate.sites] == ["included"] * 3
    assert not any("cannot see" in each for each in estimate.warnings)
    assert "lacking_columns" not in [check.name for check in estimate.diagnostics]


def test_a_site_that_lacks_the_table_of_a_confounder_is_named_and_allowed_for(tmp_path, registered):
    first, *others = (hospital(at, cdm.SMOKER, -9) for at in range(3))
    estimate = estimate_of(tmp_path, [without_optional_tables(first, tmp_path / "0"), *others])
    assert "observation records" in " ".join([*estimate.warnings, estimate.sites[0].reason or ""])
    assert estimate.effect.low < 0 < estimate.effect.high
