"""How a report describes a design."""

from collections.abc import Callable, Iterator
from pkgutil import iter_modules
from typing import ClassVar

from fedeffect import designs
from fedeffect.combining.estimate.types import Estimate
from fedeffect.console.form.fields import Field
from fedeffect.console.wording import POPULATIONS, plural
from fedeffect.designs.parts import part_of
from fedeffect.study.model import Study

Cite = Callable[[str], str]
"""Gives a reference's number in brackets."""

DOUBLY_ROBUST = "Funk MJ, et al. Doubly robust estimation of causal effects. Am J Epidemiol 2011;173:761-7."
_TILTING = (
    "Li F, et al. Balancing covariates via propensity score weighting. J Am Stat Assoc 2018;113:390-400."
)
_LASSO = (
    "Tian Y, et al. Evaluating large-scale propensity score performance through real-world and synthetic "
    "data experiments. Int J Epidemiol 2018;47:2005-14."
)
_BALANCING = "Hirshberg DA, Wager S. Augmented minimax linear estimation. arXiv:1712.00038."
_FEATURES = (
    "Rahimi A, Recht B. Random features for large-scale kernel machines. Adv Neural Inf Process Syst 2007;20."
)
WEIGHTS = {
    "ate": "Weights are inverse probabilities of treatment",
    "att": "The controls are weighted to resemble the treated",
    "overlap": "Each patient is weighted by the probability of being in the other arm",
}


class Words:
    fields: ClassVar[tuple[Field, ...]] = ()
    """Its part of the console's form."""
    censors: ClassVar[bool] = False
    """Whether a patient leaves an arm when she departs from its strategy."""

    def __init__(self, study: Study) -> None:
        self.study = study

    def population(self) -> str:
        return POPULATIONS[self.study.resolved_estimand]

    def weights(self) -> str:
        return WEIGHTS[self.study.resolved_estimand]

    def protocol(self) -> Iterator[tuple[str, str]]:
        """Each sentence, after the part of a trial's protocol that it belongs to."""
        yield from ()

    def estimation(self, estimate: Estimate, cite: Cite) -> Iterator[str]:
        """The sentences of a paper's methods."""
        study = self.study
        yield (
            f"We used augmented inverse probability weighting, which is doubly robust {cite(DOUBLY_ROBUST)}, "
            "and assumed no unmeasured confounding. All patients counted in the estimate."
        )
        yield from self.models(estimate, cite)
        yield f"{self.weights()} {cite(_TILTING)}."
        if study.covariates and estimate.features:
            yield (
                f"The weights were corrected {cite(_BALANCING)} to balance the models' terms and "
                f"{plural(estimate.features, 'random Fourier feature')} {cite(_FEATURES)}."
            )
        yield from self.outcomes()

    def models(self, estimate: Estimate, cite: Cite) -> Iterator[str]:
        yield (
            "A logistic regression of the treatment and a regression of the outcome were fitted across "
            "hospitals, on a random sample of hospitals and patients if the cohort was very large. Nonlinear "
            "terms and interactions were added where the residuals called for them, and each hospital had "
            "its own shrunken intercept and slopes."
        )
        if history := estimate.history:
            yield (
                "Both adjusted for the patients' histories, by their number of coded concepts and a "
                f"large-scale propensity score {cite(_LASSO)}, whose lasso kept "
                f"{plural(history.selected, 'flag')}."
            )

    def outcomes(self) -> Iterator[str]:
        if self.study.follow_up:
            yield (
                "Cumulative incidence is from weighted Aalen-Johansen curves that end at the estimated "
                "risk. The hazard ratio is marginal and cause-specific, from a weighted Cox model of the "
                "treatment alone, with time grouped in intervals."
            )
        if self.study.secondary_outcomes or self.study.negative_controls:
            yield "Secondary outcomes and negative controls used the same weights, each with its own model."

    def allowance(self) -> Iterator[str]:
        """How intervals allow for bias."""
        yield (
            "To allow for bias that the models leave, each was extended by twice the distance that the last "
            "refinements (the weakest terms and the balancing) moved the estimate, in that direction. This "
            "rule was chosen by simulation and is no bound. It does not move the estimate."
        )


def words_of(study: Study) -> Words:
    return part_of(study.design.folder, Words)(study)


def every_field() -> tuple[Field, ...]:
    folders = sorted(each.name for each in iter_modules(designs.__path__) if each.ispkg)
    return tuple(field for folder in folders for field in part_of(folder, Words).fields)
