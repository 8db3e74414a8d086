"""Refuses rows that the study's plan has no place for, and which would otherwise go unadjusted.

The planner allows for all that the participants have described or registered. So this befalls only a table
that it never saw, such as one that a late site has refreshed since. The limits are judgements. Each is above
the planner's own, so that a site which it has allowed for is not refused.
"""

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.cohort.flat.selection import Census
from fedeffect.disclosure.decisions import counted_by, is_enough
from fedeffect.messages.cohort.encoding import MOST_MERGED, Category, Encoding, Number
from fedeffect.messages.protocol import UNFORESEEN, Limits, NotEstimable
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Values, is_blank

SURE_CELLS = 3  # so many times the smallest cell shows in any description, whatever its rounding and noise
_MOST_UNCODED = 0.005  # of patients, whose value may have no code, or whose missing outcomes no model
_MOST_RARE, _LEAST_RARE = 0.2, 100  # the share and the count of patients in levels too rare to be named


def check_outcomes(question: Question, encoding: Encoding, census: Census, limits: Limits) -> None:
    """It reads only whether outcomes were recorded, and never their values."""
    if (
        question.follow_up
        or encoding.outcome.unknown
        or sum(census.unknown) <= _MOST_UNCODED * sum(census.rows)
    ):
        return
    about = "unforeseen outcomes", counted_by(question), question.outcome, question.derived or {}
    if is_enough(census.lost_patients[-1], limits, *about, least=SURE_CELLS * limits.min_cell):
        raise NotEstimable(
            f"The outcome {question.outcome!r} is missing for some patients here, and the study was planned "
            f"on tables in which it was not. {UNFORESEEN}."
        )


def check_values(column: Number | Category, values: Values, limits: Limits, about: object) -> None:
    """`values` has one for each patient. Refuses if too many share a code with those of another value."""
    sure = SURE_CELLS * limits.min_cell
    blanks = int(np.count_nonzero(is_blank(values)))
    if isinstance(column, Number):
        merged = {"uncoded": (0 if column.blanks else min(blanks, len(values) - blanks), _MOST_UNCODED, sure)}
    else:
        positions = column.positions(values)
        others = values[positions == len(column.levels)]
        unnamed = np.unique(others.codes if isinstance(others, Labels) else others, return_counts=True)[1]
        first = np.count_nonzero(positions == 0) * bool(column.levels)
        with_first = np.r_[first, blanks * (not column.blanks), unnamed * (not column.other)]
        merged = {
            "uncoded": (_beyond_commonest(with_first), _MOST_UNCODED, sure),
            "common": (_beyond_commonest(unnamed[unnamed >= sure]), MOST_MERGED, sure),
            "rare": (_beyond_commonest(unnamed), _MOST_RARE, _LEAST_RARE),
        }
    for kind, (patients, share, least) in merged.items():
        named = column.labels if isinstance(column, Category) else ()
        if patients and is_enough(
            patients, limits, kind, named, about, least=max(least, share * len(values))
        ):
            raise NotEstimable(
                f"The covariate {column.name!r} cannot be adjusted for here: it has blanks or values that "
                f"were in none of the tables on which the study was planned. {UNFORESEEN}, or "
                "recode it in the site's mapping."
            )


def _beyond_commonest(counts: ArrayLike) -> int:
    return int(np.sum(counts) - np.max(counts, initial=0))
