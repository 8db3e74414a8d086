"""What an estimate says of the patients who found no match."""

import math
from collections.abc import Iterator

from ...combining.estimate.types import Diagnostic
from ...combining.totals.diagnostics import verdict
from ...designs import combine

LEAST_MATCHED = 0.8  # of the treated; a judgement


class Combine(combine.Combine):
    def diagnostics(self) -> Iterator[Diagnostic]:
        reading = self.network.everyone
        if eligible := reading.totals.part("eligible"):
            share = min(float(reading.rows[1] / reading.eligible[1]), 1.0)
            doubt = 3 * math.sqrt(eligible.variances[1]) / float(reading.eligible[1])
            most, matching = reading.totals.plan.most_controls, self.network.request.question.matching
            is_cut = matching and most != matching.ratio
            limit = f" In so small a cohort, each had at most {most} controls." if is_cut else ""
            yield verdict(
                "matching",
                share,
                share + doubt >= LEAST_MATCHED,
                f"About {share:.0%} of the treated arm found a match at their own hospital.{limit}",
                "The figures are for them alone, and the rest may differ. Strata, or weighting without "
                "[matching], would keep everyone.",
            )
