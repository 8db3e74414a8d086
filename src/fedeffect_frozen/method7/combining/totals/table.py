"""Table 1, balance and attrition, from the network's totals."""

import math
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass
from functools import reduce

import numpy as np
from msgspec import structs

from ...combining.estimate.types import (
    ArmFigure,
    Balance,
    Characteristic,
    Comparison,
    Overlap,
    Range,
    TableOne,
)
from ...combining.totals.counts import least_shown, shown
from ...combining.totals.reading import Reading
from ...exact.maths import Z_95, Floats, total
from ...messages.cohort.encoding import Number
from ...messages.score import sealed
from ...messages.score.sealed import BINS
from ...messages.score.table_terms import OTHER, SQUARE_UNIT, TableColumn, table_columns

_UNKNOWN = ArmFigure(None, None, None, None, None)


@dataclass(frozen=True)
class _Sum:
    """A term's sum and the variance of its noise, (before and after weighting, arms)."""

    values: Floats
    noise: Floats
    min_cell: int

    def less(self, other: "_Sum") -> "_Sum":
        return _Sum(self.values - other.values, self.noise + other.noise, self.min_cell)


def table_one(reading: Reading, odd: Container[str] = ()) -> TableOne | None:
    """The `odd` covariates count as blank at the sites that have them in other units or codes."""
    part = reading.totals.part("table")
    if part is None:
        return None
    lines = characteristics(
        reading, np.add.accumulate(part.values), np.add.accumulate(part.variances), part.min_cell, odd
    )
    control, treated = (round(each) for each in reading.rows.tolist())
    whom = "the cohort that trimming left" if reading.totals.plan.trim else "the whole cohort"
    sentence = f"The table describes {whom} at the contributing sites, {control + treated:,} rows."
    table = TableOne(treated, control, control + treated, sentence, tuple(lines))
    if not reading.totals.plan.has_unmatched:
        return table
    control, treated = (round(each) for each in reading.eligible.tolist())
    sentence = (
        f"Before weighting, the table describes {whom} at the contributing sites, {control + treated:,} "
        f"rows. After, it describes the {table.sampled_rows:,} that were matched."
    )
    return structs.replace(table, sentence=sentence, before_matching=(treated, control))


def characteristics(
    reading: Reading, values: Floats, noise: Floats, min_cell: int, odd: Container[str] = ()
) -> list[Characteristic]:
    """From the terms' sums and their noise, (before and after weighting, the two groups compared, terms)."""
    terms = [_Sum(values[..., at], noise[..., at], min_cell) for at in range(values.shape[-1])]
    reach = sealed.table_reach(reading.totals.plan)
    lines: list[Characteristic] = []
    for each in table_columns(reading.encoding):
        *filled, blank = terms[each.terms]
        has_blanks = each.column.blanks or each.column.name in odd
        lines += _lines(each, filled, blank if has_blanks else None, terms[-1], reach)
    return lines


def _lines(
    table_column: TableColumn, terms: list[_Sum], blank: _Sum | None, everyone: _Sum, reach: float
) -> Iterator[Characteristic]:
    column = table_column.column
    filled = everyone.less(blank) if blank else everyone
    if isinstance(column, Number):
        limits = Range(*map(tidy, table_column.limits(reach).tolist())) if column.typical else None
        yield Characteristic(column.name, "mean", None, *_number(column, terms[0], terms[1], filled), limits)
    elif table_column.levels:
        levels = dict(zip(table_column.levels[1:], terms, strict=True))
        if OTHER in levels and (levels[OTHER].values[0] < _least(levels[OTHER])).all():
            del levels[OTHER]
        levels[table_column.levels[0]] = reduce(_Sum.less, levels.values(), filled)
        for level in sorted(levels, key=lambda level: (level == OTHER, level)):
            if level != "0" or {*levels} != {"0", "1"}:
                yield Characteristic(column.name, "share", level, *_share(levels[level], filled), None)
    if blank:
        yield Characteristic(column.name, "blank", None, *_share(blank, everyone), None)


def _least(count: _Sum) -> Floats:
    """In each arm, the smallest count that is shown."""
    return np.array([least_shown(variance, count.min_cell) for variance in count.noise[0].tolist()])


def _number(column: Number, values: _Sum, squares: _Sum, filled: _Sum) -> tuple[Comparison, Comparison]:
    """A standard deviation is left out if the noise alone could have made it."""
    counts = np.maximum(filled.values, 1.0)
    mean = values.values / counts
    variance = SQUARE_UNIT * squares.values / counts - mean * mean
    doubt = np.sqrt(SQUARE_UNIT * SQUARE_UNIT * squares.noise + 4 * mean * mean * values.noise) / counts
    spread = np.maximum(variance, doubt)
    margins = Z_95 * np.sqrt(values.noise + mean * mean * filled.noise) / counts
    least = _least(filled)

    def figure(when: int, arm: int) -> ArmFigure:
        if counts[0, arm] < least[arm]:
            return _UNKNOWN
        is_clear = variance[when, arm] >= 2 * doubt[when, arm]
        return ArmFigure(
            tidy(column.mean + column.scale * mean[when, arm]),
            tidy(column.scale * math.sqrt(spread[when, arm])) if is_clear else None,
            None if when else round(counts[0, arm]),
            tidy(column.scale * margins[when, arm], 2),
            None,
        )

    return compared(figure, mean, spread, margins)


def _share(flagged: _Sum, among: _Sum) -> tuple[Comparison, Comparison]:
    """A share that stands for few patients, or for all but a few, is given only as a range."""
    rows = np.maximum(among.values, 1.0)
    shares = np.clip(flagged.values / rows, 0.0, 1.0)
    margins = Z_95 * np.sqrt(flagged.noise + shares * shares * among.noise) / rows
    least = _least(flagged)

    def figure(when: int, arm: int) -> ArmFigure:
        count = float(shares[0, arm] * rows[0, arm])
        if rows[0, arm] < 2 * least[arm]:
            return _UNKNOWN
        if min(count, rows[0, arm] - count) < least[arm]:
            edge = tidy(min(least[arm] / rows[0, arm] + margins[0, arm], 1.0), 2)
            within = Range(0.0, edge) if count < least[arm] else Range(tidy(1 - edge), 1.0)
            return ArmFigure(None, None, None, None, None if when else within)
        return ArmFigure(
            tidy(shares[when, arm]), None, None if when else round(count), tidy(margins[when, arm], 2), None
        )

    return compared(figure, shares, shares * (1 - shares), margins)


def name_of(line: Characteristic) -> str:
    if line.statistic == "blank":
        return f"{line.covariate} is blank"
    return line.covariate if line.level in (None, "1") else f"{line.covariate} = {line.level}"


def balance(table: TableOne | None) -> tuple[Balance, ...]:
    lines = table.lines if table else ()
    return tuple(Balance(name_of(line), line.before.difference, line.after.difference) for line in lines)


def overlap(reading: Reading) -> Overlap | None:
    part = reading.totals.part("propensities")
    if part is None:
        return None
    control, treated = shown(part.values, part.variances, part.min_cell).tolist()
    # The bins are even in the preference score, so that a rare arm does not put everyone in the first.
    sizes = reading.totals.plan.eligible
    edges = (edge * sizes[1] / (edge * sizes[1] + (BINS - edge) * sizes[0]) for edge in range(BINS + 1))
    return Overlap(tuple(edges), tuple(treated), tuple(control))


def compared(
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
        return Comparison(treated, control, gap, tidy(margin, 2))

    return compare(0), compare(1)


def tidy(value: float | Floats, digits: int = 7) -> float:
    """A value rounded to so many significant digits, which keeps an estimate's JSON short."""
    return float(f"{float(value):.{digits}g}") + 0.0
