"""How a report describes matching and strata."""

from collections.abc import Iterator

from fedeffect.combining.estimate.types import Estimate
from fedeffect.console.form.fields import Field
from fedeffect.designs import words
from fedeffect.designs.matching.section import USUAL_CALIPER

_MATCHING = (
    "Rosenbaum PR, Rubin DB. The central role of the propensity score in observational studies for causal "
    "effects. Biometrika 1983;70:41-55."
)


class Words(words.Words):
    fields = (
        Field(
            "matching",
            "Match or stratify on the propensity score",
            "Within each hospital. Otherwise patients are weighted, which uses all of them.",
            within=(
                Field("matching.ratio", "Most controls for each treated patient", default=1),
                Field(
                    "matching.caliper",
                    "Caliper",
                    "In standard deviations of the logit.",
                    default=USUAL_CALIPER,
                ),
                Field("matching.strata", "Or: the number of strata", "Such as 5."),
            ),
        ),
    )

    def population(self) -> str:
        assert self.study.matching
        return (
            "in the treated patients who were matched" if self.study.matching.ratio else super().population()
        )

    def weights(self) -> str:
        assert self.study.matching
        if self.study.matching.ratio:
            return "After weighting means after matching, and a treated patient's controls share her weight"
        return f"{super().weights()}, by the share of each stratum that was treated"

    def protocol(self) -> Iterator[tuple[str, str]]:
        matching = self.study.matching
        assert matching
        if matching.strata:
            how = f"put in {matching.strata} strata of equal size, by their propensity score"
        else:
            controls = f"up to {matching.ratio} controls" if matching.ratio != 1 else "one control"
            how = (
                f"matched without replacement, each treated patient in random order to {controls}, within "
                f"{matching.caliper:g} standard deviations of the logit of the propensity score"
            )
        yield "Assignment", f"Within each hospital, patients are {how}."

    def estimation(self, estimate: Estimate, cite: words.Cite) -> Iterator[str]:
        yield f"We used one propensity score {cite(_MATCHING)}, and assumed no unmeasured confounding."
        yield from (sentence for _, sentence in self.protocol())
        yield from self.models(estimate, cite)
        yield (
            "The arms' means and risks are those of these patients. The outcome's model was not used to "
            "adjust them, except for censored or missing outcomes and for weights that privacy limits."
        )
        yield from self.outcomes()

    def allowance(self) -> Iterator[str]:
        yield (
            "The variance is that of the outcome's residuals. Each interval was moved by the imbalance that "
            "was left in the outcome's predictions, and the estimate was not."
        )
