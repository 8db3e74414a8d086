"""Table 1: each covariate by arm, before and after weighting, over all the contributing sites' patients."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from ...combining.estimate.estimands import least_shown
from ...combining.estimate.types import (
    ArmFigure,
    Characteristic,
    Comparison,
    Range,
    TableOne,
)
from ...combining.sums.types import SiteSums
from ...disclosure.table_one import term_units
from ...exact.maths import Floats, floats, total
from ...messages.cohort.encoding import Number
from ...messages.methods import CLUSTERED_TABLE
from ...messages.request import ScoreRequest
from ...messages.score.baseline_terms import OTHER, ColumnTerms, column_terms, sampled_rows

_Z = 1.96
_UNKNOWN = ArmFigure(None, None, None, None, None)


@dataclass(frozen=True)
class _Pool:
    """The sites that describe a covariate. Arrays are (before and after weighting, arms), unless noted."""

    weights: Floats  # a further first axis has each site's share of the patients
    rows: Floats  # (arms,)
    noise: Floats  # the variance of the noise in a flag's mean
    sampling: Floats  # the variance from describing only a sample, for a term whose variance is 1


def table_one(request: ScoreRequest, sites: Sequence[SiteSums]) -> TableOne | None:
    described = [(site, site.baseline) for site in sites if site.baseline is not None]
    if not described or not request.encoding.columns:
        return None
    rows = floats([site.arm_rows for site, _ in described])
    effective = floats([s.checks.support.effective if s.checks.support else s.arm_rows for s, _ in described])
    means, noise = np.array([b.means for _, b in described]), np.array([b.noise for _, b in described])
    comparable, sampled = np.array([b.comparable for _, b in described]), sampled_rows(rows)
    # After weighting, each arm stands for all of its site's patients.
    stands_for = np.stack([rows, np.repeat(total(rows)[:, None], 2, 1)], 1)
    unread = 1 / sampled - 1 / rows
    if CLUSTERED_TABLE.applies(request.method):
        unread *= floats([[b.clustering] for _, b in described])
    sampling = np.stack([unread, unread * rows / np.clip(effective, 1.0, rows)], 1)

    def pool(present: Floats) -> _Pool:
        weights = stands_for * present[:, None, None]
        sizes = total(weights, 0)
        weights /= np.maximum(sizes, 1.0)
        return _Pool(weights, sizes[0], *(total(weights * weights * each, 0) for each in (noise, sampling)))

    everyone, (units, _) = pool(np.ones(len(rows))), term_units(request.encoding)
    found: list[Characteristic] = []
    for terms, present in zip(column_terms(request.encoding), comparable.T, strict=True):
        pooled = everyone if present.all() else pool(floats(present))
        pooled_means = total(pooled.weights[..., None] * means[..., terms.whole], 0)
        found += _covariate(terms, pooled, pooled_means, units[terms.whole])
    (control, treated), read = map(int, total(rows, 0)), int(total(total(sampled)))
    sentence = _sentence(sum(site.rows for site in sites), control + treated, read, not comparable.all())
    return TableOne(treated, control, read, sentence, tuple(found))


def _sentence(cohort: int, rows: int, read: int, partial: bool) -> str:
    whom = f"the whole cohort at the contributing sites, {rows:,} rows"
    if rows < cohort:
        whom = f"{rows:,} of the cohort's {cohort:,} rows; the rest are at sites too small to release it"
    sample = (
        f" Large sites describe a random sample of each arm, weighted up to its size: {read:,} rows in all."
    )
    lacking = " Some covariates leave out sites that code them differently."
    return f"The table describes {whom}.{sample * (read < rows)}{lacking * partial}"


def _covariate(terms: ColumnTerms, pool: _Pool, means: Floats, units: Floats) -> Iterator[Characteristic]:
    """One covariate's lines. `means` is (before and after weighting, arms, the covariate's terms)."""
    column, noise, levels = terms.column, pool.noise, [*terms.levels]
    if OTHER in levels[1:] and (means[0, :, len(levels) - 1] * pool.rows < _least(noise, pool.rows)).all():
        means = np.delete(means, len(levels) - 1, -1)  # as good as empty
        levels.pop()
    if levels:  # the flags add up to 1, which takes some noise out of each
        means = means - (total(means) - 1)[..., None] / means.shape[-1]
        noise = noise * (1 - 1 / means.shape[-1])
    blank, least = means[..., -1] * column.blanks, _least(noise, pool.rows)
    filled = _Filled(np.maximum(1 - blank, 1e-9), pool.rows, least, noise, pool.sampling)
    if isinstance(column, Number):
        limits = Range(*map(_tidy, terms.limits.tolist())) if column.typical else None
        yield Characteristic(column.name, "mean", None, *filled.number(column, means, units), limits)
    for level in sorted(levels, key=lambda level: (level == OTHER, level)):
        if level != "0" or {*levels} != {"0", "1"}:
            yield Characteristic(
                column.name, "share", level, *filled.flag(means[..., levels.index(level)]), None
            )
    if column.blanks:
        everyone = _Filled(np.ones((2, 2)), pool.rows, least, noise, pool.sampling)
        yield Characteristic(column.name, "blank", None, *everyone.flag(blank), None)


def _least(noise: Floats, rows: Floats) -> Floats:
    return floats([least_shown(variance) for variance in (noise[0] * rows * rows).tolist()])


@dataclass(frozen=True)
class _Filled:
    """The patients who have a value in one covariate. Arrays are as in `_Pool`."""

    share: Floats
    rows: Floats  # in the whole arm
    least: Floats  # (arms,): the smallest count that is shown
    noise: Floats
    sampling: Floats

    def number(self, column: Number, means: Floats, units: Floats) -> tuple[Comparison, Comparison]:
        """A number's means. A standard deviation is left out if the noise alone could have made it."""
        mean, error = means[..., 0] / self.share, np.sqrt(self.noise) / self.share
        variance = means[..., 1] / self.share - mean * mean
        doubt = error * np.sqrt(units[1] * units[1] + np.square(2 * mean * units[0]))
        spread, is_clear = np.maximum(variance, doubt), variance >= 2 * doubt
        noise = error * error * (units[0] * units[0] + mean * mean * column.blanks)
        margins = _Z * np.sqrt(noise + self.sampling * spread / self.share)
        counts = np.minimum(self.share[0], 1.0) * self.rows

        def figure(when: int, arm: int) -> ArmFigure:
            if counts[arm] < self.least[arm]:
                return _UNKNOWN
            return ArmFigure(
                _tidy(column.mean + column.scale * mean[when, arm]),
                _tidy(column.scale * math.sqrt(spread[when, arm])) if is_clear[when, arm] else None,
                None if when else round(counts[arm]),
                _tidy(column.scale * margins[when, arm], 2),
                None,
            )

        return _compared(figure, mean, spread, margins)

    def flag(self, means: Floats) -> tuple[Comparison, Comparison]:
        """A share that stands for few patients, or for all but a few, is given only as a range."""
        shares = np.clip(means / self.share, 0.0, 1.0)
        spread, rows = shares * (1 - shares), self.share[0] * self.rows
        margins = _Z * np.sqrt(self.noise / self.share + self.sampling * spread) / np.sqrt(self.share)

        def figure(when: int, arm: int) -> ArmFigure:
            count, least = float(shares[0, arm] * rows[arm]), float(self.least[arm])
            if rows[arm] < 2 * least:
                return _UNKNOWN
            if min(count, rows[arm] - count) < least:
                edge = _tidy(min(least / rows[arm] + margins[0, arm], 1.0), 2)
                within = Range(0.0, edge) if count < least else Range(_tidy(1 - edge), 1.0)
                return ArmFigure(None, None, None, None, None if when else within)
            value, margin = _tidy(shares[when, arm]), _tidy(margins[when, arm], 2)
            return ArmFigure(value, None, None if when else _whole(count, margin * rows[arm]), margin, None)

        return _compared(figure, shares, spread, margins)


def _compared(
    figure: Callable[[int, int], ArmFigure], means: Floats, variances: Floats, margins: Floats
) -> tuple[Comparison, Comparison]:
    """The arms compared, before and after weighting.

    Both differences are in units of the unweighted deviation, so that weighting moves only the numerator.
    """
    deviation = math.sqrt(max(float(total(variances[0])) / 2, 0.0))

    def compare(when: int) -> Comparison:
        control, treated = figure(when, 0), figure(when, 1)
        if control.value is None or treated.value is None or deviation < 1e-4:
            return Comparison(treated, control, None, None)
        gap = round(float(means[when, 1] - means[when, 0]) / deviation, 4) + 0.0
        margin = math.sqrt(total(margins[when] * margins[when])) / deviation
        return Comparison(treated, control, gap, _tidy(margin, 2))

    return compare(0), compare(1)


def _whole(count: float, margin: float) -> int:
    """A count, rounded to drop the digits that mean nothing beside its margin."""
    return int(round(count, min(2 - len(str(int(margin))), 0)))


def _tidy(value: float | Floats, digits: int = 7) -> float:
    """A value rounded to so many significant digits, which keeps an estimate's JSON short."""
    return float(f"{float(value):.{digits}g}") + 0.0
