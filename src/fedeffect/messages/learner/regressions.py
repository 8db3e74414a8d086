"""Which regressions a study's scores need, given its question and its encoding."""

from fedeffect.exact.random import hash64
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.problem import Covariate, Model, NuisanceProblem
from fedeffect.messages.proximal.measures import Measures
from fedeffect.study.model import Question

CENSORED = ("censored controls", "censored treated")
"""Each arm has a model of censoring to itself, since what biases an effect is how the arms' losses differ."""


def problem(question: Question, encoding: Encoding) -> NuisanceProblem:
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
        models += [Model("competing", "logistic", by_arm=True)] * bool(question.follow_up.competing)
        models += [Model("lived", "logistic", by_arm=True)]
    elif encoding.outcome.unknown:
        models += [Model("observed", "logistic", by_arm=True)]
    models += [Model(f"control {index}", "logistic") for index in range(len(question.negative_controls))]
    models += Measures(question, encoding).models
    covariates = tuple(column.covariate() for column in encoding.columns)
    covariates += (Covariate(),) * (len(encoding.plain) - encoding.tails)
    covariates += (Covariate(is_tail=True),) * encoding.tails + (Covariate(),) * len(encoding.crowded)
    seed = hash64(question.seed, question.cohort, question.treatment, question.outcome) >> 16
    return NuisanceProblem(covariates, tuple(models), question.features, seed)
