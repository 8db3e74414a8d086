"""The rules of a round, as pure functions: when it closes, and what closing it records.

Nothing here reads a clock, a disk or a socket. Whether a silent site is still worth waiting for is
decided in `stragglers`.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.state.records import Answer, Participant, Participants, Round, Stage
from fedeffect.disclosure.sealing.totals import IMPOSSIBLE
from fedeffect.messages.protocol import MOST_UNPLANNED, UNFORESEEN, NonContributor
from fedeffect.study.model import Coverage
from fedeffect.study.spelling import some_of
from fedeffect.wire.site_api import Need, Refusal

EVERY_SITE = Coverage(wait_s=math.inf)
"""The rule of a study that states none."""

PLANNING_SHARE = 0.5
"""Only Score needs everyone. An earlier round can close once it has heard from this share of patients. It is
a judgement; journal/stragglers.md has the reason for a floor."""

MOST_EVER_MISSING = 2 / 3
"""Of the patients, whose sites missed any round of a plan. journal/the-long-tail.md has the trials."""

SWAYING_SHARE, LEAST_TO_OUTVOTE = 0.25, 3
"""Sites with over this share of the patients, which is a judgement, could change how another's coding is
judged. So could any that bring the sites up to this many."""

ABSENT = "It had not answered when this version was published."
OUTDATED = "It runs an older release of fedeffect, and can answer once it is upgraded."
HELD = "It held the study until its hospital approves it, or accepts the coordinators."
STUCK = "It is stuck until its hospital mends a fault. `fedeffect status` gives the cause."
WITHDRAWN = "It has withdrawn from the network."
REVISING = (
    "Late sites have answered, and the study's plan does not suit their patients. It is being planned again "
    "for its next version, which needs every site that has contributed."
)
NOT_REVISED = (
    "Late sites answered, but the study could not be planned again for them in time. Submit it again."
)
UNSUITED = "The study's plan did not suit its patients, so it awaits a version from a new plan."
BAD_ENVELOPES = Refusal(status="not_estimable", reason="The coordinators could not open its sealed summary.")
BAD_SUMS = Refusal(status="not_estimable", reason=IMPOSSIBLE)
MAX_NAMED = 8


@dataclass(frozen=True)
class Verdict:
    action: Literal["wait", "close", "fail"]
    reason: str | None = None


WAIT, CLOSE = Verdict("wait"), Verdict("close")


def asked(round: Round, participants: Participants) -> Collection[str]:
    return (
        participants.keys() if round.asked is None else [site for site in round.asked if site in participants]
    )


def decide(
    rule: Coverage, round: Round, participants: Participants, answers: Mapping[str, Answer], age_s: float
) -> Verdict:
    """What to do about an open round that no healthy site is still working on. It judges every version.

    Only the first and the last round can fail a study. A refusal in between says that the site is
    too small for that round, and it may still be scored.
    """
    silent = {site for site in asked(round, participants) if site not in answers}
    rows = _rows(participants, answers)
    refused = {site: a.refusal.reason for site, a in answers.items() if a.refusal is not None}
    if round.counts_cohorts and (shortfall := _shortfall(rule, rows, refused)):
        return Verdict("fail", f"The coverage rule cannot be met: {shortfall}. {_causes(refused)}")
    if not silent:
        return CLOSE
    if round.final or not answers:  # models are given up only for sites that the estimate can do without
        met = _shortfall(rule, rows, silent | refused.keys()) is None
        return CLOSE if met and rule.wait_s <= age_s and rule.wait_s < math.inf else WAIT
    if round.counts_cohorts and len(refused) == len(answers):
        return WAIT
    heard = _share(sum(rows.values()) - sum(rows[site] for site in silent), sum(rows.values()))
    return CLOSE if heard >= min(rule.min_patient_share, PLANNING_SHARE) else WAIT


def need(
    rule: Coverage,
    round: Round,
    participants: Participants,
    answers: Mapping[str, Answer],
    able: Collection[str],
) -> Need:
    """How much a waiting study needs the answers of the `able` sites, which are silent but could answer."""
    if decide(rule, round, participants, answers, math.inf) != WAIT:
        return "usual"
    hoped = {**answers, **dict.fromkeys(able, Answer())}
    return "spare" if decide(rule, round, participants, hoped, math.inf) == WAIT else "blocking"


def can_spare(
    rule: Coverage, participants: Participants, answers: Mapping[str, Answer], sites: Collection[str]
) -> bool:
    """Whether the rule would be met without these sites, once `wait_s` has passed."""
    unfit = {site for site, each in participants.items() if each.unfit}
    refused = {site for site, answer in answers.items() if answer.refusal}
    without = participants.keys() & {*sites, *unfit, *refused}
    return rule.wait_s < math.inf and _shortfall(rule, _rows(participants, answers), without) is None


def declined(answer: Answer | None, reason: str) -> Answer:
    """What stands for the answer of a site that has left the study. A cohort that it told still counts."""
    refusal = Refusal(status="declined", reason=reason)
    sent = answer and (answer.sent or Answer(answer.summary, answer.refusal))
    return replace(answer or Answer(), summary=None, refusal=refusal, sent=sent)


def version_gap_s(sites: int, version: int) -> float:
    """The least time between a version and the next, unless the next completes the study.

    A version's size and the number of late sites both grow with the network, and every version is kept for
    good. So the gap is nothing much at 40 sites. At 1,000 it starts at 100 s and more than doubles, so
    that a week of sites returning one by one makes a dozen versions.
    """
    return (sites / 100) ** 2 * (version - 1) * math.pow(1 + sites / 1000, version - 2)


def close(participants: Participants, answers: Mapping[str, Answer]) -> Participants:
    """The participant list after a round. A site's table is the one from which it first answered."""
    closed = {}
    for site, participant in participants.items():
        if (answer := answers.get(site)) is not None:
            if answer.extract and not participant.pin:
                date = answer.extract.date or participant.extract_date
                participant = replace(participant, table=answer.extract.table, extract_date=date)
            participant = replace(
                participant,
                rows=_cohort_rows(participant, answer),
                pin=participant.pin or answer.pin,
                table_rows=participant.table_rows if answer.cohort_rows is None else 0,
            )
        closed[site] = replace(participant, answer=answer)
    return closed


def before_matching(round: Round, participant: Participant, rows: int | None) -> int | None:
    """What a summary of so many rows counts for, since any other site counts at its whole cohort.

    A site that missed Profile has told no more than these, which can only understate the share covered.
    """
    if round.profile_weight is None or rows is None or participant.table_rows:
        return rows
    return max(rows, int(participant.rows * round.profile_weight))


def understated(
    rule: Coverage, round: Round, participants: Participants, answers: Mapping[str, Answer]
) -> set[str]:
    """The sites that have told only their matched rows, if their whole cohorts might meet the rule."""
    untold = {site for site, answer in answers.items() if answer.summary and participants[site].table_rows}
    hoped = {**answers, **dict.fromkeys(untold, Answer())}
    is_hopeful = round.profile_weight and decide(rule, round, participants, hoped, math.inf).action != "fail"
    return untold if is_hopeful else set()


def with_unfit(round: Round, participants: Participants) -> Participants:
    """Notes the refusals of a closed round that rest on this study's rows, and so hold for good.

    After Profile, that is known only of a cohort that is too small to count.
    """

    def holds(refusal: Refusal) -> bool:
        return _rests_on_rows(refusal) and (round.step == "profile" or refusal.cohort_rows == 0)

    return {
        site: replace(each, unfit=refusal)
        if each.pin and each.answer and (refusal := each.answer.refusal) and holds(refusal)
        else each
        for site, each in participants.items()
    }


def standing_answers(stage: Stage, participants: Participants) -> dict[str, Answer]:
    """The answers that a Score round opens with. Their sites are not asked.

    A refusal of an earlier Score round stands unless its site took part in planning again.
    """
    if stage.round is None or not stage.round.final:
        return {}
    answers, missed = {}, set(stage.missed_planning)
    for site, each in participants.items():
        if each.unfit:
            answers[site] = Answer(refusal=each.unfit, cohort_rows=each.unfit.cohort_rows)
        elif (first := each.first_score) and first.refusal and site in missed:
            answers[site] = first
    return answers


def refused_for_the_plan(stage: Stage, participants: Participants) -> set[str]:
    """The sites whose refusals of a closed Score round a plan that had heard them might lift.

    The plan has no place for their values. Or, before the first version, they may have been judged against
    too few others. No site has a second plan made for this.
    """
    late, willing, refusals = {*stage.missed_planning} - {*stage.planned_for}, {}, {}
    for site, each in participants.items():
        refusal = each.answer and each.answer.refusal
        if each.answer and not each.unfit and not (refusal and refusal.status == "declined"):
            willing[site] = each.rows
            if refusal and site in late and each.answer != each.first_score:
                refusals[site] = refusal.reason
    rows = [willing[site] for site in refusals if willing[site]]
    could_sway = sum(rows) > SWAYING_SHARE * sum(willing.values()) or (
        len(willing.keys() - late) < LEAST_TO_OUTVOTE <= len(willing)
    )
    if rows and could_sway and not stage.version:
        return {*refusals}
    return {site for site, reason in refusals.items() if UNFORESEEN in reason}


def to_plan_again(participants: Participants, unsuited: Collection[str]) -> Participants:
    """The list of a closed Score round, as a new plan begins with it.

    No refusal outlasts the plan if it was about that plan, or only stood for a withdrawal.
    """
    refused = unwilling(participants, participants.keys() - {*unsuited})
    return {
        site: replace(each, first_score=each.answer if site in refused else None)
        for site, each in participants.items()
    }


def never_suited(sites: Collection[str], misfits: Collection[str]) -> str:
    return (
        f"None of the study's plans suited {some_of(sorted(sites), MAX_NAMED)} ({', '.join(misfits)}), which "
        "declined a planning round again. `fedeffect site log` there gives the reason."
    )


def missed(round: Round, participants: Participants) -> set[str]:
    """The sites that a closed round asked in vain, for any reason but what their rows hold."""
    answers = ((site, participants[site].answer) for site in asked(round, participants))
    return {site for site, a in answers if a is None or (a.refusal and not _rests_on_rows(a.refusal))}


def unwilling(participants: Participants, sites: Collection[str]) -> set[str]:
    """Those of these sites that refused a closed round, other than by having withdrawn."""
    answers = ((site, participants[site].answer) for site in sites)
    return {site for site, a in answers if a and a.refusal and a.refusal.reason != WITHDRAWN}


def share_of(sites: Collection[str], participants: Participants) -> float:
    return _share(sum(participants[site].rows for site in sites), sum(p.rows for p in participants.values()))


def rested_on_most(stage: Stage, scored: Participants) -> bool:
    """Whether every round of its plan had most of these sites' patients, and enough of them were in all."""
    together, ever = (
        share_of(scored.keys() & each, scored) for each in (stage.missed_together, stage.missed_planning)
    )
    return together <= MOST_UNPLANNED and ever <= MOST_EVER_MISSING


def _rests_on_rows(refusal: Refusal) -> bool:
    return refusal.status == "not_estimable" and refusal not in (BAD_ENVELOPES, BAD_SUMS)


def unsealed(earlier: Collection[str], participants: Participants) -> tuple[str, ...]:
    """The sites that protected their own sums in an earlier round, or in the one that has closed."""
    latest = (site for site, each in participants.items() if each.answer and each.answer.unsealed)
    return tuple(sorted({*earlier, *latest}))


def summaries(participants: Participants) -> dict[str, str]:
    """The one summary of each site that sent one, in name order."""
    answers = ((site, participants[site].answer) for site in sorted(participants))
    return {site: answer.summary for site, answer in answers if answer and answer.summary}


def non_contributors(participants: Participants, excuses: Mapping[str, str]) -> list[NonContributor]:
    """Every other site, with its reason: between them, the two lists leave nobody out."""
    listed = []
    for site, participant in sorted(participants.items()):
        if participant.answer is None:
            reason = excuses.get(site, ABSENT)
            listed.append(NonContributor(site=site, status="absent", reason=reason, rows=participant.rows))
        elif (refusal := participant.answer.refusal) is not None:
            listed.append(
                NonContributor(site=site, status=refusal.status, reason=refusal.reason, rows=participant.rows)
            )
    return listed


class _Entry(msgspec.Struct, gc=False):
    site: str
    status: str
    reason: str | None


class _Entries(msgspec.Struct):
    sites: tuple[_Entry, ...] = ()


def set_aside(answers: Mapping[str, Answer], estimate: bytes) -> dict[str, Answer]:
    """The sites whose summaries the estimate could not use, as the refusals that they amount to."""
    return {
        entry.site: replace(
            answer, summary=None, refusal=Refusal(status="not_estimable", reason=entry.reason)
        )
        for entry in msgspec.json.decode(estimate, type=_Entries).sites
        if entry.status == "not_estimable" and entry.reason and (answer := answers[entry.site]).summary
    }


def may_recover(
    rule: Coverage, participants: Participants, answers: Mapping[str, Answer], judged: Mapping[str, Answer]
) -> bool:
    """Whether Score could yet meet its rule, though the combiner has set the `judged` sites aside.

    It did so by comparing them with those that it kept. The silent sites could overturn that only if they
    would add `SWAYING_SHARE` to either side.
    """
    rows = _rows(participants, answers)
    refused = {site for site, answer in answers.items() if answer.refusal}
    if _shortfall(rule, rows, refused | judged.keys()) is None:
        return True
    kept = answers.keys() - refused - judged.keys()
    silent, *sides = (sum(rows[site] for site in each) for each in (rows.keys() - answers, kept, judged))
    return silent > SWAYING_SHARE * min(sides) or len(kept) + len(judged) < LEAST_TO_OUTVOTE


def waiting_to_seal(short: Collection[str], unsealed: Collection[str]) -> str:
    return (
        f"The sealed sums of {some_of(sorted(short), MAX_NAMED)} cover too few patients to be opened alone. "
        f"They can share a total with {some_of(sorted(unsealed), MAX_NAMED)}, where the hospital must first "
        "accept the coordinators with `fedeffect site coordinators`."
    )


def _rows(participants: Participants, answers: Mapping[str, Answer]) -> dict[str, int]:
    return {site: _cohort_rows(participant, answers.get(site)) for site, participant in participants.items()}


def _cohort_rows(participant: Participant, answer: Answer | None) -> int:
    """The rows that a site counts for in the coverage rule. One that cannot count its cohort has found
    fault with the columns that select it, which makes its bound false, so its whole table counts."""
    if answer is not None and answer.cohort_rows is not None:
        return answer.cohort_rows
    is_unsound = (
        answer is not None and answer.refusal is not None and answer.refusal.status == "not_estimable"
    )
    return max(participant.rows, participant.table_rows) if is_unsound else participant.rows


def _share(part: int, whole: int) -> float:
    return part / whole if whole else 1.0


def _shortfall(rule: Coverage, rows: Mapping[str, int], without: Collection[str]) -> str | None:
    """How the rule is broken if just these sites do not contribute.

    A site that is known to have too few eligible patients to count is no part of the share of sites.
    """
    sites = len(rows) - len(without)
    counted = sites + sum(rows[site] > 0 for site in without)
    patients = _share(sum(n for site, n in rows.items() if site not in without), sum(rows.values()))
    if sites == 0:
        return "no site can contribute"
    if required := [site for site in rule.required if site in without]:
        return f"it requires {some_of(required, MAX_NAMED)}"
    if sites / counted < rule.min_site_share:
        return f"{sites} of {counted} sites can contribute, and it needs {100 * rule.min_site_share:.10g}%"
    if patients < rule.min_patient_share:
        return (
            f"the sites that can contribute hold {math.floor(patients * 1000) / 10:g}% of patients, "
            f"and it needs {100 * rule.min_patient_share:.10g}%"
        )
    return None


def with_causes(reason: str, answers: Mapping[str, Answer]) -> str:
    """Adds the sites' own reasons, if all of a round's answers were refusals."""
    refused = {site: a.refusal.reason for site, a in answers.items() if a.refusal}
    return f"{reason} {_causes(refused)}" if 0 < len(refused) == len(answers) else reason


def _causes(refused: Mapping[str, str]) -> str:
    sites_by_reason: dict[str, list[str]] = {}
    for site, reason in sorted(refused.items()):
        sites_by_reason.setdefault(reason, []).append(site)
    causes = (f"{some_of(sites, MAX_NAMED)}: {reason}" for reason, sites in sites_by_reason.items())
    return some_of(causes, MAX_NAMED, " ")
