from fedeffect.coordinator.board import Entry, RoundKey
from fedeffect.coordinator.notebook import FileNotebook
from fedeffect.coordinator.records import Answer
from fedeffect.wire.api import Refusal

ROUND = RoundKey("study", 2, "ab" * 32)
ENTRIES = [
    Entry(ROUND, "hospital_01", Answer("cd" * 32, None, 1200, "pin")),
    Entry(ROUND, "hospital_02", Answer(refusal=Refusal(status="declined", reason="Two\nlines."))),
    Entry(ROUND, "hospital_03", None, 1),
]


def written(folder):
    notebook = FileNotebook(folder)
    for entry in ENTRIES:
        notebook.add(entry)
    return notebook, *folder.iterdir()


def test_entries_come_back_until_their_round_is_dropped(tmp_path):
    notebook, _ = written(tmp_path)
    assert list(FileNotebook(tmp_path).read()) == ENTRIES
    notebook.drop(ROUND)
    assert list(notebook.read()) == []


def test_damage_can_lose_an_entry_but_never_change_one(tmp_path):
    notebook, path = written(tmp_path)
    sound = path.read_bytes()
    for at in range(len(sound)):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 2]) + sound[at + 1 :])
        read = list(notebook.read())
        assert read and all(entry in ENTRIES for entry in read)


def test_an_entry_after_a_torn_line_is_kept(tmp_path):
    notebook, path = written(tmp_path)
    path.write_bytes(path.read_bytes()[:-5])
    notebook.add(ENTRIES[2])
    assert list(notebook.read()) == ENTRIES
