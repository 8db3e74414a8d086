"""How a site's effect on a risk follows from its own baseline risk.

Hospitals' risks differ for like patients, so they cannot share both a difference in risk and a ratio. Either
is agreement. journal/baseline-risks.md has the trials, and the error rates.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from ...combining.totals.reading import Reading
from ...combining.transfer.apart import between_sites
from ...combining.transfer.evidence import Flags, median
from ...exact.linalg import dot
from ...exact.maths import Floats, floats, log, total
from ...messages.score.traits import patients_read
from ...messages.sums import Total

_USUAL_FACTOR = 4.0
"""A risk is extreme beyond this factor of like patients' elsewhere. It is more where all the sites differ."""
_LEAST_RISK = 1e-6


@dataclass(frozen=True)
class Baselines:
    by_scale: Floats
    """(scales, sites): what a site's own risk adds to its effect, if the sites share a difference, a risk
    ratio or an odds ratio. The scale on which they agree best comes first."""
    variances: Floats
    """Of the first, roughly, from the errors in the risks."""
    is_extreme: Flags

    @classmethod
    def of(cls, own: Sequence[Reading], traits: Sequence[Total | None], by_models: Floats) -> "Baselines":
        """`by_models` is the effect that the shared models give each site's patients."""
        headlines = [each.headline for each in own if each.headline and each.headline.is_risk]
        if len(headlines) < 2:
            return cls(np.zeros((1, len(own))), np.zeros(len(own)), np.zeros(len(own), bool))
        effects = floats([each.estimate for each in headlines])
        errors = floats([each.standard_error for each in headlines])
        rows = floats([each.rows for each in own])
        says = np.sqrt(total(rows))  # so that neither one large site nor many tiny ones decide
        risks = _midway_risks(floats([each.arms.values for each in headlines]), rows)
        least = np.clip(errors / 2, _LEAST_RISK, 0.5)  # a site with no events is not free of risk
        risks = np.clip(risks, least, 1 - least)
        by_mix, noise = _predicted_risks(traits)

        predicted = []
        for factors in (np.ones(len(own)), risks / by_mix, risks * (1 - risks) / (by_mix * (1 - by_mix))):
            predicted.append(factors * (by_models + _middle(effects / factors - by_models, says)))
        misses = (effects - floats(predicted)) / errors
        misfits = total(log(4 + misses * misses))  # by Student's t, so a corrupt site counts for little
        order = np.argsort(misfits, kind="stable")
        ranked = floats(predicted)[order]
        relative = np.square(least / risks) + noise / np.square(by_mix)
        variances = np.square(ranked[0]) * relative * (order[0] > 0)

        higher = log(risks / by_mix)
        squares = np.square(higher - _middle(higher, says))
        is_extreme = squares > np.square(log(_USUAL_FACTOR)) + 20 * median(squares)  # three SDs
        return cls(ranked - predicted[0], variances, is_extreme)

    @property
    def shifts(self) -> Floats:
        """On the best scale."""
        return floats(self.by_scale[0])

    def explained(self, gaps: Floats) -> Floats:
        """The part of each site's gap on the best scale that another scale would close."""
        further = self.by_scale - self.shifts
        return floats(np.clip(gaps, further.min(axis=0), further.max(axis=0)))


def _midway_risks(arms: Floats, rows: Floats) -> Floats:
    """Each arm counts by its rows, so that the error is nearly independent of the effect's."""
    usual = np.median(_possible(arms), axis=0)
    return floats(dot(arms, rows) / dot(usual, rows) * total(usual) / 2)


def _predicted_risks(traits: Sequence[Total | None]) -> tuple[Floats, Floats]:
    """By the shared models, with their variances. Each is drawn to the network's as far as it is noisy."""
    risks = np.zeros(len(traits))
    precision = np.ones(len(traits))
    for at, each in enumerate(traits):
        if each is not None:
            patients = patients_read(each)
            risks[at] = each.sums["expected outcomes"][0] / patients
            precision[at] = patients * patients / max(each.variances["expected outcomes"][0], 1.0)
    risks = _possible(risks)
    usual = dot(risks, precision) / total(precision)
    between = between_sites(risks, precision)
    own_share = between / (between + 1 / precision)
    return _possible(usual + own_share * (risks - usual)), own_share / precision


def _possible(risks: Floats) -> Floats:
    return np.clip(risks, _LEAST_RISK, 1 - _LEAST_RISK)


def _middle(values: Floats, weights: Floats) -> float:
    return float(np.quantile(values, 0.5, weights=weights, method="inverted_cdf"))
