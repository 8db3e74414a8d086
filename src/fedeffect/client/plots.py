"""Matplotlib plots of an estimate, for figures that an analyst wants to restyle or put in a paper."""

from dataclasses import dataclass, replace

import numpy as np
from matplotlib import pyplot as plt
from matplotlib.axes import Axes
from matplotlib.axis import Axis as Side
from matplotlib.colors import LinearSegmentedColormap

from fedeffect.console import screens, wording
from fedeffect.console.exhibits import COLOURS, Axis, Chart, TextTable
from fedeffect.console.paper import checks, effects, patients, sites
from fedeffect.console.paper.answer import Paper
from fedeffect.console.series import comparisons
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold
from fedeffect.wire.shown import NotPublished
from fedeffect.wire.study_api import Series


@dataclass(frozen=True)
class Plots:
    """Each method draws on `ax`, or on a new figure, and returns the axes."""

    _paper: Paper

    def sites(self, ax: Axes | None = None, *, most: int = 60) -> Axes:
        """A forest plot. Sites that need attention come first, then the largest."""
        table = sites.effects(self._paper)
        ax = _forest(replace(table, lines=table.lines[1 : most + 1]), ax)
        if len(table.lines) > most + 1:
            ax.set_ylabel(f"{most} of {len(self._paper.estimate.sites):,} sites")
        return ax

    def subgroups(self, ax: Axes | None = None) -> Axes:
        """A forest plot of the subgroups' effects."""
        return _forest(effects.subgroups(self._paper), ax)

    def modifier(self, name: str, ax: Axes | None = None) -> Axes:
        """The effect along one modifier."""
        if fold(name) not in self._paper.estimate.modifiers:
            raise ValueError(unknown("modifier", name, self._paper.estimate.modifiers))
        made = effects.modifier(self._paper, fold(name))
        return _chart(made, ax) if isinstance(made, Chart) else _forest(made, ax)

    def survival(self, ax: Axes | None = None) -> Axes:
        """The adjusted risk over time, in each arm."""
        return _chart(effects.curves(self._paper), ax, "follow-up times")

    def balance(self, ax: Axes | None = None, *, most: int = 30) -> Axes:
        """Standardised differences before weighting and after, for the `most` least balanced covariates."""
        return _forest(patients.balance(self._paper, most), ax)

    def overlap(self, ax: Axes | None = None) -> Axes:
        """Each arm's distribution of preference scores."""
        return _chart(patients.preference(self._paper), ax, "propensity scores")

    def calibration(self, ax: Axes | None = None) -> Axes:
        """The negative controls' ratios, each of which should be 1."""
        return _chart(checks.calibration(self._paper), ax, "negative controls' ratios")

    def transfer(self, ax: Axes | None = None) -> Axes:
        """Each row shows where that site's estimate comes from."""
        heat = sites.transfer(self._paper)
        if heat is None:
            raise ValueError("This study has no transfer weights to plot.")
        ax = _axes(ax, height=6)
        ax.figure.colorbar(ax.imshow(heat.weights, cmap="RdBu", vmin=-1, vmax=1), label="Weight")
        places = range(len(heat.labels))
        ax.set_xticks(places, heat.labels, rotation=90, size="x-small", parse_math=False)
        ax.set_yticks(places, heat.labels, size="x-small", parse_math=False)
        ax.set(xlabel="Lender", ylabel="Borrower")
        return ax


def of_series(series: Series) -> list[Axes]:
    if heat := screens.heat_map(series):
        return [_heat_map(heat)]
    tables = [table for table in comparisons(series) if table.forest]
    if not tables:
        raise NotPublished(f"Series {series.series} has no estimate to plot.")
    heights = [1.2 + 0.28 * len(table.lines) for table in tables]
    figure = plt.figure(figsize=(7, sum(heights)), layout="constrained")
    grid = figure.add_gridspec(len(tables), height_ratios=heights)
    return [_forest(table, figure.add_subplot(grid[place])) for place, table in enumerate(tables)]


def _heat_map(heat: screens.HeatMap) -> Axes:
    size = 3.5 + 0.55 * len(heat.pairs), 2.8 + 0.22 * len(heat.rows)
    _, ax = plt.subplots(figsize=size, layout="constrained")
    colours = LinearSegmentedColormap.from_list("screen", [COLOURS["main"], "white", COLOURS["other"]])
    reach = screens.DEEPEST + 1  # so that the text on the deepest shade can be read
    shades = [[cell.shade for cell in cells] for _, cells in heat.rows]
    ax.imshow(shades, cmap=colours, vmin=-reach, vmax=reach, aspect="auto")
    for row, (_, cells) in enumerate(heat.rows):
        for column, cell in enumerate(cells):
            ax.text(column, row, cell.text, ha="center", va="center", size="x-small", in_layout=False)
    ax.set_xticks(range(len(heat.pairs)), heat.pairs, parse_math=False)
    ax.set_yticks(range(len(heat.rows)), [name for name, _ in heat.rows], parse_math=False)
    ax.tick_params("x", labelrotation=90)
    ax.set_title(f"{heat.title}\nColoured: the 95% interval excludes no effect", size="medium")
    return ax


def _axes(ax: Axes | None, height: float = 3.5) -> Axes:
    if ax is None:
        _, ax = plt.subplots(figsize=(7, height), layout="constrained")
        ax.spines[["top", "right"]].set_visible(False)
    return ax


def _forest(table: TextTable, ax: Axes | None) -> Axes:
    assert table.forest
    axis, shade, legend = table.forest
    names = [line.title for line in table.lines]
    ax = _axes(ax, height=1.4 + 0.28 * len(names))
    ax.set_yticks(
        range(len(names)), [name if len(name) < 70 else f"…{name[-69:]}" for name in names], parse_math=False
    )
    ax.set_ylim(max(1, len(names)) - 0.4, -0.6)
    ax.axvline(axis.null, color="grey", linewidth=0.8)
    if span := wording.as_span(shade):
        ax.axvspan(span.low, span.high, color=COLOURS["main"], alpha=0.12, linewidth=0)
    for style, label in (legend or {"main": table.title}).items():
        spans = [line.marks.get(style, (None,) * 3) for line in table.lines]
        middle, low, high = np.array(spans, float).reshape(-1, 3).T
        rows = np.arange(len(names)) + bool(legend) * (0.18 if style == "main" else -0.18)
        ax.hlines(rows, low, high, color=COLOURS[style])
        ax.plot(middle, rows, "o", color=COLOURS[style], markersize=4, label=label)
    if legend:
        _legend(ax)
    _across(ax, axis)
    return ax


def _chart(chart: Chart | None, ax: Axes | None, needs: str = "") -> Axes:
    if chart is None:
        raise ValueError(f"This study has no {needs} to plot.")
    ax = _axes(ax)
    for shape, style, points, label in chart.layers:
        xs, ys = np.array(points).reshape(-1, 2).T
        if shape == "area":
            ax.fill(xs, ys, color=COLOURS[style], alpha=0.17, linewidth=0)
        else:
            ax.plot(xs, ys, "o" if shape == "dots" else "-", color=COLOURS[style], label=label)
    if any(layer.label for layer in chart.layers):
        _legend(ax)
    ax.axhline(0, color="grey", linewidth=0.8)
    _across(ax, chart.across)
    _label(ax.yaxis, chart.up)
    if chart.beneath:
        places, times = zip(*chart.ticks, strict=True)
        columns = zip(times, *(line.cells for line in chart.beneath), strict=True)
        ax.set_xticks(places, ["\n".join(column) for column in columns], size="small")
        ax.set_xlabel(f"{ax.get_xlabel()}, with each arm's number at risk")
    return ax


def _legend(ax: Axes) -> None:
    legend = ax.legend(frameon=False, ncols=3, loc="lower center", bbox_to_anchor=(0.5, 1))
    plt.setp(legend.get_texts(), parse_math=False)


def _across(ax: Axes, axis: Axis) -> None:
    if axis.scale.is_ratio:
        ax.set(xscale="log", xticks=[value for value, _ in axis.ticks()])
        ax.minorticks_off()
    ax.set_xlim(axis.low, axis.high)
    _label(ax.xaxis, axis)


def _label(side: Side, axis: Axis) -> None:
    """The data stay on the outcome's own scale, and only the labels are per 1,000."""
    side.set_label_text(axis.scale.heading, parse_math=False)
    side.set_major_formatter(lambda value, _: f"{round(value * axis.scale.factor, 12):z,g}")
