"""From a Score request and its summaries to the published estimate."""

from fedeffect.estimation.estimate.assemble import (
    PredictionError,
    combine,
    effects_or_causes,
    intervals_of,
    predict,
)
from fedeffect.estimation.estimate.types import Estimate, Interval
from fedeffect.estimation.methods import METHOD

__all__ = [
    "METHOD",
    "Estimate",
    "Interval",
    "PredictionError",
    "combine",
    "effects_or_causes",
    "intervals_of",
    "predict",
]
