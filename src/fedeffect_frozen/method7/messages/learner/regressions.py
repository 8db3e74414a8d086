"""Which regressions a study's scores need, given its question and its encoding."""

import msgspec
import numpy as np

from ...exact.maths import Floats
from ...messages.learner.problem import Covariate, Model
from ...study.model import Estimand

TREATMENT, OUTCOME = 0, 1
GUIDES = slice(0, 2)
"""The places of the two models for which terms are sought. The others use the same terms."""

EVENT = "event"
"""The model of the event's hazard. The cohort's label in its place is the time at risk."""


CENSORED = ("censored controls", "censored treated")
"""Each arm has a model of censoring to itself, since what biases an effect is how the arms' losses differ."""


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


def tilt(propensity: Floats, estimand: Estimand) -> Floats:
    """How much a patient counts in the estimand's population."""
    match estimand:
        case "ate":
            return np.ones_like(propensity)
        case "att":
            return propensity
        case "overlap":
            return propensity * (1 - propensity)
