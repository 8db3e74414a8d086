"""Matplotlib plots of an estimate, for figures that an analyst wants to restyle or put in a paper."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from matplotlib import pyplot as plt
from matplotlib.axes import Axes
from matplotlib.colors import LinearSegmentedColormap

from fedeffect.combining.estimate.types import BALANCE_LIMIT, Estimate
from fedeffect.console import charts, screens, tables, wording
from fedeffect.console import series as compare
from fedeffect.console.wording import Estimated
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold
from fedeffect.wire.study_api import Series

MAIN, OWN, OTHER, BAD = "#0b6e8a", "#93a1ae", "#d98324", "#b42318"


@dataclass(frozen=True)
class Plots:
    """Each method draws on `ax`, or on a new figure, and returns the axes."""

    _estimate: Estimate

    def sites(self, ax: Axes | None = None, *, most: int = 60) -> Axes:
        """A forest plot. Sites that need attention come first, then the largest."""
        sites = charts.by_urgency(self._estimate.sites)[:most]
        names = [s.site if s.status == "included" else f"{s.site} ({wording.label(s.status)})" for s in sites]
        ax = self._forest(names, ax)
        _whiskers(ax, [site.own for site in sites], -0.18, OWN, "Own patients alone")
        _whiskers(ax, [site.effect for site in sites], 0.18, MAIN, "After borrowing")
        for site, label in zip(sites, ax.get_yticklabels(), strict=True):
            if site.status != "included":
                label.set_color(BAD)
        if len(sites) < len(self._estimate.sites):
            ax.set_ylabel(f"{len(sites)} of {len(self._estimate.sites):,} sites")
        axis = charts.site_axis(self._estimate)
        ax.set_xlim(axis.low, axis.high)
        ax.legend(frameon=False, ncols=3, loc="lower center", bbox_to_anchor=(0.5, 1))
        return ax

    def subgroups(self, ax: Axes | None = None) -> Axes:
        ax = self._forest(list(self._estimate.subgroups), ax)
        _whiskers(ax, list(self._estimate.subgroups.values()), 0, MAIN, "Subgroup")
        return ax

    def modifier(self, name: str, ax: Axes | None = None) -> Axes:
        """The effect along one modifier."""
        if (points := self._estimate.modifiers.get(fold(name))) is None:
            raise ValueError(unknown("modifier", name, self._estimate.modifiers))
        if not charts.is_curve(points):
            ax = self._forest([wording.level(point.value) for point in points], ax)
            _whiskers(ax, [point.effect for point in points], 0, MAIN, name)
            return ax
        ax = _axes(ax)
        _curve(ax, [float(point.value) for point in points], [point.effect for point in points], MAIN, name)
        ax.axhline(0, color="grey", linewidth=0.8)
        ax.set_xlabel(name, parse_math=False)
        ax.set_ylabel(self._measure)
        return ax

    def survival(self, ax: Axes | None = None) -> Axes:
        """The adjusted risk over time, in each arm."""
        if (survival := self._estimate.survival) is None:
            raise ValueError("This study has no follow-up times.")
        ax, times = _axes(ax), [point.time for point in survival.curve]
        _curve(ax, times, [point.treated for point in survival.curve], MAIN, "Treated")
        _curve(ax, times, [point.control for point in survival.curve], OTHER, "Control")
        ax.set(xlabel="Time", ylabel="Adjusted risk")
        if counted := tables.at_risk(self._estimate):
            labels = ["\n".join([line.name, *line.cells[:2]]) for line in counted.lines[1:]]
            ax.set_xticks(times, labels, size="x-small")
            ax.set(xlabel="Time, with the treated and the controls at risk")
        ax.legend(frameon=False)
        return ax

    def transfer(self, ax: Axes | None = None) -> Axes:
        """Each row shows where that site's estimate comes from."""
        heat, ax = charts.heat_map(self._estimate), _axes(ax, height=6)
        ax.figure.colorbar(ax.imshow(heat.weights, cmap="RdBu", vmin=-1, vmax=1), label="Weight")
        places = range(len(heat.labels))
        ax.set_xticks(places, heat.labels, rotation=90, size="x-small", parse_math=False)
        ax.set_yticks(places, heat.labels, size="x-small", parse_math=False)
        ax.set(xlabel="Lender", ylabel="Borrower")
        return ax

    def balance(self, ax: Axes | None = None, *, most: int = 30) -> Axes:
        worst = charts.worst_balance(self._estimate.balance, most)
        ax = _rows([each.covariate for each in worst], ax)
        ax.axvspan(-BALANCE_LIMIT, BALANCE_LIMIT, color=MAIN, alpha=0.1, linewidth=0)
        ax.plot(
            np.array([each.before for each in worst], float), range(len(worst)), "o", c=OWN, label="Before"
        )
        ax.plot(
            np.array([each.after for each in worst], float), range(len(worst)), "o", c=MAIN, label="After"
        )
        ax.set_xlabel("Standardised difference")
        ax.legend(frameon=False)
        return ax

    def overlap(self, ax: Axes | None = None) -> Axes:
        if (overlap := self._estimate.overlap) is None:
            raise ValueError("This estimate has no propensity scores to plot.")
        ax = _axes(ax)
        for name, counts, colour in (("Treated", overlap.treated, MAIN), ("Control", overlap.control, OTHER)):
            shares = np.array(counts) / max(1, sum(counts))
            ax.stairs(shares, overlap.edges, fill=True, alpha=0.5, color=colour, label=name)
        ax.set(xlabel="Probability of being treated", ylabel="Share of the arm")
        ax.legend(frameon=False)
        return ax

    @property
    def _measure(self) -> str:
        return wording.label(wording.MEASURES[self._estimate.outcome_type])

    def _forest(self, names: Sequence[str], ax: Axes | None) -> Axes:
        ax = _rows(names, ax)
        if effect := self._estimate.effect:
            ax.axvspan(effect.low, effect.high, color=MAIN, alpha=0.12, linewidth=0, label="Network")
        ax.set_xlabel(f"{self._measure}, treated minus control")
        return ax


def of_series(series: Series) -> list[Axes]:
    if heat := screens.heat_map(series):
        return [_heat_map(heat)]
    groups = compare.by_measure(series)
    heights = [1.2 + 0.28 * len(members) for members in groups.values()]
    figure = plt.figure(figsize=(7, sum(heights)), layout="constrained")
    grid = figure.add_gridspec(len(groups), height_ratios=heights)
    for place, (measure, members) in enumerate(groups.items()):
        ax = _rows([member.name for member in members], figure.add_subplot(grid[place]))
        _whiskers(ax, [compare.effect(member) for member in members], 0, MAIN, measure)
        ax.set_xlabel(f"{measure}, treated minus control", parse_math=False)
    return figure.axes


def _heat_map(heat: screens.HeatMap) -> Axes:
    size = 3.5 + 0.55 * len(heat.pairs), 2.8 + 0.22 * len(heat.rows)
    _, ax = plt.subplots(figsize=size, layout="constrained")
    colours = LinearSegmentedColormap.from_list("screen", [MAIN, "white", OTHER])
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


def _rows(names: Sequence[str], ax: Axes | None) -> Axes:
    ax = _axes(ax, height=1.4 + 0.28 * len(names))
    ax.set_yticks(range(len(names)), names, parse_math=False)
    ax.set_ylim(max(1, len(names)) - 0.4, -0.6)
    ax.axvline(0, color="grey", linewidth=0.8)
    return ax


def _whiskers(ax: Axes, intervals: Sequence[Estimated | None], shift: float, colour: str, label: str) -> None:
    middle, low, high = _ends(intervals)
    rows = np.arange(len(intervals)) + shift
    ax.hlines(rows, low, high, color=colour)
    ax.plot(middle, rows, "o", color=colour, markersize=4, label=label)


def _curve(
    ax: Axes, xs: Sequence[float], intervals: Sequence[Estimated | None], colour: str, label: str
) -> None:
    middle, low, high = _ends(intervals)
    ax.fill_between(xs, low, high, color=colour, alpha=0.15, linewidth=0)
    ax.plot(xs, middle, color=colour, label=label)


def _ends(intervals: Sequence[Estimated | None]) -> np.ndarray:
    """Three rows: estimates, lows and highs, with NaN where there is none."""
    ends = [(each.estimate, each.low, each.high) if each else (None,) * 3 for each in intervals]
    return np.array(ends, float).reshape(-1, 3).T
