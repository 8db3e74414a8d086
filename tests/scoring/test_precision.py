"""A site's sums are right at 60 million rows, however few are treated and however rare the outcome is."""

from dataclasses import dataclass, replace

import numpy as np
import pytest

from fedeffect.cohort.rows import Ending
from fedeffect.learner.interface import members_of
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import FINE_EDGES, OutcomePlan, PopulationPlan, ScorePlan
from tests.scoring.worlds import Rows, vector_of

ROWS = 60_000_000
KINDS = [(treated, event) for treated in (False, True) for event in (False, True)]


@dataclass
class Copies(Rows):
    """Each row stands for many like it, which all round the same way. That is the worst case."""

    copies: np.ndarray | None = None

    def each(self, work, spans):
        for at, copies in enumerate(self.copies):
            sums = work(at, at + 1, self.of_rows(at, at + 1))
            if isinstance(sums[0], dict):  # Score's sums, and not those of a fit
                sums = [{name: each * copies for name, each in named.items()} for named in sums]
            yield sums


def world(seed, estimand, is_timed):
    random = np.random.default_rng(seed)
    share = 10 ** random.uniform(-6.3, -0.3)
    share, risk = random.choice([share, 1 - share]), 10 ** random.uniform(-6, -1)
    treated, event = np.array(KINDS).T
    copies = np.ceil(ROWS * np.where(treated, share, 1 - share) * np.where(event, risk, 1 - risk)).astype(int)
    rows = Copies(treated, np.full(4, share), event, {"outcome": np.full((2, 4), risk)}, estimand=estimand)
    outcome = OutcomePlan("binary", risk, np.sqrt(risk * (1 - risk)))
    plan = ScorePlan((PopulationPlan((ROWS * (1 - share), ROWS * share), estimand),), (outcome,))
    if is_timed:
        rows = replace(
            rows,
            outcome=np.where(event, 0.5, 1.0),
            ending=np.where(event, Ending.EVENT, Ending.HORIZON).astype(np.uint8),
            means={"event": np.full((2, 4), risk), "censored": np.full((2, 4), 1e-9)},
        )
        plan = with_follow_up(plan, outcome, risk)
    return replace(rows, copies=copies), plan, risk


def with_follow_up(plan, outcome, risk):
    timed = OutcomePlan("survival", outcome.mean, outcome.spread, rate=risk)
    followed = ((1.0,) * (len(FINE_EDGES) - 1),) * 2
    course = {"time_scale": FINE_EDGES, "patient_scale": (FINE_EDGES,) * 2, "uncensored": followed}
    return ScorePlan(plan.populations, (timed,), **course)


def assert_entries(plan, rows, part, denominators, numerators):
    """Each is (arms, rows). Rounding may move an entry by a fiftieth of its noise."""
    layout = sealed.score_layout(plan)
    steps, place = vector_of(plan, rows), layout.places[f"{part} 0.0"]
    terms = np.vstack([denominators, numerators])
    expected = [*terms, *(terms[i] * terms[j] for i, j in sealed.PAIRS), np.square(terms[3] - terms[2])]
    expected = np.vstack([expected, np.square(np.array([~rows.treated, rows.treated]) * rows.weights)])
    gaps = (steps[place] - expected @ rows.copies / layout.units[place]) / layout.noise_steps[place]
    assert np.abs(gaps).max() < 0.02


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
@pytest.mark.parametrize("seed", range(12))
def test_the_sums_of_scores_neither_drift_nor_overflow(seed, estimand):
    rows, plan, risk = world(seed, estimand, is_timed=False)
    members = members_of(estimand, rows.propensity, rows.treated)
    errors = np.array([~rows.treated, rows.treated]) * rows.weights * (rows.outcome - risk)
    assert_entries(plan, rows, "means", [members, members], errors)


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
@pytest.mark.parametrize("seed", range(12))
def test_the_sums_of_events_and_time_neither_drift_nor_overflow(seed, estimand):
    rows, plan, risk = world(seed, estimand, is_timed=True)
    weights = np.array([~rows.treated, rows.treated]) * rows.weights
    time = weights * rows.outcome
    assert_entries(plan, rows, "rates", time, weights * (rows.ending == Ending.EVENT) - risk * time)
