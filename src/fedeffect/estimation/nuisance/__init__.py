"""The nuisance models: a learned shared map, a pooled fit, a local correction."""

from fedeffect.estimation.nuisance.bias import BIAS_TERMS, Predictions, bias_terms
from fedeffect.estimation.nuisance.correction import Predictor, correct
from fedeffect.estimation.nuisance.rounds import Round, Shared, advance, begin
from fedeffect.estimation.nuisance.summaries import answer, check, shapes

__all__ = [
    "BIAS_TERMS",
    "Predictions",
    "Predictor",
    "Round",
    "Shared",
    "advance",
    "answer",
    "begin",
    "bias_terms",
    "check",
    "correct",
    "shapes",
]
