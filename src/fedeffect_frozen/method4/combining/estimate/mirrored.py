"""Sites whose effect may have the wrong sign, though they are neither refused nor discordant.

Swapped arms look like a contrary policy. A reversed outcome cannot be refused where the covariates barely
predict it, or at one of two sites that planned a study, unless it is `outvoted`. Either fault mirrors the
site's effect, so intervals allow for that reading, unless the effect, or the way it varies over patients, is
clearly on the others' side. No estimate moves, and no site leaves.

The constants are judgements, between a missed fault and a wider interval.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import compress

import numpy as np

from ...combining.estimate.contributors import Contributors
from ...combining.estimate.correction import with_effects
from ...combining.estimate.profiles import pool
from ...combining.sums.types import SiteSums
from ...combining.transfer.curve import Curve, pooled_curve
from ...combining.transfer.evidence import Flags, median
from ...exact.linalg import dot, matmul, matvec
from ...exact.maths import Floats, floats, total
from ...messages.cohort.conventions import site_mark
from ...messages.cohort.encoding import Number
from ...messages.request import ScoreRequest, header_of
from ...messages.score.baseline_terms import column_terms
from ...messages.score.moments import PRODUCTS, TOTALS, Effect

_AGREEING_Z, _OPPOSED_Z = 3.5, 2.0  # at which the others agree, and at which a site runs against them
_FULL_VOTE = 4.0  # no site counts for a larger z, however large it is
_LEAST_SHARE = 0.5  # of a typical site's figure, that a mirrored one must reach
_SURE = 3.0  # the log likelihood ratio at which an effect is on the others' side
_FURTHER = 0.15  # an outcome is not taken for reversed if that puts its risk so much further from the others'
_APART = 1.0  # standard deviations between two sites' means
_REVERSAL = np.array([[1.0, 0.0, 0.0], [1.0, -1.0, 0.0], [1.0, 0.0, -1.0]])  # of a weight and two scores


def allowing_for_mirrors(network: Contributors) -> Contributors:
    """The network with an allowance, in every effect of each such site, that reaches its opposite."""
    sites = network.sums
    if len(sites) < 2:
        return network
    suspect = _opposed(*imbalances(sites))
    reversible = np.zeros(len(sites), bool)
    if network.request.question.outcome_type == "binary":
        reversible = _may_be_reversed(sites, header_of(network.request.message).by_two)
        reversible |= in_dispute(network.request, network.names, sites)
    suspect = (suspect | reversible) & ~network.discordant
    if not suspect.any():
        return network
    trusted = _curve(network, ~suspect)
    own, variance = np.array([(site.everyone.estimate, site.everyone.variance) for site in sites]).T
    for at in np.flatnonzero(suspect).tolist():
        usual, doubt = median(np.delete(own, at)), median(np.delete(variance, at)) / (len(sites) - 1)
        alone = np.arange(len(sites)) == at
        by_shape = _shape_evidence(network, alone, trusted or _curve(network, ~alone))
        suspect[at] = 2 * own[at] * usual / (variance[at] + doubt) + by_shape < _SURE
    if not suspect.any():
        return network
    widened = map(_widened, sites, suspect.tolist())
    others = _if_reversed(network, suspect & reversible)
    return replace(network, sums=tuple(widened), mirrored=network.named(suspect), if_reversed=others)


def in_dispute(request: ScoreRequest, names: Sequence[str], sites: Sequence[SiteSums]) -> Flags:
    """The two sites that planned the study, if both are here and one seems to have its outcome reversed."""
    marks, nobody = header_of(request.message).disputing, np.zeros(len(sites), bool)
    if not marks or request.question.outcome_type != "binary":
        return nobody
    found = np.array([site_mark(name) in marks for name in names])
    pair = [*compress(sites, found)]
    return found if len(pair) == len(marks) and not _may_lie_apart(request, pair) else nobody


def _may_lie_apart(request: ScoreRequest, pair: Sequence[SiteSums]) -> bool:
    """Whether some number's values differ so much that it may truly act the other way, as age in children."""
    starts = [terms.start for terms in column_terms(request.encoding) if isinstance(terms.column, Number)]
    means, variances = [], []
    for site in pair:
        if site.baseline is None or not site.baseline.comparable.all():
            return True
        both = matvec(site.baseline.means[0].T, np.array(site.arm_rows) / sum(site.arm_rows))
        means.append(both[starts])
        variances.append(both[1:][starts] - np.square(both[starts]))
    return bool((np.square(means[0] - means[1]) > _APART * _APART * np.maximum(*variances)).any())


def _curve(network: Contributors, sites: Flags) -> Curve | None:
    sums = pool(network, floats(sites & ~network.discordant))
    return None if sums is None else pooled_curve(sums)


def _shape_evidence(network: Contributors, site: Flags, others: Curve | None) -> float:
    """The log likelihood ratio that a site's effect rises where the others' does, rather than falls."""
    if others is None or (own := pool(network, floats(site))) is None:
        return 0.0
    scaling = own.centred(others.scaling)
    slope, unit = others.slope, scaling.unit
    along = matvec(scaling.products(own.gram), slope)
    found, expected = dot(slope, scaling.sums(own.pull)) / unit, dot(slope, along)
    variance = dot(slope, matvec(scaling.products(own.noise), slope)) / (unit * unit)
    variance += dot(along, matvec(others.covariance, along))
    return float(2 * found * expected / variance) if variance > 0 else 0.0


def _if_reversed(network: Contributors, reversible: Flags) -> tuple[Contributors, ...]:
    """The networks with the lowest risks and with the highest that reversing some of these sites gives."""
    risks = _risks(network.sums)
    usual = np.array([median(np.delete(risks, at)) if may else 0.0 for at, may in enumerate(reversible)])
    reversible = reversible & (np.abs(1 - risks - usual) < np.abs(risks - usual) + _FURTHER)
    return tuple(
        replace(network, sums=tuple(map(_reversed, network.sums, side.tolist())))
        for side in (reversible & (risks > 0.5), reversible & (risks <= 0.5))
        if side.any()
    )


def _reversed(site: SiteSums, is_reversed: bool) -> SiteSums:
    def reversed_effect(effect: Effect) -> Effect:
        figures, moments = effect.figures.copy(), effect.moments
        figures[TOTALS] = matvec(_REVERSAL, moments.totals)
        figures[PRODUCTS] = matmul(matmul(_REVERSAL, moments.products), _REVERSAL.T).ravel()
        return Effect(figures)

    return with_effects(site, reversed_effect) if is_reversed else site


def _risks(sites: Sequence[SiteSums]) -> Floats:
    return np.array([float(total(site.everyone.arms)) / 2 for site in sites])


def imbalances(sites: Sequence[SiteSums]) -> tuple[Floats, Floats]:
    """(site, term): the arms' standardised differences, or 0 where withheld, and their standard errors."""
    terms = max(
        (site.checks.balance.shape[1] for site in sites if site.checks.balance is not None), default=0
    )
    found, errors = np.zeros((len(sites), terms)), np.ones((len(sites), 1))
    for at, site in enumerate(sites):
        if (checks := site.checks).balance is not None:
            rows = np.maximum(site.arm_rows, 1) * min(checks.balance_rows / site.rows, 1.0)
            found[at] = np.nan_to_num(checks.balance[0])
            errors[at] = np.sqrt(total(1 / rows) + checks.balance_noise)
    return found, errors


def _may_be_reversed(sites: Sequence[SiteSums], by_two: bool) -> Flags:
    """Sites whose risk mirrors the others' about a half, unless their confounding shows that they are sound.

    Of two that planned the study, neither was checked against the shared model, so confounding counts too.
    """
    confounding, errors = np.array([confounding_at(site) for site in sites]).T
    risks = _risks(sites)[:, None]
    found = _opposed(risks - 0.5, np.array([[site.everyone.standard_error / 2] for site in sites]))
    found &= np.sign(median(confounding)) * confounding < _OPPOSED_Z * errors
    return found | (by_two & _opposed(confounding[:, None], errors[:, None]))


def confounding_at(site: SiteSums) -> tuple[float, float]:
    """What adjustment took out of the crude difference in risk. Its error is at most about the effect's."""
    assert site.events is not None
    followed = np.maximum(np.subtract(site.arm_rows, site.checks.unknown), 1)
    control, treated = np.divide(site.events, followed).tolist()
    return treated - control - site.everyone.estimate, site.everyone.standard_error


def _opposed(figures: Floats, errors: Floats) -> Flags:
    """The sites that mirror the one figure on which the others agree most clearly."""
    if not figures.size:
        return np.zeros(len(figures), bool)
    votes = np.clip(figures / errors, -_FULL_VOTE, _FULL_VOTE)
    others = (total(votes, 0) - votes) / np.sqrt(len(votes) - 1)
    best = np.arange(len(votes)), np.argmax(np.abs(others), 1)
    typical = np.sort(np.abs(figures), 0)[(len(votes) - 1) // 2, best[1]]
    is_against = (np.abs(others[best]) > _AGREEING_Z) & (np.sign(others[best]) * votes[best] < -_OPPOSED_Z)
    return np.asarray(is_against & (np.abs(figures[best]) > _LEAST_SHARE * typical))


def _widened(site: SiteSums, is_suspect: bool) -> SiteSums:
    """Every site's effects gain a term, so that they can still be pooled."""

    def widened(effect: Effect) -> Effect:
        _, control, treated = effect.figures[TOTALS].tolist()
        return Effect(np.append(effect.figures, 2 * is_suspect * abs(treated - control)))

    if (basis := site.basis) is not None:
        term = 2 * is_suspect * np.sign(site.everyone.estimate) * basis.scores
        basis = replace(basis, bias=np.vstack([basis.bias, term]))
    return replace(with_effects(site, widened), basis=basis)
