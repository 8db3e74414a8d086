"""A real local network, driven from outside through the `fedeffect` command, as a user would."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from tests.machine import is_running

COMMAND = [sys.executable, "-m", "fedeffect"]
PATIENCE_S = 240
WATCHED = {}
"""By process id, the name of each node that the test has started and not stopped."""


def fedeffect(*arguments, expect=0, env=None):
    """Run a command to its end, and check its exit code."""
    done = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=PATIENCE_S, env=env
    )
    assert done.returncode == expect, f"exit code {done.returncode}\n{done.stdout}\n{done.stderr}"
    assert "Traceback" not in done.stderr, done.stderr
    return done


def fedeffect_json(*arguments, expect=0):
    return json.loads(fedeffect(*arguments, "--json", expect=expect).stdout)


def eventually(condition):
    """The first true value of `condition()`. It fails at once if a node dies meanwhile."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        dead = [name for pid, name in list(WATCHED.items()) if not is_running(pid)]
        assert not dead, f"{dead} died"
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return value


class Network:
    """`fedeffect up`, as a context manager. Leaving it also stops the nodes that `restart` started."""

    def __init__(self, sites, home, *options):
        self.sites, self.home, self._options = sites, Path(home), options
        self._restarted, self.nodes = [], {}

    def __enter__(self):
        arguments = ["up", "--sites", self.sites, "--home", self.home, *self._options]
        self.up = subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
        try:
            assert self.up.stdout.readline() == "ready\n"
            self.nodes = {
                node["name"]: node for node in json.loads((self.home / "processes.json").read_text())
            }
        except BaseException:
            self.__exit__()
            raise
        WATCHED.update({node["pid"]: name for name, node in self.nodes.items()})
        return self

    def __exit__(self, *error):
        for name in self.nodes:
            self.may_die(name)
        for process in (*self._restarted, self.up):
            process.terminate()
            process.send_signal(signal.SIGCONT)
        for process in (*self._restarted, self.up):
            process.communicate(timeout=PATIENCE_S)
        self._restarted.clear()

    def names(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def home_of(self, name):
        return Path(self.nodes[name]["argv"][-1])

    def command(self, *arguments, expect=0):
        return fedeffect(*arguments, "--home", self.home, expect=expect)

    def json(self, *arguments, expect=0):
        return fedeffect_json(*arguments, "--home", self.home, expect=expect)

    def may_die(self, name):
        WATCHED.pop(self.nodes[name]["pid"], None)

    def signal(self, name, number):
        if number not in (signal.SIGSTOP, signal.SIGCONT):
            self.may_die(name)
        os.kill(self.nodes[name]["pid"], number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        eventually(lambda: not is_running(self.nodes[name]["pid"]))

    def restart(self, name):
        self.may_die(name)
        with (self.home_of(name) / "node.log").open("ab") as log:
            self._restarted.append(subprocess.Popen(self.nodes[name]["argv"], stdout=log, stderr=log))
        self.nodes[name]["pid"] = self._restarted[-1].pid
        WATCHED[self._restarted[-1].pid] = name
