"""From a Score request and its summaries to the published estimate."""

from fedeffect.estimation.estimate.assemble import METHOD, PredictionError, combine, predict
from fedeffect.estimation.estimate.types import Estimate, Interval

__all__ = ["METHOD", "Estimate", "Interval", "PredictionError", "combine", "predict"]
