import sqlite3
from functools import partial

import pytest

from fedeffect.ledger import DiskFull, LedgerError, Unavailable
from fedeffect.ledger.folder import inspected_store, open_store
from fedeffect.ledger.record import Record
from tests.site.test_database import without_shared_memory


@pytest.mark.parametrize(
    ("fault", "kind"), [("max_page_count = 1", DiskFull), ("query_only = 1", Unavailable)]
)
def test_only_a_lack_of_room_is_a_full_disk(tmp_path, fault, kind):
    with inspected_store(tmp_path) as store:
        store._db.execute(f"pragma {fault}")
        with pytest.raises(Unavailable) as raised:
            store.stage([Record("key", bytes(100_000))])
    assert raised.type is kind


def test_a_disk_that_cannot_keep_the_log_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite3, "connect", partial(without_shared_memory, sqlite3.connect))
    with pytest.raises(LedgerError, match="use a local disk"), open_store(tmp_path, replicated=True):
        pass
