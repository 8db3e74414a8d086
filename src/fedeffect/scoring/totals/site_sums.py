"""One pass over a site's cohort, which gives its sums for every effect."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import chain

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.cohort.rows import Block, Cohort, Ending, FollowUp
from fedeffect.exact.maths import Floats, floats
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import Measure, ScorePlan
from fedeffect.scoring.totals.censoring import Censoring
from fedeffect.scoring.totals.measures import Modelled, Sums, crude_sum, hazard_sums, modelled_means
from fedeffect.scoring.totals.other_outcomes import other_sums
from fedeffect.scoring.totals.ratios import count_clusters, ratio_part
from fedeffect.scoring.totals.weighted import ONE, WeightedRows, Whole, rounded, summed

_LEAST_RECORDED = 0.05
"""The floor on a row's chance of having its outcome recorded, as a share of the network's."""

_Named = dict[tuple[str, str], Whole]  # by the kind of part, and the measure


@dataclass(frozen=True)
class EffectSums:
    """What `sealed.effects_layout` packs."""

    patients: Floats
    parts: dict[str, Floats]


def effect_sums(plan: ScorePlan, cohort: Cohort, models: SiteFit) -> EffectSums:
    censoring = Censoring.fit(cohort, models) if plan.is_survival else None

    def of_block(start: int, stop: int) -> _Named:
        fitted = models.predict(cohort.read(start, stop))
        terms = _block_sums(plan, cohort.block(start, stop, ()), fitted, censoring)
        return _added({(kind, measure.name): sums[kind] for kind in sums} for measure, sums in terms)

    sums = _added(blocks.each_block(of_block, chain(*cohort.runs()), cohort.workspace))
    parts = _parts(plan, sums)
    parts["freedom"] = floats([models.freedom])
    return EffectSums(_patients(plan, sums), parts)


def _added(terms: Iterable[_Named]) -> _Named:
    """A block lists clusters only up to the last that it holds, so its sums may be shorter."""
    totals: _Named = {}
    for term in terms:
        for name, sums in term.items():
            shorter, longer = sorted((totals.get(name, sums[:0]), sums), key=len)
            totals[name] = longer.copy()
            totals[name][: len(shorter)] += shorter
    return totals


def _block_sums(
    plan: ScorePlan, block: Block, fitted: Fitted, censoring: Censoring | None
) -> Iterator[tuple[Measure, Sums]]:
    retention = None
    if censoring is None:
        outcome = _uncensored(plan, block, fitted)
    else:
        outcome, retention = censoring.scores(block, fitted.means, floats(plan.time_scale))
    measures = plan.measures()
    populations = len(plan.populations)
    for measure in measures[:populations]:
        rows = WeightedRows.of(block, fitted, plan.populations[0].estimand, measure.whom)
        rows = replace(rows, retention=retention)
        yield measure, _main_sums(measure, block, rows, outcome)
        if measure.is_headline:
            yield measure, {"evidence": _evidence(measure, rows, fitted.evidence)}
            yield from other_sums(measures[populations:], rows, block.others, block.at_risk)


def _uncensored(plan: ScorePlan, block: Block, fitted: Fitted) -> Modelled:
    means = fitted.means["outcome"]
    residual = block.outcome - np.where(block.treated, means[1], means[0])
    chance: Floats | float = plan.outcomes[0].recorded
    if "observed" in fitted.means:
        control, treated = fitted.means["observed"]
        chance = np.maximum(np.where(block.treated, treated, control), _LEAST_RECORDED * chance)
    return Modelled(means, residual * block.known, block.known / chance)


def _main_sums(measure: Measure, block: Block, rows: WeightedRows, outcome: Modelled) -> Sums:
    sums = {"means": modelled_means(measure, rows, outcome)}
    if measure.is_restated:
        return sums
    sums["patients"] = rows.patients(rows.inside & block.known)
    sums["outside"] = rows.patients(~rows.inside & block.known)
    sums["rows"] = summed(rounded(floats(rows.arms & rows.inside)))
    if measure.has_hazards:
        follow_up = FollowUp(block.outcome, block.ending)
        sums |= hazard_sums(measure, rows.limited(measure.furthest), follow_up)
        sums["events"] = crude_sum(measure, rows, block.ending == Ending.EVENT)
        sums["time at risk"] = crude_sum(measure, rows, block.outcome)
    elif measure.plan.is_risk:
        sums["events"] = crude_sum(measure, rows, block.outcome)
    return sums


def _evidence(measure: Measure, rows: WeightedRows, evidence: Floats) -> Whole:
    furthest = float(rounded(measure.furthest.max() / 2))
    return summed(np.clip(rows.by_patient(rounded(evidence)), -furthest, furthest))


def _parts(plan: ScorePlan, sums: _Named) -> dict[str, Floats]:
    measures = {measure.name: measure for measure in plan.measures()}
    is_clustered = bool(plan.rows_in_cluster)
    parts = {}
    for (kind, name), whole in sums.items():
        what = measures[name].what
        if kind == "means":
            values = ratio_part(whole, what.mean, is_clustered=is_clustered)
        elif kind == "rates":
            values = ratio_part(whole, what.rate, is_clustered=is_clustered)
        elif kind == "intervals":
            values = whole.reshape(3, 2, -1) / ONE
        else:
            values = whole / ONE
        parts[f"{kind} {name}"] = values
    parts["clusters"] = floats([count_clusters(sums["means", "0.0"])] if is_clustered else [])
    return parts


def _patients(plan: ScorePlan, sums: _Named) -> Floats:
    patients = np.zeros(sealed.count_total(plan))
    for measure in plan.measures():
        if measure.is_restated:
            continue
        inside = sums["patients", measure.name]
        if measure.whom.subgroup is None:
            patients[list(sealed.outcome_counts(plan, measure.outcome))] = inside
        else:
            places = list(sealed.subgroup_counts(measure.whom.subgroup))
            patients[places] = np.concatenate([inside, sums["outside", measure.name]])
    return patients / ONE
