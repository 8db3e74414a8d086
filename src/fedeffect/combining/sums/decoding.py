"""Decodes a checked Score summary into `SiteSums`, on the outcome's own scale."""

from fedeffect.combining.sums.types import (
    Excluded,
)
from fedeffect.exact.message import Message
from fedeffect.messages.layout import MASKED


def excluded_rows(summary: Message) -> Excluded | None:
    """The rows that each criterion excludes, from a dry run's summary or a Score summary."""
    arrays = summary.arrays
    return Excluded(arrays["excluded"], float(arrays["excluded_noise"][0])) if "excluded" in arrays else None


def lost_rows(summary: Message) -> tuple[int | None, ...]:
    """The rows lost at each attrition step, from a Profile or a Score summary. None is a masked count."""
    return tuple(None if count == MASKED else count for count in summary.arrays["attrition"].tolist())
