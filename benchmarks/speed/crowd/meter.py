"""What each machine has used, and what the coordinators have sent and kept."""

import sqlite3
import time
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import numpy as np
import psutil

from fedeffect.coordinator.cluster.home_record import ledger_folder
from fedeffect.coordinator.state.records import SITES, STAGES, TIDIED, decode_stage
from fedeffect.identity.home import Home
from fedeffect.ledger.files import path_of
from fedeffect.ledger.folder import FILES, RECORDS
from fedeffect.ledger.rows import Queries

EVERY_S = 2.0
KEPT_EVERY_S = 30.0
LOOKS = 10  # at memory, in a report

Amounts = dict[str, float]


class Reading(msgspec.Struct):
    time: float
    totals: dict[str, Amounts]
    """Since the process began, by unit."""
    memory_mib: int
    kept: Amounts = {}
    workers_mib: int = 0
    descriptors: int = 0


def keep(path: Path, read: Callable[[], Reading], *, again: bool = False) -> NoReturn:
    with path.open("ab" if again else "wb", buffering=0) as file:
        while True:
            time.sleep(EVERY_S)
            file.write(msgspec.json.encode(read()) + b"\n")


def _used_s(process: psutil.Process) -> float:
    return round(sum(process.cpu_times()[:2]), 2)


def _tcp_events() -> Amounts:
    """Of the whole machine."""
    names, counts = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    found = dict(zip(names, counts, strict=True))
    return {"accepted": int(found["PassiveOpens"]), "segments resent": int(found["RetransSegs"])}


def of_players(pids: Mapping[str, int]) -> Reading:
    players = list(map(psutil.Process, pids.values()))
    used = list(map(_used_s, players))
    totals = {"core-seconds": {"in all": sum(used), "in the busiest process": max(used)}}
    totals["TCP events"] = _tcp_events()
    return Reading(time.time(), totals, sum(each.memory_info().rss for each in players) >> 20)


class CoordinatorMeter:
    def __init__(self, home: Home, pid: int) -> None:
        self._home, self._node = home, psutil.Process(pid)
        self._counted_at = time.time()

    def read(self) -> Reading:
        if self._node.status() == psutil.STATUS_ZOMBIE:
            raise SystemExit("The coordinator has ended.")
        totals = {"core-seconds": self._core_seconds(), "MB": self._megabytes(), "TCP events": _tcp_events()}
        reading = Reading(time.time(), totals, self._node.memory_info().rss >> 20)
        with suppress(psutil.NoSuchProcess):
            reading.workers_mib = sum(each.memory_info().rss for each in self._node.children()) >> 20
        reading.descriptors = self._node.num_fds()
        if reading.time > self._counted_at + KEPT_EVERY_S:
            reading.kept = kept(self._home)
            self._counted_at = reading.time
        return reading

    def _core_seconds(self) -> Amounts:
        node = self._node
        loop = next(thread for thread in node.threads() if thread.id == node.pid)
        used = Counter({"event loop": loop.user_time + loop.system_time})
        used["threads"] = _used_s(node) - used["event loop"]
        used["workers"] = sum(node.cpu_times()[2:4])  # those that have ended
        for child in node.children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                used["workers"] += _used_s(child)
        return dict(used)

    def _megabytes(self) -> Amounts:
        """An event loop reads and writes little but sockets."""
        pid = self._node.pid
        counts = dict(
            line.split(": ") for line in Path(f"/proc/{pid}/task/{pid}/io").read_text().splitlines()
        )
        return {
            "received": int(counts["rchar"]) / 1e6,
            "sent": int(counts["wchar"]) / 1e6,
            "to disk": self._node.io_counters().write_bytes / 1e6,
        }


def kept(home: Home) -> Amounts:
    """What a coordinator holds for good, for each published study that it has tidied."""
    folder = ledger_folder(home)
    with closing(sqlite3.connect(f"file:{folder / RECORDS}?mode=ro", uri=True)) as database:
        records = Queries(database).records(f"from record where key not like '{SITES}%'")
    stages = (record for record in records if record.key.startswith(STAGES))
    keys = {record.key for record in records}
    studies = (record.key.split("/")[1] for record in stages if decode_stage(record.value).version)
    versions = [study for study in studies if TIDIED + study in keys]
    published = set(versions)
    own = [record for record in records if not published.isdisjoint(record.key.split("/"))]
    paths = {path_of(folder / FILES, digest) for record in own for digest in record.files}
    totals = {
        "versions": len(versions),
        "files": len(paths),
        "MB in files": sum(path.stat().st_size for path in paths if path.exists()) / 1e6,
        "MB in records": sum(record.size() for record in own) / 1e6,
    }
    return {name: total / len(published) for name, total in totals.items() if published}


def _listed(amounts: Amounts) -> str:
    return ", ".join(f"{amount:.1f} {part}" for part, amount in amounts.items())


def report(path: Path, began: float, ended: float, studies: int) -> None:
    """What one machine spent on each of the studies that published between two Unix times."""
    readings = msgspec.json.Decoder(Reading).decode_lines(path.read_bytes())
    times = [reading.time for reading in readings]
    print(f"  {path.stem}")
    for unit, parts in readings[-1].totals.items():
        each = {}
        for part in parts:
            totals = [reading.totals[unit].get(part, 0.0) for reading in readings]
            totals = np.diff(totals, prepend=0.0).clip(0.0).cumsum()  # a restart begins them afresh
            before, after = np.interp([began, ended], times, totals)
            each[part] = (after - before) / max(studies, 1)
        print(f"    a study's {unit}:", _listed(each))
    levels = {"MiB": "memory_mib", "its workers' MiB": "workers_mib", "open files and sockets": "descriptors"}
    for name, field in levels.items():
        if any(values := [getattr(each, field) for each in readings]):
            print(
                f"    {name} over time:",
                *np.interp(np.linspace(began, ended, LOOKS), times, values).astype(int),
            )
    if counts := [
        reading.kept for reading in readings if reading.kept and reading.time < ended + KEPT_EVERY_S
    ]:
        print("    kept for a study:", _listed(counts[-1]))
