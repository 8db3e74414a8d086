"""How far one extreme patient moves each entry of a Score round's sums, as a multiple of its noise."""

from copy import deepcopy
from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from msgspec import ValidationError, structs

from fedeffect.cohort.rows import Ending
from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.site import paged_fit
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.request import Request
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of, with_header
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.messages.score.sealed import score_layout
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site import answers
from tests.scoring.worlds import binary, plan_of, survival, vector_of
from tests.worlds.hospitals import BINARY, SURVIVAL, Hospitals, hospitals

MOST = 1.5 * CLIP_FACTOR
"""The limit is on her weighted residual. Her prediction can add a fifth to that, and the sum is squared."""


def beyond_the_limit(layout, without, with_her):
    """The parts in which any of these vectors differs too far from the one without her, and by how much."""
    moved = np.abs(np.array(with_her) - without).max(axis=0) / layout.noise_steps
    assert moved.max() > 0.5
    by_part = {name: float(moved[place].max(initial=0)) for name, place in layout.places.items()}
    by_part["counts"] = float(moved[: layout.counts].max())
    return {name: round(most, 1) for name, most in by_part.items() if most > MOST}


def with_extreme_patient(rows, her_rows, treated, propensity, has_event):
    """The leading rows become one patient's, whose outcomes are all alike."""
    rows = deepcopy(rows)
    hers = slice(0, her_rows)
    rows.first[1:her_rows] = False
    rows.treated[hers] = treated
    rows.propensity[hers] = propensity
    rows.subgroups[0][hers] = True
    other, excluded = rows.others[0]
    excluded[hers] = False
    if rows.ending is None:
        rows.outcome[hers] = other[hers] = has_event
        rows.means["outcome"][:, hers] = 0.95
        return rows
    ending = Ending.EVENT if has_event else Ending.HORIZON
    for lived, endings in ((rows.outcome, rows.ending), other):
        lived[hers] = 1.0
        endings[hers] = ending
    rows.at_risk[0][hers] = 1.0
    rows.at_risk[1][hers] = Ending.HORIZON
    return rows


def moved_too_far(rows, her_rows=1):
    plan = plan_of(rows)
    kinds = product((False, True), (0.01, 0.5, 0.99), (False, True))
    with_her = [vector_of(plan, with_extreme_patient(rows, her_rows, *kind)) for kind in kinds]
    return beyond_the_limit(score_layout(plan), vector_of(plan, rows[her_rows:]), with_her)


def cohort(world, estimand="ate", treated=0.5):
    rng = np.random.default_rng(1)
    rows, _ = world(rng, 3000, estimand=estimand, others=1)
    if treated == 0.5:
        return rows
    return replace(rows, treated=rng.random(rows.rows) < treated, propensity=np.full(rows.rows, treated))


@pytest.mark.parametrize("world", [binary, survival])
@pytest.mark.parametrize("her_rows", [1, 40])
@pytest.mark.parametrize(("estimand", "treated"), [*product(["ate", "att", "overlap"], [0.02, 0.5, 0.98])])
def test_no_patient_moves_an_entry_too_far(world, her_rows, estimand, treated):
    assert moved_too_far(cohort(world, estimand, treated), her_rows) == {}


def test_nor_does_a_survivor_where_nearly_everyone_soon_has_the_event():
    rows, _ = survival(np.random.default_rng(1), 3000, rate=8.0, others=1)
    assert moved_too_far(rows) == {}


def test_nor_does_one_in_a_cluster():
    rows = cohort(binary)
    rows.clusters = np.arange(rows.rows, dtype=np.int32) % 300
    assert moved_too_far(rows) == {}


def test_nor_does_one_in_a_far_larger_cluster_whose_sums_get_noise_of_their_own():
    rows = cohort(binary)
    rows.clusters = np.arange(rows.rows, dtype=np.int32) % 300
    rows.clusters[:600] = 0
    plan = plan_of(rows)
    without = vector_of(plan, rows[1:])
    drawn = np.array([vector_of(plan, rows[1:], Limits(secret=str(draw))) for draw in range(100)])
    noise = np.hypot(drawn.std(axis=0), score_layout(plan).noise_steps)
    assert (np.abs(drawn.mean(axis=0) - without) < 0.5 * noise).all()
    for kind in product((False, True), (0.01, 0.5, 0.99), (False, True)):
        assert (np.abs(vector_of(plan, with_extreme_patient(rows, 1, *kind)) - without) < MOST * noise).all()


@pytest.fixture(scope="module", params=[BINARY, SURVIVAL], ids=["binary", "survival"])
def scored(request):
    """A real Score request, and one site's columns."""
    network = hospitals(1, [2000, 2000])
    study = request.param | {"modifiers": ["age", "diabetes"], "subgroups": {"old": "age > 70"}}
    return network.run(study).request, network.columns["site_00"]


def exact_sums(request, columns, folder):
    table = Hospitals({"site_00": columns}).tables()["site_00"]
    return answers.answer(request, "site_00", table, Limits(), Workspace(folder)).sums


def moved_too_far_at_a_site(request, columns, folder):
    """The site fits its own effects again with her, as it would."""
    with_her = []
    for treated, ill, (age, creatinine) in product((False, True), (False, True), ((105, 9.0), (18, 0.2))):
        hers = {"age": age, "creatinine": creatinine, "treated": treated, "ill": ill, "stroke": ill}
        hers["days_to_stroke"] = 360 if ill else 400
        longer = {name: np.append(values, hers.get(name, values[0])) for name, values in columns.items()}
        with_her.append(exact_sums(request, longer, folder / str(len(with_her))))
    without = exact_sums(request, columns, folder / "without")
    return beyond_the_limit(sealed_layout(request), without, with_her)


def test_nor_does_one_at_a_site_that_fits_its_own_effects(scored, tmp_path):
    assert moved_too_far_at_a_site(*scored, tmp_path).keys() <= {"table"}


def test_nor_does_her_own_weight_in_table_1(scored, tmp_path, monkeypatch):
    fits, fit = [], paged_fit.fit_site
    monkeypatch.setattr(paged_fit, "fit_site", lambda *given: fits.append(fit(*given)) or fits[0])
    assert moved_too_far_at_a_site(*scored, tmp_path) == {}


def test_nor_does_she_in_table_1(scored, tmp_path):
    assert "table" not in moved_too_far_at_a_site(*scored, tmp_path)


@pytest.mark.parametrize(
    ("of_plan", "of_outcome"), [({"rows_each": 0.01}, {}), ({}, {"recorded": 100.0}), ({}, {"mean": 100.0})]
)
def test_a_site_refuses_a_plan_that_no_cohort_could_have(scored, tmp_path, of_plan, of_outcome):
    request, columns = scored
    header = header_of(request)
    outcome = structs.replace(header.totals.outcomes[0], **of_outcome)
    plan = structs.replace(header.totals, outcomes=(outcome,), **of_plan)
    with pytest.raises(ValidationError, match="totals"):
        exact_sums(with_header(request, structs.replace(header, totals=plan)), columns, tmp_path)


@pytest.mark.parametrize("stage", ["fit", "survey"])
@pytest.mark.parametrize("understated", ["information", "dispersions"])
def test_a_request_cannot_lower_the_noise_of_a_round_of_fitting(scored, stage, understated):
    """A row of a logistic model has a variance of at most a quarter, over the dispersion."""
    models = SharedModels.of(scored[0])
    models = replace(models, **{understated: getattr(models, understated) / 10_000})
    layout = Request(stage, 1, models, 1000, (), np.zeros((0, 0))).layout
    for part in layout.parts:
        if part.name in ("gradient", "curvature", "cell residuals", "cell information", "waves"):
            assert 0.25 / models.dispersions[0] <= CLIP_FACTOR * np.min(part.noise) * (1 + 1e-9), part.name
