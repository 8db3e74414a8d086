"""The moments behind the bridges: sealed with the Census round's counts, and carried by the Score request.

An arm's rows are weighted by their odds of the other arm, over the usual odds, so that they stand for it.
"""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fedeffect.designs.proxies.models import Models
from fedeffect.designs.proxies.terms import CONSTANT, KINDS, Terms
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.request import header_of
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.plan import CLIP_FACTOR, SAMPLING_SHARE, PopulationPlan
from fedeffect.messages.score.sealed import part
from fedeffect.messages.sums import Part

HEAVIEST = 8.0
"""The most that a row weighs in the moments, in usual weights."""
_NOISE_SHARE = 0.5
"""The noise on a moment, as a share of its sampling error. It can be large, since an error in one bridge
reaches the estimate only times an error in the other."""
_LEAST_ROOM = 4.0  # usual patients' products, that one patient's may reach
_CURVED_ROOM = 10.0  # and with curved terms, whose tails are long
_MOST_A_SIDE = 48  # terms, by judgement, since the moments grow with their square
_LEAST_SCALE = 0.03


@dataclass(frozen=True)
class Moments:
    """Any axes may come before the arm's, which runs (control, treated)."""

    gram: Floats  # (..., 2, terms, terms): the mean product of two terms
    gap: Floats  # (..., 2, terms): the other arm's mean of a term, less this arm's
    rows: Floats  # (..., 2): the effective sample size, which allows for any noise
    even: "Moments | None" = None
    """Those of the linear terms over both arms, unweighted, which are the most precise. They have no gap."""

    @classmethod
    def of_even_sums(cls, gram: Floats, rows: float, terms: Terms) -> "Moments":
        means = np.pad(gram / max(gram[CONSTANT, CONSTANT], 1.0), (0, terms.size - terms.linear))
        return cls(means[None], np.zeros((1, terms.size)), floats([max(rows, 1.0)]))

    def message(self, subgroup: int | None = None) -> Message:
        return to_message(self, _key(subgroup))

    @classmethod
    def of(cls, request: Message, subgroup: int | None = None) -> "Moments":
        return from_message(request, _key(subgroup), cls)


def _key(subgroup: int | None) -> str:
    return "proxy_moments" if subgroup is None else f"proxy_moments_{subgroup}"


@dataclass(frozen=True, eq=False)
class MomentPlan:
    """The terms, and the noise that hides one patient in all of their sums at once."""

    terms: Terms
    rows: Floats  # the network's, in each arm

    @staticmethod
    @lru_cache(maxsize=4)
    def of(request: Message, subgroup: PopulationPlan | None = None) -> "MomentPlan":
        """It has as many kinds of term as fit under noise that the sampling error allows."""
        header = header_of(request)
        assert header.encoding is not None
        models = SharedModels.of(request)
        rows = np.maximum(models.rows * floats([1 - models.treated_share, models.treated_share]), 1.0)
        if subgroup:
            rows = np.minimum(rows, subgroup.rows)
        measures = Models(header.question, header.encoding).all
        room = CLIP_FACTOR * _NOISE_SHARE * math.sqrt(rows.min()) / _CURVED_ROOM
        for kinds in range(len(KINDS), 1, -1):
            terms = Terms(measures, kinds)
            if terms.size <= room and terms.sides(kinds).width <= _MOST_A_SIDE:
                return MomentPlan(terms, rows)
        return MomentPlan(Terms(measures, 1), rows)

    @property
    def usual_odds(self) -> Floats:
        return self.rows[::-1] / self.rows

    @property
    def other_shares(self) -> Floats:
        """For each arm, the share of the patients for whom its bridges must stand in."""
        return self.rows[::-1] / total(self.rows)

    @property
    def gram_noise(self) -> Floats:
        return np.maximum(_LEAST_ROOM * self.terms.size / CLIP_FACTOR, _NOISE_SHARE * np.sqrt(self.rows))

    @property
    def even_noise(self) -> float:
        """It is less, since no treatment bridge makes up for an error in a faint direction."""
        least = _LEAST_ROOM * self.terms.linear / CLIP_FACTOR
        return max(least, SAMPLING_SHARE * math.sqrt(total(self.rows)))

    @property
    def gap_noise(self) -> Floats:
        """A patient of a rare arm weighs heavily in the other arm's gap."""
        least = _LEAST_ROOM * math.sqrt(self.terms.size)
        noise = max(least, _NOISE_SHARE * math.sqrt(self.rows.min()))
        return noise / np.minimum(self.usual_odds, 1.0)

    def parts(self) -> tuple[Part, ...]:
        """The products are sent as a triangle. "Absent" counts each arm's patients at the sites that lack
        either of two measures, and its first entry counts them at all sites."""
        size = self.terms.size
        owners = len(self.terms.side_of_owner)
        return (
            part("proxy gram", self.gram_noise[:, None] * np.ones(math.comb(size + 1, 2))),
            part("proxy even", np.full(math.comb(self.terms.linear + 1, 2), self.even_noise)),
            part("proxy gap", self.gap_noise[:, None] * np.ones(size)),
            part("proxy squared weights", np.full(2, HEAVIEST * HEAVIEST / CLIP_FACTOR)),
            part("proxy absent", np.full((2, owners, owners), NOISE * owners)),
        )


def residual_scales(models: SharedModels) -> dict[str, float]:
    """By model, the usual size of a residual over the network, which is the unit of its terms."""
    variances = np.where(models.linear, models.dispersions, models.information)
    scales = np.maximum(np.sqrt(variances), _LEAST_SCALE)
    return dict(zip((model.name for model in models.problem.models), scales.tolist(), strict=True))
