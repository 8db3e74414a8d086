"""What a coordinator makes of a design's parts of the Census, for the Score request."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, ClassVar

from fedeffect.designs.parts import part_of
from fedeffect.exact.message import Message
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.messages.sums import Total
from fedeffect.study.model import Question

if TYPE_CHECKING:
    from fedeffect.planning.score_plan import Counted


class Plan:
    has_findings: ClassVar[bool] = False
    """Whether the estimate rests on its Census, which then carries the models and asks every site."""
    counts_subgroups_again: ClassVar[bool] = False
    """Whether it needs a Census under each set of the subgroups' models, and one of the subgroups alone."""

    def adapted(self, question: Question, plan: ScorePlan, counted: "Counted") -> ScorePlan:
        """The plan that was made for the whole cohort, as the design's own rows need it."""
        return plan

    def findings(self, request: Message, totals: Sequence[Total]) -> Message:
        """What the Score request carries beside the models that this Census had."""
        return Message()

    def with_subgroups(self, request: Message, totals: Sequence[Total]) -> Message:
        """The request of the subgroups' Census, with its findings."""
        return request


def plan_of(question: Question) -> Plan:
    return part_of(question.design.folder, Plan)()
