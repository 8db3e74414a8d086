"""The patient sets agree with plain arrays, and spare a check from reading earlier studies again."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.site.access.budget import Budget
from fedeffect.site.access.patient_sets import PatientSets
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
