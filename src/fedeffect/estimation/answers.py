"""What a site computes for each round, and what makes such a summary well formed."""

from functools import lru_cache

from fedeffect.estimation import layout, nuisance
from fedeffect.estimation.cohort import direction, dry_run, profile
from fedeffect.estimation.cohort.absent import WithBlanks
from fedeffect.estimation.cohort.common import Common
from fedeffect.estimation.cohort.criteria import with_excluded
from fedeffect.estimation.cohort.encoded import encoded_cohort
from fedeffect.estimation.cohort.vetting import vet
from fedeffect.estimation.protocol import Draft, Limits, NotEstimable, Workspace
from fedeffect.estimation.proximal import bridge_round
from fedeffect.estimation.request import ScoreRequest, header_of
from fedeffect.estimation.score import scoring
from fedeffect.estimation.score import summary as score_summary
from fedeffect.estimation.score.site_models import site_models
from fedeffect.exact.message import Message
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.table import Table


def answer(request: Message, site: str, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    """A pure function of the request, the site's name, its rows and its limits. May raise NotEstimable."""
    header = header_of(request)
    direction.check_named(header, site)
    table = WithBlanks(table, header.question, Common.of(table, workspace))
    try:
        if header.encoding is None:
            vet(header, table, limits, workspace.memo)
            draft = profile.answer(header.question, header.counts_only, table, limits, workspace)
            return (
                dry_run.added_to(draft, header.question, table, limits, workspace)
                if header.dry_run
                else draft
            )
        with encoded_cohort(header, table, limits, workspace) as cohort:
            if header.step == "score":
                direction.check(request, cohort)
                predictor = site_models(request, cohort, table, limits, workspace)
                draft = scoring.answer(ScoreRequest.read(request), cohort, predictor, limits, workspace)
                return with_excluded(draft, header.question, table, limits)
            if header.step == "bridge":
                return bridge_round.answer(request, cohort, limits)
            return nuisance.answer(request, site, cohort, limits)
    except ColumnMismatch as error:
        raise NotEstimable(str(error)) from error


def _shapes(request: Message, site: str) -> layout.Shapes:
    header = header_of(request)
    if header.step == "profile":
        further = dry_run.shapes(header.question) if header.dry_run else {}
        return {**profile.shapes(header.question, header.counts_only), **further}
    if header.step == "score":
        return _score_shapes(request)
    if header.step == "bridge":
        return bridge_round.shapes(request)
    return nuisance.shapes(request, site)


@lru_cache(maxsize=4)
def _score_shapes(request: Message) -> layout.Shapes:
    return score_summary.shapes(ScoreRequest.read(request))


def summary_bytes(request: Message, site: str) -> int:
    """The exact size of the site's encoded summary, whatever its rows."""
    return len(Message(arrays=layout.zeros(_shapes(request, site))).encode())


def check_summary(request: Message, site: str, summary: Message) -> None:
    """Raises BadSummary unless its shape, size and range are right."""
    layout.check_shapes(_shapes(request, site), summary)
    step = header_of(request).step
    if step == "profile":
        profile.check(summary)
        if header_of(request).dry_run:
            dry_run.check(summary)
    elif step == "score":
        score_summary.check(ScoreRequest.read(request), summary)
    elif step == "bridge":
        bridge_round.check(summary)
    else:
        nuisance.check(request, site, summary)


def cohort_rows(summary: Message) -> int:
    """From a Profile or a Score summary."""
    return int(summary.arrays["rows"].sum())
