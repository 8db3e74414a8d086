"""The statistics, as pure functions: what a site computes, and what a coordinator does with it.

A study runs `first_step`, then `answer` at the sites and `next_step` in turn until a step is final.
`estimate.combine` turns that step's summaries into the estimate.
"""

from fedeffect.estimation.answers import answer, check_summary, cohort_rows, summary_bytes
from fedeffect.estimation.disclosure.protect import protect
from fedeffect.estimation.estimate.dry_run import count
from fedeffect.estimation.request import essence, question_of
from fedeffect.estimation.wider_plan import first_step, next_step

__all__ = [
    "answer",
    "check_summary",
    "cohort_rows",
    "count",
    "essence",
    "first_step",
    "next_step",
    "protect",
    "question_of",
    "summary_bytes",
]
