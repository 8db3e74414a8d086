"""Hospitals whose patients are admitted again and again, with a known effect of early heparin on readmission.

Its concept ids are real ones, so that a study written for it also runs on real tables.
"""

import json
import math
import shutil
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.synth.model import Array
from fedeffect.synth.omop.files import claim
from fedeffect.synth.omop.network import FEWEST_PATIENTS, stream, uneven_sizes
from fedeffect.synth.omop.vocabulary import FEMALE, MALE

NAME = "omop-stays"
DESCRIPTION = "OMOP tables of hospital stays, with transfers and readmissions"
STUDY = """title = "Early heparin and readmission within 90 days of discharge"
outcome = "readmission"
cohort = "age >= 18"
modifiers = ["age", "sex"]

[concepts]
admission = { include = [9201, 262], gap_days = 0 }
readmission = { next = "admission" }
heparin = [1367571]

[entry]
event = "admission"
treatment = "heparin"
landmark_days = 2
episodes = "all"

[follow_up]
from = "discharge"
horizon = 90

[subgroups]
under_75 = "age < 75"
age_75_plus = "age >= 75"
"""
PROFILES = ((55, "female"), (70, "male"), (85, "female"))

_INPATIENT, _BY_EMERGENCY, _OUTPATIENT, _HEPARIN, _ASPIRIN = 9201, 262, 9202, 1367571, 1112807
_EMBOLISM, _PNEUMONIA, _HEART, _KIDNEY, _LACTATE, _X_RAY = 440417, 255848, 316139, 46271022, 3047181, 4163872
_CREATININE, _MMOL_L, _MG_DL = 3016723, 8753, 8840
_CONCEPTS = {
    "Visit": {
        _INPATIENT: "Inpatient Visit",
        _BY_EMERGENCY: "Emergency Room and Inpatient Visit",
        _OUTPATIENT: "Outpatient Visit",
    },
    "Drug": {_HEPARIN: "heparin", _ASPIRIN: "aspirin"},
    "Condition": {
        _EMBOLISM: "Pulmonary embolism",
        _PNEUMONIA: "Pneumonia",
        _HEART: "Heart failure",
        _KIDNEY: "Chronic kidney disease",
    },
    "Measurement": {_LACTATE: "Lactate", _CREATININE: "Creatinine"},
    "Procedure": {_X_RAY: "Plain chest X-ray"},
    "Unit": {_MMOL_L: "millimole per liter", _MG_DL: "milligram per deciliter"},
}
_COLUMNS = {
    "person": "gender_concept_id year_of_birth",
    "observation_period": "observation_period_start_date observation_period_end_date",
    "death": "death_date",
    "visit_occurrence": "visit_concept_id visit_start_date visit_end_date",
    "drug_exposure": "drug_concept_id drug_exposure_start_date drug_exposure_end_date",
    "condition_occurrence": "condition_concept_id condition_start_date",
    "procedure_occurrence": "procedure_concept_id procedure_date",
    "measurement": "measurement_concept_id measurement_date value_as_number unit_concept_id",
}
_LANDMARK, _HORIZON, _PRIOR_DAYS = 2, 90, 365
_NEAR_YEARS = 3  # of a profile's age


@dataclass(frozen=True)
class Stays:
    """A network. Each of its three traits gives a wrong answer to a study that ignores it."""

    sizes: tuple[int, ...]
    seed: int = 0
    has_transfers: bool = True
    """Some stays are two visits, and fewer of the treated ones."""
    is_confounded_on_day_0: bool = True
    """By the admitting diagnosis and the first lactate."""
    shortens_stays: bool = True

    @classmethod
    def scaled(cls, scale: float = 1.0, seed: int = 0) -> "Stays":
        if not 0 < scale < math.inf:
            raise ValueError("The scale must be a positive number.")
        return cls(tuple(max(FEWEST_PATIENTS, round(size * scale)) for size in uneven_sizes(8, 60_000)), seed)

    @property
    def names(self) -> list[str]:
        return [f"hospital_{number:02}" for number in range(1, len(self.sizes) + 1)]


class _Hospital:
    """Its tables, and the `cohort` of its stays, with each one's risk under both treatments."""

    def __init__(self, network: Stays, place: int) -> None:
        self._network, self._place = network, place
        self._rng = rng = stream(network.seed, "stays", place)
        self._parts: dict[str, list[list[Array]]] = defaultdict(list)
        count = network.sizes[place]
        who, admitted = np.arange(count), rng.integers(17_000, 19_000, count)
        age = rng.normal(62 + place % 4 * 3, 13, count).clip(18, 95).astype(int)
        self._born, self._is_female = _year(admitted) - age, rng.random(count) < 0.5
        self._heart, self._kidney = self._chance(_expit(-1.6 + (age - 65) / 20)), rng.random(count) < 0.15
        self._frailty = rng.normal(0, 0.5, count)  # never recorded. It makes a patient's stays alike
        self._first = admitted - rng.integers(200, 2000, count)
        self._last = admitted + rng.exponential(1500, count).clip(10, 1500).astype(int)
        self._left = self._first.copy()  # the last discharge
        self._add("person", who, np.where(self._is_female, FEMALE, MALE), self._born)
        cohort = []
        while len(who):
            rows, admitted = self._admit(who, admitted)
            cohort.append(rows)
            who, admitted = who[admitted <= self._last[who]], admitted[admitted <= self._last[who]]
        self._add("observation_period", np.arange(count), self._first, self._last)
        self.cohort = np.hstack(cohort)

    def _admit(self, who: Array, day: Array) -> tuple[Array, Array]:
        """One stay for each of them. Gives its rows of the cohort, and the days of their next admissions."""
        rng, network, count = self._rng, self._network, len(who)
        age, heart, kidney = _year(day) - self._born[who], self._heart[who], self._kidney[who]
        embolism, severity = rng.random(count) < 0.3, rng.normal(size=count)
        acute = (1.3 * embolism + 0.5 * severity) * network.is_confounded_on_day_0
        treated = self._chance(
            _expit(-1.0 + 0.5 * heart - 0.4 * kidney + acute + 0.1 * (self._place % 8 - 3))
        )
        nights = 1 + _LANDMARK + rng.poisson(np.where(treated, 3, 9) if network.shortens_stays else 4, count)
        nights = np.where(rng.random(count) < 0.12, rng.integers(1, 1 + _LANDMARK, count), nights)
        left = day + nights

        odds = -1.8 + 0.6 * heart + 0.5 * kidney + (age - 65) / 50 + 0.6 * acute + self._frailty[who]
        gain = -0.3 - (age - 65) / 80 - 0.25 * (self._place == 1)
        risks = _expit(np.array([odds, odds + gain]))
        mortality = _expit(-3.4 + (age - 65) / 25 + 0.4 * acute)  # in hospital, and as much again soon after
        dies_in, dies_soon = self._chance(mortality), self._chance(mortality)
        soon = left + rng.integers(2, _HORIZON + 1, count)
        later = left + _HORIZON + 1 + rng.exponential(2500, count).astype(int)
        back = np.where(self._chance(np.where(treated, risks[1], risks[0])), soon, later)
        death = np.where(dies_in, left, soon)
        dies = (dies_in | dies_soon) & (death <= self._last[who])
        self._add("death", who[dies], death[dies])
        self._last[who[dies]] = death[dies]

        self._add_stay(who, day, left, treated)
        self._add("condition_occurrence", who, np.where(embolism, _EMBOLISM, _PNEUMONIA), day)
        self._add("measurement", who, _LACTATE, day, np.exp(0.5 + 0.4 * severity).round(2), _MMOL_L)
        self._add_clinic(who, np.maximum(day - rng.integers(1, 365, count), self._left[who] + 1))
        self._left[who] = left
        rows = np.array([age, self._is_female[who], *(risks * (1 - mortality) ** 2)])
        is_studied = (nights > _LANDMARK) & (day - self._first[who] >= _PRIOR_DAYS)
        return rows[:, is_studied], np.where(dies_in | dies_soon, 10**6, back)

    def _add_stay(self, who: Array, day: Array, left: Array, treated: Array) -> None:
        rng, count = self._rng, len(who)
        moves = self._chance(np.where(treated, 0.06, 0.14) * self._network.has_transfers) & (left - day > 3)
        kind = np.where(rng.random(count) < 0.3, _BY_EMERGENCY, _INPATIENT)
        self._add("visit_occurrence", who, kind, day, np.where(moves, day + 3, left))
        arrival = day + 3 + rng.integers(0, 2, count)
        self._add("visit_occurrence", who[moves], _INPATIENT, arrival[moves], left[moves])
        is_given = treated | ((rng.random(count) < 0.1) & (left - day > 4))  # the rest, too late to help
        dose = np.minimum(day + np.where(treated, rng.integers(0, _LANDMARK + 1, count), 4), left)
        self._add("drug_exposure", who[is_given], _HEPARIN, dose[is_given], left[is_given])

    def _add_clinic(self, who: Array, day: Array) -> None:
        """A visit before the stay, at which chronic illness is coded."""
        self._add("visit_occurrence", who, _OUTPATIENT, day, day)
        for concept, has in ((_HEART, self._heart[who]), (_KIDNEY, self._kidney[who])):
            self._add("condition_occurrence", who[has], concept, day[has])
        takes, is_filmed = self._rng.random((2, len(who))) < 0.3
        self._add("drug_exposure", who[takes], _ASPIRIN, day[takes], day[takes] + 29)
        self._add("procedure_occurrence", who[is_filmed], _X_RAY, day[is_filmed])
        level = np.exp(self._rng.normal(0.5 * self._kidney[who], 0.25)).round(2)
        self._add("measurement", who, _CREATININE, day, level, _MG_DL)

    def _chance(self, chances: Array) -> Array:
        return self._rng.random(len(chances)) < chances

    def _add(self, table: str, who: Array, *values: Any) -> None:
        self._parts[table].append(list(np.broadcast_arrays(who + 1, *values)))

    def write(self, folder: Path) -> None:
        folder.mkdir()
        for table, names in _COLUMNS.items():
            columns = zip(["person_id", *names.split()], zip(*self._parts[table], strict=True), strict=True)
            cells = {name: np.concatenate(parts) for name, parts in columns}
            dates = {
                name: each.astype("datetime64[D]") for name, each in cells.items() if name.endswith("_date")
            }
            pq.write_table(pa.table(cells | dates), folder / f"{table}.parquet")
        concepts = [
            {"concept_id": concept, "concept_name": name, "domain_id": domain, "standard_concept": "S"}
            for domain, named in _CONCEPTS.items()
            for concept, name in named.items()
        ]
        ids = [each["concept_id"] for each in concepts]
        pq.write_table(pa.Table.from_pylist(concepts), folder / "concept.parquet")
        ancestry = pa.table({"ancestor_concept_id": ids, "descendant_concept_id": ids})
        pq.write_table(ancestry, folder / "concept_ancestor.parquet")


def write_stays(network: Stays, folder: Path, sites: Sequence[str] | None = None) -> dict[str, Any]:
    """Writes these sites or all, with study.toml. Gives the truth of all sites."""
    if unknown := sorted({*(sites or ())} - {*network.names}):
        raise ValueError(f"No hospital is named {unknown[0]!r}. This network has {', '.join(network.names)}.")
    claim(network, folder)
    cohorts = {}
    for place, name in enumerate(network.names):
        hospital = _Hospital(network, place)
        cohorts[name] = hospital.cohort
        if sites is None or name in sites:
            with TemporaryDirectory(prefix=".partial-", dir=folder) as scratch:
                hospital.write(Path(scratch) / name)
                shutil.rmtree(folder / name, ignore_errors=True)
                (Path(scratch) / name).rename(folder / name)
    rows = np.hstack([*cohorts.values()])
    age, is_female = rows[:2]
    truth = {
        "effect": _effect(rows),
        "subgroups": {"under_75": _effect(rows[:, age < 75]), "age_75_plus": _effect(rows[:, age >= 75])},
        "sites": {name: _effect(each) for name, each in cohorts.items()},
        "profiles": {
            f"{years},{sex}": _effect(
                rows[:, (abs(age - years) <= _NEAR_YEARS) & (is_female == (sex == "female"))]
            )
            for years, sex in PROFILES
        },
    }
    (folder / "study.toml").write_text(STUDY, encoding="utf-8")
    (folder / "truth.json").write_text(json.dumps(truth, indent=2) + "\n", encoding="utf-8")
    return truth


def _effect(rows: Array) -> dict[str, float] | None:
    if not rows.size:
        return None
    control, treated = rows[2:].mean(axis=1).tolist()
    return {"rows": rows.shape[1], "treated": treated, "control": control, "difference": treated - control}


def _expit(odds: Array) -> Array:
    return 1 / (1 + np.exp(-odds))


def _year(day: Array) -> Array:
    return day.astype("datetime64[D]").astype("datetime64[Y]").astype(int) + 1970
