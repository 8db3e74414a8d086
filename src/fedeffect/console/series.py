"""How a series' comparison table reads, in the terminal, the console and notebooks."""

from collections.abc import Sequence

from fedeffect.console import wording
from fedeffect.console.exhibits import Forest, Line, TextTable, marks, with_columns
from fedeffect.console.guesses import guesses_table
from fedeffect.console.wording import Scale, figure
from fedeffect.wire.study_api import Figures, Member, OutcomeFigures, Series

_CAUTION = (
    "The shade is the first study's interval. The studies share patients, so their intervals are not "
    "independent, and none allows for the number of studies."
)
_STATES = {"unsubmitted": "not submitted"}


def published(series: Series) -> int:
    return sum(member.state == "published" for member in series.members)


def standing(series: Series) -> str:
    """The series' state for a reader, to whom one failed variant does not make the others fail."""
    if series.state in ("pending", "published") or not published(series):
        return series.state
    return f"published in part ({published(series)} of {len(series.members)})"


def comparisons(series: Series, *, linked: bool = False) -> list[TextTable]:
    """A forest plot for each measure of effect, since only effects on one scale can share an axis."""
    groups: dict[str, list[Member]] = {}
    for member in series.members:
        groups.setdefault(member.measure, []).append(member)
    return [_comparison(members, series.dry_run, linked) for members in groups.values()]


def guesses(series: Series) -> list[TextTable]:
    return [guesses_table(series.guesses)] * bool(series.guesses)


def _comparison(members: Sequence[Member], dry_run: bool, linked: bool) -> TextTable:
    scale = _scale(members[0])
    everyone = [member.figures for member in members]
    lines = [_line(member, scale, linked) for member in members]
    if dry_run:
        return TextTable("Cohorts", ["Study", "Rows", "Sites", "State"], lines)
    first = everyone[0].effect if everyone[0] else None
    table = TextTable(
        f"{scale.heading}, treated minus control",
        ["Study", "Rows", "Sites", "Effect (95% CI)"],
        lines,
        [_CAUTION] * bool(first),
        Forest.of(lines, scale, first) if any(line.marks for line in lines) else None,
    )
    return with_columns(table, everyone, wording.RATIOS)


def _scale(member: Member) -> Scale:
    is_risk = member.measure.startswith("Risk")
    return wording.RISK._replace(name=f"{member.measure},") if is_risk else Scale(member.measure)


def _line(member: Member, scale: Scale, linked: bool) -> Line:
    figures = member.figures
    cells = [wording.count(None)] * 2
    if figures:
        cells = [wording.count(figures.rows), figure(f"{figures.contributed:,} of {figures.sites:,}")]
    remarks = definition(member)
    if member.is_open or member.version > 1:
        remarks.insert(0, f"Version {member.version}" + "; late sites may add another" * member.is_open)
    return Line(
        member.name,
        [*cells, outcome(member, scale)],
        marks(main=figures.effect if figures else None),
        is_flagged=member.state not in ("published", "pending"),
        remark="; ".join(remarks),
        link=f"study?id={member.study}" * linked,
    )


def definition(member: Member) -> list[str]:
    """How it differs from the first study, and the limits of its main outcome's estimate."""
    figures = member.figures
    return [*member.changes, *(limits(figures, figures.outcomes[0]) if figures and figures.outcomes else ())]


def limits(figures: Figures, outcome: OutcomeFigures) -> list[str]:
    """What an estimate is for: the outcome's bounds, and the rows for which a patient counts."""
    bounds, most = outcome.outcome_bounds, figures.rows_per_patient
    return [
        *([wording.bounds(bounds.low, bounds.high)] if bounds else []),
        *([wording.row_limit(most)] if most else []),
    ]


def outcome(member: Member, scale: Scale | None = None) -> str:
    """A study's effect as text, or its state if it has none."""
    if member.figures and member.figures.effect:
        return (scale or Scale("")).text(member.figures.effect)
    return figure("counted" if member.figures else _STATES.get(member.state, member.state))


def _with_figures(warning: str, member: Member) -> str:
    """A warning, with the figures that it cites, since a comparison does not show them."""
    assert member.figures is not None
    cited = {"whole_network": member.figures.whole_network, "face_value": member.figures.face_value}
    ranges = [
        f" That range is {_scale(member).text(span)}."
        for field, span in cited.items()
        if span and f" {field}" in warning
    ]
    return wording.without_field_names(warning) + "".join(ranges)


def alerts(series: Series) -> list[tuple[str, list[str]]]:
    """Each failure and warning once, with the studies that have it."""
    found: dict[str, list[str]] = {}
    unfinished = f"It was never queued. Submit the file again with the key {series.key!r}."
    for member in series.members:
        sentences = [unfinished if member.state == "unsubmitted" else member.reason]
        sentences += [
            _with_figures(each, member) for each in (member.figures.warnings if member.figures else ())
        ]
        for sentence in filter(None, sentences):
            found.setdefault(sentence, []).append(member.name)
    return list(found.items())
