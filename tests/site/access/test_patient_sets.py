"""The patient sets agree with plain arrays, and spare a check from reading earlier studies again."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.site.access import patient_sets
from fedeffect.site.access.budget import Budget
from fedeffect.site.access.exposure import Regression
from fedeffect.site.access.patient_sets import Movers, PatientSets
from fedeffect.site.database import Database
from tests.site.access.replay import put
from tests.site.access.test_budget import hospital
from tests.site.harness import question


def test_overlaps_and_cells_are_those_of_plain_arrays():
    random, sets = np.random.default_rng(0), PatientSets()
    keys = np.unique(random.integers(2**63, size=300, dtype=np.uint64))
    members = random.random((20, len(keys))) < np.linspace(0, 0.9, 20)[:, None]
    assert [sets.add(sets.numbers(keys[each])) for each in (*members, members[7])] == [*range(20), 7]
    assert np.array_equal(sets.cells.overlaps, 1 * members @ members.T)
    every = np.arange(len(sets.cells.sizes))
    assert np.array_equal(sets.cells.overlaps_within(every, np.arange(20)), sets.cells.overlaps)


def test_sets_that_have_left_memory_are_the_same_before_and_after_a_restart(tmp_path, monkeypatch):
    for name, value in {"_HELD_BYTES": 300, "_PIECE_BYTES": 64, "_SLICE_ENTRIES": 2000}.items():
        monkeypatch.setattr(patient_sets, name, value)
    random, held, filed = np.random.default_rng(0), PatientSets(), PatientSets(tmp_path / "sets")
    groups = [np.flatnonzero(random.random(200 + 9 * at) < random.random()) for at in range(60)]
    for at, group in enumerate([*groups, groups[3], groups[50]]):
        earlier, plain = filed.cells, held.cells
        assert filed.add(group) == held.add(group)
        for one, other in (earlier, plain), (filed.spanning(filed.cells), held.spanning(held.cells)):
            every, some = np.arange(len(one.sizes)), np.arange(len(one.overlaps))[::7]
            assert np.array_equal(one.overlaps, other.overlaps)
            assert np.array_equal(one.overlaps_within(every, np.arange(len(one.overlaps))), one.overlaps)
            assert sorted(one.in_any(every[::3], some)) == sorted(other.in_any(every[::3], some))
            assert one.leverages == pytest.approx(other.leverages, abs=1e-4)
        if at % 5 == 0:
            filed.note_work(1e9)
            filed = PatientSets(filed.file)
    assert filed.cells.bits.shape[1] == 1 and [*tmp_path.iterdir()] == [filed.file]


def test_a_checks_memory_does_not_grow_with_the_sets_of_earlier_studies(tmp_path, monkeypatch):
    """Nearly every patient has a cell of her own, as at a large site after a week."""
    for name in "_HELD_BYTES", "_PIECE_BYTES":  # in scale with this table
        monkeypatch.setattr(patient_sets, name, 1 << 16)
    random, sets, regressions, peaks = np.random.default_rng(0), PatientSets(tmp_path / "sets"), [], []
    tracemalloc.start()
    for count in 40, 120:
        for at in range(count):
            place = ((sets.add(np.flatnonzero(random.random(100_000) < 0.5)), 1.0),)
            if at % 8 == 0:  # a check keeps one for each column
                regressions.append(Regression(sets, {Movers(place, place): (1.0, 1.0)}, (), 0.08))
                regressions[-1].largest(1)
        peaks.append(tracemalloc.get_traced_memory()[1])
    tracemalloc.stop()
    assert peaks[1] < 1.2 * peaks[0]


@pytest.mark.parametrize("seed", range(4))
def test_leverages_rule_out_most_patients_and_none_whom_a_regression_exposes(seed):
    random, sets, costs = np.random.default_rng(seed), PatientSets(), {}
    traits = random.random((16, 60_000)) < 0.5
    groups = [*traits, *(traits[0] & each for each in traits[1:]), traits[0] & ~traits[1]]
    for at, odd in enumerate((1, 1, 2, 5, 12, 40, 200)):  # these differ from a trait by so many patients
        groups.append(traits[at] ^ np.isin(np.arange(60_000), random.choice(60_000, odd)))
    for at, group in enumerate(groups):
        place = ((sets.add(np.flatnonzero(group)), 1.0),)
        costs[Movers(place, place)] = tuple(random.uniform(0, 20, 2))
        if at % 7 == seed:
            sets.spanning(sets.cells)
    pruned, whole = (Regression(sets, costs, (), slight) for slight in (0.08, 0.0))
    assert len(pruned.above(0, 1)) < len(whole.above(0, 1)) / 50
    for share in 0, 0.3, 1:
        assert pruned.above(0.08, share) == pytest.approx(whole.above(0.08, share), rel=1e-3)
        assert pruned.largest(share) == pytest.approx(whole.largest(share), rel=1e-3)
    members = 1.0 * np.unpackbits(sets.cells.bits, axis=1, count=len(groups))
    plain = np.sum(members @ np.linalg.pinv(sets.cells.overlaps, 1e-12) * members, axis=1)
    assert sets.cells.leverages == pytest.approx(plain, abs=1e-3)


@pytest.mark.parametrize("share", [0, 0.1, 1])
@pytest.mark.parametrize("is_sure", [True, False])
def test_a_regression_gives_what_one_without_each_patient_in_turn_does(share, is_sure):
    random, sets = np.random.default_rng(0), PatientSets()
    members = np.r_[np.ones((1, 30), bool), random.random((11, 30)) < 0.8]
    places = [((sets.add(np.flatnonzero(each)), 1.0),) for each in members]
    most = [0 if at % 3 == 0 and not is_sure else at for at in range(12)]
    costs = random.uniform(1, 5, (12, 2)) * [[at < 9, at > 5] for at in range(12)]
    sums = {Movers(places[at], places[most[at]]): tuple(costs[at]) for at in range(12)}
    scale, plain = np.sqrt(costs @ [1, share])[:, None], []
    for patient in range(30):
        others = np.delete(scale * members, patient, axis=1)
        moves = scale * np.c_[members[:, patient], members[most, patient]]
        plain.append(np.diag(moves.T @ np.linalg.solve(0.16 * others @ others.T + np.eye(12), moves)).max())
    found = np.repeat(Regression(sets, sums, ()).above(0, share), sets.cells.sizes.astype(int))
    assert sorted(found) == pytest.approx(sorted(plain), rel=1e-4)


class Watched:
    """A table with a version, which notes the columns that are read."""

    version = "one"

    def __init__(self):
        self._table, self.columns = hospital(), set()

    def read(self, column, start, stop):
        self.columns.add(column)
        return self._table.read(column, start, stop)

    def flag(self, column, start, stop):
        return None

    def __getattr__(self, name):
        return getattr(self._table, name)


@pytest.mark.parametrize("fate", ["kept", "lost", "damaged"])
def test_after_a_restart_earlier_studies_are_read_again_only_if_their_sets_are_gone(
    tmp_path, fate, monkeypatch
):
    monkeypatch.setattr("fedeffect.site.access.patient_sets._WORK_PER_SAVE", 0)
    database, table = Database(":memory:"), Watched()
    ledger = Budget(database, tmp_path)
    for seed in range(40):
        asked = replace(question(), seed=seed, cohort="n <> 17" if seed % 2 else None)
        if put(ledger, str(seed), "ann", asked, table).action != "answer":
            break
    (file,) = tmp_path.iterdir()
    if fate == "lost":
        file.unlink()
    if fate == "damaged":
        file.write_bytes(file.read_bytes()[::-1])
    table.columns.clear()
    assert put(Budget(database, tmp_path), "last", "ann", asked, table).action == "sit out"
    assert bool(table.columns) == (fate != "kept")
