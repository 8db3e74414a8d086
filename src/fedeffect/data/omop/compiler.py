"""Turns a design and a site's OMOP tables into the files of a `StoredCohort`."""

from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import accounts, cdm, opening, particulars, records, vocabulary
from fedeffect.data.omop.atlas_cohorts import find_atlas_cohorts
from fedeffect.data.omop.choices import find_choices
from fedeffect.data.omop.covariates import read_covariates
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.extract import mark_of_extract
from fedeffect.data.omop.manifest import FORMAT, RULES, Access, Allowance, CohortManifest
from fedeffect.data.omop.matches import find_matches, find_other_matches
from fedeffect.data.omop.patients import EXPOSED, find_patients
from fedeffect.data.omop.people import count_people, count_short_periods
from fedeffect.data.omop.store import Store
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.timeline import look_over
from fedeffect.data.omop.transfers import follow_matches
from fedeffect.data.sources.source import Source
from fedeffect.exact.sparse import concept_hashes
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import Provenance
from fedeffect.support import checked

_LONGEST_NAME = 64  # which leaves a summary room for the unit


def compile_cohort(
    source: Source,
    design: Design,
    access: Access,
    allowance: Allowance,
    folder: Path,
    store: Store | None = None,
) -> None:
    """Fills a folder from the source's `store`, or loads one. The same rows always give the same files.

    Raises `Unusable` without the sets of the arms, main outcome or censoring; `TableError` for faulty tables.
    """
    with opening.opened(store or source, allowance, folder / "spill") as (engine, tables):
        tables.store.check(access)
        resolved = vocabulary.resolve(engine, tables, design, access)
        find_matches(engine, tables, design, resolved)
        keys, dense, has_outage, (gaps, unseen), kinds = find_patients(
            engine, tables, design, resolved, access
        )
        find_other_matches(engine, tables, design, resolved, EXPOSED)
        judged = find_atlas_cohorts(engine, tables, design, resolved)
        follow_matches(engine, design, resolved, kinds)
        counts = [
            *judged.counts,
            *look_over(engine, tables, design, resolved),
            *accounts.count_in_database(design, resolved),
            *accounts.count_doubts(engine, design, resolved),
            *particulars.count_blanks(engine, tables, design, resolved),
            *particulars.count_unplaced(engine, tables, design),
            *count_people(engine, design, resolved, gaps),
            *count_short_periods(engine, tables, design, resolved),
        ]
        struck = accounts.set_patients(engine, design)
        doubts = tuple(accounts.weigh(engine, tables, design, resolved, counts, struck, source.accept))
        for used in ("starts", "persons", "deaths", "periods", "observed", "doubts", "firsts"):
            engine.run(f"DROP TABLE {used}")
        levels = particulars.find_labels(engine, tables, design, dense)
        choices = find_choices(engine, design, keys, dense)
        checked.write(folder / "keys", [keys])
        checked.write(folder / "dense", dense.values())
        unmapped = read_covariates(engine, tables, design, access, len(keys) + choices, folder)
        sparse = _write_sparse(engine, design, folder / "sparse")
        vocabulary_version, release = vocabulary.versions(engine, tables)
        recorded = records.set_people(engine, tables, design, resolved)
        provenance = Provenance(
            vocabulary=vocabulary_version,
            release=release,
            set_hashes=resolved.hashes,
            set_patients={name: struck[name] for name in design.named},
            measurement_names=_measurement_names(engine, tables, sparse),
            unmapped=unmapped,
            people=tables.store.arrays("people").size,
            outcomes={name: recorded[name] for name in design.outcomes},
            domains=tuple(
                each for each in access.domains if tables.has_rows(cdm.EVENTS[each]) and each not in unseen
            ),
            has_deaths=tables.has_rows(cdm.DEATH),
            has_outage=has_outage,
            barred_hashes=tuple(concept_hashes(np.array(access.barred, np.int64)).tolist()),
            homes=tuple(accounts.find_homes(design, resolved, struck)),
            set_people={name: recorded[name][0] for name in design.named},
            doubts=doubts,
            accepts_scales="other scales" in source.accept,
            judged=judged.people,
            local_names=resolved.local_names,
            by_design=tuple(sorted({*judged.people, *design.nexts}.intersection(resolved.hashes))),
            extract=mark_of_extract(engine, tables),
        )
    checked.write(folder / "members", resolved.members.values())
    edges = accumulate(map(len, resolved.members.values()), initial=0)
    manifest = CohortManifest(
        format=FORMAT,
        design=design,
        access=access,
        rows=len(keys),
        dense=tuple(dense),
        levels=levels or msgspec.UNSET,
        sparse=sparse,
        members=dict(zip(resolved.members, pairwise(edges), strict=True)),
        problems=resolved.problems,
        provenance=provenance,
        extract_date=source.extract_date or tables.store.index.written,
        rules=RULES,
    )
    checked.write(folder / "manifest", [msgspec.json.encode(manifest)])


def _measurement_names(engine: Engine, tables: Tables, stored: Iterable[str]) -> dict[str, str]:
    measured = {column: ids for column in stored if (ids := columns.measured(column))}
    names = vocabulary.names_of(engine, tables, [each for ids in measured.values() for each in ids])
    found = {}
    for column, (concept, unit) in measured.items():
        if names.get(concept):
            in_unit = f" ({names.get(unit) or f'unit {unit}'})" if unit else ""
            found[column] = names[concept][:_LONGEST_NAME] + in_unit
    return found


def _write_sparse(engine: Engine, design: Design, path: Path) -> dict[str, tuple[int, int]]:
    spans: dict[str, tuple[int, int]] = {}

    def pieces() -> Iterator[NDArray[Any]]:
        written = 0
        for column, entries in records.sparse_columns(engine, design):
            start, _ = spans.get(column, (written, written))
            written += len(entries)
            spans[column] = start, written
            yield entries

    checked.write(path, pieces())
    return spans
