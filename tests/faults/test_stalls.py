"""How long a call waits for one coordinator of three."""

import signal
import time

import pytest

from tests.end_to_end.hospitals import STUDY
from tests.faults.running import running


@pytest.mark.xfail(strict=False, reason="a write that meets a pause sometimes takes up to 1.3 s")
def test_no_call_waits_half_a_second_for_a_paused_coordinator(tmp_path):
    with running(tmp_path, 3) as network:
        network.finish(network.client.submit(STUDY))
        network.signal("north", signal.SIGSTOP)  # so that each study can be cancelled
        waits = []

        def timed(call, argument):
            began, result = time.monotonic(), call(argument)
            waits.append(time.monotonic() - began)
            return result

        for name in network.coordinators:
            network.signal(name, signal.SIGSTOP)
            for _ in range(4):
                timed(network.client.cancel, timed(network.client.submit, STUDY))
            network.signal(name, signal.SIGCONT)
            network.until_whole()
        network.signal("north", signal.SIGCONT)
        assert max(waits) < 0.5
