"""Each site's entry in an estimate."""

from fedeffect.combining.estimate.types import Interval

QUANTILES = (0.973, 0.997)
"""The near and far quantiles of `leaning`, for a 97% interval. A borrowed interval that is cut to it then
still covers: journal/sharp-intervals.md."""


def leaning(centre: float, near: float, far: float, expected: float) -> Interval:
    """An interval that keeps its level whatever the truth, and is shortest when the others predict well.

    It follows Yu and Hoff (2018). A candidate effect on one side of `expected` is tested with nine tenths of
    the error rate in the tail that faces it. The prediction does not use this site's mean, so the level is
    exact.
    """
    low = min(max(expected, centre - far), centre - near)
    return Interval(centre, low, max(min(expected, centre + far), centre + near))


def cut(borrowed: Interval, valid: Interval) -> Interval:
    """`borrowed`, cut to `valid`. It keeps a quarter of each side, so that its estimate stays inside it."""
    centre, least = borrowed.estimate, (borrowed.high - borrowed.estimate) / 4
    low, high = (
        max(borrowed.low, min(valid.low, centre - least)),
        min(borrowed.high, max(valid.high, centre + least)),
    )
    return Interval(centre, low, high)


def discordance(own: float, implied: float) -> str:
    return (
        f"Its own patients give an effect of {own:.3g}, where the other sites imply {implied:.3g} for such "
        "patients. Its data may be biased or miscoded, or its effect may truly differ."
    )
