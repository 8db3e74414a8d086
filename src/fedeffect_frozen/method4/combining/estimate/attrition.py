"""The rows lost at each step, from the sites' tables to the scored cohort."""

import math
from collections.abc import Sequence

import numpy as np

from ...combining.estimate.estimands import least_shown
from ...combining.estimate.types import Attrition, Criterion
from ...combining.sums.types import Excluded, SiteSums
from ...messages.cohort.criteria import STEPS, criteria
from ...study.model import Question

_LANDMARK = 2  # the index in STEPS of the step that is shown only if it loses rows


def attrition(sites: Sequence[SiteSums]) -> tuple[Attrition, ...]:
    return steps(sum(site.rows for site in sites), [site.checks.lost for site in sites])


def unassigned(site: SiteSums) -> int:
    """The rows of the cohort whose treatment is blank. A masked count is taken as none."""
    return dict(zip(STEPS, site.checks.lost, strict=False)).get("treatment unknown") or 0


def by_criterion(
    question: Question, lost_at: Sequence[Attrition], sites: Sequence[Excluded | None]
) -> tuple[Criterion, ...]:
    """The first step of attrition, split by the cohort's criteria so that the counts add up to it.

    The criteria's counts have noise of their own. A shortfall beyond that noise gets a line to itself, and
    any other difference goes to the largest count.
    """
    conditions, sent = criteria(question), [site for site in sites if site is not None]
    if not conditions or not sent:
        return ()
    outside = lost_at[0]
    counts, lost = np.sum([site.rows for site in sent], axis=0).ravel(), outside.lost or 0
    noise = math.fsum(site.noise * (np.count_nonzero(site.rows) + 1) for site in sent)
    unplaced = lost - int(counts.sum())
    for at in np.argsort(-counts, kind="stable") if unplaced < least_shown(noise) else ():
        moved = max(unplaced, -int(counts[at])) if counts[at] else 0
        counts[at] += moved
        unplaced -= moved
    found, left = [], (outside.remaining or 0) + lost
    for condition, (failed, blank) in zip(conditions, counts.reshape(-1, 2).tolist(), strict=True):
        left -= failed + blank
        found.append(Criterion(condition, failed, blank, left))
    return (*found, *[Criterion(None, unplaced, 0, left - unplaced)] * (unplaced > 0))


def steps(rows: int, sites: Sequence[Sequence[int | None]]) -> tuple[Attrition, ...]:
    """Attrition, summed over sites.

    A masked count is left out of the total, which is None if it would have been the only loss. Rows with no
    outcome stay in the cohort, so `remaining` after that step counts the rows with an outcome.
    """
    lost = [
        (sum(filter(None, step)) or None) if None in step else sum(filter(None, step))
        for step in zip(*sites, strict=True)
    ]
    if not lost:
        return ()
    *dropped, unknown = lost
    found = [
        Attrition(STEPS[at], count, rows + sum(filter(None, dropped[at + 1 :])))
        for at, count in enumerate(dropped)
        if at != _LANDMARK or count != 0
    ]
    return (
        *found,
        Attrition(f"{STEPS[-1]} (weighted for)", unknown, None if unknown is None else rows - unknown),
    )
