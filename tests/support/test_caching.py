from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from threading import Event

from fedeffect.support.caching import cached_property


@dataclass(frozen=True)
class Work:
    started: Event
    resumed: Event

    @cached_property
    def result(self):
        self.started.set()
        return [self.resumed.wait(10)]


def test_work_that_is_paused_inside_a_property_stops_no_other_instance():
    paused, other = Work(Event(), Event()), Work(Event(), Event())
    other.resumed.set()
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(lambda: paused.result)
        paused.started.wait()
        assert other.result == [True]
        paused.resumed.set()
        assert waiting.result() == [True]
    assert paused.result is waiting.result()
