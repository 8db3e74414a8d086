"""Reads the cohort's records in the covariates' windows, in one pass over each table.

It writes their histories, and leaves the table `measured (row, concept, day, value, unit)`, which has those
measurements that have a number.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from fedeffect.data.omop import cdm
from fedeffect.data.omop.ancestors import Histories
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import types
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.tables import Tables
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS, Domain

_MEASURED = pa.schema(
    {"row": pa.int64()}
    | {name: types(cdm.EVENTS["measurement"])[name] for name in ("concept", "day", "value", "unit")}
)


def read_covariates(
    engine: Engine, tables: Tables, design: Design, access: Access, rows: int, folder: Path
) -> dict[Domain, tuple[int, int]]:
    """A window keeps to the observation period of day 0.

    It gives, for each domain, the patients who have any record in a window, after their shares of concept 0.
    """
    people, row, day0, observed_from = engine.arrays(
        "SELECT person, row, day0, observed_from FROM cohort ORDER BY person, row"
    ).values()
    [barred], [arms] = (engine.arrays(f"SELECT concept FROM {name}").values() for name in ("barred", "arms"))
    histories, unmapped = Histories(engine, tables.store, rows), {}

    def read(domain: Domain, spans: dict[int, tuple[int, int]]) -> Iterator[Any]:
        table, first, last = cdm.EVENTS[domain], min(map(min, spans.values())), max(map(max, spans.values()))
        after = np.arange(first, last + 1)
        bits = np.sum([((after >= low) & (after <= high)) << at for at, (low, high) in spans.items()], 0)
        concepts, [places] = tables.meanings(table).concept, tables.store.arrays(f"{table.name}.places")
        wanted, is_unmapped = ~np.isin(concepts, barred), concepts == 0
        is_covariate = ~is_unmapped & ~np.isin(concepts, arms)
        records, lacking = np.zeros((2, len(people)), np.int64)
        days = day0 + np.maximum(observed_from, first), day0 + last
        for picks in tables.picks(table, people, wanted, days):
            owners = picks.places.take(picks.owners)
            windows = bits.take(picks.days - (day0 + first).take(owners))
            is_near = windows > 0
            records[picks.places] += np.bincount(picks.owners[is_near], minlength=len(picks.places))
            lacks = picks.owners[is_near & is_unmapped.take(picks.meanings)]
            lacking[picks.places] += np.bincount(lacks, minlength=len(picks.places))
            kept = np.flatnonzero(is_near & is_covariate.take(picks.meanings))
            picks, own = picks.only(kept), row.take(owners.take(kept))
            histories.add(own, places.take(picks.meanings), windows.take(kept))
            if domain == "measurement":
                numbers = (picks.values(name, _MEASURED.field(name).type) for name in ("value", "unit"))
                found = pa.table([own, concepts[picks.meanings], picks.days, *numbers], schema=_MEASURED)
                yield found.filter(found["value"].is_valid())
        if patients := np.count_nonzero(records):
            unmapped[domain] = int((100 * lacking // np.maximum(records, 1)).sum()) // 100, int(patients)

    def measured() -> Iterator[Any]:
        for domain in (
            each for each in DOMAINS if each in access.domains and tables.has_rows(cdm.EVENTS[each])
        ):
            if spans := {at: days for at, (days, domains) in enumerate(design.windows) if domain in domains}:
                yield from read(domain, spans)

    engine.run(f"ALTER TABLE {tables.copied(_MEASURED, measured())} RENAME TO measured")
    histories.write(arms, folder)
    return unmapped
