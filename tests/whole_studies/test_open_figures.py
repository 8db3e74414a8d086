"""Figures that are still wrong."""

import numpy as np

from fedeffect.scoring.totals import censoring
from tests.scoring.test_unequal_follow_up import STUDY
from tests.worlds.declaring import declaring
from tests.worlds.hospitals import Hospitals, errors


def site(rng, rows, lost, bleeding=1.0):
    """`lost` gives each patient's time of censoring, from her severity."""
    severity = rng.normal(size=rows)
    end = np.minimum(lost(severity), 1.01)
    columns = {"severity": severity, "treated": rng.random(rows) < 0.5}
    for outcome, multiple in (("stroke", 1.0), ("bleed", bleeding)):
        hazard = 0.16 * multiple * np.exp(0.6 * severity)
        time = rng.exponential(1 / hazard)
        columns |= {outcome: time < end, f"to_{outcome}": np.minimum(time, end), "_risk": 1 - np.exp(-hazard)}
    return columns


def test_short_sites_may_differ_in_both_risk_and_follow_up():
    rng = np.random.default_rng(0)
    kinds = {"risky": (0.15, 4.0), "safe": (0.6, 0.4), "long": (2.0, 1.0)}
    sites = Hospitals(
        {name: site(rng, 8000, lambda _, end=end: end, risk) for name, (end, risk) in kinds.items()}
    )
    columns = "stroke", "to_stroke", "bleed", "to_bleed"
    lines = [f'columns.{column}.at.{name} = "checked"' for column in columns for name in kinds]
    arms = sites.run(STUDY, **declaring(*lines)).estimate.secondary_outcomes["bleed"].arms
    assert errors(arms.control.outcome, sites.pooled("_risk").mean()) < 3


def test_a_secondary_risk_is_centred_where_most_are_lost():
    gaps = []
    for seed in range(6):
        rng = np.random.default_rng(seed)
        columns = site(rng, 60_000, lambda severity, rng=rng: rng.exponential(np.exp(-severity) / 2.2))
        arms = Hospitals({"only": columns}).run(STUDY).estimate.secondary_outcomes["bleed"].arms
        gaps += [arm.outcome.estimate - columns["_risk"].mean() for arm in (arms.control, arms.treated)]
    assert abs(np.mean(gaps)) < 2 * np.std(gaps) / np.sqrt(len(gaps))


def test_a_secondary_risk_allows_for_loss_being_fitted_on_a_sample(monkeypatch):
    """A page is a fortieth of the rows, as it is at a site of 1.3 million."""
    moves = []
    for seed in range(3):
        rng = np.random.default_rng(seed)
        columns = site(rng, 30_000, lambda _: 2.0)
        lost = rng.exponential(np.exp(-0.8 * columns["severity"]) / 0.7)
        columns["bleed"] &= columns["to_bleed"] < lost
        columns["to_bleed"] = np.minimum(columns["to_bleed"], lost)
        found = []
        for rows in (30_000, 750):
            monkeypatch.setattr(censoring, "_PAGE_ROWS", rows)
            arms = Hospitals({"only": columns}).run(STUDY).estimate.secondary_outcomes["bleed"].arms
            found.append((arms.control.outcome, arms.treated.outcome))
        moves += [errors(sampled, whole.estimate) for whole, sampled in zip(*found, strict=True)]
    assert np.sqrt(np.mean(np.square(moves))) < 0.6
