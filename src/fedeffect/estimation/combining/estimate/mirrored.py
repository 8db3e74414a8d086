"""Sites whose effect may have the wrong sign, though they are neither refused nor discordant.

Swapped arms look like a contrary policy. A reversed outcome cannot be refused where the covariates barely
predict it, or at one of two sites that planned a study. Either fault mirrors the site's effect, so intervals
allow for that reading, unless the effect is clearly on the others' side.
No estimate moves, and no site leaves.

The constants are judgements, between a missed fault and a wider interval.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.estimation.combining.estimate.contributors import Contributors
from fedeffect.estimation.combining.estimate.correction import with_effects
from fedeffect.estimation.combining.sums.types import SiteSums
from fedeffect.estimation.combining.transfer.evidence import Flags, median
from fedeffect.estimation.messages.request import header_of
from fedeffect.estimation.messages.score.moments import TOTALS, Effect
from fedeffect.exact.maths import Floats, total

_AGREEING_Z, _OPPOSED_Z = 3.5, 2.0  # at which the others agree, and at which a site runs against them
_FULL_VOTE = 4.0  # no site counts for a larger z, however large it is
_LEAST_SHARE = 0.5  # of a typical site's figure, that a mirrored one must reach
_SURE = 3.0  # the log likelihood ratio at which an effect is on the others' side


def allowing_for_mirrors(network: Contributors) -> Contributors:
    """The network with an allowance, in every effect of each such site, that reaches its opposite."""
    sites = network.sums
    if len(sites) < 2:
        return network
    suspect = _opposed(*_imbalances(sites))
    if network.request.question.outcome_type == "binary":
        suspect |= _may_be_reversed(sites, header_of(network.request.message).by_two)
    suspect &= ~network.discordant
    own, variance = np.array([(site.everyone.estimate, site.everyone.variance) for site in sites]).T
    for at in np.flatnonzero(suspect).tolist():
        usual, doubt = median(np.delete(own, at)), median(np.delete(variance, at)) / (len(sites) - 1)
        suspect[at] = 2 * own[at] * usual < _SURE * (variance[at] + doubt)
    if not suspect.any():
        return network
    widened = map(_widened, sites, suspect.tolist())
    return replace(network, sums=tuple(widened), mirrored=network.named(suspect))


def _imbalances(sites: Sequence[SiteSums]) -> tuple[Floats, Floats]:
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
    confounding, errors = np.array([_confounding(site) for site in sites]).T
    risks = np.array([[float(total(site.everyone.arms)) / 2] for site in sites])
    found = _opposed(risks - 0.5, np.array([[site.everyone.standard_error / 2] for site in sites]))
    found &= np.sign(median(confounding)) * confounding < _OPPOSED_Z * errors
    return found | (by_two & _opposed(confounding[:, None], errors[:, None]))


def _confounding(site: SiteSums) -> tuple[float, float]:
    """What adjustment took out of the crude difference in risk. Its error is at most about the effect's."""
    assert site.events is not None
    control, treated = np.divide(site.events, np.maximum(site.arm_rows, 1)).tolist()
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
