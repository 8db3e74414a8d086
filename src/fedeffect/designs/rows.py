"""The rows that a design makes of a site's compiled cohort. Only a site loads this module."""

from typing import Literal, Protocol

from fedeffect.cohort.rows import Places
from fedeffect.designs.parts import part_of
from fedeffect.messages.cohort.encoding import Codes
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.omop.events import CohortTable

Use = Literal["learn", "count", "score"]
"""The models of the treatment and the main outcome; the Census and further outcomes' models; the scores."""


class View(CohortTable, Protocol):
    def codes(self, rows: Places) -> Codes:
        """Those of the design's `Models.covariates`."""

    def teaches(self, rows: Places) -> Mask:
        """Whether the models may learn from each. They predict for all."""


class Rows:
    def __init__(self, question: Question) -> None:
        self.question = question

    def view(self, table: CohortTable, use: Use) -> View | None:
        """What takes the table's place. Attrition and the sizes of the arms are still the table's."""
        return None


def rows_of(question: Question) -> Rows:
    return part_of(question.design.folder, Rows)(question)
