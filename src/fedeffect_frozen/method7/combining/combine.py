"""The estimate and its predictions, each a pure function of a Score round and its opening."""

from collections.abc import Mapping, Sequence

from msgspec import UNSET, structs

from ..combining.estimate import omop
from ..combining.estimate.types import Estimate, Interval
from ..combining.totals import assemble as from_totals
from ..combining.totals.predicting import predicted
from ..disclosure.sealing.totals import totals_of
from ..exact.message import Message, sha256
from ..messages.protocol import NonContributor
from ..messages.request import question_of
from ..messages.summaries import cohort_rows
from ..study.table import Table

UNOPENED = "It answered, but there are too few patients in an arm for the total that holds its sums to open."


def combine(
    request: Message,
    summaries: Mapping[str, Message],
    non_contributors: Sequence[NonContributor],
    opening: Message | None = None,
) -> Estimate:
    """The estimate from each contributing site's summary. The order of the sites does not matter."""
    question = question_of(request)
    totals = totals_of(request, summaries, opening)
    closed = {site for total in totals if not total.sums for site in total.sites}
    set_aside = [
        NonContributor(site=site, status="not_estimable", reason=UNOPENED, rows=cohort_rows(summaries[site]))
        for site in sorted(closed)
    ]
    summaries = {site: summaries[site] for site in summaries if site not in closed}
    opened = [total for total in totals if total.sums]
    estimate = from_totals.combine(request, summaries, opened, [*non_contributors, *set_aside])
    if question.intake.has_provenance:
        sources, cautions = omop.describe(question, summaries)
        unadjusted = [] if estimate.history else [omop.adjustment_warning(question)]
        cautions = [*unadjusted, *estimate.warnings, *cautions]
        labels = omop.labels(question, summaries)
        estimate = structs.replace(estimate, omop=sources, labels=labels, warnings=tuple(cautions))
        estimate = structs.replace(estimate, concept_sets=omop.account(question, summaries))
    return structs.replace(estimate, opening=sha256(opening.encode()) if opening else UNSET)


def effects_or_causes(
    request: Message,
    summaries: Mapping[str, Message],
    profiles: Table,
    site: str | None,
    opening: Message | None = None,
) -> list[Interval | str]:
    """For each row of modifiers, over all patients or at one site: the effect, or why there is none."""
    return predicted(request, summaries, totals_of(request, summaries, opening), profiles, site)
