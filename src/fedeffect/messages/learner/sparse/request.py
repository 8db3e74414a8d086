"""A round of the sparse stage, and the sums that answer it. journal/sparse-covariates.md has the design.

count   the patients in each cell of a hash of the concepts, which fixes the flags
tally   how common each column is, and how much it varies within sites, and each model's gradient at zero
step    the gradient of each model's loss, and its change over the last step
"""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages.learner.regressions import CENSORED, TREATMENT, Problem
from fedeffect.messages.learner.sparse.columns import Histories, graded_noise
from fedeffect.messages.learner.sparse.further import FurtherTarget, noise_multiples
from fedeffect.messages.learner.terms import DesignColumns
from fedeffect.messages.score.sealed import part
from fedeffect.messages.sums import COUNT_NOISE, Layout, Part
from fedeffect.support.caching import cached_property

Stage = Literal["count", "tally", "step"]

COEFFICIENT_UNIT = 2.0**-12
SHARE_UNIT = 2.0**-24
CELL_NOISE = 10.0
"""In patients. It hides a hundred concepts together as well as a noise of 1 hides one."""
MOST_CONCEPTS = 50
"""A patient with more has a lower weight in the count, so that she moves it no further."""

MOST_SCORE = 8.0
"""A score or a breadth counts in its moments as no further than this from zero."""

_ON_SHARES, _ON_CHANGES, _ON_EARLY_GRADIENTS, _ON_LATE_GRADIENTS = 2.0, 1.5, 1.7, 6.0
"""Multiples of `Request.noise`, by which all the rounds together tell no more than the budget charges.
After the early rounds the gradient is carried on by its changes: journal/finishing-the-score.md."""
_EARLY_ROUNDS = 6
_ARM_EACH, _MOST_COARSE = 80, 3.0

_KEY = "sparse"
_STEPS_IN_PATIENT = 8
MOST_ROOM = 1 << 28


def sparse_models(problem: Problem) -> list[int]:
    """The places of the models that get a score: treatment, and then censoring in each arm."""
    return [TREATMENT, *(m for m, model in enumerate(problem.models) if model.name in CENSORED)]


@dataclass(frozen=True, eq=False)
class Request:
    stage: Stage
    number: int
    problem: Problem
    histories: Histories
    fitted: NDArray[np.int32]
    """The columns that are asked about, among the history's flags and the bands, in rising order."""
    shares: NDArray[np.int32]
    """Of the patients who have each, in SHARE_UNITs. In the tally they are only guesses."""
    coefficients: NDArray[np.int16]
    """(models, 2, fitted), in COEFFICIENT_UNITs: before the last step, and after it."""
    strides: tuple[float, ...] = ()
    """In each model, a patient's residual counts as changed by no more than this in that step."""
    asks_leanings: bool = False
    """Whether the step also asks how treatment follows each dense column and the breadth."""
    contrary: tuple[str, ...] = ()
    """The sites that choose treatment the other way round. They fit the chance of being a control."""
    settled: tuple[int, ...] = ()
    """The places of the models that have converged. The other fields leave them out."""
    room: int = MOST_ROOM
    """The rows for which the sums have bits."""
    arms: tuple[int, int] = (0, 0)
    """About how many patients each has in the smallest total. A count of many can bear more noise."""
    further: tuple[FurtherTarget, ...] = ()
    """The models that follow the `sparse_models`."""

    def message(self) -> Message:
        return to_message(self, _KEY)

    @classmethod
    def of(cls, message: Message) -> "Request | None":
        return from_message(message, _KEY, cls) if _KEY in message.meta else None

    @property
    def moving(self) -> list[int]:
        return [at for at in range(self.models) if at not in self.settled]

    @property
    def models(self) -> int:
        return len(sparse_models(self.problem)) + len(self.further)

    def further_at(self, place: int) -> FurtherTarget | None:
        first = self.models - len(self.further)
        return self.further[place - first] if place >= first else None

    @property
    def history_columns(self) -> int:
        """How many of `fitted` are the history's, and so make up the score."""
        return int(np.searchsorted(self.fitted, self.histories.width))

    @cached_property
    def noise(self) -> Floats:
        """On each column's sum of values from -1 to 1. A residual is usually half as large as a count."""
        return graded_noise(floats(self.shares) * SHARE_UNIT, 1.0 if self.stage == "tally" else 2.0)

    @cached_property
    def layout(self) -> Layout:
        if self.stage == "count":
            cells = Part("cells", (1 << self.histories.bits,), 1.0, CELL_NOISE, wraps=True)
            return Layout((cells.within(self.room), part("weight", [CELL_NOISE])))
        models = len(self.moving)
        of_counts = COUNT_NOISE * np.clip(floats(self.arms) / _ARM_EACH, 1.0, _MOST_COARSE)
        coarse = float(of_counts.max())
        moments = [coarse * MOST_SCORE / 4, coarse * MOST_SCORE**2 / 4]
        information = part("information", [[coarse / 3, COUNT_NOISE * MOST_SCORE**2 / 16]] * models)
        shares = np.where(self.fitted < self.histories.width, self.shares * SHARE_UNIT, 1.0)
        multiple = _ON_EARLY_GRADIENTS if self.number < _EARLY_ROUNDS else _ON_LATE_GRADIENTS
        sharing = floats([1.0] * len(sparse_models(self.problem)) + noise_multiples(self.further))[
            self.moving, None
        ]
        parts = [self._by_column("gradient", [[1.0]] * models, shares, multiple * sharing), information]
        if self.stage == "tally":  # whose shares are guesses, perhaps without some sites
            counts = (self._by_column(name, 1.0, 1.0, _ON_SHARES) for name in ("patients", "spread"))
            return Layout((*parts, *counts, part("moments", [moments])), count_noise=of_counts)
        parts += [
            self._by_column("change", floats(self.strides)[:, None], shares, _ON_CHANGES * sharing),
            part("moments", [moments] * models),
        ]
        if self.asks_leanings:
            lines = DesignColumns(self.problem.covariates).treatment + 1
            parts.append(part("leanings", np.full(lines, COUNT_NOISE * np.sqrt(lines))))
        return Layout(tuple(parts), count_noise=of_counts)

    def _by_column(self, name: str, reach: ArrayLike, shares: ArrayLike, multiple: Floats | float) -> Part:
        """Sums of values within `reach` of zero, over these shares of the rows: journal/word-widths.md."""
        noise = multiple * floats(reach) * self.noise
        unit = np.ldexp(1 / _STEPS_IN_PATIENT, np.frexp(floats(reach))[1] - 1)
        most = floats(reach) * floats(shares) * self.room
        return Part(name, noise.shape, unit, noise, wraps=True).within(most)
