"""Who was studied, and how alike the arms are."""

import math
import textwrap
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import groupby, pairwise
from os.path import commonprefix
from statistics import median_low

from msgspec.structs import replace

from fedeffect.combining.estimate import types as t
from fedeffect.console.exhibits import Axis, Box, Chart, Flow, Forest, Layer, Line, TextTable
from fedeffect.console.paper.answer import Paper
from fedeffect.console.wording import Scale, Span, count, figure, label, number, percent, plural
from fedeffect.designs.words import WEIGHTS, words_of
from fedeffect.messages.cohort.criteria import cause_of_loss
from fedeffect.study.omop import columns

_MOST_BALANCED = 15


def _losses(steps: Sequence[t.Attrition], criteria: Sequence[t.Criterion]) -> Iterator[t.Attrition]:
    """The criteria, if there are any, take the place of the first step."""
    for each in criteria:
        yield t.Attrition(cause_of_loss(each.condition), each.failed, each.remaining + each.blank)
        if each.blank:
            yield t.Attrition(f"Unknown whether {each.condition}", each.blank, each.remaining)
    for step in steps[bool(criteria) :]:
        if not is_kept(step.step):
            yield t.Attrition(label(step.step), step.lost, step.remaining)


def is_kept(step: str) -> bool:
    """Rows whose outcome is unknown are counted at a step of attrition, but stay in the analysis."""
    return step.lower().startswith("outcome unknown")


def _kept_note(steps: Sequence[t.Attrition], outcome_type: str) -> Iterator[str]:
    fate = "were censored before the horizon" if outcome_type == "survival" else "had no recorded outcome"
    for each in steps:
        if is_kept(each.step) and each.lost:
            yield f"Of those analysed, {count(each.lost)} {fate}, which the weights allow for."


def attrition(counted: t.Estimate | t.Totals) -> TextTable:
    criteria = counted.criteria or ()
    losses = _losses(counted.attrition, criteria)
    lines = [Line(each.step, [count(each.lost), count(each.remaining)]) for each in losses]
    if criteria:
        start = criteria[0].remaining + criteria[0].failed + criteria[0].blank
        lines.insert(0, Line("At the contributing sites", ["", count(start)]))
    notes = ["A count of only a few shows as none.", *_kept_note(counted.attrition, counted.outcome_type)]
    return TextTable("Attrition", ["Step", "Excluded", "Left"], lines, notes)


def concept_sets(counted: t.Estimate | t.Totals) -> TextTable:
    """It has no lines unless the study is of OMOP tables."""
    lines = []
    for each in counted.concept_sets or ():
        people = "" if each.name is None else count(each.people) if each.people else "Few or none"
        lines.append(Line(each.name or "Deaths, periods and people", [people, ""]))
        lines += [Line(label(why), ["", count(many)], is_inset=True) for why, many in each.doubts.items()]
    note = (
        "People are those in the hospitals' whole databases with a record that counts. A patient is in "
        "doubt if a record was dropped or cut short, or nearly matched the set. Counts are rough, and each "
        "hospital leaves out any that is small."
    )
    return TextTable(
        "Records of each concept set", ["Concept set", "People", "Patients in doubt"], lines, [note]
    )


def flow(paper: Paper) -> Flow:
    estimate = paper.estimate
    losses = [each for each in _losses(estimate.attrition, estimate.criteria or ()) if each.lost]
    notes = ["Counts are approximate, and an exclusion of only a few is not shown."]
    notes += _kept_note(estimate.attrition, estimate.outcome_type)
    assessed = estimate.rows + sum(each.lost or 0 for each in losses)
    boxes = [_box(1, 1, 418, [f"{plural(assessed, paper.row)} assessed for eligibility"])]

    def below() -> int:
        return boxes[-1].y + boxes[-1].height + 18

    branch = ""
    if losses:
        causes = [f"{each.step}: {count(each.lost)}" for each in losses]
        branch = f"M40 {below() + 15}h30"
        boxes.append(_box(70, below(), 349, [f"{assessed - estimate.rows:,} excluded", *causes]))
    spine = f"M40 {boxes[0].height + 1}V{below()}"
    boxes.append(_box(1, below(), 418, [f"{paper.setting} analysed"]))
    top = below()
    for x, name, arm in zip(
        (1, 219), paper.arms, (estimate.arms.treated, estimate.arms.control), strict=True
    ):
        events = [] if arm.events is None else [plural(arm.events, "event")]
        boxes.append(_box(x, top, 200, [name, plural(arm.rows, paper.row), *events]))
    return Flow(
        boxes,
        f"{spine}{branch}M101 {top}v-18M319 {top}v-18",
        title="Selection of the cohort",
        notes=notes,
        table=attrition(estimate),
    )


def _box(x: int, y: int, width: int, texts: Sequence[str]) -> Box:
    lines = [line for text in texts for line in textwrap.wrap(text, (width - 20) // 7)]
    return Box(x, y, width, 14 + 17 * len(lines), lines)


def table_one(paper: Paper) -> TextTable | None:
    table = paper.estimate.table_one
    if not table:
        return None
    arms = table.treated_rows, table.control_rows
    before, after = (
        [figure(f"{rows:,}", n=rows) for rows in each] for each in (table.before_matching or arms, arms)
    )
    lines = [Line(label(f"{paper.row}s"), [*before, "", *(after if table.before_matching else ["", ""]), ""])]
    levels = Counter(line.covariate for line in table.lines if line.level is not None)
    previous = None
    measurements: dict[int, list[t.Characteristic]] = {}
    for line in table.lines:
        if paper.estimate.omop and (ids := columns.measured(line.covariate)) and not levels[line.covariate]:
            measurements.setdefault(ids[0], []).append(line)
            continue
        if paper.estimate.omop and line.covariate == columns.NO_PRIOR_OUTCOME:  # true of the whole cohort
            continue
        name = paper.named(line.covariate)
        stands_alone = line.statistic == "mean" or (line.level == "1" and levels[line.covariate] == 1)
        if not stands_alone:
            lines += [Line(name)] * (line.covariate != previous)
            name = "Missing" if line.level is None else line.level
        lines.append(Line(name, [*_characteristic(line)], is_inset=not stands_alone))
        previous = line.covariate
    for in_any_unit in measurements.values():
        lines += _measurement(paper, in_any_unit)
    crude = [*paper.arms, "Std. diff."]
    done, doing = ("matched", "matching") if table.before_matching else ("weighted", "weighting")
    headings = ["Characteristic", *crude, *(f"{each}, {done}" for each in crude)]
    weights = words_of(paper.study).weights() if paper.study else WEIGHTS[paper.estimate.estimand or "ate"]
    notes = [*_notes(table, weights)]
    return TextTable(f"Baseline characteristics, before and after {doing}", headings, lines, notes)


def _measurement(paper: Paper, lines: Sequence[t.Characteristic]) -> Iterator[Line]:
    """Its units go under one heading. A value in another unit is not missing, so they count who has one."""
    names = [paper.named(line.covariate) for line in lines]
    heading = names[0]
    if len(set(names)) > 1:
        shared = commonprefix([f"{name} (" for name in names])  # noqa: RUF071 (these are not paths)
        heading = shared.rpartition(" (")[0] or "Measurement"
    yield Line(heading)
    for name, line in zip(names, lines, strict=True):
        unit = f" {name.removeprefix(heading).strip()}".rstrip()
        if line.statistic == "mean":
            yield Line(f"Mean{unit}", [*_characteristic(line)], is_inset=True)
        else:
            recorded = replace(line, before=_opposite(line.before), after=_opposite(line.after))
            yield Line(f"Recorded{unit}", [*_characteristic(recorded)], is_inset=True)


def _opposite(shares: t.Comparison) -> t.Comparison:
    def others(arm: t.ArmFigure) -> t.ArmFigure:
        value = None if arm.value is None else 1 - arm.value
        within = t.Range(1 - arm.within.high, 1 - arm.within.low) if arm.within else None
        return t.ArmFigure(value, None, None, arm.margin, within)

    difference = shares.difference and -shares.difference
    return t.Comparison(others(shares.treated), others(shares.control), difference, shares.margin)


def _characteristic(line: t.Characteristic) -> Iterator[str]:
    """One line's cells. A mean has enough decimals for three digits of its standard deviation."""
    spread = line.before.treated.sd or line.before.control.sd or line.before.treated.margin or 1.0
    places = max(0, 2 - math.floor(math.log10(spread)))
    for comparison in (line.before, line.after):
        for arm in (comparison.treated, comparison.control):
            if arm.within:
                low, high = 100 * arm.within.low, 100 * arm.within.high
                bound = f"<{high:g}%" if low == 0 else f">{low:g}%"
                yield figure(bound, percent=bound)
            elif arm.value is None:
                yield number(None)
            elif line.statistic == "mean":
                mean = number(arm.value, places).replace(",", "" if arm.value < 10_000 else ",")  # as a year
                yield figure(f"{mean} ({number(arm.sd, places)})", mean=arm.value, sd=arm.sd)
            else:
                share = percent(arm.value, 2 if arm.value < 0.005 else 1)
                text = share if arm.rows is None else f"{arm.rows:,} ({share})"
                yield figure(text, n=arm.rows, percent=round(100 * arm.value, 6))
        yield number(comparison.difference, 2)


def _notes(table: t.TableOne, weights: str) -> Iterator[str]:
    yield table.sentence
    yield (
        "Figures are means (standard deviations) or counts (per cent), of those with a value. "
        "Outliers are capped, usually about four deviations out. A share too near none or all to show is "
        f"given as a bound. {weights}."
    )
    margins = [[getattr(line, when).margin for line in table.lines] for when in ("before", "after")]
    if all(map(any, margins)):
        before, after = (median_low(filter(None, each)) for each in margins)
        sampling = " and sampling" * (table.sampled_rows < table.treated_rows + table.control_rows)
        yield (
            f"Privacy noise{sampling} can move a typical standardised difference by ±{before:g} before "
            f"weighting and ±{after:g} after, and a rare level's by more."
        )


def common_history(paper: Paper) -> TextTable | None:
    history = paper.estimate.history
    if not history:
        return None
    lines = []
    for domain, concepts in groupby(history.common, key=lambda each: each.domain):
        lines.append(Line(f"{domain}s"))
        for each in concepts:
            share = figure(percent(each.share, 1), percent=round(100 * each.share, 6))
            cells = [share, number(each.before, 2), number(each.after, 2)]
            lines.append(Line(_in_window(each), cells, is_inset=True))
    headings = ["Concept", "All who entered", "Std. diff.", "Std. diff., weighted"]
    note = (
        f"A positive difference means commoner with {paper.treated}. A concept includes its descendants. "
        "Shares also count any patients who were trimmed, or who are followed only for other outcomes. "
        "Differences are for the patients of Table 1, with more noise. For each arm's own share, name the "
        "concept as a known confounder."
    )
    return TextTable("The commonest conditions and drugs at baseline", headings, lines, [note])


def _in_window(flag: t.NamedBalance) -> str:
    first, last = flag.days
    days = f"day {first}" if first == last else f"days {first} to {last}"
    return f"{flag.name or f'Concept {flag.concept}'}, {days}"


def preference(paper: Paper) -> Chart | None:
    overlap = paper.estimate.overlap
    if not overlap or not any(overlap.treated) or not any(overlap.control):
        return None
    arms, table = paper.estimate.arms, paper.estimate.table_one
    treated, control = (table and table.before_matching) or (arms.treated.rows, arms.control.rows)
    odds = treated / control
    edges = [edge / (edge + (1 - edge) * odds) for edge in overlap.edges]
    layers = []
    for style, name, counts in zip(
        ("main", "other"), paper.arms, (overlap.treated, overlap.control), strict=True
    ):
        steps = [(edges[0], 0.0)]
        for (left, right), rows in zip(pairwise(edges), counts, strict=True):
            steps += [(x, rows / sum(counts) / (right - left)) for x in (left, right)]
        steps.append((edges[-1], 0.0))
        layers += [Layer("area", style, steps), Layer("line", style, steps, name)]
    top = max(density for layer in layers for _, density in layer.points)
    notes = ["The preference score is the propensity score, rescaled as if the arms were of one size."]
    notes += [check.sentence for check in paper.estimate.diagnostics if check.name == "equipoise"]
    axes = Axis(0, 1, Scale("Preference score")), Axis(0, 1.05 * top, Scale("Density"))
    return Chart(*axes, layers, title="Preference scores, before weighting", notes=notes)


def balance(paper: Paper, most: int = _MOST_BALANCED) -> TextTable:
    """The covariates over the limit after weighting come first, and then those furthest apart before it."""
    known = [each for each in paper.estimate.balance if (each.before, each.after) != (None, None)]
    known.sort(key=lambda each: (-max(abs(each.after or 0), t.BALANCE_LIMIT), -abs(each.before or 0)))
    lines = [_balanced(paper.named(each.covariate), each) for each in known[:most]]
    notes = [f"A standardised difference in the shading, within ±{t.BALANCE_LIMIT}, counts as balanced."]
    if len(known) > most:
        notes.append(f"These are the least balanced {most} of {len(known):,} characteristics.")
    if history := paper.estimate.history:
        lines += [Line("History: the least balanced of the named concepts")] * bool(history.worst)
        for each in history.worst:
            lines.append(_balanced(_in_window(each), each))
        notes.append(
            f"Over {plural(history.flags, 'flag')} of history, the root mean square, less the noise, is "
            f"{history.before.usual:.3f} before weighting and {history.after.usual:.3f} after."
        )
    limits = t.Range(-t.BALANCE_LIMIT, t.BALANCE_LIMIT)
    forest = Forest.of(lines, Scale("Standardised difference"), limits, own="Before", main="After")
    return TextTable(
        "Balance before and after weighting", ["Covariate", "Before", "After"], lines, notes, forest
    )


def _balanced(name: str, each: t.Balance | t.NamedBalance) -> Line:
    both = {"own": each.before, "main": each.after}
    dots = {style: Span(value, value, value) for style, value in both.items() if value is not None}
    cells = [number(value, 2) for value in both.values()]
    return Line(name, cells, dots, is_inset=isinstance(each, t.NamedBalance))


def trimming(paper: Paper) -> TextTable:
    ends = paper.estimate.trimming or ()
    lines = [
        Line(f"{label(end.side)} {end.propensity:g}", [count(end.treated), count(end.control)])
        for end in ends
    ]
    notes = [*(end.sentence for end in ends), "A dash is too few to show."]
    return TextTable("Rows removed by trimming", ["Propensity", *paper.arms], lines, notes)
