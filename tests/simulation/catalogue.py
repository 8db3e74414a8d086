"""The scenarios, and the share of the schedules that each gets."""

from tests.simulation import ledger_scenarios
from tests.simulation.world import simulate

SCENARIOS = {
    "storm": (ledger_scenarios.storm, (3, 3, 3, 5)),
    "nuisance": (ledger_scenarios.nuisance, (3, 3, 5)),
}
MIX = ["storm"] * 4 + ["nuisance"]


def scenario_for(seed):
    return MIX[seed % len(MIX)]


def run_schedule(name, seed):
    scenario, sizes = SCENARIOS[name]
    return simulate(scenario, seed, sizes=sizes)
