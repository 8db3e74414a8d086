"""The rules that `week` compares. Each is a patch on the production code."""

import statistics
from contextlib import contextmanager, nullcontext
from functools import partial
from unittest import mock

from fedeffect.coordinator.presence import Presence
from fedeffect.site.scheduler import Scheduler
from journal.paths import stacked_patience as patience
from journal.paths.stacked_patience import Pace
from journal.paths.week_model import WeekSite


def _first_release(pace, site, queued, presence, now):
    """The five largest that have answered set the pace, and a site known to be slow is timed afresh."""
    known_slow = presence.is_slow(site, now)
    if queued:
        return not known_slow or now - pace._opened < 1
    taken_s = now - pace._started.get(site, pace._opened)
    if taken_s < (1 if known_slow else pace._grace_s) or not pace._largest:
        return True
    if taken_s < 3 * statistics.median(pace._scaled_s(other, site) for _, other in pace._largest):
        return True
    presence.found_slow(site, now)
    return False


@contextmanager
def _told_who_is_slow():
    """The most that sites could gain by reporting their own share of a processor."""
    sites, start = {}, WeekSite.start

    def remembered(site):
        sites[site.name] = site
        start(site)

    with (
        mock.patch.object(WeekSite, "start", remembered),
        mock.patch.object(Presence, "is_slow", lambda _, site, now: sites[site].pace == 0.2),
    ):
        yield


RULES = {
    "today": nullcontext,
    "first-release": partial(mock.patch.object, Pace, "_expects", _first_release),
    "every-online-site": partial(mock.patch.object, patience, "SLOWER_THAN_PEERS", 1e9),
    "told-who-is-slow": _told_who_is_slow,
    "oldest-first": partial(mock.patch.object, Scheduler, "_tag", lambda scheduler, job: 0),
}
