"""An OMOP hospital whose patients switch drugs, add a second, or start two at once, as `synth`'s do not.

Drugs and outcomes are rarer as their numbers rise. One pill has the first three drugs, so their concept sets
overlap. Nothing causes anything.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

_DRUG, _OUTCOME = 1000, 2000
_PILL = 999
_VITAMIN, _COLD = 1, 2  # recorded at any time, so that no month looks like an outage


def write(
    folder: Path, people: int, seed: int, drugs: int = 6, outcomes: int = 1, risk: float = 0.005
) -> Path:
    """`risk` is that of outcome 0 in a year. Twice as many have had each outcome before."""
    random, everyone = np.random.default_rng(seed), np.arange(1, people + 1)
    day_0 = random.integers(15_000, 19_000, people)
    shares = np.geomspace(1, 1 / 30, drugs)

    def some(share: float) -> Any:
        return everyone[random.random(people) < share]

    def records(names: str, parts: Sequence[tuple[Any, Any, int, int]]) -> dict[str, Any]:
        """Each part has people, their concepts, and a range of days."""
        found = [
            (
                who,
                np.broadcast_to(what, who.shape),
                day_0[who - 1] + random.integers(first, last + 1, len(who)),
            )
            for who, what, first, last in parts
        ]
        return dict(
            zip(("person_id", *names.split()), map(np.concatenate, zip(*found, strict=True)), strict=True)
        )

    starts = (everyone, 0, 0), (some(0.03), 0, 0), (some(0.1), 1, 90), (some(0.1), 91, 600)
    risks = enumerate(risk * np.geomspace(1, 1 / 20, outcomes))
    concepts = [_VITAMIN, _PILL, *range(_DRUG, _DRUG + drugs), _COLD, *range(_OUTCOME, _OUTCOME + outcomes)]
    drawn = [
        (who, _DRUG + random.choice(drugs, len(who), p=shares / shares.sum()), *days) for who, *days in starts
    ]
    deaths, often = some(0.02), np.tile(everyone, 6)
    tables: dict[str, dict[str, Any]] = {
        "person": {
            "person_id": everyone,
            "gender_concept_id": random.choice([8507, 8532], people),
            "year_of_birth": 1970 + day_0 // 365 - random.normal(62, 12, people).clip(18, 99).astype(int),
        },
        "observation_period": {
            "person_id": everyone,
            "observation_period_start_date": day_0 - random.integers(300, 1200, people),
            "observation_period_end_date": day_0 + random.integers(700, 1200, people),
        },
        "death": {
            "person_id": deaths,
            "death_date": day_0[deaths - 1] + random.integers(1, 700, len(deaths)),
        },
        "drug_exposure": records(
            "drug_concept_id drug_exposure_start_date",
            [*drawn, (some(0.01), _PILL, 0, 300), (often, _VITAMIN, -1200, 1200)],
        ),
        "condition_occurrence": records(
            "condition_concept_id condition_start_date",
            [(often, _COLD, -1200, 1200)]
            + [
                (some(times * each), _OUTCOME + at, *days)
                for at, each in risks
                for times, *days in ((1, 1, 365), (2, -700, -1))
            ],
        ),
        "concept": {
            "concept_id": concepts,
            "concept_name": [f"Concept {each}" for each in concepts],
            "domain_id": ["Drug"] * (drugs + 2) + ["Condition"] * (outcomes + 1),
            "standard_concept": ["S"] * len(concepts),
        },
        "concept_ancestor": {
            "ancestor_concept_id": [*concepts, *range(_DRUG, _DRUG + 3)],
            "descendant_concept_id": [*concepts, *[_PILL] * 3],
        },
        "vocabulary": {"vocabulary_id": ["None"], "vocabulary_version": ["v5.0 30-AUG-24"]},
    }
    tables["drug_exposure"]["drug_exposure_end_date"] = (
        tables["drug_exposure"]["drug_exposure_start_date"] + 90
    )
    folder.mkdir(parents=True)
    for name, columns in tables.items():
        arrays = {
            column: pa.array(each, pa.int32()).cast(pa.date32()) if column.endswith("_date") else each
            for column, each in columns.items()
        }
        pq.write_table(pa.table(arrays), folder / f"{name}.parquet")
    return folder


def study(pair: Sequence[int], outcomes: int = 1, horizon: int = 365) -> dict[str, Any]:
    target, comparator = (f"drug_{each}" for each in pair)
    concepts = {f"outcome_{at}": [_OUTCOME + at] for at in range(outcomes)}
    return {
        "outcome": "outcome_0",
        "secondary_outcomes": [*concepts][1:],
        "concepts": concepts | {f"drug_{each}": [_DRUG + each] for each in pair},
        "new_users": {"target": target, "comparator": comparator},
        "follow_up": {"horizon": horizon},
    }
