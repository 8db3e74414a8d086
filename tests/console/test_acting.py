"""From a question to a downloaded report, in a browser, on running networks."""

import os
import subprocess
import tomllib
import urllib.error
import urllib.request
from itertools import combinations
from pathlib import Path
from urllib.parse import parse_qs, urlencode, urlsplit
from xml.etree import ElementTree

import pandas as pd
import pytest
import tomli_w

from fedeffect.client import Client
from fedeffect.combining.bundle import audit
from fedeffect.console import wording
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from fedeffect.synth import omop
from fedeffect.wire import routes
from fedeffect.wire.study_api import Span
from tests.console.browser import another_tab, at_rest, browser, console, opened
from tests.end_to_end.hospitals import STUDY
from tests.end_to_end.network import PATIENCE_S
from tests.faults.running import WITHOUT_NORTH, Running, running


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with running(tmp_path_factory.mktemp("console"), 1) as network, console(network.home) as network.console:
        yield network


def press(page, name, role="button"):
    with page.expect_navigation():
        page.get_by_role(role, name=name, exact=True).click()


def count(page):
    press(page, "Count the patients")
    at_rest(page)


def choose(page, field, words, button):
    box = page.get_by_label(f"Search: {field}", exact=True)
    box.fill(words)
    with page.expect_navigation():
        box.press("Enter")
    assert "patients at 3 hospitals" in page.inner_text(".found")
    press(page, button)


def tick(page, group, name):
    page.get_by_role("group", name=group, exact=True).get_by_label(name, exact=True).check()


def saved(page, control):
    with page.expect_download() as file:
        control.click()
    return Path(file.value.path())


def download(page, name):
    return saved(page, page.get_by_text(name, exact=True))


def written(page):
    page.evaluate("document.querySelectorAll('details.card').forEach(each => each.open = true)")
    return tomllib.loads(download(page, "Save as a file").read_text())


def id_on(page):
    return parse_qs(urlsplit(page.url).query)["id"][0]


def upload(page, address, **files):
    page.goto(f"{address}new")
    chosen = [{"name": name, "mimeType": "text/plain", "buffer": each} for name, each in files.items()]
    page.get_by_label("Open a study file").set_input_files(chosen)
    press(page, "Open")


def post(url, fields=(), **headers):
    request = urllib.request.Request(url, urlencode(fields).encode(), headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def origin_of(address):
    return f"http://{urlsplit(address).netloc}"


def test_a_new_omop_question_becomes_a_report_while_each_coordinator_is_killed_in_turn(tmp_path):
    hospitals = omop.make_network([2000, 1500, 1200], seed=1, treatments=("alfazide", "bravozide"))
    omop.write(hospitals, tmp_path / "sites")
    with (
        browser(width=390, statuses=[503]) as page,
        Running(tmp_path / "sites", tmp_path / "home", "--replicas", 3) as network,
        Client(network.home, patience_s=PATIENCE_S) as client,
        console(network.home) as address,
    ):
        first, second, third = network.coordinators
        page.goto(address)
        press(page, "New study", "link")
        page.get_by_role("link", name="Compare two drugs").click()
        page.get_by_label("Title").fill("Alfazide & <heart> failure")
        choose(page, "Target drug", "alfa", "Choose: Alfazide")
        network.kill(first)
        choose(page, "Comparator", "BRAVO", "Choose: Bravozide")
        press(page, "Count the patients")
        assert "Search for it" in page.inner_text("#outcome")
        choose(page, "Outcome", "heart failure", "Choose: Heart failure")
        choose(page, "Eligibility criteria", "heart cyst", "Exclude: Heart cyst")
        assert page.evaluate("document.documentElement.scrollWidth") == 390
        press(page, "Count the patients")
        page.get_by_text("A hazard ratio above").wait_for()
        assert "heart_cyst" in page.inner_text("#attrition")
        assert all(study.dry_run for study in client.studies())

        network.restart(first)
        network.until_whole()
        counted = page.url
        network.kill(second)
        page.get_by_role("button", name="Submit the study").dblclick()
        page.wait_for_url("**/study?id=*")
        another_tab(page, page.url)
        press(another_tab(page, counted), "Submit the study")
        page.get_by_text("Download the report").wait_for()
        page.reload()
        (study,) = (each for each in client.studies() if not each.dry_run)
        asked = client.definition(study)
        assert asked.concepts.items() > parse_study(omop.Question().document()).concepts.items()
        assert asked.cohort.endswith("AND NOT heart_cyst") and asked.follow_up.horizon == 365

        network.restart(second)
        network.until_whole()
        network.kill(third)
        report = download(page, "Download the report").read_text()
        client.report(study, tmp_path / "report.html")
        assert report == (tmp_path / "report.html").read_text()
        assert "Alfazide &amp; &lt;heart&gt; failure" in report and urlsplit(address).path not in report
        press(page, "Tables, figures and more", "link")
        assert b"Alfazide" in saved(page, page.locator("a[href$='table-one.csv']")).read_bytes()
        figure = ElementTree.parse(saved(page, page.locator("a[href$='.svg']").first))
        assert figure.getroot().tag == "{http://www.w3.org/2000/svg}svg"


def test_a_flat_study_is_defined_corrected_run_and_taken_further(network):
    with browser() as page:
        page.goto(f"{network.console}new")
        assert not page.get_by_text("Compare two drugs").count()
        page.get_by_role("link", name="Compare two groups").click()
        page.get_by_label("Treatment", exact=True).fill("erly")
        page.get_by_label("Outcome", exact=True).fill("readmitted")
        page.get_by_label("Yes or no").check()
        tick(page, "Adjust for", "age")
        tick(page, "Adjust for", "payer")
        page.get_by_text("Subgroups and effect modifiers").click()
        tick(page, "Effect modifiers", "age")
        press(page, "Submit now")
        assert "Did you mean 'early'?" in page.inner_text("#treatment")
        page.get_by_label("Treatment", exact=True).fill("early")
        press(page, "Submit now")
        result = network.finish(id_on(page))

        press(page, "Effect for a kind of patient", "link")
        for age, cause in (("old", "'age' holds text"), ("70,5", "'age' cannot be read")):
            page.get_by_label("age").fill(age)
            press(page, "Show the effect")
            assert cause in page.inner_text(".alerts")
        page.get_by_label("age").fill("80")
        page.get_by_label("Hospital").select_option("county")
        press(page, "Show the effect")
        expected = network.client.predict(result, pd.DataFrame({"age": [80]}), site="county").iloc[0]
        assert page.inner_text(".answer") == wording.RISK_DIFFERENCE.text(Span(*expected.iloc[1:4]))

        page.goto(f"{network.console}downloads?id={result.id}")
        assert audit(download(page, "Download the bundle")).digest == result.publication.digest
        assert len(network.client.call(routes.EXPORTS, study=result.id).exports) == 5
        written = tomllib.loads(download(page, "The study file (TOML)").read_text())
        assert parse_study(written) == network.client.definition(result)

        page.goto(f"{network.console}study?id={result.id}")
        press(page, "Run a variant", "link")
        page.locator("#variants").get_by_label("Name", exact=True).fill("older")
        page.get_by_label("Only patients with").fill("age >= 55")
        press(page, "Count the patients")
        press(page, "Submit the study")
        page.wait_for_url("**/study?id=*")
        series = network.client.series.wait(id_on(page), progress=False)
        assert series["main"].publication.digest == result.publication.digest
        assert network.client.definition(series["older"]).cohort == "age >= 55"
        at_rest(page)
        assert '"older"' in download(page, "Every estimate as CSV").read_text()
        assert "older" in download(page, "Download the report").read_text()


def test_a_screen_of_conditions_is_defined_counted_run_and_started_from(network):
    arms = {"young <b>&": "age < 55", 'the "middle"': "age >= 55 AND age < 75", "old": "age >= 75"}
    with browser(width=390) as page:
        page.goto(f"{network.console}new")
        page.get_by_role("link", name="Screen groups that you define").click()
        page.get_by_label("Title").fill("Old against the rest")
        page.get_by_label("Outcome", exact=True).fill("readmitted")
        page.get_by_label("Yes or no").check()
        tick(page, "Adjust for", "payer")
        press(page, "Submit now")
        assert "Add two or more" in page.inner_text("#arms")
        for name, condition in arms.items():
            entry = page.locator("#arms details.entry").last
            entry.get_by_label("Name").fill(name)
            entry.get_by_label("Condition").fill(condition)
            press(page, "Add")
        assert page.evaluate("document.documentElement.scrollWidth") == 390
        asked = written(page)
        count(page)
        pairs = [f"{first} vs {second}" for first, second in combinations(arms, 2)]
        assert page.locator("#comparison-1 tbody a").all_inner_texts() == pairs
        press(page, "Submit the study")
        at_rest(page)
        assert page.locator("#screen thead span").all_inner_texts() == pairs

        press(page, "Start from this screen", "link")
        again = written(page)
        assert again == asked and [*again["arms"].items()] == [*arms.items()]
        page.locator("#arms summary").nth(2).click()
        page.fill("[name='arms.2.value']", "age >= 80")
        press(page, "Submit now")
        assert "You changed what “old” means" in page.get_by_role("alert").inner_text()
        with page.expect_navigation():
            page.locator("[value='remove arms arms.2.']").click()
        assert "“Old against the rest” was cleared" in page.get_by_role("alert").inner_text()


def test_a_screen_of_values_outlasts_a_reload_and_back(network):
    with browser() as page:
        page.goto(f"{network.console}new")
        page.get_by_role("link", name="Screen the values of a column").click()
        page.get_by_label("Treatment column").fill("payer")
        page.get_by_label("Values to compare").fill("private")
        page.get_by_label("Outcome", exact=True).fill("readmitted")
        page.get_by_label("Yes or no").check()
        tick(page, "Adjust for", "age")
        count(page)
        assert "must have 2 to 32" in page.inner_text("#arms")
        page.get_by_label("Values to compare").fill("private\nmedicare")
        page.reload()
        count(page)
        page.go_back()
        press(page, "Submit now")
        (member,) = network.client.series.wait(id_on(page), progress=False).status.members
        assert (member.name, member.state) == ("private vs medicare", "published")


def test_a_series_that_a_program_sent_with_nulls_opens_in_the_form(network):
    series = STUDY | {"cohort": "age > 50", "coverage": None, "variants": {"all": {"cohort": None}}}
    with browser(statuses=[404]) as page:
        page.goto(f"{network.console}new?id={network.client.series.submit(series, dry_run=True).id}")
        assert parse_series(written(page)) == parse_series(series)
        page.goto(f"{network.console}new?id=series-unknown")
        assert "Start from one of its studies" in page.inner_text("main")


def test_a_kind_of_patient_is_asked_for_the_columns_behind_a_subgroups_arithmetic(network):
    subgroups = {"frail": "(age > 60 AND NOT age > 95) + (age > 65) >= 2"}
    result = network.finish(network.client.submit(STUDY | {"subgroups": subgroups, "modifiers": []}))
    with browser() as page:
        page.goto(f"{network.console}predict?id={result.id}")
        (box,) = page.locator("[name^='patient.']").all()
        assert box.get_attribute("name") == "patient.age"
        box.fill("80")
        press(page, "Show the effect")
        expected = network.client.predict(result, pd.DataFrame({"age": [80]})).iloc[0]
        assert page.inner_text(".answer") == wording.RISK_DIFFERENCE.text(Span(*expected.iloc[1:4]))


def empty_count(page, network):
    upload(page, network.console, **{"s.toml": tomli_w.dumps(STUDY | {"cohort": "age > 200"}).encode()})
    count(page)
    page.get_by_role("alert").first.wait_for()


def test_an_empty_cohort_is_not_offered_for_submission(network):
    with browser() as page:
        empty_count(page, network)
        assert "These figures leave out" in page.inner_text("main")
        assert not page.get_by_role("button", name="Submit the study").count()


def test_a_count_names_the_criterion_that_emptied_the_cohort(network):
    with browser() as page:
        empty_count(page, network)
        assert "Did not meet age > 200" in page.inner_text("main")


def test_a_file_opens_in_the_form_and_is_saved_as_it_was(network):
    wide = STUDY | {"covariates": ["age", *(f"flag_{number}" for number in range(1999))], "seed": 3}
    exported = b'{"items": [{"concept": {"CONCEPT_ID": 7}, "includeDescendants": true}]}'
    with browser() as page:
        upload(
            page, network.console, **{"s.toml": tomli_w.dumps(wide).replace("\n", "\r\n").encode("utf-8-sig")}
        )
        press(page, "Edit it all as TOML")
        assert tomllib.loads(page.get_by_label("TOML").input_value()) == wide
        press(page, "Edit it in the form")
        assert tomllib.loads(download(page, "Save as a file").read_text()) == wide

        upload(page, network.console, **{"s.toml": b"concepts.a = 'a.json'\n[new_users]", "a.json": exported})
        assert page.input_value("[name='concepts.0.include']") == "7"
        for content, cause in ((b"title = ", "s.toml is not valid TOML"), (b"\xff", "s.toml is not UTF-8")):
            upload(page, network.console, **{"s.toml": content})
            assert page.get_by_role("alert").inner_text().startswith(cause)


def test_only_the_owner_in_her_own_console_can_end_or_export_a_study(tmp_path):
    with running(tmp_path, 1) as network, console(network.home) as address, browser(statuses=[403]) as page:
        client = network.client
        network.kill("north")
        pending, published = client.submit(STUDY).id, network.finish(client.submit(WITHOUT_NORTH)).id
        cancel = f"{address}cancel?id={pending}"

        opened(page, f'<form method="post" action="{cancel}"><button>Elsewhere</button></form>', tmp_path)
        press(page, "Elsewhere")
        assert "own pages" in page.inner_text("main")
        assert post(cancel)[0] == post(cancel, Origin="http://127.0.0.1:1")[0] == 403
        assert post(cancel, Host="rebound.invalid", Origin="http://rebound.invalid")[0] == 403
        assert post(f"{origin_of(address)}/guess/cancel?id={pending}", Origin=origin_of(address))[0] == 403
        with console(network.member("analyst", "colleague")) as theirs:
            for path, button in (
                (f"cancel?id={pending}", "Cancel this study"),
                (f"close?id={published}", "Close this study"),
                (f"downloads?id={published}", "Download the bundle"),
                (f"predict?id={published}", "Show the effect"),
            ):
                page.goto(theirs + path)
                press(page, button)
                assert "not allowed" in page.inner_text("h1")
        assert client.show(pending).state == "pending" and not client.show(published).status.closed
        assert not client.call(routes.EXPORTS, study=published).exports

        for study, action in ((pending, "Cancel"), (published, "Close")):
            link = another_tab(page, f"{address}study?id={study}").get_by_role("link", name=f"{action}…")
            press(another_tab(page, address + link.get_attribute("href")), f"{action} this study")
        assert client.show(pending).state == "cancelled" and client.show(published).status.closed


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process as another user")
def test_another_user_of_the_machine_is_refused_even_with_the_address(network):
    address = urlsplit(network.console)
    script = 'exec 3<>/dev/tcp/127.0.0.1/$0; printf "GET $1 HTTP/1.0\\r\\n\\r\\n" >&3; head -1 <&3'
    for user, status in ((0, b"200"), (65534, b"403")):
        command = ["bash", "-c", script, str(address.port), address.path]
        assert status in subprocess.run(command, user=user, cwd="/", capture_output=True).stdout


def test_a_pending_series_names_the_hospital_that_it_waits_for(tmp_path):
    with running(tmp_path, 1) as network, console(network.home) as address, browser() as page:
        network.kill("north")
        series = network.client.series.submit(STUDY | {"variants": {"older": {"restrict": "age > 50"}}})
        page.goto(f"{address}series?id={series.id}")
        page.locator("section", has_text="Waiting for 1 site").get_by_text("north").wait_for(timeout=20_000)


def test_an_outage_is_explained_and_loses_nothing_that_was_typed(tmp_path):
    with running(tmp_path, 1) as network, console(network.home) as address, browser(statuses=[503]) as page:
        network.kill("north")
        upload(page, address, **{"s.toml": tomli_w.dumps(STUDY).encode()})
        network.kill("coordinator-1")
        page.get_by_label("Title").fill("Typed in an outage")
        press(page, "Submit now")
        assert "out of reach" in page.get_by_role("alert").inner_text()
        page.goto(f"{address}sites")
        assert "Studies and results are safe" in page.inner_text("main")
        network.restart("coordinator-1")
        page.get_by_text("Sites online").wait_for()
        page = another_tab(page, f"{address}new")
        press(page, "Typed in an outage", "link")
        form = page.url
        press(page, "Submit now")
        network.client.cancel(id_on(page))
        for _ in range(2):
            press(another_tab(page, form), "Submit now")
        assert sorted(study.state for study in network.client.studies()) == ["cancelled", "pending"]
