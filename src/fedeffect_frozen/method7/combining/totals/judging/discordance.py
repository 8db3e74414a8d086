"""Which sites are unlike the rest, and whether the rest are enough to overrule them.

A site's *gap* is the distance between its own effect and what the main family implies for its patients.
journal/discordant-sites.md has the rule's error rates, and the trials behind the excusing of slight gaps and
`OUTLIER_IF_APART`. The other thresholds are judgements, which trade missed faults against false alarms.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from ....combining.transfer.evidence import Flags
from ....combining.transfer.posterior import Borrowing
from ....exact.linalg import dot
from ....exact.maths import Floats, t_quantile, total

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


@dataclass(frozen=True)
class Discordance:
    unlike: Flags
    """Sites whose effect is surely and materially unlike what the main family implies for their patients."""
    has_majority: bool
    """At least 80% of sites agree, and they hold most of the patients."""
    are_few: bool
    """At least 80% of sites agree."""

    @property
    def discordant(self) -> Flags:
        return self.unlike & self.has_majority

    @property
    def outnumbered(self) -> Flags:
        """Those that would be discordant if they held fewer of the patients."""
        return self.unlike & (self.are_few and not self.has_majority)


def discordance(borrowing: Borrowing, levels: Sequence[Sequence[float]]) -> Discordance:
    """Finds the sites whose gaps exceed the spread between sites, chance, the bias allowance and MARGIN.

    `levels` has each site's `Level`.
    """
    own, error, degrees, allowance = np.array(levels).T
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
    return Discordance(unlike & dissent, _is_minority(dissent, evidence.rows), _are_few(dissent))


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
    return _are_few(dissent) and bool(2 * dot(dissent, rows) < total(rows))


def _are_few(dissent: Flags) -> bool:
    return bool(FEWEST_TO_OVERRULE * np.count_nonzero(dissent) <= len(dissent))
