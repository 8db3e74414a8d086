"""One stage of a study that can still change, with the answers that its open round has so far."""

import math
from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from fedeffect.coordinator.cluster.presence import task_name
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.stragglers import RoundPace, Stragglers
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.records import Answer, Participants, Stage, Submitted
from fedeffect.coordinator.state.roster import Roster
from fedeffect.study.model import Study
from fedeffect.wire.api import PROTOCOL
from fedeffect.wire.decisions import REJECTED
from fedeffect.wire.site_api import Entry, Need, Task

_UNTOLD = Answer()


class Basis(NamedTuple):
    """Stands for all that a verdict on the open round rests on, apart from time."""

    changes: int  # to its answers and its bounds
    withdrawn: frozenset[str]
    rejecting: frozenset[str]
    unconfirmed: frozenset[str]
    """The sites whose summaries may not be used yet, since a restore may have lost a decision of theirs."""

    def has_the_consent_of(self, other: "Basis") -> bool:
        return self == other._replace(changes=self.changes)


class Timing(NamedTuple):
    """The seconds of a plan's rounds, but for those in which it only waited."""

    profile_s: float = 0.0
    planning_s: float = 0.0
    score_s: float = 0.0
    planning_rounds: float = 0


class ActiveStudy:
    def __init__(
        self,
        id: str,
        submitted: Submitted,
        study: Study,
        number: int,
        stage: Stage,
        participants: Participants,
        now: float,
    ) -> None:
        self.id, self.submitted, self.study = id, submitted, study
        self.revises = stage if stage.revision else None
        """The version that stands, if the study is being planned again for its next."""
        stage = stage.working
        self.number, self.stage, self.participants = number, stage, participants
        self.rule = study.coverage or rounds.EVERY_SITE
        self.key = RoundKey(id, stage.round.number, stage.round.request) if stage.round else None
        self.born = now - stage.age_s
        self.seen = now
        self.published = stage.state == "published"
        self.answers: dict[str, Answer] = {}
        if self.published:
            self.answers = {
                site: participant.answer
                for site, participant in participants.items()
                if participant.answer is not None
            }
        else:
            self.answers = rounds.standing_answers(stage, participants)
        asked = (
            {site: participants[site].rows for site in rounds.asked(stage.round, participants)}
            if stage.round
            else {}
        )
        self.silent = {site for site in asked if site not in self.answers}
        task, step = (task_name(id, stage.round.number), stage.round.step) if stage.round else ("", "")
        self.stragglers = Stragglers(self.born, self.rule.wait_s, RoundPace(task, step, asked, now))
        self.awaited: set[str] = set()
        """Silent sites that were last found worth waiting for. There may be more."""
        self.met_at = math.inf
        """When the answers to its Score round were first seen to meet its rule."""
        self.is_blocked = False
        """It waits for no site that is working on it at a fair pace."""
        self.blocked_at = math.inf
        """When it first was, in this round."""
        self._earlier = Timing()
        self.is_timed_whole = step in ("", "profile")
        """Whether this coordinator has seen its plan from the first round."""
        self.is_late = self.published or self.revises is not None
        self.has_place = not self.is_late
        self.is_place_presumed = stage.round is not None
        """This coordinator did not see the round open, so the study asks for a place before the next."""
        self.wants_place = False
        """It gave its place up, and could now open another round."""
        self.has_requeued = False
        self.is_far_back = False
        """Enough of its owner's earlier studies are about to want a place, so no site need hurry for it."""
        self.need: Need = "spare" if self.is_late else "usual"
        self.weighed_at = -math.inf
        self._need_for: object = None
        untold = (site for site, each in participants.items() if each.table_rows or not each.pin)
        self._bounded_by = dict.fromkeys(
            untold if stage.round and stage.round.counts_cohorts else (), Entry()
        )
        """For each site that has not told its cohort's size, the registration in use."""
        self._asked, self._changes = asked.keys(), 0
        self.held_on: Basis | None = None
        """The round could not close on this basis, though it had seemed to, and waits for another."""
        self._held_until = math.inf
        self.shortfall: str | None = None
        """Why it could not."""
        self.counted = frozenset(self.answers if self.published else ())
        """The sites whose answers a version has counted. They are not asked again."""
        self.doubted_at = math.inf
        """When this coordinator first found that it lacked something of the round that others have had."""
        self._verdict: tuple[object, rounds.Verdict] = None, rounds.WAIT

    def follow(self, before: "ActiveStudy") -> None:
        """Keep what this coordinator timed of the stage before."""
        self.born = min(self.born, before.born)
        self.has_place &= before.has_place or self.key != before.key  # only with a place is a round opened
        self.is_place_presumed = before.is_place_presumed and self.key == before.key
        self.has_requeued = before.has_requeued or not before.has_place
        if (
            self.stage.planned_after != before.stage.planned_after
        ):  # a new plan is for the very sites that lagged
            return
        self._earlier, self.is_timed_whole = before.timing(self.seen), before.is_timed_whole
        if self.key != before.key:
            before.stragglers.next_round(self.stragglers.pace)
        self.stragglers = before.stragglers

    def timing(self, now: float) -> Timing:
        """So far, with the open round."""
        if (round := self.stage.round) is None:
            return self._earlier
        profile_s, planning_s, score_s, planning_rounds = self._earlier
        seconds = min(now, self.blocked_at) - self.seen
        if round.counts_cohorts:
            return self._earlier._replace(
                profile_s=profile_s + seconds * (not round.final), score_s=score_s + seconds * round.final
            )
        return Timing(profile_s, planning_s + seconds, score_s, planning_rounds + 1)

    def holding(self, stage: Stage) -> Stage:
        """What is written for a next stage that is pending."""
        return replace(self.revises, revision=stage, age_s=stage.age_s) if self.revises else stage

    @property
    def is_queued(self) -> bool:
        """A study that an earlier release left unfinished begins again."""
        return not self.published and (self.stage.round is None or self.stage.format < PROTOCOL)

    @property
    def deadline(self) -> float:
        return self.born + self.rule.wait_s

    def can_spare(self, sites: Collection[str]) -> bool:
        """Before Score, a site that has missed a round is not counted on."""
        is_final = self.stage.round is not None and self.stage.round.final
        missing = sites if is_final else {*sites, *self.stage.missed_planning}
        return rounds.can_spare(self.rule, self.participants, self.answers, missing)

    def basis(self, roster: Roster) -> Basis:
        withdrawn = frozenset(self._asked & roster.withdrawn) - (roster.may_be_back & self.silent)
        rejecting = frozenset(self._asked & roster.rejecting(self.id))
        doubted = (site for site in roster.unconfirmed if self.answers.get(site, _UNTOLD).summary)
        return Basis(self._changes, withdrawn, rejecting, frozenset(doubted) - withdrawn - rejecting)

    def answers_on(self, basis: Basis) -> dict[str, Answer]:
        """The answers, with none from a site that has withdrawn or rejected it, even if it had answered."""
        left = dict.fromkeys(basis.rejecting, REJECTED) | dict.fromkeys(basis.withdrawn, rounds.WITHDRAWN)
        return self.answers | {
            site: rounds.declined(self.answers.get(site), why) for site, why in left.items()
        }

    def unbounded(self, roster: Roster) -> list[str]:
        """The sites that have not told their cohorts' sizes, and have no bound from their latest tables."""
        return sorted(
            site
            for site, entry in self._bounded_by.items()
            if self.answers.get(site, _UNTOLD).cohort_rows is None and entry != roster.entry(site)
        )

    def take_bounds(self, bounded: Participants, entries: dict[str, Entry]) -> None:
        """`entries` are the registrations that the bounds come from."""
        self.participants, self._changes = self.participants | bounded, self._changes + 1
        self._bounded_by |= entries

    def stopgaps(self) -> set[str]:
        """The sites that have answered unsealed, and are asked again once they can seal."""
        return set() if self.published else {site for site, answer in self.answers.items() if answer.stopgap}

    def hold(self, basis: Basis, shortfall: str | None, until: float = math.inf) -> None:
        self.held_on, self.shortfall, self._held_until = basis, shortfall, until

    def verdict(self, basis: Basis, now: float) -> rounds.Verdict:
        """`rounds.decide`, cached, since hundreds of studies may be asked five times a second for days."""
        assert self.stage.round is not None
        if basis == self.held_on and now < self._held_until:
            return rounds.WAIT
        age_s = now - self.born
        if self._verdict[0] != (case := (basis, age_s >= self.rule.wait_s)):
            answers = self.answers_on(basis)
            verdict = rounds.decide(self.rule, self.stage.round, self.participants, answers, age_s)
            awaited = self.silent.intersection(self.stage.planned_for) - answers.keys()
            if verdict == rounds.CLOSE and awaited and not self.goes_on_without(awaited):
                verdict = rounds.WAIT
            self._verdict = case, verdict
        return self._verdict[1]

    def goes_on_without(self, sites: set[str]) -> bool:
        """A plan for a later version needs every contributor, and some late site that it could add."""
        if self.revises is None:
            return self.can_spare(sites)
        late = {*self.revises.absent}
        answers = (
            self.answers.get(site) or self.participants[site].answer for site in late - self.silent - sites
        )
        return sites <= late and any(answer and answer.summary for answer in answers)

    def weigh_need(self, able: frozenset[str]) -> bool:
        """Work out `need` from the silent sites that can answer, and say whether it has changed."""
        assert self.stage.round is not None
        before = self.need
        if self._need_for != (case := (able, self._changes)):
            self._need_for = case
            self.need = rounds.need(self.rule, self.stage.round, self.participants, self.answers, able)
        return self.need != before

    def hear(self, entry: AnswerEntry, now: float) -> None:
        """Takes in a change to the answer store. What a published version has counted never changes."""
        site = entry.site
        if site in self.counted or not (site in self.silent or site in self.answers):
            return
        self._changes += 1
        if entry.answer is None:
            self.answers.pop(site, None)
            self.silent.add(site)
            return
        if entry.answer.summary is not None and site in self.silent:
            self.stragglers.pace.summarised(site, entry.computed_s, now)
        self.answers[site] = entry.answer
        self.silent.discard(site)
        self.awaited.discard(site)
        self.stragglers.holding.discard(site)

    @property
    def has_news(self) -> bool:
        return len(self.answers) > len(self.counted)

    def _need_of(self, site: str) -> Need:
        """A planning round will close without a straggler, unless it cannot."""
        assert self.stage.round is not None
        if self.is_far_back:
            return "spare"
        is_left = site in self.stragglers.left_behind and site not in self.stage.planned_for
        return "spare" if is_left and not self.stage.round.final and self.need != "blocking" else self.need

    def task(self, site: str, committee: str | None) -> Task:
        assert self.stage.round is not None
        return Task(
            study=self.id,
            round=self.stage.round.number,
            step=self.stage.round.step,
            request=self.stage.round.request,
            owner=self.submitted.owner,
            title=self.submitted.title,
            final=self.stage.round.final,
            late=self.is_late,
            need=self._need_of(site),
            rows=self.participants[site].rows,
            pin=self.participants[site].pin,
            dry_run=self.submitted.dry_run,
            committee=committee,
            submitted=self.submitted.time,
            series=self.submitted.series,
            series_size=self.submitted.series_size,
        )
