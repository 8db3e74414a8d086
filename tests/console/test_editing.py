"""In a browser, the study that leaves the form is the one that was entered, under true names."""

import json

import pytest
from playwright.sync_api import expect

from fedeffect.client import Client
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.synth import omop
from tests.console.browser import at_rest, browser, console
from tests.console.test_acting import choose, count, id_on, press, written
from tests.data.omop import test_atlas as atlas
from tests.end_to_end.network import PATIENCE_S
from tests.faults.running import Running

STUDY = omop.Question().document() | {
    "title": "Alfazide versus bravozide",
    "labels": {"treated": "Alfazide", "control": "Bravozide"},
}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Its console is a colleague's, who starts from another analyst's study."""
    folder = tmp_path_factory.mktemp("editing")
    drugs = ("alfazide", "bravozide", "carlozide")
    omop.write(omop.make_network([2400, 2000, 1800], seed=1, treatments=drugs), folder / "sites")
    with (
        Running(folder / "sites", folder / "home") as network,
        Client(network.home, patience_s=PATIENCE_S) as network.client,
        console(network.member("analyst", "colleague")) as address,
    ):
        network.from_study = f"{address}new?id={network.client.submit(STUDY, dry_run=True).id}"
        yield network


@pytest.fixture
def page(network):
    with browser() as page:
        page.goto(network.from_study)
        yield page


def test_another_comparator_goes_by_its_own_name(page):
    assert "Bravozide" in page.inner_text("[id='new_users.comparator'] .choices small")
    choose(page, "Comparator", "carlozide", "Use instead: Carlozide")
    assert "“Bravozide” was cleared" in page.get_by_role("alert").inner_text()
    study = written(page)
    assert study["labels"] == {"treated": "Alfazide"} and "bravozide" not in str(study).lower()


def test_a_screen_of_drugs_is_defined_counted_run_and_started_from(page):
    press(page, "New study", "link")
    page.get_by_role("link", name="Screen several drugs").click()
    page.get_by_label("Title").fill("Is carlozide safer?")
    for drug in ("Carlozide", "Alfazide", "Bravozide"):
        choose(page, "Drugs", drug, f"Add: {drug}")
    choose(page, "Outcome", "heart failure", "Choose: Heart failure")
    asked = written(page)
    count(page)
    pairs = ["carlozide vs alfazide", "carlozide vs bravozide", "alfazide vs bravozide"]
    assert page.locator("#comparison-1 tbody a").all_inner_texts() == pairs
    press(page, "Submit the study")
    at_rest(page)
    assert page.locator("#screen thead span").all_inner_texts() == pairs

    press(page, "Start from this screen", "link")
    assert written(page) == asked
    page.locator("[name='new_users.arms'][value=carlozide]").uncheck()
    press(page, "Submit now")
    assert "“Is carlozide safer?” was cleared" in page.get_by_role("alert").inner_text()
    fewer = written(page)
    assert fewer["new_users"] == {"arms": ["alfazide", "bravozide"]} and "carlozide" not in fewer["concepts"]


def test_a_widened_set_is_named_for_all_of_it_and_changes_no_criterion(page):
    choose(page, "Eligibility criteria", "heart failure", "Require: Heart failure")
    choose(page, "Outcome", "kidney failure", "Add to the set: Kidney failure")
    choose(page, "Comparator", "carlozide", "Add to the set: Carlozide")
    page.get_by_label("Name of the other arm").fill("Older drugs")
    study = written(page)
    assert study["concepts"][study["cohort"]] == STUDY["concepts"]["heart_failure"]
    assert (
        study["outcome"] == "heart_failure_or_kidney_failure"
        and len(study["concepts"][study["outcome"]]) == 2
    )
    assert study["new_users"]["comparator"] == "bravozide_or_carlozide"
    assert study["labels"]["control"] == "Older drugs"


def test_a_set_whose_ids_are_retyped_is_questioned_once(page):
    page.evaluate("document.querySelectorAll('details').forEach(each => each.open = true)")
    page.fill(f"input[value='{STUDY['concepts']['heart_failure'][0]}']", "77")
    press(page, "Submit now")
    assert "You changed what “heart_failure” includes" in page.get_by_role("alert").inner_text()
    assert written(page)["concepts"]["heart_failure"] == [77]


def test_a_drug_that_is_typed_but_not_chosen_stops_the_submission(page, network):
    queued = len([*network.client.studies()])
    page.get_by_label("Search: Comparator").fill("carlozide")
    press(page, "Submit now")
    assert len([*network.client.studies()]) == queued
    assert "chose nothing" in page.get_by_role("alert").inner_text() and "Carlozide" in page.inner_text(
        ".found"
    )


def test_a_mistyped_name_loses_no_concept_set(page, network):
    choose(page, "Eligibility criteria", "lung failure", "Exclude: Lung failure")
    page.fill("[name=cohort]", "NOT lung_failur")
    press(page, "Count the patients")
    assert "Did you mean 'lung_failure'?" in page.inner_text("#cohort")
    page.fill("[name=cohort]", "NOT lung_failure")
    press(page, "Count the patients")
    assert network.client.definition(id_on(page)).cohort.endswith("NOT lung_failure")


def test_back_keeps_what_was_typed(page):
    page.fill("[name=cohort]", "age >= 18")
    press(page, "Columns", "link")
    page.go_back()
    expect(page.locator("[name=cohort]")).to_have_value("age >= 18", timeout=30_000)


def unfolded(page):
    page.evaluate("document.querySelectorAll('details').forEach(each => each.open = true)")
    return page


def ticked(page):
    return sorted(page.eval_on_selector_all("input:checked", "all => all.map(e => e.name + '=' + e.value)"))


@pytest.mark.parametrize("has_script", [True, False])
def test_back_after_a_count_shows_and_runs_the_study_that_was_counted(page, network, has_script):
    if not has_script:
        page.context.new_cdp_session(page).send("Emulation.setScriptExecutionDisabled", {"value": True})
    unfolded(page).locator("[name=modifiers]").last.check()
    page.locator("[name='sites.exclude']").last.check()
    asked = ticked(page)
    count(page)
    counted = network.client.definition(id_on(page))
    page.go_back()
    assert ticked(page) == asked
    press(page, "Submit now")
    assert network.client.definition(id_on(page)) == counted


def test_reload_keeps_what_was_typed(page):
    for age in (18, 40):
        unfolded(page).fill("[name=cohort]", f"age >= {age}")
        page.locator("[name=modifiers]").last.click()
        asked = ticked(page)
        page.reload()
        assert page.input_value("[name=cohort]") == f"age >= {age}" and ticked(page) == asked
        count(page)
        press(page, "Change the study", "link")


@pytest.mark.parametrize(
    ("title", "control", "value", "is_cleared"),
    [
        ("Heart failure within 365 days", "follow_up.horizon", "180", True),
        ("One-year risk of heart failure", "follow_up.horizon", "180", True),
        ("Heart failure from 65", "cohort", "age >= 75", True),
        ("Heart failure from 65", "cohort", "age >= 65 AND sex = 'male'", False),
        ("Heart failure from 65", "follow_up.horizon", "180", False),
    ],
)
def test_a_title_goes_when_what_it_says_changes(page, title, control, value, is_cleared):
    unfolded(page).fill("[name=title]", title)
    page.fill("[name=cohort]", "age >= 65")
    count(page)
    press(page, "Change the study", "link")
    unfolded(page).fill(f"[name='{control}']", value)
    press(page, "Count the patients")
    assert (f"“{title}” was cleared" in page.inner_text("main")) == is_cleared


def test_a_typed_title_goes_with_the_drug_that_it_names(page):
    page.fill("[name=title]", "Is bravozide safer?")
    count(page)
    press(page, "Change the study", "link")
    choose(page, "Comparator", "carlozide", "Use instead: Carlozide")
    assert "title" not in written(page)


def test_a_subgroup_whose_condition_changes_is_questioned(page, network):
    study = STUDY | {"subgroups": {"65 and over": "age >= 65"}}
    page.goto(network.from_study.partition("?")[0] + f"?id={network.client.submit(study, dry_run=True).id}")
    unfolded(page).fill("input[value='age >= 65']", "age >= 75")
    press(page, "Submit now")
    assert "You changed what “65 and over” means" in page.get_by_role("alert").inner_text()


@pytest.mark.parametrize("control", ["heart_failure", "the_same"])
def test_the_outcome_cannot_be_its_own_control(control):
    concepts = STUDY["concepts"] | {"the_same": STUDY["concepts"]["heart_failure"]}
    with pytest.raises(StudyError, match="outcome under study"):
        parse_study(STUDY | {"concepts": concepts, "negative_controls": [control]})


def test_names_are_hidden_in_a_study_whose_concept_set_excludes_something(network, tmp_path):
    (heart,) = STUDY["concepts"]["heart_failure"]
    concepts = STUDY["concepts"] | {"heart_failure": {"include": [heart], "exclude": [heart + 1]}}
    result = network.finish(network.client.submit(STUDY | {"concepts": concepts}))
    network.client.report(result, tmp_path / "report.html", hide_names=True)
    report = (tmp_path / "report.html").read_text()
    assert f"less {heart + 1}" in report and not any(site.site in report for site in result.estimate.sites)


def test_a_pasted_atlas_cohort_is_the_study_that_python_submits_and_the_report_states(
    page, network, tmp_path
):
    (heart,) = STUDY["concepts"]["heart_failure"]
    cohort = atlas.definition(rules=[atlas.group(atlas.related(atlas.event(), -30, -1, 0, 0))], limit="First")
    cohort["ConceptSets"][0]["expression"]["items"][0]["concept"]["CONCEPT_ID"] = heart
    prefix = unfolded(page).locator(f"input[value='{heart}']").get_attribute("name").removesuffix("include")
    page.fill(f"[name='{prefix}include']", "")
    page.fill(f"[name='{prefix}atlas']", json.dumps(cohort, indent=2))
    press(page, "Count the patients")
    assert "You changed what “heart_failure” includes" in page.get_by_role("alert").inner_text()
    count(page)
    study = STUDY | {"concepts": STUDY["concepts"] | {"heart_failure": {"atlas": json.dumps(cohort)}}}
    assert network.client.definition(id_on(page)).concepts == parse_study(study).concepts
    press(page, "Change the study", "link")
    assert parse_study(written(page)).concepts == parse_study(study).concepts

    result = network.finish(network.client.submit(study))
    network.client.report(result, tmp_path / "report.html", hide_names=True)
    report = (tmp_path / "report.html").read_text()
    assert "starting from day -30 up to day -1" in report and f"{heart}, with descendants" in report
    assert [site.status for site in result.estimate.sites] == ["included"] * 3
