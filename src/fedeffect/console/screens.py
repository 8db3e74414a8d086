"""How a screen reads: a heat map of pairs by outcomes, and a table of every estimate."""

from dataclasses import dataclass

from msgspec.structs import replace

from fedeffect.console import wording
from fedeffect.console.exhibits import Line, TextTable
from fedeffect.console.series import limits
from fedeffect.wire.study_api import ArmCounts, Member, OutcomeFigures, Series, Span

_SHADES_FROM = (1.0, 1.1, 1.5)  # of a ratio, at its interval's nearer end
_MOST_ARMS_AT_ONCE = 8
DEEPEST = len(_SHADES_FROM)
_MEASURES = {"survival": "hazard ratio", "binary": "risk ratio", "continuous": "mean difference"}

CAUTION = (
    "The intervals do not allow for the number of estimates, so about 1 in 20 with no true effect is marked "
    "by chance. A larger share of a pair's negative controls points to bias."
)


@dataclass(frozen=True)
class Cell:
    """`shade` is 0 unless the interval excludes no effect. It is positive if the target's is higher."""

    text: str = wording.NOTHING
    detail: str = "No estimate"
    shade: int = 0


@dataclass(frozen=True)
class HeatMap:
    title: str
    pairs: list[str]
    rows: list[tuple[str, list[Cell]]]


def arms(series: Series) -> list[str]:
    pairs = (member.pair for member in series.members if member.pair)
    return [*dict.fromkeys(name for pair in pairs for name in (pair.target, pair.comparator))]


def with_one_arm(series: Series, arm: str | None = None) -> tuple[Series, str | None]:
    """Only the pairs that have this arm. A screen that is too large to read whole begins with its first."""
    names = arms(series)
    if arm not in names:
        arm = names[0] if len(names) > _MOST_ARMS_AT_ONCE else None
    if arm is None:
        return series, None
    its = (each for each in series.members if each.pair and arm in (each.pair.target, each.pair.comparator))
    return replace(series, members=tuple(its)), arm


def lightened(series: Series, arm: str | None) -> Series:
    """Without the figures that the page of this arm does not show."""
    shown = {member.name for member in with_one_arm(series, arm)[0].members}
    members = (each if each.name in shown else replace(each, figures=None) for each in series.members)
    return replace(series, members=tuple(members))


def heat_map(series: Series) -> HeatMap | None:
    """A column for each pair, and a row for each outcome of its studies."""
    by_pair: dict[str, list[Member]] = {}
    for member in series.members:
        if member.pair:
            by_pair.setdefault(member.pair.name, []).append(member)
    rows = []
    for alike in zip(*by_pair.values(), strict=True):  # one study, of every pair
        cells: dict[str, list[Cell]] = {}
        for column, member in enumerate(alike):
            for name, cell in _cells(member).items():
                cells.setdefault(name, [Cell()] * len(alike))[column] = cell
        variant = alike[0].name.removeprefix(next(iter(by_pair))).removeprefix(", ")
        rows += [(f"{name}, {variant}" if variant else name, row) for name, row in cells.items()]
    if not rows:
        return None
    measures = dict.fromkeys(_measure(member) for member in series.members if _outcomes(member))
    return HeatMap(f"{' or '.join(measures).capitalize()}, by outcome and pair", list(by_pair), rows)


def every_estimate(series: Series) -> TextTable:
    lines = []
    for member in series.members:
        if outcomes := _outcomes(member):
            lines.append(Line(member.name))
        for each in outcomes:
            is_mean = _measure(member) == "mean difference" and each.role != "negative_control"
            scale = wording.Scale("Mean") if is_mean else wording.RISK
            ratios = [wording.ratio(span) if span else "" for span in (each.risk_ratio, each.hazard_ratio)]
            cells = [_counts(each.treated), _counts(each.control), scale.text(each.effect), *ratios]
            name = each.outcome + " (negative control)" * (each.role == "negative_control")
            assert member.figures
            lines.append(Line(name, cells, is_inset=True, remark="; ".join(limits(member.figures, each))))
    arms = ["Target events / rows", "Comparator events / rows"]
    headings = ["Outcome", *arms, "Difference", "Risk ratio", "Hazard ratio"]
    note = "Counts are crude. Effects are adjusted, and have 95% intervals. Risks are per 1,000."
    return TextTable("Every estimate", headings, lines, [note])


def _outcomes(member: Member) -> tuple[OutcomeFigures, ...]:
    return member.figures.outcomes if member.figures else ()


def _counts(arm: ArmCounts | None) -> str:
    return f"{wording.count(arm.events)} / {wording.count(arm.rows)}" if arm else ""


def _cells(member: Member) -> dict[str, Cell]:
    """By outcome. The negative controls share one cell."""
    cells = {}
    controls = []
    for each in _outcomes(member):
        if each.role != "negative_control":
            cells[each.outcome] = _cell(each, _measure(member))
        elif each.effect:
            controls.append(abs(_side(each.effect, 0)))
    if controls:
        detail = f"{sum(controls)} of {len(controls)} intervals exclude no effect"
        cells["Negative controls marked"] = Cell(f"{sum(controls)}/{len(controls)}", detail)
    return cells


def _measure(member: Member) -> str:
    assert member.figures and member.figures.outcome_type
    return _MEASURES[member.figures.outcome_type]


def _cell(figures: OutcomeFigures, measure: str) -> Cell:
    ratios = {"hazard ratio": figures.hazard_ratio, "risk ratio": figures.risk_ratio}
    span = ratios.get(measure, figures.effect)
    if span is None:
        return Cell()
    if measure not in ratios:
        text = wording.number(span.estimate, wording.decimals(span))
        return Cell(text, f"{measure} {wording.interval(span)}", _side(span, 0))
    depth = sum(span.low > edge or span.high < 1 / edge for edge in _SHADES_FROM)
    return Cell(wording.number(span.estimate, 2), f"{measure} {wording.ratio(span)}", depth * _side(span, 1))


def _side(span: Span, no_effect: float) -> int:
    return (span.low > no_effect) - (span.high < no_effect)
