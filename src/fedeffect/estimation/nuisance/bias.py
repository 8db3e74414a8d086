"""Row by row, what is known of the bias that the fitted models leave in the doubly robust score.

That bias is the product of the weights' error and the outcome model's. A large site measures part of it with
a probe. A small study can only judge by what its search found. Neither gives a bound.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.nuisance import probe
from fedeffect.estimation.nuisance.correction import Predictor
from fedeffect.estimation.nuisance.inputs import LOTS, Cohort, Rows
from fedeffect.estimation.nuisance.likelihood import Index
from fedeffect.estimation.nuisance.overlooked import Overlooked, fit_overlooked
from fedeffect.estimation.nuisance.plan import fit_rows
from fedeffect.estimation.nuisance.reading import Reading, read
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats

BIAS_TERMS = 2

_SAMPLE_ROWS = 8192
_PROBED_ROWS, _JUDGED_ROWS = 1_000_000, 100_000  # about the most that the probe and the prior read
_LEAST_HARSHNESS, _NARROW_GAIN = 0.1, 0.7
_USUAL_SHARE, _MOST_GAIN = 0.014, 2.5


@dataclass(frozen=True)
class Remainder:
    """For each row, in the outcome's standardised units."""

    error: Floats  # of the outcome model, as far as the probe sees
    overlooked: Floats  # a signed allowance for the effect's score


@dataclass(frozen=True)
class Gauge:
    predictor: Predictor
    probe: probe.Probe | None
    overlooked: Overlooked
    rows: int  # the site's

    @property
    def gain(self) -> float:
        """The probe is made of what the search found. Where that was little, it is faded, as mostly noise.
        Where that was a few terms, it sees nearly all of the bias, and needs less enlarging.

        Where it sees more than a usual share of all that a network removed, the network was learning slowly.
        Then the probe is slow too, and sees less of what is left.
        """
        share = self.probe.sure / self.overlooked.found if self.probe and self.predictor.design.deep else 0.0
        fading = self.overlooked.harshness * (_NARROW_GAIN + (1 - _NARROW_GAIN) * self.overlooked.breadth)
        return fading * min(max(share / _USUAL_SHARE, 1.0), _MOST_GAIN)

    def remainder(self, rows: Rows, means: Mapping[str, Floats]) -> Remainder:
        overlooked = self._sampled(self.overlooked.bias, _JUDGED_ROWS, rows, means)
        if self.probe is None:
            return Remainder(np.zeros_like(overlooked), overlooked)
        return Remainder(self._sampled(self.probe.error, _PROBED_ROWS, rows, means) * self.gain, overlooked)

    def _sampled(
        self, measure: Callable[[Rows, Reading], Floats], wanted: int, rows: Rows, means: Mapping[str, Floats]
    ) -> Floats:
        """In as many lots as hold the rows wanted, enlarged to stand for the rest, where it is zero."""
        lots, values = min(-(-LOTS * wanted // self.rows), LOTS), np.zeros(len(rows.lots))
        members = np.flatnonzero(rows.lots < lots)
        if len(members) < len(rows.lots):
            rows, means = _some(rows, members), {name: mean.take(members, -1) for name, mean in means.items()}
        values[members] = measure(rows, read(self.predictor.models, means, rows)) * (LOTS / lots)
        return values


def gauge(cohort: Cohort, predictor: Predictor) -> Gauge:
    design, rows = predictor.design, cohort.read(0, _SAMPLE_ROWS)
    means = predictor.predict(rows).means
    reading = read(predictor.models, means, rows)
    overlooked = fit_overlooked(design, rows, means, reading, cohort.rows)
    rows_worth = min(cohort.rows, fit_rows(design.plan.problem)) * reading.worth
    worthwhile = rows_worth >= probe.LEAST_ROWS and overlooked.harshness >= _LEAST_HARSHNESS
    fitted = probe.fit_probe(cohort, predictor, rows, reading) if worthwhile else None
    return Gauge(predictor, fitted, overlooked, cohort.rows)


def _some(rows: Rows, members: Index) -> Rows:
    labels, known = rows.labels.take(members, 1), rows.known.take(members, 1)
    return Rows(
        take(rows.codes, members),
        rows.treated[members],
        labels,
        known,
        rows.lots[members],
        rows.first[members],
    )
