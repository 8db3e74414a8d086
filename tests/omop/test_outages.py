"""Time in which a site records no outcomes is not time at risk."""

import numpy as np
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.local.inprocess import run_study
from fedeffect.site.access.policy import open_policy
from fedeffect.site.omop.check import check_omop
from fedeffect.study.parse import parse_study
from tests.omop import records as cdm

STUDY = cdm.study()
RISKS = (0.15, 0.3)


def hospital(seed, is_recorded):
    """A trial that enrols for six years. Every patient is observed long before and after."""
    random, database = np.random.default_rng(seed), cdm.Database()
    for person in range(5000):
        day0, arm = int(random.integers(2200)), person % 2
        bleed = day0 + 1 + int(random.exponential(-365 / np.log1p(-RISKS[arm])))
        conditions = [(cdm.GUT_BLEED, bleed), (cdm.NAIL, int(random.integers(-500, 3000)))]
        drug = cdm.TARGET_PILL if arm else cdm.COMPARATOR_PILL
        recorded = (each for each in conditions if is_recorded(each[1]))
        database.patient(person, (drug, day0), *recorded, periods=[(-1000, 20_000)])
    return database


@pytest.mark.parametrize(
    "is_recorded",
    [
        pytest.param(lambda day: day < 1200, id="stops"),
        pytest.param(lambda day: day < 1200 or day > 9000, id="stops, but for misdated records"),
        pytest.param(lambda day: day > 900, id="starts late"),
        pytest.param(lambda day: not 700 < day < 1300, id="pauses"),
    ],
)
def test_risks_are_right_where_the_conditions_table_has_an_outage(tmp_path, is_recorded):
    table = cdm.compiled(hospital(0, is_recorded), tmp_path, STUDY)
    estimate = run_study(parse_study(STUDY), {"county": table}).estimate
    for arm, risk in zip((estimate.arms.control, estimate.arms.treated), RISKS, strict=True):
        assert arm.outcome.estimate == pytest.approx(risk, abs=0.03)
        assert arm.outcome.high - arm.outcome.low < 0.08
    assert any("no records for months at county" in warning for warning in estimate.warnings)


@pytest.mark.parametrize(
    "is_recorded", [lambda day: True, lambda day: day % 31 == 0], ids=["daily", "monthly"]
)
def test_sound_records_have_no_outage(tmp_path, is_recorded):
    assert not cdm.compiled(hospital(1, is_recorded), tmp_path, STUDY).provenance.has_outage


@pytest.mark.parametrize(
    ("is_recorded", "expected"),
    [
        (lambda day: True, []),
        (lambda day: day % 31 == 0, []),
        (lambda day: day <= 730, ["after 2001-12-31"]),
        (lambda day: day >= 366, ["before 2001-01-01"]),
        (lambda day: not 366 < day < 547, ["between 2001-01-01 and 2001-07-01"]),
    ],
)
def test_site_check_gives_the_dates_of_an_outage(tmp_path, is_recorded, expected):
    database = cdm.Database()
    for person in range(3000):
        days = range(person % 150, 1100, 150)
        database.patient(person, *((cdm.NAIL, day) for day in days if is_recorded(day)), periods=[(0, 1100)])
    source = Source(path=str(database.write(tmp_path / "cdm")))
    found = [each for each in check_omop(source, open_policy(), tmp_path) if "no records" in each.message]
    assert [(each.severity, each.column, each.message.split(",")[0]) for each in found] == [
        ("warning", "condition_occurrence", f"It has no records {dates}") for dates in expected
    ]
