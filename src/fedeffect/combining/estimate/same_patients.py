"""Finds sites that hold the same patients, as when two hospitals each give their site a shared warehouse.

Their sums then differ by the privacy noise alone, which is far less than two samples of patients would. Such
sites stay in, and their variances count each patient once. journal/bugs/one-table-at-two-sites.md has the
error rates, and what cannot be seen.
"""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fedeffect.combining.estimate.correction import with_effects
from fedeffect.combining.sums.types import SiteSums
from fedeffect.disclosure.table_one import term_units
from fedeffect.exact.maths import Floats, floats, log, total
from fedeffect.messages.cohort.encoding import Encoding, Number
from fedeffect.messages.protocol import SMALLEST_CELL
from fedeffect.messages.score.baseline_terms import column_terms, sampled_rows
from fedeffect.messages.score.moments import NOISE, Effect

FALSE_ALARM = 0.01
"""A bound on the chance that any two sound sites of one size are taken for copies."""
_ROW_ERROR = SMALLEST_CELL / 2  # about the most noise in an arm's count of rows, under the default policy
_SAME_SIZE = 8 * _ROW_ERROR
_MOST_COVARIATES = 16  # by judgement: more add time, and no evidence that is needed


def copies(figures: Floats, sampling: Floats, noise: Floats, rows: Floats) -> list[list[int]]:
    """The groups of sites whose `figures` are far likelier to differ by `noise` alone than by `sampling` too.

    Each has a row for each site, and those two are variances. Sizes must match, but that is no
    evidence, since extracts may be capped.
    """
    ordered = np.sort(rows)
    pairs = int((np.searchsorted(ordered, ordered + _SAME_SIZE, "right") - np.arange(len(rows)) - 1).sum())
    needed = log(max(pairs, 1) / FALSE_ALARM)
    noise = np.maximum(noise, 1e-4 * sampling + 1e-100)
    most = total(log(1 + sampling / noise)) / 2
    weights = (1 / noise - 1 / (noise + sampling)) / 4
    is_free = np.ones(len(rows), bool)
    groups = []
    for site in np.flatnonzero(most > needed).tolist():
        if not is_free[site]:
            continue
        alike = np.flatnonzero(is_free & (np.abs(rows - rows[site]) <= _SAME_SIZE))
        evidence = most[site] - total(np.square(figures[alike] - figures[site]) * weights[site])
        if len(group := alike[evidence > needed]) > 1:
            is_free[group] = False
            groups.append(group.tolist())
    return groups


def counting_once(encoding: Encoding, sites: Mapping[str, SiteSums]) -> dict[str, SiteSums]:
    """The sites, of which each copy names the others, and has its covariance with them in its variance."""
    names = sorted(name for name, site in sites.items() if site.baseline)
    found = dict(sites)
    if len(names) < 2:
        return found
    figures, sampling, noise = np.stack([_figures(encoding, sites[name]) for name in names], 1)
    for group in copies(figures, sampling, noise, floats([sites[name].rows for name in names])):
        together = tuple(names[at] for at in group)
        for name in together:
            found[name] = _shared(sites[name], together)
    return found


def _figures(encoding: Encoding, site: SiteSums) -> Floats:
    """The treated rows, and each arm's events and covariates' moments; their variances; their noise's."""
    assert site.baseline is not None
    rows = floats(site.arm_rows)
    found = [(rows[1], rows[0] * rows[1] / site.rows, _ROW_ERROR * _ROW_ERROR)]
    for events, count in zip(site.events or (), rows, strict=False):
        found.append((events, max(events * (1 - events / count), 0.0), site.checks.event_noise))
    units, _ = term_units(encoding)
    for terms in column_terms(encoding)[:_MOST_COVARIATES]:
        at = terms.start
        for arm, count in enumerate(sampled_rows(rows)):
            mean = site.baseline.means[0, arm, at]
            square = site.baseline.means[0, arm, at + 1] if isinstance(terms.column, Number) else mean
            noise = site.baseline.noise[0, arm] * units[at] * units[at]
            variance = max(square - mean * mean, 0.0)
            found.append((mean, variance / count, noise))
            if isinstance(terms.column, Number) and terms.column.continuous:
                # A normal column's variance varies this much. A skewed one's varies more, and tells more.
                noise = site.baseline.noise[0, arm] * units[at + 1] * units[at + 1]
                found.append((variance, 2 * variance * variance / count, noise))
    return floats(found).T


def _shared(site: SiteSums, together: tuple[str, ...]) -> SiteSums:
    def widened(effect: Effect) -> Effect:
        if effect.weight <= 0:
            return effect
        figures = effect.figures.copy()
        sampling = effect.arm_covariance * (effect.weight * effect.weight) - effect.noise
        figures[NOISE] += (len(together) - 1) * sampling.ravel()
        return Effect(figures)

    controls = {name: effect and widened(effect) for name, effect in site.controls.items()}
    return replace(with_effects(site, widened), controls=controls, same_patients=together)
