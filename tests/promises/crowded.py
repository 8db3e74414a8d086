"""Runs the tests that limit a pause beside a fixed load: `python -m tests.promises.crowded`.

Each has eight cores, which it shares with four processes that never rest. It takes too long for the suite.
"""

import os
import subprocess
import sys

CORES, RIVALS = 8, 4
SELECTION = "pauses_no_write_for_long or lives_through_three_renewals"

if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORES:])
    rivals = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(RIVALS)]
    try:
        sys.exit(subprocess.call([sys.executable, "-m", "pytest", "-q", "tests/promises", "-k", SELECTION]))
    finally:
        for rival in rivals:
            rival.kill()
