"""What only the machine's own protections keep from its other users."""

import asyncio
import platform

import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request

from fedeffect.client.console.guard import refusal
from fedeffect.planning.planner import first_step
from tests.site.harness import Hospital, patients, question
from tests.worlds.wards import known


@known("K26: a site keeps its copy of the table unencrypted")
async def test_no_patients_value_can_be_read_from_the_data_folder(tmp_path):
    columns = patients()
    columns["lab"][0] = value = np.float32(123.456)
    async with Hospital(tmp_path) as site:
        site.replace_table(columns)
        site.start()
        await site.script.ask("s", first_step(question()))
        files = [file for file in (site.home.data / "snapshots").rglob("*") if file.is_file()]
        assert not any(value.tobytes() in file.read_bytes() for file in files)


@pytest.mark.parametrize(
    "system", ["Linux", pytest.param("Darwin", marks=known("K14: only Linux is asked who owns a connection"))]
)
def test_a_console_refuses_a_connection_that_is_not_known_to_be_its_users(monkeypatch, system):
    monkeypatch.setattr(platform, "system", lambda: system)
    monkeypatch.setattr(platform, "release", lambda: "1.0")
    transport = asyncio.Transport({"peername": ("127.0.0.1", 1), "sockname": ("127.0.0.1", 2)})
    request = make_mocked_request("GET", "/word/", match_info={"secret": "word"}, transport=transport)
    assert refusal(request, "word") == "Only the user who started this console may use it."
