"""A series' page stays true, and ratios keep their digits."""

import pytest
from msgspec.structs import replace

from fedeffect.combining.estimate import types as t
from fedeffect.console import pages
from fedeffect.console.series import comparisons
from fedeffect.wire import study_api
from fedeffect.wire.shown import Shown
from tests.console.results import STUDY, estimate, shown
from tests.console.test_hidden_names import member, series

EFFECT = study_api.Span(estimate=-0.02, low=-0.03, high=-0.01)


def figures(**more):
    return study_api.Figures(rows=900, contributed=7, sites=8, effect=EFFECT, **more)


@pytest.mark.parametrize(
    ("ends", "text"),
    [
        ((0.109, 0.0000033, 3579.0), "0.11 (0.0000033 to 3,579)"),
        ((2.94, 0.38, 22.6), "2.9 (0.38 to 23)"),
        ((1.003, 1.0012, 1.0047), "1.0030 (1.0012 to 1.0047)"),
    ],
)
def test_a_ratio_has_two_digits_at_least_and_reads_alike_on_both_pages(ends, text):
    result = estimate(estimands=t.Estimands(t.Interval(*ends), t.Interval(*ends)))
    assert pages.report_page(Shown(shown(result)), STUDY).replace("\N{NO-BREAK SPACE}", " ").count(text) == 4
    ratio = study_api.Span(**dict(zip(("estimate", "low", "high"), ends, strict=True)))
    html = pages.series_page(series(member(figures=figures(risk_ratio=ratio))))
    assert text in html.replace("\N{NO-BREAK SPACE}", " ")


def test_nothing_is_plotted_before_there_is_an_estimate():
    assert comparisons(series(member(state="pending")))[0].forest is None
    assert comparisons(series(member(state="pending"), member("b", figures=figures())))[0].forest


def test_a_comparison_gives_each_hazard_ratio():
    ratio = study_api.Span(estimate=0.81, low=0.62, high=0.97)
    html = pages.series_page(series(member(state="failed"), member("b", figures=figures(hazard_ratio=ratio))))
    assert "Hazard ratio" in html and "0.81 (0.62 to 0.97)" in html.replace("\N{NO-BREAK SPACE}", " ")


@pytest.mark.parametrize(("method", "has_shared"), [(4, True), (5, False)])
def test_only_an_earlier_releases_estimate_is_said_to_have_shared_models(method, has_shared):
    html = pages.report_page(Shown(shown(estimate(method=method))), replace(STUDY, fit_cohort=""))
    assert ("those fitted on all patients" in html) == has_shared


def test_the_page_refreshes_and_says_so_while_late_sites_may_add_a_version():
    html = pages.series_page(series(member(figures=figures(), version=1, is_open=True)))
    assert 'http-equiv="refresh"' in html and "Version 1; late sites may add another" in html
    closed = pages.series_page(series(member(figures=figures(), version=2)))
    assert 'http-equiv="refresh"' not in closed and "Version 2" in closed


def test_a_warning_comes_with_the_range_that_it_cites():
    warning = "1 of 8 sites did not contribute; whole_network allows for the rest."
    cited = figures(warnings=(warning,), whole_network=study_api.Bounds(low=-0.05, high=0.01))
    assert "covers the rest. That range is -50.0 to 10.0." in pages.series_page(series(member(figures=cited)))


def test_the_axis_has_labels_though_the_first_study_failed():
    assert 'class="ticks"' in pages.series_page(
        series(member(state="failed"), member("b", figures=figures()))
    )


def test_search_results_say_when_they_were_found():
    html = pages.queue_page(study_api.Listing(studies=()), {"q": "heparin"}, {})
    assert "As of" in html and "does not refresh" in html


def test_every_site_that_a_subgroup_leaves_out_is_named():
    names = [f"hospital_{number}" for number in range(30)]
    result = estimate(names, subgroups={"rare": t.Subgroup(1, 0, 2, 9, tuple(names[:21]))})
    assert f"leaves out {', '.join(names[:21])}," in pages.report_page(Shown(shown(result)), STUDY)


def test_one_failed_variant_does_not_make_the_series_read_as_failed():
    some = series(member(figures=figures()), member("b", state="failed"))
    html = pages.series_page(replace(some, state="failed"))
    assert "Published in part (1 of 2)" in html and ">Failed<" not in html
    assert ">Failed<" in pages.series_page(replace(series(member(state="failed")), state="failed"))
