"""Reads the cohort's records in the covariates' windows, in one pass over each table.

It writes their histories, and leaves the table `measured (row, concept, day, value, unit)`, which has those
measurements that have a number.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.ancestors import Histories
from fedeffect.data.omop.arrays import Places, Whole, run_starts
from fedeffect.data.omop.choices import first_day_outcomes
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import types
from fedeffect.data.omop.history import WINDOW_BITS, Entries
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.tables import Flags, Picks, Tables
from fedeffect.exact import native
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS, Domain

_UNMAPPED = -2  # in place of a concept's place
_MEASURED = pa.schema(
    {"row": pa.int64()}
    | {name: types(cdm.EVENTS["measurement"])[name] for name in ("concept", "day", "value", "unit")}
)


def read_covariates(
    engine: Engine, tables: Tables, design: Design, access: Access, rows: int, folder: Path
) -> dict[Domain, tuple[int, int]]:
    """A window keeps to the observation period of day 0, and for a choice to the days before it.

    It gives, for each domain, the patients who have any record in a window, after their shares of concept 0.
    One who has several rows counts by the first.
    """
    people, row, day0, observed_from, known_on = engine.arrays(
        """SELECT person, row, day0, observed_from, 0 AS day FROM cohort
        UNION ALL SELECT person, choice, day0, observed_from, day FROM cohort JOIN choices USING (row)
        ORDER BY person, row"""
    ).values()
    [arms] = engine.arrays("FROM arms").values()
    treatment = in_sets(design, design.arms[1:] if design.entry else ())
    [given] = engine.arrays(f"SELECT concept FROM members WHERE {treatment}").values()
    histories, unmapped = Histories(engine, tables.store, rows), {}
    struck, outcomes = first_day_outcomes(engine, design)
    is_struck = np.isin(row, struck)

    def read(domain: Domain, spans: dict[int, tuple[int, int]]) -> Iterator[Any]:
        table, first, last = cdm.EVENTS[domain], min(map(min, spans.values())), max(map(max, spans.values()))
        after = np.arange(first, last + 1)
        bits = np.sum([((after >= low) & (after <= high)) << at for at, (low, high) in spans.items()], 0)
        concepts, [places] = tables.meanings(table).concept, tables.store.arrays(f"{table.name}.places")
        places = np.select([concepts == 0, np.isin(concepts, arms)], [_UNMAPPED, -1], places).astype(np.int32)
        counts = np.zeros((2, len(people)), np.int64)
        known = np.maximum(known_on - 1, design.last_baseline_day(domain)).clip(max=last)
        days = day0 + np.maximum(observed_from, first), day0 + known

        is_given = np.isin(concepts, given)

        def count(picks: Picks) -> tuple[Whole, Whole, Entries, Any]:
            if last >= 0 and is_given.any():  # from day 0, such a record decides the arm
                is_later = picks.days >= day0[picks.places][picks.owners]
                picks = picks.only(~(is_later & is_given[picks.meanings]))
            if len(struck):  # such a record is no covariate, and only those who started have a choice with it
                owners = picks.places[picks.owners]
                is_outcome = is_struck[owners] & (picks.days == day0[owners])
                picks = picks.only(~(is_outcome & np.isin(concepts, outcomes)[picks.meanings]))
            origins = day0[picks.places] + first
            own, kept, entries = _in_windows(picks, places, bits.astype(np.uint8), origins, histories.is_held)
            found = _MEASURED.empty_table()
            if domain == "measurement":
                picks = picks.only(kept)
                numbers = (picks.values(name, _MEASURED.field(name).type) for name in ("value", "unit"))
                columns = row[picks.places][picks.owners], concepts[picks.meanings], picks.days, *numbers
                found = pa.table([*columns], schema=_MEASURED)
                found = found.filter(found["value"].is_valid())
            return picks.places, own, entries, found

        for at, own, entries, found in tables.each(count, table, people, days=days):
            counts[:, at] += own[:2]
            histories.add(row[at], own[2], entries)
            yield found
        records, lacking = counts[:, run_starts(people)]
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


def _in_windows(
    picks: Picks, places: Places, bits: NDArray[np.uint8], origins: Whole, is_held: Flags
) -> tuple[Whole, Places, Entries]:
    """Each owner's records in any window, unmapped ones and covariates. Then the last, and their entries.

    `bits` has the windows of each day from an owner's origin. A meaning that is no covariate has no place.
    The places that are kept are marked in `is_held`.
    """
    if native.kernels:
        counts = np.zeros((3, len(origins)), np.int64)
        kept, entries = np.empty(len(picks.rows), np.int32), np.empty(len(picks.rows), np.uint32)
        given = native.dense(picks.owners, picks.meanings, picks.days, places, bits, origins)
        count = native.kernels.count_in_windows(*given, counts, kept, entries, is_held)
        return counts, kept[:count], entries[:count]
    windows, own = bits[picks.days - origins[picks.owners]], places[picks.meanings]
    kinds = (windows > 0) & np.array([own == own, own == _UNMAPPED, own >= 0])
    counts = np.array([np.bincount(picks.owners[each], minlength=len(origins)) for each in kinds])
    kept = np.flatnonzero(kinds[2]).astype(np.int32)
    is_held[own[kept]] = True
    return counts, kept, own[kept].astype(np.uint32) << WINDOW_BITS | windows[kept]
