"""The models with which a site scores a cohort: fitted on its rows, or on those of its `fit_cohort`."""

from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from fedeffect.cohort.flat.encoded import EncodedCohort, encoded_cohort
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.message import Message, sha256
from fedeffect.learner.site import correction
from fedeffect.learner.site.merging import for_rows
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import core_of, header_of, with_header
from fedeffect.study.nesting import wider
from fedeffect.study.table import Table


class SiteModels(NamedTuple):
    predictor: Predictor
    key: str
    """Names all that the predictor was fitted from, apart from the table."""
    is_unplanned: bool
    """The shared models were made without this site."""


def site_models(
    request: Message,
    cohort: EncodedCohort,
    table: Table,
    limits: Limits,
    workspace: Workspace,
    is_unplanned: bool,
) -> SiteModels:
    """The wider cohort's models if the study names one, and otherwise this cohort's own.

    A site that rescales a column does so by each cohort's own spread, so it cannot share models between them.
    """
    core = core_of(request)
    header = header_of(core)
    if header.fit_encoding is None or cohort.is_rescaled:
        return _fitted(core, cohort, limits, workspace, is_unplanned)
    header = replace(header, question=wider(header.question), encoding=header.fit_encoding, fit_encoding=None)
    asked = with_header(core, header)

    def fit_wider() -> SiteModels | None:
        with suppress(NotEstimable), encoded_cohort(header, table, limits, workspace) as rows:
            if not rows.is_rescaled:
                return _fitted(asked, rows, limits, workspace, is_unplanned)
        return None

    if shared := workspace.memo.recall(("wider models", _key(asked, limits, is_unplanned)), fit_wider):
        return shared._replace(predictor=for_rows(shared.predictor, cohort.rows))
    return _fitted(core, cohort, limits, workspace, is_unplanned)


def _fitted(
    core: Message, cohort: EncodedCohort, limits: Limits, workspace: Workspace, is_unplanned: bool
) -> SiteModels:
    key = _key(core, limits, cohort.coding, is_unplanned)
    return SiteModels(
        workspace.memo.recall(("models", key), lambda: correction.correct(core, cohort, is_unplanned)),
        key,
        is_unplanned,
    )


def _key(core: Message, *others: object) -> str:
    return sha256(core.encode() + repr(others).encode())
