"""The names of a compiled cohort's columns."""

import re

NO_PRIOR_OUTCOME = "no_prior_outcome"

LARGEST_ID = 10**15 - 1
_MEASUREMENT = re.compile(r"measurement_(\d{1,15})_unit_(\d{1,15})")


def prior(outcome: str) -> str:
    """An outcome's own name is its event, so this is its flag for "recorded before day 0"."""
    return f"prior_{outcome}"


def days_to(outcome: str) -> str:
    return f"days_to_{outcome}"


def measurement(concept: int, unit: int) -> str:
    """A measurement's latest value in the covariates' windows. Each unit has a column of its own."""
    return f"measurement_{concept}_unit_{unit}"


def measured(column: str) -> tuple[int, int] | None:
    """The concept and the unit, if the column is a `measurement`."""
    found = _MEASUREMENT.fullmatch(column)
    return (int(found[1]), int(found[2])) if found else None
