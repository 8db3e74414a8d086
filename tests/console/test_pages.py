import re

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedeffect.console import charts, pages, wording
from fedeffect.estimation.estimate import types as t
from fedeffect.wire import api
from fedeffect.wire.shown import NotPublished, Shown
from tests.console.browser import browser
from tests.console.results import STUDY, around, estimate, shown

MARKUP = '"><img src=x onerror=alert(1)>{{ 7 * 7 }}'


def opened(page, html, tmp_path):
    (tmp_path / "page.html").write_text(html, encoding="utf-8")
    page.goto((tmp_path / "page.html").as_uri())


def test_warnings_and_flagged_sites_come_first_in_a_thousand_site_report(tmp_path):
    names = [f"hospital_{number}" for number in range(1000)]
    with browser() as page:
        requests = []
        page.on("request", lambda request: requests.append(request.url))
        opened(page, pages.report_page(Shown(shown(estimate(names))), STUDY), tmp_path)
        assert len(requests) == 1
        alerts = page.get_by_role("alert")
        assert alerts.bounding_box()["y"] < page.locator(".effect").bounding_box()["y"] < 800
        assert all(words in alerts.inner_text() for words in ("hospital_0", "hospital_999", "Creatinine"))
        rows = page.locator("#sites tbody tr:not(.more)").all_inner_texts()
        assert len(rows) == 1001
        assert [row.split()[:2] for row in rows[1:3]] == [
            ["Absent", "hospital_999"],
            ["hospital_0", "Discordant"],
        ]
        assert page.locator("*").count() < 25_000


def test_a_phone_need_not_scroll_the_page_sideways(tmp_path):
    with browser(width=390) as page:
        opened(page, pages.study_page(shown(estimate()), msgspec.to_builtins(STUDY)), tmp_path)
        assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_other_peoples_text_stays_text_on_every_page():
    result = estimate([MARKUP + letter for letter in "abcd"], subgroups={MARKUP: t.Subgroup(1, 0, 2, 9, ())})
    study = msgspec.to_builtins(replace(STUDY, cohort=MARKUP, covariates=(MARKUP,)))
    status = api.Status(study=MARKUP, state="pending", title=MARKUP, owner=MARKUP, waiting_for=(MARKUP,))
    failed = replace(status, state="failed", reason=MARKUP)
    site = api.SiteHealth(site=MARKUP, state="offline", rows=1, extract_date=MARKUP, silent_s=None)
    health = api.Health(
        coordinator="a", release="1", replicas=3, reachable=(), sites_online=0, pending_studies=0
    )
    column = api.OfferedColumn(name=MARKUP, kinds=(MARKUP,), sites=1, missing_at=(MARKUP,))
    for html in (
        pages.study_page(shown(result, title=MARKUP, versions=2, study=MARKUP), study),
        pages.study_page(msgspec.json.encode(status), study),
        pages.study_page(msgspec.json.encode(failed), study),
        pages.queue_page(api.Listing(studies=(status, failed), before=3), MARKUP),
        pages.sites_page(api.Sites(sites=(site,)), health),
        pages.columns_page(api.Catalogue(columns=(column,))),
        pages.problem_page(404, MARKUP),
    ):
        assert "<img" not in html
        assert "&lt;img src=x onerror=alert(1)&gt;{{ 7 * 7 }}" in html


def test_a_result_with_every_optional_part_missing_still_has_its_headline():
    bare = estimate(
        arms=t.Arms(t.Arm(None, 11, None), t.Arm(None, 11, None)),
        attrition=(t.Attrition("table", None, None),),
        balance=(),
        overlap=None,
        subgroups={},
        modifiers={"age": ()},
        negative_controls={},
        estimands=t.Estimands(),
        sensitivity=t.Sensitivity(None, None, (), None, None, None),
        survival=t.Survival(None, (t.SurvivalPoint(1, None, None, None),)),
        sites=(t.Site("only", "included", rows=22),),
        transfer=t.Transfer(("only",), ((1.0,),)),
    )
    html = pages.report_page(Shown(shown(bare)), STUDY)
    assert "20.0 fewer events per 1,000 patients with treatment, by time 1 of follow-up." in html
    assert not re.search(r"\b(None|nan|inf)\b", html)


def test_a_pending_study_has_no_report():
    with pytest.raises(NotPublished, match="pending"):
        pages.report_page(Shown(b'{"study": "a", "state": "pending"}'), STUDY)


def test_hiding_names_reaches_warnings_reasons_titles_and_conditions():
    result = estimate(subgroups={"at_st_marys": t.Subgroup(1, 0, 2, 9, ("north",))})
    study = replace(STUDY, cohort="region <> 'COUNTY'")
    title = "Is St. Mary's different?"
    html = pages.report_page(Shown(shown(result, title=title)), study, hide_names=True)
    assert not re.search(r"\bmary|_mary|county|north|\beast|west", html, re.IGNORECASE)
    assert "Site 5 is absent." in html
    assert "Is Site 1 different?" in html
    assert result.digest() in html


def test_hiding_a_numbered_sites_name_leaves_other_numbers_alone():
    result = estimate(["7", "5", "a", "1"], warnings=("1 of 5 sites sent a refusal: '7', 'a'.",))
    html = pages.report_page(Shown(shown(result)), STUDY, hide_names=True)
    assert "1 of 5 sites sent a refusal: Site 1, Site 3." in html


def test_hiding_names_reaches_a_covariates_level_but_not_an_ordinary_word():
    result = estimate(["UK", "NEW", "IT"], warnings=("Imbalance in country = uk: it is new.",))
    html = pages.report_page(Shown(shown(result)), STUDY, hide_names=True)
    assert "Imbalance in country = Site 1: it is new." in html


def test_merging_sites_into_bands_keeps_each_rows_total_and_the_families_apart():
    heat = charts.heat_map(estimate([str(number) for number in range(200)]))
    assert len(heat.labels) <= charts.MOST_BANDS + 1
    assert np.allclose(np.sum(heat.weights, axis=1), 1)
    assert heat.labels[heat.family_starts[0]] == "1 +4"


@given(st.floats(-1e6, 1e6), st.floats(1e-6, 1e6))
def test_ticks_are_few_distinct_and_on_the_axis(low, width):
    axis = charts.Axis.over([low, low + width])
    ticks = axis.ticks()
    assert 2 <= len({label for _, label in ticks}) == len(ticks) <= 7
    assert all(axis.low - width / 100 <= value <= axis.high + width / 100 for value, _ in ticks)


@pytest.mark.parametrize(
    ("value", "text"),
    [
        (around(-0.008953, 0.00506), "-0.0090 (-0.0140 to -0.0039)"),
        (around(-0.020312, 0.0002), "-0.02031 (-0.02051 to -0.02011)"),
        (around(12_345.6, 800), "12,346 (11,546 to 13,146)"),
        (around(-0.00001, 0.5), "0.00 (-0.50 to 0.50)"),
        (None, "not estimable"),
    ],
)
def test_an_interval_shows_as_many_digits_as_its_width_supports(value, text):
    assert wording.interval(value) == text
