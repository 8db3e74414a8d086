"""A node's process, and the machine that it runs on."""

import asyncio
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import psutil
import pyarrow.parquet as pq

SUBNET = "10.213.0"
CLIENTS = f"{SUBNET}.254"
PRIVATE = ("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc")
"""Whatever runs under this leaves no link, mount or process behind, however it ends."""

_EXT4_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2
_SKEW = "/run/netns/skew.so"
_MOUNT = ("mount", "-o", "loop,discard,noinit_itable")


class Node:
    """A process on loopback, with a plain folder for its home."""

    def __init__(self, role: str, home: Path) -> None:
        self.role, self.home, self.name = role, home, home.name
        # Sites would not share a coordinator's cores, so they give way to it.
        self._launcher = ["nice", "-n", "5"] if role == "site" else []
        self.crashes = 0
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int:
        assert self._process is not None
        return self._process.pid

    def start(self) -> None:
        command = [*self._launcher, sys.executable, "-m", "fedeffect", self.role, "--home", str(self.home)]
        with self.home.with_suffix(".log").open("ab") as log:
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )

    def signal(self, number: signal.Signals, *, helpers: bool = False) -> None:
        """A node found to have ended by itself is counted, and started again so that the run goes on."""
        assert self._process is not None
        if self._process.poll() is not None:
            self.crashes += 1
            self.start()
        (os.killpg if helpers else os.kill)(self._process.pid, number)

    def signal_children(self, number: int) -> None:
        assert self._process is not None
        with suppress(psutil.NoSuchProcess):
            for child in psutil.Process(self._process.pid).children():
                child.send_signal(number)

    def refresh_table(self) -> None:
        """A new extract of a site's table, with the same rows in the opposite order."""
        path, fresh = self.home / "table" / f"{self.name}.parquet", self.home / "table" / "fresh"
        pq.write_table(pq.read_table(path)[::-1], fresh)
        _run("sync", fresh)
        fresh.replace(path)
        _run("sync", path.parent)

    def zero_blocks(self, draw: random.Random) -> None:
        """One block in each of three files of the data folder."""
        files = [Path(folder, name) for folder, _, names in os.walk(self.home / "data") for name in names]
        for path in draw.sample(sorted(files), min(len(files), 3)):
            with suppress(FileNotFoundError), path.open("r+b") as file:
                size = file.seek(0, os.SEEK_END)
                at = file.seek(draw.randint(0, size // 4096) * 4096)
                file.write(bytes(min(4096, size - at)))

    def swap_record(self) -> None:
        record, older, newer = (self.home / f"record{suffix}" for suffix in ("", ".older", ".newer"))
        with suppress(FileNotFoundError):
            record.rename(newer)
            if older.exists():
                older.rename(record)
            newer.rename(older)
        self.sync()

    def kill(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    @property
    def old_disk(self) -> Path:
        return self.home.with_suffix(".old")

    def keep_disk(self) -> None:
        shutil.rmtree(self.old_disk, ignore_errors=True)
        shutil.copytree(self.home / "data", self.old_disk)

    def swap_disk(self, other: Path | None) -> None:
        """Renaming, since a dead node's helpers may take a moment to stop writing."""
        discarded = self.home / f"discarded-{time.monotonic_ns()}"
        with suppress(FileNotFoundError):
            (self.home / "data").rename(discarded)
        if other:
            shutil.copytree(other, self.home / "data")
        shutil.rmtree(discarded, ignore_errors=True)
        self.sync()

    def back_up(self) -> None:
        shutil.rmtree(self.home.with_suffix(".backup"), ignore_errors=True)
        _fedeffect("coordinator", "backup", "--home", self.home, "--out", self.home.with_suffix(".backup"))

    def restore(self) -> None:
        self.swap_disk(None)
        _fedeffect("coordinator", "restore", self.home.with_suffix(".backup"), "--home", self.home)
        self.sync()

    def release_log(self) -> bytes:
        return _fedeffect("site", "log", "--json", "--home", self.home)

    def sync(self) -> None:
        _run("sync", "--file-system", self.home)


class Host(Node):
    """A node with its own network namespace, ext4 disk and wall clock. It needs root, under `PRIVATE`."""

    def __init__(self, role: str, home: Path, number: int) -> None:
        super().__init__(role, home)
        self.address = address(number)
        self._image, self._clock = home.with_suffix(".img"), home.with_suffix(".clock")
        self._enter = ["nsenter", f"--net=/run/netns/{self.name}"]
        self._launcher += [*self._enter, "env", f"LD_PRELOAD={_SKEW}", f"SKEW_FILE={self._clock}"]
        home.mkdir(parents=True)
        self._clock.write_bytes(bytes(8))
        _run("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init", self._image, "8G")
        _run(*_MOUNT, self._image, home)
        _run("ip", "netns", "add", self.name)
        _ip(f"link add v{number} master hub up type veth peer name eth0 netns {self.name}")
        _ip("link set lo up", "link set eth0 up", f"addr add {self.address}/24 dev eth0", via=self._enter)

    def set_clock(self, offset_s: int) -> None:
        with self._clock.open("r+b") as file:
            file.write(struct.pack("q", offset_s))

    @asynccontextmanager
    async def dropping(self, *matches: str) -> AsyncIterator[None]:
        """Drop the arriving packets that match any nftables expression. Their sender is not told."""
        rules = "".join(f"iifname eth0 {match} drop;" for match in matches)
        async with self._table("input", rules):
            yield

    @asynccontextmanager
    async def unplugged(self) -> AsyncIterator[None]:
        async with self._table("input", "iifname eth0 drop;"), self._table("output", "oifname eth0 drop;"):
            yield

    @asynccontextmanager
    async def _table(self, hook: str, rules: str) -> AsyncIterator[None]:
        table = f"table ip t{time.monotonic_ns()}"
        chain = f"chain faults {{ type filter hook {hook} priority 0; {rules} }}"
        await asyncio.to_thread(_run, *self._enter, "nft", f"{table} {{ {chain}; }}")
        try:
            yield
        finally:
            await asyncio.to_thread(_run, *self._enter, "nft", f"delete {table}")

    async def cut_power(self) -> None:
        """End every process at once, and forget all that was not synced."""
        self.signal(signal.SIGSTOP, helpers=True)
        await asyncio.to_thread(self._forget_unsynced)

    def _own_disk(self) -> Path:
        """With no image mounted there, a fault would strike the disk of the whole machine."""
        if not self.home.is_mount():
            raise RuntimeError(f"{self.home} is not a disk of its own")
        return self.home

    def _forget_unsynced(self) -> None:
        folder = os.open(self._own_disk(), os.O_RDONLY)
        fcntl.ioctl(folder, _EXT4_SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
        os.close(folder)
        self.signal(signal.SIGKILL, helpers=True)
        self.kill()
        while subprocess.run(["umount", self.home], capture_output=True).returncode:
            time.sleep(0.1)
        _run(*_MOUNT, self._image, self.home)

    async def stall_disk(self, seconds: float) -> None:
        stall = f'fsfreeze -f "$0" && sleep {seconds}; fsfreeze -u "$0"'
        await asyncio.to_thread(_run, "sh", "-c", stall, self._own_disk())

    async def fill_disk(self, seconds: float) -> None:
        filler = self._own_disk() / "filler"
        await asyncio.to_thread(_run, "sh", "-c", '! fallocate -l 9G "$0" 2>/dev/null', filler)
        await asyncio.sleep(seconds)
        await asyncio.to_thread(filler.unlink)


def address(number: int) -> str:
    return f"{SUBNET}.{number + 1}"


def make_hub() -> None:
    """The bridge between hosts, in the private namespace, where the clients are too."""
    Path("/run/netns").mkdir(exist_ok=True)
    _run("mount", "-t", "tmpfs", "netns", "/run/netns")
    _run("cc", "-shared", "-fPIC", "-O2", "-o", _SKEW, Path(__file__).with_name("skew.c"))
    _ip("link set lo up", "link add hub up type bridge", f"addr add {CLIENTS}/24 dev hub")


def _ip(*commands: str, via: Iterable[str] = ()) -> None:
    subprocess.run([*via, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _fedeffect(*arguments: str | Path) -> bytes:
    return subprocess.check_output([sys.executable, "-m", "fedeffect", *arguments])


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
