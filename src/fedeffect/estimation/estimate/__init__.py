"""From a Score request and its summaries to the published estimate."""

from collections.abc import Mapping, Sequence

from fedeffect.estimation.estimate.types import Estimate, Interval
from fedeffect.estimation.protocol import Bystander
from fedeffect.exact.message import Message
from fedeffect.study.table import Table

METHOD = 1

__all__ = ["METHOD", "Estimate", "Interval", "PredictionError", "combine", "predict"]


class PredictionError(ValueError):
    """The profiles or the site do not fit the study."""


def combine(request: Message, summaries: Mapping[str, Message], bystanders: Sequence[Bystander]) -> Estimate:
    raise NotImplementedError


def predict(
    request: Message, summaries: Mapping[str, Message], profiles: Table, site: str | None = None
) -> list[Interval | None]:
    raise NotImplementedError
