import re
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedeffect.combining.estimate import types as t
from fedeffect.combining.totals import warnings
from fedeffect.combining.totals.warnings import _partial
from fedeffect.console import exhibits, pages, wording
from fedeffect.console.paper import sites as hospitals
from fedeffect.console.paper.answer import Paper
from fedeffect.study.model import Coverage
from fedeffect.wire import network_api, site_api, study_api
from fedeffect.wire.shown import NotPublished, Shown
from tests.console.browser import browser, opened
from tests.console.results import STUDY, around, estimate, shown

MARKUP = '"><img src=x onerror=alert(1)>{{ 7 * 7 }}'


def paper(result):
    return Paper.of(Shown(shown(result)))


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
        page.locator("#sites summary").click()
        rows = page.locator("#sites tbody tr").all_inner_texts()
        assert len(rows) == 1001
        assert [row.split()[:2] for row in rows[1:3]] == [
            ["hospital_999", "Absent"],
            ["hospital_0", "Discordant"],
        ]
        assert page.locator("*").count() < 25_000


def test_a_phone_need_not_scroll_the_page_sideways(tmp_path):
    with browser(width=390) as page:
        opened(page, pages.study_page(shown(estimate()), msgspec.to_builtins(STUDY)), tmp_path)
        assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_other_peoples_text_stays_text_on_every_page():
    result = estimate([MARKUP + letter for letter in "abcd"], subgroups={MARKUP: t.Subgroup(1, 0, 2, 9, ())})
    study = msgspec.to_builtins(
        replace(STUDY, cohort=MARKUP, covariates=(MARKUP,), subgroups={MARKUP: MARKUP})
    )
    status = study_api.Status(
        study=MARKUP, state="pending", title=MARKUP, owner=MARKUP, waiting_for=(MARKUP,)
    )
    failed = replace(status, state="failed", reason=MARKUP)
    site = network_api.SiteHealth(site=MARKUP, state="offline", rows=1, extract_date=MARKUP, silent_s=None)
    health = network_api.Health(
        coordinator="a", release="1", replicas=3, reachable=(), sites_online=0, pending_studies=0
    )
    column = site_api.Column(name=MARKUP, kind="text", levels=(MARKUP,), roles=(MARKUP,))
    for html in (
        pages.study_page(shown(result, title=MARKUP, versions=2, study=MARKUP), study),
        pages.study_page(msgspec.json.encode(status), study),
        pages.study_page(msgspec.json.encode(failed), study),
        pages.queue_page(
            study_api.Listing(studies=(status, failed), before=3),
            dict.fromkeys(("q", "owner", "state"), MARKUP),
            {MARKUP: [MARKUP]},
        ),
        pages.sites_page(network_api.Sites(sites=(site,)), health),
        pages.columns_page([([column], [MARKUP]), ([], [MARKUP * 2])]),
        pages.render("problem", status=404, message=MARKUP, method="GET"),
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
    assert "a difference of -20.0 per 1,000 (95% CI -24.0 to -16.0)." in html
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
    heat = hospitals.transfer(paper(estimate([str(number) for number in range(200)])))
    assert len(heat.labels) <= hospitals.MOST_BANDS + 1
    assert np.allclose(np.sum(heat.weights, axis=1), 1)
    assert heat.labels[heat.family_starts[0]] == "1 +4"


@given(st.floats(-1e6, 1e6), st.floats(1e-6, 1e6))
def test_ticks_are_few_distinct_and_on_the_axis(low, width):
    axis = exhibits.Axis.over([low, low + width], wording.Scale(""))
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


@pytest.mark.parametrize(
    ("rule", "text"),
    [
        (Coverage(min_patient_share=0.995, wait_s=90), "After 1 minute 30 s: at least 99.5% of patients"),
        (
            Coverage(min_site_share=0.07, min_patient_share=0.99999, required=("north",), wait_s=0.5),
            "After 0.5 s: at least 7% of sites and 99.999% of patients, including north",
        ),
        (Coverage(min_patient_share=0, wait_s=0), "After 0 s: at least one site"),
        (Coverage(wait_s=129_600), "After 1 day 12 hours: at least 80% of patients"),
    ],
)
def test_a_coverage_rule_is_never_rounded(rule, text):
    study = msgspec.to_builtins(replace(STUDY, coverage=rule))
    assert f"<dd>{text}</dd>" in pages.study_page(b'{"study": "a", "state": "pending"}', study)


def test_parts_that_leave_out_sites_are_called_as_on_the_page():
    paths = ("survival.restricted_mean", "negative_controls.a.b", "balance")
    result = estimate(omissions=tuple(t.Omission(path, ("north",)) for path in paths))
    named = re.findall(
        r'>([^>]*)</td><td data-label="Left out">north<', pages.notebook_page(Shown(shown(result)))
    )
    assert named == ["Time free of any event", "Negative control a.b", "Balance"]


def test_each_sites_largest_lenders_are_named_and_a_negative_weight_is_no_loan():
    weights = ((1.0, 0.0, 0.0), (0.3, 0.2, 0.5), (-0.1, 0.4, 0.7))
    result = estimate(["a", "b", "c", "d"], transfer=t.Transfer(("a", "b", "c"), weights))
    assert [(line.name, *line.cells) for line in hospitals.transfer(paper(result)).table.lines] == [
        ("b", "20.0%", "c (50.0%) and a (30.0%)"),
        ("c", "70.0%", "b (40.0%)"),
        ("a", "100.0%", ""),
    ]


def test_columns_show_roles_blanks_clashes_values_and_every_site_that_lacks_one(tmp_path):
    many = [f"site_{number:02}" for number in range(30)]
    usual = [
        site_api.Column(name="Admitted", kind="date"),
        site_api.Column(name="sex", kind="text", levels=("F", "M"), complete=True),
    ]
    odd = [
        site_api.Column(name="admitted", kind="number"),
        site_api.Column(name="bmi", kind="blank"),
        site_api.Column(name="sex", kind="text", levels=("F", "male"), roles=("negative_control", "cohort")),
    ]
    with browser(width=390) as page:
        opened(page, pages.columns_page([(usual, many), (odd, ["north"])]), tmp_path)
        assert page.evaluate("document.documentElement.scrollWidth") == 390
        for summary in page.locator("summary").all():
            summary.click()
        admitted, bmi, sex = page.locator("tbody tr").all_inner_texts()
    assert all(text in admitted for text in ("Types clash", "Number at north", "Date at site_00"))
    assert "Empty at north" in bmi and "clash" not in bmi + sex and all(site in bmi for site in many)
    assert "“F”, “M” at 30 sites, “male” at 1 site" in sex
    assert "Anything at site_00" in sex and "Cohort, negative control at north" in sex


def test_warnings_call_things_what_the_page_calls_them():
    sites = estimate().sites
    network = SimpleNamespace(sites=["north", "south"], share_of=lambda sites: 0.5)
    omissions = [t.Omission(path, ("north",)) for path in ("modifiers.age", "survival.time_lost")]
    stored = (
        *warnings.missing(90, sites),
        warnings.DISCORDANT.format("'north'"),
        *_partial(network, omissions),
    )
    result = estimate(warnings=stored)
    missing, discordant, partial, _ = paper(result).alerts()
    quoted = re.findall("“(.*?)”", missing + discordant)
    assert len(quoted) == 2 and set(quoted) < dict(paper(result).key_figures()).keys()
    assert partial.endswith("release it: The effect along age, Time lost to the outcome.")
