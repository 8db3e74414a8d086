"""A standby that runs beside a site's main machine, among real coordinators."""

import asyncio
import shutil

import pyarrow.csv

from fedeffect.site import operator
from tests.end_to_end.hospitals import table, write_sites, write_study
from tests.end_to_end.network import Network, eventually
from tests.end_to_end.test_deploying import running
from tests.site.harness import Hospital, patients, until
from tests.site.test_node import PROFILE


def test_a_standby_that_lacks_a_studys_table_leaves_it_to_the_main_machine(tmp_path):
    with Network(write_sites(tmp_path / "sites"), tmp_path / "home") as network:
        home, standby = network.home_of("county"), tmp_path / "standby"
        shutil.copytree(home, standby, ignore=shutil.ignore_patterns("data"))
        network.kill("st_marys")  # it has over half of the patients, so the first round waits
        submit = "submit", write_study(tmp_path / "s.toml"), "--key", "k"
        study = network.json(*submit)["study"]
        eventually(lambda: network.json("show", study)["waiting_for"] == ["st_marys"])
        pyarrow.csv.write_csv(table("county")[:1400], tmp_path / "new.csv")
        (tmp_path / "new.csv").rename(network.sites / "county.csv")
        copied = len(operator.release_log(standby))
        network.kill("county")
        with running("site", standby):
            eventually(lambda: "registration" in {e.kind for e in operator.release_log(standby)[copied:]})
            network.restart("county")
            network.restart("st_marys")
            result = network.json(*submit, "--wait")
        assert {site["status"] for site in result["sites"]} == {"included"}
        assert "refusal" not in {entry.kind for entry in operator.release_log(standby)}


def test_a_standby_answers_nothing_until_the_main_machine_has_gone(tmp_path):
    def publish(seed):
        result = network.json("submit", write_study(tmp_path / "s.toml", seed=seed), "--wait")
        assert {site["status"] for site in result["sites"]} == {"included"}
        return result["study"]

    def summaries():
        return {(e.study, e.recovered) for e in operator.release_log(standby) if e.kind == "summary"}

    with Network(write_sites(tmp_path / "sites"), tmp_path / "home") as network:
        home = network.home_of("county")
        standby = shutil.copytree(home, tmp_path / "standby", ignore=shutil.ignore_patterns("data", "record"))
        with running("site", standby):
            eventually(lambda: len(operator.release_log(standby)) > 1)
            first = publish(1)
            assert not summaries()
            network.kill("county")
            second = publish(2)
        assert summaries() == {(first, True), (second, False)}


def test_a_policy_that_is_mistyped_on_a_machine_without_the_lease_stops_the_one_that_has_it(tmp_path):
    def state():
        return next(site["state"] for site in network.json("status")["sites"] if site["site"] == "county")

    def kinds():
        return {entry.kind for entry in operator.release_log(standby)}

    with Network(write_sites(tmp_path / "sites"), tmp_path / "home") as network:
        home = network.home_of("county")
        standby = shutil.copytree(home, tmp_path / "standby", ignore=shutil.ignore_patterns("data", "record"))
        network.kill("county")
        with running("site", standby):
            eventually(lambda: "registration" in kinds())
            (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = "early"')
            network.restart("county")
            eventually(lambda: state() == "stuck")
            study = write_study(tmp_path / "s.toml", coverage={"min_patient_share": 0.5})
            network.json("submit", study, "--wait")
            assert not kinds() & {"summary", "refusal"}
            (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
            eventually(lambda: state() == "online")


async def test_nobody_is_asked_to_approve_a_study_whose_table_is_gone(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nhold = true')
        site.start()
        site.script.post("s", PROFILE, round=1, pin="0" * 32)
        await until(lambda: operator.held_studies(site.home.path) or site.script.sent("refuse"))
        assert not operator.held_studies(site.home.path)


async def test_a_machine_refuses_a_lost_table_once_no_other_covers_for_it(tmp_path):
    async with Hospital(tmp_path) as site:
        site.script.told = {"covered": ("s",)}
        site.start()
        site.script.post("s", PROFILE, round=1, pin="0" * 32)

        def said():
            return sum(b'"lacking"' in call.body for call in site.script.sent("poll"))

        await until(lambda: said() > 3 or site.script.sent("refuse"))
        assert not site.script.sent("refuse")
        site.script.told = {}
        assert "no longer has the version" in (await site.script.answer("s", 1)).refusal.reason


async def test_a_machine_that_lacked_a_studys_table_looks_again_when_a_new_one_arrives(tmp_path):
    async with Hospital(tmp_path) as site:
        site.script.told = {"covered": ("s",)}
        site.start()
        site.script.post("s", PROFILE, round=1, pin="0" * 32)

        def looks():
            return site.events.count('"lacking"')

        await until(lambda: looks() == 1)
        site.replace_table(patients(seed=1))
        await until(lambda: len(site.script.sent("register")) > 1)
        await asyncio.wait_for(until(lambda: looks() == 2), 20)
