"""Patients who are lost by lot in a grace period, which puts them in both arms. The drug does nothing."""

import numpy as np
import pytest

from benchmarks.accuracy.designs import tables
from tests.worlds.histories import NEVER, STROKE, Patients, estimate_of
from tests.worlds.hospitals import errors
from tests.worlds.wards import known

STUDY = {
    "concepts": {"admission": [tables.ADMISSION], "drug": [tables.TARGET], "stroke": [STROKE]},
    "entry": {"event": "admission", "treatment": "drug", "grace_days": 2},
}
TIMED = STUDY | {"outcome": "death", "secondary_outcomes": ["stroke"], "follow_up": {"horizon": 30}}
TIMED["concepts"] = STUDY["concepts"] | {"death": {"death": True}}
MEASURED = STUDY | {"outcome": "struck", "outcome_type": "binary", "secondary_outcomes": ["early"]}
MEASURED["measures"] = {
    name: {"concepts": "stroke", "days": [1, last]} for name, last in (("struck", 30), ("early", 20))
}
DYING, STRUCK = 0.2, 0.4  # on day 0; and of the rest, on days 11 to 30


def hospital(rng, lost_on, count=8000):
    death, lost = np.where(rng.random((2, count)) < [[DYING], [0.5]], [[0], [lost_on]], NEVER)
    made, start = Patients(rng, count, death, lost), rng.geometric(0.2, count) - 1
    made.add(tables.ADMISSION, 0, True, 0)
    made.add(tables.TARGET, start, start < death, start)
    made.add(STROKE, made.days(11, 30), made.chance(STRUCK))
    return made


@pytest.mark.parametrize("lost_on", [0, 1])
@pytest.mark.parametrize("document", [TIMED, MEASURED], ids=["timed", "measured"])
def test_loss_within_the_period_moves_no_risk(tmp_path, document, lost_on):
    rng, strokes = np.random.default_rng(0), (1 - DYING) * STRUCK
    found = estimate_of(document, [hospital(rng, lost_on) for _ in "ab"], tmp_path)
    truths = (DYING, strokes) if document is TIMED else (strokes, strokes / 2)
    for each, truth in zip((found, *found.secondary_outcomes.values()), truths, strict=True):
        for arm in each.arms.treated, each.arms.control:
            assert errors(arm.outcome, truth) < 3.5 and abs(arm.outcome.estimate - truth) < 0.03


@known("W131")
def test_deaths_and_loss_that_both_strategies_share_are_not_said_to_differ(tmp_path):
    found = estimate_of(MEASURED, [hospital(np.random.default_rng(0), 0)], tmp_path)
    verdicts = {each.name: each.verdict for each in found.diagnostics}
    assert (verdicts["deaths"], verdicts["differential_loss"]) == ("pass", "pass")
