"""What coordinators store in the ledger. A field keeps the stored name that its first release gave it.

    site/NAME/N      a site's Nth registration
    decision/NAME/ID an entry of its log of decisions
    turn/NAME/N      the Nth node to answer for it
    fenced/NAME/LOG  no version that was begun before that log's withdrawal can still be written
    restored/ERA     the hospitals' decisions have been gathered after that restore
    watched/FORK     a site kept watch until the ledger had started again, from disks or a backup
    ran-on/FORK/SITE the site ran throughout, though it may have heard nothing
    revoked/HASH     certificates that are refused
    renewed/SERIAL/T that certificate has been renewed until at least the Unix time T
    dictionary/N     the data dictionary's Nth edition
    study/ID         a submission
    series/ID        the studies that were submitted in one file
    stage/ID/N       the study's Nth stage
    batch/ID/.../N   more batches of the sealed answers to one of its rounds
    committee/N      the coordinators' keys for sealed sums
    age/ID/SECONDS   it has been open for at least so long
    lists/ID         the packs of its fitting rounds' lists of answers
    tidied/ID        its earlier rounds' files have been let go
    tidied/ID/N      and so have those of the plan that began after its Nth stage
    export/ID/NONCE  one export of a bundle

Each stage is the study's whole state, and is written once. So every race (two drivers, or a
cancellation against a publication) is a race for one key, and the loser simply reads the winner.
Whatever grows with the number of sites is in a file, which the record names by its hash.
"""

from typing import TYPE_CHECKING, Any, Literal, NamedTuple

import msgspec

from fedeffect.dictionary.declarations import Declarations
from fedeffect.dictionary.guesses import Guess, ListedGuess
from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.messages.cohort.concept_counts import ConceptCounts
from fedeffect.wire.api import PROTOCOL, State
from fedeffect.wire.decisions import Decision
from fedeffect.wire.site_api import Extract, Refusal
from fedeffect.wire.study_api import SiteCount

if TYPE_CHECKING:  # workers read these records, and the ledger would bring them an HTTP server
    from fedeffect.ledger import View

SITES, REVOKED, STUDIES, STAGES, EXPORTS = "site/", "revoked/", "study/", "stage/", "export/"
TIDIED, AGES, FENCED = "tidied/", "age/", "fenced/"
DECISIONS, TURNS, RESTORED = "decision/", "turn/", "restored/"
BATCHES, COMMITTEES = "batch/", "committee/"
WATCHED, WITNESSES, RAN_ON, CONFIRMED = "watched/", "witness/", "ran-on/", "confirmed/"
RENEWED, LISTS, NETWORKS = "renewed/", "lists/", "network/"
RESTATED = "Revoked before a restore."
"""The reason of a revocation that a coordinator has written again, from its home."""


class StoredRecord(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1


class Counted(msgspec.Struct, frozen=True):
    """A dry run's result. Releases up to 0.2.0 stored the list of sites alone."""

    sites: tuple[SiteCount, ...]
    totals: Any = None

    @classmethod
    def decode(cls, content: bytes) -> "Counted":
        stored = msgspec.json.decode(content, type=Counted | tuple[SiteCount, ...])
        return stored if isinstance(stored, Counted) else cls(stored)


class SiteMembership(StoredRecord, frozen=True, kw_only=True):
    """`columns` stays undecoded, as most sites declare the same ones, and `profile` until a study needs it.

    `earlier_decisions` reads the further fields that releases up to 0.4.0 stored here.
    """

    rows: int
    extract_date: str | None
    columns: msgspec.Raw
    profile: dict[str, msgspec.Raw] = {}
    pairs: msgspec.Raw = msgspec.Raw(b"null")
    most_rows: int | None = None
    table: str | None = None
    concepts: msgspec.Raw = msgspec.Raw(b"null")
    declared: Declarations | None = None
    guesses: tuple[Guess, ...] = ()
    protocol: int = 0
    """The earlier of the site's and the coordinator's. One that is earlier still ignored the later fields."""
    era: str = msgspec.field(default="", name="after_restore")
    """The last restore before it was made."""

    @property
    def is_omop(self) -> bool:
        return self.concepts != msgspec.Raw(b"null")

    def concept_counts(self) -> ConceptCounts | None:
        return msgspec.json.decode(self.concepts, type=ConceptCounts | None)


class SiteDecision(NamedTuple):
    site: str
    entry: Decision

    @property
    def key(self) -> str:
        return f"{DECISIONS}{self.site}/{self.entry.id}"


class Submitted(StoredRecord, frozen=True, kw_only=True):
    """`place` orders the queue without a clock; `time` is only ever shown, or used to close old studies."""

    owner: str
    title: str
    study: msgspec.Raw
    dry_run: bool
    participant_list: str = msgspec.field(name="roll")
    place: int
    time: float
    series: str | None = None
    series_size: int = 1
    dictionary: Dictionary = NOTHING_DECLARED
    """The network's entries for its columns when it was submitted."""
    guesses: tuple[ListedGuess, ...] | msgspec.UnsetType = msgspec.UNSET
    """Only release 0.7.0 stored these here, and it added the hospitals' declarations to `dictionary`."""
    protocol: int = 0
    """The coordinator's, from protocol 8 on."""

    @property
    def is_from_before_070(self) -> bool:
        return not self.protocol and self.guesses is msgspec.UNSET


class Answer(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A site's one answer to one round: a summary's hash, or a refusal."""

    summary: str | None = None
    refusal: Refusal | None = None
    cohort_rows: int | None = None
    pin: str | None = None
    extract: Extract | None = None
    unsealed: bool = False
    """The round has a sealed layout, and the site protected its own sums."""
    stopgap: str | None = None
    """If it would rather have sealed them: the `circumstances` in which it could not."""
    sent: "Answer | None" = None
    """If this only stands for its having left the study: the summary or the refusal that it had sent."""

    def says_the_same(self, other: "Answer") -> bool:
        return (self.summary, self.refusal) == (other.summary, other.refusal)

    def in_brief(self) -> "Answer":
        """Without what a participant list says of a summary's table."""
        return Answer(self.summary) if self.summary else self


class Participant(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A site in a study. `rows` is its cohort's size once that is known, and a bound on it until then."""

    rows: int
    extract_date: str | None = None
    pin: str | None = None
    answer: Answer | None = None
    table_rows: int = 0
    """The most rows in its whole table, for as long as `rows` is only a bound."""
    table: str | None = None
    """Names the registration of the table that its pin stands for."""
    unfit: Refusal | None = None
    """Why that table cannot contribute, if an earlier round found so. Score does not ask it."""
    first_score: Answer | None = None
    """Its refusal of the Score round after which the study was planned again."""
    reading: str | None = None
    """A mark of how the plan tells it to read its table."""
    other_units: tuple[tuple[str, str], ...] = ()
    """Each table and column of its that any plan has taken to be in other units."""


Participants = dict[str, Participant]


class ParticipantList(StoredRecord, frozen=True, kw_only=True):
    """A file: every site in the study, with its answer to the last Profile or Score round that closed."""

    participants: Participants = msgspec.field(name="seats")


class Round(msgspec.Struct, frozen=True, omit_defaults=True):
    """Stage N opens round N. `request` and `memo` are files."""

    number: int
    step: str
    request: str
    memo: str
    asked: tuple[str, ...] | None
    final: bool
    sealed: bool = False
    """Its request has a sealed layout."""
    follows_suppressed: bool = msgspec.field(default=False, name="scant")
    """It is Score, and the sealed totals of the round before were all under the floor."""
    profile_weight: float | None = None
    """If it is Score, and its summaries count only the rows that matching or trimming leaves: what each row
    that a site counted in Profile stands for in the coverage rule."""

    @property
    def counts_cohorts(self) -> bool:
        """Whether every site is asked, and its answer tells its cohort's size or why it has none."""
        return self.final or self.step == "profile"


class Stage(msgspec.Struct, frozen=True, kw_only=True):
    """`age_s` is the time since submission that coordinators have seen pass, on their own timers.

    `result` is a file: the estimate, or a dry run's counts. A published study keeps its last round
    open to late sites until it is `closed`. `format` is the protocol of the round's request.
    """

    format: int = 1
    state: State
    participant_list: str = msgspec.field(name="roll")
    age_s: float = 0.0
    round: Round | None = None
    version: int = 0
    result: str | None = None
    opening: str | None = None
    """The file that opens the sealed summaries behind `result`."""
    guesses: tuple[ListedGuess, ...] = ()
    """Those that `result` rests on."""
    sites: int = 0
    absent: tuple[str, ...] = ()
    """How many sites `result` lists, and those of them that had not answered."""
    packs: tuple[str, ...] = ()
    """The files that hold its small summaries. Any other summary is a file of its own."""
    answers: str | None = None
    """A file of the answers to the latest round between Profile and Score. It has a participant list's
    form."""
    closed: bool = False
    reason: str | None = None
    missed_planning: tuple[str, ...] = ()
    """The sites that were asked in a round before Score, and had declined or not answered when it closed."""
    missed_together: tuple[str, ...] = ()
    """Those of them that missed the round which lacked the most patients."""
    declined_planning: tuple[str, ...] = ()
    """Those of them that were there, and refused."""
    unsealed: tuple[str, ...] = ()
    """The sites that have sent an `unsealed` answer to any round."""
    plans: int = 1
    """How many plans it has had since its latest version's, which is among them, up to `MOST_PLANS`."""
    planned_for: tuple[str, ...] = ()
    """The sites that its rounds wait for, since an earlier plan did not suit the patients who were scored."""
    planned_after: int = 0
    """The number of the stage at which that was found."""
    revision: "Stage | None" = None
    """If it had published by then: the pending stage of the new plan, while this version stands."""

    @property
    def working(self) -> "Stage":
        """The stage whose round sites answer."""
        return self.revision or self

    def counted_since(self, before: "Stage") -> str | None:
        """The file of the answers that this stage counts, if it has closed the round of the stage before."""
        if self.round and before.round and self.round.number < before.round.number:
            return None  # a revision was given up
        if self.answers not in (None, before.answers):
            return self.answers
        return None if self.participant_list == before.participant_list else self.participant_list

    def ended(self, state: State, reason: str | None = None) -> "Stage":
        return msgspec.structs.replace(self, state=state, reason=reason, closed=True, revision=None)


def study_id(owner: str, key: str) -> str:
    """A study's id. It follows from the key, so a repeated submission races for the same record."""
    return sha256(canonical_json([owner, key]))[:20]


def site_key(site: str, number: int) -> str:
    return f"{SITES}{site}/{number:08d}"


def turn_key(site: str, number: int) -> str:
    return f"{TURNS}{site}/{number:08d}"


def stage_key(study: str, number: int) -> str:
    return f"{STAGES}{study}/{number:06d}"


def tidied_key(study: str, stage: Stage) -> str:
    return f"{TIDIED}{study}/{stage.planned_after:06d}" if stage.planned_after else TIDIED + study


def committee_key(number: int) -> str:
    return f"{COMMITTEES}{number:08d}"


def age_key(study: str, age_s: float) -> str:
    return f"{AGES}{study}/{int(age_s):010d}"


def noted_age_s(view: "View", study: str) -> int:
    notes = view.scan(f"{AGES}{study}/", limit=1, reverse=True)
    return max((int(key.rpartition("/")[2]) for key, _ in notes), default=0)


def packs_of_lists(view: "View", study: str) -> tuple[str, ...]:
    return msgspec.json.decode(view.get(LISTS + study) or b"[]", type=tuple[str, ...])


def encode(record: msgspec.Struct) -> bytes:
    return msgspec.json.encode(record, order="deterministic")


decode_submitted = msgspec.json.Decoder(Submitted).decode


def decode_stage(value: bytes) -> Stage:
    """Raises for a stage of a later protocol, so that an outdated coordinator cannot misjudge a round."""
    stage = msgspec.json.decode(value, type=Stage)
    if stage.format > PROTOCOL:
        raise RuntimeError("The other coordinators have moved to a later release. Upgrade this one.")
    return stage


def last_stage(view: "View", study: str) -> tuple[int, Stage] | None:
    for key, value in view.scan(f"{STAGES}{study}/", limit=1, reverse=True):
        return int(key.rpartition("/")[2]), decode_stage(value)
    return None


def latest_stage(view: "View", study: str, submitted: Submitted) -> tuple[int, Stage]:
    """The study's current stage and its number. Stage 0 is the queue, and has no record."""
    return last_stage(view, study) or (0, Stage(state="pending", participant_list=submitted.participant_list))


def stages_of(view: "View", study: str) -> list[Stage]:
    return [decode_stage(value) for _, value in view.scan(f"{STAGES}{study}/")]


def lists_of(stages: list[Stage]) -> list[str]:
    return sorted({stage.answers for stage in stages if stage.answers})


def stage_of_version(view: "View", study: str, version: int) -> Stage | None:
    return next(
        (stage for stage in stages_of(view, study) if stage.version == version and stage.result), None
    )
