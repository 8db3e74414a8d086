"""Adds to a summary what the site may say of the OMOP tables behind it."""

from dataclasses import replace
from itertools import compress

import numpy as np

from fedeffect.disclosure.decisions import are_enough, raised
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.cohort import provenance
from fedeffect.messages.protocol import Limits
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import HISTORY_DOMAINS, CohortTable

_PERCENT_STEP = 10


def common_measurements(table: CohortTable, limits: Limits) -> list[str]:
    """The measurements that the site offers. Their noisy counts choose them, and their names order them."""
    patients = table.measurements()
    counts = np.array(list(patients.values()), np.int64)
    ranks = dict(zip(patients, raised(counts, limits, "measurements").tolist(), strict=True))
    common = _nameable(table, limits)
    chosen = sorted(sorted(common, key=lambda name: -ranks[name])[: provenance.OFFERED_MEASUREMENTS])
    return chosen + provenance.padding(provenance.OFFERED_MEASUREMENTS - len(chosen))


def _nameable(table: CohortTable, limits: Limits) -> list[str]:
    patients = table.measurements()
    return list(compress(patients, are_enough(list(patients.values()), limits, "measured")))


def with_provenance(
    draft: Draft, question: Question, table: CohortTable, limits: Limits, measurements: list[str]
) -> Draft:
    stated = table.provenance
    sets = sorted(question.concepts or ())
    arrays = layout.zeros(provenance.shapes(question, bool(measurements)))
    arrays["omop_versions"][:] = [
        _printable(each, provenance.VERSION_BYTES) for each in (stated.vocabulary, stated.release)
    ]
    names = {column: stated.measurement_names.get(column, "") for column in _nameable(table, limits)}
    for at, column in enumerate(provenance.measurements_of(question)):
        arrays["omop_names"][at] = _printable(names.get(column, ""), provenance.NAME_BYTES)
    arrays["omop_set_hashes"][:] = [stated.set_hashes.get(name, 0) for name in sets]
    arrays["omop_recorded_sets"][:] = are_enough([stated.set_patients[name] for name in sets], limits, "sets")
    arrays["omop_unmapped_percent"][:] = _unmapped_percent(table, limits)
    arrays["omop_measurements"][:] = np.reshape(
        [columns.measured(name) or () for name in measurements], (-1, 2)
    )
    return replace(draft, summary=Message({}, {**draft.summary.arrays, **arrays}))


def _unmapped_percent(table: CohortTable, limits: Limits) -> list[int]:
    """A patient adds at most 1 to either count, and both have noise. The share is rounded to a tenth."""
    counts = np.array([table.provenance.unmapped.get(domain, (0, 0)) for domain in HISTORY_DOMAINS], np.int64)
    shown = are_enough(counts[:, 0], limits, "unmapped")
    unmapped, patients = raised(counts, limits, "unmapped").T
    steps = (100 * unmapped // np.maximum(patients, 1) + _PERCENT_STEP // 2) // _PERCENT_STEP
    return (np.minimum(steps * _PERCENT_STEP, 100) * shown).tolist()


def _printable(text: str, room: int) -> list[int]:
    return [ord(each if " " <= each <= "~" else "?") for each in text[:room].ljust(room)]
