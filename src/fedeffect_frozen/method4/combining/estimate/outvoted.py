"""Settles which of the two sites that planned a study has its outcome reversed, once others have answered.

Their fits opposed each other, and neither is asked again. But where every site treats the same kinds of
patient, adjustment takes a bias of one sign out of each crude difference, unless the outcome is reversed.
Where that does not show clearly, the site stays, and `mirrored` allows for it.

The constants are judgements. journal/bugs/reversed-planner-stays-in.md has their trials.
"""

from collections.abc import Mapping

import numpy as np

from ...combining.estimate.mirrored import confounding_at, imbalances, in_dispute
from ...combining.sums.types import SiteSums
from ...exact.linalg import dot, matvec
from ...exact.maths import floats, total
from ...messages.cohort.conventions import reversed_flag
from ...messages.request import ScoreRequest
from ...study.roles import uses

_VOTING_Z, _SIDED_Z = 3.0, 2.0  # at which the others' bias has a sign, and each of the two sites' has
_MOST_UNKNOWN = 0.05  # of an arm's outcomes at a site, since who is lost can bias a crude difference too
_LEAST_COSINE = 0.85  # between the sites' imbalances


def outvoted(request: ScoreRequest, sums: Mapping[str, SiteSums]) -> dict[str, str]:
    """That site with its reason, or nothing. Without it, nothing is found."""
    names = sorted(sums)
    sites = [sums[name] for name in names]
    if not (is_party := in_dispute(request, names, sites)).any():
        return {}
    unknown, rows = np.array([(site.checks.unknown, site.arm_rows) for site in sites]).swapaxes(0, 1)
    is_followed = (unknown <= _MOST_UNKNOWN * rows).all(1)
    if not is_followed[is_party].all() or not (votes := ~is_party & is_followed).any():
        return {}
    parties = np.flatnonzero(is_party).tolist()
    biases, errors = np.array([confounding_at(site) for site in sites]).T
    scores = biases / np.maximum(errors, 1e-100)
    vote = float(total(scores[votes]) / np.sqrt(np.count_nonzero(votes)))
    sides = np.sign(vote) * scores[parties]
    if abs(vote) < _VOTING_Z or sides.min() > -_SIDED_Z or sides.max() < _SIDED_Z:
        return {}
    gaps = imbalances(sites)[0]
    theirs = matvec(gaps.T, floats([site.rows for site in sites]) * votes)
    lengths = np.sqrt(dot(gaps[parties], gaps[parties]) * dot(theirs, theirs))
    if not gaps.size or (matvec(gaps[parties], theirs) <= _LEAST_COSINE * lengths).any():
        return {}
    column = next(name for role, name in uses(request.question) if role == "outcome")
    return {names[parties[int(np.argmin(sides))]]: reversed_flag(column)}
