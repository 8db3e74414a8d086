"""What an estimate says of those who stand for the others on a grace period's last day."""

from collections.abc import Iterator

from fedeffect.combining.estimate.types import Diagnostic
from fedeffect.combining.totals.diagnostics import verdict
from fedeffect.combining.totals.positivity import MOST_WITHOUT_CHOICE
from fedeffect.designs import combine
from fedeffect.designs.grace import sums
from fedeffect.exact.maths import total
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.sealed import TAILS

_MOST_ON_START = 1.5  # a judgement


class Combine(combine.Combine):
    def diagnostics(self) -> Iterator[Diagnostic]:
        reading = self.network.everyone
        shares, ratios, *_ = sums.Findings.of(reading.totals.plan)
        discharged = shares[sums.DISCHARGED]
        is_common = discharged > MOST_WITHOUT_CHOICE + 3 * NOISE / float(total(reading.rows))
        yield verdict(
            "grace_period",
            shares[sums.STARTED_LAST],
            not is_common or shares[sums.STARTED_AT_HOME] > TAILS[0] * discharged,
            f"About {shares[sums.WAITED]:.0%} of patients came to the last day of grace with no start, and "
            f"the {shares[sums.STARTED_LAST]:.0%} who started on it stand for them in the treated arm. "
            f"Follow-up had ended with no start for {shares[sums.FOLLOWS_BOTH]:.0%}, who count in both arms.",
            f"{discharged:.0%} had been discharged with no start, and next to none of them started then. So "
            "overlap fails: the records do not show what a start after discharge would do.",
        )
        ratio = float(ratios.max())
        if ratio > _MOST_ON_START:
            yield Diagnostic(
                "same_day_events",
                ratio,
                "fail",
                f"{'Death' if ratios.argmax() == 2 else 'The outcome'} is at least {ratio:.1f} times as "
                "common on the day of a start as on such a day with none, and counts against the treated "
                "arm. If the treatment is often started because of it, the estimate is biased.",
            )
