"""Secondary outcomes and negative controls, each of which costs only the rows that it lists.

The block is summed once as if nobody had any outcome. For each outcome, the few patients who differ from that
are taken out and put back as they are. Terms are whole numbers, so this equals summing every row again.
Where each outcome has its own limits on swings, there is no such short cut.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

import numpy as np

from fedeffect.cohort.rows import Alike, FollowUp, OtherOutcome, Places
from fedeffect.exact.maths import Floats
from fedeffect.exact.row_sums import Whole, masked_sums
from fedeffect.messages.score.plan import Cuts, Heaviest, Measure
from fedeffect.scoring.totals.measures import crude_sum, hazard_sums, weighted_events, weighted_means
from fedeffect.scoring.totals.weighted import Named, Retention, WeightedRows

_MARGIN = 1.001  # for rounding
_MOST_LISTED = 0.4  # of the rows. A listed row is summed twice, so beyond this it is quicker to sum them all


def other_sums(
    measures: Sequence[Measure],
    rows: WeightedRows,
    outcomes: Sequence[OtherOutcome],
    at_risk: FollowUp | None,
    retentions: Mapping[Alike, Retention] | None = None,
) -> Iterator[tuple[Measure, Named]]:
    """Terms that add up to every measure's sums."""
    retentions = retentions or {}
    ends = {place: places for places in retentions for place in places}
    alike: dict[tuple[Alike, Heaviest], list[tuple[Measure, OtherOutcome]]] = {}
    for place, (measure, outcome) in enumerate(zip(measures, outcomes if measures else (), strict=True)):
        alike.setdefault((ends.get(place, ()), measure.heaviest), []).append((measure, outcome))
    for (end, heaviest), pairs in alike.items():
        retained = replace(rows, retention=retentions[end]) if end else rows
        whole = [(measure, outcome) for measure, outcome in pairs if not _has_own_weights(outcome)]
        if whole:
            yield from _with_one_weighting(whole, retained.evened(heaviest), at_risk)
            yield from _left_out(whole, retained.left_out(heaviest))
        for measure, outcome in pairs:
            if _has_own_weights(outcome):
                own = retained.shifted(outcome.shifts)
                if outcome.chances is not None:
                    own = own.recorded(outcome.chances)
                every_row = np.arange(len(own.treated))
                yield measure, _as_they_are(measure, own.evened(heaviest), every_row, outcome, at_risk)
                yield from _left_out([(measure, outcome)], own.left_out(heaviest))


def _has_own_weights(outcome: OtherOutcome) -> bool:
    return outcome.chances is not None or outcome.shifts is not None


def _left_out(
    pairs: Sequence[tuple[Measure, OtherOutcome]], rows: WeightedRows
) -> Iterator[tuple[Measure, Named]]:
    in_all = masked_sums(rows.arms, rows.weights)
    for measure, outcome in pairs:
        absent = np.union1d(outcome.missing, outcome.excluded)
        weights = in_all - masked_sums(rows.arms[:, absent], rows.weights[absent])
        yield measure, {"left out": np.append(weights, _weighted_outcomes(measure, rows, outcome, absent))}


def _weighted_outcomes(measure: Measure, rows: WeightedRows, outcome: OtherOutcome, absent: Places) -> Whole:
    counts = np.flatnonzero(rows.weights[outcome.rows])
    counts = counts[~np.isin(outcome.rows[counts], absent)]
    if not len(counts):
        return np.zeros(2, np.int64)
    values = outcome.values[counts]
    listed = rows.take(outcome.rows[counts]).limited(np.full(2, measure.furthest.min()), values)
    if outcome.follow_up is None:
        return masked_sums(listed.arms, listed.weights * values)
    followed = FollowUp(outcome.follow_up.lived[counts], outcome.follow_up.ending[counts])
    return weighted_events(hazard_sums(measure, listed, followed))


def _with_one_weighting(
    pairs: Sequence[tuple[Measure, OtherOutcome]], rows: WeightedRows, at_risk: FollowUp | None
) -> Iterator[tuple[Measure, Named]]:
    nothing = np.zeros(len(rows.treated))
    everyone: dict[tuple[str, Cuts], Named] = {}  # by the kind of outcome, and its intervals
    patient = rows.patient
    every_row = np.arange(len(patient))
    starts = np.append(np.flatnonzero(rows.first), len(patient))
    # `limited` changes nothing of a row unless this passes its arm's limit.
    heaviest = _MARGIN / rows.room(rows.weights, np.ones(2))
    if rows.retention:
        heaviest *= rows.retention.table.max(axis=0, initial=1.0)[rows.retention.columns]
    heavy = np.flatnonzero(heaviest > min(min(measure.furthest) for measure, _ in pairs))
    heavy_arms = rows.treated[heavy].astype(np.intp)

    for measure, outcome in pairs:
        listed = [outcome.rows, outcome.missing, outcome.excluded]
        if measure.has_swings or sum(map(len, listed)) > _MOST_LISTED * len(patient):
            yield measure, _as_they_are(measure, rows, every_row, outcome, at_risk)
            continue
        differs = np.zeros(len(starts) - 1, bool)
        differs[patient[np.concatenate(listed)]] = True
        differs[patient[heavy[heaviest[heavy] > measure.furthest[heavy_arms]]]] = True
        places = _rows_of(np.flatnonzero(differs), starts)
        few = rows.take(places)
        followed = at_risk and FollowUp(at_risk.lived[places], at_risk.ending[places])
        as_if_none = _sums(measure, few, nothing[places], followed)
        alike = measure.what.kind, measure.cuts
        if alike not in everyone:
            everyone[alike] = _sums(measure, rows, nothing, at_risk)
        yield measure, everyone[alike]
        yield measure, {kind: -sums for kind, sums in as_if_none.items()}
        yield measure, _as_they_are(measure, few, places, outcome, followed)


def _rows_of(patients: Places, starts: Places) -> Places:
    if starts[-1] == len(starts) - 1:
        return patients
    lengths = starts[patients + 1] - starts[patients]
    before = np.cumsum(lengths) - lengths
    return np.arange(lengths.sum()) + np.repeat(starts[patients] - before, lengths)


def _as_they_are(
    measure: Measure, rows: WeightedRows, places: Places, outcome: OtherOutcome, followed: FollowUp | None
) -> Named:
    def among(of_block: Places) -> Places:
        if len(of_block) == len(places):
            return np.arange(len(places))
        return places.searchsorted(of_block) if places[-1] >= len(places) else of_block

    listed = slice(None) if len(outcome.rows) == len(places) else among(outcome.rows)
    values = np.zeros(len(places))
    values[listed] = outcome.values
    kept = np.ones(len(places), bool)
    kept[among(outcome.missing)] = False
    kept[among(outcome.excluded)] = False
    if followed is not None and outcome.follow_up is not None:
        followed = FollowUp(followed.lived.copy(), followed.ending.copy())
        followed.lived[listed] = outcome.follow_up.lived
        followed.ending[listed] = outcome.follow_up.ending
    limited = rows.only(kept).limited(measure.furthest, 0.0 if measure.has_swings else values)
    sums = _sums(measure, limited, values, followed)
    return sums | {"absent": crude_sum(measure.plan, rows, ~kept)}


def _sums(measure: Measure, rows: WeightedRows, values: Floats, followed: FollowUp | None) -> Named:
    sums = {"patients": rows.patients(rows.inside)}
    if measure.has_hazards:
        assert followed is not None
        sums |= hazard_sums(measure, rows, followed)
        return sums
    sums |= weighted_means(measure, rows, values)
    if measure.is_risk:
        sums["events"] = crude_sum(measure.plan, rows, values != 0)
    return sums
