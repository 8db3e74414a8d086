"""A site's evidence on overlap, balance and model fit."""

from collections.abc import Sequence

import numpy as np

from fedeffect.cohort.flat.selection import Census
from fedeffect.cohort.rows import Block
from fedeffect.disclosure.decisions import are_enough, counted_by
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.problem import BLANK, CODE_LIMIT
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.balance_terms import BalanceTerm, balance_terms
from fedeffect.scoring.score import tallies
from fedeffect.scoring.score.estimands import ByPatient
from fedeffect.scoring.score.fixed_point import Integers, product
from fedeffect.scoring.score.scores import Scores, in_own_arm, least_propensities
from fedeffect.study.model import Question

_UNLIKELY = 0.02
"""A chance of an arm under this counts against overlap. It is a judgement, and scaled down for a rare arm."""
_FOURTH_SCALE = 1024.0  # so that the fourth power of a weight of 2,000 is still small enough for the kernel


def support_terms(
    block: Block, scores: Scores, census: Census, by_patient: ByPatient, *, survival: bool
) -> dict[str, Floats]:
    """What each row adds to the checks on overlap and fit. This code is traced.

    Equipoise is a preference score from 0.3 to 0.7 (Walker and others, 2013). That score is the propensity,
    moved to where it would be if half were treated.
    """
    e, treated, share = scores.propensity, block.treated, census.rows[1] / sum(census.rows)
    low, high = (p * share / (p * share + (1 - p) * (1 - share)) for p in (0.3, 0.7))
    least = least_propensities(census)
    groups = [
        (low <= e) & (e <= high),
        block.matched & (e < _UNLIKELY * min(2 * share, 1)),
        block.matched & (1 - e < _UNLIKELY * min(2 - 2 * share, 1)),
        (1 - e < least[0]) | (e < least[1]),
    ]
    arms = np.stack([~treated, treated])
    weight, outcome = in_own_arm(scores.inverse, treated), scores.regression or scores.outcome
    mean = in_own_arm(outcome.means, treated)
    terms = [weight, weight * weight, (treated - e) * (treated - e), outcome.squared, mean + outcome.residual]
    terms.append(mean * (mean + 2 * outcome.residual))  # with `squared`, this makes the outcome's square
    terms.append(scores.inverse[0] + scores.inverse[1])
    squares = np.square(by_patient(arms * (weight * scores.standing)))
    return {
        "groups": np.stack(groups),
        "patients in groups": tallies.once_each(by_patient, np.stack([groups[0], ~groups[0], *groups[1:]])),
        **tallies.terms(block, by_patient, survival=survival),
        "arms": arms[:, None] * np.stack(terms),
        "patients' weights": np.stack([squares, np.square(squares * (1 / _FOURTH_SCALE))]),
    }


def residuals(sums: dict[str, Floats], census: Census) -> Floats:
    """By arm: the outcome's mean squared residual."""
    return sums["arms"][:, 3] / np.array(census.rows)


def squared_error(sums: dict[str, Floats], census: Census) -> Floats:
    """The mean of (Y - m)^2 over both arms."""
    return total(sums["arms"][:, 3])[None] / sum(census.rows)


def weights(sums: dict[str, Floats], census: Census) -> Floats:
    """The figures that `disclosure.scales.Scales` describes, from `weight` to `tilt`.

    The score for nu^2 is 2 (1/e + 1/(1 - e)) - alpha^2, which a small error in e does not move.
    """
    squares, fourths = sums["patients' weights"] * [[1.0], [_FOURTH_SCALE * _FOURTH_SCALE]]
    squares, rows = np.maximum(squares, 1.0), np.array(census.rows)
    weight, squared, tilt, inverses = sums["arms"][:, [0, 1, 2, 6]].T
    both = np.array([max(float(total(2 * inverses - squared)), 0.0), total(tilt)]) / total(rows)
    return np.array([squares / census.patients, fourths / squares, weight * weight / (squared * rows), both])


def explained(sums: dict[str, Floats], census: Census) -> Floats:
    """The share of the treatment's and the outcome's variance that the models predict."""
    rows, (treatment, squared, mean, rest) = sum(census.rows), total(sums["arms"][:, 2:6], 0)
    errors = np.array([treatment, squared])
    variations = np.array([census.rows[0] * census.rows[1] / rows, squared + rest - mean * mean / rows])
    varies = variations > 1e-6 * rows
    shares = np.where(varies, 1 - errors / np.where(varies, variations, 1.0), 0.0)
    return np.clip(shares, -9.0, 1.0)


def balance_sums(block: Block, weight: Floats, encoding: Encoding, count: int) -> Integers:
    """The sums behind the balance table, over the first `count` rows.

    They are of 1 and of each term, by arm: over rows, and over weighted rows. Then come the terms' squares,
    and the patients who have each flag, or whose number is not the median.
    """
    terms, treated = balance_terms(encoding), block.treated[:count]
    columns, levels = np.array([(term.column, term.code or 0) for term in terms], int).reshape(-1, 2).T
    numbers = np.array([term.code is None for term in terms], bool)
    values = np.ones((1 + len(terms), len(treated)), np.int16)
    codes = block.codes[columns, :count]
    np.equal(codes, levels.astype(np.int16)[:, None], out=values[1:])
    values[1:][numbers] = filled = codes[numbers] * (codes[numbers] != BLANK)
    counted = (1.0, np.rint(256 * weight[:count]))
    sums = product(
        values, np.array([arm * each for each in counted for arm in (~treated, treated)]), CODE_LIMIT
    ).T
    squares = sums[0] + sums[1]
    squares[1:][numbers] = np.einsum("ij,ij->i", filled, filled, dtype=np.int64)
    firsts = values[:, block.first[:count]]
    if (own := firsts[1:][numbers]).size:
        firsts[1:][numbers] = own != np.partition(own, own.shape[1] // 2)[:, own.shape[1] // 2, None]
    return np.vstack([sums, squares, np.count_nonzero(firsts, 1)])


def balance(
    sums: dict[str, Floats], terms: Sequence[BalanceTerm], limits: Limits, question: Question
) -> Floats:
    """Standardised differences before and after weighting, or NaN for a term in which few patients differ."""
    plain, weighted, (squares,), (differing,) = np.split(sums["balance"], [2, 4, 5])
    if not plain[:, 0].all():  # an arm so rare that the sample missed it
        return np.full((2, len(terms)), np.nan)
    mean = (plain[0] + plain[1]) / squares[0]
    deviation = np.sqrt(np.maximum(squares / squares[0] - mean * mean, 0.0))[1:]
    about = counted_by(question), question.covariates, question.derived or {}
    fewest = np.minimum(
        differing[1:], differing[0] - differing[1:] * [term.code is not None for term in terms]
    )
    shown = (deviation > 1e-6) & are_enough(fewest, limits, "balance", about, least=2 * limits.min_cell)
    deviation = np.where(shown, deviation, 1.0)
    gaps = np.array([arms[1, 1:] / arms[1, 0] - arms[0, 1:] / arms[0, 0] for arms in (plain, weighted)])
    return np.where(shown, gaps / deviation, np.nan)
