"""A site whose files are damaged, whose disk is full or whose table is away loses time, and nothing else."""

import json
import shutil

import pytest

from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from tests.site.harness import Hospital, patients, question, until

KEEPS_COMMON_FILES = "import fedeffect.cohort.table.cache as cache; cache.LEAST_ROWS = 0"
FULL_WHILE_TOLD = """
import fedeffect.support.checked as checked, fedeffect.site.release.release_log as log
import fedeffect.site.tables.snapshots as snapshots
real = {place}
def write(*arguments):
    if pathlib.Path(sys.argv[1], "full").exists():
        raise OSError(28, "No space left on device")
    return real(*arguments)
{place} = write
"""
HANGS_WHILE_TOLD = """
import time, fedeffect.site.loading.changes as changes
real, changes.HUNG_S = changes.signature, 0.5
def signature(source):
    while pathlib.Path(sys.argv[1], "hung").exists():
        time.sleep(0.05)
    return real(source)
changes.signature = signature
"""


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def cut_short(path):
    path.write_bytes(path.read_bytes()[:-1])


def remove_the_folder(path):
    shutil.rmtree(path.parent.parent.parent, ignore_errors=True)


def last_trouble(site):
    return json.loads(site.script.sent("poll")[-1].body)["trouble"]


@pytest.mark.parametrize(
    ("files", "damage"),
    [
        ("snapshots/*/[!m]*", flip_a_bit),
        ("snapshots/*/keys", cut_short),
        ("snapshots/*/keys", remove_the_folder),
        ("work/*/common/*", flip_a_bit),
        ("work/*/[!c]*/*", flip_a_bit),
        ("work/*/*/*", cut_short),
    ],
)
async def test_damage_under_a_running_site_changes_no_answer(site, files, damage):
    site.start(
        KEEPS_COMMON_FILES + "; import fedeffect.site.release.outbox as o; o.Outbox.answer = lambda *_: None"
    )
    score, sound = (await site.script.run("s", question(cohort="age > 30")))[-1]
    struck = [path for path in site.home.data.glob(files) if path.is_file() and path.stat().st_size]
    assert struck
    for path in struck:
        damage(path)
    assert (await site.script.ask("s", score, round=99, pin=sound.parts["pin"])).body == sound.body


@pytest.mark.parametrize("running", [True, False])
async def test_a_damaged_database_is_set_aside(site, running):
    site.start("import fedeffect.site.database as d; d._ADDED += '; PRAGMA cache_size = 0'")
    first = await site.script.ask("s", first_step(question()))
    if not running:
        site.kill()
    for file in site.home.record_folder.glob("site.sqlite*"):
        if file.suffix != ".sqlite-shm":
            with file.open("r+b") as opened:
                opened.write(b"\xff" * file.stat().st_size)
    if not running:
        site.start()
    assert (await site.script.ask("s", first_step(question()), 1, pin=first.parts["pin"])).body == first.body
    assert list(site.home.record_folder.glob("damaged-*"))


async def test_a_log_that_is_removed_under_the_node_is_begun_again_before_any_answer(site):
    site.start()
    await site.script.ask("s", first_step(question()))
    site.home.log_file.unlink()
    await site.script.ask("t", first_step(question(seed=1)))
    assert [call.route for call in site.script.sent("decisions", "enquire")] == ["decisions", "enquire"] * 2
    assert "t" in {entry.study for entry in operator.release_log(site.home.path)}


@pytest.mark.parametrize(("restarts", "lost"), [(False, []), (True, []), (True, ["data", "record"])])
async def test_a_table_that_is_away_is_reported_and_waited_for(site, restarts, lost):
    site.start()
    await site.script.ask("s", first_step(question()))
    away = (site.home.path / "table.parquet").rename(site.folder / "away")
    if restarts:
        site.kill()
        for folder in lost:
            shutil.rmtree(site.home.path / folder)
        site.start()
    site.script.post("t", first_step(question(seed=1)))
    await until(lambda: b'"stuck"' in site.script.sent("poll")[-1].body and last_trouble(site) == "table")
    away.rename(site.home.path / "table.parquet")
    assert (await site.script.answer("t")).route == "summary"
    await until(lambda: last_trouble(site) is None)


async def test_a_share_that_hangs_is_reported_too(site):
    site.start(HANGS_WHILE_TOLD)
    await site.script.ask("s", first_step(question()))
    (site.home.path / "hung").touch()
    site.script.post("t", first_step(question(seed=1)))
    await until(lambda: last_trouble(site) == "table")
    (site.home.path / "hung").unlink()
    assert (await site.script.answer("t")).route == "summary"


@pytest.mark.parametrize("place", ["checked.write", "snapshots.ingest", "log.ReleaseLog._write"])
async def test_a_full_disk_is_reported_and_waited_for(site, place):
    site.start(KEEPS_COMMON_FILES + FULL_WHILE_TOLD.format(place=place))
    await site.script.ask("s", first_step(question()))
    (site.home.path / "full").touch()
    site.replace_table(patients(700))
    site.script.post("t", first_step(question(seed=1)))
    await until(lambda: last_trouble(site) == "disk_full")
    (site.home.path / "full").unlink()
    assert (await site.script.answer("t")).route == "summary"
    await until(lambda: last_trouble(site) is None)


async def test_a_machine_with_other_keys_and_the_same_table_carries_on(site, tmp_path):
    site.start()
    first = await site.script.ask("s", first_step(question()))
    async with Hospital(tmp_path / "other") as other:
        other.home.secret_file.write_bytes(site.home.pin_secret())
        other.start()
        again = await other.script.ask("s", first_step(question()), 1, pin=first.parts["pin"])
    assert (again.body, again.parts["pin"]) == (first.body, first.parts["pin"])
