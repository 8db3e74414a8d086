"""A prior outcome leaves a patient out of that outcome alone. Without noise, the counts are exact."""

import numpy as np
import pytest

from fedeffect.cohort.flat.selection import select
from fedeffect.cohort.rows import Ending
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study
from tests.data.omop import hospitals
from tests.data.omop import records as cdm

ENTRY = {"event": "admission", "treatment": "target", "landmark_days": 2}


def with_prior_bleeds(seed):
    """A third of the treated have bled before, and so have few of the controls. Some die."""
    database, _ = hospitals.hospital(seed, 1500)
    for person, drug, day0, *_ in [*database.rows["drug_exposure"]]:
        if drug != cdm.ASPIRIN and person % (3 if drug == cdm.TARGET_PILL else 11) == 0:
            database.rows["condition_occurrence"].append((person, cdm.BLEED, day0 - 400 - person % 2))
        if drug != cdm.ASPIRIN and person % 7 == 0:
            database.rows["death"].append((person, day0 + person % 400))
    return database


def arms_alone(document, outcome, databases, scratch):
    """Each arm's rows and events in a study of that outcome and no other, with the treated first."""
    alone = document | {"outcome": outcome, "secondary_outcomes": []}
    counts = np.zeros((2, 2), int)
    for database in databases:
        table = cdm.compiled(database, scratch, alone)
        rows = select(parse_study(alone).question(), table, 0, table.rows)
        for arm, inside in enumerate((rows.kept & rows.treated, rows.kept & ~rows.treated)):
            counts[arm] += inside.sum(), (inside & (rows.ending == Ending.EVENT)).sum()
    return counts.tolist()


@pytest.mark.parametrize("design", [{}, {"entry": ENTRY}])
def test_each_outcome_has_the_patients_and_events_of_a_study_of_its_own(tmp_path, design):
    concepts = {"nail": [cdm.NAIL], "admission": [cdm.ADMISSION], "typo": [999]}
    document = cdm.study(secondary_outcomes=["nail", "typo"], concepts=concepts, cohort="age >= 45", **design)
    databases = [with_prior_bleeds(seed) for seed in range(2)]
    tables = {f"site_{at}": cdm.compiled(each, tmp_path, document) for at, each in enumerate(databases)}
    estimate = run_study(parse_study(document), tables, limits=Limits(min_cell=1)).estimate

    def counted(arms):
        return [[arm.rows, arm.events] for arm in (arms.treated, arms.control)]

    nail = estimate.secondary_outcomes["nail"]
    assert counted(estimate.arms) == arms_alone(document, "bleed", databases, tmp_path)
    assert counted(nail.arms) == arms_alone(document, "nail", databases, tmp_path)
    assert nail.arms.treated.rows > 1.2 * estimate.arms.treated.rows
    assert nail.hazard_ratio.low < 1 < nail.hazard_ratio.high
    assert estimate.secondary_outcomes["typo"].effect is None

    first, *_ = estimate.criteria
    assert first.remaining + first.failed == sum(table.rows for table in tables.values())
    assert (estimate.table_one.treated_rows, sum(site.rows for site in estimate.sites)) == (
        estimate.arms.treated.rows,
        estimate.rows,
    )
    if not design:
        assert (
            estimate.estimands.hazard_ratio.low
            < hospitals.HAZARD_RATIO
            < estimate.estimands.hazard_ratio.high
        )


def test_a_laboratory_in_two_units_gives_the_answer_of_one_unit(tmp_path):
    databases = [hospitals.hospital(seed, 1500)[0] for seed in range(3)]

    def estimated():
        tables = {
            f"site_{at}": cdm.compiled(each, tmp_path, hospitals.STUDY) for at, each in enumerate(databases)
        }
        return run_study(parse_study(hospitals.STUDY), tables, limits=Limits(min_cell=1)).estimate

    alike = estimated()
    measured = databases[0].rows["measurement"]
    measured[:] = [(*row[:3], round(row[3] * 88.4), cdm.UMOL_L) for row in measured]
    mixed = estimated()
    assert [site.status for site in mixed.sites] == ["included"] * 3
    assert {"measurement_30_unit_8749", "measurement_30_unit_8840"} <= {
        each.covariate for each in mixed.balance
    }
    assert mixed.effect.estimate == pytest.approx(alike.effect.estimate, abs=alike.standard_error / 2)
    assert mixed.effect.high - mixed.effect.low < 1.2 * (alike.effect.high - alike.effect.low)
