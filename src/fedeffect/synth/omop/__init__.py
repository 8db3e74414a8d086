"""A synthetic network of OMOP sites with known effects. journal/synthetic-omop.md explains its design.

network = make_network([500] * 200, seed=1, treatments=("alfazide", "bravozide"))
write(network, Path("sites"))                        # tables, study files and truth.json
truth = true_effects(network, Question(on_treatment=True))
truth.effect("heart_failure", estimand="att").hazard_ratio
"""

from fedeffect.synth.omop.files import write
from fedeffect.synth.omop.network import SCENARIOS, Hospital, Network, make_network, uneven_sizes
from fedeffect.synth.omop.questions import QUESTIONS, SUBGROUPS, Question
from fedeffect.synth.omop.truth import Effect, Truth, cohort, true_effects
from fedeffect.synth.omop.vocabulary import DIABETES_DRUGS, NEGATIVE_CONTROLS, OUTCOMES

__all__ = [
    "DIABETES_DRUGS",
    "NEGATIVE_CONTROLS",
    "OUTCOMES",
    "QUESTIONS",
    "SCENARIOS",
    "SUBGROUPS",
    "Effect",
    "Hospital",
    "Network",
    "Question",
    "Truth",
    "cohort",
    "make_network",
    "true_effects",
    "uneven_sizes",
    "write",
]
