"""The page of a study that has no estimate."""

import re

import msgspec
from statsmodels.stats.power import NormalIndPower

from fedeffect.cli.results import finish
from fedeffect.combining.estimate.types import Totals
from fedeffect.combining.totals.attrition import steps
from fedeffect.console import pages, power
from fedeffect.study.parse import parse_study
from fedeffect.synth.omop import Question
from fedeffect.wire.shown import Shown
from fedeffect.wire.study_api import SiteCount, Status
from tests.console.browser import browser, opened


def totals(kind, events):
    return Totals(
        outcome_type=kind, rows=4000, treated=1000, control=3000, events=events, attrition=(), criteria=()
    )


def test_the_smallest_detectable_effect_is_that_of_a_power_calculation():
    deviations = NormalIndPower().solve_power(nobs1=1000, ratio=3, alpha=0.05, power=0.8)
    assert f" {deviations:.2g} standard" in power.detectable(totals("continuous", None))
    assert f" {1000 * deviations * 0.3:.1f} per 1,000" in power.detectable(totals("binary", 400))
    assert "above 1.38 or below 0.72" in power.detectable(totals("survival", 400))
    assert power.detectable(totals("survival", None)) is None


def test_a_dry_run_says_that_it_counts_patients_with_events_since_one_may_have_many():
    assert "400 patients with an event" in power.cohort_in_words(totals("survival", 400))


def test_a_failed_survival_studys_page_gives_its_horizon():
    study = msgspec.to_builtins(parse_study(Question(horizon=123).document()))
    failed = Status(study="abcd", state="failed", reason="No site has enough patients.", closed=True)
    assert re.search("123 days|day 123", pages.study_page(msgspec.json.encode(failed), study))


def test_a_dry_runs_reasons_are_on_a_phones_screen(tmp_path):
    reason = "Its policy does not allow the column 'creatinine' as a covariate."
    counts = (SiteCount(site="guys_and_st_thomas_nhs_foundation_trust", status="declined", reason=reason),)
    status = Status(study="0123abcd", state="published", dry_run=True, closed=True, counts=counts)
    with browser(width=360) as page:
        opened(page, pages.render("study", status=status, totals=totals("binary", 400), study=None), tmp_path)
        box = page.get_by_role("cell", name=reason).bounding_box()
        assert box["x"] + box["width"] <= page.evaluate("document.documentElement.scrollWidth") == 360


def test_a_count_says_on_its_first_screen_which_hospital_it_lacks(tmp_path):
    counts = [SiteCount(site=f"site_{number}", status="included", rows=800) for number in range(5)]
    counts.append(SiteCount(site="teaching", status="absent"))
    status = Status(study="abcd", state="published", dry_run=True, closed=True, counts=tuple(counts))
    with browser() as page:
        opened(page, pages.render("study", status=status, totals=totals("binary", 400), study=None), tmp_path)
        assert "4,000 rows in the cohort, at 5 of 6 hospitals" in page.inner_text("#cohort h2")
        alert = page.get_by_role("alert")
        assert "Absent: teaching" in alert.inner_text() and alert.bounding_box()["y"] < 400


def test_a_dry_run_does_not_take_censored_patients_out_of_the_cohort(capsys):
    attrition = steps(4000, [500, 0, 0, 1234])
    counted = msgspec.structs.replace(totals("survival", 400), attrition=attrition)
    counts = (SiteCount(site="county", status="included", rows=4000, attrition=attrition),)
    status = Status(study="abcd", state="published", dry_run=True, closed=True, counts=counts, totals=counted)
    finish(Shown(msgspec.json.encode(status)), as_json=False)
    for shown in (capsys.readouterr().out, pages.render("study", status=status, totals=counted, study=None)):
        text = " ".join(shown.split())
        assert "1,234 were censored" in text and text.count("1,234") == 1
        assert "Lost" not in text and "2,766" not in text
