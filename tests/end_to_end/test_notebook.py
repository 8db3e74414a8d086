"""The Python client, and the console in a browser, against a running network."""

import doctest
import urllib.error
import urllib.request

import pandas as pd
import pytest

from fedeffect.client import Client, NotPublished, Rejected, StudyFailed, as_frame
from fedeffect.client.series import SeriesCalls
from tests.console.browser import browser, console
from tests.end_to_end import hospitals
from tests.end_to_end.hospitals import STUDY


async def test_the_client_works_inside_a_running_event_loop_as_in_a_notebook(network, tmp_path):
    with Client(network.home) as client:
        assert client.dry_run(STUDY).frame.counts()["rows"].to_dict() == pytest.approx(hospitals.ROWS, abs=25)
        result = client.run(STUDY, key="first")
        assert result.frame.sites()["rows"].to_dict() == pytest.approx(hospitals.ROWS, abs=25)
        assert client.definition(result).covariates == ("age", "payer")
        assert as_frame(client.studies(state="published"))["study"][0] == result.id

        profiles = pd.DataFrame({"age": [85, 45, 65]}, index=["c", "a", "b"])
        predicted = client.predict(result, profiles)
        assert list(predicted.sort_values("estimate").index) == ["c", "b", "a"]
        client.report(result, tmp_path / "report.html", hide_names=True)
        report = (tmp_path / "report.html").read_text()
        assert result.publication.digest in report
        assert not any(name in report for name in hospitals.ROWS)

        with pytest.raises(Rejected):
            client.submit(STUDY | {"seed": 1}, key="first")
        with pytest.raises(StudyFailed):
            client.run(STUDY | {"cohort": "age > 200"})
        network.kill("north")
        pending = client.submit(STUDY | {"seed": 2})
        with pytest.raises(NotPublished, match="pending"):
            pending.frame.sites()
        with pytest.raises(TimeoutError):
            client.wait(pending, timeout_s=0.1)
        client.cancel(pending)
        assert client.wait(pending).state == "cancelled"


def test_the_examples_in_the_clients_docstrings_run_in_order(network, study, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "series.toml").write_text(f'variants.older.restrict = "age >= 60"\n{study.read_text()}')
    documented = [*vars(Client).values(), SeriesCalls]
    examples = [each for it in documented for each in doctest.DocTestParser().get_examples(it.__doc__ or "")]
    with Client(network.home) as client:
        names = {"client": client, "as_frame": as_frame, "pd": pd}
        for example in examples:
            exec(example.source, names)
    assert names["effects"]["estimate"].notna().all() and len(names["comparison"]) == 2


def test_the_console_leads_from_the_queue_to_a_result_and_only_with_its_secret(network, study):
    network.kill("north")
    network.json("submit", study)
    with browser() as page, console(network.home) as address:
        page.goto(address)
        page.get_by_role("link", name=STUDY["title"]).click()
        page.get_by_role("heading", name="Waiting for 1 site", exact=True).wait_for()
        network.restart("north")
        page.locator(".effect").wait_for()
        assert page.locator("#sites tbody tr").count() == 1 + len(hospitals.ROWS)
        page.get_by_role("link", name="Sites").click()
        page.get_by_text("3 of 3").wait_for()
        page.get_by_role("link", name="Columns").click()
        page.get_by_text("readmitted").wait_for()

        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        root = address.rstrip("/").rpartition("/")[0]
        for url, status in ((root, 403), (f"{root}/wrong/sites", 403), (f"{address}study?id=none", 404)):
            with pytest.raises(urllib.error.HTTPError) as refusal:
                direct.open(url)
            assert refusal.value.code == status
