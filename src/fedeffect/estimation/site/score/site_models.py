"""The models with which a site scores a cohort: fitted on its rows, or on those of its `fit_cohort`."""

from contextlib import suppress

from msgspec.structs import replace

from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.messages.request import core_of, header_of, with_header
from fedeffect.estimation.site.cohort.encoded import EncodedCohort, encoded_cohort
from fedeffect.estimation.site.nuisance import correction
from fedeffect.estimation.site.nuisance.merging import for_rows
from fedeffect.estimation.site.nuisance.predictor import Predictor
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.exact.message import Message
from fedeffect.study.nesting import wider
from fedeffect.study.table import Table


def site_models(
    request: Message, cohort: EncodedCohort, table: Table, limits: Limits, workspace: Workspace
) -> Predictor:
    """The wider cohort's models if the study names one, and otherwise this cohort's own.

    A site that rescales a column does so by each cohort's own spread, so it cannot share models between them.
    """
    header = header_of(request)
    if header.fit_encoding is None or cohort.odd_columns:
        return _fitted(request, cohort, limits, workspace)
    header = replace(
        header,
        question=wider(header.question),
        encoding=header.fit_encoding,
        fit_encoding=None,
        conventions=(),
    )
    asked = with_header(request, header)

    def fit_wider() -> Predictor | None:
        with suppress(NotEstimable), encoded_cohort(header, table, limits, workspace) as rows:
            if not rows.odd_columns:
                return _fitted(asked, rows, limits, workspace)
        return None

    shared = workspace.memo.recall(
        ("wider models", core_of(asked), limits, *header.question.modifiers), fit_wider
    )
    return for_rows(shared, cohort.rows) if shared else _fitted(request, cohort, limits, workspace)


def _fitted(request: Message, cohort: EncodedCohort, limits: Limits, workspace: Workspace) -> Predictor:
    key = "models", core_of(request), limits, tuple(sorted(cohort.miscoded))
    return workspace.memo.recall(key, lambda: correction.correct(request, cohort))
