"""Where things go in a plot. Positions are percentages, so that the templates' SVG fits any width."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import NamedTuple

import numpy as np

from fedeffect.combining.estimate.types import BALANCE_LIMIT, Balance, Estimate, Interval, ModifierPoint, Site
from fedeffect.console.wording import Bounded, number

MOST_BANDS = 40  # about the most rows and columns in a heat map, by judgement, for legibility
LEAST_WEIGHT = 0.0005  # anything less would read as 0.0%


@dataclass(frozen=True)
class Axis:
    low: float
    high: float

    @classmethod
    def over(cls, values: Iterable[float | None], margin: float = 0.05) -> "Axis":
        known = [value for value in values if value is not None] or [0.0]
        low, high = min(known), max(known)
        pad = margin * (high - low) or (0 if high > low else max(abs(high), 1.0))
        return cls(low - pad, high + pad)

    def x(self, value: float) -> float:
        """From the left. What lies outside the axis stops at its end."""
        return round(100 * min(1.0, max(0.0, (value - self.low) / (self.high - self.low))), 1)

    def y(self, value: float) -> float:
        """From the top."""
        return round(100 - self.x(value), 1)

    def ticks(self, most: int = 6) -> list[tuple[float, str]]:
        """Round values, each with its label."""
        rough = (self.high - self.low) / most
        power = math.floor(math.log10(rough))
        step = next(size * 10.0**power for size in (1, 2, 5, 10) if size * 10.0**power >= rough)
        places = max(0, -math.floor(math.log10(step) + 1e-9))
        multiples = range(math.ceil(self.low / step - 1e-9), math.floor(self.high / step + 1e-9) + 1)
        return [(k * step, number(k * step, places) if k else "0") for k in multiples]


def effect_axis(spans: Iterable[Bounded | None]) -> Axis:
    """An axis that holds every interval, and zero."""
    return Axis.over([0.0, *(end for span in spans if span for end in (span.low, span.high))])


def site_axis(estimate: Estimate) -> Axis:
    """An axis for every borrowed estimate and most intervals, so that no tiny site squashes the rest."""
    values = [0.0, *(site.effect.estimate for site in estimate.sites if site.effect)]
    if estimate.effect:
        values += [estimate.effect.low, estimate.effect.high]
    if own := [site.own for site in estimate.sites if site.own]:
        cut = 0.15 if len(own) > 12 else 0.0
        values.append(float(np.quantile([interval.low for interval in own], cut)))
        values.append(float(np.quantile([interval.high for interval in own], 1 - cut)))
    values += [site.own.estimate for site in estimate.sites if site.own and site.status == "discordant"]
    return Axis.over(values)


def by_urgency(sites: Iterable[Site]) -> list[Site]:
    """Discordant sites, then those that did not contribute, then the rest; within each, the largest first."""
    rank = {"discordant": 0, "included": 2}
    return sorted(sites, key=lambda s: (rank.get(s.status, 1), -(s.rows or s.expected_rows or 0)))


def worst_balance(balance: Iterable[Balance], most: int) -> list[Balance]:
    """The covariates to plot: those over the limit after weighting, then those furthest apart before it."""
    known = (each for each in balance if each.before is not None or each.after is not None)
    return sorted(known, key=lambda b: (-max(abs(b.after or 0), BALANCE_LIMIT), -abs(b.before or 0)))[:most]


def line(xs: Iterable[float], ys: Iterable[float], across: Axis, up: Axis) -> str:
    """An SVG `points` attribute, in a box of 100 by 100."""
    return " ".join(f"{across.x(x)},{up.y(y)}" for x, y in zip(xs, ys, strict=True))


def band(xs: Sequence[float], intervals: Sequence[Interval], across: Axis, up: Axis) -> str:
    """An interval band's outline: out along the low ends, and back along the high ends."""
    ys = [*(each.low for each in intervals), *(each.high for each in reversed(intervals))]
    return line([*xs, *reversed(xs)], ys, across, up)


class HeatMap(NamedTuple):
    """`weights[i][j]` is what a site of band i takes from all of band j, on average. Rows sum to 1."""

    labels: list[str]
    weights: list[list[float]]
    family_starts: list[int]
    banded: bool


def heat_map(estimate: Estimate) -> HeatMap:
    """The transfer matrix, with sites ordered by family and then by size.

    In a large network, neighbouring sites are merged into bands, none of which crosses two families.
    """
    names, sites = estimate.transfer.sites, {site.site: site for site in estimate.sites}
    family = [sites[name].family or 0 for name in names]
    order = sorted(range(len(names)), key=lambda i: (family[i], -(sites[names[i]].rows or 0)))
    size = max(1, math.ceil(len(order) / MOST_BANDS))
    bands: list[list[int]] = []
    family_starts = []
    for _, group in groupby(order, key=family.__getitem__):
        members = list(group)
        family_starts.append(len(bands))
        bands += [members[start : start + size] for start in range(0, len(members), size)]
    member_of = np.zeros((len(names), len(bands)))
    for column, members in enumerate(bands):
        member_of[members, column] = 1
    lent = np.vstack([block @ member_of for block in estimate.transfer.blocks()])
    merged = (member_of / member_of.sum(axis=0)).T @ lent
    labels = [names[first] + (f" +{len(rest)}" if rest else "") for first, *rest in bands]
    return HeatMap(labels, merged.tolist(), family_starts[1:], size > 1)


class BorrowingChart(NamedTuple):
    site: str
    own: float
    lenders: list[tuple[str, float]]


def borrowings(estimate: Estimate) -> list[BorrowingChart]:
    """Each site's weight on itself, and its two largest on others. The site that borrows most is first."""
    names, found = estimate.transfer.sites, list[BorrowingChart]()
    for row in (row for block in estimate.transfer.blocks() for row in block):
        own = len(found)
        largest = (other for other in np.argsort(-row, kind="stable")[:3] if other != own)
        lenders = [(names[other], float(row[other])) for other in largest if row[other] >= LEAST_WEIGHT]
        found.append(BorrowingChart(names[own], float(row[own]), lenders[:2]))
    return sorted(found, key=lambda each: each.own)


def shade(weight: float) -> float:
    """A weight's opacity. The square root keeps small weights visible beside a site's own large one."""
    return round(math.sqrt(min(1.0, abs(weight))), 2)


def is_curve(points: Sequence[ModifierPoint]) -> bool:
    """Whether a modifier is a measurement, and not a flag or a category."""
    return len(points) > 2 and not any(isinstance(point.value, str) for point in points)
