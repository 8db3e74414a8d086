"""Decides what is due for each study, and when: from its place in the queue to its last late version.

It does no I/O. It reads what the coordinator holds in memory, is told the time, and gives moves, which
`driver` makes. Every coordinator runs one over every study. The constants are judgements, and no promise
rests on them. journal/one-scheduler.md has their trials in virtual time.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import islice
from typing import Literal, NamedTuple, Protocol

from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.coordinator.scheduling import admission, rounds
from fedeffect.coordinator.scheduling.agenda import Agenda
from fedeffect.coordinator.scheduling.stragglers import LEAST_PATIENCE_S, UNABLE
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.late_study import LateStudy
from fedeffect.coordinator.state.roster import Roster

TICK_S = 0.2
LOOK_AT_A_SITE_S = 0.002
"""A study's need rests this long for each silent site, or a thousand sites would take all our time."""
IDLE_LOOKS_A_TICK = 20
"""Studies that only wait are looked at in turn, at this rate, and whenever an answer comes."""
BACKLOG = 3
"""A site that holds up this many studies has a queue of them, since it computes two at once."""
MOST_HURRIED = 0.45
"""The share of the patients that haste may leave out of a plan. With over a half, it could be made again."""
LATE_GATHER_S = 5.0
"""A late answer waits this long for any others, so that they share one version."""
HELD_LOOK_S = 1.0
"""How often answers that gave no version are looked at, in case a site has registered anew or withdrawn."""
CLOCK_DOUBT_S = 3600.0
"""A study is watched for this long before the calendar may close it, in case the calendar is wrong."""
NOTES_A_WAIT, LEAST_NOTE_GAP_S = 10, 4.0
"""Notes of a study's age. They trade the time that a restart loses against records that are kept for good."""


class Move(NamedTuple):
    """`close` is of the open round, and `end` of the study. Each coordinator must `bound` for itself."""

    kind: Literal["begin", "bound", "close", "revise", "end"]
    reason: str | None = None


class Studies(Protocol):
    """The ledger, as far as this coordinator has read it."""

    roster: Roster
    active: dict[str, ActiveStudy]
    late: dict[str, LateStudy]

    def is_current(self, active: ActiveStudy) -> bool: ...

    def noted_age_s(self, study: str) -> float: ...


def _is_running(study: object) -> bool:
    return (
        isinstance(study, ActiveStudy)
        and study.has_place
        and not (study.is_queued or study.is_place_presumed)
    )


class Scheduler:
    def __init__(
        self,
        studies: Studies,
        presence: Presence,
        settings: Settings,
        now: float,
        *,
        answers_to: Callable[[RoundKey], Mapping[str, AnswerEntry]],
        may_now_seal: Callable[[ActiveStudy], Collection[object]],
        tell_sites: Callable[[ActiveStudy], None],
        voters: Callable[[], int],
    ) -> None:
        """`tell_sites` is called when a study's tasks have changed within a round."""
        self._studies, self._presence, self._settings, self._started = studies, presence, settings, now
        self._answers_to, self._may_now_seal, self._tell_sites = answers_to, may_now_seal, tell_sites
        self._voters = voters
        self._agenda, self._ageing = Agenda(), Agenda()
        self._idle: set[str] = set()
        self._admitted: set[str] = set()
        """The queued studies that may begin."""
        self._must_admit = True
        self._unprofiled = 0
        self._blocked_by: dict[str, frozenset[str]] = {}
        self._backlogs = Counter[str]()

    def nudge(self, study: str, now: float) -> None:
        self._agenda.add(study, now)

    def moved(self, study: str, before: object, after: object, now: float) -> None:
        """It has a new stage. `before` is None if it is new here, and `after` if it is over."""
        self._must_admit |= not (_is_running(before) and _is_running(after))
        if before is None:
            self._ageing.add(study, now)
        self._note_blockers(study, frozenset())
        self.nudge(study, now)

    def look(self, now: float, date: float) -> Iterator[tuple[str, Move | None]]:
        """Each study whose time has come, with its move if one is due. `date` is by the calendar."""
        if self._must_admit or self._unprofiled != len(self._studies.roster.unprofiled):
            self._admit(now)
        for study in self._agenda.take(now):
            self._idle.discard(study)
            if late := self._studies.late.get(study):
                yield study, self._look_at_late(late, now, date)
            elif active := self._studies.active.get(study):
                yield study, self._look_at(active, now, date)
            else:
                yield study, None

    def ages_to_note(self, now: float) -> Iterator[tuple[str, float]]:
        """The ages to write in the ledger, so that a restart does not begin `wait_s` again.

        A calendar may be wrong, so an age is the time that coordinators' own timers have seen pass. A restart
        loses what had passed since the last note, and never gains any.
        """
        for active in filter(None, map(self._studies.active.get, self._ageing.take(now))):
            noted_s = max(self._studies.noted_age_s(active.id), active.stage.age_s)
            active.born = min(active.born, now - noted_s)
            age_s, wait_s = now - active.born, active.rule.wait_s
            if noted_s < wait_s < math.inf:
                # The gaps double with the uptime too, so that frequent restarts cannot hold a study still.
                gap_s = max(
                    min(age_s / 2, (now - self._started) / 2, wait_s / NOTES_A_WAIT), LEAST_NOTE_GAP_S
                )
                self._ageing.add(active.id, active.born + noted_s + gap_s)
                if age_s - noted_s >= gap_s:
                    yield active.id, age_s

    # The queue.

    def _admit(self, now: float) -> None:
        """Runs only when a study has joined or left the queue, given up its place, or changed its need."""
        queued, running, presumed, roster = [], list[str](), list[str](), self._studies.roster
        for active in self._studies.active.values():
            if active.wants_place:
                queued.append(active)
            elif not (active.is_queued and self._studies.is_current(active)):
                holders = presumed if active.is_place_presumed else running
                holders += [active.submitted.owner] * active.has_place
            elif admission.can_begin(active, roster):
                queued.append(active)
        queued.sort(key=lambda active: (not active.submitted.dry_run, active.submitted.place))
        line = ((active.id, active.submitted.owner) for active in queued)
        places = self._settings.running_studies or admission.places_among(len(roster.sites), self._voters())
        running += presumed[: max(places - len(running), 0)]
        self._admitted = set(admission.admit(line, running, places))
        self._must_admit, self._unprofiled = False, len(roster.unprofiled)
        for study in self._admitted:
            active = self._studies.active[study]
            active.has_requeued |= active.wants_place
            active.has_place, active.wants_place, active.is_place_presumed = True, False, False
            self._agenda.add(study, now)
        for active, is_far_back in admission.far_back(self._studies.active.values(), places):
            if active.is_far_back != is_far_back:
                active.is_far_back = is_far_back
                self._tell_sites(active)

    # A study with an open round.

    def _look_at(self, active: ActiveStudy, now: float, date: float) -> Move | None:
        """A study that is not put on the agenda again is nudged when it moves."""
        if not self._studies.is_current(active) or (active.is_queued and active.id not in self._admitted):
            return None
        move, active.is_blocked = None, False
        if active.is_queued:
            move = Move("begin")
        elif active.published:
            move = Move("end")  # by an earlier release, whose requests no site answers
        elif active.revises and now > self._expires_at(active, date - active.submitted.time, now):
            move = Move("end", rounds.NOT_REVISED)
        else:
            wanted_place, active.wants_place = active.wants_place, False
            if not self._expects_more(active, now):
                move = self._at_end_of_round(active, now)
                active.is_blocked = move is None and not active.wants_place
            if active.is_blocked or active.wants_place:
                active.blocked_at = min(active.blocked_at, now)
            if active.is_blocked and active.has_place:
                active.has_place = False
                self._must_admit = True
            if not (active.has_place or active.revises):
                self._weigh_need(active, now)
            self._must_admit |= active.wants_place and not wanted_place
        if active.is_blocked or active.wants_place:
            self._look_in_turn(active.id, now)
            self._agenda.add(active.id, active.deadline if now < active.deadline else math.inf)
        else:
            self._agenda.add(active.id, now + max(TICK_S / 2, LOOK_AT_A_SITE_S * len(active.silent) / 2))
        return move

    def _look_in_turn(self, study: str, now: float) -> None:
        self._idle.add(study)
        self._agenda.add(study, now + TICK_S * max(len(self._idle) / IDLE_LOOKS_A_TICK, 0.5))

    def _expects_more(self, active: ActiveStudy, now: float) -> bool:
        """Whether a silent site is worth waiting for, though the round may have enough answers."""
        assert active.stage.round is not None
        owed = active.silent.intersection(active.stage.planned_for)
        if any(self._is_able(active, site, now) and self._may_answer(active, site) for site in owed) and (
            active.revises or now < active.deadline or not active.can_spare(owed)
        ):
            return True
        silent = sorted(active.silent, reverse=True)  # the last to be told is likely to answer last
        self._hurry(active, (site for site in silent if self._may_answer(active, site)), now)
        sites = (site for site in silent if self._may_answer(active, site))
        if active.submitted.dry_run:  # no later version could add a straggler
            working = (site for site in sites if active.stragglers.is_working(site, self._presence, now))
            active.awaited = {*islice(working, 1)}
            return bool(active.awaited)
        active.awaited = active.stragglers.awaited(sites, active.can_spare, self._presence, now)
        if (
            active.stage.round.final
            and now < min(active.met_at, active.deadline)
            and active.can_spare(silent)
        ):
            active.met_at = now
        if any(map(active.stragglers.pace.is_bulk, active.awaited)):
            return True
        patience_s = LEAST_PATIENCE_S + self._presence.lag_s
        return bool(active.awaited) and now < max(active.deadline, active.met_at + patience_s)

    def _hurry(self, active: ActiveStudy, silent: Iterable[str], now: float) -> None:
        """A first plan that goes without some site anyway has less patience with the others.

        Its digest is its own in any case, and each second before Score is one in which a site can fail.
        """
        stragglers, missed = active.stragglers, active.stage.missed_planning
        if stragglers.pace.step == "score" or active.submitted.dry_run or active.stage.plans > 1:
            return
        overdue = stragglers.overdue(silent, self._presence, now)
        lacking = {*missed, *stragglers.left_behind, *active.silent.difference(overdue)} if overdue else set()
        for site in sorted(overdue) if lacking else ():
            if stragglers.pace.step == "census" and not (site in missed or active.can_spare([site])):
                continue  # its work there is most of Score's, and its counts fix the plan
            if rounds.share_of(lacking | {site}, active.participants) <= MOST_HURRIED:
                lacking.add(site)
                stragglers.hurried.add(site)
                stragglers.leave(site)

    def _is_able(self, active: ActiveStudy, site: str, now: float) -> bool:
        return self._presence.doing(site, active.stragglers.pace.task, now) not in UNABLE

    def _may_answer(self, active: ActiveStudy, site: str) -> bool:
        if site in self._studies.roster.withdrawn or self._presence.outdated([site], active.stage.format):
            return False
        return self._backlogs[site] < BACKLOG or self._waits_behind_backlog(active, site)

    def _waits_behind_backlog(self, active: ActiveStudy, site: str) -> bool:
        """A new plan does, since it is for the very sites that have one. So does a dry run, which no site
        can add to later. So does a study that has got a place back, or the whole backlog would pass through
        that place one round at a time. And so does a Census, for a site that Score will need."""
        if active.stage.plans > 1 or active.submitted.dry_run or (active.has_requeued and active.has_place):
            return True
        has_fitted = active.stragglers.pace.step == "census" and site not in active.stage.missed_planning
        return has_fitted and not active.can_spare([site])

    def _at_end_of_round(self, active: ActiveStudy, now: float) -> Move | None:
        assert active.stage.round is not None
        if active.unbounded(self._studies.roster):
            return Move("bound")
        basis = active.basis(self._studies.roster)
        if basis.unconfirmed:
            return None
        if active.held_on and self._may_now_seal(active):
            active.held_on = None
        verdict = rounds.CLOSE if active.submitted.dry_run else active.verdict(basis, now)
        if verdict.action == "wait" or self._is_deserted(active, now):
            return None
        is_last = verdict.reason or active.submitted.dry_run or active.stage.round.final
        active.wants_place = not is_last and (active.is_place_presumed or not active.has_place)
        return None if active.wants_place else Move("close", verdict.reason)

    def _is_deserted(self, active: ActiveStudy, now: float) -> bool:
        """Whether a round that asks only some sites has no answer, and too few others are online."""
        round = active.stage.round
        if active.answers or not (round and round.asked and active.silent - self._studies.roster.withdrawn):
            return False
        away = {site for site in active.participants if not self._presence.is_online(site, now)}
        return not rounds.can_spare(active.rule, active.participants, {}, away | active.silent)

    def _weigh_need(self, active: ActiveStudy, now: float) -> None:
        """Updates a waiting study's `need`, and the sites with a backlog, which no round waits for."""
        if now < active.weighed_at + LOOK_AT_A_SITE_S * len(active.silent):
            return
        sites = active.silent - self._presence.outdated(active.silent, active.stage.format)
        able = frozenset(site for site in sites if self._is_able(active, site, now))
        active.weighed_at = now
        if active.weigh_need(able | (active.silent & self._studies.roster.withdrawn)):
            self._tell_sites(active)
            self._must_admit = True
        self._note_blockers(active.id, able if active.need == "blocking" else frozenset())

    def _note_blockers(self, study: str, sites: frozenset[str]) -> None:
        self._backlogs.subtract(self._blocked_by.pop(study, ()))
        self._backlogs.update(sites)
        if sites:
            self._blocked_by[study] = sites

    # A study that has published, and takes late sites.

    def _look_at_late(self, late: LateStudy, now: float, date: float) -> Move | None:
        end_at, revise_at = self._expires_at(late, date - late.submitted_at, now), self._revise_at(late, now)
        due_at, move = end_at, Move("end")
        if revise_at <= max(end_at, now):
            due_at, move = revise_at, Move("revise")
        elif revise_at < math.inf and late.held_on != self.circumstances(late):
            move = Move("revise")  # answers that came in time still count
        if due_at > now:
            self._agenda.add(late.id, due_at)
            return None
        self._look_in_turn(late.id, now)
        return move

    def _revise_at(self, late: LateStudy, now: float) -> float:
        silent = {*late.silent(self._answers_to(late.key))}
        if len(silent) == len(late.absent):
            return math.inf
        if late.held_on == self.circumstances(late):
            return now + HELD_LOOK_S
        late.news_at = min(late.news_at, now)
        if not silent:
            return now
        gather_s = LATE_GATHER_S if silent - self._studies.roster.withdrawn else 0.0
        return max(late.seen + rounds.version_gap_s(late.sites, late.version), late.news_at + gather_s)

    def circumstances(self, late: LateStudy) -> object:
        """All that decides whether its late answers make a version."""
        roster, entries = self._studies.roster, self._answers_to(late.key)
        consent = [*map(frozenset, (roster.withdrawn, roster.rejecting(late.id), roster.unconfirmed))]
        return consent, [(entries.get(site), roster.entry(site)) for site in late.absent]

    def _expires_at(self, study: ActiveStudy | LateStudy, calendar_age_s: float, now: float) -> float:
        open_s = self._settings.late_days * 86_400
        return min(study.born + open_s, max(now + open_s - calendar_age_s, study.seen + CLOCK_DOUBT_S))
