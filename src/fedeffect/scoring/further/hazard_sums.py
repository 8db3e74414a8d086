"""Further outcomes' weighted events and time at risk, each of which costs only the rows that it lists.

The block is summed once as if nobody had any outcome. For each outcome, the few patients who differ from that
are taken out and put back as they are. Terms are whole numbers, so this equals summing every row again.
An outcome with its own weights, or its own limits on contributions, has no such short cut.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from fedeffect.cohort.rows import FollowUp, OtherOutcome, Places
from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.score.plan import Cuts, Heaviest, Measure
from fedeffect.scoring.totals.measures import hazard_sums
from fedeffect.scoring.totals.steps import Steps
from fedeffect.scoring.totals.weighted import Named, Retention, WeightedRows
from fedeffect.support.caching import cached_property

_MARGIN = 1.001  # for rounding
_MOST_LISTED = 0.4  # of the rows. A listed row is summed twice, so beyond this it is quicker to sum them all


@dataclass(frozen=True)
class HazardSums:
    """For one block. `whole` has the weights that most outcomes share."""

    whole: WeightedRows
    at_risk: FollowUp | None
    _shared: dict[tuple[int, Heaviest], "_Weighted"] = field(default_factory=dict)

    def of(
        self, measure: Measure, outcome: OtherOutcome, rows: WeightedRows, retention: Retention | None
    ) -> Iterator[Named]:
        """Terms that add up to its sums. `retention` is given if it is not the main outcome's."""
        assert self.at_risk is not None
        is_shared, key = rows is self.whole, (id(retention), measure.heaviest)
        if is_shared and key in self._shared:
            return self._shared[key].terms(measure, outcome)
        retained = replace(rows, retention=retention) if retention else rows
        weighted = _Weighted(retained.evened(measure.heaviest), self.at_risk)
        if not is_shared:
            return iter([weighted.of_every_row(measure, outcome)])
        return self._shared.setdefault(key, weighted).terms(measure, outcome)


@dataclass(frozen=True)
class _Weighted:
    rows: WeightedRows
    at_risk: FollowUp
    _if_none: dict[tuple[Cuts, bytes], Named] = field(default_factory=dict)

    def of_every_row(self, measure: Measure, outcome: OtherOutcome) -> Named:
        present = self.rows.only(outcome.is_present(len(self.rows.first)))
        return hazard_sums(measure, present.limited(measure.clip_bound), outcome.of_everyone(self.at_risk))

    def terms(self, measure: Measure, outcome: OtherOutcome) -> Iterator[Named]:
        rows, at_risk = self.rows, self.at_risk
        heavy = np.flatnonzero(self._heaviest > rows.of_own_arm(measure.clip_bound))
        listed = np.concatenate([outcome.rows, outcome.missing, outcome.excluded, heavy])
        if measure.has_sum_bounds or len(listed) > _MOST_LISTED * len(rows.first):
            yield self.of_every_row(measure, outcome)
            return
        alike = measure.cuts, Steps.of(measure).weighted.tobytes()
        if alike not in self._if_none:
            self._if_none[alike] = hazard_sums(measure, rows, at_risk)
        yield self._if_none[alike]

        places = self._rows_of(np.unique(rows.patient[listed]))
        few, followed = rows.take(places), FollowUp(at_risk.lived[places], at_risk.ending[places])
        yield {kind: -sums for kind, sums in hazard_sums(measure, few, followed).items()}
        missing, excluded, own = (
            places.searchsorted(each) for each in (outcome.missing, outcome.excluded, outcome.rows)
        )
        yield _Weighted(few, followed).of_every_row(
            measure, replace(outcome, rows=own, missing=missing, excluded=excluded)
        )

    @cached_property
    def _heaviest(self) -> Floats:
        """`limited` changes nothing of a row unless this passes its arm's limit."""
        rows = self.rows
        assert rows.retention is not None
        most_retained = rows.retention.table.max(axis=0, initial=1.0)[rows.retention.columns]
        return floats(_MARGIN / rows.room(rows.weights, np.ones(2)) * most_retained)

    @cached_property
    def _starts(self) -> Places:
        return np.append(np.flatnonzero(self.rows.first), len(self.rows.first))

    def _rows_of(self, patients: Places) -> Places:
        if not self.rows.has_repeats:
            return patients
        lengths = self._starts[patients + 1] - self._starts[patients]
        before = np.cumsum(lengths) - lengths
        return np.arange(lengths.sum()) + np.repeat(self._starts[patients] - before, lengths)
