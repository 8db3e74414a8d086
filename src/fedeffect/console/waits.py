"""A pending study's wait and a site's load, in words and small charts, for the terminal and the console."""

import math
from collections.abc import Mapping, Sequence

from fedeffect.console.wording import duration, exact_duration, step_name
from fedeffect.study.spelling import some_of
from fedeffect.wire.api import Delay, HeldFor
from fedeffect.wire.network_api import HISTORY_STEPS, SiteHealth
from fedeffect.wire.study_api import Progress, Status

SLOW_PACE = 2.0
"""Healthy machines differ twofold."""

_DELAYS: dict[Delay, str] = {
    "stuck": "stuck on a fault",
    "offline": "offline",
    "held": "holding it for approval",
    "outdated": "in need of upgrading",
    "withdrawn": "withdrawn",
    "queued": "busy with other studies",
    "computing": "computing",
    "sending": "sending its answer",
}
_HELD_FOR: dict[HeldFor | None, str] = {
    "review": "its hospital reviews every study",
    "budget": "its privacy budget asks a person to approve this study",
    "coordinators": "its hospital has yet to accept the coordinators",
}
_HOLDS = {
    "queue": "It is in the queue, since other studies have every place.",
    "profiles": "It begins once most of its sites have described their tables.",
    "absent_sites": "It cannot publish without {sites}.",
    "slow_sites": "It is slowed by {sites}.",
    "wait_s": "It can publish without {sites} once its coverage rule's time is up.",
}
_BLOCKS = "▁▂▃▄▅▆▇█"


def awaited(status: Status) -> list[str]:
    """The sites that a study waits for, each with the cause."""
    progress = status.progress or Progress(step="queued")
    others = (site for site in status.waiting_for if site not in progress.delays)
    return [*_with_causes(progress.delays, progress), *others]


def _with_causes(delays: Mapping[str, Delay], progress: Progress) -> list[str]:
    """Those that need a person come first."""
    ordered = sorted(delays, key=lambda site: [*_DELAYS].index(delays[site]))
    return [f"{s} ({_HELD_FOR.get(progress.held_for.get(s)) or _DELAYS[delays[s]]})" for s in ordered]


def overall(progress: Progress) -> str:
    """As in "40% done after 12 s, with about 20 s left"."""
    so_far = f"{math.floor(100 * progress.done)}% done after {duration(progress.waited_s)}"
    return f"{so_far}, with {left(progress)} left" if progress.left_s is not None else so_far


def left(progress: Progress) -> str:
    if progress.left_s is None:
        return "not known"
    if progress.hold == "wait_s":
        return f"up to {_roughly(progress.left_s)}"
    return "a few seconds" if progress.left_s < 5 else f"about {_roughly(progress.left_s)}"


def _roughly(seconds: float) -> str:
    """Rounded up, to 5 s or to a minute."""
    step = 5 if seconds < 60 else 60
    return exact_duration(step * math.ceil(max(seconds, 1) / step))


def holds(progress: Progress) -> list[str]:
    """A sentence for each thing that keeps it from its usual pace, the gravest first."""
    sentences = [
        progress.stuck and f"It is stuck, and is being tried again. {progress.stuck}",
        progress.shortfall
        and f"It will fail unless a site that has yet to answer changes this. {progress.shortfall}",
        progress.hold
        and _HOLDS[progress.hold].format(sites=some_of(_with_causes(progress.held_by, progress), 3)),
        progress.plan > 1 and "It is being planned again, since its plan did not suit a late site.",
    ]
    return [each for each in sentences if isinstance(each, str)]


def standing(status: Status) -> str:
    """What a list of studies says beside a study's state."""
    if status.state == "pending":
        progress = status.progress or Progress(step="queued")
        step = step_name(progress.step)
        if progress.stuck:
            return f"{step}; stuck at {progress.stuck}"
        step += f"; {left(progress)} left" * (progress.left_s is not None)
        sites = _with_causes(progress.held_by, progress) or awaited(status)
        return step + (f"; waiting for {some_of(sites, 3)}" if sites and progress.round else "")
    if status.state != "published":
        return status.reason or ""
    if status.dry_run:
        return "Dry run"
    return f"Version {status.versions}" + ("" if status.closed else "; late sites may add another")


def pace(site: SiteHealth) -> str:
    return "" if site.pace is None else f"{site.pace:.1f}\N{MULTIPLICATION SIGN}"


def delaying(site: SiteHealth) -> str:
    return f"delays {site.delaying:,} {'study' if site.delaying == 1 else 'studies'}" if site.delaying else ""


def concern(site: SiteHealth) -> tuple[object, ...]:
    """Sorts the sites that most need looking at last."""
    return site.state != "online", site.delaying, (site.pace or 0) >= SLOW_PACE


def shares(values: Sequence[float | None], least_top: float) -> list[float | None]:
    """Each step of an hour, as a share of the highest."""
    top = max(least_top, *(each or 0 for each in values), 1e-9)
    return [None] * (HISTORY_STEPS - len(values)) + [None if each is None else each / top for each in values]


def outages(site: SiteHealth) -> list[float | None]:
    return shares([1.0 if each else None for each in site.history.offline], 1.0)


def blocks(values: Sequence[float | None], least_top: float) -> str:
    """A bar for each step so far."""
    steps = shares(values, least_top)[-len(values) :] if values else []
    return "".join(" " if each is None else _BLOCKS[round(each * (len(_BLOCKS) - 1))] for each in steps)


def bars(heights: Sequence[float | None]) -> str:
    """An SVG path, one unit high and one wide for each step."""
    return "".join(
        f"M{at} 1v-{max(each, 0.06):.2f}h.8V1z" for at, each in enumerate(heights) if each is not None
    )
