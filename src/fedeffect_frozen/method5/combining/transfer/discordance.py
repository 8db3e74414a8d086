"""Which sites are unlike the rest, and whether the rest are enough to overrule them.

A site's *gap* is the distance between its own effect and what the main family implies for its patients.
journal/discordant-sites.md has the rule's error rates, and the trials behind the excusing of slight gaps and
`OUTLIER_IF_APART`. The other thresholds are judgements, which trade missed faults against false alarms.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from ...combining.transfer.evidence import Flags
from ...combining.transfer.posterior import Borrowing
from ...exact.linalg import dot
from ...exact.maths import Floats, t_quantile, total

FEWEST_TO_OVERRULE = 5  # sites, of which 80% must agree
MARGIN = 0.003
"""A gap under this many score SDs is immaterial: about 0.3 points of risk for a common outcome. It is a
judgement (journal/stating-the-result.md)."""
SLIGHT_SHARE, SLIGHT, SURE = 1 / 3, 0.02, 0.99
"""A gap is slight, and may be excused, if it is under SLIGHT_SHARE of the widest, and is also under SLIGHT
score SDs or has a probability under SURE of being an outlier."""
FALSE_ALARM = 0.005
"""The chance, over all sites, that sampling error alone makes some gap look real."""
OUTLIER, OUTLIER_IF_APART = 0.7, 0.3
"""The probability of being an outlier that a site needs. It is lower for a site outside the main family,
since that fit also sees how its effect varies with the modifiers."""


class Estimated(Protocol):
    """A site's own effect."""

    @property
    def estimate(self) -> float: ...

    @property
    def standard_error(self) -> float: ...

    @property
    def degrees_of_freedom(self) -> float: ...

    @property
    def allowance(self) -> float: ...


@dataclass(frozen=True)
class Discordance:
    unlike: Flags
    """Sites whose effect is surely and materially unlike what the main family implies for their patients."""
    has_majority: bool
    """At least 80% of sites agree, and they hold most of the patients."""

    @property
    def discordant(self) -> Flags:
        return self.unlike & self.has_majority


def judge(borrowing: Borrowing, effects: Sequence[Estimated]) -> Discordance:
    """Finds the sites whose gaps exceed the spread between sites, chance, the bias allowance and MARGIN."""
    own, error, degrees, allowance = np.array(
        [(e.estimate, e.standard_error, e.degrees_of_freedom, e.allowance) for e in effects]
    ).T
    evidence, gap = borrowing.evidence, np.abs(own - borrowing.implied)
    unit, apart = evidence.scaling.unit, np.abs(borrowing.effect - borrowing.implied)
    beyond_chance = gap > t_quantile(1 - FALSE_ALARM / (2 * evidence.sites), degrees) * error
    suspect = beyond_chance & (gap > MARGIN * unit + allowance)
    dissent = (borrowing.family > 0) & (apart > MARGIN * unit)
    # This is slow to compute, and matters only for suspects.
    outlier_chance = borrowing.outlier_chance if suspect.any() else np.zeros(len(gap))
    unlike = suspect & (outlier_chance > np.where(borrowing.family > 0, OUTLIER_IF_APART, OUTLIER))
    widest = float(np.max(gap * unlike))
    slight = (gap < SLIGHT_SHARE * widest) & ((gap < SLIGHT * unit) | (outlier_chance < SURE))
    dissent = _excusing(unlike | dissent, slight, gap, evidence.rows)
    return Discordance(unlike & dissent, _is_minority(dissent, evidence.rows))


def _excusing(dissent: Flags, slight: Flags, gap: Floats, rows: Floats) -> Flags:
    """The dissenting sites, less those with slight gaps if excusing them leaves a minority.

    Those that move the headline least are excused first. A sound site can be out by chance, or by a trifle in
    millions of rows, and must not stop a grossly biased one from being outvoted.
    """
    left, order = dissent.copy(), np.argsort(gap * rows, kind="stable")
    for site in order[(dissent & slight)[order]]:
        if _is_minority(left, rows):
            break
        left[site] = False
    return left if _is_minority(left, rows) else dissent


def _is_minority(dissent: Flags, rows: Floats) -> bool:
    return bool(
        FEWEST_TO_OVERRULE * np.count_nonzero(dissent) <= len(rows) and 2 * dot(dissent, rows) < total(rows)
    )
