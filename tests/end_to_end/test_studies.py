"""An analyst's commands against a running network."""

import json
import signal

import pyarrow.parquet
import pytest

from fedeffect.client import Client
from fedeffect.wire import routes
from fedeffect.wire.endpoint import Rejected
from tests.end_to_end import hospitals
from tests.end_to_end.hospitals import write_study
from tests.end_to_end.network import Network, eventually, fedeffect, fedeffect_json

FIELDS = """study state version digest round features replicas effect face_value consensus arms attrition
diagnostics warnings whole_network subgroups sites transfer""".split()  # noqa: SIM905


def test_a_study_is_published_exported_audited_and_used_to_predict(network, study, tmp_path):
    result = network.json("submit", study, "--key", "first", "--wait")
    assert set(FIELDS) <= result.keys()
    assert result["effect"]["low"] < hospitals.true_effect(65) < result["effect"]["high"] < 0
    assert {site["site"]: site["rows"] for site in result["sites"]} == pytest.approx(hospitals.ROWS, abs=25)
    assert network.json("submit", study, "--key", "first") == result
    assert [listed["study"] for listed in network.json("list")] == [result["study"]]
    assert result["digest"] in network.command("show", result["study"]).stdout

    network.command("export", result["study"], "--out", bundle := tmp_path / "bundle")
    assert result["digest"] in fedeffect("audit", bundle, "--digest", result["digest"]).stdout
    fedeffect("audit", bundle, "--digest", "0" * 64, expect=1)
    (profiles := tmp_path / "profiles.csv").write_text("Age,note\n85,a\n45,b\n,\n85,c\n")
    old, young, unknown, old_again = fedeffect_json("predict", bundle, profiles)
    assert old == old_again
    assert old["low"] < hospitals.true_effect(85) < old["high"]
    assert old["estimate"] < young["estimate"]
    assert (
        unknown is None
        and "profile 3. Column 'age' is blank" in fedeffect("predict", bundle, profiles).stderr
    )
    assert fedeffect_json("predict", bundle, profiles, "--site", "north")[0] != old
    assert "'north'" in fedeffect("predict", bundle, profiles, "--site", "nort", expect=2).stderr
    profiles.write_text("weight\n80\n")
    assert "age" in fedeffect("predict", bundle, profiles, expect=2).stderr

    damaged = bytearray(bundle.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    bundle.write_bytes(damaged)
    fedeffect("audit", bundle, expect=1)

    county = next(site for site in result["sites"] if site["site"] == "county")
    released = fedeffect_json("site", "log", "--home", network.home_of("county"))
    assert (county["summary"], county["summary_bytes"]) in [
        (sent["sha256"], sent["bytes"]) for sent in released
    ]


def test_mistakes_are_named_before_any_site_does_work(network, study, tmp_path):
    misspelt = write_study(tmp_path / "misspelt.toml", covariates=["age", "payor"])
    assert "Did you mean 'payer'" in network.json("submit", misspelt, expect=2)["error"]
    assert "nosuchstudy" in network.command("show", "nosuchstudy", expect=2).stderr
    assert {column["name"] for column in network.json("columns")} == {"age", "payer", "early", "readmitted"}
    assert not network.json("list")
    counts = network.json("dry-run", study)["counts"]
    assert {count["site"]: count["rows"] for count in counts} == pytest.approx(hospitals.ROWS, abs=25)
    adults = write_study(tmp_path / "adults.toml", cohort="age >= 65")
    printed = network.command("dry-run", adults).stdout
    assert all(words in printed for words in ("Outside the cohort", "Did not meet age >= 65", "are controls"))
    totals = network.json("dry-run", study)["totals"]
    assert totals["treated"] == sum(site["treated"] or 0 for site in counts) > 0
    nobody = network.json(
        "submit", write_study(tmp_path / "nobody.toml", cohort="age > 200"), "--wait", expect=1
    )
    assert (nobody["state"], "effect" in nobody) == ("failed", False)


def test_a_missing_site_is_waited_for_or_marked_and_then_adds_a_version(network, study, tmp_path):
    network.kill("north")
    strict = network.json("submit", study)["study"]
    eventually(lambda: network.json("show", strict)["progress"]["step"] == "score")  # earlier rounds go on
    eventually(lambda: network.json("show", strict)["waiting_for"] == ["north"])
    assert "Waiting for north" in network.command("show", strict).stdout
    network.command("export", strict, "--out", tmp_path / "bundle", expect=2)
    assert network.json("cancel", strict)["state"] == "cancelled"

    lenient = write_study(tmp_path / "lenient.toml", coverage={"min_patient_share": 0.8, "wait_s": 0})
    first = network.json("submit", lenient, "--wait")
    assert [site["site"] for site in first["sites"] if site["status"] == "absent"] == ["north"]
    assert "WARNING" in network.command("show", first["study"]).stdout
    network.restart("north")
    eventually(lambda: network.json("show", first["study"])["version"] == 2)
    assert network.json("show", first["study"], "--version", 1)["digest"] == first["digest"]
    assert network.json("close", first["study"])["closed"]


def test_a_hospital_approves_rejects_and_withdraws(network, study, tmp_path):
    home = network.home_of("north")
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\n[approval]\nhold = true\n')
    for answer, status in (("approve", "included"), ("reject", "declined")):
        queued = network.json("submit", study)["study"]
        eventually(lambda: fedeffect_json("site", "held", "--home", home))
        assert 'treatment = "early"' in fedeffect("site", "--home", home, "held").stdout
        fedeffect("site", answer, queued, "--home", home)
        sites = network.json("show", queued, "--wait")["sites"]
        assert {site["site"]: site["status"] for site in sites}["north"] == status
    fedeffect("site", "withdraw", "--home", home)
    eventually(lambda: "withdrawn" in network.command("status").stdout)


def test_the_digest_is_the_same_in_any_network(sites, study, tmp_path):
    alone = fedeffect_json("run", study, "--sites", sites, "--bundle", tmp_path / "bundle")
    assert alone["digest"] in fedeffect("audit", tmp_path / "bundle").stdout
    (other := tmp_path / "other").mkdir()
    for name, rows in hospitals.ROWS.items():
        backwards = hospitals.table(name).take(list(range(rows))[::-1])
        pyarrow.parquet.write_table(backwards, other / f"{name}.parquet", row_group_size=97)
    replicated = fedeffect_json("run", study, "--sites", other, "--replicas", 3)
    assert (alone["replicas"], replicated["replicas"]) == (1, 3)
    assert alone["digest"] == replicated["digest"]


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_readers_fail_over_until_the_majority_is_gone(sites, study, tmp_path, fault):
    with Network(sites, tmp_path / "home", "--replicas", 3) as network:
        result = network.json("submit", study, "--wait")
        network.signal("coordinator-1", fault)
        for _ in range(4):  # each command starts at a random coordinator
            assert network.json("show", result["study"])["digest"] == result["digest"]
        assert network.json("submit", study, "--wait")["digest"] == result["digest"]
        network.signal("coordinator-2", fault)
        assert network.json("show", result["study"], expect=3).keys() == {"error"}


def test_a_call_that_could_be_misread_queues_nothing(network):
    study = json.dumps(hospitals.STUDY)
    plain = f'{{"key": "k", "study": {study}}}'
    with Client(network.home) as client:
        for route, body, query, named in (
            (routes.SUBMIT, plain, {"dry_run": "true"}, "'dry_run'"),
            (routes.SUBMIT, f'{{"dry_run": true, {plain[1:-1]}, "dry_run": false}}', {}, "'dry_run' twice"),
            (routes.SUBMIT, plain.replace('"title"', '"outcome": "early", "title"'), {}, "'outcome' twice"),
            (routes.LIST, "", {"ownr": "ada"}, "Did you mean 'owner'"),
            (routes.LIST, "", {"state": ["failed", "pending"]}, "'state' twice"),
        ):
            with pytest.raises(Rejected, match=named):
                client.call(route, body.encode() or None, query)
        assert not client.call(routes.LIST, query={"limit": 5}).studies
        client.call(routes.PING, query={"_": 1})
        assert client.call(routes.SUBMIT, plain.encode()).study
