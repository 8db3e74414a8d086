"""A running site follows `site.toml`: the case stale_table_after_new_source."""

import asyncio

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.identity.home import write_toml
from fedeffect.site.home import SiteSettings
from tests.site.harness import Hospital, patients, until
from tests.site.test_node import PROFILE


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        hospital.start()
        yield hospital


@pytest.mark.parametrize(
    "source", [Source(path="second.parquet"), Source(path="table.parquet", scale={"lab": 2.0})]
)
async def test_a_new_study_reads_what_the_settings_name_now_and_an_open_one_keeps_its_table(site, source):
    first = await site.script.ask("open", PROFILE)
    pq.write_table(pa.table(patients(900, seed=1)), site.home.path / "second.parquet")
    write_toml(site.home.settings_file, SiteSettings(source))
    running = await site.script.ask("new", PROFILE)
    assert (running.route, running.body != first.body) == ("summary", True)
    assert (await site.script.ask("open", PROFILE, round=1, pin=first.parts["pin"])).body == first.body
    site.kill()
    site.start()
    assert (await site.script.ask("restarted", PROFILE)).body == running.body


@pytest.mark.parametrize("mistake", ["", "[source]\npath = second", '[source]\npath = "absent.parquet"'])
async def test_settings_with_a_mistake_give_no_answer_from_the_old_table(site, mistake):
    first = await site.script.ask("s", PROFILE)
    site.home.settings_file.write_text(mistake)
    site.script.post("t", PROFILE)
    await until(lambda: any(b'"trouble":"table"' in call.body for call in site.script.sent("poll")))
    answer = asyncio.create_task(site.script.answer("t"))
    assert not (await asyncio.wait([answer], timeout=0.3))[0]
    pq.write_table(pa.table(patients(900, seed=1)), site.home.path / "second.parquet")
    write_toml(site.home.settings_file, SiteSettings(Source(path="second.parquet")))
    assert ((await answer).route, (await answer).body != first.body) == ("summary", True)
