"""A site that missed the sparse stage mends its own score, so the others need not answer again."""

import numpy as np
import pytest

from benchmarks.accuracy.omop.worlds import drawn
from fedeffect.combining.totals.misfit import misfits
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.local.inprocess import run_study
from fedeffect.messages.request import header_of
from fedeffect.study.parse import parse_study
from tests.estimation.pipeline.wards import EXACT
from tests.omop import records as cdm
from tests.sparse.test_studies import CODES, STUDY, hospital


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
    assert header_of(done.request).fitted_by == ("site0", "site1")
    assert abs(done.estimate.effect.estimate) < 2 * done.estimate.standard_error
    totals = totals_of(done.request, done.summaries, done.opening)
    assert misfits(done.request, done.summaries, totals, done.estimate, ["late"]) == []


def test_with_half_of_the_patients_late_the_figures_are_those_of_the_whole_plan(tmp_path):
    """Without its own steps they moved by 0.5 standard errors, on average over the eight outcomes.

    There is no noise, whose two draws would move them by a fifth of one.
    """

    def effects(draw, late):
        estimate = run_study(draw.question, draw.cohorts, late=late, **EXACT).estimate
        return [estimate.effect, *(each.effect for each in estimate.secondary_outcomes.values())]

    moves = []
    for draw in (drawn("outside", seed, False, tmp_path) for seed in range(2)):
        for late, whole in zip(effects(draw, ["university"]), effects(draw, []), strict=True):
            moves.append(3.92 * (late.estimate - whole.estimate) / (whole.high - whole.low))
    assert abs(np.mean(moves)) < 0.25
