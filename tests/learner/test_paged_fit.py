"""A site of several pages, each of which is scored by its own fit."""

from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.site import paged_fit, pages, stages
from fedeffect.learner.site.paged_fit import PagedFit
from fedeffect.learner.site.site_fit import SiteModels, fit_site
from fedeffect.support import checkpoints
from tests.learner import studies
from tests.learner.rounds import learn

ROWS, PAGE_ROWS = 9000, 2000
STARTS = [0, 2000, 4000, 6000, 7500]


@pytest.fixture(scope="module")
def learned():
    sites = studies.network([ROWS, 900, 800])
    return learn(studies.problem(), sites, studies.EXACT).models, sites["site 00"]


@pytest.fixture(autouse=True)
def small_pages(monkeypatch):
    monkeypatch.setattr(pages, "PAGE_ROWS", PAGE_ROWS)


def fit_of(learned, threads=1):
    models, cohort = learned
    return PagedFit(models, replace(cohort, workspace=Workspace(Path(), threads)), "key")


def as_bytes(fitted):
    arrays = fitted.propensity, fitted.weights, fitted.means["outcome"], fitted.evidence, fitted.refinement
    return [each.tobytes() for each in arrays]


@pytest.mark.parametrize("threads", [1, 3])
def test_every_row_is_predicted_alike_in_any_block_on_any_thread(learned, threads):
    whole = fit_of(learned).of_rows(0, 2 * ROWS)
    assert len(whole.weights) == ROWS
    spans = list(pairwise([0, 1, 700, 2500, 2501, 7600, ROWS]))
    found = list(fit_of(learned, threads).each(lambda *given: given, spans))
    assert [start for start, _, _ in found] == sorted({*STARTS, *(start for start, _ in spans)})
    for start, stop, fitted in found:
        assert as_bytes(fitted) == as_bytes(whole.joined([(whole, slice(start, stop))]))


def test_a_pass_over_the_leading_rows_fits_no_later_page(learned, monkeypatch):
    monkeypatch.setattr(SiteModels, "refitted", None)
    assert list(fit_of(learned).each(lambda start, stop, _: (start, stop), [(0, 1500)])) == [(0, 1500)]


def test_a_later_page_is_balanced_on_its_own_rows(learned):
    """The first page's models would leave it its own chance imbalance, and add theirs."""
    models, cohort = learned
    fit, first = fit_of(learned), fit_site(models, cohort)

    def imbalance(predict):
        squares = 0.0
        for span in pairwise([*STARTS[1:], ROWS]):
            rows = cohort.read(*span)
            signed = predict(*span).weights * (2 * rows.treated - 1)
            squares += (signed.sum() / len(signed)) ** 2
        return squares

    assert imbalance(fit.of_rows) < imbalance(lambda *span: first.predict(cohort.read(*span))) / 4


def test_a_later_round_fits_no_page_again(learned, monkeypatch):
    models, cohort = learned
    cohort = replace(cohort, workspace=Workspace(Path()))
    before = as_bytes(PagedFit(models, cohort, "key").of_rows(0, ROWS))
    monkeypatch.setattr(paged_fit, "fit_site", None)
    monkeypatch.setattr(SiteModels, "refitted", None)
    assert as_bytes(PagedFit(models, cohort, "key").of_rows(0, ROWS)) == before


@pytest.mark.parametrize(("room_bytes", "threads"), [(0, 1), (6e6, 2), (1e12, 4)])
def test_only_as_many_pages_are_in_hand_as_memory_has_room_for(learned, room_bytes, threads):
    models, cohort = learned
    page = pages.Page(replace(cohort, workspace=Workspace(Path(), 4)), 0, PAGE_ROWS)
    with checkpoints.watched(lambda: None, lambda: room_bytes):
        assert stages.side_by_side(page, models.problem).threads == threads
