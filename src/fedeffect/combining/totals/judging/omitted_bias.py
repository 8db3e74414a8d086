"""The bias that the shared models foresee where a covariate guides care but is not adjusted for.

It is worked out on made-up patients, whose covariates are independent. Each gets two values of the covariate.
The bias is the covariance of what that changes in her chance of being seen in an arm, and in her outcome.
"""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from fedeffect.exact import lines
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.messages.cohort.encoding import Category, Number
from fedeffect.messages.gaps import Gap
from fedeffect.messages.learner.problem import BLANK, CODE_LIMIT, CODE_UNIT
from fedeffect.messages.learner.published import Predictor
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.table_terms import TableColumn, table_columns

_PATIENTS = 2048
_SELDOM = 16.0


class Foreseen(NamedTuple):
    """What lacking some covariates does to an effect, in standardised units."""

    bias: float = 0.0
    most: float = 0.0
    """The bias if those covariates went together in the worst way."""
    sway: float = 0.0
    """The most for each standard deviation that they explain of any other outcome."""
    modifies: float = 0.0
    """The standard deviation that they give the effect over patients."""
    of_blanks: float = 0.0
    """What their being blank adds to the effect that the models expect. The models may have learned the
    bias."""
    blanks_baseline: float = 0.0
    """What it adds to the outcome that they expect. They may have learned the sites' own baselines."""
    baseline: float = 0.0
    """The mean outcome of the patients for whom all this holds."""


def foreseen_biases(request: PooledScore, shares: Mapping[Gap, float]) -> dict[Gap, Foreseen]:
    """`shares` has the share of the network's rows that have each gap."""
    if not shares:
        return {}
    models = Predictor(request.message)
    lacked = np.zeros(len(request.encoding.columns))
    for gap, share in sorted(shares.items()):
        lacked[list(gap)] += share
    sources, first, second, blank = _made_up(request, lacked, models.width)
    seen, means = models.by_arm(first)

    changes = {}
    for covariate in {at for gap in shares for at in gap}:
        is_changed = (sources == covariate)[:, None]
        other_seen, other_means = models.by_arm(np.where(is_changed, second, first))
        _, blank_means = models.by_arm(np.where(is_changed, blank, first))
        selection = (other_seen - seen) / (other_seen + seen + 1e-100)
        changes[covariate] = floats([selection, other_means - means, blank_means - means])
    baseline = float(total(means.ravel())) / means.size
    found = {gap: _foreseen(*total([changes[covariate] for covariate in gap], 0)) for gap in shares}
    return {gap: each._replace(baseline=baseline) for gap, each in found.items()}


def unfitted(request: PooledScore, covariates: Collection[int], filled: Floats) -> set[int]:
    """Those of which the models can foresee nothing, since the sites that have them took no part in the fit.

    `filled` is the share of the network's rows that have a value of each covariate.
    """
    columns = request.encoding.columns
    with_blanks = [at for at in covariates if columns[at].blanks]
    if not with_blanks:
        return set()
    models = Predictor(request.message)
    return {at for at in with_blanks if _SELDOM * models.seen_share(at, _blank(columns[at])) < filled[at]}


def _blank(column: Category | Number) -> int:
    return column.size - 1 if isinstance(column, Category) else BLANK


def _foreseen(selection: Floats, outcome: Floats, of_blanks: Floats) -> Foreseen:
    """Each argument is (arms, patients)."""
    biases = total(selection * outcome) / _PATIENTS
    sways = np.sqrt(total(selection * selection) / _PATIENTS)
    most = total(sways * np.sqrt(total(outcome * outcome) / _PATIENTS))
    modifies = math.sqrt(total(np.square(outcome[1] - outcome[0])) / (2 * _PATIENTS))
    moved = total(of_blanks[1] - of_blanks[0]) / _PATIENTS
    raised = float(total(of_blanks.ravel())) / of_blanks.size
    sway = math.sqrt(2) * float(total(sways))
    return Foreseen(float(biases[1] - biases[0]), float(most), sway, modifies, float(moved), raised)


def _made_up(request: PooledScore, lacked: Floats, width: int) -> tuple[np.ndarray, Shorts, Shorts, Shorts]:
    """The covariate behind each of the models' codes, two draws of those codes, and the codes of a blank."""
    encoding = request.encoding
    stream = Stream("made-up patients")
    shares = floats(request.plan.shares)
    columns = table_columns(encoding)
    codes = [_drawn(each, shares[each.terms], lacked[at], stream) for at, each in enumerate(columns)]
    blanks = list(map(_blank, encoding.columns))
    straight = len(encoding.plain) - encoding.seasons - encoding.tails
    for place, source in enumerate(encoding.plain):
        column = encoding.columns[source]
        assert isinstance(column, Number)
        on_own_scale = lines.encode(column.decode(codes[source]), *encoding.plain_line(place))
        codes.append(floats(on_own_scale * (codes[source] != BLANK) * (place < straight)))
    codes += [stream.normal(2 * _PATIENTS) * (CODE_UNIT / 2) for _ in encoding.crowded]
    scores = width - len(codes)  # of levels' mixes, a design's days and histories
    codes += [stream.normal(2 * _PATIENTS) * (CODE_UNIT / 2) for _ in range(scores)]
    blanks += [0] * (len(codes) - len(blanks))
    first, second = np.split(np.rint(codes).astype(np.int16), 2, axis=1)
    sources = np.array([*range(len(columns)), *encoding.plain, *encoding.crowded, *[-1] * scores])
    return sources, first, second, np.array(blanks, np.int16)[:, None]


def _drawn(described: TableColumn, shares: Floats, lacked: float, stream: Stream) -> Floats:
    """A covariate's codes, as at the sites that have it. `shares` are those of its terms in Table 1."""
    column = described.column
    is_blank = stream.uniform(2 * _PATIENTS) * (1 - lacked) < shares[-1] - lacked
    if not isinstance(column, Category):
        values = np.clip(stream.normal(2 * _PATIENTS) * CODE_UNIT, -CODE_LIMIT, CODE_LIMIT)
        return np.where(is_blank, BLANK, values)
    levels = stream.choice([max(1 - float(total(shares)), 0.01), *shares[:-1]], 2 * _PATIENTS)
    return floats(np.where(is_blank, column.size - 1, levels))
