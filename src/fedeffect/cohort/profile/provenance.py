"""Adds to a summary what the site may say of the OMOP tables behind it."""

import math
from dataclasses import replace
from itertools import compress
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.profile.describing import describe
from fedeffect.cohort.profile.sample import PatientSample
from fedeffect.cohort.vetting.unrecorded_outcomes import (
    are_common,
    relevant_doubts,
    unrecorded_outcomes,
    weighty_doubts,
)
from fedeffect.disclosure.account import ACCOUNT_COST, accounted_sets, for_database
from fedeffect.disclosure.decisions import are_enough, is_enough, raised
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.noise import Noise
from fedeffect.exact.maths import Floats, coarse
from fedeffect.exact.message import Message, canonical_json
from fedeffect.messages import layout
from fedeffect.messages.cohort import provenance
from fedeffect.messages.cohort.description import Kind
from fedeffect.messages.gaps import halvings
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import Header, header_of
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.design import outcomes_of
from fedeffect.study.omop.domains import DOMAINS
from fedeffect.study.omop.events import CohortTable, Provenance
from fedeffect.study.omop.reasons import REASONS
from fedeffect.study.roles import every_test

_PERCENT_STEP = 10
_SCALE_BITS = 3
_SAMPLED, _LEAST_SAMPLE = 0.5, 40
"""The share of patients behind a lone lookback's scale, and their least number; both are judgements."""
_LOTS = 1 << 16
_BETWEEN_STEPS = (provenance.STEPS[:-1] + provenance.STEPS[1:]) / 2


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
    draft: Draft, request: Message, table: CohortTable, limits: Limits, measurements: list[str]
) -> Draft:
    header = header_of(request)
    question = header.question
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
    arrays["omop_recorded_sets"][:] = _recorded_sets(question, stated, limits)
    arrays["omop_unmapped_percent"][:] = _unmapped_percent(table, limits)
    arrays["omop_measurements"][:] = np.reshape(
        [columns.measured(name) or () for name in measurements], (-1, 2)
    )
    for home in stated.homes:
        about = "home", home.domain, stated.set_hashes[home.concept_set]
        if home.concept_set not in unused_sets(question):
            is_home = is_enough(home.patients, limits, *about, least=home.tolerated)
            arrays["omop_homes"][sets.index(home.concept_set)] |= is_home << DOMAINS.index(home.domain)
    _state_outcomes(arrays, header, stated, limits)
    _state_account(arrays, header, stated, limits)
    if header.step == "profile":
        _state_scales(arrays, question, table, limits)
    _state_sight(arrays, SparseModel.of(request), stated, limits)
    return replace(draft, summary=Message({}, {**draft.summary.arrays, **arrays}))


def _recorded_sets(question: Question, stated: Provenance, limits: Limits) -> list[bool]:
    """Nothing is said of a set that the study does not read. An outcome is judged by the whole database."""
    sets = sorted(question.concepts or ())
    recorded = {
        name: is_enough(stated.set_patients[name], limits, "sets", stated.set_hashes.get(name))
        for name in sets
        if name not in stated.outcomes
    }
    recorded |= dict.fromkeys(unused_sets(question), False)
    recorded |= are_common(stated, limits)
    return [recorded[name] for name in sets]


def _state_outcomes(
    arrays: dict[str, NDArray[Any]], header: Header, stated: Provenance, limits: Limits
) -> None:
    """A share is a noisy count, to within a factor of two. A rare outcome has none, and no domain."""
    common = are_common(stated, limits)
    unrecorded = unrecorded_outcomes(header, stated, limits)
    for at, name in enumerate(outcomes_of(header.question)):
        patients, domain = stated.outcomes[name]
        share = 0.0
        if common[name] and domain:
            (noisy,) = raised(
                np.array([patients]), for_database(limits, stated, name), "outcome", stated.set_hashes[name]
            )
            share = noisy / max(stated.people_for(name), 1)
            arrays["omop_outcome_domains"][at] = DOMAINS.index(domain)
        arrays["omop_outcome_shares"][at] = halvings(share)
        arrays["omop_unrecorded"][at] = name in unrecorded


def _state_account(
    arrays: dict[str, NDArray[Any]], header: Header, stated: Provenance, limits: Limits
) -> None:
    """A patient may be in every set of a group, so the noise grows with their number."""
    question = header.question
    rows = {name: at for at, name in enumerate([*sorted(question.concepts or ()), None])}
    reasons = {reason: at for at, reason in enumerate(REASONS)}
    exact = np.zeros(arrays["omop_account"].shape, np.int64)
    for name, people in stated.set_people.items():
        exact[rows[name], 0] = people
    for doubt in relevant_doubts(question, stated.doubts):
        cell = rows[doubt.concept_set], 1 + reasons[doubt.reason]
        exact[cell] = max(exact[cell], doubt.patients or 0)
    for each, size in accounted_sets(question):
        counts, about = exact[rows[each]], ("account", stated.set_hashes.get(each or ""))
        members = _shown(counts[:1], for_database(limits, stated, each), size, *about, "people")
        doubts = _shown(counts[1:], limits, size, *about)
        arrays["omop_account"][rows[each]] = np.searchsorted(_BETWEEN_STEPS, [*members, *doubts])
    for doubt in weighty_doubts(header, stated, limits):
        arrays["omop_weighty"][rows[doubt.concept_set]] |= 1 << reasons[doubt.reason]
    for name, names in stated.local_names.items():
        arrays["omop_local_names"][rows[name]] = provenance.mark_of_names(names)


def _shown(counts: NDArray[np.int64], limits: Limits, size: int, *about: object) -> NDArray[np.int64]:
    """With their noise, or 0 if they are small."""
    noise, share = Noise(limits, canonical_json([*about, size]), counts.tobytes()), ACCOUNT_COST / size
    noisy = noise.on_counts(counts, share)
    is_shown = are_enough(counts, limits, *about) & (noisy >= limits.min_cell + 2 * noise.deviation(share))
    return np.where(is_shown, noisy, 0)


def _state_scales(
    arrays: dict[str, NDArray[Any]], question: Question, table: CohortTable, limits: Limits
) -> None:
    """Of those who have a day 0, for the lookbacks that a condition tests.

    Each has a secret sample of its own, which is thinner the more there are. So all of them together tell
    about 0.01 of mu squared of a patient, and no two can be compared to find her.
    """
    latest = provenance.latest_values(question)
    tested = sorted({test.column for _, test in every_test(question)}.intersection(latest, table.kinds))
    sample = PatientSample.of_table(table)
    for column in tested:
        values = cast(Floats, sample.read(column))
        noise = Noise(limits, b"scales", column.encode(), values.tobytes())
        is_drawn = noise.dice(_LOTS, len(values)) < _SAMPLED * _LOTS / math.sqrt(len(tested))
        drawn = values[(is_drawn | noise.is_off) & ~np.isnan(values)]
        own, _ = describe(drawn, Limits(min_cell=limits.min_cell))
        if own.kind == Kind.NUMBER and len(drawn) >= _LEAST_SAMPLE:
            arrays["omop_scales"][latest.index(column)] = coarse([own.centre, own.spread], _SCALE_BITS)


def _state_sight(
    arrays: dict[str, NDArray[Any]], model: SparseModel | None, stated: Provenance, limits: Limits
) -> None:
    """Whether a bar matters is told by the request's cells, so no barred record has a say in it."""
    counts = (stated.unmapped.get(domain, (0, 0)) for domain in DOMAINS)
    mapped = [patients - unmapped for unmapped, patients in counts]
    arrays["omop_used_domains"][:] = are_enough(mapped, limits, "domains") & np.isin(DOMAINS, stated.domains)
    arrays["omop_domains"][:] = [domain in stated.domains for domain in DOMAINS]
    arrays["omop_has_deaths"][:] = stated.has_deaths
    arrays["omop_has_outage"][:] = stated.has_outage
    if model:
        barred = [each >> (64 - model.histories.bits) for each in stated.barred_hashes]
        marks = np.flatnonzero(np.isin(model.histories.listed, barred)) % provenance.BARRED_MARKS
        arrays["omop_barred"][:] = np.packbits(np.isin(np.arange(provenance.BARRED_MARKS), marks))


def _unmapped_percent(table: CohortTable, limits: Limits) -> list[int]:
    """A patient adds at most 1 to either count, and both have noise. The share is rounded to a tenth."""
    counts = np.array([table.provenance.unmapped.get(domain, (0, 0)) for domain in DOMAINS], np.int64)
    shown = are_enough(counts[:, 0], limits, "unmapped")
    unmapped, patients = raised(counts, limits, "unmapped").T
    steps = (100 * unmapped // np.maximum(patients, 1) + _PERCENT_STEP // 2) // _PERCENT_STEP
    return (np.minimum(steps * _PERCENT_STEP, 100) * shown).tolist()


def _printable(text: str, room: int) -> list[int]:
    return [ord(each if " " <= each <= "~" else "?") for each in text[:room].ljust(room)]
