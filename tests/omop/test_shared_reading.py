"""Designs that share an arm read its events from extracts, and get the cohorts that they would get alone."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedeffect.data.omop import compiler, extracts, shelf
from fedeffect.data.omop.cdm import EVENTS, PERSON
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.opening import opened
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.sources.source import Source, TableError
from fedeffect.site.access.policy import Resources, open_policy
from fedeffect.site.tasks.workspaces import Abandoned
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.omop import records as cdm
from tests.omop.test_against_plain import random_database, random_study
from tests.site.loading import homes


class Site:
    """It has compiled one design. Many of its patients take both drugs."""

    def __init__(self, folder):
        self.draw = random.Random(0)
        self.folder = folder
        self.source = Source(path=str(random_database(self.draw).write(folder / "cdm")))
        self.node = homes.Site(folder, self.source)
        self.cohorts = self.node.cohorts
        self.compile()

    def extracts(self):
        return sorted(self.folder.glob("data/cohorts/extracts/*"))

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
        self.node.refresh()


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(extracts, "LEAST_ROWS", 0)
    monkeypatch.setattr(extracts, "MOST_SHARE", 2)
    return Site(tmp_path)


def test_a_lone_study_copies_nothing_and_a_third_scans_no_events(site, monkeypatch):
    assert not site.extracts()
    site.check(*site.compile())
    scanned = []

    def noting(self, table, among, scan=Tables.scan):
        scanned.extend([table] * self.has_rows(table))
        return scan(self, table, among)

    monkeypatch.setattr(Tables, "scan", noting)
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
    def refreshing(*arguments, compile_cohort=compiler.compile_cohort, **options):
        monkeypatch.setattr(compiler, "compile_cohort", compile_cohort)
        site.refresh()
        compile_cohort(*arguments, **options)

    site.compile()
    if is_meanwhile:
        monkeypatch.setattr(compiler, "compile_cohort", refreshing)
        with pytest.raises(TableError, match="will be read again"):
            site.compile()
    else:
        site.refresh()
    site.check(*site.compile())


def test_a_study_that_is_cancelled_midway_leaves_only_whole_extracts(site, monkeypatch):
    def cancelled(self, query, run=compiler.Engine.run, **parameters):
        if "made.events" in query and site.extracts():
            raise Abandoned
        run(self, query, **parameters)

    with monkeypatch.context() as patched, pytest.raises(Abandoned):
        patched.setattr(compiler.Engine, "run", cancelled)
        site.compile()
    (whole,) = site.extracts()
    site.check(*site.compile())
    assert whole in site.extracts()


def test_a_part_that_is_added_is_read_beside_the_extracts(site):
    file = site.folder / "cdm" / "condition_occurrence.parquet"
    rows = pq.read_table(file)
    parts = file.with_suffix("")
    parts.mkdir()
    file.rename(parts / "old.parquet")
    site.node.refresh()
    document, before = site.compile()
    kept = site.extracts()
    moved = rows[:20].set_column(0, "person_id", rows["person_id"][-20:])
    pq.write_table(moved, parts / "new.parquet", write_statistics=False, store_schema=False)
    site.node.refresh()
    after = site.cohorts.compiled(before.manifest.design, open_policy())
    site.check(document, after)
    assert after.version != before.version and site.extracts() == kept


def test_a_long_compilation_holds_up_no_other_and_their_extracts_count_once(site, monkeypatch):
    has_paused, may_go_on = threading.Event(), threading.Event()

    def pausing(*arguments, made=extracts.Extracts._made):
        if not has_paused.is_set():
            has_paused.set()
            assert may_go_on.wait(60)
        return made(*arguments)

    monkeypatch.setattr(extracts.Extracts, "_made", pausing)
    with ThreadPoolExecutor() as pool:
        long = pool.submit(site.compile)
        assert has_paused.wait(60)
        site.check(*site.compile("entry"))
        may_go_on.set()
        site.check(*long.result())
    for kind in ("new users", "entry"):
        site.check(*site.compile(kind))


def test_extracts_that_share_people_give_each_record_once(site):
    kept = shelf.Shelf(site.folder / "kept")
    with opened(site.source, Allowance(), site.folder / "spill", kept, copies=True) as (engine, tables):

        def rows(first, last, read=tables.read):
            chosen = f"hash(person) % 100 BETWEEN {first} AND {last}"
            among = Among("person", f"SELECT person FROM {tables.read(PERSON)} WHERE {chosen}")
            return engine.rows(f"FROM {read(EVENTS['drug'], among)} ORDER BY ALL")

        rows(0, 60)
        earlier = kept._extracts.pop()
        rows(30, 90)
        kept.add(earlier, engine.folder() / earlier.name, 1 << 30)
        assert rows(0, 90) == rows(0, 90, partial(Tables.read, tables)) != []
    assert len(kept._extracts) == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_extracts_go_when_idle_or_after_a_restart(site, monkeypatch, restarts):
    site.compile()
    site.cohorts.prune([], Resources())
    assert site.extracts()
    if restarts:
        site.cohorts = site.node.restart().cohorts
    else:
        monkeypatch.setattr(shelf, "KEPT_S", 0)
    site.cohorts.prune([], Resources())
    assert not site.extracts()
