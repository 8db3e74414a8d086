"""The noise on a Score summary: on every sum, as large as stated and charged, and a function of its key."""

import math
from dataclasses import replace
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.cost import PLANNING, Cost, charged, expected_cost
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import question_of
from fedeffect.messages.score import sealed
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import BINARY, rows_of, run, ward

SURVIVAL = {"outcome": "died", "outcome_type": "survival", "follow_up": {"time": "followed", "horizon": 30}}
KINDS = {"continuous": {}, "binary": BINARY, "survival": SURVIVAL}
RICH = {
    "cohort": "age >= 30",
    "modifiers": ["age", "diabetes"],
    "subgroups": {"old": "age >= 70", "young": "age < 70"},
    "negative_controls": ["sprain"],
}


def patients(rows):
    columns = ward(rows, 0)
    return columns | {"followed": np.where(columns["died"], 1 + np.arange(rows) % 29, 40.0)}


def draft_of(request, columns, **limits):
    with TemporaryDirectory() as folder:
        return answers.answer(
            request, "site", MemoryTable.of(columns), Limits(**limits), Workspace(Path(folder))
        )


@cache
def drafted(kind, rows=600):
    request = run({"site": patients(rows)}, **RICH, **KINDS[kind]).request
    return request, draft_of(request, patients(rows))


def total_of(request, draft, **limits):
    summaries = {"site": outgoing(request, "site", draft, Limits(**limits)).summary}
    opening = open_alone(PooledScore.read(request).layout, summaries, Limits(**limits).secret, {"site": 0})
    return totals_of(request, summaries, opening)[0]


@pytest.mark.parametrize("seals", [True, False])
@pytest.mark.parametrize("kind", KINDS)
def test_every_sum_has_the_noise_that_its_total_states(kind, seals):
    exact = total_of(*drafted(kind), mu=math.inf)
    noisy = [total_of(*drafted(kind), secret=str(draw), seals=seals) for draw in range(150)]
    assert np.std([total.patients for total in noisy], axis=0)[exact.patients >= 11].min() > 2
    for name, sums in exact.sums.items():
        errors = np.array([(total.sums[name] - sums) / np.sqrt(total.variances[name]) for total in noisy])
        assert (np.abs(errors.mean(axis=0)) < 0.5).all(), name
        assert (np.abs(errors.std(axis=0) - 1) < 0.35).all(), name


@pytest.mark.parametrize("kind", KINDS)
def test_no_number_of_the_open_part_is_sent_as_it_is(kind):
    request, draft = drafted(kind)
    drafts = {str(draw): draft_of(request, patients(600), secret=str(draw)) for draw in range(6)}
    draws = [outgoing(request, "site", each, Limits(secret=key)).summary for key, each in drafts.items()]
    for name in draft.summary.arrays.keys() - {"own_protection", "more_noise", "filled", "odd", "lacks"}:
        values = np.array([summary.arrays[name] for summary in draws])
        assert (values != values[0]).any(axis=0).all(), name


def test_the_same_key_gives_the_same_bytes_and_any_change_gives_new_noise():
    request, draft = drafted("binary")
    moved = replace(draft, sums=np.append(draft.sums[:-1], draft.sums[-1] + 1))
    keys = [
        ("site", draft, ""),
        ("site", draft, ""),
        ("other", draft, ""),
        ("site", moved, ""),
        ("site", draft, "x"),
    ]
    found = [
        outgoing(request, site, each, Limits(secret=secret, seals=False))
        .summary.arrays["sealed"][:2]
        .tobytes()
        for site, each, secret in keys
    ]
    assert found[0] == found[1] and len(set(found)) == 4


def cost_of(kind, rows):
    request, draft = drafted(kind, rows)
    return outgoing(request, "site", draft, Limits()).cost


def test_a_study_costs_about_mu_squared_at_a_small_site_and_far_less_at_a_large_one():
    small, large = cost_of("binary", 300), cost_of("binary", 60_000)
    assert 0.6 < small.outcome + small.subgroup < 1.4
    assert small.outcome == pytest.approx(
        expected_cost(question_of(drafted("binary", 300)[0])).outcome, rel=0.1
    )
    assert large.outcome - PLANNING.outcome < (small.outcome - PLANNING.outcome) / 2


def test_no_fact_costs_much_more_than_mu_squared_at_a_small_site():
    assert cost_of("binary", 300).member < 1.4


def test_an_outcome_costs_a_large_site_under_a_third_of_what_it_costs_a_small_one():
    assert cost_of("binary", 60_000).outcome < cost_of("binary", 300).outcome / 3


@pytest.mark.parametrize("kind", KINDS)
def test_a_site_that_does_not_seal_adds_noise_until_no_fact_costs_more_than_mu_squared(kind):
    request, draft = drafted(kind)
    cost = outgoing(request, "site", draft, Limits(seals=False)).cost
    assert max(cost.outcome + cost.subgroup, cost.member) == pytest.approx(1)
    usual, louder = (total_of(request, draft, seals=seals).variances["rows 0.0"] for seals in (True, False))
    assert (louder > 1.2 * usual).all()


@cache
def draws_of(layout):
    normal = np.random.default_rng(0).standard_normal
    return np.array([layout.draws(normal, layout.size) for _ in range(6000)])


def told(kind, columns, only=None):
    """The squared distance, in deviations of the noise, between these rows' summary and the usual one.

    Other patients who cross the edge of a bin as the site refits its models are left out.
    """
    request, usual = drafted(kind)
    score, found = PooledScore.read(request), draft_of(request, columns)
    # A site's own sums take their units from its stated rows, which one patient more redraws.
    own, its_own = (sealed.score_layout(score.own_plan(each.summary)) for each in (usual, found))
    in_usual_units = found.summary.arrays["own"] * its_own.units / own.units
    moves = (score.layout, found.sums - usual.sums), (own, in_usual_units - usual.summary.arrays["own"])
    squares = 0.0
    for layout, moved in moves:
        for name, place in layout.places.items():
            if name in ("propensities", "equipoise", "tails") or (only and name not in only):
                moved[place] = 0
        steps = moved / layout.noise_steps
        spread = np.var(draws_of(layout) @ steps)
        squares += (steps @ steps) ** 2 / spread if spread else 0.0
    return squares


@pytest.fixture(scope="module", params=["binary", "survival"])
def shares(request):
    """What the sums tell of a usual patient's outcome, control, membership and flag, over the charge."""
    kind = request.param

    def changed(patient, column):
        columns = patients(600)
        columns[column][patient] = 1 - columns[column][patient]
        if column == "died":
            columns["followed"][patient] = 15 if columns["died"][patient] else 40
        return columns

    cost = cost_of(kind, 600)
    facts = [
        (cost.outcome + cost.subgroup - PLANNING.outcome, lambda at: changed(at, "died")),
        (cost.other_outcome - PLANNING.other_outcome, lambda at: changed(at, "sprain")),
        (cost.member - PLANNING.member, lambda at: rows_of(patients(600), np.arange(600) != at)),
    ]
    shares = [np.median([told(kind, change(at)) for at in range(45)]) / charged for charged, change in facts]
    of_covariates = ("table", "gram", "mix", "bins")  # what her weight tells of them is not charged
    flagged = [told(kind, changed(at, "diabetes"), of_covariates) for at in range(45)]
    shares.append(np.median(flagged) / (cost.covariate + cost.modifier - PLANNING.covariate))
    return shares


def test_a_usual_patient_is_charged_about_what_the_sums_tell_of_her(shares):
    assert all(0.6 < share < 1.4 for share in shares), shares


def test_a_usual_patient_is_charged_no_less_than_the_sums_tell_of_her(shares, request):
    question = question_of(drafted(request.node.callspec.params["shares"])[0])
    most = charged(question, Cost(outcome=1.0, other_outcome=1.0, member=1.0, covariate=1.0))
    assert (np.array(shares) <= [most.outcome, most.other_outcome, most.member, most.covariate]).all(), shares


@pytest.mark.parametrize("seals", [True, False])
def test_many_outcomes_together_do_not_count_the_patients(seals):
    random = np.random.default_rng(0)
    controls = {f"y{k}": 1.0 * (random.random(600) < 0.05) for k in range(100)}
    columns = patients(600) | controls
    request = run({"site": columns}, **BINARY, negative_controls=[*controls]).request
    draft = draft_of(request, columns)
    totals = [total_of(request, draft, secret=str(draw), seals=seals) for draw in range(30)]
    weights = [[total.sums[f"means 0.{k + 1}"][0] for k in range(100)] for total in totals]
    assert np.std([total.patients[2::2].mean() for total in totals]) > 1.4
    assert np.mean(weights, axis=1).std() > 1.4 * PooledScore.read(request).plan.headline.usual_weight[0]


def test_what_the_subgroups_would_move_in_a_further_outcome_tells_little_of_a_matched_patient():
    columns = patients(1200) | {"frail": 1.0 * (np.arange(1200) % 3 == 0)}
    keys = {"subgroups": {"frail": "frail"}, "secondary_outcomes": ["sprain"], "matching": {"ratio": 1}}
    request = run({"site": columns}, **BINARY, **keys).request
    layout, usual = PooledScore.read(request).layout, draft_of(request, columns).sums
    squares = []
    for patient in range(30):
        changed = columns | {"sprain": np.abs(columns["sprain"] - (np.arange(1200) == patient))}
        moves = (draft_of(request, changed).sums - usual) / layout.noise_steps
        squares.append(np.square(moves[layout.places["adjusted 0.1"]]).sum())
    assert 0.05 < max(squares) < 0.25
