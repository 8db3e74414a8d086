"""The messages between a site and a coordinator."""

import zlib
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from fedeffect.dictionary.declarations import Declarations
from fedeffect.dictionary.guesses import Guess
from fedeffect.wire.api import (
    MAX_COLUMNS,
    MAX_HELD_TASKS,
    MAX_JSON_BYTES,
    MAX_PENDING_STUDIES,
    MAX_TASKS,
    Count,
    HeldFor,
    Name,
    Seconds,
    Sentence,
    Trouble,
    Wire,
)
from fedeffect.wire.decisions import Lease, SealedPolicy, Tally


class Column(Wire, frozen=True):
    """A column that a site offers. `roles` are the uses that its policy allows; null allows all.

    `levels` are the text values that enough patients share to be named; `complete` says that next to
    nobody has another.
    """

    name: Name
    kind: Literal["number", "text", "blank", "date", "time"]
    levels: tuple[str, ...] = ()
    complete: bool = False
    roles: tuple[Name, ...] | None = None


class Registration(Wire, frozen=True):
    """What a site declares on joining, and again whenever its table or policy changes.

    `profile` is the standing profile: each column over the whole table, as far as a fixed room allows.
    `pairs` is its counts of rows that meet two conditions. The table has from `rows` to `most_rows`.
    A site of OMOP tables has no columns. Its rows are its people, and `concepts` counts its common concepts.
    `table` stands for this version of the table, and comes again with each answer that is computed from it.
    A site that an operator removed is refused until its `protocol` is at least the coordinators'.
    Only a site that keeps no log of decisions sends its `policy`.
    `declared` is what the hospital says that its columns mean, and `guesses` what it assumed to read them.
    """

    rows: Count
    columns: Annotated[tuple[Column, ...], Meta(max_length=MAX_COLUMNS)]
    profile: dict[Name, Any] = msgspec.field(default_factory=dict)
    pairs: Any = None
    concepts: Any = None
    extract_date: Annotated[str, Meta(max_length=40)] | None = None
    most_rows: Count | None = None
    table: Annotated[str, Meta(max_length=64)] | None = None
    protocol: Count = 1
    policy: SealedPolicy | msgspec.UnsetType | None = msgspec.UNSET
    declared: Declarations | None = None
    guesses: Annotated[tuple[Guess, ...], Meta(max_length=MAX_COLUMNS)] = ()


class Entry(Wire, frozen=True):
    """A site's latest record in the register: how many it has had, a hash of that one, and its rows.

    It `is_stale` if it was made under an earlier protocol, or before a restore.
    """

    number: int = 0
    digest: str = ""
    rows: int = 0
    most_rows: int | None = None
    is_stale: bool = False


class Registered(Wire, frozen=True):
    """If `withdrawn`, the registration was discarded: the site withdrew, and has not chosen to rejoin."""

    withdrawn: bool = False
    entry: Entry = Entry()


Doing = Literal["queued", "computing", "sending", "held", "stuck", "lacking"]


class Activity(Wire, frozen=True):
    """What a site is doing about a task. Nobody waits long for one that is `held` for approval.

    It is `sending` once its answer is computed, and `stuck` while a fault at the site keeps it from that.
    It is `lacking` if this machine has not the version of the table that the study began on.
    `computed_s` is given while it is `computing`, and leaves out any time in a queue or paused.
    It is `held_for` the `review` that its hospital gives every study, by the privacy `budget`, or until the
    hospital accepts the `coordinators`.
    """

    study: Name
    round: Count
    state: Doing
    computed_s: Seconds = 0.0
    held_for: HeldFor | None = None


class Poll(Wire, frozen=True):
    """A site's request for work, and its heartbeat: send the next as soon as one is answered.

    The answer comes at once if `cursor` is out of date, and otherwise within `MAX_HOLD_S`.
    `pinned` names the studies for which the site keeps a snapshot or working files.
    A site whose `protocol` is earlier than the coordinators' gets 426, and one with a later gets no tasks.
    `trouble` is what keeps it from some or all of its work, until the hospital mends it.
    `node` is drawn at random at each start, and tells this machine from a standby of the same site.
    It `stands_by` while another has the lease.
    """

    cursor: Annotated[str, Meta(max_length=64)] = ""
    activity: Annotated[tuple[Activity, ...], Meta(max_length=MAX_TASKS + MAX_HELD_TASKS)] = ()
    pinned: Annotated[tuple[Name, ...], Meta(max_length=MAX_PENDING_STUDIES)] = ()
    protocol: Count = 1
    trouble: Trouble | None = None
    node: Annotated[str, Meta(max_length=64)] = ""
    stands_by: bool = False


Need = Literal["blocking", "usual", "spare"]


class Task(Wire, frozen=True):
    """One round of one study, wanted from this site. `request` is the SHA-256 of the round's request.

    A `late` task belongs to a study that has published: it only adds a version, so it can wait.
    `pin` echoes the pin of the site's earlier answers to this study, if it gave any, so that even a site
    that has lost its disk can refuse to mix two versions of its table.
    `need` is `blocking` if the study waits for this site alone, and `spare` if no answer can hasten it.
    `rows` is the site's cohort, or the bound on it while the site has not said.
    `committee` is a digest of the coordinators' keys for sealed sums. Fetch them when it changes.
    `submitted` is the study's time. It tells the study from one of the same id that a restore has lost.
    `series` is the id of the study's series, which has `series_size` studies.
    """

    study: str
    round: int
    step: str
    request: str
    owner: str
    title: str = ""
    final: bool = False
    late: bool = False
    pin: str | None = None
    dry_run: bool = False
    need: Need = "usual"
    rows: int = 0
    committee: str | None = None
    submitted: float = 0.0
    series: str | None = None
    series_size: int = 1


class Work(Wire, frozen=True):
    """All that is wanted from the site now, oldest study first; not a list of changes.

    Stop a task that is no longer listed. One that is listed again after its answer was accepted needs
    the same answer again. `finished` are the pinned studies that have no more to ask of this site.
    Those that are `revisable` may yet be planned again for a late site, so keep their tables, and ask later.
    `registered` is false if the network has no registration for the site, which should then send one.
    So should a site whose `entry` is not the one that it was given, as after a restore or an upgrade.
    Answer only while `lease` is the one that an exchange gave this node. If it is `vacant`, ask for it.
    `protocol` is the coordinators'. A site with a later one must leave its tasks.
    No study that was submitted before the study `horizon` will ask this site for more.
    `covered` are the studies of the poll's `lacking` tasks that another machine of the site may yet answer.
    The site refuses the rest.
    `era`, `fork`, `may_be_old`, `voters` and `tally` are as in an exchange. Exchange again if either of the
    first two, or the count of revocations, is new.
    """

    cursor: str
    tasks: tuple[Task, ...] = ()
    finished: tuple[str, ...] = ()
    revisable: tuple[str, ...] = ()
    registered: bool = True
    lease: Lease = Lease()
    vacant: bool = False
    entry: Entry = Entry()
    protocol: int = 1
    horizon: str | None = None
    covered: tuple[str, ...] = ()
    era: str = ""
    fork: str = ""
    may_be_old: bool = False
    voters: tuple[str, ...] = ()
    tally: Tally | None = None


def unzipped(carried: bytes | None) -> bytes | None:
    """A request that came with its task. None if it is damaged or too large, and must be fetched."""
    stream = zlib.decompressobj(wbits=31)  # gzip
    try:
        request = stream.decompress(carried or b"", MAX_JSON_BYTES)
    except zlib.error:
        return None
    return request if stream.eof else None


COSTS_AT_ONCE = 8  # a judgement: a coordinator reads each one's request and summary


class Enquiry(Wire, frozen=True):
    """Asks for the site's own answers to the study `since` and all later ones, or to every study.

    `policy` is as in a registration. With `costs_of`, it asks for those studies alone, each with its `cost`.
    """

    since: Name | None = None
    policy: SealedPolicy | msgspec.UnsetType | None = msgspec.UNSET
    costs_of: Annotated[tuple[Name, ...], Meta(max_length=COSTS_AT_ONCE)] | msgspec.UnsetType = msgspec.UNSET


class ReceivedAnswer(Wire, frozen=True):
    """`summary` is a SHA-256, or null for a refusal. `note` is the round's step, or the refusal's reason."""

    study: str
    round: int
    analyst: str
    summary: str | None
    note: str


class AnsweredStudy(Wire, frozen=True):
    """A study that the site's patients decided an answer to, with all that its privacy budget counts.

    `cost` is what each kind of fact cost in an estimate, if that was asked for and can be worked out.
    """

    study: str
    analyst: str
    definition: dict[str, Any]
    submitted: float
    answer: Literal["estimate", "dry_run", "refusal"]
    cost: dict[str, Annotated[float, Meta(ge=0)]] | msgspec.UnsetType = msgspec.UNSET
    more_noise: tuple[Annotated[int, Meta(ge=1)], Annotated[int, Meta(ge=1)]] = (1, 1)
    """As its summary states it. `cost` does not allow for it."""


class Received(Wire, frozen=True):
    """The answers that rounds have counted. Pass `next` back as `since` for more; it is null at the end."""

    answers: tuple[ReceivedAnswer, ...] = ()
    studies: tuple[AnsweredStudy, ...] = ()
    next: str | None = None


class Extract(Wire, frozen=True):
    """The table behind an answer: the `table` of its registration, and its date."""

    table: str | None = None
    date: str | None = None


class Refusal(Wire, frozen=True):
    """A site's answer when it sends no summary. `cohort_rows` is an upper bound on its cohort.

    Without one, a site that is `not_estimable` counts at its table's size, unless it has told its cohort's.
    """

    status: Literal["declined", "not_estimable"]
    reason: Sentence
    cohort_rows: Count | None = None


class Receipt(Wire, frozen=True):
    """`closed` means that the round went on without this answer. In every case, stop sending it."""

    outcome: Literal["accepted", "duplicate", "closed"]
