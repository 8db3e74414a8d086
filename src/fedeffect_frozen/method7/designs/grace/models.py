"""The model of the treatment is of starting on a day, so it also reads that day and any discharge."""

from ...designs import models
from ...designs.grace.section import Grace
from ...messages.cohort.encoding import Encoding
from ...messages.learner.problem import Covariate
from ...study.model import Question


class Models(models.Models):
    features = 0  # a patient's weights are multiplied, and so would be the chance in these corrections

    def __init__(self, question: Question, encoding: Encoding) -> None:
        super().__init__(question, encoding)
        assert isinstance(question.design, Grace)
        self.usual_rows = days = question.design.days + 1
        self.covariates = (Covariate(levels=days), Covariate(levels=2))
