"""One stage of a study that can still change, with the answers that its open round has so far."""

import math
from collections.abc import Callable, Iterable

from fedeffect.coordinator.cluster.presence import Presence, task_name
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.stragglers import StragglerDetector
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.records import Answer, Participant, Participants, Stage, Submitted
from fedeffect.study.model import Question, Study
from fedeffect.wire.api import Need, Task

BOUNDS_AT_ONCE = 50
"""Cohorts that are bounded in one step. Each takes about a millisecond of the event loop
(journal/own-slowness.md)."""
_UNTOLD = Answer()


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
        self.number, self.stage, self.participants = number, stage, participants
        self.rule = study.coverage or rounds.EVERY_SITE
        self.key = RoundKey(id, stage.round.number, stage.round.request) if stage.round else None
        self.born = now - stage.age_s
        self.seen = now
        self.published = stage.state == "published"
        self.answers: dict[str, Answer] = {}
        self.first_late_answer = math.inf
        self.expected_at = -math.inf
        """When some silent site was last found to be worth waiting for."""
        if self.published:
            self.answers = {
                site: participant.answer
                for site, participant in participants.items()
                if participant.answer is not None
            }
        asked = (
            {site: participants[site].rows for site in rounds.asked(stage.round, participants)}
            if stage.round
            else {}
        )
        self.silent = {site for site in asked if site not in self.answers}
        self.stragglers = StragglerDetector(
            task_name(id, stage.round.number if stage.round else 0),
            asked,
            self.rule.wait_s,
            now,
            step=stage.round.step if stage.round else "",
        )
        self.has_place = not self.published
        self.need: Need = "spare" if self.published else "usual"
        self.able: frozenset[str] = frozenset()
        """The silent sites that could answer, as of `weighed_at`."""
        self.weighed_at = -math.inf
        self._need_for: object = None
        self._unbounded = {*participants} if stage.round and stage.round.step == "profile" else set()
        self._counted = frozenset(self.answers)
        self._verdict: tuple[object, rounds.Verdict] = None, rounds.WAIT

    def follow(self, before: "ActiveStudy") -> None:
        """Keep what this coordinator timed of the stage before."""
        self.born = min(self.born, before.born)
        self.has_place &= before.has_place
        if self.key == before.key:
            self.stragglers = before.stragglers

    def answers_with(self, withdrawn: Iterable[str]) -> dict[str, Answer]:
        return self.answers | dict.fromkeys(withdrawn, rounds.WITHDRAWN)

    def bound_unknown(self, bounded: Callable[[Question, str], Participant]) -> bool:
        """Bound some more of the cohorts that Profile has not been told, and say whether that was all.

        Doing it for every site, on submission, would take a second at 1,000 sites.
        """
        unknown = sorted(s for s in self._unbounded if self.answers.get(s, _UNTOLD).cohort_rows is None)
        if batch := unknown[:BOUNDS_AT_ONCE]:
            question = self.study.question()
            self.participants = self.participants | {site: bounded(question, site) for site in batch}
            self._unbounded.difference_update(batch)
        return batch == unknown

    def verdict(self, withdrawn: frozenset[str], now: float) -> rounds.Verdict:
        """`rounds.decide`, cached, since hundreds of studies may be asked five times a second for days."""
        assert self.stage.round is not None
        age_s = now - self.born
        if self._verdict[0] != (case := (withdrawn, age_s >= self.rule.wait_s)):
            answers = self.answers_with(withdrawn)
            self._verdict = (
                case,
                rounds.decide(self.rule, self.stage.round, self.participants, answers, age_s),
            )
        return self._verdict[1]

    def weigh_need(self, able: frozenset[str]) -> bool:
        """Work out `need` from the silent sites that can answer, and say whether it has changed."""
        assert self.stage.round is not None
        before = self.need
        if self._need_for != (case := (able, len(self.answers))):
            self._need_for = case
            self.need = rounds.need(self.rule, self.stage.round, self.participants, self.answers, able)
        return self.need != before

    def wait_for_more(self) -> None:
        """The answers so far seemed to meet the rule, but too few of them could be used."""
        self._verdict = self._verdict[0], rounds.WAIT

    def hear(self, entry: AnswerEntry, presence: Presence, now: float) -> None:
        """Takes in a change to the answer store. What a published version has counted never changes."""
        site = entry.site
        if site in self._counted or not (site in self.silent or site in self.answers):
            return
        self._verdict = None, rounds.WAIT
        if entry.answer is None:
            self.answers.pop(site, None)
            self.silent.add(site)
            return
        if entry.answer.summary is not None and site in self.silent:
            self.stragglers.summarised(site, entry.computed_s, presence, now)
        self.answers[site] = entry.answer
        self.silent.discard(site)
        self.first_late_answer = min(self.first_late_answer, now)

    @property
    def has_news(self) -> bool:
        return len(self.answers) > len(self._counted)

    def task(self, site: str) -> Task:
        assert self.stage.round is not None
        return Task(
            study=self.id,
            round=self.stage.round.number,
            step=self.stage.round.step,
            request=self.stage.round.request,
            owner=self.submitted.owner,
            title=self.submitted.title,
            final=self.stage.round.final,
            late=self.published,
            need=self.need,
            rows=self.participants[site].rows,
            pin=self.participants[site].pin,
            dry_run=self.submitted.dry_run,
        )
