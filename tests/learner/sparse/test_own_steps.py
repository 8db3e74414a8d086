"""A site that missed some of the sparse stage mends its own score, so the others need not answer again."""

import numpy as np
import pytest

from benchmarks.accuracy.omop.worlds import drawn
from fedeffect.combining.totals.misfit import misfits
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.learner.sparse.request import Request
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.learner.sparse.test_studies import CODES, STUDY, hospital
from tests.worlds.wards import EXACT


def with_other_codes(database):
    for table, place in (("concept", 0), ("condition_occurrence", 1)):
        database.rows[table] = [
            (*row[:place], row[place] + 5000 * (CODES[0] <= row[place] <= CODES[-1]), *row[place + 1 :])
            for row in database.rows[table]
        ]
    return database


@pytest.mark.parametrize(("early", "late", "own_codes"), [(1, 1, True), (0.3, 1.5, False)])
def test_a_late_site_adjusts_for_codes_that_sway_treatment_only_there(tmp_path, early, late, own_codes):
    databases = {f"site{at}": hospital(at, 3000, early)[0] for at in range(2)}
    databases["late"] = hospital(9, 4500, late)[0]
    if own_codes:
        with_other_codes(databases["late"])
    tables = {}
    for site, database in databases.items():
        (tmp_path / site).mkdir()
        tables[site] = cdm.compiled(database, tmp_path / site, STUDY)
    done = run_study(parse_study(STUDY).question(), tables, late=["late"], **EXACT)
    assert SparseModel.of(done.request).heard == {"site0": 1, "site1": 1}
    assert abs(done.estimate.effect.estimate) < 2 * done.estimate.standard_error
    totals = totals_of(done.request, done.summaries, done.opening)
    assert misfits(done.request, done.summaries, totals, done.estimate, ["late"]) == []


@pytest.fixture(scope="module")
def move(tmp_path_factory):
    """From the whole plan's figures, in their standard errors, on average over two draws' eight outcomes.

    There is no noise, whose two draws would move them by a fifth of one.
    """

    def effects(draw, **options):
        estimate = run_study(draw.question, draw.cohorts, **options, **EXACT).estimate
        return [estimate.effect, *(each.effect for each in estimate.secondary_outcomes.values())]

    folder = tmp_path_factory.mktemp("outside")
    draws = [drawn("outside", seed, False, folder) for seed in range(2)]
    wholes = [each for draw in draws for each in effects(draw)]

    def mean(**options):
        pairs = zip((each for draw in draws for each in effects(draw, **options)), wholes, strict=True)
        return np.mean(
            [3.92 * (its.estimate - whole.estimate) / (whole.high - whole.low) for its, whole in pairs]
        )

    return mean


def test_with_half_of_the_patients_late_the_figures_are_those_of_the_whole_plan(move):
    """Without its own steps they moved by 0.5 standard errors."""
    assert abs(move(late=["university"])) < 0.25


@pytest.mark.parametrize("missed", [range(1), range(4, 20)], ids=["the count", "the later steps"])
def test_sites_that_miss_some_rounds_are_not_counted_twice(move, missed):
    """With the whole of a late site's own steps, the figures moved by 0.17 standard errors."""

    def mapper(ask, sites, *rest):
        request = Request.of(Message.decode(ask.args[0]))
        away = ("county", "veterans") if request and request.number in missed else ()
        return [None if site in away else ask(site, *its) for site, *its in zip(sites, *rest, strict=True)]

    assert abs(move(mapper=mapper)) < 0.08
