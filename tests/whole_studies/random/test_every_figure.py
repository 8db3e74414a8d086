"""The quick form of `benchmarks.accuracy.every_figure`."""

import numpy as np
import pandas as pd
import pytest

from tests.whole_studies.random.checking import figures
from tests.whole_studies.random.worlds import World


def test_every_figure_of_random_studies_is_near_its_truth():
    lines = []
    for world in map(World.drawn, range(50)):
        run = world.run()
        if not run.non_contributors:  # the truth is for every site
            lines += [
                (world.seed, each.part, each.name, each.errors) for each in figures(world, run.estimate)
            ]
    found = pd.DataFrame(lines, columns=["seed", "part", "name", "errors"])
    given = found.dropna()
    assert found.seed.nunique() >= 45 and len(given) > 0.95 * len(found)
    assert given[given.errors.abs() > 5].empty
    spreads = np.sqrt(np.square(given.errors).groupby(given.part).mean())
    assert spreads.between(0.6, 1.3).all(), spreads


@pytest.mark.parametrize("seed", [10075, 10492, 10941, 10965, 10980])
def test_a_main_outcome_that_everyone_soon_has_spoils_no_weights(seed):
    """The first two had wild weights for censoring, and the others for treatment."""
    world = World.drawn(seed)
    assert world.shapes[0] == "nearly all"
    assert not [each for each in figures(world, world.run().estimate) if abs(each.errors) > 4]


def test_a_curve_that_reaches_certainty_early_keeps_its_intervals():
    world = World.drawn(80750)
    assert not [each for each in figures(world, world.run().estimate) if abs(each.errors) > 5]
