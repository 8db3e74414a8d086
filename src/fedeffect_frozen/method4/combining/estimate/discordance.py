"""Which sites are unlike the rest, and whether the rest are enough to overrule them.

A site's *gap* is the distance between its own effect and what the main family implies for its patients.
journal/discordant-sites.md has the rule's error rates, and the trials behind the excusing of slight gaps and
`OUTLIER_IF_APART`. The other thresholds are judgements, which trade missed faults against false alarms.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from ...combining.transfer.evidence import Flags
from ...combining.transfer.posterior import Borrowing
from ...exact.linalg import dot
from ...exact.maths import Floats, t_quantile, total
from ...messages.methods import JOINT_DISCORDANCE
from ...messages.score.moments import Effect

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

    @property
    def discordant(self) -> Flags:
        return self.unlike & self.has_majority


def judge(borrowing: Borrowing, effects: Sequence[Effect], by_risk: Floats | None = None) -> Discordance:
    """Finds the sites whose gaps exceed the spread between sites, chance, the bias allowance and MARGIN.

    A site's patients' risk may move its effect by anything up to `by_risk`, which is then no part of its gap.
    """
    own, error, degrees, allowance = np.array(
        [(e.estimate, e.standard_error, e.degrees_of_freedom, e.allowance) for e in effects]
    ).T
    evidence, gap = borrowing.evidence, np.abs(own - borrowing.implied)
    unit, apart = evidence.scaling.unit, np.abs(borrowing.effect - borrowing.implied)
    if by_risk is not None:
        explained = np.clip(np.sign(own - borrowing.implied) * by_risk, 0.0, gap)
        gap, apart = gap - explained, apart - explained
    beyond_chance = gap > t_quantile(1 - FALSE_ALARM / (2 * evidence.sites), degrees) * error
    suspect = beyond_chance & (gap > MARGIN * unit + allowance)
    dissent = (borrowing.family > 0) & (apart > MARGIN * unit)
    if not JOINT_DISCORDANCE.applies(evidence.method):
        unlike = _surprising(borrowing, suspect)
        return Discordance(unlike, _is_minority(unlike | dissent, evidence.rows))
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
    return bool(5 * np.count_nonzero(dissent) <= len(rows) and 2 * dot(dissent, rows) < total(rows))


def _surprising(borrowing: Borrowing, suspect: Flags) -> Flags:
    """Method 1's test of each site by itself. Half of its error rate is shared out in proportion to rows."""
    rows, surprise = borrowing.evidence.rows, borrowing.surprise
    level = FALSE_ALARM * (1 / len(rows) + rows / total(rows)) / 2
    found = np.zeros(len(rows), bool)
    while True:
        # Each site found eases the test, as in a false discovery rate. The first must pass unaided.
        passing = suspect & borrowing.outside & (surprise < level * (1 + 2 * np.count_nonzero(found)))
        if np.array_equal(passing, found):
            return found
        found = passing
