"""A screen as large as the LEGEND diabetes study: 22 arms, and so 231 pairs, by 130 outcomes.

Each diabetes drug is sold as three or four brands, which are its forms in the vocabulary. A user keeps to
one, chosen unevenly and by chance alone. So two brands of one drug have no effect, and no confounding.
"""

from collections.abc import Mapping
from functools import partial, reduce
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from pyarrow import csv, parquet

from fedeffect.synth import omop
from fedeffect.synth.model import Array
from fedeffect.synth.omop.laws import LOG_EFFECTS, clock
from fedeffect.synth.omop.patients import chunks
from fedeffect.synth.omop.truth import STEPS, Sums, _expected_course
from fedeffect.synth.omop.vocabulary import DIABETES_DRUGS, ENDPOINTS, FORMS, TREATMENT_IDS

SHARES = [(0.48, 0.24, 0.16, 0.12)] * 4 + [(0.55, 0.27, 0.18)] * 2
ARMS = {
    f"{drug}_{brand + 1}": (at, brand)
    for at, drug in enumerate(DIABETES_DRUGS)
    for brand in range(len(SHARES[at]))
}
"""Each one's drug and brand."""
QUESTION = omop.Question(secondary_outcomes=ENDPOINTS[1:130])


class Pair(NamedTuple):
    """It stands for a question."""

    target: str
    comparator: str

    outcome, estimand = QUESTION.outcome, QUESTION.estimand


def commonest(arms: int) -> list[str]:
    return sorted(ARMS, key=lambda name: ARMS[name][::-1])[:arms]


def document(arms: int) -> dict[str, Any]:
    chosen, written = commonest(arms), QUESTION.document()
    concepts = {name: written["concepts"][name] for name in QUESTION.outcomes}
    concepts |= {name: [int(TREATMENT_IDS[ARMS[name][0]]) + 1 + ARMS[name][1]] for name in chosen}
    return written | {"title": "LEGEND", "new_users": {"arms": chosen}, "concepts": concepts}


def brand_of(drug: int, people: Array) -> Array:
    return np.searchsorted(np.cumsum(SHARES[drug]), people * 0.6180339887498949 % 1).clip(
        max=len(SHARES[drug]) - 1
    )


def rebrand(file: Path) -> None:
    """Rewrites a part of the table of drugs, so that every record of a diabetes drug names its brand."""
    table = csv.read_csv(file) if file.suffix == ".csv" else parquet.read_table(file)
    names = [name.lower() for name in table.column_names]
    people, concepts = (
        table[names.index(name)].to_numpy().copy() for name in ("person_id", "drug_concept_id")
    )
    for drug, family in enumerate(TREATMENT_IDS[: len(DIABETES_DRUGS)]):
        its = (family <= concepts) & (concepts <= family + FORMS)
        concepts[its] = family + 1 + brand_of(drug, people[its])
    place = names.index("drug_concept_id")
    table = table.set_column(place, table.column_names[place], pa.array(concepts))
    (csv.write_csv if file.suffix == ".csv" else partial(parquet.write_table, compression="zstd"))(
        table, file
    )


def sums(world: omop.Network, part: tuple[omop.Hospital, range]) -> Sums:
    """Each brand's users under every drug. The groups are the brands, and the curves' arms are the drugs."""
    found = []
    for patients in chunks(world, *part):
        is_new = ~(patients.newcomer | patients.earlier_user)
        uses = [
            (patients.treatment == drug) & (brand_of(drug, patients.person_id) == brand)
            for drug, brand in ARMS.values()
        ]
        rows = np.any(uses, axis=0) & is_new
        weights, laws, outcomes = (
            1.0 * np.array(uses)[:, None, rows],
            patients.chances,
            slice(len(QUESTION.outcomes)),
        )
        at_risk, untreated = 1.0 - patients.prior[rows, outcomes], laws.untreated[rows, outcomes]
        curves = []
        for drug in range(len(DIABETES_DRUGS)):
            treated = untreated * np.exp(laws.response[rows, None] * LOG_EFFECTS[drug, outcomes])
            hazards = treated, untreated, laws.stopping[rows, drug, None], laws.death[rows, None]
            step = clock(QUESTION.horizon) / STEPS
            curves.append(_expected_course(weights, at_risk, *(step * hazard for hazard in hazards)))
        found.append(Sums(weights @ at_risk, np.array(curves)))
    return reduce(Sums.__add__, found)


def truth(by_site: Mapping[str, Sums], target: str, comparator: str) -> omop.Truth:
    brands = [list(ARMS).index(name) for name in (target, comparator)]
    drugs = [ARMS[name][0] for name in (target, comparator)]

    def of_pair(each: Sums) -> Sums:
        return Sums(
            each.weight[brands].sum(0, keepdims=True),
            each.curves[drugs][:, :, :, brands].sum(3, keepdims=True),
        )

    return omop.Truth(QUESTION, {site: of_pair(each) for site, each in by_site.items()})
