"""How the effect varies with psi at one site, beyond the way that it varies in the network."""

import numpy as np

from ...combining.transfer.evidence import SHAPE
from ...combining.transfer.logspace import shares
from ...combining.transfer.model import TAIL_WEIGHT, tail_spreads
from ...combining.transfer.posterior import Borrowing
from ...exact import linalg
from ...exact.maths import Floats, log, total

_REMOTE = 0.025


def departure(borrowing: Borrowing, site: int | None) -> tuple[Floats, Floats]:
    """The mean and covariance of a site's slopes on the terms of psi, less the mean slopes of all patients.

    With no `site`, they are for one that shows nothing of its own, and may be like any of the others.
    """
    evidence = borrowing.evidence
    rotation = evidence.scaling.unit * evidence.scaling.rotation
    if not rotation.size:
        return np.zeros(len(rotation)), np.zeros((len(rotation), len(rotation)))
    slopes, covariances = _slopes(borrowing)
    rows = evidence.rows if evidence.off_support is None else evidence.rows * ~evidence.off_support
    if site is None:
        gaps = slopes - linalg.matvec(slopes.T, rows / total(rows))
        covariance = total(covariances + gaps[..., None] * gaps[:, None], 0) / evidence.sites
        mean = np.zeros(len(rotation))
    else:
        weights = (np.arange(evidence.sites) == site) - rows / total(rows)
        covariance = total((weights * weights)[:, None, None] * covariances, 0)
        mean = linalg.matvec(rotation, linalg.matvec(slopes.T, weights))
    return mean, linalg.matmul(linalg.matmul(rotation, covariance), rotation.T)


def _slopes(borrowing: Borrowing) -> tuple[Floats, Floats]:
    """Each site's posterior, averaged over its families and over how far it may stray from them."""
    evidence = borrowing.evidence
    model = borrowing.model
    families = model.families
    form = evidence.forms[SHAPE] / evidence.variance[:, None, None]
    information = form[:, 1:-1, 1:-1]
    identity = np.eye(evidence.columns - 1)
    spreads = tail_spreads(evidence, model.guess.spread)[SHAPE]
    # A few sites cannot show that none strays.
    least = (evidence.degrees[SHAPE] > 0) / max(evidence.sites, 2)
    strays = np.maximum(model.guess.tail_share, least)[:, None]
    prior = strays * TAIL_WEIGHT + (1 - strays) * (TAIL_WEIGHT == 0)

    slopes = np.zeros((evidence.sites, len(identity)))
    squares = np.zeros_like(information)
    for family, member in enumerate(borrowing.shrinkages[0].in_family.T):
        usual = families.function(family)[0][1:]
        # The doubt that all families share is the network's own, and no part of a departure.
        doubt = families.own_covariance(family)[1:, 1:] + spreads[..., None, None] * identity
        precision = information[:, None] + linalg.inverse(doubt)
        covariance = linalg.inverse(precision)
        pull = (form[:, 1:-1, -1] - linalg.matvec(information, usual))[:, None]
        move = total(covariance * pull[:, :, None])
        volumes = linalg.log_determinant(linalg.cholesky(np.array([precision, doubt])))
        chance = shares(log(prior) + (total(pull * move) - total(volumes, 0)) / 2)
        chance = member[:, None] * _without_remote(chance)
        means = usual + move
        slopes += total(chance[..., None] * means, 1)
        squares += total(chance[..., None, None] * (covariance + means[..., None] * means[:, :, None]), 1)
    return slopes, squares - slopes[..., None] * slopes[:, None]


def _without_remote(chance: Floats) -> Floats:
    """Less the widest scales, while they are too unlikely to move an interval. They would swamp a
    variance."""
    or_wider = np.add.accumulate(chance[:, ::-1], axis=1)[:, ::-1]
    kept = chance * (or_wider > _REMOTE)
    return kept / total(kept)[:, None]
