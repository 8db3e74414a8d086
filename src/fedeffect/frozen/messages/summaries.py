"""What makes a Score summary well formed."""

from fedeffect.frozen.exact.message import Message
from fedeffect.frozen.messages import layout
from fedeffect.frozen.messages.request import ScoreRequest
from fedeffect.frozen.messages.score import summary as score_summary


def check_summary(request: Message, site: str, summary: Message) -> None:
    """Raises BadSummary unless its shape, size and range are right."""
    layout.check_shapes(score_summary.shapes(ScoreRequest.read(request)), summary)
    score_summary.check(ScoreRequest.read(request), summary)
