"""Blanks are judged and modelled in each arm, however few of the patients it has."""

import numpy as np
import pytest

from tests.worlds.hospitals import Hospitals, errors

STUDY = {"treatment": "treated", "outcome_type": "binary", "covariates": ["age", "frail"], "estimand": "att"}


def rare_drug(seed, of_everyone, sizes=(90_000, 60_000, 50_000)):
    """Under 1% take it. It makes only the frail bleed, and leaves most of their outcomes blank."""
    rng, sites = np.random.default_rng(seed), {}
    for at, rows in enumerate(sizes):
        frail = rng.random(rows) < 0.3
        treated = rng.random(rows) < np.where(frail, 0.014, 0.006)
        bleed = rng.random(rows) < 0.1 + frail * (0.1 + 0.4 * treated)
        is_blank = rng.random(rows) < of_everyone + 0.8 * frail * treated
        sites[f"site_{at}"] = {
            "age": rng.normal(65, 12, rows).round(),
            "frail": frail,
            "treated": treated,
            "died": rng.random(rows) < 0.1 + 0.1 * frail,
            "bleed": np.where(is_blank, np.nan, bleed),
        }
    found = Hospitals(sites)
    return found, 0.4 * found.pooled("frail")[found.pooled("treated")].mean()


def test_the_main_outcomes_blanks_are_weighted_for_in_a_rare_arm():
    """`blank_outcomes_in_a_rare_arm_stay_biased`."""
    sites, truth = rare_drug(0, 0.02)
    found = sites.run(STUDY | {"outcome": "bleed", "subgroups": {"frail": "frail = 1"}}).estimate
    assert errors(found.effect, truth) < 3.5 and errors(found.subgroups["frail"], 0.4) < 3.5


@pytest.mark.parametrize("of_everyone", [0.0, 0.02])
def test_and_so_are_a_secondary_outcomes(of_everyone):
    """`secondary_blanks_in_a_small_arm_are_ignored`. With no other blanks, they are 0.3% of the rows."""
    sites, truth = rare_drug(0, of_everyone)
    found = sites.run(STUDY | {"outcome": "died", "secondary_outcomes": ["bleed"]}).estimate
    assert errors(found.secondary_outcomes["bleed"].effect, truth) < 3.5
