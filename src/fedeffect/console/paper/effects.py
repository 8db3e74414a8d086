"""The effect: over time, on each outcome, and for each kind of patient."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

from fedeffect.combining.estimate import types as t
from fedeffect.console.exhibits import Axis, Chart, Forest, Line, TextTable, curve, marks, with_columns
from fedeffect.console.paper.answer import Paper
from fedeffect.console.wording import (
    POPULATIONS,
    RATIOS,
    Bounded,
    Scale,
    count,
    figure,
    level,
    number,
    p_value,
    ratio,
)

_IN_A_YEAR = {"hours": 8766, "days": 365.25, "weeks": 365.25 / 7, "months": 12, "years": 1}
_CRUDE = "Counts are crude and approximate, and a dash is too few to show."
_ADJUSTED = "Estimates are adjusted, with 95% confidence intervals."


def forest_of(
    title: str, kind: str, values: Mapping[str, Bounded | None], scale: Scale, *notes: str
) -> TextTable:
    """A forest plot of named intervals."""
    lines = [Line(name, [scale.text(value)], marks(main=value)) for name, value in values.items()]
    return TextTable(title, [kind, f"{scale.heading} (95% CI)"], lines, notes, Forest.of(lines, scale))


def curves(paper: Paper) -> Chart | None:
    if paper.estimate.survival is None:
        return None
    points = paper.estimate.survival.curve
    origin = max(0.0, round(2 * points[0].time - points[1].time, 9)) if len(points) > 1 else 0.0  # a landmark
    none = t.Interval(0.0, 0.0, 0.0)
    arms = paper.estimate.arms
    points = (
        t.SurvivalPoint(origin, none, none, none, t.AtRisk(arms.treated.rows, arms.control.rows)),
        *points,
    )
    layers = curve([(point.time, point.treated) for point in points], "main", paper.arms[0])
    layers += curve([(point.time, point.control) for point in points], "other", paper.arms[1])
    beneath = []
    if points[-1].at_risk:
        for name, arm in zip(paper.arms, ("treated", "control"), strict=True):
            beneath.append(Line(f"{name}, at risk", [count(getattr(point.at_risk, arm)) for point in points]))
    lines = []
    for place, point in enumerate(points[1:], 1):
        risks = map(paper.level.text, (point.treated, point.control, point.difference))
        lines.append(Line(f"{point.time:g}", [*(each.cells[place] for each in beneath), *risks]))
    time = Scale("Time", paper.time_unit)
    headings = [time.heading, *(each.name for each in beneath), *_by_arm(paper, paper.level.heading)]
    notes = [_ADJUSTED, *[_CRUDE] * bool(beneath)]
    top = max(risk for layer in layers for _, risk in layer.points) or 1.0
    return Chart(
        Axis(origin, points[-1].time, time),
        Axis(0, 1.05 * top, paper.level),
        layers,
        [(point.time, number(point.time)) for point in points[::2]],
        [Line(each.name, each.cells[::2]) for each in beneath],
        title=f"Cumulative incidence of {paper.outcome}",
        notes=notes,
        table=TextTable("Risk over time", [*headings, paper.difference.heading], lines, notes),
    )


def _by_arm(paper: Paper, heading: str) -> list[str]:
    return [f"{heading}, {arm}" for arm in (paper.treated, paper.control)]


def _counted(paper: Paper, title: str, kind: str, arms: Sequence[tuple[str, t.Arms | None]]) -> TextTable:
    """Each arm's size, and its events if the outcome has any. An older estimate has no such counts."""

    def cell(arm: t.Arm) -> str:
        if not paper.is_risk:
            return count(arm.rows)
        return figure(f"{count(arm.events)} / {count(arm.rows)}", events=arm.events, n=arm.rows)

    if not any(each for _, each in arms):
        return TextTable(title, [kind], [Line(name) for name, _ in arms])
    lines = [
        Line(name, [cell(each.treated), cell(each.control)] if each else [count(None)] * 2)
        for name, each in arms
    ]
    heading = f"Events / {paper.row}s" if paper.is_risk else f"{paper.row.title()}s"
    return TextTable(title, [kind, *_by_arm(paper, heading)], lines, [_CRUDE, _ADJUSTED])


def _every_outcome(paper: Paper) -> list[tuple[str, t.SecondaryOutcome]]:
    others = paper.estimate.secondary_outcomes or {}
    name = paper.publication.terms.outcome or "Outcome"
    return [(f"{name} (primary)" if others else name, paper.main), *others.items()]


def outcomes(paper: Paper) -> TextTable:
    found = _every_outcome(paper)
    records = [each for _, each in found]
    table = _counted(paper, "Outcomes", "Outcome", [(name, each.arms) for name, each in found])
    table = with_columns(table, records, {"effect": paper.difference, paper.ratio: RATIOS[paper.ratio]})
    expected = "hazard_ratio" if paper.estimate.survival and paper.estimate.rates else paper.ratio
    if paper.is_risk and any(each.effect and not getattr(each, expected) for each in records):
        note = (
            f"A {RATIOS[expected].name.lower()} is not estimable if, after weighting and the privacy noise, "
            "an arm's events cannot be told from none."
        )
        table = replace(table, notes=[*table.notes, note])
    if len(found) == 1:
        return replace(table, title="Outcome")
    plotted = paper.ratio if any(getattr(each, paper.ratio) for each in records) else "effect"
    lines = [
        replace(line, marks=marks(main=getattr(each, plotted)))
        for line, each in zip(table.lines, records, strict=True)
    ]
    if not paper.is_risk:  # each outcome has a unit of its own, so they share no axis
        return replace(table, headings=[*table.headings[:-1], paper.difference.name])
    return replace(table, lines=lines, forest=Forest.of(lines, RATIOS.get(plotted, paper.difference)))


def further_outcomes(paper: Paper) -> TextTable:
    """What the table of outcomes has no room for."""
    found = _every_outcome(paper) if paper.estimate.secondary_outcomes else []
    scales = {field: scale for field, scale in RATIOS.items() if field != paper.ratio}
    if paper.is_risk:
        name = RATIOS[paper.ratio].name
        scales[f"simultaneous_{paper.ratio}"] = Scale(f"{name}, simultaneous", is_ratio=True)
    else:
        scales["simultaneous"] = Scale("Mean difference, simultaneous")
    note = f"The simultaneous intervals allow for the {len(found):,} outcomes: they hold all together at 95%."
    table = TextTable(
        "Further measures of each outcome", ["Outcome"], [Line(name) for name, _ in found], [note]
    )
    return with_columns(table, [each for _, each in found], scales)


def rates(paper: Paper) -> TextTable | None:
    found = paper.estimate.rates
    if not found:
        return None
    per_year = _IN_A_YEAR.get(paper.time_unit.lower())
    time = "person-years" if per_year else f"person-{paper.time_unit}"
    scale = Scale("Crude rate", f"per 1,000 {time}", 1000 * (per_year or 1))
    lines = [
        Line(name, [count(arm.events), number(arm.person_time / (per_year or 1)), scale.text(arm.rate)])
        for name, arm in zip(paper.arms, (found.treated, found.control), strict=True)
    ]
    lines.append(Line("Rate ratio, crude", ["", "", ratio(found.ratio)]))
    if adjusted := paper.estimate.estimands.rate_ratio:
        lines.append(Line("Rate ratio, adjusted", ["", "", ratio(adjusted)]))
    note = "Time runs from the start of follow-up, or the landmark, up to the horizon."
    return TextTable("Incidence rates", ["Arm", "Events", time.capitalize(), scale.heading], lines, [note])


def other_measures(paper: Paper) -> TextTable:
    lines = [Line(name, [text]) for name, text in _other_measures(paper)]
    return TextTable("Other measures of the effect", ["Measure", "Estimate (95% CI)"], lines)


def _other_measures(paper: Paper) -> Iterator[tuple[str, str]]:
    estimate = paper.estimate
    others = estimate.estimands
    populations = {
        POPULATIONS["att"]: others.treated,
        POPULATIONS["overlap"]: others.overlap,
        "with hospitals weighted equally": others.equal_hospitals,
    }
    for whom, value in populations.items():
        if value and whom != POPULATIONS[estimate.estimand or "ate"]:
            yield f"{paper.difference.heading}, {whom}", paper.difference.text(value)
    if others.odds_ratio:
        yield "Odds ratio, marginal", ratio(others.odds_ratio)
    if needed := others.number_needed_to_treat:
        most = "infinity" if needed.high is None else number(needed.high)
        text = f"{number(needed.estimate)} ({number(needed.low)} to {most})"
        cell = figure(text, value=needed.estimate, low=needed.low, high=needed.high)
        yield f"Number needed to treat for one event {needed.events}", cell
    if survival := estimate.survival:
        times = {"free of any event": survival.restricted_mean, "lost to the outcome": survival.time_lost}
        for name, value in times.items():
            scale = Scale(f"Difference in mean time {name}", paper.time_unit)
            yield scale.heading, scale.text(value)
    widths = {
        "Standard error of the difference": estimate.standard_error,
        "All allowances for bias and the unobserved": estimate.bias_allowance,
    }
    for name, width in widths.items():
        yield paper.level._replace(name=name).heading, number(width * paper.level.factor)


def subgroups(paper: Paper) -> TextTable:
    groups = paper.estimate.subgroups
    conditions = paper.study.subgroups if paper.study else {}
    table = _counted(
        paper, "Subgroups", "Subgroup", [(name, each.arms or None) for name, each in groups.items()]
    )
    lines = []
    for line, each in zip(table.lines, groups.values(), strict=True):
        remarks = [conditions[line.name]] if line.name in conditions else []
        if each.omitted:
            remarks.append(f"It leaves out {', '.join(each.omitted)}, whose part could not be released.")
        cells = [*(line.cells or [count(each.rows)]), paper.difference.text(each)]
        lines.append(Line(line.name, cells, marks(main=each), remark=". ".join(remarks)))
    headings = ["Subgroup", *(table.headings[1:] or ["Records"]), paper.difference.heading]
    notes = [*table.notes, "The shading is the whole cohort's interval."]
    return TextTable(
        "Subgroups", headings, lines, notes, Forest.of(lines, paper.difference, paper.estimate.effect)
    )


def subgroup_arms(paper: Paper) -> TextTable:
    lines = []
    for name, each in paper.estimate.subgroups.items():
        if each.arms:
            lines.append(
                Line(name, [paper.level.text(arm.outcome) for arm in (each.arms.treated, each.arms.control)])
            )
    table = TextTable(
        "Subgroups by arm", ["Subgroup", *_by_arm(paper, paper.level.heading)], lines, [_ADJUSTED]
    )
    return with_columns(table, [each for each in paper.estimate.subgroups.values() if each.arms], RATIOS)


def contrasts(paper: Paper) -> TextTable:
    found = paper.estimate.contrasts
    values = {f"{each.subgroup} minus {each.against or 'the rest'}": each.difference for each in found}
    note = "Subgroups have their own noise, so contrasts need not add up. Multiplicity is not allowed for."
    return forest_of("Differences between subgroups", "Contrast", values, paper.difference, note)


def modifier(paper: Paper, name: str) -> Chart | TextTable:
    """A curve for a measurement, and a forest plot for a flag or a category."""
    points = paper.estimate.modifiers[name]
    p = paper.estimate.heterogeneity.p_value
    notes = ["These modelled effects are drawn towards the mean, so they may differ from a subgroup's."]
    if p is not None:
        notes.append(f"Test of one effect for every patient, over all modifiers: {p_value(p)}.")
    values = {level(point.value): point.effect for point in points}
    table = forest_of(f"The effect by {paper.named(name)}", name, values, paper.difference, *notes)
    if len(points) <= 2 or any(isinstance(point.value, str) for point in points):
        return table
    layers = curve([(float(point.value), point.effect) for point in points], "main")
    xs, ys = zip(*layers[0].points, strict=True)
    axes = Axis.over(xs, Scale(name), 0), Axis.over([0, *ys], paper.difference)
    return Chart(*axes, layers, title=table.title, notes=notes, table=replace(table, forest=None))
