"""A store gives back the rows that it was given, however they came, and never a damaged one."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.data.omop import census, compiler, files, loader, outages, pages, sorting, tables
from fedeffect.data.omop.cdm import CONCEPT, EVENTS
from fedeffect.data.omop.codings import Codings
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.opening import opened
from fedeffect.data.omop.store import Store
from fedeffect.data.omop.tables import Among
from fedeffect.data.sources.source import Source
from fedeffect.exact import native
from fedeffect.site.access.policy import Resources, open_policy
from fedeffect.site.tasks.workspaces import Abandoned
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from fedeffect.support.checked import Damaged
from tests.data.omop import records as cdm
from tests.data.omop import spoilt, test_accounts
from tests.data.omop.test_against_plain import random_database, random_study
from tests.site.loading import homes

TABLE = EVENTS["measurement"]
ENDS = [-(2**63), 2**63 - 1]


@pytest.fixture(params=["kernels", "numpy"])
def path(request, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(native, "kernels", None)


@pytest.fixture
def small_pages(monkeypatch):
    monkeypatch.setattr(files, "_BATCH_ROWS", 50)
    monkeypatch.setattr(loader, "_ROW_BYTES", 1 << 20)
    monkeypatch.setattr(tables, "PICKED_ROWS", 20)
    monkeypatch.setattr(pages, "MOST_WORDS", 90)
    monkeypatch.setattr(tables, "_MOST_PAGES", 4)
    for name, value in {"RUN_ROWS": 120, "TEXT_ROWS": 5, "FAN_IN": 4, "_SAMPLED": 8}.items():
        monkeypatch.setattr(sorting, name, value)


def measurements(random, rows):
    """Each column is drawn in one of the ways that give it another width, with blanks or none."""

    def drawn(*choices, kind="int64"):
        values = random.choice(np.array(choices[random.integers(len(choices))]), rows)
        return pa.array(values, kind, mask=random.random(rows) < random.choice([0, 0, 0.1, 1]))

    wide = [*ENDS, ENDS[0] + 1, *random.integers(*ENDS, 300)]
    ids = [7], range(255), range(-3, 253), range(10**12, 10**12 + 70_000, 200), wide
    days = [10_000], range(10_000, 10_255), range(9000, 19_000), [-719_162, 0, 2_932_896]
    numbers = [0.0, -0.0], [1.5], [np.inf, 5e-324, -1e308], random.normal(size=400)
    people = random.choice(
        np.array([range(200), wide[:200], [5] * 150 + [*range(50)]][random.integers(3)]), rows
    )
    return pa.table(
        {
            "person": pa.array(people, mask=random.random(rows) < random.choice([0, 0.05])),
            "concept": drawn(*ids).fill_null(0),
            "day": drawn(*days, kind="int32"),
            "value": drawn(*numbers, kind="float64"),
            "unit": drawn(*ids),
            "source": drawn(*ids).fill_null(0),
            "visit": drawn(*ids),
        }
    )


def in_order(rows):
    return sorted(map(repr, rows))


@pytest.mark.parametrize("order", ["person", "day"])
@pytest.mark.parametrize("seed", range(8))
def test_rows_come_back_as_they_were_given(tmp_path, path, small_pages, monkeypatch, order, seed):
    if seed % 2:
        monkeypatch.setattr(tables, "PICKED_ROWS", 500)  # so that unlike pages are read together
    random = np.random.default_rng(seed)
    given = measurements(random, 1500).sort_by(order)
    given = given.append_column("id", pa.array(np.arange(len(given)) + random.choice([1, 2**62])))
    folder = cdm.Database().patient(1).write(tmp_path / "cdm")
    (folder / "measurement.parquet").unlink()
    (folder / "measurement").mkdir()
    saved = given.set_column(2, "day", given["day"].cast(pa.date32()))
    saved = saved.rename_columns([TABLE.fields[name].column for name in given.column_names])
    cuts = [0, *sorted(random.integers(len(saved), size=seed % 3)), len(saved)]
    for at in range(len(cuts) - 1):
        pq.write_table(saved[cuts[at] : cuts[at + 1]], folder / "measurement" / f"{at}.parquet")
    rows = [tuple(row.values()) for row in given.to_pylist()]
    source = Source(path=str(folder), accept=("repeated parts",))
    with opened(source, Allowance(), tmp_path / "spill") as (engine, stored):

        def read(*among):
            copied = stored.read(TABLE, *among, fields=given.column_names)
            return in_order(engine.rows(f"SELECT {', '.join(given.column_names)} FROM {copied}"))

        assert read() == in_order(rows)
        for at, name in enumerate(given.column_names):
            if name not in ("day", "value"):
                ids = {row[at] for row in rows[::97] if row[at] is not None} | {12_345}
                people = {row[0] for row in rows[::5] if row[0] is not None}
                engine.put(f"{name}s", {"id": [*ids]})
                engine.put(f"with_{name}", {"id": [*people]})
                found = [row for row in rows if row[at] in ids]
                assert read(Among(name, f"FROM {name}s")) == in_order(found)
                both = read(Among(name, f"FROM {name}s"), Among("person", f"FROM with_{name}"))
                assert both == in_order(row for row in found if row[0] in people)
        keys = np.concatenate([keys for keys, _ in stored.keys(TABLE)])
        assert (keys[1:] >= keys[:-1]).all()
        assert {*keys[1:][keys[1:] == keys[:-1]].tolist()} <= {5}  # which has most of the rows


def test_a_person_who_is_asked_for_twice_has_the_records_of_each_span(tmp_path, path, small_pages):
    database = cdm.Database()
    for person in range(30):
        database.patient(person, *((cdm.BLEED, day) for day in range(person)))
    people, first = np.array([3, 20, 20, 20, 29, 31]), 10_957 + np.array([0, 0, 5, 19, 40, 0])
    with opened(Source(path=str(database.write(tmp_path / "cdm"))), Allowance(), tmp_path / "spill") as (
        _,
        stored,
    ):
        picked = stored.picks(EVENTS["condition"], people, days=(first, first + 6))
        found = [
            pair for each in picked for pair in zip(each.places[each.owners], each.days - 10_957, strict=True)
        ]
    spans = [range(3), range(7), range(5, 12), [19]]
    assert sorted(found) == [(at, day) for at, days in enumerate(spans) for day in days]


@pytest.mark.parametrize("people", [None, np.array([1])])
def test_a_few_rows_of_a_page_hold_no_room_for_the_rest(tmp_path, people):
    database = cdm.Database().patient(1, (cdm.ULCER, 0), *((cdm.BLEED, day) for day in range(1000)))
    source, table = Source(path=str(database.write(tmp_path / "cdm"))), EVENTS["condition"]
    with opened(source, Allowance(), tmp_path / "spill") as (_, stored):
        [picks] = stored.picks(table, people, stored.meanings(table).concept == cdm.ULCER)
    assert len(picks.days) == 1
    assert all((each if each.base is None else each.base).nbytes < 100 for each in picks[3:])


def test_names_are_found_in_a_vocabulary_of_many_pages(tmp_path, small_pages):
    database = cdm.Database().patient(1)
    ids = random.Random(0).sample(range(100, 10**9), 500)
    database.rows["concept"] += [(each, f"Né {each}" if each % 5 else None, "Drug", "S") for each in ids]
    with opened(Source(path=str(database.write(tmp_path / "cdm"))), Allowance(), tmp_path / "spill") as (
        engine,
        stored,
    ):
        engine.put("asked", {"id": ids[::7]})
        found = engine.rows(
            f"SELECT concept, name FROM {stored.read(CONCEPT, Among('concept', 'FROM asked'))}"
        )
        assert len(stored.pages(CONCEPT)) > 50
    assert dict(found) == {each: f"Né {each}" if each % 5 else None for each in ids[::7]}


def test_codes_keep_their_pairs_as_more_come(path):
    random, codings = np.random.default_rng(0), Codings()
    batches = [
        random.integers(-size, size, (2, size)) << random.integers(40) for size in (1, 5, 900, 20, 9000)
    ]
    codes = np.concatenate([codings.codes(*batch) for batch in batches * 2])
    assert (codings.pairs()[:, codes] == np.concatenate(batches * 2, axis=1)).all()
    assert codes[np.sort(np.unique(codes, return_index=True)[1])].tolist() == [*range(codes.max() + 1)]
    assert len(np.unique(codings.pairs(), axis=1).T) == codes.max() + 1


def test_threads_that_add_and_seek_codes_at_once_agree():
    random, codings = np.random.default_rng(0), Codings()
    batches = [
        random.integers(-at, at, (2, 20_000), np.int32 if at % 2 else np.int64) for at in range(1, 200)
    ]
    with ThreadPoolExecutor(4) as pool:
        codes = np.concatenate([*pool.map(lambda batch: codings.codes(*batch), batches)])
    assert (codings.pairs()[:, codes] == np.concatenate(batches, axis=1)).all()
    assert len({*zip(*codings.pairs().tolist(), strict=True)}) == codes.max() + 1


def compiled_from(store, document, folder):
    folder.mkdir()
    design = design_of(parse_study(document))
    compiler.compile_cohort(Source(), design, Access(), Allowance(), folder, store)
    return cdm.StoredCohort(folder).version


@pytest.mark.parametrize("kind", ["new users", "on treatment", "entry"])
def test_a_cohort_depends_on_no_order_of_rows_nor_size_of_pages(tmp_path, request, monkeypatch, kind):
    draw = random.Random(kind)
    database, document = random_database(draw), random_study(draw, kind)
    expected = cdm.compiled(database, tmp_path, document).version
    request.getfixturevalue("small_pages")
    for rows in database.rows.values():
        draw.shuffle(rows)
    assert cdm.compiled(database, tmp_path, document).version == expected
    for name, value in {"PICKED_ROWS": 300, "_FOCUS_PART": Allowance().memory_mb << 10}.items():
        with monkeypatch.context() as patched:  # pages are read together; few of the exposed are kept
            patched.setattr(tables, name, value)
            assert cdm.compiled(database, tmp_path, document).version == expected
    monkeypatch.setattr(native, "kernels", None)
    assert cdm.compiled(database, tmp_path, document).version == expected


@pytest.mark.parametrize("seed", range(3))
def test_the_kernels_count_spoilt_records_as_numpy_does(tmp_path, monkeypatch, seed):
    counted = []

    def noting(work):
        def noted(*arguments):
            found = [*work(*arguments)]
            counted.append(repr([np.asarray(each).tolist() if work is count else each for each in found]))
            return found

        return noted

    count = outages._count
    monkeypatch.setattr(outages, "_count", noting(count))
    monkeypatch.setattr(census, "_counted", noting(census._counted))
    ways = [(ways[seed % len(ways)], 0.02) for ways in spoilt.DOUBTED.values()]
    ways.append((spoilt.DOUBTED["unmapped periods|unmapped records|outage"][0], 0.3))
    version, by_kernels = test_accounts.compiled(tmp_path, *ways).version, [*counted]
    monkeypatch.setattr(native, "kernels", None)
    assert test_accounts.compiled(tmp_path, *ways).version == version
    assert counted == by_kernels * 2 and len(by_kernels) > 4


def test_no_damaged_byte_reaches_a_cohort(tmp_path):
    draw = random.Random(0)
    source, document = (
        Source(path=str(random_database(draw).write(tmp_path / "cdm"))),
        random_study(draw, "entry"),
    )
    (folder := tmp_path / "store").mkdir()
    store, _ = loader.load(source, folder, Allowance())
    expected, stopped = compiled_from(store, document, tmp_path / "sound"), set()
    for file in (file for file in sorted(folder.iterdir()) if file.stat().st_size):
        content = file.read_bytes()
        at = draw.randrange(len(content))
        file.write_bytes(content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :])
        with pytest.raises(Damaged):
            Store.open(folder).verify()
        try:
            assert compiled_from(Store.open(folder), document, tmp_path / f"of {file.name}") == expected
        except Damaged:
            stopped.add(file.name)
        file.write_bytes(content)
    assert {"index", "ancestry", "person", "drug_exposure", "drug_exposure.meanings"} <= stopped


class Site:
    def __init__(self, folder):
        self.draw = random.Random(0)
        self.folder = folder
        self.source = Source(path=str(random_database(self.draw).write(folder / "cdm")))
        self.node = homes.Site(folder, self.source)

    def compile(self, document):
        return self.node.cohorts.compiled(design_of(parse_study(document)), open_policy()).version

    def alone(self, document):
        return cdm.compiled(self.source, self.folder, document, open_policy().omop_access()).version

    def refresh(self):
        for file in random_database(self.draw).write(self.folder / "new").iterdir():
            file.rename(self.folder / "cdm" / file.name)
        self.node.refresh()

    def stores(self):
        return len([*self.node.home.stores_folder.iterdir()])


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def test_later_studies_count_no_set_again_until_a_refresh(site, monkeypatch):
    counted = []

    def noting(stored, sets, domains, count=census._counted):
        counted.append(len(sets))
        return count(stored, sets, domains)

    monkeypatch.setattr(census, "_counted", noting)
    first, second = cdm.study(), cdm.study(follow_up={"horizon": 100}, concepts={"nail": [cdm.NAIL]})
    versions = [site.compile(first), site.compile(second)]
    assert counted == [5, 1] and versions == [site.alone(first), site.alone(second)]
    site.refresh()
    assert versions[0] != site.compile(first) == site.alone(first)


def test_a_compilation_keeps_its_store_through_a_refresh(site, monkeypatch):
    def refreshing(*arguments, find_patients=compiler.find_patients):
        monkeypatch.setattr(compiler, "find_patients", find_patients)
        site.refresh()
        assert not site.node.loader.prune([]) and site.stores() == 2
        return find_patients(*arguments)

    document = random_study(site.draw, "on treatment")
    before = site.alone(document)
    monkeypatch.setattr(compiler, "find_patients", refreshing)
    assert site.compile(document) == before
    assert site.node.loader.prune([]) and site.stores() == 1
    assert before != site.compile(document) == site.alone(document)


def test_the_records_that_an_earlier_release_copied_are_deleted(site):
    (left := site.node.cohorts.folder / "extracts").mkdir(parents=True)
    (left / "extract_0").touch()
    site.node.cohorts.prune([], Resources())
    assert not left.exists()


def test_a_study_that_is_cancelled_midway_spoils_no_later_one(site, monkeypatch):
    def cancelled(*_):
        raise Abandoned

    document = random_study(site.draw, "on treatment")
    with monkeypatch.context() as patched, pytest.raises(Abandoned):
        patched.setattr(compiler, "read_covariates", cancelled)
        site.compile(document)
    assert site.compile(document) == site.alone(document)


def test_a_long_compilation_holds_up_no_other(site, monkeypatch):
    has_paused, may_go_on = threading.Event(), threading.Event()

    def pausing(*arguments, find_patients=compiler.find_patients):
        if not has_paused.is_set():
            has_paused.set()
            assert may_go_on.wait(60)
        return find_patients(*arguments)

    monkeypatch.setattr(compiler, "find_patients", pausing)
    first, second = (random_study(site.draw, kind) for kind in ("on treatment", "entry"))
    with ThreadPoolExecutor() as pool:
        long = pool.submit(site.compile, first)
        assert has_paused.wait(60)
        assert site.compile(second) == site.alone(second)
        may_go_on.set()
        assert long.result() == site.alone(first)
