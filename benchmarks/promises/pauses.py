"""How long a write waits for one paused coordinator of three. It exits with 1 if any took half a second.

\b
python -m benchmarks.promises.pauses FOLDER
"""

import signal
import time
from pathlib import Path

import click

from tests.end_to_end.hospitals import STUDY
from tests.faults.running import running

GOAL_S = 0.5


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.option("--repeats", default=5, help="How often each coordinator is paused.")
def main(folder: Path, repeats: int) -> None:
    folder.mkdir(parents=True)
    waits = []

    def timed(call, argument):
        began, result = time.monotonic(), call(argument)
        waits.append(time.monotonic() - began)
        return result

    with running(folder, 3) as network:
        network.finish(network.client.submit(STUDY))
        network.signal("north", signal.SIGSTOP)  # so that each study can be cancelled
        for name in network.coordinators * repeats:
            network.signal(name, signal.SIGSTOP)
            for _ in range(4):
                timed(network.client.cancel, timed(network.client.submit, STUDY))
            network.signal(name, signal.SIGCONT)
            network.until_whole()
        network.signal("north", signal.SIGCONT)
    slow = sum(wait_s >= GOAL_S for wait_s in waits)
    print(f"{slow} of {len(waits)} writes took {GOAL_S} s or more, and the longest {max(waits):.2f} s")
    raise SystemExit(bool(slow))


if __name__ == "__main__":
    main()
