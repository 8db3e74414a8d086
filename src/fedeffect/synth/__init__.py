"""Synthetic hospital networks with known effects. Nothing here knows how effects are estimated.

The coefficients in these modules define the scenarios. They are invented to be plausible or hard, and are not
fitted to any data. journal/synthetic-worlds.md says how the scenarios' strengths were set.

world = make_world("meridian", scale=0.01, seed=1)
truth = write(world, Path("network"))        # tables, study.toml and truth.json
site = sample(world, "hospital_07")          # one site in memory, with each row's truth
others = truths(world, world.other_studies)  # further studies on the same tables
"""

from fedeffect.synth.model import World
from fedeffect.synth.scenarios import SCENARIOS, Scenario, make_world
from fedeffect.synth.study import Study
from fedeffect.synth.tables import Sample, sample, truths, write
from fedeffect.synth.truth import RowTruth, SiteTruth, Sums, Truth

__all__ = [
    "SCENARIOS",
    "RowTruth",
    "Sample",
    "Scenario",
    "SiteTruth",
    "Study",
    "Sums",
    "Truth",
    "World",
    "make_world",
    "sample",
    "truths",
    "write",
]
