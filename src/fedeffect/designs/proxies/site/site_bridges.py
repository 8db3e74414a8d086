"""The bridges at one site, and the proximal score  h_a(W, x) + 1{T = a} q_a(Z, x) (Y - h_a).

A site starts from the network's bridges, and takes one step towards its own. Each fold of its patients is
scored with the step that the other folds give, since a bias of small sites would not average out.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.rows import Block, Cohort
from fedeffect.designs.proxies import bridges
from fedeffect.designs.proxies.bridges import Bridges
from fedeffect.designs.proxies.findings import Findings
from fedeffect.designs.proxies.moments import MomentPlan, Moments, residual_scales
from fedeffect.designs.proxies.site.confounding import Confounding
from fedeffect.designs.proxies.site.expansion import BridgeRows, Expansion, in_own_arm
from fedeffect.designs.proxies.site.moment_sums import FOLDS, MomentSums, folds_of
from fedeffect.designs.proxies.subgroups import Bridged
from fedeffect.designs.proxies.terms import Sides
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.learner.bias_rule import further_move
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.protocol import NotEstimable
from fedeffect.messages.score.plan import LEAST_NOISE, OutcomePlan
from fedeffect.scoring.totals.measures import Modelled

_OWN_ROOM = 4.0
"""The sums for a site's own step never leave it, so a patient may move them so many times further."""
_SURE = 3.0  # standard errors

_TOO_WEAK = (
    "The proxies are too weak: given the covariates, {whose} treatment proxies say too little about its "
    "outcome proxies. Name stronger proxies, or remove [proxies] and read the sensitivity bounds."
)


def moment_parts(request: Message, cohort: Cohort, models: SiteFit) -> dict[str, Floats]:
    """What a site adds to the Census round."""
    expansion = _expansion(request, cohort, models)
    return MomentSums.of(expansion, cohort, models, 1.0).parts(expansion)


def subgroup_parts(bridged: Bridged, cohort: Cohort, models: SiteFit) -> tuple[Floats, dict[str, Floats]]:
    """The same for one subgroup, after each arm's patients inside it and outside."""
    expansion = _expansion(bridged.request, cohort, models, bridged)
    sums = MomentSums.of(expansion, cohort, models, 1.0, bridged.subgroup)
    counts = np.append(total(sums.patients, 0), total(sums.outside, 0))
    return counts, {bridged.name(name): each for name, each in sums.parts(expansion).items()}


@dataclass(frozen=True)
class SiteBridges:
    expansion: Expansion
    coarse: Bridges
    shared: Bridges
    by_fold: Bridges
    faint: Floats
    """`bridges.two_stage_influence`."""
    borrowed: float
    """The share of the way to its own bridges that the site's step did not go."""
    further: float
    """`Findings.further` for the moments that it started from, in the outcome's standardised units."""
    confounding: Confounding | None
    """By which sites are compared, so a subgroup has none."""

    @classmethod
    def fit(
        cls, request: Message, cohort: Cohort, models: SiteFit, bridged: Bridged | None = None
    ) -> "SiteBridges":
        """Raises NotEstimable if the proxies are too weak, which never depends on an outcome's value."""
        subgroup = bridged.subgroup if bridged else None
        expansion = _expansion(request, cohort, models, bridged)
        terms = expansion.plan.terms
        linear = terms.sides(1, expansion.usable)
        sums = MomentSums.of(expansion, cohort, models, _OWN_ROOM, subgroup)
        own = sums.moments(terms, held_out=False)
        moments = _starting_moments(expansion.plan, Moments.of(request, subgroup), own, linear)
        start = bridges.solve(moments, terms, expansion.usable)
        strength = float(bridges.strengths(own, linear).min())
        sides = terms.afforded(strength, expansion.usable)
        by_fold = start.stepped(
            sums.moments(terms, held_out=True), sides, bridges.ridge(sides.least_strength)
        )
        borrowed = linear.least_strength / (linear.least_strength + strength)
        further = Findings.of(moments, expansion.plan).further * float(expansion.scales[0])
        faint = bridges.two_stage_influence(start, moments, linear, expansion.plan)
        coarse = bridges.coarser(moments, terms, expansion.usable)
        confounding = None if bridged else Confounding.of(request)
        return cls(expansion, coarse, start, by_fold, faint, borrowed, further, confounding)

    def scores(
        self, outcome: OutcomePlan, block: Block, fitted: Fitted, plain: Modelled
    ) -> tuple[Fitted, Modelled]:
        """The scores, and `fitted` as they change it.

        The site's step is a last refinement, so what it moved is evidence of bias. So is `further`, scaled
        so that the rule for bias gives it back, and what the last doubling of the terms moved, which is about
        what all further ones would.
        """
        rows = self.expansion(block, fitted)
        coarse, before, after = (
            self._scores(each, outcome, block, rows, plain)
            for each in (self.coarse, self.shared, self.by_fold)
        )

        def move_from(start: Modelled) -> Floats:
            control, treated = after.means - start.means
            errors = fitted.weights * plain.recorded * (after.residual - start.residual)
            return floats(treated - control + np.where(block.treated, errors, -errors))

        evidence = fitted.evidence.copy()
        evidence[-1] += self.borrowed * move_from(before)
        by_finer_terms = move_from(coarse) - move_from(before)
        evidence[-1] += (self.further + by_finer_terms) / further_move(np.ones(1), np.zeros(1))
        expected = fitted.expected - (self.confounding(fitted, rows) if self.confounding else 0.0)
        return replace(fitted, evidence=evidence, expected=expected), after

    def _scores(
        self, chosen: Bridges, outcome: OutcomePlan, block: Block, rows: BridgeRows, plain: Modelled
    ) -> Modelled:
        """The usual form of score, with h for the outcome's model, and Y - h times q over the weight."""
        treated = block.treated
        shifts = self.expansion.scales[0] * self._by_owner(rows, block, chosen.outcome)
        tilts = in_own_arm(self._by_owner(rows, block, chosen.treatment), treated) * rows.odds_share
        signed_share = np.where(treated, rows.even_share, -rows.even_share)
        tilts += in_own_arm(self._by_owner(rows, block, self.faint), treated) * signed_share

        unbounded, together = plain.means + total(shifts, 1), self.expansion.together

        def with_means(means: Floats) -> Modelled:
            errors = -in_own_arm(shifts, treated)  # Y - h, split by the measure that each part of it needs
            errors[0] += plain.residual + in_own_arm(unbounded - means, treated)
            if (together == 1).all():
                tilted = total(tilts, 0) * total(errors, 0)
            else:
                tilted = total(tilts * in_own_arm(matmul(1 / together, errors), treated), 0)
            return Modelled(means, (total(errors, 0) + tilted) * block.known, plain.recorded)

        reach = max(outcome.reach, LEAST_NOISE)
        bounded = with_means(unbounded.clip(outcome.mean - reach, outcome.mean + reach))
        return replace(bounded, unbounded=with_means(unbounded)) if self.expansion.has_blanks else bounded

    def _by_owner(self, rows: BridgeRows, block: Block, coefficients: Floats) -> Floats:
        """(2, owners, n): each measure's part of coefficients' x terms, as if in each arm."""
        owners = self.expansion.plan.terms.owner
        folds = folds_of(block)
        coefficients = np.broadcast_to(coefficients, (FOLDS, 2, len(owners)))
        parts = np.zeros((2, *rows.recorded.shape))
        for term in np.flatnonzero(coefficients.any(axis=(0, 1))):
            parts[:, owners[term]] += coefficients[:, :, term].T.take(folds, axis=1) * rows.terms[:, term]
        return parts


def _expansion(
    request: Message, cohort: Cohort, models: SiteFit, bridged: Bridged | None = None
) -> Expansion:
    plan = bridged.plan if bridged else MomentPlan.of(request)
    expansion = Expansion(plan, residual_scales(SharedModels.of(request)), cohort, models)
    linear = expansion.plan.terms.sides(1, expansion.usable)
    if not len(linear.instruments) or not len(linear.regressors):
        side = "outcome" if len(linear.instruments) else "treatment"
        raise NotEstimable(f"Its {side} proxies are blank for all or nearly all of its patients.")
    return expansion


def _starting_moments(plan: MomentPlan, network: Moments, own: Moments, linear: Sides) -> Moments:
    """The network's, however few the site's rows, unless its own are stronger.

    If its rows show that its proxies are far poorer than the network's, the network's bridges would leave it
    confounded, so it must be strong enough alone.
    """
    alone = bridges.f_statistics(own, linear)
    together = bridges.for_the_effect(bridges.f_statistics(network, linear), plan)
    at_best = bridges.correlation(own, linear) + _SURE / np.sqrt(total(own.rows))
    is_poorer = at_best < bridges.correlation(network, linear) / 2
    if alone.min() >= linear.least_strength and (is_poorer or bridges.for_the_effect(alone, plan) > together):
        return own
    if together < linear.least_strength:
        raise NotEstimable(_TOO_WEAK.format(whose="the network's"))
    if is_poorer:
        raise NotEstimable(_TOO_WEAK.format(whose="this site's"))
    return network
