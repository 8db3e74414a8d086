# Runs at commit a52c61a.
"""The rules that `week` compares. Each is today's production code with one thing changed."""

import math
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from unittest.mock import patch

from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.coordinator.scheduling import driver, rounds, stragglers
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.site.tasks.scheduler import Job
from journal.paths import heartbeat_timing, stacked_patience, week_model


def _every_round_waits(rule, round, participants, answers, age_s, decide=rounds.decide):
    verdict = decide(rule, round, participants, answers, age_s)
    lacks_some = any(site not in answers for site in rounds.asked(round, participants))
    return rounds.WAIT if verdict == rounds.CLOSE and lacks_some and rule.wait_s == math.inf else verdict


def _empty_sites_count(rule, rows, without, shortfall=rounds._shortfall):
    return shortfall(rule, {site: max(size, 1) for site, size in rows.items()}, without)


@contextmanager
def _together(*names):
    with ExitStack() as stack:
        for name in names:
            stack.enter_context(RULES[name]())
        yield


def _blind_sites():
    return patch.multiple(Job, is_spare=property(lambda job: job.task.late), is_blocking=False)


def _keeping_places():
    return patch.object(
        ActiveStudy, "has_place", property(lambda active: not active.published, lambda *_: None), create=True
    )


RULES = {
    "today": nullcontext,
    "every-round-waits": partial(patch.object, rounds, "decide", _every_round_waits),
    "whole-table": partial(patch.object, week_model, "bound", lambda rows, table_rows: table_rows),
    "loose-bound": partial(patch.object, week_model, "bound", partial(week_model.bound, looseness=1.5)),
    "empty-sites-count": partial(patch.object, rounds, "_shortfall", _empty_sites_count),
    "blind-sites": _blind_sites,
    "wait-behind-backlogs": partial(patch.object, driver, "BACKLOG", math.inf),
    "keeping-places": _keeping_places,
    "stacked-patience": stacked_patience.installed,
    "heartbeat-timing": heartbeat_timing.installed,
    "no-stragglers": partial(patch.object, stragglers, "GRACE_S", (math.inf, math.inf)),
    "slow-sites-known": partial(
        patch.object, Presence, "overdue_s", lambda _, site, since: 99 * (week_model.SITES[site].pace < 0.5)
    ),
    "backlog-in-turn": partial(
        patch.object, Job, "urgency", property(lambda job: (not job.is_blocking, job.task.final))
    ),
    "slowness-forgotten": partial(patch.object, stragglers, "FORGOTTEN_S", 30),
    "short-grace": partial(patch.object, stragglers, "GRACE_S", (2, 2)),
    "offline-in-2-s": partial(patch.object, Presence, "_offline_s", 2.0),
    "four-barriers": partial(patch.object, week_model, "STEPS", ("profile", "map", "curvature", "score")),
    "two-barriers": partial(patch.object, week_model, "STEPS", ("profile", "score")),
    "old-rules": partial(
        _together,
        "every-round-waits",
        "whole-table",
        "empty-sites-count",
        "blind-sites",
        "wait-behind-backlogs",
        "stacked-patience",
    ),
}
