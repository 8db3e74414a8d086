"""The questions that can be put to the network, and their study files."""

from dataclasses import dataclass
from typing import Any

import tomli_w

from fedeffect.synth.omop import vocabulary
from fedeffect.synth.omop.patients import LONGEST_HORIZON
from fedeffect.synth.omop.vocabulary import (
    ENDPOINTS,
    INDICATIONS,
    NEGATIVE_CONTROLS,
    OUTCOMES,
    TREATMENTS,
    UNTREATED,
)

ESTIMANDS = ("ate", "att", "overlap")
SUBGROUPS = {"under_65": "age < 65", "age_65_plus": "age >= 65", "women": "sex = 'female'"}


@dataclass(frozen=True)
class Question:
    """A new-user study of two drugs. With the comparator "untreated", it is a study of admissions."""

    target: str = "alfazide"
    comparator: str = "bravozide"
    outcome: str = "heart_failure"
    secondary_outcomes: tuple[str, ...] = ()
    negative_controls: tuple[str, ...] = ()
    horizon: int = 365
    estimand: str = "ate"
    on_treatment: bool = False

    def __post_init__(self) -> None:
        pair = {self.target, self.comparator}
        if self.target == UNTREATED or not any(len(pair & set(names)) == 2 for names in INDICATIONS.values()):
            raise ValueError(f"Compare a drug with another treatment of its indication: {INDICATIONS}.")
        unknown = sorted(set(self.outcomes) - set(ENDPOINTS))
        if unknown:
            raise ValueError(f"No outcome is named {unknown[0]!r}.")
        if not self.landmark < self.horizon <= LONGEST_HORIZON:
            raise ValueError(f"The horizon must be from {self.landmark + 1} to {LONGEST_HORIZON} days.")
        if self.estimand not in ESTIMANDS:
            raise ValueError(f"Choose an estimand from: {', '.join(ESTIMANDS)}.")
        if self.landmark and self.on_treatment:
            raise ValueError("A study of admissions has no follow-up on treatment.")

    @property
    def outcomes(self) -> tuple[str, ...]:
        return (self.outcome, *self.secondary_outcomes, *self.negative_controls)

    @property
    def arms(self) -> tuple[int, int]:
        """The places of the target and the comparator in TREATMENTS."""
        return TREATMENTS.index(self.target), TREATMENTS.index(self.comparator)

    @property
    def landmark(self) -> int:
        return vocabulary.LANDMARK_DAYS if self.comparator == UNTREATED else 0

    def document(self) -> dict[str, Any]:
        """The study file, as a TOML reader would give it."""
        target, comparator = (int(vocabulary.TREATMENT_IDS[arm]) for arm in self.arms)
        concepts = {self.target: [target]}
        keys: dict[str, Any] = {
            "title": f"{self.target} against {self.comparator}".capitalize(),
            "outcome": self.outcome,
            "secondary_outcomes": list(self.secondary_outcomes),
            "negative_controls": list(self.negative_controls),
            "estimand": self.estimand,
            "modifiers": ["age", "sex"],
            "subgroups": dict(SUBGROUPS),
            "follow_up": {"horizon": self.horizon},
        }
        if self.landmark:
            concepts["admission"] = [vocabulary.INPATIENT_VISIT]
            keys["entry"] = {"event": "admission", "treatment": self.target, "landmark_days": self.landmark}
        else:
            concepts[self.comparator] = [comparator]
            keys["new_users"] = {"target": self.target, "comparator": self.comparator}
        if self.on_treatment:
            keys["new_users"]["on_treatment"] = {"gap_days": 30}
        concepts |= {name: [int(vocabulary.ENDPOINT_IDS[ENDPOINTS.index(name)])] for name in self.outcomes}
        return {key: value for key, value in keys.items() if value} | {"concepts": concepts}

    def toml(self) -> str:
        return tomli_w.dumps(self.document())


# Each is written beside the tables, as NAME.toml.
QUESTIONS = {
    "study": Question(secondary_outcomes=OUTCOMES[1:4], negative_controls=NEGATIVE_CONTROLS[:4]),
    "all_outcomes": Question(secondary_outcomes=OUTCOMES[1:], negative_controls=NEGATIVE_CONTROLS),
    "on_treatment": Question(on_treatment=True),
    "arthritis": Question("golfoxib", "hotelofen"),
    "admissions": Question("indiaparin", UNTREATED, horizon=90),
}
