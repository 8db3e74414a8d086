"""A site's evidence on overlap, balance and model fit. All of it is rounded before it leaves."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.cohort.encoded import Block
from fedeffect.estimation.cohort.encoding import Category, Encoding
from fedeffect.estimation.cohort.selection import Census, Ending
from fedeffect.estimation.disclosure import rounded
from fedeffect.estimation.nuisance.inputs import BLANK, CODE_LIMIT
from fedeffect.estimation.protocol import Limits
from fedeffect.estimation.score.fixed import ALONE, ONE, Integers, product, product_totals
from fedeffect.estimation.score.scores import Scores, in_own_arm, least_propensities
from fedeffect.exact.maths import Floats
from fedeffect.study.conditions import Mask

BINS = 20
BALANCE_ROWS = 1 << 18
"""Enough to measure a standardised difference to about 0.005, where the usual limit is 0.1."""

PROXY_FIGURES = 3

WITHHELD = np.iinfo(np.int16).min
THOUSAND = 1000

_UNLIKELY = 0.02
"""An arm is all but closed to a patient whose chance of it is under this, or in proportion for a rare arm."""

_BALANCE_LEVELS = 16


@dataclass(frozen=True)
class BalanceTerm:
    name: str
    column: int
    code: int | None  # None: the number itself


@lru_cache(maxsize=4)
def balance_terms(encoding: Encoding) -> tuple[BalanceTerm, ...]:
    return tuple(_terms(encoding))


def _terms(encoding: Encoding) -> Iterator[BalanceTerm]:
    for index, column in enumerate(encoding.columns):
        if not isinstance(column, Category):
            yield BalanceTerm(column.name, index, None)
            yield from [BalanceTerm(f"{column.name} is blank", index, BLANK)] * column.blanks
            continue
        for level, label in enumerate(column.levels[:_BALANCE_LEVELS]):
            if level > 0 or len(column.levels) != 2:
                yield BalanceTerm(
                    column.name if column.levels == ("0", "1") else f"{column.name} = {label}", index, level
                )
        if len(column.levels) > _BALANCE_LEVELS:
            yield BalanceTerm(f"{column.name} = (other)", index, len(column.levels))
        yield from [BalanceTerm(f"{column.name} is blank", index, len(column.labels) - 1)] * column.blanks


def support_sums(block: Block, scores: Scores, census: Census, survival: bool) -> dict[str, Integers]:
    """The preference score is the propensity moved to where it would be if half were treated."""
    e, treated, share = scores.propensity, block.treated, census.rows[1] / sum(census.rows)
    low, high = (p * share / (p * share + (1 - p) * (1 - share)) for p in (0.3, 0.7))
    least = least_propensities(census)
    groups = [
        (low <= e) & (e <= high),
        e < _UNLIKELY * min(2 * share, 1),
        1 - e < _UNLIKELY * min(2 - 2 * share, 1),
        (1 - e < least[0]) | (e < least[1]),
    ]
    arms = np.array([~treated, treated])
    events = block.ending == Ending.EVENT if survival else block.outcome == 1
    bins = np.minimum((e * BINS).astype(np.intp), BINS - 1) + BINS * treated
    weight, outcome = in_own_arm(scores.inverse, treated), scores.regression or scores.outcome
    mean = in_own_arm(outcome.means, treated)
    terms = [weight, weight * weight, (treated - e) * (treated - e), outcome.squared, mean + outcome.residual]
    terms.append(mean * (mean + 2 * outcome.residual))  # with `squared`, this makes the outcome's square
    return {
        "groups": np.array([np.count_nonzero(group) for group in groups]),
        "events": np.array([_patients(events & arm, block.first) for arm in arms]),
        "histogram": np.bincount(bins, minlength=2 * BINS).reshape(2, BINS),
        "arms": product_totals(np.array(terms), [(at, ALONE) for at in range(len(terms))], arms)[1:],
    }


def _patients(rows: Mask, first: Mask) -> int:
    """How many patients these rows belong to."""
    return int(np.count_nonzero(rows)) if first.all() else len(np.unique(np.cumsum(first)[rows]))


def residual_variances(sums: dict[str, Floats], census: Census) -> Floats:
    return sums["arms"][:, 3] / ONE / np.array(census.rows)


def support(sums: dict[str, Floats], limits: Limits) -> NDArray[np.int64]:
    """Four groups' rows, then by arm: its effective size, the rows barred from it, and by which covariate."""
    weights, squares = sums["arms"][:, 0] / ONE, sums["arms"][:, 1] / ONE
    counts = rounded(np.r_[sums["groups"], weights * weights / squares, sums["barred"]], limits)
    return np.r_[counts, sums["barred by"].astype(np.int64) * (counts[-2:] > 0)]


def explained(sums: dict[str, Floats], census: Census) -> NDArray[np.int16]:
    """In thousandths: the share of the treatment's and the outcome's variance that the models predict."""
    rows, (_, _, treatment, squared, mean, rest) = sum(census.rows), (sums["arms"][0] + sums["arms"][1]) / ONE
    errors = np.array([treatment, squared])
    variations = np.array([census.rows[0] * census.rows[1] / rows, squared + rest - mean * mean / rows])
    varies = variations > 1e-6 * rows
    shares = np.where(varies, 1 - errors / np.where(varies, variations, 1.0), 0.0)
    return np.rint(THOUSAND * np.clip(shares, -9.0, 1.0)).astype(np.int16)


def balance_sums(block: Block, scores: Scores, encoding: Encoding, start: int) -> dict[str, Integers]:
    """By arm: sums over patients, over rows, and over weighted rows, of 1 and each term. Then the squares."""
    rows, terms = slice(0, BALANCE_ROWS - start), balance_terms(encoding)
    treated = block.treated[rows]
    values, squares = np.ones((1 + len(terms), len(treated)), np.int16), [len(treated)]
    for row, term in zip(values[1:], terms, strict=True):
        codes = block.codes[term.column, rows]
        if term.code is None:
            np.multiply(codes, codes != BLANK, out=row)
            squares.append(int(np.square(row, dtype=np.int32).sum(dtype=np.int64)))
        else:
            row[:] = holds = codes == term.code
            squares.append(int(np.count_nonzero(holds)))
    weight = np.rint(256 * in_own_arm(scores.inverse[:, rows], treated))
    weights = np.array(
        [arm * each for each in (block.first[rows], 1.0, weight) for arm in (~treated, treated)]
    )
    sums = product(values, weights, CODE_LIMIT).T
    return {"balance": np.vstack([sums, np.array(squares, object)])}


def balance(sums: dict[str, Floats], terms: Sequence[BalanceTerm], limits: Limits) -> NDArray[np.int16]:
    """Standardised differences in thousandths, rounded to what the smallest cell can move them."""
    patients, plain, weighted, (squares,) = np.split(sums["balance"], [2, 4, 6])
    if not plain[:, 0].all():  # an arm so rare that the sample missed it
        return np.full((2, len(terms)), WITHHELD, np.int16)
    mean = (plain[0] + plain[1]) / squares[0]
    deviation = np.sqrt(np.maximum(squares / squares[0] - mean * mean, 0.0))[1:]
    flags = np.array([term.code is not None for term in terms], bool)
    fewest = np.minimum(patients[:, 1:], patients[:, :1] - patients[:, 1:])
    shown = (deviation > 1e-6) & ~(flags & ((fewest > 0) & (fewest < limits.min_cell)).any(0))
    deviation = np.where(shown, deviation, 1.0)
    step = limits.min_cell / plain[:, 0].min() / np.where(flags, deviation, 1.0)
    gaps = np.array([arms[1, 1:] / arms[1, 0] - arms[0, 1:] / arms[0, 0] for arms in (plain, weighted)])
    differences = np.clip(np.rint(gaps / deviation / step) * step, -30.0, 30.0)
    return np.where(shown, np.rint(THOUSAND * differences), WITHHELD).astype(np.int16)
