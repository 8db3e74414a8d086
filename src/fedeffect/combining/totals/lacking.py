"""Allows for the bias at sites that lack a covariate, by what the sites that have every covariate show.

Only the effect is in doubt. The other sites' risks are for other patients, so they bound nothing.
journal/lacking-from-totals.md has the trials.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, replace

from fedeffect.combining.estimate.types import Comparison
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.combining.totals.table import table_one
from fedeffect.exact.maths import Z_95
from fedeffect.messages.score.plan import Measure

_IMBALANCED, _APART = 3.0, 2.5
"""Standard errors, from which a covariate differs between the arms, and an effect from the measuring sites'.
Both are judgements."""


@dataclass(frozen=True)
class Measuring:
    """The sites that have every covariate."""

    reading: Reading
    may_confound: bool
    """Whether their arms differ in any covariate that some site lacks."""

    @classmethod
    def of(cls, reading: Reading, lacked: Collection[str]) -> "Measuring":
        table = table_one(reading)
        lines = [line for line in (table.lines if table else ()) if line.before.difference is not None]
        control, treated = reading.rows.tolist()
        error = math.sqrt(1 / control + 1 / treated)
        shown = {line.covariate for line in lines}
        imbalanced = {line.covariate for line in lines if _is_imbalanced(line.before, error)}
        return cls(reading, any(name in imbalanced or name not in shown for name in lacked))

    def widened(self, own: Contrast, measure: Measure) -> Contrast:
        """With allowances that take its interval as far as theirs, unless nothing suggests a bias."""
        same = [each for each in self.reading.totals.plan.measures() if each.name == measure.name]
        theirs = self.reading.while_followed(same[0]) if same else None
        if theirs is None:
            return own
        gap = theirs.estimate - own.estimate
        errors = own.standard_error, theirs.standard_error
        chance = math.sqrt(abs(errors[1] * errors[1] - errors[0] * errors[0]))  # one total holds the other
        if not self.may_confound and abs(gap) <= _APART * chance:
            return own
        further = Z_95 * (errors[1] - errors[0])
        below = max(own.allowances[0], theirs.allowances[0] + further - gap)
        above = max(own.allowances[1], theirs.allowances[1] + further + gap)
        return replace(own, allowances=(below, above))


def _is_imbalanced(found: Comparison, error: float) -> bool:
    noise = (found.margin or 0.0) / Z_95
    return abs(found.difference or 0.0) > _IMBALANCED * math.sqrt(error * error + noise * noise)


@dataclass(frozen=True, kw_only=True)
class LackingReading(Reading):
    """Of sites among which some lack a covariate."""

    measuring: Measuring

    def while_followed(self, measure: Measure) -> Contrast | None:
        own = super().while_followed(measure)
        return None if own is None else self.measuring.widened(own, measure)


def allowing_for(measuring: Measuring | None, reading: Reading) -> Reading:
    if measuring is None:
        return reading
    return LackingReading(reading.totals, reading.encoding, reading.model_bias, measuring=measuring)
