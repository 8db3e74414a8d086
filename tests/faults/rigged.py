"""A real coordinator that kills itself at a chosen moment: `rigged.py TRIGGER HOME`.

TRIGGER is a file such as `after ^study/`: a side, and a pattern for what is being stored. Whichever
coordinator gets there first deletes the file and dies by SIGKILL, having told nobody. A record is matched
as its key, a space and its value; an accepted summary as `answer`.
"""

import asyncio
import os
import re
import signal
import sys
from contextlib import suppress
from pathlib import Path

from fedeffect import coordinator
from fedeffect.coordinator.cluster.segments import Segments
from fedeffect.ledger.replica import Replica


def rig(owner, method, trigger, describe):
    genuine = getattr(owner, method)

    def die_if_due(side, what):
        with suppress(FileNotFoundError):
            wanted_side, _, pattern = trigger.read_text().partition(" ")
            if side == wanted_side and re.search(pattern, what):
                trigger.unlink()
                os.kill(os.getpid(), signal.SIGKILL)

    async def rigged(self, *arguments):
        die_if_due("before", describe(*arguments))
        try:
            result = await genuine(self, *arguments)
        except asyncio.CancelledError:
            # The driver drops its task once it sees the stage stored, which may be before `create` returns.
            if describe(*arguments).startswith("stage/"):
                die_if_due("after", describe(*arguments))
            raise
        die_if_due("after", describe(*arguments))
        return result

    setattr(owner, method, rigged)


if __name__ == "__main__":
    trigger, home = map(Path, sys.argv[1:])
    rig(Replica, "create", trigger, lambda key, value, *_: f"{key} {value.decode()}")
    rig(Segments, "add", trigger, lambda *_: "answer")
    coordinator.serve(home)
