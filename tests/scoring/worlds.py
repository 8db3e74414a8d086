"""Cohorts in memory, with models that are given, so that the sums and their figures are tested alone."""

from dataclasses import dataclass, field, replace
from itertools import pairwise
from pathlib import Path

import numpy as np
from scipy.optimize import brentq
from scipy.special import expit

from fedeffect.cohort.blocks import each_block
from fedeffect.cohort.rows import Block, Ending, FollowUp, OtherOutcome
from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.totals.figures import Pooled
from fedeffect.disclosure.sums import protected
from fedeffect.exact.row_sums import ONE
from fedeffect.learner.interface import Fitted
from fedeffect.messages.learner.regressions import tilt
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.plan import OutcomePlan, PopulationPlan, ScorePlan
from fedeffect.messages.score.sealed import score_layout
from fedeffect.planning.course_plan import course_plan, exposure_of
from fedeffect.planning.patient_scale import patient_scales
from fedeffect.scoring.totals.course import Course, ending_counts
from fedeffect.scoring.totals.site_sums import Losses, score_vectors
from tests.disclosure.totals import total_of

EXACT = Limits(min_cell=1)
NOWHERE = np.zeros(0, np.intp)


@dataclass
class Rows:
    """Whole patients' rows, with the models' predictions for them. It serves as the cohort and as the fit."""

    treated: np.ndarray
    propensity: np.ndarray
    outcome: np.ndarray
    means: dict
    ending: np.ndarray | None = None
    first: np.ndarray | None = None
    clusters: np.ndarray | None = None
    subgroups: list = field(default_factory=list)
    others: list = field(default_factory=list)  # dense: (values or (lived, ending), excluded)
    at_risk: tuple | None = None
    estimand: str = "ate"
    block_rows: int = 1 << 20
    threads: int = 1
    freedom: float = 0.0

    def __post_init__(self):
        self.rows = len(self.treated)
        self.first = np.ones(self.rows, bool) if self.first is None else self.first
        self.workspace = Workspace(Path(), threads=self.threads)

    def __getitem__(self, rows):
        def cut(value):
            if isinstance(value, np.ndarray):
                return value[..., rows]
            if isinstance(value, dict):
                return {name: cut(each) for name, each in value.items()}
            return type(value)(map(cut, value)) if isinstance(value, list | tuple) else value

        return replace(self, **{name: cut(getattr(self, name)) for name in self.__dataclass_fields__})

    @property
    def weights(self):
        chance = np.where(self.treated, self.propensity, 1 - self.propensity)
        return tilt(self.propensity, self.estimand) / chance

    def split(self, pieces):
        starts = np.flatnonzero(self.first)
        cuts = [*starts[np.arange(pieces) * len(starts) // pieces], self.rows]
        return [slice(int(start), int(stop)) for start, stop in pairwise(cuts)]

    def spans(self):
        return [(each.start, each.stop) for each in self.split(-(-self.rows // self.block_rows))]

    def read(self, start, stop):
        return self[start:stop]

    def each(self, work, spans):
        return each_block(lambda *span: work(*span, self.of_rows(*span)), spans, self.workspace)

    def of_rows(self, start, stop):
        rows = self[start:stop]
        return Fitted(
            rows.propensity, rows.weights, rows.means, np.zeros(rows.rows), np.zeros((0, rows.rows))
        )

    def block(self, start, stop, only=None):
        part = self[start:stop]
        unused = dict.fromkeys(("codes", "lots", "design_labels", "plain"))
        return Block(
            treated=part.treated,
            first=part.first,
            known=np.ones(part.rows, bool),
            outcome=part.outcome.astype(float),
            ending=part.ending,
            subgroups=np.array(part.subgroups),
            others=tuple(part._listed(*each) for each in part.others),
            at_risk=part.at_risk and FollowUp(*part.at_risk),
            clusters=part.clusters,
            matched=np.ones(part.rows, bool),
            **unused,
        )

    def _listed(self, values, excluded):
        if self.at_risk is None:
            rows = np.flatnonzero(values)
            return OtherOutcome(rows, values[rows].astype(float), None, NOWHERE, np.flatnonzero(excluded))
        lived, ending = values
        rows = np.flatnonzero(ending == Ending.EVENT)
        follow_up = FollowUp(lived[rows], ending[rows])
        return OtherOutcome(rows, np.ones(len(rows)), follow_up, NOWHERE, np.flatnonzero(excluded))


def course_of(rows):
    events = ending_counts(rows.block(0, rows.rows), rows.first)["outcomes' events"][:1] / ONE
    parts = Course.of(replace(rows, others=[]), rows).parts(events)
    time_scale, uncensored = course_plan(parts["course"], parts["censoring"], noise=0.0)
    own_scale = patient_scales(events[0], parts["expected"][0], exposure_of(parts["censoring"][1]), noise=0.0)
    scales = {
        "time_scale": tuple(time_scale.tolist()),
        "patient_scale": tuple(map(tuple, own_scale.tolist())),
    }
    return scales | {"uncensored": tuple(map(tuple, uncensored.tolist()))}


def plan_of(rows, is_risk=True):
    """As planning would make it, but from exact figures."""

    def by_arm(inside):
        return float((inside & ~rows.treated).sum()), float((inside & rows.treated).sum())

    def outcome(values):
        if rows.ending is not None:
            lived, ending = values
            risk = (ending == Ending.EVENT).mean()
            return OutcomePlan("survival", risk, np.sqrt(risk * (1 - risk)), rate=risk / lived.mean())
        return OutcomePlan(
            "binary" if is_risk else "continuous", values.mean(), values.std(), 1.0 if is_risk else 5.0
        )

    populations = [PopulationPlan(by_arm(True), rows.estimand)]
    populations += [PopulationPlan(by_arm(each), rows.estimand, at) for at, each in enumerate(rows.subgroups)]
    main = rows.outcome if rows.ending is None else (rows.outcome, rows.ending)
    return ScorePlan(
        tuple(populations),
        tuple(outcome(values) for values in [main, *(values for values, _ in rows.others)]),
        rows_each=rows.rows / rows.first.sum(),
        rows_in_cluster=0.0 if rows.clusters is None else rows.rows / len(np.unique(rows.clusters)),
        **({} if rows.ending is None else course_of(rows)),
    )


def vector_of(plan, rows, limits=None):
    return score_vectors(
        [plan], None, rows, rows, Losses(np.zeros(3), np.zeros((0, 2))), limits or Limits(mu=np.inf)
    )[0]


def pooled(rows, sites=1, limits=None, plan=None):
    """The rows dealt out to sites, whose exact sums are added, and then get their floor and noise once."""
    plan = plan or plan_of(rows)
    limits = limits or Limits()
    layout = score_layout(plan)
    exact = sum(vector_of(plan, rows[each]) for each in rows.split(sites))
    return Pooled(plan, [total_of(layout, protected(layout, exact, limits, b""), ("all",), limits)])


def confounded(rng, count, share=0.5, strength=0.7):
    severity = rng.normal(size=count)
    propensity = expit(np.log(share / (1 - share)) + strength * severity)
    return severity, propensity, rng.random(count) < propensity


def binary(rng, count, risk=0.2, effect=-0.3, estimand="ate", others=0):
    """The rows, and each one's true risk in both arms."""
    severity, propensity, treated = confounded(rng, count)
    risks = expit(np.log(risk / (1 - risk)) + 0.6 * severity + np.array([[0.0], [effect]]))
    own = np.where(treated, risks[1], risks[0])
    further = [(rng.random(count) < own, rng.random(count) < 0.05) for _ in range(others)]
    outcome = rng.random(count) < own
    rows = Rows(treated, propensity, outcome, {"outcome": risks}, others=further, estimand=estimand)
    rows.subgroups = [severity > 0.5]
    return rows, risks


def followed(event, censoring, competing=np.inf):
    """How long each row was followed, as a share of the horizon, and how that ended."""
    times = np.array(np.broadcast_arrays(event, competing, censoring, 1.0))
    return times.min(0), times.argmin(0).astype(np.uint8)


def survival(rng, count, rate=0.2, ratio=0.7, lost=0.4, informative=0.0, shape=1.0, estimand="ate", others=0):
    """The rows, and each one's true cumulative hazard by the horizon in both arms."""
    severity, propensity, treated = confounded(rng, count)
    hazards = rate * np.exp(0.5 * severity) * np.array([[1.0], [ratio]])
    losing = lost * np.exp(informative * severity) * np.array([[1.0], [1.5]])
    censoring = rng.exponential(1 / np.where(treated, losing[1], losing[0]))

    def draw():
        return followed(
            rng.exponential(1 / np.where(treated, hazards[1], hazards[0])) ** (1 / shape), censoring
        )

    means = {"event": hazards, "censored": losing}
    outcome, ending = draw()
    further = [(draw(), rng.random(count) < 0.05) for _ in range(others)]
    at_risk = followed(np.inf, censoring)
    rows = Rows(
        treated, propensity, outcome, means, ending, others=further, at_risk=at_risk, estimand=estimand
    )
    rows.subgroups = [severity > 0.5]
    return rows, hazards


def marginal_log_ratio(rows, hazards, shape=1.0):
    """The limit of the weighted Cox estimate, by quadrature, where censoring depends on the arm alone."""
    times = ((np.arange(40) + 0.5) / 40) ** (1 / shape)
    weights = tilt(rows.propensity, rows.estimand)
    losing = rows.means["censored"].mean(1)
    alive = np.exp(-hazards[:, None] * times[:, None] ** shape) * np.exp(-losing[:, None] * times)[..., None]
    at_risk, events = alive @ weights, (alive * hazards[:, None]) @ weights

    def score(beta):
        share = at_risk[1] * np.exp(beta) / (at_risk[0] + at_risk[1] * np.exp(beta))
        return (events[1] - events.sum(0) * share).sum()

    return brentq(score, -5, 5)
