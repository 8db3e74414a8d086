"""Each design on real processes: from the command line, from Python and in a browser."""

import pytest
import tomli_w

from benchmarks.accuracy.designs import grace, measures
from benchmarks.accuracy.designs.worlds import WORLDS, drawn
from fedeffect.client import Client
from tests.console.browser import browser, console
from tests.console.test_acting import download, press, upload
from tests.end_to_end.network import Network, fedeffect


def running(name, folders):
    folder = folders.mktemp(name)
    _, rows = drawn(WORLDS[name]._replace(sizes=(2000, 1200)), 0, folder)
    with Network(folder / "sites", folder / "home") as network:
        yield network, rows


@pytest.fixture(scope="module")
def clinics(tmp_path_factory):
    yield from running("values", tmp_path_factory)


@pytest.fixture(scope="module")
def wards(tmp_path_factory):
    yield from running("grace", tmp_path_factory)


def audited(network, document, folder):
    """The result of `submit`, once its bundle has been recomputed and Python has read the same."""
    (folder / "study.toml").write_text(tomli_w.dumps(document))
    result = network.json("submit", folder / "study.toml", "--wait")
    network.command("export", result["study"], "--out", folder / "bundle")
    assert result["digest"] in fedeffect("audit", folder / "bundle").stdout
    assert {site["status"] for site in result["sites"]} == {"included"}
    with Client(network.home) as client:
        assert client.show(result["study"]).publication.digest == result["digest"]
    return result


def test_a_measure_is_estimated_and_audited(clinics, tmp_path):
    network, rows = clinics
    result = audited(network, measures.VALUES, tmp_path)
    _, pooled, error = measures.values(rows)["effect"]
    assert result["effect"]["estimate"] == pytest.approx(pooled, abs=2 * error)


def test_matched_patients_and_variants_pass_the_budget_and_are_audited(clinics, tmp_path):
    network, _ = clinics
    pairs = audited(network, measures.ADMITTED | {"matching": {"ratio": 1}}, tmp_path)
    assert pairs["arms"]["treated"]["rows"] == pytest.approx(pairs["arms"]["control"]["rows"], abs=25)
    assert pairs["attrition"][-2]["step"] == "unmatched"
    assert audited(network, measures.ADMITTED | {"matching": {"strata": 5}}, tmp_path)["rows"] > pairs["rows"]


def test_matching_is_chosen_in_the_console(clinics):
    network, _ = clinics
    with console(network.home) as address, browser() as page:
        upload(page, address, **{"study.toml": tomli_w.dumps(measures.VALUES).encode()})
        page.get_by_text("Other designs").click()
        page.get_by_label("Match or stratify on the propensity score").check()
        page.get_by_label("Most controls for each treated patient").fill("2")
        press(page, "Submit now")
        page.get_by_text("Download the report").wait_for()
        report = download(page, "Download the report").read_text()
        assert "to up to 2 controls" in report and "before and after matching" in report


def test_a_measure_is_defined_in_the_console(clinics):
    network, _ = clinics
    with console(network.home) as address, browser() as page:
        timed = {key: measures.VALUES[key] for key in ("concepts", "new_users")} | {"outcome": "admission"}
        upload(
            page, address, **{"study.toml": tomli_w.dumps(timed | {"follow_up": {"horizon": 90}}).encode()}
        )
        page.get_by_label("Days of follow-up").fill("")
        page.get_by_text("Outcomes that are values or counts").click()
        table = page.locator("details.entry", has=page.locator("[name='measures.0.name']"))
        table.locator("summary").click()
        for label, text in {"Name": "admissions", "Concept set": "admission", "Days": "3 to 90"}.items():
            table.get_by_label(label, exact=True).fill(text)
        page.get_by_label("Yes or no").check()
        with page.expect_navigation():
            table.get_by_role("button", name="Add").click()
        page.locator("[name=outcome][value=admissions]").check()
        press(page, "Submit now")
        page.get_by_text("Download the report").wait_for()
        report = download(page, "Download the report").read_text()
        assert "whether there is a record of admission, on days 3 to 90" in report and "had died" in report


def test_a_grace_period_of_every_stay_is_estimated_and_audited(wards, tmp_path):
    network, rows = wards
    study = grace.study()
    result = audited(network, study | {"entry": study["entry"] | {"episodes": "all"}}, tmp_path)
    pooled, error = grace.difference(rows, *grace.cloned(rows, grace.Care()), rows.event)
    assert result["effect"]["estimate"] == pytest.approx(pooled, abs=2.5 * error)


def test_a_grace_period_takes_the_landmarks_place_in_the_console(wards):
    network, _ = wards
    study = grace.study() | {"entry": {"event": "admission", "treatment": "heparin", "landmark_days": 2}}
    with console(network.home) as address, browser() as page:
        upload(page, address, **{"study.toml": tomli_w.dumps(study).encode()})
        page.get_by_label("Treated by day").fill("")
        page.get_by_label("Or: a grace period, to day").fill("2")
        press(page, "Submit now")
        page.get_by_text("Download the report").wait_for()
        report = download(page, "Download the report").read_text()
        assert "Starting heparin by day 2" in report and "cloning, censoring and weighting" in report
        assert "days -365 to -1" in report and "days 0 to 1" not in report


def test_proxies_are_chosen_in_the_console(tmp_path_factory):
    study = {key: value for key, value in measures.PROXIES.items() if key != "proxies"}
    for network, _ in running("proxies", tmp_path_factory):
        with console(network.home) as address, browser() as page:
            upload(page, address, **{"study.toml": tomli_w.dumps(study).encode()})
            page.get_by_text("Other designs").click()
            page.get_by_label("Adjust for an unmeasured confounder through its proxies").check()
            page.locator("[name='proxies.treatment'][value=lactate]").check()
            page.locator("[name='proxies.outcome'][value=earlier]").check()
            press(page, "Submit now")
            page.get_by_text("Download the report").wait_for()
            assert "proximal" in download(page, "Download the report").read_text().lower()
