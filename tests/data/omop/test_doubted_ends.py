"""Stays that the export closed, and periods that end with the last visit, are accounted for."""

import random

import pytest

from tests.data.omop import records as cdm
from tests.data.omop.stay_worlds import (
    EMERGENCY,
    SETS,
    WARD,
    atlas_visits,
    entry_study,
    visiting,
    with_visit_kinds,
)

EXPORT = 3000


def doubted(tmp_path, event, change, origin="discharge"):
    """Those that could move the answer. `change` takes a patient's visits, and gives her period's end."""
    draw, database = random.Random(0), with_visit_kinds()
    for person in range(1500):
        day0 = draw.randrange(2000)
        visits = [
            [WARD, day, day + draw.randint(3, 6)] for day in (day0, day0 + 20)[: 1 + (draw.random() < 0.2)]
        ]
        end = change(draw, visits)
        records = (cdm.TARGET, day0 + draw.randint(0, 3)), (cdm.ULCER, day0)
        visiting(database, person, visits, *records, periods=[(day0 - 900, end)], deaths=[end] * (person < 9))
    sets = {"admission": SETS["admission"], "by_atlas": atlas_visits(WARD), "ulcer": SETS["ulcer"]}
    document = entry_study(event, "again", origin)
    document["concepts"] = {event: sets[event], "again": {"next": event}, "target": SETS["target"]}
    doubts = cdm.compiled(database, tmp_path, document).provenance.doubts
    return [each for each in doubts if each.could_matter and each.patients > 20]


def reasons(*given):
    return {each.reason for each in doubted(*given)}


def long_stays(end):
    def change(draw, visits):
        if draw.random() < 0.06:
            visits[0][2] = end or visits[0][1] + draw.randint(100, 400)
        return EXPORT

    return change


@pytest.mark.parametrize("event", ["admission", "by_atlas", "ulcer"])
def test_long_stays_are_doubted_only_if_they_end_together(tmp_path, event):
    assert reasons(tmp_path, event, long_stays(EXPORT)) == {"unended records"}
    assert not reasons(tmp_path, event, long_stays(None))


def test_loss_at_discharge_is_doubted_only_if_a_return_prevents_it(tmp_path):
    assert reasons(tmp_path, "admission", lambda _, visits: visits[-1][2]) == {"short periods"}
    assert not reasons(
        tmp_path,
        "admission",
        lambda draw, visits: draw.choice([visits[0][2], EXPORT, EXPORT]) if len(visits) == 1 else EXPORT,
    )


@pytest.mark.parametrize(("leaving", "is_left_out"), [(0.15, False), (0.6, True)])
def test_short_periods_are_weighed_by_the_follow_up_that_they_cut(tmp_path, leaving, is_left_out):
    """Patients come to a clinic each week, and some leave for good within the 30 days."""

    def change(draw, visits):
        left, weeks = visits[0][2], draw.randint(1, 4) if draw.random() < leaving else draw.randint(6, 9)
        visits[1:] = [[EMERGENCY, left + 7 * week, left + 7 * week] for week in range(1, weeks + 1)]
        return visits[-1][2]

    doubts = doubted(tmp_path, "admission", change)
    assert {each.reason for each in doubts} == {"short periods"}
    assert any(not each.only_warns for each in doubts) == is_left_out


def test_from_entry_short_periods_cost_only_the_readmission(tmp_path):
    doubts = doubted(tmp_path, "admission", lambda _, visits: visits[-1][2], "entry")
    assert {(each.reason, each.concept_set) for each in doubts} == {("short periods", "again")}
