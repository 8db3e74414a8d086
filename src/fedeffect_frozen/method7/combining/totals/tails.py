"""Says who is at either end of the propensity: whom a study trims, or who is unlikely to be in an arm."""

import numpy as np

from ...combining.estimate.types import (
    BALANCE_LIMIT,
    ArmFigure,
    Comparison,
    Distinction,
    Range,
    Trimmed,
)
from ...combining.totals.batches import added
from ...combining.totals.counts import least_shown
from ...combining.totals.ratios import CONTROL, TREATED
from ...combining.totals.reading import Reading
from ...combining.totals.table import characteristics
from ...exact.maths import floats, total

_MOST_LISTED, _MOST_NAMED = 5, 2
_SURE = 2.0  # margins
_MARGIN_OF_A_RANGE = 0.2


def distinctions(reading: Reading, arm: int) -> tuple[Distinction, ...]:
    """How those who are unlikely to be in this arm differ from the rest, with the largest difference
    first."""
    parts = added(reading.totals.batches, f"tail {arm}", "table")
    if parts is None:
        return ()
    tail, table = parts
    inside = 0.0 if reading.totals.plan.trim else 1.0  # whether Table 1 holds the tail
    values = [total(table.values[0], 0) - inside * tail.values, tail.values]
    noise = [total(table.variances[0], 0) + inside * tail.variances, tail.variances]
    found = []
    for line in characteristics(
        reading, np.array([values, values]), np.array([noise, noise]), table.min_cell
    ):
        difference = _difference(line.before)
        if abs(difference) > BALANCE_LIMIT + _SURE * (line.before.margin or _MARGIN_OF_A_RANGE):
            figures = line.before.treated, line.before.control, difference
            found.append(Distinction(line.covariate, line.statistic, line.level, *figures))
    return tuple(sorted(found, key=lambda each: -abs(each.difference))[:_MOST_LISTED])


def _difference(compared: Comparison) -> float:
    """Where a share is given only as a range, it is the least that the range allows."""
    if compared.difference is not None:
        return compared.difference
    ranges = []
    for figure in (compared.treated, compared.control):
        ranges.append(figure.within if figure.value is None else Range(figure.value, figure.value))
    theirs, others = ranges
    if theirs is None or others is None:
        return 0.0
    their_share = min(max(others.low, theirs.low), theirs.high)
    shares = floats([min(max(their_share, others.low), others.high), their_share]).clip(0.0, 1.0)
    return round(float((shares[1] - shares[0]) / np.sqrt(total(shares * (1 - shares)) / 2 + 1e-12)), 4)


def in_words(found: tuple[Distinction, ...]) -> str:
    """The leading ones, to follow "differ most in"."""
    leading = [each for each in found[:_MOST_NAMED] if 2 * abs(each.difference) > abs(found[0].difference)]
    return " and ".join(map(_phrase, leading))


def _phrase(found: Distinction) -> str:
    def shown(figure: ArmFigure) -> str:
        if figure.within is not None:
            return (
                f"under {figure.within.high:.1%}"
                if figure.within.low == 0
                else f"over {figure.within.low:.1%}"
            )
        if figure.value is None:
            return "too few to show"
        return f"a mean of {figure.value:.4g}" if found.statistic == "mean" else f"{figure.value:.0%}"

    name = repr(found.covariate)
    if found.statistic == "blank":
        name = f"blanks in {name}"
    elif found.level not in (None, "1"):
        name += f" = {found.level!r}"
    return f"{name} ({shown(found.theirs)}, against {shown(found.others)})"


def trimming(reading: Reading) -> tuple[Trimmed, ...]:
    trim = reading.totals.plan.trim
    counted = reading.totals.part("trimmed rows")
    if trim is None or counted is None:
        return ()
    found = []
    for arm, bound in ((TREATED, trim[0]), (CONTROL, trim[1])):
        if not 0 < bound < 1:
            continue
        rows = counted.values[arm]
        noise = float(counted.variances[arm, 0])
        control, treated = (
            round(each) if each >= least_shown(noise, counted.min_cell) else None for each in rows.tolist()
        )
        in_all = (
            f"about {total(rows):,.0f}"
            if total(rows) >= least_shown(2 * noise, counted.min_cell)
            else "few or no"
        )
        whom = f"{in_all} rows with a propensity {'below' if arm == TREATED else 'above'} {bound:g}"
        sentence = f"Trimming removed {whom}, and no figure speaks for such patients."
        if differences := distinctions(reading, arm):
            sentence += f" They differ most from those kept in {in_words(differences)}."
        found.append(
            Trimmed("below" if arm == TREATED else "above", bound, treated, control, differences, sentence)
        )
    return tuple(found)
