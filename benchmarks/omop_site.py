"""Runs a whole study by `fedeffect run`, and gives the time, processor seconds and memory of each step.

fedeffect synth omop-large --site hospital_01 --out large
taskset -c 0-3 python benchmarks/omop_site.py large/study.toml large > result.json
"""

import argparse
import resource
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil


class Meter:
    """Samples a process and its descendants. Memory is their resident sets, added up."""

    def __init__(self, pid):
        self.root = psutil.Process(pid)
        self.spent = {}
        self.peak = 0
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        while True:
            with suppress(psutil.Error):
                processes = [self.root, *self.root.children(recursive=True)]
                self.spent |= {each.pid: sum(each.cpu_times()[:2]) for each in processes}
                self.peak = max(self.peak, sum(each.memory_info().rss for each in processes))
            time.sleep(0.1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study")
    parser.add_argument("sites")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--memory-mb", type=int, default=2048)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        policy = Path(folder) / "policy.toml"
        policy.write_text(
            f'[columns]\nany = ["*"]\n[resources]\ncores = {options.cores}\nmemory_mb = {options.memory_mb}\n'
        )
        command = ["fedeffect", "run", options.study, "--sites", options.sites, "--policy", policy, "--json"]
        began = time.monotonic()
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as running:
            meter = Meter(running.pid)

            def note(line):
                so_far = f"{time.monotonic() - began:6.1f} s {sum(meter.spent.values()):6.1f} core-s"
                print(f"{so_far} {meter.peak >> 20:5} MiB since the last line: {line}", file=sys.stderr)
                meter.peak = 0

            for line in running.stderr:
                note(line.strip())
        largest = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10
        note(f"Exit code {running.returncode}. The largest process took {largest} MiB.")


if __name__ == "__main__":
    main()
