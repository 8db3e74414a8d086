"""Designs that share an arm read its events from extracts, and get the cohorts that they would get alone."""

import random

import pytest
from msgspec.structs import replace

from fedeffect.data.omop import compiler
from fedeffect.data.omop.cdm import EVENTS
from fedeffect.data.omop.tables import FileStore
from fedeffect.data.sources.source import Source
from fedeffect.site.access.policy import Resources, open_policy
from fedeffect.site.omop import shared_reading
from fedeffect.site.omop.cohorts import Cohorts
from fedeffect.site.tasks.workspaces import Abandoned
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.omop import records as cdm
from tests.omop.test_against_plain import random_database, random_study


class Site:
    """It has compiled one design. Many of its patients take both drugs."""

    def __init__(self, folder):
        self.draw = random.Random(0)
        self.folder = folder
        self.source = Source(path=str(random_database(self.draw).write(folder / "cdm")))
        self.cohorts = Cohorts(folder / "cohorts", lambda: self.source)
        self.compile()

    def extracts(self):
        return sorted(self.folder.glob("cohorts/extracts/*"))

    def compile(self, kind="on treatment", **resources):
        document = random_study(self.draw, kind)
        policy = replace(open_policy(), resources=Resources(**resources))
        return document, self.cohorts.compiled(design_of(parse_study(document)), policy)

    def check(self, document, cohort):
        assert (
            cohort.version
            == cdm.compiled(self.source, self.folder, document, open_policy().omop_access()).version
        )

    def refresh(self):
        for file in random_database(self.draw).write(self.folder / "new").iterdir():
            file.rename(self.folder / "cdm" / file.name)


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_reading, "LEAST_PEOPLE", 0)
    monkeypatch.setattr(shared_reading, "MOST_SHARE", 1)
    return Site(tmp_path)


def test_a_lone_study_copies_nothing_and_a_third_scans_no_events(site, monkeypatch):
    assert not site.extracts()
    site.check(*site.compile())
    scanned = []

    def noting(self, table, among, relation=FileStore.relation):
        scanned.append(table)
        return relation(self, table, among)

    monkeypatch.setattr(FileStore, "relation", noting)
    third = site.compile()
    assert scanned and not any(table in EVENTS.values() for table in scanned)
    site.check(*third)
    site.check(*site.compile("entry"))
    assert site.extracts()


def test_a_damaged_extract_costs_only_time(site):
    site.compile()
    for file in site.extracts():
        content = bytearray(file.read_bytes())
        content[20_000::4096] = bytes(byte ^ 1 for byte in content[20_000::4096])
        file.write_bytes(content)
    site.check(*site.compile())
    assert not site.extracts()


def test_extracts_keep_to_their_room(site):
    site.check(*site.compile(disk_mb=1))
    assert not site.extracts()


@pytest.mark.parametrize("is_meanwhile", [False, True])
def test_no_cohort_mixes_old_extracts_with_new_tables(site, monkeypatch, is_meanwhile):
    def refreshing(*arguments, compile_cohort=compiler.compile_cohort):
        monkeypatch.setattr(compiler, "compile_cohort", compile_cohort)
        site.refresh()
        compile_cohort(*arguments)

    site.compile()
    if is_meanwhile:
        monkeypatch.setattr(compiler, "compile_cohort", refreshing)
    else:
        site.refresh()
    site.check(*site.compile())


def test_extracts_go_if_a_study_is_cancelled_midway(site, monkeypatch):
    def cancelled(*arguments):
        assert site.extracts()
        raise Abandoned

    monkeypatch.setattr(compiler, "write_history", cancelled)
    with pytest.raises(Abandoned):
        site.compile()
    assert not site.extracts()


@pytest.mark.parametrize("restarts", [False, True])
def test_extracts_go_when_idle_or_after_a_restart(site, monkeypatch, restarts):
    site.compile()
    site.cohorts.prune([], Resources())
    assert site.extracts()
    if restarts:
        site.cohorts = Cohorts(site.folder / "cohorts", lambda: site.source)
    else:
        monkeypatch.setattr(shared_reading, "KEPT_S", 0)
    site.cohorts.prune([], Resources())
    assert not site.extracts()
