# Runs at commit a52c61a.
"""The launcher that lost: each node started from its `argv`, in a fresh interpreter.

    python -m journal.paths.exec_launcher SITES

It starts the same home both ways, and prints the CPU time and memory that each has used once ready.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.commands import memory_mib
from fedeffect.client import Client
from tests.end_to_end.network import Network, eventually
from tests.machine import descendants


def report(name, began):
    fields = (
        Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in descendants(os.getpid())
    )
    cpu_s = sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")
    print(f"{name}: {time.monotonic() - began:.1f} s, {cpu_s:.1f} CPU-s, {memory_mib(os.getpid()):,.0f} MiB")


with tempfile.TemporaryDirectory() as home:
    began = time.monotonic()
    with Network(sys.argv[1], home) as network:
        report("forked, with enrolment and reading the tables", began)
    began = time.monotonic()
    nodes = [subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL) for node in network.nodes.values()]
    try:
        with Client(home, patience_s=600) as client:
            eventually(lambda: all(site.state == "online" for site in client.sites()))
        report("exec, with both already done", began)
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
