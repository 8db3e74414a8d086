"""How a screen reads: a heat map of pairs by outcomes."""

from dataclasses import dataclass

from msgspec.structs import replace

from fedeffect.console import wording
from fedeffect.wire.study_api import Member, OutcomeFigures, Series, Span

_SHADES_FROM = (1.0, 1.1, 1.5)  # of a ratio, at its interval's nearer end
_MOST_ARMS_AT_ONCE = 8
DEEPEST = len(_SHADES_FROM)
_CONTROLS = "Negative controls marked"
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
    sources: list[tuple[str, list[str]]]
    """For each row: its outcome, if it is one, and each cell's study."""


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
    rows, sources = [], []
    for alike in zip(*by_pair.values(), strict=True):  # one study, of every pair
        cells: dict[str, list[Cell]] = {}
        for column, member in enumerate(alike):
            for name, cell in _cells(member).items():
                cells.setdefault(name, [Cell()] * len(alike))[column] = cell
        variant = alike[0].name.removeprefix(next(iter(by_pair))).removeprefix(", ")
        rows += [(f"{name}, {variant}" if variant else name, row) for name, row in cells.items()]
        sources += [(name * (name != _CONTROLS), [member.study for member in alike]) for name in cells]
    if not rows:
        return None
    measures = dict.fromkeys(measure_of(member) for member in series.members if _outcomes(member))
    return HeatMap(f"{' or '.join(measures).capitalize()}, by outcome and pair", list(by_pair), rows, sources)


def _outcomes(member: Member) -> tuple[OutcomeFigures, ...]:
    return member.figures.outcomes if member.figures else ()


def _cells(member: Member) -> dict[str, Cell]:
    """By outcome. The negative controls share one cell."""
    cells = {}
    controls = []
    for each in _outcomes(member):
        if each.role != "negative_control":
            cells[each.outcome] = cell_of(each, member)
        elif each.effect:
            controls.append(abs(_side(each.effect, 0)))
    if controls:
        detail = f"{sum(controls)} of {len(controls)} intervals exclude no effect"
        cells[_CONTROLS] = Cell(f"{sum(controls)}/{len(controls)}", detail)
    return cells


def measure_of(member: Member) -> str:
    assert member.figures and member.figures.outcome_type
    return _MEASURES[member.figures.outcome_type]


def main_ratio(figures: OutcomeFigures, member: Member) -> Span | None:
    return {"hazard ratio": figures.hazard_ratio, "risk ratio": figures.risk_ratio}.get(measure_of(member))


def cell_of(figures: OutcomeFigures, member: Member) -> Cell:
    is_mean = (measure := measure_of(member)) == "mean difference"
    span = figures.effect if is_mean else main_ratio(figures, member)
    if span is None:
        return Cell()
    if is_mean:
        text = wording.number(span.estimate, wording.decimals(span))
        return Cell(text, f"{measure} {wording.interval(span)}", _side(span, 0))
    depth = sum(span.low > edge or span.high < 1 / edge for edge in _SHADES_FROM)
    return Cell(wording.number(span.estimate, 2), f"{measure} {wording.ratio(span)}", depth * _side(span, 1))


def _side(span: Span, no_effect: float) -> int:
    return (span.low > no_effect) - (span.high < no_effect)
