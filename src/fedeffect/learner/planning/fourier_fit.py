"""One pooled Newton step for the terms and the Fourier features together, by conjugate gradients.

The curvature over 4,000 features would be 18 MB from each site. Instead, each round sends the sites one
direction, and they return their curvature times it. The directions are preconditioned by the terms' pooled
curvature, and by the Fourier features' curvature for normal covariates, which has a closed form.
Each fold's step is judged by the gradient of the rows that it never saw. See journal/fourier-models.md.

Constants that name no source are judgements, with no recorded tuning.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fedeffect.disclosure.pooled_gradient import GradientNoise
from fedeffect.exact.linalg import diagonal, dot, eigh, matmul, matvec, solve_factored, transpose
from fedeffect.exact.maths import Floats, exp, total
from fedeffect.learner.planning.fourier_metric import learned_law
from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fourier_features import FourierFeatures, in_laps
from fedeffect.messages.learner.quadratic import factorise

Arrays = Mapping[str, NDArray[Any]]

MOST_TURNS = 4  # iterations, each of which costs a round
_PROGRESS = 0.03  # the share of the held-out gain so far that an iteration must add, for another to follow
_OUTLIER_RATIO = 100
"""A site is left out if its squared sums, over its weight, are this many times the median site's."""
_LEAST_GAIN = 3.0  # in log likelihood, which an iteration must add besides
_FIRST_VARIANCE = 0.1
"""A first guess at the variance, in logits, that the terms leave for the Fourier features. Measured in
journal/fourier-models.md."""
_RIDGES = 2.0 ** np.arange(-5, 9)  # the penalties that are tried, as multiples of the first guess's
_LIGHTEN = 8.0
"""The best-predicting ridge is divided by this, since it shrinks both models alike, which biases the score.
It lies between the 6 and 16 that journal/fourier-models.md measured."""


def first_fourier(design: Design, kept: Arrays, count: int, free: int) -> FourierFeatures:
    """The features, with no change yet to any coefficient.

    `kept` has each guiding model's pooled curvature, as the Fit rounds keep it.
    """
    law = learned_law(design, _correlation(design, kept), count, free)
    return FourierFeatures.of(
        law, np.zeros((design.plan.folds, len(design.plan.problem.guides), design.width + free))
    )


def _terms_curvature(design: Design, kept: Arrays, model: int) -> Floats:
    """A model's curvature for a unit of weight, over all pooled terms, with zeros for those that it lacks."""
    curvature, index = np.zeros((design.width, design.width)), design.pooled[model]
    pooled = packed_curvature.square(kept[f"{model}.factor"], kept[f"{model}.steps"])
    curvature[np.ix_(index, index)] = pooled / kept[f"{model}.scale"][0]
    return curvature


def _correlation(design: Design, kept: Arrays) -> Floats:
    columns = design.columns
    linear = slice(2, min(2 + (columns.numbers or columns.treatment), design.width))
    covariance = _terms_curvature(design, kept, design.plan.problem.guides[0])[linear, linear]
    scale = np.sqrt(diagonal(covariance) + 1e-12)
    return np.asarray(0.98 * covariance / scale / scale[:, None] + 0.02 * np.eye(len(scale)))


def normal_curvature(fourier: FourierFeatures, correlation: Floats) -> list[Floats]:
    """The covariance of the cosines, and that of the sines, for normal inputs. They are uncorrelated."""
    frequencies = fourier.frequencies
    products = matmul(
        matmul(frequencies, correlation[np.ix_(fourier.law.inputs, fourier.law.inputs)]), frequencies.T
    )
    half = diagonal(products) / 2
    near, far = (exp(sign * products - half - half[:, None]) / 2 for sign in (1, -1))
    count, free = fourier.law.count, fourier.law.free
    cosines, sines = near + far - np.outer(exp(-half), exp(-half)), (near - far)[: count // 2, : count // 2]
    return [
        in_laps(in_laps(block, lap).T, lap) for block, lap in ((cosines, (free + 1) // 2), (sines, free // 2))
    ]


@dataclass(frozen=True)
class _Preconditioner:
    """Cholesky factors, for a unit of weight: of each model's terms, and of the cosines and the sines."""

    terms: Sequence[Floats]
    fourier: Sequence[Floats]

    def solve(self, vectors: Floats) -> Floats:
        """Applies the inverse along the last axis of (folds, models, coefficients)."""
        width, solved = len(self.terms[0]), np.empty_like(vectors)
        for m, factor in enumerate(self.terms):
            solved[:, m, :width] = solve_factored(factor, vectors[:, m, :width].T).T
        for at, factor in enumerate(self.fourier):
            part = vectors[..., width + at :: 2]
            solved[..., width + at :: 2] = solve_factored(factor, part.reshape(-1, len(factor)).T).T.reshape(
                part.shape
            )
        return solved

    def noise(self, noise: GradientNoise, model: int, added: float) -> Floats:
        """Privacy noise for one model's gradient, with a covariance shaped like its sampling error's."""
        width, factors = len(self.terms[0]), [self.terms[model], *self.fourier]
        drawn = np.empty((noise.folds, sum(map(len, factors))))
        places = slice(width), slice(width, None, 2), slice(width + 1, None, 2)
        for at, (place, factor) in enumerate(zip(places, factors, strict=True)):
            drawn[:, place] = replace(noise, key=f"{noise.key} {at}").draw(factor, added)
        return drawn


def advance(
    design: Design,
    fourier: FourierFeatures,
    kept: Arrays,
    answers: Sequence[Arrays],
    key: str,
    caution: float,
) -> tuple[FourierFeatures, dict[str, NDArray[Any]] | None]:
    """The next direction and what to keep until its answers come, or else the fitted change and None."""
    guides, law, width = design.plan.problem.guides, fourier.law, design.width
    answers = _without_outliers(answers)
    weight = total([each["weight"] for each in answers] or [np.zeros(len(guides))], axis=0)
    if not (weight > 1e-3).all():
        return FourierFeatures.of(law, kept.get("best", 0 * fourier.change)), None
    sums = total([each["sums"] for each in answers], axis=0) / weight[:, None]  # so any sites may be missing
    used = np.ones(sums.shape[1:], bool)
    used[:, :width] = [np.isin(np.arange(width), design.pooled[m]) for m in guides]
    dispersion = np.array([kept[f"{m}.scale"][1] for m in guides])
    normal, state = normal_curvature(fourier, _correlation(design, kept)), dict(kept)
    if not law.turn:
        state |= {"information": weight / dispersion, "gains": np.zeros(0)}
        state["ridge"] = law.count / 2 / _FIRST_VARIANCE / state["information"]
        state["directions"] = state["curvatures"] = np.zeros((*sums.shape[:2], 0, sums.shape[2]))
    penalty = np.zeros(used.shape)
    penalty[:, :width] = 1 / np.outer(state["information"], design.prior.variance[:width])
    middle = np.sqrt(state["ridge"].min() * state["ridge"].max())
    preconditioner = _Preconditioner(
        [
            factorise(_terms_curvature(design, kept, m), each[:width])
            for m, each in zip(guides, penalty, strict=True)
        ],
        [factorise(block, np.full(len(block), middle)) for block in normal],
    )
    if law.turn:
        for name, newest in (("directions", fourier.change), ("curvatures", sums * used)):
            state[name] = np.concatenate([state[name], newest[:, :, None]], axis=2)
    else:
        for m, model in enumerate(guides):
            noise = GradientNoise(f"{key} {model}", caution, design.plan.folds, dispersion[m])
            if added := noise.relative_variance(sums.shape[2], state["information"][m]):
                sums[:, m] += preconditioner.noise(noise, m, added / state["information"][m])
        state["gradient"] = sums * used
    found = [_best(state, m, penalty[m], width) for m in range(len(guides))]
    state["best"], left = (np.stack([each[at] for each in found], axis=1) for at in (0, 1))
    state["gains"] = gains = np.append(state["gains"], sum(gain for _, _, gain in found))
    if law.turn and (law.turn == MOST_TURNS or gains[-1] - gains[-2] < _LEAST_GAIN + _PROGRESS * gains[-1]):
        return FourierFeatures.of(law, state["best"]), None
    following = preconditioner.solve(left) * used
    return FourierFeatures.of(
        structs.replace(law, turn=law.turn + 1),
        following / np.maximum(np.abs(following).max(-1, keepdims=True), 1e-30),
    ), state


def _without_outliers(answers: Sequence[Arrays]) -> list[Arrays]:
    sizes = np.array([total(np.square(each["sums"]).ravel()) / total(each["weight"]) for each in answers])
    return [
        each
        for each, size in zip(answers, sizes, strict=True)
        if size <= _OUTLIER_RATIO * np.sort(sizes)[(len(sizes) - 1) // 2]
    ]


def _held_out(gradient: Floats) -> Floats:
    """The gradient over each fold's held-out rows, from the gradients over the folds' training rows."""
    return np.asarray(total(gradient, axis=0) - (len(gradient) - 1) * gradient)


def _best(state: Arrays, model: int, penalty: Floats, width: int) -> tuple[Floats, Floats, float]:
    """Each fold's step within its directions so far, the gradient that it leaves, and the held-out gain."""
    gradient, directions, curvatures = (
        state[name][:, model] for name in ("gradient", "directions", "curvatures")
    )
    if not directions.shape[1]:
        return 0 * gradient, gradient, 0.0
    seen = matmul(directions, transpose(curvatures))
    seen = (seen + transpose(seen)) / 2

    def stepped(ridge: float) -> tuple[Floats, Floats, float]:
        penalties = np.where(np.arange(len(penalty)) < width, penalty, ridge)
        joint = seen + matmul(directions * penalties, transpose(directions))
        lengths = _lengths(joint, matvec(directions, gradient))
        step, pushed = (matvec(transpose(each), lengths) for each in (directions, curvatures))
        gain = float(total(dot(step, _held_out(gradient) - pushed / 2))) / len(gradient)
        return step, gradient - pushed - penalties * step, gain * state["information"][model]

    ridges = state["ridge"][model] * _RIDGES
    gains = [stepped(ridge)[2] for ridge in ridges]
    step, left, _ = stepped(ridges[np.argmax(gains)] / _LIGHTEN)
    return step * (max(gains) > 0), left, max(*gains, 0.0)


def _lengths(joint: Floats, pull: Floats) -> Floats:
    """Newton's step along each direction, using only the curvature's clearly positive eigenvalues.

    Sites that answer one round and miss another make the curvature inconsistent, and perhaps indefinite.
    """
    scale = np.sqrt(np.abs(diagonal(joint)) + 1e-300)
    values, vectors = eigh(joint / scale[:, :, None] / scale[:, None])
    along = matvec(transpose(vectors), pull / scale) * (values > 1e-3) / np.maximum(values, 1e-3)
    return matvec(vectors, along) / scale
