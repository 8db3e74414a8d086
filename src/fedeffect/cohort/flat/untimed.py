"""Counts that show whether a secondary outcome with no time of its own can share the main outcome's."""

import numpy as np

from fedeffect.cohort.flat.selection import first_rows, select, truth
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats
from fedeffect.study.model import Question
from fedeffect.study.other_outcomes import untimed
from fedeffect.study.table import Table, spans


def concurrent_events(question: Question, table: Table, workspace: Workspace) -> Floats:
    """The patients who ever had the main event. Then, for each such outcome, those who had it with the main
    one and without."""
    outcomes = untimed(question)
    counts = np.zeros(1 + 2 * len(outcomes))
    for span in spans(table) if outcomes else ():
        workspace.checkpoint()
        rows = np.flatnonzero(select(question, table, *span).kept)
        rows = rows[first_rows(table.keys(*span)[rows])]
        main = truth(question.outcome, table, *span).holds[rows]
        groups = [main]
        for text in outcomes:
            own = truth(text, table, *span).holds[rows]
            groups += [own & main, own & ~main]
        counts += np.count_nonzero(groups, axis=1)
    return counts
