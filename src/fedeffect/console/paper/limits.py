"""Words for an estimate's limits: its outcomes' bounds, and the rows for which a patient counts."""

from fedeffect.combining.estimate.types import Estimate
from fedeffect.console import wording


def row_limit(estimate: Estimate) -> str:
    """Empty if no patient is known to have several rows, and the study set no limit."""
    limit = estimate.rows_per_patient
    is_said = limit and (limit.has_repeats or limit.source == "study")
    return wording.row_limit(limit.most) if limit and is_said else ""


def notes(estimate: Estimate, outcome: str = "the outcome", *, of_every_outcome: bool = False) -> list[str]:
    """The note, if one is needed, that says what a table or a figure of effects is for."""
    found = {outcome: estimate.outcome_bounds or None}
    for name, each in (estimate.secondary_outcomes or {}).items() if of_every_outcome else ():
        found[name] = each.outcome_bounds
    parts = [f"{name} {wording.bounds(each.low, each.high)}" for name, each in found.items() if each]
    said = "; ".join(filter(None, [*parts, row_limit(estimate)]))
    return [f"Estimates are for {said}."] * bool(said)
