"""The size of the cohort at a site that cannot contribute, which counts against the coverage rule."""

import numpy as np
from msgspec.structs import replace

from fedeffect.cohort.flat.selection import select
from fedeffect.cohort.table.study_table import StudyTable
from fedeffect.cohort.vetting.columns import vet
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import Header
from fedeffect.study.roles import selection_of
from fedeffect.study.table import Table, spans


def count_cohort_rows(header: Header, site: str, table: Table, limits: Limits, workspace: Workspace) -> int:
    """An exact upper bound, whatever is wrong with other columns. It must not leave the site as it is.

    Raises as vetting does if a column that selects the cohort is at fault, since the count is then false.
    """
    question = selection_of(header.question)
    header = replace(header, question=question)
    table = StudyTable(table, header, site, workspace)
    vet(header, table, limits, workspace.store)
    rows = 0
    for span in spans(table):
        workspace.checkpoint()
        rows += int(np.count_nonzero(select(question, table, *span).kept))
    return rows
