"""A screen's table of every estimate, in the order and with the filters that its reader chose."""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple
from urllib.parse import urlencode

from fedeffect.console import wording
from fedeffect.console.exhibits import Line, TextTable
from fedeffect.console.screens import cell_of, main_ratio, measure_of
from fedeffect.console.series import limits
from fedeffect.wire.study_api import ArmCounts, Check, Figures, Member, OutcomeFigures, Series, Span

MOST_LINES = 1000  # on a page; a judgement


class _Row(NamedTuple):
    member: Member
    figures: Figures
    outcome: OutcomeFigures

    @property
    def is_sound(self) -> bool:
        return all(each and each.passes for each in (self.figures.balance, self.figures.equipoise))

    @property
    def is_marked(self) -> bool:
        return self.outcome.role != "negative_control" and bool(cell_of(self.outcome, self.member).shade)

    @property
    def calibrated(self) -> Span | None:
        is_timed = self.figures.outcome_type == "survival"
        return self.outcome.calibrated_hazard_ratio if is_timed else self.outcome.calibrated_risk_ratio

    def along(self, sign: int) -> tuple[bool, float]:
        """Ratios come before differences, which are on other scales, and a row with neither comes last."""
        ratio = main_ratio(self.outcome, self.member)
        span = ratio or self.outcome.effect
        return not ratio, sign * span.estimate if span else math.inf


ORDERS: Mapping[str, tuple[str, Callable[[_Row], tuple[object, ...]]]] = {
    "": ("By pair", lambda _: ()),
    "outcome": ("By outcome", lambda row: (row.outcome.outcome,)),
    "highest": ("Highest first", lambda row: row.along(-1)),
    "lowest": ("Lowest first", lambda row: row.along(1)),
}
FILTERS: Mapping[str, tuple[str, Callable[[_Row], bool]]] = {
    "": ("All", lambda _: True),
    "marked": ("Marked", lambda row: row.is_marked),
    "sound": ("With balance and equipoise", lambda row: row.is_sound),
    "both": ("Both", lambda row: row.is_marked and row.is_sound),
    "controls": ("Negative controls", lambda row: row.outcome.role == "negative_control"),
}


class View(NamedTuple):
    """The part of a page's address that follows the series' id. An empty or unknown value chooses nothing."""

    arm: str = ""
    outcome: str = ""
    show: str = ""
    sort: str = ""

    @classmethod
    def of(cls, query: Mapping[str, str]) -> "View":
        return cls._make(query.get(name, "") for name in cls._fields)

    def address(self, series: Series, **changes: str) -> str:
        chosen = {name: value for name, value in (self._asdict() | changes).items() if value}
        return f"series?{urlencode({'id': series.series} | chosen)}"


UNCHOSEN = View()


def every_estimate(series: Series, view: View | None = None) -> TextTable:
    """Without a view, it is whole and has no links, as a report needs it."""
    arm, outcome, show, sort = view or UNCHOSEN
    is_shown, order = FILTERS.get(show, FILTERS[""])[1], ORDERS.get(sort, ORDERS[""])[1]
    members = [
        each for each in series.members if each.pair and arm in (each.pair.target, each.pair.comparator)
    ]
    rows = [
        row
        for member in members or series.members
        if member.figures
        for each in member.figures.outcomes
        if outcome in ("", each.outcome) and is_shown(row := _Row(member, member.figures, each))
    ]
    rows.sort(key=order)
    notes = [
        "Counts are crude. Effects are adjusted, and have 95% intervals. Risks are per 1,000. The calibrated "
        "ratio allows for the bias in the pair's negative controls. Balance is the largest standardised "
        "difference after weighting, and equipoise is the share of patients with a preference score from "
        "0.3 to 0.7."
    ]
    if view and len(rows) > MOST_LINES:
        notes.insert(0, f"These are the first {MOST_LINES:,} of {len(rows):,}. The CSV file has them all.")
    lines = [_line(row, bool(view)) for row in rows[: MOST_LINES if view else None]]
    headings = ["Outcome", "Target events / rows", "Comparator events / rows", "Difference"]
    headings += ["Risk ratio", "Hazard ratio", "Calibrated ratio", "Balance", "Equipoise"]
    return TextTable("Every estimate", headings, lines, notes if lines else ["No estimate matches."])


def _line(row: _Row, is_linked: bool) -> Line:
    member, figures, each = row
    is_mean = measure_of(member) == "mean difference" and each.role != "negative_control"
    ratios = each.risk_ratio, each.hazard_ratio, row.calibrated
    cells = [_counts(each.treated), _counts(each.control)]
    cells.append((wording.Scale("Mean") if is_mean else wording.RISK).text(each.effect))
    cells += [wording.ratio(span) if span else "" for span in ratios]
    cells.append(_checked(figures.balance, lambda value: wording.number(value, 2)))
    cells.append(_checked(figures.equipoise, wording.percent))
    return Line(
        each.outcome + " (negative control)" * (each.role == "negative_control"),
        cells,
        is_flagged=any(check and not check.passes for check in (figures.balance, figures.equipoise)),
        remark="; ".join([member.name, *limits(figures, each)]),
        link=f"study?{urlencode({'id': member.study})}#diagnostics" * is_linked,
    )


def _counts(arm: ArmCounts | None) -> str:
    return f"{wording.count(arm.events)} / {wording.count(arm.rows)}" if arm else ""


def _checked(check: Check | None, text: Callable[[float], str]) -> str:
    return wording.figure(text(check.value) + " fails" * (not check.passes)) if check else ""
