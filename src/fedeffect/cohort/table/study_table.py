"""A site's table as one study reads it."""

from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.cohort.table.cache import TableCache
from fedeffect.cohort.table.declared import AsDeclared
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.cohort.conventions import site_hash
from fedeffect.messages.request import Header
from fedeffect.study.table import Table


class StudyTable(WithBlanks):
    """The dictionary's entries are applied first, and the study's formulas to what they give."""

    def __init__(
        self,
        stored: Table,
        header: Header,
        site: str,
        workspace: Workspace,
        miscoded: frozenset[str] = frozenset(),
    ) -> None:
        cache = TableCache.of(stored, workspace)
        mark = site_hash(site)
        declared = AsDeclared(stored, header.dictionary.at_site(mark).columns, mark, cache)
        super().__init__(declared, header.question, declared.table_cache, miscoded)
        self.stored = stored
        self.site = site
