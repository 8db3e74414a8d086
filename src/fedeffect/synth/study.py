"""A study that can be posed on a synthetic network: as a study file, and as the rows that it selects."""

from __future__ import annotations

import operator
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np
import tomli_w

if TYPE_CHECKING:
    from fedeffect.synth.model import Array, PatientChunk

_COMPARISONS = {"=": operator.eq, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}

# A condition is a conjunction of (column, comparison, literal). The empty one holds for everybody.
Condition = tuple[tuple[str, str, float | str], ...]


def condition_text(condition: Condition) -> str:
    return " AND ".join(f"{column} {comparison} {literal!r}" for column, comparison, literal in condition)


def holds(condition: Condition, rows: PatientChunk) -> Array:
    """Which rows meet a condition. A blank meets none."""
    met = np.ones(rows.size, bool)
    for column, comparison, literal in condition:
        value = rows.world.levels[column].index(literal) if isinstance(literal, str) else literal
        met &= _COMPARISONS[comparison](rows[column], value)
    return met


@dataclass(frozen=True)
class Study:
    """The parts of a study file that synthetic scenarios use.

    ``profiles`` are values of the modifiers at which to give the true effect; they are listed only where the
    effect depends on nothing else but the site. ``sections`` are further tables of the file.
    """

    title: str
    treatment: str
    outcome: str
    outcome_type: str
    covariates: tuple[str, ...]
    cohort: Condition = ()
    modifiers: tuple[str, ...] = ()
    negative_controls: tuple[str, ...] = ()
    subgroups: Mapping[str, Condition] = field(default_factory=dict)
    profiles: tuple[Mapping[str, float], ...] = ()
    sections: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)

    def document(self) -> dict[str, Any]:
        """The study file, as a TOML reader would give it."""
        keys = {
            "title": self.title,
            "treatment": self.treatment,
            "outcome": self.outcome,
            "outcome_type": self.outcome_type,
            "cohort": condition_text(self.cohort),
            "covariates": list(self.covariates),
            "modifiers": list(self.modifiers),
            "negative_controls": list(self.negative_controls),
            "subgroups": {name: condition_text(condition) for name, condition in self.subgroups.items()},
            **self.sections,
        }
        return {key: value for key, value in keys.items() if value}

    def toml(self) -> str:
        return tomli_w.dumps(self.document())
