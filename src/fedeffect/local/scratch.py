"""A temporary home for a local network, which holds copies of the hospitals' tables."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedeffect.support import disk

_SWEEP = 'read -r _; rm -rf -- "$0"'


@contextmanager
def scratch_home() -> Iterator[Path]:
    """A private folder that is deleted however this process ends, `kill -9` of its whole group included.

    A shell outside the group waits for the end of a pipe. Forked nodes inherit the writing end, so after
    a kill the shell sweeps only once the last of them has stopped writing files.
    """
    with (
        tempfile.TemporaryDirectory(prefix="fedeffect-") as folder,
        subprocess.Popen(
            ["/bin/sh", "-c", _SWEEP, folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={"PATH": os.defpath},
            start_new_session=True,
        ),
    ):
        disk.disposable.add(home := Path(folder))
        try:
            yield home
        finally:
            disk.disposable.remove(home)
