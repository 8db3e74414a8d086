"""A shortage of memory is the machine's fault, whatever error follows from it."""

from unittest.mock import patch

import pytest

from fedeffect.combining.bundle import pack_bundle
from fedeffect.coordinator.compute.pool import ProcessPool
from fedeffect.ledger import Unavailable
from fedeffect.support.faults import is_inherent


def pack_without_memory():
    with patch("zlib.compressobj", side_effect=MemoryError):
        pack_bundle(b"{}", b"", {}, study="s", version=1)


def test_an_error_in_cleaning_up_after_a_shortage_is_not_the_inputs():
    try:
        try:
            raise MemoryError
        finally:
            int("")
    except ValueError as error:
        assert not is_inherent(error)


def test_an_error_after_a_file_was_not_found_is_still_the_inputs():
    error = ValueError()
    error.__context__ = FileNotFoundError()
    assert is_inherent(error)


async def test_an_export_that_runs_out_of_memory_may_be_tried_elsewhere():
    pool = ProcessPool(1)
    try:
        with pytest.raises(Unavailable, match="MemoryError"):
            await pool.run(pack_without_memory)
    finally:
        pool.close()
