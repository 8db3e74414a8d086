"""A dry run's counts, from its summaries."""

import math
from collections.abc import Mapping
from typing import Any

from msgspec import UNSET

from fedeffect.combining.estimate import omop
from fedeffect.combining.estimate.attrition import by_criterion, steps
from fedeffect.combining.estimate.estimands import shown_events
from fedeffect.combining.estimate.types import Totals
from fedeffect.combining.sums.decoding import excluded_rows, lost_rows
from fedeffect.exact.message import Message
from fedeffect.study.model import Question


def count(question: Question, summaries: Mapping[str, Message]) -> tuple[dict[str, dict[str, Any]], Totals]:
    """Each site's figures, and the network's. Events are given only for the network."""
    sent, sites = [summaries[site] for site in sorted(summaries)], {}
    for site, summary in zip(sorted(summaries), sent, strict=True):
        control, treated = summary.arrays["rows"].tolist()
        lost = steps(control + treated, [lost_rows(summary)])
        sites[site] = {"rows": control + treated, "treated": treated, "control": control, "attrition": lost}
    rows, treated = (sum(site[name] for site in sites.values()) for name in ("rows", "treated"))
    events = sum(int(summary.arrays["events"].sum()) for summary in sent)
    noise = math.fsum(summary.arrays["event_noise"][0] for summary in sent)
    lost = steps(rows, [*map(lost_rows, sent)])
    return sites, Totals(
        outcome_type=question.outcome_type,
        rows=rows,
        treated=treated,
        control=rows - treated,
        events=shown_events(events, rows, noise),
        attrition=lost,
        criteria=by_criterion(question, lost, [*map(excluded_rows, sent)]),
        warnings=tuple(omop.describe(question, summaries)[1]) if question.is_omop else UNSET,
    )
