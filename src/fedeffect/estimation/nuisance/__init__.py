"""The nuisance models: a learned shared map, a pooled fit, a local correction."""

from fedeffect.estimation.nuisance.bias import remaining_bias
from fedeffect.estimation.nuisance.correction import correct
from fedeffect.estimation.nuisance.predictor import Predictions, Predictor
from fedeffect.estimation.nuisance.rounds import Round, Shared, advance, begin
from fedeffect.estimation.nuisance.summaries import answer, check, shapes

__all__ = [
    "Predictions",
    "Predictor",
    "Round",
    "Shared",
    "advance",
    "answer",
    "begin",
    "check",
    "correct",
    "remaining_bias",
    "shapes",
]
