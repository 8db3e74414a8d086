"""Finds a column that is blank throughout, where a study reads a blank as an answer.

`died_on IS NOT NULL` and `COALESCE(died, 0)` then say no for everyone, as a flag of zeros does.
"""

from collections.abc import Iterable

from fedeffect.cohort.vetting.unrecorded import is_exclusion
from fedeffect.disclosure.decisions import is_enough
from fedeffect.messages.cohort.fillers import LEAST_EXPECTED, SURELY_EXPECTED, Filled
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.derived import sources
from fedeffect.study.model import Question
from fedeffect.study.roles import conditions, formulas
from fedeffect.study.table import Table


def check(question: Question, conventions: Iterable[Filled], table: Table, limits: Limits) -> set[str]:
    """Refuses for an outcome or a common exclusion. Returns the other columns that the site lacks."""
    derived, lacking = formulas(question), set()
    blank = {column for column, kind in table.kinds.items() if kind == "blank"}
    never = {role for role, each in conditions(question) if sources(each.columns(), derived) <= blank}
    for each in (each for each in conventions if blank >= {each.column, *each.instead}):
        expected = int(each.least_share * table.rows)
        about = "blank column", each.column, each.least_share
        if each.role in ("outcome", "follow_up"):
            is_needed = each.is_usual or each.role in never
        else:
            is_needed = each.role == "cohort" and is_exclusion(each, question, table, limits)
        if is_needed and is_enough(expected, limits, *about, least=SURELY_EXPECTED):
            raise NotEstimable(
                f"Column {each.column!r} is blank throughout here, though not at other sites, so it seems "
                "not to be recorded. Check the site's extract and mapping."
            )
        if is_enough(expected, limits, *about, least=LEAST_EXPECTED):
            lacking.add(each.column)
    return lacking
