"""Any run of a table's rows is a random sample of it, whether or not it has an identifier."""

import datetime
from types import SimpleNamespace

import numpy as np
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.site.tasks.pins import token
from fedeffect.study.memory import MemoryTable
from tests.site.tables.test_layouts import STORED, assert_same_rows, stored_snapshot, upgraded_site
from tests.site.tables.test_snapshots import snapshot_of, write_parquet

PAIRS = 500


def coins(seed):
    """Columns that are independent of each other, of the kinds that a snapshot stores in different ways."""
    random = np.random.default_rng(seed)
    columns = {f"flag {at}": random.random(PAIRS) < 0.3 for at in range(random.integers(12, 30))}
    columns["age"] = random.integers(40, 40 + random.choice([2, 50, 400]), PAIRS)
    columns["ward"] = random.choice(["a", "b", "c"], PAIRS)
    return columns


@pytest.mark.parametrize("seed", range(4))
def test_a_rows_key_is_no_sum_of_terms_for_its_columns(tmp_path, seed):
    """If it were, rows that differ only in treatment would all be one distance apart, and a page, which is a
    range of keys, would hold the treated of some kinds and the controls of others."""
    columns = coins(seed)
    others = {name: np.tile(values, 2) for name, values in columns.items()}
    pairs = others | {"treated": np.arange(2 * PAIRS) >= PAIRS, "pair": np.tile(np.arange(PAIRS), 2)}
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", pairs))
    assert_same_rows(table, MemoryTable.of(pairs))
    order = np.lexsort([table.read(name, 0, table.rows) for name in ("pair", "treated")])
    controls, treated = table.keys(0, table.rows)[order].reshape(2, PAIRS) / 2.0**64
    for speed in range(1, 9):
        assert abs(np.exp(2j * np.pi * speed * (treated - controls)).mean()) < 3.5 / np.sqrt(PAIRS)


def test_a_begun_study_keeps_the_order_of_release_0_7_and_a_new_one_keeps_only_its_stated_date(tmp_path):
    version, stated = stored_snapshot(tmp_path, 6).name, datetime.date(2020, 1, 1)
    source = Source(path=str(STORED / "flags.csv"), extract_date=stated)
    _, pins = upgraded_site(tmp_path, version, source)
    begun, new = (
        pins.snapshot(SimpleNamespace(study="s", pin=pin, submitted=0)) for pin in (token("s", version), None)
    )
    assert (begun.version, begun.rows, new.rows, new.extract_date) == (version, 40, 40, stated)
    assert not {*begun.keys(0, 40)} & {*new.keys(0, 40)}
