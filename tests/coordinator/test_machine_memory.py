from pathlib import Path

import pytest

from fedeffect.coordinator.cluster import machine_memory
from fedeffect.coordinator.cluster.machine_memory import MachineMemory

SEEN = frozenset({"a1", "b2"})


@pytest.fixture
def memory(tmp_path, monkeypatch):
    monkeypatch.setattr(machine_memory, "SHARED_MEMORY", tmp_path)
    (first := of()).write(SEEN)
    return first


def of(network="net", name="c/1", revision=3, home="c1"):
    return MachineMemory(network, name, Path(home), lambda: revision)


def test_the_next_run_of_that_coordinator_alone_finds_it(memory):
    assert of().read() == of(revision=4).read() == SEEN
    assert of(network="drill").read() is of(name="c2").read() is None


def test_a_rehearsal_on_a_copy_of_the_home_adds_nothing_and_leaves_nothing_that_vouches(memory):
    of(home="drill").write(SEEN | {"c3"})
    assert of().read() is None


def test_one_that_release_070_wrote_is_found(memory):
    memory.path.write_bytes(b'[3,["a1","b2"]]')
    assert of().read() == SEEN


def test_it_is_dropped_for_a_home_from_before_a_change_of_coordinators(memory):
    assert of(revision=2).read() is of().read() is None


def test_one_that_cannot_be_brought_up_to_date_vouches_for_nothing(memory, monkeypatch):
    def full(*_):
        raise OSError("No space left on device")

    with monkeypatch.context() as meanwhile:
        meanwhile.setattr(machine_memory, "write_file", full)
        memory.write(later := SEEN | {"c3"})
    assert of().read() is None
    memory.write(later)
    assert of().read() == later


@pytest.mark.parametrize(
    "spoil", [lambda path: path.write_bytes(b"[3,"), lambda path: path.parent.chmod(0o777)]
)
def test_nor_does_one_that_is_damaged_or_that_others_could_write(memory, spoil):
    spoil(memory.path)
    assert of().read() is None


def test_a_kill_while_it_is_rewritten_leaves_the_last_one(memory, monkeypatch):
    def killed(*_):
        raise SystemExit

    monkeypatch.setattr(machine_memory, "write_file", killed)
    with pytest.raises(SystemExit):
        memory.write(SEEN | {"c3"})
    assert of().read() == SEEN
