"""Each site's effect after borrowing, and the exact weights behind it."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.transfer.evidence import LEVEL, Evidence, Flags, Sums, weigh_evidence
from fedeffect.estimation.transfer.logspace import log_add, log_total, shares
from fedeffect.estimation.transfer.model import TAIL_VARIANCE, Model, spread_likelihood, spread_prior
from fedeffect.estimation.transfer.search import fit
from fedeffect.exact.linalg import dot, matmul, transpose
from fedeffect.exact.maths import Floats, exp, log, total

CAUTION = 0.5


@dataclass(frozen=True)
class Borrowing:
    """One entry a site, on the outcome's scale. Family 0 is the main one: it has the most sites."""

    evidence: Evidence
    model: Model
    labels: NDArray[np.intp]
    """The model's index of each family, from the one with most sites down."""
    family: NDArray[np.intp]
    effect: Floats
    variance: Floats
    self_weight: Floats
    family_weight: Floats
    """(site, model's family): the weight on each family's prediction."""
    expected: Floats
    """What the site's own family predicts for its patients, without it."""
    implied: Floats
    """What the main family predicts for its patients, without it."""
    implied_variance: Floats
    in_main_core: Floats
    spread: float
    """The SD of core sites' effects about their family's prediction."""

    def weights(self) -> Floats:
        """W[s, t]: how far site s's effect moves if all of site t's scores move by one.

        The learned spreads and memberships are held fixed. Rows sum to one, with nothing renormalised.
        """
        families, mix, leverage = self.model.families, self.evidence.mix, self.model.forecast.leverage
        on_fit = self.family_weight / (1 - leverage)
        borrower = donor = np.zeros((len(mix), len(families.mean)))
        for k in range(families.count):
            design = families.design(k, mix)
            borrower = borrower + on_fit[:, k, None] * design
            donor = donor + families.precision[LEVEL, :, k, None] * design
        lever, columns = matmul(borrower, families.covariance), np.ascontiguousarray(transpose(donor))
        weights = np.concatenate([matmul(lever[s : s + 32], columns) for s in range(0, len(mix), 32)])
        return weights + np.diag(self.self_weight - dot(on_fit, leverage))

    def main_function(self, psi: Floats) -> tuple[Floats, Floats]:
        """The main family's effect at rows of the basis, and its variance."""
        scaling = self.evidence.scaling
        beta, covariance = self.model.families.function(int(self.labels[0]))
        rows = scaling.columns(psi)
        return scaling.unit * dot(rows, beta), scaling.unit * scaling.unit * dot(
            matmul(rows, covariance), rows
        )

    @property
    def outside(self) -> Flags:
        return self.in_main_core < 0.1


def borrow(sums: Sums) -> Borrowing:
    """Needs two sites or more, in a canonical order."""
    evidence = weigh_evidence(sums)
    model = fit(evidence)
    predicted, unit = model.forecast, evidence.scaling.unit
    strays = np.concatenate([model.spread_grid, model.guess.spread[LEVEL] + TAIL_VARIANCE])
    loose = predicted.doubt[LEVEL, :, :, None] + strays
    trust = loose / (loose + evidence.variance[:, None, None])
    means = predicted.level[..., None] + trust * (evidence.own[:, None] - predicted.level)[..., None]

    chance = _components(model, log(spread_prior()))
    effect = total(total(chance * means))
    # The error is judged under a prior that leans to wider spreads, as few sites cannot rule them out.
    error = means - effect[:, None, None]
    cautious = _components(model, 0.5 * CAUTION * log(model.spread_grid))
    variance = total(total(cautious * (trust * evidence.variance[:, None, None] + error * error)))

    in_core = total(chance[..., : len(model.spread_grid)])
    labels = np.argsort(-total(in_core, 0), kind="stable")
    family = np.argmax(total(chance)[:, labels], 1)
    main, spread = labels[0], model.guess.spread[LEVEL]
    return Borrowing(
        evidence=evidence,
        model=model,
        labels=labels,
        family=family,
        effect=unit * effect,
        variance=unit * unit * variance,
        self_weight=total(total(chance * trust)),
        family_weight=total(chance * (1 - trust)),
        expected=unit * predicted.level[np.arange(evidence.sites), labels[family]],
        implied=unit * predicted.level[:, main],
        implied_variance=unit * unit * predicted.doubt[LEVEL, :, main],
        in_main_core=in_core[:, main],
        spread=unit * float(np.sqrt(spread)),
    )


def _components(model: Model, log_prior: Floats) -> Floats:
    """(site, family, core at each spread then each tail scale): posterior probabilities."""
    belief = shares(log_prior + spread_likelihood(model.log_core, model.log_tail, model.level_gain))
    core = model.log_core[..., None] + model.level_gain
    outside = log_total(model.log_tail.reshape(len(core), -1))
    weight = log(belief) - log_add(log_total(core, 1), outside[:, None])
    logs = np.concatenate([core + weight[:, None], model.log_tail + log_total(weight)[:, None, None]], -1)
    return exp(np.maximum(logs, -200.0))
