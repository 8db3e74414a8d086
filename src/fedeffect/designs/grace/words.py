"""How a report describes a grace period."""

from collections.abc import Iterator

from fedeffect.combining.estimate.types import Estimate
from fedeffect.designs import words

_CLONING = (
    "Hernán MA. How to estimate the effect of treatment duration on survival outcomes using observational "
    "data. BMJ 2018;360:k182."
)


class Words(words.Words):
    censors = True

    def weights(self) -> str:
        return "Weights are inverse probabilities of keeping to a strategy through the grace period"

    def protocol(self) -> Iterator[tuple[str, str]]:
        yield (
            "Assignment",
            "Each patient is cloned to both strategies, and a clone is censored when it departs from its "
            "own. An event or a death with no start on or before its day counts for both.",
        )
        yield (
            "Assignment",
            "Starting on a day is adjusted for the covariates of day 0, for discharge, and for the records "
            "and the latest measurements from before that day.",
        )

    def estimation(self, estimate: Estimate, cite: words.Cite) -> Iterator[str]:
        yield (
            f"We used cloning, censoring and weighting {cite(_CLONING)}, and assumed no unmeasured "
            "confounding of any day's choice."
        )
        yield from (sentence for _, sentence in self.protocol())
        yield from self.models(estimate, cite)
        yield (
            f"{self.weights()}, from that regression pooled over the days. The outcome's regression adjusted "
            "for chance imbalance on day 0, but would not make up for wrong weights."
        )
        yield from self.outcomes()
        if self.study.follow_up:
            yield "The Cox model's risk sets were weighted up for loss, since its ratio changes over time."

    def allowance(self) -> Iterator[str]:
        yield "The variance is by patient, and takes the weights as known."
        yield "Dates do not order a day's starts and events, so intervals allow for each order that fits."
        yield from super().allowance()
