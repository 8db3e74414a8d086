"""A secret that anyone could guess is never used."""

import pytest

from fedeffect.identity.addresses import HomeError
from fedeffect.site import operator
from tests.site.harness import Hospital


@pytest.mark.parametrize("content", [b"", b"\x9c\x07", bytes(32)], ids=["empty", "cut", "zeros"])
async def test_a_secret_that_a_failed_copy_left_is_named(tmp_path, content):
    async with Hospital(tmp_path) as site:
        (site.home.keys / "pin-secret").write_bytes(content)
        assert any("pin-secret is damaged" in each.message for each in operator.check_table(site.home.path))
        with pytest.raises(HomeError, match="pin-secret is damaged"):
            site.home.pin_secret()
