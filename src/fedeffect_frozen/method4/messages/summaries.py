"""What makes a Score summary well formed."""

from ..exact.message import Message
from ..messages import layout
from ..messages.request import ScoreRequest
from ..messages.score import summary as score_summary


def check_summary(request: Message, site: str, summary: Message) -> None:
    """Raises BadSummary unless its shape, size and range are right."""
    layout.check_shapes(score_summary.shapes(ScoreRequest.read(request)), summary)
    score_summary.check(ScoreRequest.read(request), summary)
