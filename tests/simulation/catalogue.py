"""The scenarios, and the share of the schedules that each gets."""

from unittest.mock import patch

from fedeffect.coordinator.cluster import segments
from fedeffect.coordinator.state import packs
from tests.simulation import (
    ballot_scenario,
    decision_scenario,
    farewell_scenario,
    growth_scenario,
    ledger_scenarios,
    link_scenario,
    list_scenario,
    resize_scenario,
    restore_scenario,
    sealed_scenario,
    study_scenario,
    sync_scenario,
)
from tests.simulation.world import simulate

SCENARIOS = {
    "storm": (ledger_scenarios.storm, (3, 3, 3, 5)),
    "nuisance": (ledger_scenarios.nuisance, (3, 3, 5)),
    "lost-race": (ledger_scenarios.lost_race, (3, 3, 5)),
    "ballots": (ballot_scenario.ballots, (1, 3, 3, 3, 5)),
    "farewells": (farewell_scenario.farewells, (3, 3, 5)),
    "stale-farewell": (farewell_scenario.stale_farewell, (3, 3, 5)),
    "sick": (ledger_scenarios.sick, (3, 3, 5)),
    "restores": (restore_scenario.restores, (3, 3, 5)),
    "resize": (resize_scenario.resize, (5,)),
    "lists": (list_scenario.lists, (5,)),
    "grown": (growth_scenario.grown, (3, 3, 5)),
    "studies": (study_scenario.studies, (1, 3, 3, 3, 3, 5)),
    "narrow-links": (link_scenario.narrow_links, (3,)),
    "lost-after-profile": (study_scenario.lost_after_profile, (1, 3, 5)),
    "reopened-batches": (sealed_scenario.reopened_batches, (1, 3)),
    "failed-syncs": (sync_scenario.failed_syncs, (1, 3, 3, 3, 5)),
    "changing-studies": (study_scenario.changing_studies, (5,)),
    "decisions": (decision_scenario.decisions, (1, 1, 3)),
    "policies": (decision_scenario.policies, (1,)),
    "sealed": (sealed_scenario.sealed_studies, (1, 3, 3, 3, 3, 5)),
    "revised": (sealed_scenario.revised_studies, (1, 3, 3, 5)),
    "changing-sealed": (sealed_scenario.changing_sealed_studies, (5,)),
}
MIX = ["storm"] * 8 + ["studies"] * 9 + ["nuisance"] * 2 + ["lost-race"] + ["restores", "sick", "resize"]


def scenario_for(seed):
    return MIX[seed % len(MIX)]


def run_schedule(name, seed):
    """With an odd seed, a few toy summaries are treated as a crowd's large ones are."""
    scenario, sizes = SCENARIOS[name]
    if seed % 2 == 0:
        return simulate(scenario, seed, sizes=sizes)
    with (
        patch.multiple(segments, SMALL_BYTES=0, LINGER_S_A_SITE=0.02),
        patch.object(packs, "LEAST_KEPT_BYTES", 1),
    ):
        return simulate(scenario, seed, sizes=sizes)
