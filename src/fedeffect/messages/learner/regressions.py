"""Which regressions a study's scores need, given its question and its encoding."""

import msgspec
import numpy as np

from fedeffect.designs.models import models_of
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import hash64
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.problem import Covariate, Model
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Estimand, Question

TREATMENT, OUTCOME = 0, 1
GUIDES = slice(0, 2)
"""The places of the two models for which terms are sought. The others use the same terms."""

EVENT = "event"
"""The model of the event's hazard. The cohort's label in its place is the time at risk."""


CENSORED = ("censored controls", "censored treated")
"""Each arm has a model of censoring to itself, since what biases an effect is how the arms' losses differ."""
OBSERVED = ("observed controls", "observed treated")
"""The same for the chance that an outcome with no time is recorded."""


class Problem(msgspec.Struct, frozen=True):
    """Everything that the learner needs to know of a study. `features` None lets it choose.

    The seed also picks the sites that do the heavier work, so it should differ between questions.
    """

    covariates: tuple[Covariate, ...]
    models: tuple[Model, ...]
    features: int | None
    seed: int
    estimand: Estimand
    trim: tuple[float, float] | None = None
    usual_rows: int | msgspec.UnsetType = msgspec.UNSET
    """In the treatment's model, so many of one patient's are usual: her labels decide their number."""

    @property
    def guides(self) -> tuple[int, ...]:
        """The places of the models that guide the map."""
        return tuple(m for m, model in enumerate(self.models) if model.guides)


def is_kept(trim: tuple[float, float] | None, propensity: Floats) -> Mask:
    low, high = trim or (0.0, 1.0)
    return (propensity >= low) & (propensity <= high)


def with_level_mixes(question: Question, encoding: Encoding) -> tuple[int, ...]:
    """The crowded covariates for which the models also read each level's mix of the others."""
    return encoding.crowded if models_of(question, encoding).reads_site_fits else ()


def problem_of(question: Question, encoding: Encoding, estimand: Estimand) -> Problem:
    """The regressions that the scores need. A site's `Block.labelled` gives their labels, in this order."""
    continuous = question.outcome_type == "continuous"
    models = [
        Model("treatment", "logistic", guides=True),
        Model(
            "outcome",
            "identity" if continuous else "logistic",
            by_arm=True,
            guides=True,
        ),
    ]
    if question.follow_up:
        models += [Model(name, "log") for name in CENSORED]
        models += [Model("competing", "log", by_arm=True)] * bool(question.follow_up.competing)
        models += [Model(EVENT, "log", by_arm=True)]
    elif encoding.outcome.unknown:
        models += [Model(name, "logistic") for name in OBSERVED]
    design = models_of(question, encoding)
    models += design.models
    covariates = tuple(column.covariate() for column in encoding.columns)
    covariates += (Covariate(),) * (len(encoding.plain) - encoding.tails)
    covariates += (Covariate(is_tail=True),) * encoding.tails + (Covariate(),) * len(encoding.crowded)
    mixed = with_level_mixes(question, encoding)
    covariates += (Covariate(),) * len(mixed)
    if effects := dict(encoding.design_effects):
        sources = *range(len(encoding.columns)), *encoding.plain, *encoding.crowded, *mixed
        covariates = tuple(
            msgspec.structs.replace(covariate, design_effect=effects.get(source, msgspec.UNSET))
            for covariate, source in zip(covariates, sources, strict=True)
        )
    covariates += design.covariates
    seed = hash64(question.seed, question.cohort, question.treatment, question.outcome) >> 16
    features = question.features or design.features
    return Problem(
        covariates, tuple(models), features, seed, estimand, question.trim or None, design.usual_rows
    )


def tilt(propensity: Floats, estimand: Estimand) -> Floats:
    """How much a patient counts in the estimand's population."""
    match estimand:
        case "ate":
            return np.ones_like(propensity)
        case "att":
            return propensity
        case "overlap":
            return propensity * (1 - propensity)
