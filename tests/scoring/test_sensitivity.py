"""How far one extreme patient moves each entry of a Score round's sums, as a multiple of its noise."""

from copy import deepcopy
from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from msgspec import structs

from fedeffect.cohort.rows import Ending
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of, with_header
from fedeffect.messages.score.plan import FURTHEST
from fedeffect.messages.score.sealed import score_layout
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site import answers
from tests.pooled.hospitals import BINARY, SURVIVAL, Hospitals, hospitals
from tests.scoring.worlds import binary, plan_of, survival, vector_of

MOST = 1.5 * FURTHEST
"""The limit is on her weighted residual. Her prediction can add a fifth to that, and the sum is squared."""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


MEMBERS = known("A patient counts as a whole member in both arms, but the larger arm's noise is for less.")
ROWS = known("Nothing limits how many of a patient's rows are members.")
CLUSTERS = known("The noise on the products is for a cluster of the mean size.")
TABLE = known("Table 1 takes weights that are limited for the headline's noise, which is larger.")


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
@pytest.mark.parametrize(
    ("estimand", "treated"),
    [
        *product(["ate", "att", "overlap"], [0.5]),
        ("ate", 0.02),
        ("att", 0.98),
        pytest.param("att", 0.02, marks=MEMBERS),
        pytest.param("overlap", 0.98, marks=MEMBERS),
    ],
)
def test_a_patient_with_one_row_moves_no_entry_too_far(world, estimand, treated):
    assert moved_too_far(cohort(world, estimand, treated)) == {}


@ROWS
@pytest.mark.parametrize("world", [binary, survival])
def test_nor_does_one_with_forty_rows(world):
    assert moved_too_far(cohort(world), her_rows=40) == {}


@pytest.mark.parametrize("largest", [0, pytest.param(600, marks=CLUSTERS)])
def test_nor_does_one_in_a_cluster(largest):
    rows = cohort(binary)
    rows.clusters = np.arange(rows.rows, dtype=np.int32) % 300
    rows.clusters[:largest] = 0
    assert moved_too_far(rows) == {}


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


@TABLE
def test_nor_does_she_in_table_1(scored, tmp_path):
    assert "table" not in moved_too_far_at_a_site(*scored, tmp_path)


@known("A site takes the plan that sets its noise on trust.")
def test_a_request_cannot_take_the_noise_off_a_count(scored, tmp_path):
    request, columns = scored
    header = header_of(request)
    plan = structs.replace(header.totals, rows_each=0.01)
    altered = with_header(request, structs.replace(header, totals=plan))
    try:
        too_far = moved_too_far_at_a_site(altered, columns, tmp_path)
    except ValueError:
        too_far = {}  # the site refuses the request
    assert "rows 0.0" not in too_far
