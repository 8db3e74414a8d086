"""True effects, from each cohort member's expected course under both treatments, with nobody lost."""

from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from typing import Any

import numpy as np
import pyarrow as pa

from fedeffect.synth.model import Array
from fedeffect.synth.omop.laws import LOG_EFFECTS, clock
from fedeffect.synth.omop.network import Network
from fedeffect.synth.omop.patients import Patients, chunks, course
from fedeffect.synth.omop.questions import ESTIMANDS, SUBGROUPS, Question
from fedeffect.synth.omop.vocabulary import ENDPOINTS

# Risks are exact with any number of steps. The hazard ratio takes the arms' shares at risk as fixed in each.
STEPS = 6


@dataclass(frozen=True)
class Effect:
    rows: int
    treated: float  # the risk by the horizon, with death competing
    control: float
    difference: float
    risk_ratio: float
    hazard_ratio: float  # marginal and cause-specific


@dataclass(frozen=True)
class Sums:
    """Sums over patients. The last axes are group (all, then SUBGROUPS), estimand and outcome."""

    weight: Array
    curves: Array  # The first axes are arm, step, and events or time at risk.

    def __add__(self, other: "Sums") -> "Sums":
        return Sums(self.weight + other.weight, self.curves + other.curves)


NO_SUMS = Sums(np.zeros(()), np.zeros(()))


@dataclass(frozen=True)
class Truth:
    question: Question
    sites: Mapping[str, Sums]

    def over(self, sites: Sequence[str]) -> "Truth":
        """The truth for these sites' patients alone."""
        return Truth(self.question, {name: self.sites[name] for name in sites})

    def effect(
        self, outcome: str | None = None, *, estimand: str | None = None, subgroup: str | None = None
    ) -> Effect:
        """By default, for the question's own outcome and estimand in the whole cohort."""
        group = [None, *SUBGROUPS].index(subgroup)
        population = ESTIMANDS.index(estimand or self.question.estimand)
        column = self.question.outcomes.index(outcome or self.question.outcome)
        parts = (
            Sums(s.weight[group, :, column], s.curves[..., group, population, column])
            for s in self.sites.values()
        )
        total = sum(parts, NO_SUMS)
        if not total.weight[population]:
            raise ValueError("No patient is in this population.")
        events, at_risk = total.curves[..., 0], total.curves[..., 1]
        treated, control = (events.sum(1) / total.weight[population]).tolist()
        ratio = _cox_ratio(events, at_risk)
        return Effect(round(total.weight[0]), treated, control, treated - control, treated / control, ratio)

    def by_site(self) -> dict[str, Effect]:
        """The main effect at each site that has patients in its population."""
        own = ESTIMANDS.index(self.question.estimand)
        return {
            name: self.over([name]).effect() for name, sums in self.sites.items() if sums.weight[0, own, 0]
        }

    def by_subgroup(self) -> dict[str, Effect]:
        weights = self._weight()[1:, ESTIMANDS.index(self.question.estimand), 0]
        return {
            name: self.effect(subgroup=name)
            for name, weight in zip(SUBGROUPS, weights, strict=True)
            if weight
        }

    def document(self) -> dict[str, Any]:
        parts = {"sites": self.by_site(), "subgroups": self.by_subgroup()}
        for estimand, weights in zip(ESTIMANDS, self._weight()[0], strict=True):
            names = [name for name, weight in zip(self.question.outcomes, weights, strict=True) if weight]
            parts[estimand] = {name: self.effect(name, estimand=estimand) for name in names}
        return {key: {name: asdict(effect) for name, effect in part.items()} for key, part in parts.items()}

    def _weight(self) -> Array:
        return np.sum([sums.weight for sums in self.sites.values()], axis=0)


def true_effects(network: Network, question: Question, sites: Sequence[str] | None = None) -> Truth:
    """The truth of any question, without making the tables."""
    sums = {}
    for site in network.chosen(sites):
        sums[site.name] = sum((chunk_sums(patients, question) for patients in chunks(network, site)), NO_SUMS)
    return Truth(question, sums)


def cohort(network: Network, question: Question, site: str) -> pa.Table:
    """The rows that a site should find for the main outcome, with their true propensities."""
    endpoint = ENDPOINTS.index(question.outcome)
    parts = []
    for patients in chunks(network, network.chosen([site])[0]):
        later = course(patients)
        end = np.minimum(later.last_seen, later.death).clip(max=question.horizon)
        if question.on_treatment:
            end = np.minimum(end, later.last_dose)
        onset = later.onset[:, endpoint]
        dropout = patients.chances.leaving + question.on_treatment * patients.chances.stopping
        columns = {
            "person_id": patients.person_id,
            "treated": patients.treatment == question.arms[0],
            "day": np.minimum(onset, end).astype(int),
            "event": onset <= end,
            "died": (later.death <= end) & (onset > end),
            "propensity": _propensity(patients, question),
            "censoring_hazard": dropout[np.arange(len(end)), patients.treatment],
        }
        parts.append(pa.table(columns).filter(_eligible(patients, question) & ~patients.prior[:, endpoint]))
    return pa.concat_tables(parts)


def chunk_sums(patients: Patients, question: Question) -> Sums:
    rows = _eligible(patients, question)
    columns = [ENDPOINTS.index(name) for name in question.outcomes]
    older = patients.history.age[rows] >= 65
    everyone = np.ones(len(older))
    propensity = _propensity(patients, question)[rows]
    groups = np.array([everyone, ~older, older, patients.history.female[rows]])
    populations = [everyone, patients.treatment[rows] == question.arms[0], propensity * (1 - propensity)]
    weights = groups[:, None] * np.array(populations)

    laws = patients.chances
    at_risk = 1.0 - patients.prior[rows][:, columns]
    untreated = laws.untreated[rows][:, columns]
    may_stop = not (question.on_treatment or question.landmark)
    curves = []
    for arm in question.arms:
        treated = untreated * np.exp(laws.response[rows, None] * LOG_EFFECTS[arm, columns])
        hazards = (treated, untreated, may_stop * laws.stopping[rows, arm, None], laws.death[rows, None])
        step = clock(question.horizon - question.landmark) / STEPS
        curves.append(_expected_course(weights, at_risk, *(step * hazard for hazard in hazards)))
    return Sums(weights @ at_risk, np.array(curves))


def _eligible(patients: Patients, question: Question) -> Array:
    if not {question.target, question.comparator} <= set(patients.network.treatments):
        raise ValueError(f"This network does not offer both {question.target} and {question.comparator}.")
    excluded = patients.newcomer | patients.earlier_user | patients.takes_both | patients.dies_early
    return np.isin(patients.treatment, question.arms) & ~excluded


def _propensity(patients: Patients, question: Question) -> Array:
    target, comparator = patients.chances.preference[:, question.arms].T
    return target / (target + comparator)


def _expected_course(
    weights: Array, on: Array, treated: Array, untreated: Array, stopping: Array, death: Array
) -> Array:
    """Weighted events and time at risk by step, for patients who start `on`. Hazards are per step."""
    exit_on = treated + death + stopping
    exit_off = untreated + death
    stays_on = np.exp(-exit_on)
    stays_off = np.exp(-exit_off)
    comes_off = stopping * stays_off * _mean_survival(exit_on - exit_off)
    time_on = _mean_survival(exit_on)
    time_off = _mean_survival(exit_off)
    time_after_stop = (stopping * time_on - comes_off) / exit_off

    off = np.zeros_like(on)
    steps = []
    for _ in range(STEPS):
        exposed = on * time_on
        unexposed = on * time_after_stop + off * time_off
        steps.append([weights @ (treated * exposed + untreated * unexposed), weights @ (exposed + unexposed)])
        off = off * stays_off + on * comes_off
        on = on * stays_on
    return np.array(steps)


def _mean_survival(hazard: Array) -> Array:
    """The mean of exp(-hazard * t) for t from 0 to 1."""
    return np.divide(-np.expm1(-hazard), hazard, out=np.ones_like(hazard), where=hazard != 0)


def _cox_ratio(events: Array, at_risk: Array) -> float:
    """The root of Cox's score for two arms, by iterating Mantel and Haenszel's ratio."""
    ratio = 1.0
    for _ in range(20):
        risk_set = ratio * at_risk[0] + at_risk[1]
        ratio = float(np.sum(events[0] * at_risk[1] / risk_set) / np.sum(events[1] * at_risk[0] / risk_set))
    return ratio
