import json
from contextlib import closing

import pytest

from fedeffect.coordinator.state.answer_log import FileAnswerLog
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.records import Answer
from fedeffect.exact.message import sha256
from fedeffect.wire.site_api import Refusal

ROUND = RoundKey("study", 2, "ab" * 32)
ENTRIES = [
    AnswerEntry(ROUND, "hospital_01", Answer("cd" * 32, None, 1200, "pin")),
    AnswerEntry(ROUND, "hospital_02", Answer(refusal=Refusal(status="declined", reason="Two\nlines."))),
    AnswerEntry(ROUND, "hospital_03", None, 1),
]


@pytest.fixture
def answer_log(tmp_path):
    with closing(FileAnswerLog(tmp_path / "answers")) as opened:
        yield opened


@pytest.fixture
async def path(answer_log, tmp_path):
    await answer_log.secure(ENTRIES)
    (written,) = (tmp_path / "answers").iterdir()
    return written


async def test_entries_come_back_until_their_round_is_dropped(answer_log, path):
    with closing(FileAnswerLog(path.parent)) as again:
        assert list(again.read()) == ENTRIES
    answer_log.drop(ROUND)
    assert await answer_log.shelved(ROUND) == list(answer_log.read()) == []


def test_damage_can_lose_an_entry_but_never_change_one(answer_log, path):
    sound = path.read_bytes()
    for at in range(len(sound)):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 2]) + sound[at + 1 :])
        read = list(answer_log.read())
        assert read and all(entry in ENTRIES for entry in read)


async def test_an_entry_after_a_torn_line_is_kept(answer_log, path):
    path.write_bytes(path.read_bytes()[:-5])
    await answer_log.secure(ENTRIES[2:])
    assert list(answer_log.read()) == ENTRIES


def test_the_last_releases_entries_go_with_their_envelopes(answer_log, path):
    entry = json.dumps([ROUND, "hospital_01", {"summary": "cd" * 32}, 0, 0.0, True, None, True, []]).encode()
    path.write_bytes(sha256(entry).encode() + b" " + entry)
    assert list(answer_log.read()) == [] and not path.exists()


async def test_an_entry_is_synced_even_if_its_folder_was_deleted(answer_log, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr("fedeffect.coordinator.state.answer_log.sync_path", synced.append)
    (folder := tmp_path / "answers").rmdir()
    await answer_log.secure(ENTRIES[:1])
    assert synced == [tmp_path, *folder.iterdir(), folder]
    assert list(answer_log.read()) == ENTRIES[:1]


async def test_shelved_entries_are_read_only_on_request_and_go_with_their_study(answer_log):
    for entry in ENTRIES:
        answer_log.shelve(ROUND)
        await answer_log.secure([entry])
    assert list(answer_log.read()) == ENTRIES[-1:]
    assert await answer_log.shelved(ROUND) == ENTRIES
    assert await answer_log.shelved_studies() == [ROUND.study]
    answer_log.clear_shelf(ROUND.study)
    assert await answer_log.shelved(ROUND) == ENTRIES[-1:]
