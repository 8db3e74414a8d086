"""What a dry run's summary holds beyond a Profile's: each criterion's losses, and the events."""

from fedeffect.frozen.messages import layout
from fedeffect.frozen.messages.cohort.criteria import criteria
from fedeffect.frozen.exact.message import Message
from fedeffect.frozen.study.model import Question


def shapes(question: Question) -> layout.Shapes:
    """The events are of both arms together, so that a dry run says nothing of the effect."""
    return {
        "excluded": ("int64", (len(criteria(question)), 2)),
        "excluded_noise": ("float64", (1,)),
        "events": ("int64", (int(question.outcome_type != "continuous"),)),
        "event_noise": ("float64", (1,)),
    }


def check(summary: Message) -> None:
    """Checks ranges. The count of events may be negative, because it has noise."""
    layout.check_range(summary, "events", -layout.MOST_ROWS, layout.MOST_ROWS)
    for name in ("excluded", "excluded_noise", "event_noise"):
        layout.check_range(summary, name, 0, layout.MOST_ROWS)
