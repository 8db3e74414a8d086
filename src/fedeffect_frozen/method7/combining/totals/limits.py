"""The limits that define what was estimated: an outcome's bounds, and the rows for which a patient counts.

Noise can hide a patient only if both are limited. A study may state them. Otherwise they follow from what
enough patients share, and the few who lie beyond them cannot be seen, so a warning names the limit itself.
"""

import math
from collections.abc import Iterator

from ...combining.estimate.types import OutcomeBounds, RowLimit
from ...messages.score.plan import ScorePlan
from ...study.model import Question


def row_limit(question: Question, plan: ScorePlan) -> RowLimit:
    if question.rows_per_patient:
        return RowLimit(question.rows_per_patient, "study", has_repeats=bool(plan.repeats))
    return RowLimit(math.floor(plan.headline.most_members), "privacy", has_repeats=bool(plan.repeats))


def row_warnings(question: Question, plan: ScorePlan) -> Iterator[str]:
    if plan.has_frequent_patients and not question.rows_per_patient:
        most = row_limit(question, plan).most
        yield (
            f"Some patients have far more rows than most. For privacy, each is limited to about {most:,} "
            "rows, and to fewer if her outcomes are far from the others'. To choose the limit, set "
            "`rows_per_patient`."
        )


def bounds_warnings(name: str, bounds: OutcomeBounds, *, is_main: bool) -> Iterator[str]:
    """For bounds that cut too few patients to tell from none."""
    if bounds.source == "profile":
        yield (
            f"Every figure for {name!r} counts a value outside {bounds.low:g} to {bounds.high:g} as the "
            f"nearer bound, which may change up to {bounds.cut_at_most:,} patients' values. If a few far "
            f"values matter, set `{'outcome' if is_main else 'secondary'}_bounds`."
        )
