"""The store of a site's reusable work, and the threads that do it."""

import pickle
import threading

import numpy as np
import pytest

from fedeffect.cohort import blocks
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.site.tasks.workspaces import for_size
from fedeffect.support import checked


def test_a_result_is_made_once_until_the_store_forgets():
    store = WorkStore()
    assert [store.recall(key, lambda made=made: made) for made, key in enumerate("aba")] == [0, 1, 0]
    store.forget()
    assert store.recall("a", lambda: 3) == 3


@pytest.mark.parametrize("megabytes", [30, 200])
def test_arrays_count_by_their_size(megabytes):
    store = WorkStore()
    for key in range(3):
        assert store.recall(key, lambda: np.empty(megabytes << 20, np.uint8)).nbytes == megabytes << 20
    assert store.recall(0, lambda: None) is None


def test_a_file_is_written_once_and_only_whole(tmp_path):
    def failing():
        yield b"half"
        raise OSError

    workspace = Workspace(tmp_path / "study", store=WorkStore(tmp_path / "common"))
    with pytest.raises(OSError):
        workspace.file("kind", b"key", failing)
    own = workspace.file("kind", b"key", lambda: [b"of the study"])
    common = workspace.store.file("kind", b"key", lambda: [b"of the table"])
    assert workspace.file("kind", b"key", failing) == own
    assert pickle.loads(pickle.dumps(workspace.store)).file("kind", b"key", failing) == common
    assert [checked.read(each).tobytes() for each in (own, common)] == [b"of the study", b"of the table"]
    assert [*own.parent.iterdir()] == [own]


def test_work_that_a_thread_has_been_given_stays_on_it(tmp_path):
    workspace = Workspace(tmp_path, threads=3)

    def outer(_):
        return threading.get_ident(), set(blocks.each(lambda _: threading.get_ident(), range(5), workspace))

    for own, inner in blocks.each(outer, range(4), workspace):
        assert inner == {own} != {threading.get_ident()}
    (own, inner), *_ = blocks.each(outer, range(1), workspace)
    assert own == threading.get_ident() and own not in inner


@pytest.mark.parametrize(
    ("rows", "covariates", "threads"), [(60_000, 50, 1), (60_000, 900, 4), (500_000, 3, 4)]
)
def test_only_a_large_table_gets_threads(tmp_path, rows, covariates, threads):
    assert for_size(Workspace(tmp_path, threads=4), rows, covariates).threads == threads


def test_tables_share_one_allowance_of_memory_but_no_result(tmp_path):
    site = WorkStore()
    first, second = site.in_folder(tmp_path / "first"), site.in_folder(tmp_path / "second")
    assert (first.recall("key", lambda: 1), second.recall("key", lambda: 2)) == (1, 2)
    site.forget(but_for=[second.folder])
    assert (first.recall("key", lambda: 3), second.recall("key", lambda: 4)) == (3, 2)
    first.recall("large", lambda: np.zeros(64 << 20, np.uint8))
    assert second.recall("key", lambda: 5) == 5
