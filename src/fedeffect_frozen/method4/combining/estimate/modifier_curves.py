"""The mean effect among patients with each value of one modifier, whatever their other modifiers.

A number's curve comes from the Fourier features that read it alone, where the study has them. Its histogram
gives their Gram matrix, so this needs none of `predict`'s synthetic patients, and is exact and quick.
"""

from contextlib import suppress
from itertools import compress

import numpy as np

from ...combining.estimate.pooled_fourier import (
    AT_A_JUMP,
    ROUGHNESS,
    PooledFourierSums,
    modifier_columns,
    relative_variance,
)
from ...combining.estimate.profiles import Fits, Profiles
from ...combining.estimate.types import Interval, ModifierPoint
from ...combining.estimate.unseen import are_seen
from ...combining.transfer.curve import fill_unknown
from ...exact import linalg
from ...exact.maths import Floats, cos, exp, log, total
from ...messages.cohort.encoding import Category
from ...messages.methods import DECLARED_STEPS, FOURIER_CURVES, SEEN_POINTS, WHOLE_LEVELS
from ...messages.nuisance.problem import CODE_UNIT
from ...messages.request import ScoreRequest
from ...messages.score.modifier_features import REACH
from ...study.conditions import ColumnMismatch
from ...study.dates import TEMPORAL
from ...study.grammar import parse_condition

_LOG_SIZES, _DECAYS = np.arange(-16.0, 1.0, 2.0), np.array([1.0, 2.0, 4.0])
"""The grid of prior spectra that are averaged over, wide by judgement. At frequency w, a coefficient's
variance over a score's is size / (1 + w^2)^decay. A decay of 1 is that of a jump."""


def along_modifiers(profiles: Profiles) -> dict[str, tuple[ModifierPoint, ...]]:
    """Each modifier's curve. The small basis gives it for a category, and beyond the outermost cells."""
    request, sinusoids, found = profiles.network.request, None, {}
    features, axes = request.basis.fourier, {}
    if FOURIER_CURVES.applies(request.method) and features.size:
        sinusoids = PooledFourierSums.of(profiles, np.where(profiles.network.discordant, 0.0, 1.0))
        alone = [group.numbers[0] for group in features.groups if group.numbers and len(group.support) == 1]
        axes = {features.axes[axis].source: axis for axis in alone}
    for name in request.question.modifiers:
        values, psi = request.basis.grid(name, request.method)
        source = request.question.covariates.index(name)
        is_whole = WHOLE_LEVELS.applies(request.method) and isinstance(
            request.encoding.columns[source], Category
        )
        effects = (profiles.on_basis() if is_whole else profiles).at(
            _with_steps(request, source, values, psi)
        )
        if sinusoids and source in axes:
            codes = request.encoding.columns[source].encode(np.array(values))
            finer = _curve(profiles, sinusoids, axes[source], codes / CODE_UNIT, psi)
            for at in np.flatnonzero(np.abs(codes) <= REACH):
                effects[at] = profiles.network.possible(finer[at])
        found[name] = tuple(map(ModifierPoint, values, effects))
        if SEEN_POINTS.applies(request.method):
            found[name] = tuple(compress(found[name], are_seen(profiles.network, psi, profiles.sums.gram)))
    return found


def _with_steps(request: ScoreRequest, source: int, values: tuple[float | str, ...], psi: Floats) -> Floats:
    """`psi`, with the flag of each subgroup that this number alone decides."""
    column, psi = request.encoding.columns[source], psi.copy()
    if DECLARED_STEPS.applies(request.method) and not isinstance(column, Category):
        for name, text in request.question.subgroups.items():
            if set((condition := parse_condition(text)).columns()) == {column.name}:
                # The encoding does not say if these are dates or times. The constants fit only one kind.
                for kind in (np.ndarray, *TEMPORAL.values()):
                    with suppress(ColumnMismatch):
                        inside = condition.evaluate({column.name: np.array(values, float).view(kind)}).holds
                        psi[:, request.basis.subgroup_column(name)] = inside
                        break
    return psi


def _curve(
    profiles: Profiles, sinusoids: PooledFourierSums, axis: int, places: Floats, psi: Floats
) -> list[Interval]:
    """The effect along one axis at `places`, which are in standard deviations."""
    features, shares = profiles.network.request.basis.fourier, sinusoids.margins[axis]
    own = [(group, part) for group, part in features.parts() if group.support == (axis,)]  # its blanks' too
    table = np.hstack([features.summed(group, np.eye(len(shares))) for group, _ in own])
    shares = shares / max(float(total(shares)), 1e-300)
    mean = linalg.matvec(table.T, shares)
    gram = linalg.matmul((table - mean).T * shares, table - mean)
    pull = np.concatenate([sinusoids.pull[part] for _, part in own])
    frequencies = np.concatenate([g.frequencies[:, 0] if g.numbers else np.zeros(len(g)) for g, _ in own])

    (first, *_, last, _), cell = features.axes[axis].positions, 2 * REACH / CODE_UNIT / (len(shares) - 1)
    beside = np.clip((places + cell * np.arange(-2, 3)[:, None]).ravel(), first, last)
    values = cos(np.concatenate([group.phases for group, _ in own]) + beside[:, None] * frequencies) - mean
    gaps, variances = _regress(sinusoids, gram, pull, frequencies, values)
    gaps, variances, filled = (
        gaps.reshape(5, -1),
        variances.reshape(5, -1),
        fill_unknown(psi, profiles.population),
    )
    noisier = np.maximum(relative_variance(profiles, filled[:, modifier_columns(profiles)]), 1.0)
    # The neighbouring cells count too, since the second difference is zero at a jump itself.
    bending = total(np.square(np.diff(gaps, 2, axis=0)), 0)
    omitted = AT_A_JUMP * bending + ROUGHNESS * ROUGHNESS * sinusoids.signal
    alone = Fits(profiles.curves[0], None)  # this fit's prior is its own, and no other modifier shrinks it
    return sinusoids.intervals(profiles, alone, psi, gaps[2], noisier * variances[2] + omitted)


def _regress(
    sinusoids: PooledFourierSums, gram: Floats, pull: Floats, frequencies: Floats, values: Floats
) -> tuple[Floats, Floats]:
    """The posterior mean and variance at each row of `values`, with spectra weighted by their evidence."""
    noise = sinusoids.sampling * gram + (sinusoids.noise + 1e-5 * sinusoids.sampling) * np.eye(len(gram))
    whitened = linalg.solve_lower(linalg.cholesky(noise), np.column_stack([gram, pull]))
    joint = linalg.matmul(whitened.T, whitened)
    logs = _LOG_SIZES[:, None, None] - _DECAYS[:, None] * log(1 + frequencies * frequencies)
    roots = np.sqrt(sinusoids.score_variance * exp(logs)).reshape(-1, len(gram), 1)
    factors = linalg.cholesky(np.eye(len(gram)) + roots * joint[:-1, :-1] * linalg.transpose(roots))
    solved = linalg.solve_lower(factors, roots * np.column_stack([joint[:-1, -1], values.T]))
    evidence = (total(np.square(solved[..., 0])) - linalg.log_determinant(factors)) / 2
    chances = exp(evidence - evidence.max())
    chances /= total(chances)
    means, variances = total(solved[..., :1] * solved[..., 1:], 1), total(np.square(solved[..., 1:]), 1)
    mean = linalg.matvec(means.T, chances)
    return mean, linalg.matvec((variances + np.square(means - mean)).T, chances)
