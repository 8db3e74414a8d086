"""What real sums tell of a patient's being in an OMOP cohort, beside what the budget charges for them."""

import math

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.cost import charged, noise_and_cost
from fedeffect.disclosure.sums import protection_of
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.messages.learner.sparse.request import Request
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.sealed import score_layout
from fedeffect.site import answers, pooled_answers
from fedeffect.site.access.more_noise import MoreNoise
from fedeffect.site.access.policy import Policy
from fedeffect.study.omop.columns import OBSERVED
from fedeffect.study.parse import parse_study
from fedeffect.synth import omop
from tests.data.omop import records as cdm
from tests.site.omop.test_budget import DRUGS, answered, hospital, with_main

DOCUMENT = omop.Question(secondary_outcomes=omop.OUTCOMES[1:2]).document()


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    """A synthetic hospital's cohort, the request of each round, and the cost of its summary."""
    folder, network, requests = tmp_path_factory.mktemp("costs"), omop.make_network([1500], 7), []
    omop.write(network, folder / "cdm")
    table = cdm.compiled(folder / "cdm" / network.sites[0].name, folder, DOCUMENT)

    def noting(ask, *sites):
        requests.append(Message.decode(ask.args[0]))
        return map(ask, *sites)

    run = run_study(parse_study(DOCUMENT), {"site": table}, mapper=noting)
    return table, requests, noise_and_cost(run.request, run.summaries["site"], seals=True)[1]


class WithPriorOutcome:
    """The table, as if one more patient had had an outcome before."""

    def __init__(self, table, outcome, row):
        self._table, self._outcome, self._row = table, outcome, row

    def events(self, outcome, start, stop):
        events = self._table.events(outcome, start, stop)
        if outcome != self._outcome or not start <= self._row < stop:
            return events
        return events._replace(excluded=np.union1d(events.excluded, [self._row - start]))

    def __getattr__(self, name):
        return getattr(self._table, name)


def test_a_washout_campaign_is_stopped_once_it_shows_a_usual_patient(study, tmp_path):
    table, (*_, request), cost = study
    asked, workspace = PooledScore.read(request), Workspace(tmp_path / "work")
    vetted = answers.vetted(request, "site", table, Limits(), workspace)

    def in_deviations(left_out):
        rest = WithPriorOutcome(table, asked.question.outcome, left_out)
        draft = pooled_answers.answer(request, "site", vetted, rest, Limits(), workspace)
        noise = np.r_[asked.layout.noise_steps, score_layout(asked.own_plan(draft.summary)).noise_steps]
        return np.r_[draft.sums, draft.summary.arrays["own"]] / noise

    moves = in_deviations(-1) - np.array([*map(in_deviations, range(table.rows))])
    alike = {key: DOCUMENT[key] for key in ("modifiers", "subgroups")}
    campaign = [with_main("ulcer", **alike), with_main("nail", **alike)] * 9
    studies = answered(hospital(300, DRUGS[:2]), campaign, tmp_path, cost=cost)
    each = np.median(np.square(moves[moves.any(axis=1)]).sum(axis=1))

    def squared_z(count):
        """Of the difference of two means."""
        return each / (1 / (count // 2) + 1 / (count - count // 2))

    budget = Policy().approval.budget
    assert squared_z(studies) <= budget and squared_z(studies + 2) > 0.8 * budget


def test_more_noise_on_the_rest_hides_a_usual_patients_membership_as_well_as_is_charged(study, tmp_path):
    table, (*_, request), cost = study
    asked, noise = PooledScore.read(request), MoreNoise(1, 16)
    protection = protection_of(Limits(more_noise=noise))

    def sums(row):
        """With no noise, so that the site's own layout hardly differs."""
        rest = Unobserved(table, row), Limits(mu=math.inf), Workspace(tmp_path / str(row))
        draft = answers.answer(request, "site", *rest)
        layouts = [
            protection.suited(each) for each in (asked.layout, score_layout(asked.own_plan(draft.summary)))
        ]
        units = np.concatenate([each.units for each in layouts])
        deviations = np.concatenate([each.noise_steps for each in layouts]) * units * protection.noise_scale
        return np.r_[draft.sums, draft.summary.arrays["own"]] * units, deviations

    (whole, deviations), *without = map(sums, range(-1, 15))
    told = [np.square((whole - each) / deviations).sum() for each, _ in without]
    assert 0 < np.median(told) <= noise.lowers(charged(parse_study(DOCUMENT).question(), cost)).member


class Unobserved:
    """The table, as if one patient had been observed too briefly to be in the cohort."""

    def __init__(self, table, row):
        self._table, self._row = table, row

    def read(self, column, start, stop):
        values = self._table.read(column, start, stop)
        return values * (np.arange(start, start + len(values)) != self._row) if column == OBSERVED else values

    def flag(self, column, start, stop):
        return None

    def __getattr__(self, name):
        return getattr(self._table, name)


def test_the_large_scale_models_are_charged_what_their_totals_tell(study, tmp_path):
    table, requests, cost = study
    rounds = [(each, Request.of(each)) for each in requests if Request.of(each)]

    def in_deviations(row):
        rest = "site", Unobserved(table, row), Limits(), Workspace(tmp_path / str(row))
        return [answers.answer(each, *rest).sums / asked.layout.noise_steps for each, asked in rounds]

    whole, *without = map(in_deviations, range(-1, 9))
    told = [np.square(np.concatenate(whole) - np.concatenate(each)).sum() for each in without]
    assert np.median(told) <= charged(parse_study(DOCUMENT).question(), cost).modelled
