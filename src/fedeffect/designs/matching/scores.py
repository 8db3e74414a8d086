"""The score on which a site matches its rows, and the order in which it takes them."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.designs.score import SiteRows
from fedeffect.disclosure.decisions import counted_by, slack
from fedeffect.exact.maths import Floats, logit, total
from fedeffect.exact.message import sha256
from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.models import SharedModels, held_propensity
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.protocol import Limits
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question

T = TypeVar("T")

_LEADING_ROWS = 1 << 15
_OWN_FROM = 0.15
"""In log odds: how far a site's own terms must set its patients apart. Noise raises it by up to half.
journal/matching.md has the trials for this and the next."""
_JITTER = 0.15
"""The width of the secret draw that is added to an own score, so that no patient tips a whole ward over."""


class Scored(NamedTuple):
    scores: Floats
    order: Keys
    treated: Mask
    first: Mask


@dataclass(frozen=True)
class Scores:
    """The shared model's, which no patient here can move, unless the site prescribes in its own way."""

    cohort: SiteRows
    models: SharedModels
    fit: SiteFit
    salt: int
    own_mean: float | None = None
    """The mean of what the site's own terms add, if the scores have them."""

    @classmethod
    def of(
        cls,
        site: str,
        question: Question,
        cohort: SiteRows,
        models: SharedModels,
        fit: SiteFit,
        limits: Limits,
    ) -> "Scores":
        # Like rows have like keys at every site, so one order would pick the same controls everywhere.
        salt = hash64("matching", question.seed, site)
        stop = min(cohort.spans()[0][1], _LEADING_ROWS)
        fitted, shared = fit.of_rows(0, stop), _shared(models, cohort.read(0, stop))
        gaps, worth = _own_gaps(models, fitted, shared), fitted.propensity * (1 - fitted.propensity)
        about = "own score", counted_by(question), question.covariates
        if _spread_beyond(gaps, shared, worth) < _OWN_FROM * (1 + slack(limits, *about) / 2):
            return cls(cohort, models, fit, salt)
        secret = hash64(salt, limits.secret, sha256(gaps.tobytes()))
        return cls(cohort, models, fit, secret, float(total(gaps)) / stop)

    def each(self, work: Callable[[int, int, Scored, Fitted | None], T], *, with_fit: bool) -> Iterator[T]:
        """The work on each block. The site's own predictions cost a pass, so it gets them only on request."""

        def of_block(start: int, stop: int, fitted: Fitted | None = None) -> T:
            return work(start, stop, self._of_rows(start, stop, fitted), fitted)

        if with_fit or self.own_mean is not None:
            return self.fit.each(of_block, self.cohort.spans())
        return blocks.each_block(of_block, self.cohort.spans(), self.cohort.workspace)

    def _of_rows(self, start: int, stop: int, fitted: Fitted | None) -> Scored:
        rows, order = self.cohort.as_shared(start, stop), mix(self.cohort.keys(start, stop), self.salt)
        scores = _shared(self.models, rows) - self.models.centres[TREATMENT]
        if fitted and self.own_mean is not None:
            gaps = _own_gaps(self.models, fitted, _shared(self.models, self.cohort.read(start, stop)))
            draws = (mix(order) >> np.uint64(12)).astype(np.float64) / 2**52 - 0.5
            scores += gaps - self.own_mean + _JITTER * draws
        return Scored(scores, order, rows.treated, rows.first)


def _shared(models: SharedModels, rows: ModelRows) -> Floats:
    return Sample.of_block(rows).predict(models.basis, models.coefficients[[TREATMENT]])[0]


def _own_gaps(models: SharedModels, fitted: Fitted, shared: Floats) -> Floats:
    return logit(held_propensity(fitted.propensity, models.treated_share)) - shared


def _spread_beyond(gaps: Floats, shared: Floats, worth: Floats) -> float:
    """The standard deviation of the gaps about their line on the shared score, which reorders nobody."""
    shares = worth / total(worth)
    gaps, shared = (each - total(shares * each) for each in (gaps, shared))
    slope = total(shares * gaps * shared) / max(float(total(shares * shared * shared)), 1e-12)
    return math.sqrt(total(shares * np.square(gaps - slope * shared)))
