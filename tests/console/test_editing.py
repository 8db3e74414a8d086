"""In a browser, the study that leaves the form is the one that was entered, under true names."""

import tomllib

import pytest
from playwright.sync_api import expect

from fedeffect.client import Client
from fedeffect.synth import omop
from tests.console.browser import browser, console
from tests.console.test_acting import choose, download, id_on, press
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


def written(page):
    page.evaluate("document.querySelectorAll('details.card').forEach(each => each.open = true)")
    return tomllib.loads(download(page, "Save as a file").read_text())


def test_another_comparator_goes_by_its_own_name(page):
    assert "Bravozide" in page.inner_text("[id='new_users.comparator'] .choices small")
    choose(page, "Comparator", "carlozide", "Use instead: Carlozide")
    assert "“Bravozide” was cleared" in page.get_by_role("alert").inner_text()
    study = written(page)
    assert study["labels"] == {"treated": "Alfazide"} and "bravozide" not in str(study).lower()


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
    press(page, "Sites", "link")
    page.go_back()
    expect(page.locator("[name=cohort]")).to_have_value("age >= 18", timeout=30_000)


def test_names_are_hidden_in_a_study_whose_concept_set_excludes_something(network, tmp_path):
    (heart,) = STUDY["concepts"]["heart_failure"]
    concepts = STUDY["concepts"] | {"heart_failure": {"include": [heart], "exclude": [heart + 1]}}
    result = network.finish(network.client.submit(STUDY | {"concepts": concepts}))
    network.client.report(result, tmp_path / "report.html", hide_names=True)
    report = (tmp_path / "report.html").read_text()
    assert f"less {heart + 1}" in report and not any(site.site in report for site in result.estimate.sites)
