"""The Profile summary: how many patients a site has, and roughly what each covariate looks like there."""

import msgspec
import numpy as np

from ...exact.message import Message
from ...messages import layout
from ...messages.cohort import distances
from ...messages.cohort.criteria import STEPS
from ...messages.cohort.description import (
    LARGEST,
    PROBABILITIES,
    Count,
    Kind,
    Level,
)
from ...messages.layout import MASKED
from ...messages.protocol import BadSummary
from ...messages.request import Header, Room
from ...study.outcomes import continuous_outcomes

Levels = list[tuple[Count, Level, Count]]


def described_outcomes(header: Header) -> tuple[str, ...]:
    """Continuous outcomes are described even if no covariate is, since their bounds must suit the cohort."""
    return () if header.dry_run else continuous_outcomes(header.question)


def shapes(header: Header) -> layout.Shapes:
    """The Profile summary's arrays, in which the last columns are the outcomes.

    `levels` is padded JSON: a list of (column, level, count), commonest first. `quantiles` has a row for each
    number, in their order, and then zeros.
    """
    outcomes = len(described_outcomes(header))
    columns = len(header.question.described) * (not header.counts_only) + max(outcomes, 1)
    room = Room(0, 2) if header.counts_only else header.room or Room(columns, layout.MOST_ROWS)
    tails: layout.Shapes = {
        "distances": ("int32", (outcomes, *distances.SHAPE)),
        "distance_noise": ("float64", (1,)),
    }
    clusters: layout.Shapes = {"design_doublings": ("uint8", (len(header.question.covariates),))}
    return {
        **(tails if outcomes else {}),
        **(clusters if header.question.cluster and not header.dry_run else {}),
        "rows": ("int64", (2,)),
        "attrition": ("int64", (len(STEPS),)),
        "sampled": ("int64", (1,)),
        "kinds": ("uint8", (columns,)),
        "counts": ("int32", (columns, 2)),  # blanks, and ones if it is a flag
        "quantiles": ("float64", (min(room.numbers + outcomes, columns), len(PROBABILITIES))),
        "spreads": ("float64", (columns,)),
        "levels": ("uint8", (min(room.level_bytes, 8192 + 96 * columns),)),
    }


def _unpack(summary: Message) -> Levels:
    try:
        return msgspec.json.decode(summary.arrays["levels"].tobytes(), type=Levels)
    except (ValueError, msgspec.DecodeError) as error:
        raise BadSummary("The summary is refused: its levels cannot be read.") from error


def check(summary: Message) -> None:
    layout.check_range(summary, "rows", 1, layout.MOST_ROWS)
    layout.check_range(summary, "attrition", MASKED, layout.MOST_ROWS)
    layout.check_range(summary, "sampled", 1, layout.MOST_ROWS)
    layout.check_range(summary, "kinds", min(Kind), max(Kind))
    layout.check_range(summary, "counts", 0, summary.arrays["sampled"][0])
    layout.check_range(summary, "quantiles", -LARGEST, LARGEST)
    layout.check_range(summary, "spreads", 0, LARGEST)
    layout.require((np.diff(summary.arrays["quantiles"]) >= 0).all(), "its quantiles are out of order")
    if "distance_noise" in summary.arrays:
        layout.check_range(summary, "distance_noise", 0, layout.MOST_ROWS)
    if "design_doublings" in summary.arrays:
        layout.check_range(summary, "design_doublings", 0, layout.MOST_ROWS.bit_length())
    columns, numbers = len(summary.arrays["kinds"]), np.count_nonzero(summary.arrays["kinds"] == Kind.NUMBER)
    layout.require(numbers <= len(summary.arrays["quantiles"]), "a number has no quantiles")
    layout.require(all(entry[0] < columns for entry in _unpack(summary)), "a level belongs to no column")
