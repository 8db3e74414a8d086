"""The rows lost at each step, from the sites' tables to the scored cohort."""

from collections.abc import Sequence

from fedeffect.estimation.cohort.selection import STEPS
from fedeffect.estimation.estimate.types import Attrition
from fedeffect.estimation.score.reading import lost_rows
from fedeffect.estimation.score.view import SiteSums
from fedeffect.exact.message import Message

_LANDMARK = 2


def site_attrition(summary: Message) -> tuple[Attrition, ...]:
    """From a Profile or a Score summary."""
    return _steps(int(summary.arrays["rows"].sum()), [lost_rows(summary)])


def attrition(sites: Sequence[SiteSums]) -> tuple[Attrition, ...]:
    return _steps(sum(site.rows for site in sites), [site.checks.lost for site in sites])


def _steps(rows: int, sites: Sequence[Sequence[int | None]]) -> tuple[Attrition, ...]:
    """A site's masked count is left out of the total, which is None if it would have been the only loss.

    Rows with no outcome stay in the cohort, so `remaining` after that step is those that the rest stand on.
    """
    lost = [
        (sum(filter(None, step)) or None) if None in step else sum(filter(None, step))
        for step in zip(*sites, strict=True)
    ]
    if not lost:
        return ()
    *dropped, unknown = lost
    steps = [
        Attrition(STEPS[at], count, rows + sum(filter(None, dropped[at + 1 :])))
        for at, count in enumerate(dropped)
        if at != _LANDMARK or count != 0
    ]
    return (
        *steps,
        Attrition(f"{STEPS[-1]} (weighted for)", unknown, None if unknown is None else rows - unknown),
    )
