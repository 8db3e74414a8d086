"""A dry run's counts: each site's from its summary, and the network's from the totals."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from fedeffect.combining.estimate import omop
from fedeffect.combining.estimate.types import Totals
from fedeffect.combining.totals.attrition import by_criterion, steps
from fedeffect.combining.totals.batches import added
from fedeffect.combining.totals.counts import shown, shown_events
from fedeffect.combining.totals.sites import UNOPENED, reconciled
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.dry_run_summary import dry_run_layout
from fedeffect.messages.layout import MASKED
from fedeffect.messages.sealed import protection_in
from fedeffect.messages.sums import Total
from fedeffect.study.model import Question


def count(
    question: Question, summaries: Mapping[str, Message], totals: Sequence[Total]
) -> tuple[dict[str, dict[str, Any]], Totals]:
    """Each site's figures, and the network's. Events are given only for the network."""
    layout = dry_run_layout(question)
    nobody = layout.read(np.zeros(layout.size, np.int64), (), floor=0, noise_scale=0)
    parts = added([nobody, *totals], "further rows", "lost", "excluded", "events")
    assert parts is not None
    further, lost, excluded, events = parts
    arms = sum((total.patients for total in totals if total.sums), further.values)
    control, treated = (max(round(arm), 0) for arm in arms.tolist())
    rows = control + treated
    *dropped, unknown = shown(lost.values, lost.variances, lost.min_cell).tolist()
    attrition = steps(rows, [*dropped, min(unknown, rows)])
    by_criteria = shown(excluded.values, excluded.variances, excluded.min_cell)
    by_site = {site: summaries[site].arrays["rows"].tolist() for site in sorted(summaries)}
    for arm, in_arm in enumerate((control, treated) if further.sites else ()):
        stated = {site: by_site[site][arm] for site in sorted(further.sites)}
        for site, moved in reconciled(stated, in_arm).items():
            by_site[site][arm] = moved
    figures = {site: _of_site(summaries[site], *arms) for site, arms in by_site.items()}
    for site in figures.keys() - further.sites:
        figures[site] |= {"status": "not_estimable", "reason": UNOPENED}
    counted = Totals(
        outcome_type=question.outcome_type,
        rows=rows,
        treated=treated,
        control=control,
        events=shown_events(
            round(float(events.values.sum())), rows, float(events.variances.sum()), events.min_cell
        ),
        attrition=attrition,
        criteria=by_criterion(question, attrition, by_criteria, float(lost.variances[0]), lost.min_cell),
    )
    if question.intake.has_provenance:
        warnings = tuple(omop.describe(question, summaries)[1])
        counted = replace(counted, warnings=warnings, concept_sets=omop.account(question, summaries))
    return figures, counted


def _of_site(summary: Message, control: int, treated: int) -> dict[str, Any]:
    """A site states an arm of too few patients as its smallest cell, which is then not shown."""
    lost = [None if rows == MASKED else rows for rows in summary.arrays["attrition"].tolist()]
    figures = {"rows": control + treated, "attrition": steps(control + treated, lost)}
    if min(control, treated, *summary.arrays["rows"]) > protection_in(summary).min_cell:
        figures |= {"treated": treated, "control": control}
    return figures
