"""A round's request, and the sums that answer it, each with the noise that hides a patient.

Every entry has noise of at least what one usual patient adds to it. The gradient and the imbalance become
coefficients, which sites and auditors read, so they have enough to hide a patient in all their entries at
once. journal/noise-in-fitting.md has the costs, and what this does not hide.
"""

import math
from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import ArrayLike

from ...exact.maths import Floats, floats
from ...exact.message import Message
from ...exact.typed_message import from_message, to_message
from ...messages.learner.models import SharedModels
from ...messages.learner.regressions import GUIDES, OUTCOME, TREATMENT
from ...messages.learner.survey import FREQUENCIES, Survey, survey_of
from ...messages.learner.terms import LONGEST_RULE, MapCapacity
from ...messages.score.plan import CLIP_FACTOR
from ...messages.sums import COUNT_NOISE, NARROW, Layout, Part
from ...support.caching import cached_property

Stage = Literal["propose", "train", "fit", "survey", "imbalance", "multiply"]

PROPOSAL = MapCapacity(300, 24, 48, LONGEST_RULE)
"""The room for a large site's proposed terms."""


LEAST_GROUPS = 3  # the fewest that can outvote one

LARGEST_RESIDUAL = 6.0
"""Huber's threshold, in a model's `residual_scales`, so that no extreme cost steers it or shows in it."""

_LEAST_SCALE = 0.5
"""Of the outcome's standard deviation. A study can write an outcome that is a known formula for all but one
patient, so the noise must not shrink with the residuals."""

_BALANCE = 0.5
"""A share of the noise that would hide a patient's weight in one group's imbalance. It hardly follows her
outcome, and the correction that sites read has the noise of every group."""


@dataclass(frozen=True, eq=False)
class Request:
    stage: Stage
    number: int
    models: SharedModels
    rows: int  # the most that a site reads
    speakers: tuple[str, ...]
    """The large sites that send an open part: proposed terms, or a neural network's weights.

    If there are any, no other site is asked. Beside the others' quick sums they would look like stragglers.
    """
    directions: Floats
    """(directions, terms + Fourier features): what a site multiplies by its curvature."""

    def message(self) -> Message:
        return to_message(self, "learner")

    @classmethod
    def of(cls, message: Message) -> "Request":
        return from_message(message, "learner", cls)

    @property
    def is_first_fit(self) -> bool:
        """Whether the speakers also send a fit's sums, which they do if they are enough to outvote one."""
        return self.stage == "propose" and not self.number and len(self.speakers) >= LEAST_GROUPS

    @cached_property
    def survey(self) -> Survey:
        return survey_of(self.models, self.number)

    @cached_property
    def layout(self) -> Layout:
        match "fit" if self.is_first_fit else self.stage:
            case "fit":
                parts = _fit(self.models) + _variation(self.models)
            case "survey":
                parts = _survey(self.survey) + _variation(self.models)
            case "imbalance":
                parts = _imbalance(self.models)
            case "multiply":
                parts = _multiply(self.models, len(self.directions))
            case "propose" | "train":
                parts = []
        return Layout(tuple(parts))

    @property
    def open_shapes(self) -> dict[str, tuple[str, tuple[int, ...]]]:
        """The type and shape of each array in a speaker's open part."""
        if self.stage == "train" and self.models.deep:
            return {"weights": ("int16", self.models.deep.weights.shape)}
        shapes = {name: ("int16", shape) for name, shape in PROPOSAL.shapes(self.models.columns).items()}
        return shapes | {"worth": ("uint8", (PROPOSAL.terms,))}


def usual_weight(models: SharedModels) -> float:
    """The root mean square of a patient's weight, were everyone as likely to be treated."""
    share = models.treated_share
    odds = share / (1 - share)
    squares = {"ate": 1 / (share * (1 - share)), "att": odds, "overlap": share * (1 - share)}
    return math.sqrt(squares[models.problem.estimand])


def wide_part(name: str, shape: tuple[int, ...], noise: ArrayLike) -> Part:
    return Part(name, shape, np.ldexp(1.0, np.frexp(floats(noise))[1] - 10), noise)


def narrow_part(name: str, shape: tuple[int, ...], noise: ArrayLike, bits: int = 4) -> Part:
    """A large part, with so many bits below its noise. Four leave room for 60 million usual patients."""
    return Part(name, shape, np.ldexp(1.0, np.frexp(floats(noise))[1] - bits), noise, bits=NARROW)


def pairs(count: int) -> int:
    return count * (count + 1) // 2


def residual_scales(models: SharedModels) -> Floats:
    """(models,): an event, or a standard deviation of the residuals."""
    return np.maximum(np.sqrt(models.dispersions), np.where(models.linear, _LEAST_SCALE, 1.0))


def _information(models: SharedModels) -> Floats:
    """(models,): a usual row's, or else enough that no row has over `CLIP_FACTOR` times as much."""
    most = np.where(models.linear, 1.0, 0.25) / models.dispersions
    return np.maximum(models.information, most / CLIP_FACTOR)


def _residuals(models: SharedModels) -> Floats:
    """(models, 1): `residual_scales` over the dispersion.

    For the treatment, it is the residual of a usual patient in the smaller arm.
    """
    residuals = residual_scales(models)
    residuals[TREATMENT] = max(models.treated_share, 1 - models.treated_share)
    return (residuals / models.dispersions)[:, None]


def graded(mean_squares: Floats, entries: int) -> Floats:
    """The multiple of a patient's residual that hides her in so many sums at once. Rare terms get less."""
    return np.maximum(np.sqrt(entries * mean_squares), 1.0)


def _fit(models: SharedModels) -> list[Part]:
    count, terms = models.coefficients.shape
    information = _information(models)[:, None]
    kept = len(models.fixed) + int(np.count_nonzero(models.coefficients[OUTCOME, len(models.fixed) :]))
    return [
        wide_part("gradient", (count, terms), _residuals(models) * graded(models.mean_squares, kept)),
        narrow_part("curvature", (count, pairs(terms)), information),
        wide_part("means", (count, terms), COUNT_NOISE * information),
        wide_part("squares", (terms,), COUNT_NOISE * information[OUTCOME]),
        wide_part("level", (count,), COUNT_NOISE * _residuals(models)[:, 0]),
    ]


def _variation(models: SharedModels) -> list[Part]:
    """What tunes the variances of the sites' own effects, and the dispersions."""
    deviations = np.sqrt(models.own_variances[:, np.append(models.varied, -1)])
    errors = np.where(
        models.linear, np.square(LARGEST_RESIDUAL * residual_scales(models)) / CLIP_FACTOR, COUNT_NOISE
    )
    influence = np.minimum(deviations * _residuals(models), 1.0)
    return [
        wide_part("own squares", deviations.shape, influence),
        wide_part("own freedom", deviations.shape, influence),
        wide_part("known", models.dispersions.shape, COUNT_NOISE),
        wide_part("errors", models.dispersions.shape, errors),
    ]


def _survey(survey: Survey) -> list[Part]:
    residuals = _residuals(survey.models)[GUIDES]
    information = _information(survey.models)[GUIDES, None]
    cells = sum(each.cells * len(each.parents) for each in survey.histograms)
    return [
        narrow_part("cell residuals", (2, cells), residuals, bits=7),
        narrow_part("cell information", (2, cells), information),
        narrow_part("waves", (2, 2 * FREQUENCIES), residuals, bits=7),
    ]


def _balanced(models: SharedModels) -> Floats:
    """The noise on a sum of each term and Fourier feature, times a usual row's information."""
    terms = graded(models.mean_squares, len(models.terms))
    features = graded(np.full(models.features, 0.5), models.features)
    return np.append(terms, features) * models.information[OUTCOME] * _BALANCE


def _imbalance(models: SharedModels) -> list[Part]:
    terms = len(models.terms)
    numbers = len(models.leading_numbers)
    information = _information(models)[OUTCOME]
    return [
        wide_part("imbalance", (terms + models.features,), _balanced(models) * usual_weight(models)),
        narrow_part("curvature", (pairs(terms),), information),
        wide_part("means", (len(models.fixed),), COUNT_NOISE * information),
        wide_part("products", (pairs(numbers),), COUNT_NOISE * information),
    ]


def _multiply(models: SharedModels, directions: int) -> list[Part]:
    noise = _balanced(models)
    return [wide_part("products", (directions, len(noise)), noise)]
