"""Which sites are online and what they are doing, as heard by this coordinator or passed on by others.

Coordinators exchange ages, never times, so their clocks need not agree. Constants that name no source are
judgements, which trade finding a dead site soon against a coordinator's load.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from itertools import takewhile
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.cluster.streams import RETURN_S, Stream, Streams
from fedeffect.wire.api import BEAT_S, MAX_HOLD_S, PROTOCOL, HeldFor, Trouble
from fedeffect.wire.site_api import Poll

POLLS_A_SECOND = 300
"""The network's rate of idle polls, which sets how long each is held."""
SITES_A_BEAT_SECOND = 270
"""A site waits one second before a ping for every this many sites in the network.
journal/coordinator-routing.md has the overload that a short wait caused."""
FORGOTTEN_S = 600.0
"""How long a straggler is remembered. It is longer than most gaps between studies, so that each need not find
a slow site anew (journal/harsh-week.md)."""
PROMPT_S = 0.5
"""A coordinator that has had a site's call in hand for longer than this is keeping the site waiting."""
KEPT_FOR_S = 1.0
"""How long a coordinator's `Account` holds good. It is renewed several times a second."""
ABANDONED_S = 60.0
"""A site has given up on a call that is this old, so the call is no sign of life."""
MOVING_BEATS, MOVING_S = 4, 2.0
"""So many beats and seconds are about twice what a site needs to leave a home that it cannot get through to:
see `wire/homing.py`."""
SURVEY_S = 0.1  # the least time between two looks at every stream
SETTLING_S = 30.0
"""A machine that has taken the lease registers before it polls. Without this time for that, two machines on a
slow link would take the lease from each other for ever (journal/decision-log.md)."""
STUCK_COVER_S = 12 * 3600.0
"""How long a study waits for a stuck machine to be mended, if the site's working one lacks its table."""
REFUSED_PAUSE_S = 5.0
"""How long a site of an earlier release waits to poll again, after it is told to upgrade."""
MOST_MACHINES = 4
"""Of one site, that are told apart. A node that restarts is a new one."""


class Workload(msgspec.Struct, frozen=True, array_like=True, gc=False):
    computing: dict[str, float] = {}
    """Each task that is being computed, with the seconds that the site has spent on it."""
    held: tuple[str, ...] = ()
    queued: int = 0
    protocol: int | None = None
    sending: tuple[str, ...] = ()
    stuck: tuple[str, ...] = ()
    trouble: Trouble | None = None
    machine: str = ""
    lacking: tuple[str, ...] = ()
    stands_by: bool = False
    number: int = 0
    """That of the machine's call, if it came on a stream. A jammed link may deliver one after the next."""
    held_for: dict[str, HeldFor] = {}
    beside: tuple[tuple[float, "Workload"], ...] = ()
    """Only between coordinators: the sightings of the site's other machines."""

    def doing(self, task: str | None) -> "Doing":
        if task in self.held:
            return "held"
        if task in self.sending:
            return "sending"
        if task in self.stuck or (self.trouble and not self.computing):
            return "stuck"
        return "queued" if self.computing and task not in self.computing else "computing"

    def fitness(self, task: str | None) -> tuple[bool, ...]:
        """Orders a site's machines by how near each is to answering the task, or to answering any."""
        is_stuck = self.doing(task) == "stuck" if task else bool(self.trouble)
        is_able = task not in self.lacking, not is_stuck, task not in self.held
        return self.protocol == PROTOCOL, not self.stands_by, *is_able

    def can_relieve(self, holder: "Workload") -> bool:
        """Whether this machine might do what the one with the lease cannot. No work in hand is cut short.

        A policy with a mistake may be a restriction that this machine lacks, so it is not answered around.
        """
        if self.trouble or self.protocol != PROTOCOL or holder.computing or holder.sending:
            return False
        lacks_more = bool({*holder.lacking} - {*self.lacking}) and not holder.queued
        return holder.trouble != "policy" and (
            bool(holder.trouble) or lacks_more or holder.protocol != PROTOCOL
        )


class Account(msgspec.Struct, frozen=True, array_like=True):
    """A coordinator's report of its own delays, so that the others do not blame its sites for them."""

    lag_s: float
    """How long a call waits, on the link or at the port, before this coordinator even sees it."""
    kept_waiting: list[str]
    missing: frozenset[str]
    """Sites whose streams have closed or fallen silent, while others' work."""


Sightings = dict[str, tuple[float, Workload]]
"""For each site, how many seconds ago it was last heard, and what it said."""

HangUp = tuple[str, str, int]
"""A stream that has closed: its site, its machine, and the number of its last poll."""

Doing = Literal["offline", "stuck", "held", "queued", "computing", "sending"]

_IDLE = Workload()


def task_name(study: str, round: int) -> str:
    return f"{study}/{round}"


def hold_among(sites: int) -> float:
    return min(max(sites / POLLS_A_SECOND, 1.0), MAX_HOLD_S)


class Presence:
    def __init__(self, size: Callable[[], int], now: float) -> None:
        """`size` tells how many sites the network has."""
        self.size = size
        self._heard: dict[str, tuple[float, Workload]] = {}
        self._beside: dict[str, list[tuple[float, Workload]]] = {}
        """What a site's other machines last said, latest first."""
        self._order: dict[str, int] = {}
        """The position of each site's latest sighting, oldest first."""
        self._own_order: dict[str, int] = {}
        """The same for those that were made here."""
        self.position = 0
        self._answered: dict[str, float] = {}
        self._slow_at: dict[str, float] = {}
        """When a study last left each site behind."""
        self._stuck_since: dict[str, dict[str, float]] = {}
        """For each task of a site that only stuck machines could answer."""
        self._calls: dict[object, tuple[str, float]] = {}
        self._kept: dict[str, float] = {}
        self._accounts: dict[str, tuple[float, Account]] = {}
        self._missing: frozenset[str] = frozenset()
        self._hung_up: dict[str, dict[str, int]] = {}
        self._own_hang_ups: dict[HangUp, float] = {}
        self.lag_s = 0.0
        """The slowest coordinator's lag. Whatever a site has sent in the last so many seconds may
        be unseen."""
        self.own_lag_s: Callable[[], float] = lambda: 0.0
        self.streams = Streams()
        self._surveyed: tuple[float, float, list[Stream]] = -math.inf, 0.0, []
        self._started = self._first_served = now
        self._deaf = (now, now)

    @property
    def hold_s(self) -> float:
        """The longest that a poll is held: a larger network beats more slowly."""
        return hold_among(self.size())

    @property
    def beat_s(self) -> float:
        """How long a site lets its home be silent before it checks with a ping."""
        return min(max(self.size() / SITES_A_BEAT_SECOND, BEAT_S[0]), BEAT_S[1])

    @contextmanager
    def polled(self, site: str, poll: Poll, now: float, number: int = 0) -> Iterator[None]:
        """Wraps the answering of a poll."""
        self.hear(site, poll, now, number)
        with self.attending(site, now + self.hold_s):
            yield

    def hear(self, site: str, poll: Poll, now: float, number: int = 0) -> None:
        tasks: dict[str, dict[str, float]] = defaultdict(dict)
        for activity in poll.activity:
            tasks[activity.state][task_name(activity.study, activity.round)] = activity.computed_s
        held, sending, stuck = (tuple(tasks[state]) for state in ("held", "sending", "stuck"))
        held_for = {task_name(a.study, a.round): a.held_for for a in poll.activity if a.held_for}
        queued = len(tasks["queued"])
        told = tasks["computing"], held, queued, poll.protocol, sending, stuck, poll.trouble, poll.node
        self._hear(site, now, Workload(*told, tuple(tasks["lacking"]), poll.stands_by, number, held_for))
        self._own_order.pop(site, None)
        self._own_order[site] = self.position

    def closed(self, stream: Stream, now: float) -> None:
        stream.closed_at, hang_up = now, (stream.site, stream.machine, stream.number)
        self._own_hang_ups = self.hang_ups(now) | {hang_up: now}
        self.take_hang_ups([hang_up])

    def hang_ups(self, now: float) -> dict[HangUp, float]:
        """The latest here, for the other coordinators. One that misses them goes by the site's silence."""
        return {each: at for each, at in self._own_hang_ups.items() if now - at < KEPT_FOR_S}

    def take_hang_ups(self, hang_ups: Iterable[HangUp]) -> None:
        for site, machine, number in hang_ups:
            numbers = self._hung_up.get(site, {})
            numbers[machine] = max(numbers.pop(machine, 0), number)
            self._hung_up[site] = dict([*numbers.items()][-MOST_MACHINES:])

    def is_overtaken(self, site: str, machine: str, number: int) -> bool:
        """Whether a later call of the same machine has been heard."""
        return any(each.machine == machine and 0 < number < each.number for _, each in self._machines(site))

    def _hear(self, site: str, at: float, workload: Workload) -> None:
        if self.is_overtaken(site, workload.machine, workload.number):
            return
        others = (each for each in self._machines(site) if each[1].machine != workload.machine)
        latest, *rest = sorted([(at, workload), *others], key=lambda each: -each[0])[:MOST_MACHINES]
        self._heard[site] = latest
        self._beside[site] = [each for each in rest if latest[0] - each[0] < ABANDONED_S]
        self._order.pop(site, None)
        self._order[site] = self.position = self.position + 1

    def _machines(self, site: str) -> list[tuple[float, Workload]]:
        return [self._heard[site], *self._beside[site]] if site in self._heard else []

    def _in_contact(self, site: str) -> list[Workload]:
        """The machine that was last heard, and each other that was not offline then."""
        since = self._heard[site][0] - self.lag_s - self._offline_s
        others = (each for at, each in self._beside[site] if self._excused(at) > since)
        return [self._heard[site][1], *others]

    def _excused(self, at: float) -> float:
        """When the silence of one who was last heard `at` begins to be its own."""
        deaf_since, deaf_until = self._deaf
        return deaf_until if deaf_since - self._offline_s < at < deaf_until else at

    def answered(self, site: str, now: float) -> None:
        self._answered[site] = now

    def found_slow(self, site: str, now: float) -> None:
        self._slow_at[site] = now

    def found_prompt(self, site: str) -> None:
        self._slow_at.pop(site, None)

    @contextmanager
    def attending(self, site: str, since: float) -> Iterator[None]:
        """Wraps work that the site can only wait for, so that the time is not held against it."""
        self._calls[call := object()] = site, since
        try:
            yield
        finally:
            del self._calls[call]

    def account(self, now: float) -> Account:
        if now >= self._surveyed[0] + SURVEY_S:
            delay_s, silent = self.streams.survey(now, MOVING_BEATS * self.beat_s + MOVING_S)
            self._surveyed = now, delay_s, silent
        _, delay_s, silent = self._surveyed
        lag_s = max(self.own_lag_s(), delay_s)
        missing = (each.site for each in silent if self._was_last_heard_on(each))
        kept = {site: None for site, since in self._calls.values() if PROMPT_S < now - since < ABANDONED_S}
        return Account(lag_s, [*kept], frozenset(missing))

    def _was_last_heard_on(self, stream: Stream) -> bool:
        heard_at, workload = self._heard.get(stream.site, (math.inf, _IDLE))
        is_same = workload.machine == stream.machine and workload.number <= stream.number
        return is_same and heard_at < stream.silent_since + PROMPT_S

    def take_account(self, coordinator: str, account: Account, now: float) -> None:
        self._kept.update(dict.fromkeys(account.kept_waiting, now))
        self._accounts[coordinator] = now, account
        fresh = [each for at, each in self._accounts.values() if now - at < KEPT_FOR_S]
        self.lag_s = max(each.lag_s for each in fresh)
        self._missing = frozenset[str]().union(*(each.missing for each in fresh))

    def was_deaf(self, since: float, now: float) -> None:
        """This coordinator, or one that sites were using, was out. Their silence then was not their own."""
        if since == -math.inf:
            self._first_served = now
        earlier_since, earlier_end = self._deaf
        self._deaf = (earlier_since if since <= earlier_end else since, now)

    def sightings(self, after: int, now: float, *, relayed: bool = True) -> Sightings:
        """The sightings since an earlier `position`: those made here, and any `relayed` ones."""
        order = self._order if relayed else self._own_order
        fresh = takewhile(lambda site: order[site] > after, reversed(order))
        return {site: self._sighting(site, now) for site in fresh}

    def _sighting(self, site: str, now: float) -> tuple[float, Workload]:
        (age_s, workload), *others = ((round(now - at, 2), each) for at, each in self._machines(site))
        return age_s, replace(workload, beside=tuple(others)) if others else workload

    def merge(self, sightings: Mapping[str, tuple[float, Workload]], made_at: float) -> None:
        """Ages count back from the earliest that the news was made, so no echo freshens a sighting."""
        for site, (age_s, workload) in sightings.items():
            self._merge(site, made_at - age_s, replace(workload, beside=()) if workload.beside else workload)
            for other_s, other in workload.beside:
                self._merge(site, made_at - other_s, other)

    def _merge(self, site: str, at: float, workload: Workload) -> None:
        at, machines = at - 0.01, self._machines(site)
        known = [then for then, each in machines if each.machine == workload.machine]
        known += [then for then, _ in machines[MOST_MACHINES - 1 :]]  # or it would be dropped, and yet echo
        if all(at > then for then in known) and not (machines and machines[0][0] - at >= ABANDONED_S):
            self._hear(site, at, workload)

    def silent_s(self, site: str, now: float) -> float | None:
        return max(now - self._heard[site][0], 0.0) if site in self._heard else None

    def workload(self, site: str, task: str | None = None) -> Workload:
        """That of the site's fittest machine, or among equals the one last heard."""
        if not self._beside.get(site):
            return self._heard[site][1] if site in self._heard else _IDLE
        return max(self._in_contact(site), key=lambda each: each.fitness(task))

    def covered(self, site: str, poll: Poll, now: float) -> tuple[str, ...]:
        """The studies whose table the polling machine lacks, and another may have.

        A coordinator that has just started cannot yet tell that there is no other. Nor can one that has just
        been out, if it had heard of another.
        """
        if not (lacking := [each for each in poll.activity if each.state == "lacking"]):
            return ()
        back_at = self._deaf[1] if self._beside[site] else self._first_served
        is_unsure = now - self.lag_s - back_at < self._offline_s
        able = (each for each in self._in_contact(site) if each.protocol == PROTOCOL)
        others = [each for each in able if each.machine not in ("", poll.node)]
        before, self._stuck_since[site] = self._stuck_since.get(site, {}), {}

        def is_covered(task: str) -> bool:
            doing = {other.doing(task) for other in others if task not in other.lacking}
            if doing != {"stuck"}:
                return bool(doing)
            return now < self._stuck_since[site].setdefault(task, before.get(task, now)) + STUCK_COVER_S

        return tuple(
            each.study for each in lacking if is_covered(task_name(each.study, each.round)) or is_unsure
        )

    def should_relieve(self, site: str, holder: str, node: str, held_since: float, now: float) -> bool:
        """Whether `node` should take the lease from the machine that has it. Safety does not rest on this."""

        def is_recent(at: float) -> bool:
            return now - self.lag_s - self._excused(at) < self._offline_s

        has_polled = any(each.machine == holder and at > held_since for at, each in self._machines(site))
        if is_recent(held_since if has_polled else held_since + SETTLING_S):
            return False
        heard = {each.machine: each for at, each in self._machines(site) if is_recent(at)}
        return holder not in heard or (node in heard and heard[node].can_relieve(heard[holder]))

    def outdated(self, sites: Iterable[str], protocol: int) -> set[str]:
        """Those that were last heard running a release too old for a round of this protocol."""
        return {site for site in sites if (self.workload(site).protocol or protocol) < protocol}

    def is_online(self, site: str, now: float) -> bool:
        """Whether a machine was lately heard, on a stream that is still open. Rounds go by `doing`."""
        hung_up = self._hung_up.get(site, {})
        return any(
            now - at < self._offline_s + REFUSED_PAUSE_S * ((each.protocol or PROTOCOL) < PROTOCOL)
            and not 0 < each.number <= hung_up.get(each.machine, 0)
            for at, each in self._machines(site)
        )

    def is_slow(self, site: str, now: float) -> bool:
        return now - self._slow_at.get(site, -math.inf) < FORGOTTEN_S

    def last_moved(self, site: str) -> float:
        """When it last answered any round, or was waiting for a coordinator."""
        return max(self._answered.get(site, -math.inf), self._kept.get(site, -math.inf))

    def doing(self, site: str, task: str, now: float) -> Doing:
        """A site with nothing else to do counts as computing, even before it says so."""
        heard_at = self._heard[site][0] if site in self._heard else self._started
        at = self._excused(heard_at)
        limit_s = RETURN_S if site in self._missing and at == heard_at else self._offline_s
        if now - self.lag_s - max(at, self._kept.get(site, at)) >= limit_s:
            return "offline"
        return self.workload(site, task).doing(task)

    @property
    def _offline_s(self) -> float:
        return 4 * self.hold_s
