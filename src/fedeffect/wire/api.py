"""The HTTP API: its limits, messages and routes. The OpenAPI file is generated from this module.

Every call is idempotent, so a client may repeat it on any coordinator, even on two at once.
"""

from typing import Annotated, Any, Literal
from urllib.parse import quote

import msgspec
from msgspec import Meta

from fedeffect.identity.addresses import Network, Replica

Role = Literal["coordinator", "site", "analyst", "auditor", "operator"]
State = Literal["pending", "published", "failed", "cancelled"]
MemberState = Literal[State, "unsubmitted"]
Delay = Literal["computing", "sending", "queued", "held", "stuck", "offline", "outdated", "withdrawn"]
Trouble = Literal["table", "disk_full", "disk", "policy", "machine"]

PROTOCOL = 4
"""The version of the rounds' messages. A release raises it if the one before could refuse or misread them.

A site answers only requests of its own protocol, and waits while the coordinators have another. A study that
an earlier protocol left unfinished is planned afresh. Its published versions stand, and can still be audited.
"""

# The limits bound what one caller can cost a coordinator. They are judgements, well above ordinary use.
MAX_JSON_BYTES = 1 << 20
MAX_SUMMARY_BYTES = 256 << 20
MAX_SITES = 5000
MAX_COLUMNS = 10_000
MAX_PENDING_STUDIES = 1000
MAX_PENDING_STUDIES_EACH = 400
MAX_DELAYS = 20
MAX_TASKS = 256
MAX_HELD_TASKS = 1000
MAX_LEAVINGS = 64
PAGE, MAX_PAGE = 50, 500
MAX_WAIT_S = 30.0
MAX_HOLD_S = 10.0
SECONDS_STEP = 0.25
"""A site rounds down the seconds that it has computed, to a multiple of this."""

SERIES_PREFIX = "series-"
"""A series' id starts with it, and no study's does."""

BEAT_HEADER = "Fedeffect-Beat"
BEAT_S = (0.15, 11.0)
"""The bounds of that header: how many seconds a site should let a call take before it checks with a ping."""
SLOW_HEADER = "Fedeffect-Slow"
"""Present if this coordinator is much slower than another. A caller should try the next one first."""
REVISION_HEADER = "Fedeffect-Revision"
"""Present once the coordinators have changed. A caller that is behind should ask for the network."""
MARK_HEADER = "Fedeffect-Mark"
"""How far the ledger had got. A caller sends the last one back, and a network that has lost it stops."""

Name = Annotated[str, Meta(min_length=1, max_length=256)]
Sentence = Annotated[str, Meta(max_length=1000)]
Count = Annotated[int, Meta(ge=0, le=1 << 40)]
Stamp = Annotated[int, Meta(ge=0, le=1 << 53)]
"""Orders a hospital's withdrawals and rejoinings: its clock in microseconds, or just after the last that its
machine knew of, if that is later. It is 0 if unknown."""
Seconds = Annotated[float, Meta(ge=0, le=1 << 40)]


class Wire(msgspec.Struct, frozen=True, kw_only=True):
    """A JSON message. Unknown fields are ignored, so that neighbouring releases can talk."""


class Problem(Wire, frozen=True):
    """The body of every error.

    400 bad input, 403 not allowed, 404 unknown, 409 conflicts with what is stored, 413 too large,
    429 the queue is full, 503 this coordinator cannot reach a majority (try another).
    """

    error: str


# Sites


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


class SealedPolicy(Wire, frozen=True):
    """A site's policy, which only that site can read.

    `key` names the secret, of which each machine may have its own. The highest `number` is kept for each.
    """

    number: Count
    content: bytes
    key: Annotated[str, Meta(max_length=64)] = ""


class Registration(Wire, frozen=True):
    """What a site declares on joining, and again whenever its table or policy changes.

    A site that withdrew itself stays out, unless `rejoin` is a value that it has never registered before,
    and `rejoined_at` is no earlier than any of its withdrawals. `left_at` names the one that it ended,
    and `left_before` the earlier ones that this machine knows of.
    `profile` is the standing profile: each column over the whole table, as far as a fixed room allows.
    `pairs` is its counts of rows that meet two conditions. The table has from `rows` to `most_rows`.
    `table` stands for this version of the table, and comes again with each answer that is computed from it.
    A site that an operator removed is refused until its `protocol` is at least the coordinators'.
    """

    rows: Count
    columns: Annotated[tuple[Column, ...], Meta(max_length=MAX_COLUMNS)]
    profile: dict[Name, Any] = {}
    pairs: Any = None
    extract_date: Annotated[str, Meta(max_length=40)] | None = None
    rejoin: Annotated[str, Meta(max_length=64)] | None = None
    rejoined_at: Stamp = 0
    left_at: Stamp = 0
    left_before: Annotated[tuple[Stamp, ...], Meta(max_length=MAX_LEAVINGS)] = ()
    most_rows: Count | None = None
    table: Annotated[str, Meta(max_length=64)] | None = None
    policy: SealedPolicy | None = None
    protocol: Count = 1


class Entry(Wire, frozen=True):
    """A site's latest record in the register: how many it has had, a hash of that one, and its rows."""

    number: int = 0
    digest: str = ""
    rows: int = 0


class Registered(Wire, frozen=True):
    """If `withdrawn`, the registration was discarded: the site withdrew, and has not chosen to rejoin."""

    withdrawn: bool = False
    left_at: Stamp = 0
    entry: Entry = Entry()


class Withdrawn(Wire, frozen=True):
    """`policies` has each kept policy's number and SHA-256 by its key, so a site can send a lost one."""

    policies: dict[str, tuple[Count, str]] | None = None


class Activity(Wire, frozen=True):
    """What a site is doing about a task. Nobody waits long for one that is `held` for approval.

    It is `sending` once its answer is computed, and `stuck` while a fault at the site keeps it from that.
    It is `lacking` if this machine has not the version of the table that the study began on.
    `computed_s` is given while it is `computing`, and leaves out any time in a queue or paused.
    """

    study: Name
    round: Count
    state: Literal["queued", "computing", "sending", "held", "stuck", "lacking"]
    computed_s: Seconds = 0.0


class Poll(Wire, frozen=True):
    """A site's request for work, and its heartbeat: send the next as soon as one is answered.

    The answer comes at once if `cursor` is out of date, and otherwise within `MAX_HOLD_S`.
    `pinned` names the studies for which the site keeps a snapshot or working files.
    The site is given only tasks of the `protocol` that it states.
    `trouble` is what keeps it from some or all of its work, until the hospital mends it.
    `node` is drawn at random at each start, and tells this machine from a standby of the same site.
    """

    cursor: Annotated[str, Meta(max_length=64)] = ""
    activity: Annotated[tuple[Activity, ...], Meta(max_length=MAX_TASKS + MAX_HELD_TASKS)] = ()
    pinned: Annotated[tuple[Name, ...], Meta(max_length=MAX_PENDING_STUDIES)] = ()
    protocol: Count = 1
    trouble: Trouble | None = None
    node: Annotated[str, Meta(max_length=64)] = ""


Need = Literal["blocking", "usual", "spare"]


class Task(Wire, frozen=True):
    """One round of one study, wanted from this site. `request` is the SHA-256 of the round's request.

    A `late` task belongs to a study that has published: it only adds a version, so it can wait.
    `pin` echoes the pin of the site's earlier answers to this study, if it gave any, so that even a site
    that has lost its disk can refuse to mix two versions of its table.
    `need` is `blocking` if the study waits for this site alone, and `spare` if no answer can hasten it.
    `rows` is the site's cohort, or the bound on it while the site has not said.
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


class Work(Wire, frozen=True):
    """All that is wanted from the site now, oldest study first; not a list of changes.

    Stop a task that is no longer listed. One that is listed again after its answer was accepted needs
    the same answer again. `finished` are the pinned studies that will never ask this site for more.
    `registered` is false if the network has no registration for the site, which should then send one.
    So should a site whose `entry` is not the one that it was given, as after the network is restored.
    `removed` says that an operator took it out. A node that was in contact then waits to be restarted.
    `just_removed` says that this happened while the poll was held, and `removed_long_ago` that it was
    before the last restore.
    `protocol` is the coordinators'. A site with a later one must leave its tasks.
    No study that was submitted before the study `horizon` will ask this site for more.
    `last_ended` is the newest study that is not pending. A standby may have answered it in the site's place.
    `requests` has, by hash, small requests of tasks that the poll did not name. Fetch any others.
    `covered` are the studies of the poll's `lacking` tasks that another machine of the site may yet answer.
    The site refuses the rest.
    """

    cursor: str
    tasks: tuple[Task, ...] = ()
    finished: tuple[str, ...] = ()
    registered: bool = True
    removed: bool = False
    just_removed: bool = False
    removed_long_ago: bool = False
    entry: Entry = Entry()
    protocol: int = 1
    horizon: str | None = None
    last_ended: str | None = None
    requests: dict[str, bytes] = {}
    covered: tuple[str, ...] = ()


class Enquiry(Wire, frozen=True):
    """Asks for the site's own answers to the study `since` and all later ones; without it, to every study.

    With `policy_only`, it asks for none, but for the hospital's last word. `rejoin` is as in a registration.
    So is `policy`, by which a site that is out, or cannot read its table, has a changed policy kept.
    The reply has the latest policy that was sealed under `key`.
    """

    since: Name | None = None
    policy_only: bool = False
    key: Annotated[str, Meta(max_length=64)] = ""
    policy: SealedPolicy | None = None
    rejoin: Annotated[str, Meta(max_length=64)] | None = None
    rejoined_at: Stamp = 0


class ReceivedAnswer(Wire, frozen=True):
    """`summary` is a SHA-256, or null for a refusal. `note` is the round's step, or the refusal's reason."""

    study: str
    round: int
    analyst: str
    summary: str | None
    note: str


class AnsweredStudy(Wire, frozen=True):
    """A study that the site's patients decided an answer to, with all that its privacy budget counts."""

    study: str
    analyst: str
    definition: dict[str, Any]
    submitted: float
    answer: Literal["estimate", "dry_run", "refusal"]


class Received(Wire, frozen=True):
    """The answers that rounds have counted. Pass `next` back as `since` for more; it is null at the end."""

    answers: tuple[ReceivedAnswer, ...] = ()
    studies: tuple[AnsweredStudy, ...] = ()
    next: str | None = None
    policy: SealedPolicy | None = None
    withdrawn: bool = False
    left_at: Stamp = 0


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


# Analysts


class Submission(Wire, frozen=True, forbid_unknown_fields=True):
    """A study to queue. `study` is its file as a JSON object. One owner's key names one study, for good."""

    key: Name
    study: dict[str, Any]
    dry_run: bool = False


class Progress(Wire, frozen=True):
    """Where a pending study is. `step` is "queued" until its first round opens.

    `delays` says why each site has not answered the round, for the largest `MAX_DELAYS` that have not.
    `stuck` gives the cause if coordinators keep failing to move it on. They go on trying.
    """

    step: str
    round: int = 0
    answered: int = 0
    asked: int = 0
    delays: dict[str, Delay] = {}
    stuck: str | None = None


class SiteCount(Wire, frozen=True):
    """One site's part of a dry run: its cohort's size and the rows lost on the way, or why not."""

    site: str
    status: Literal["included", "absent", "declined", "not_estimable"]
    reason: str | None = None
    rows: int | None = None
    treated: int | None = None
    control: int | None = None
    attrition: Any = None


class Status(Wire, frozen=True):
    """A study's state. A published result is this object with the estimate's fields beside it.

    `versions` counts the versions so far, and `closed` says that there will be no more. A finished
    dry run is `published`, with `counts` and `totals` in place of an estimate. `submitted` is in Unix
    seconds. `missed_planning` names the sites that did not answer a round that shaped the models; all others
    that were asked did.
    """

    study: str
    state: State
    title: str = ""
    owner: str = ""
    submitted: float = 0.0
    dry_run: bool = False
    waiting_for: tuple[str, ...] = ()
    reason: str | None = None
    progress: Progress | None = None
    versions: int = 0
    closed: bool = False
    counts: tuple[SiteCount, ...] | None = None
    totals: Any = None
    missed_planning: tuple[str, ...] = ()
    series: str | None = None


class Span(Wire, frozen=True):
    """An estimate with its 95% interval."""

    estimate: float
    low: float
    high: float


class Bounds(Wire, frozen=True):
    """A range with no estimate."""

    low: float
    high: float


class Figures(Wire, frozen=True):
    """A study's row in a comparison. A dry run has only the counts."""

    rows: int
    contributed: int
    sites: int
    effect: Span | None = None
    risk_ratio: Span | None = None
    warnings: tuple[str, ...] = ()
    digest: str | None = None
    face_value: Span | None = None
    whole_network: Bounds | None = None


class Member(Wire, frozen=True):
    """One study of a series. `changes` says how it differs from the first; `measure` names its effect."""

    name: str
    study: str
    state: MemberState
    changes: tuple[str, ...]
    measure: str
    reason: str | None = None
    version: int = 0
    figures: Figures | None = None
    is_open: bool = False
    """It has published, and late sites may add a version."""


class Series(Wire, frozen=True):
    """The studies of one file. It is `pending` while any is, and `published` once all are."""

    series: str
    state: MemberState
    title: str
    owner: str
    key: str
    submitted: float
    dry_run: bool
    members: tuple[Member, ...]


class Listing(Wire, frozen=True):
    """Studies, newest first. Pass `before` back for the next page; it is null on the last."""

    studies: tuple[Status, ...]
    before: int | None = None


class OfferedColumn(Wire, frozen=True):
    """A column in the network: its kinds (more than one is a fault), and who lacks it."""

    name: str
    kinds: tuple[str, ...]
    sites: int
    missing_at: tuple[str, ...]
    levels: tuple[str, ...] = ()


class Catalogue(Wire, frozen=True):
    columns: tuple[OfferedColumn, ...]


class SiteHealth(Wire, frozen=True):
    """A site's state. `silent_s` and `protocol` are null if no running coordinator has heard from it.

    A `stuck` site is heard, but cannot do some or all of its work, for the `reason` given.
    """

    site: str
    state: Literal["online", "stuck", "offline", "withdrawn", "revoked"]
    rows: int
    extract_date: str | None
    silent_s: float | None
    computing: int = 0
    queued: int = 0
    held: int = 0
    protocol: int | None = None
    reason: str | None = None


class Sites(Wire, frozen=True):
    sites: tuple[SiteHealth, ...]


# Operators


class Revocation(Wire, frozen=True):
    """Certificates to refuse from now on: by serial number in hexadecimal, or as ROLE/NAME/GENERATION.

    A member's certificates are of generation 0 until it is first revoked, then 1, and so on. The stored
    form ends in /ISSUER, which names the present authority, so that it says nothing of a later one's.
    """

    serials: Annotated[tuple[Name, ...], Meta(max_length=1000)] = ()
    members: Annotated[tuple[Name, ...], Meta(max_length=1000)] = ()
    reason: Sentence = ""


class Revoked(Wire, frozen=True):
    """All the certificates that are refused, as in `Revocation`."""

    serials: tuple[str, ...]
    members: tuple[str, ...] = ()


class Change(Wire, frozen=True):
    """All the coordinators that the network should have, in place of those of this revision.

    `signed_until` is a Unix time by which every certificate so far had been signed. If it is given, an older
    copy of the authority can still enrol a name that this adds again.
    """

    revision: int
    coordinators: tuple[Replica, ...]
    signed_until: Count = 0


class Tidings(Wire, frozen=True):
    """One coordinator's list of the coordinators, and those that it knows to have voted."""

    network: Network
    veterans: tuple[str, ...]


class Export(Wire, frozen=True):
    """One line of a study's export log."""

    role: Role
    name: str
    version: int
    time: float


class Exports(Wire, frozen=True):
    exports: tuple[Export, ...]


class Health(Wire, frozen=True):
    """A coordinator's health. Only one that has just reached a majority sends it; any other answers 503.

    `sick` names each coordinator that the network cannot count on, with the reason. Those who are
    `joining` have no vote yet, and those who are `leaving` still have one.
    """

    coordinator: str
    release: str
    replicas: int
    reachable: tuple[str, ...]
    sites_online: int
    pending_studies: int
    sick: dict[str, str] = {}
    joining: tuple[str, ...] = ()
    leaving: tuple[str, ...] = ()


class Done(Wire, frozen=True):
    """An empty answer. Any change that the call made is on a majority's disks."""


class Route(msgspec.Struct, frozen=True):
    """One call. `body` and `reply` are message types, or `bytes` for a file."""

    name: str
    method: str
    path: str
    roles: tuple[Role, ...]
    summary: str
    body: type | None = None
    reply: type = Done
    query: tuple[str, ...] = ()

    def url(self, **parts: str | int) -> str:
        return self.path.format(**{name: quote(str(part), safe="") for name, part in parts.items()})


_SITE: tuple[Role, ...] = ("site",)
_READERS: tuple[Role, ...] = ("analyst", "auditor", "operator")
_OWNERS: tuple[Role, ...] = ("analyst", "operator")
_STUDY = "/v1/studies/{study}"
_ROUND = _STUDY + "/rounds/{round}/{request}"

# fmt: off
REGISTER = Route("register", "PUT", "/v1/site", _SITE, "Join the network, or declare a new table.",
                 Registration, Registered)
ENQUIRE = Route("enquire", "POST", "/v1/site/answers", _SITE,
                "What the network holds from this site, to compare with its release log.", Enquiry, Received)
POLL = Route("poll", "POST", "/v1/site/work", _SITE, "Wait for work.", Poll, Work)
REQUEST = Route("request", "GET", _ROUND, _SITE,
                "The request of an open round. Check it against the task's hash.", None, bytes)
SUMMARY = Route("summary", "PUT", _ROUND + "/summary", _SITE,
                "Answer a round. Other bytes than were first sent get 409; a wrong shape gets 400.",
                bytes, Receipt, ("pin", "table", "extract_date", "computed_s"))
REFUSE = Route("refuse", "PUT", _ROUND + "/refusal", _SITE, "Answer a round with a refusal.",
               Refusal, Receipt, ("pin", "table", "extract_date"))
WITHDRAW = Route("withdraw", "DELETE", "/v1/sites/{site}", ("site", "operator"),
                 "Take a site out of the network: itself, until it chooses to rejoin; or any for an "
                 "operator, until it next registers.", None, Withdrawn, ("rejoin", "left_at"))

SUBMIT = Route("submit", "POST", "/v1/studies", ("analyst",),
               "Queue a study. The same key with another study gets 409.", Submission, Status)
LIST = Route("list", "GET", "/v1/studies", _READERS, "List studies.", None, Listing,
             ("limit", "before", "owner", "state"))
SHOW = Route("show", "GET", _STUDY, _READERS,
             "The latest acknowledged estimate, or an explicit pending state.", None, Status,
             ("version", "wait_s", "after"))
DEFINITION = Route("definition", "GET", _STUDY + "/definition", _READERS, "The study as submitted.",
                   None, dict)
ESTIMATE = Route("estimate", "GET", _STUDY + "/estimate", _READERS,
                 "The estimate's canonical bytes, whose SHA-256 is its digest.", None, bytes, ("version",))
BUNDLE = Route("bundle", "GET", _STUDY + "/bundle", ("analyst", "auditor"),
               "The estimate with all that is needed to recompute it. Owner and auditors only; logged.",
               None, bytes, ("version",))
EXPORTS = Route("exports", "GET", _STUDY + "/exports", _READERS, "Who has exported the study.",
                None, Exports)
CANCEL = Route("cancel", "POST", _STUDY + "/cancel", _OWNERS,
               "Stop a pending study. One that has published gets 409.", None, Status)
CLOSE = Route("close", "POST", _STUDY + "/close", _OWNERS,
              "Accept no more late sites for a published study.", None, Status)
SUBMIT_SERIES = Route("submit_series", "POST", "/v1/series", ("analyst",),
                      "Queue a study with its [outcomes] and [variants], or those of them that the same key "
                      "has not queued yet.", Submission, Series)
SHOW_SERIES = Route("show_series", "GET", "/v1/series/{series}", _READERS,
                    "The comparison of a series' studies, each at its latest version.", None, Series)
COLUMNS = Route("columns", "GET", "/v1/columns", _READERS, "The columns that sites offer.", None, Catalogue)
SITES = Route("sites", "GET", "/v1/sites", _READERS, "Each site's size and health.", None, Sites)

REVOKE = Route("revoke", "POST", "/v1/revocations", ("operator",),
               "Refuse certificates, on open connections too.", Revocation)
REVOKED = Route("revoked", "GET", "/v1/revocations", ("operator",), "What is refused.", None, Revoked)
HEALTH = Route("health", "GET", "/v1/health", (*_READERS, "site", "coordinator"),
               "Whether this coordinator can serve. A sick one answers 503.", None, Health)
COORDINATORS = Route("coordinators", "GET", "/v1/coordinators", HEALTH.roles,
                     "As health, but a sick coordinator answers too if it can serve.", None, Health)
NETWORK = Route("network", "GET", "/v1/network", HEALTH.roles, "The coordinators' addresses.", None, Network)
CHANGE = Route("change", "PUT", "/v1/network", ("operator",),
               "Add, move or remove coordinators. An outdated revision gets 409.", Change, Network)
TELL = Route("tell", "POST", "/v1/network", ("coordinator",),
             "Tell a coordinator that is not serving of the others, in case its list is outdated.", Tidings)
PING = Route("ping", "GET", "/v1/ping", (*_READERS, "site", "coordinator"),
             "Whether this coordinator believes that it can serve. It asks nobody, so it is quick.")
METRICS = Route("metrics", "GET", "/metrics", ("operator", "coordinator"), "Prometheus metrics.", None, str)
# fmt: on

ROUTES = tuple(value for value in tuple(globals().values()) if isinstance(value, Route))

QUERY: dict[str, tuple[Any, str]] = {
    "pin": (Annotated[str, Meta(max_length=64)], "Stands for the version of the table behind this answer."),
    "rejoin": (
        Annotated[str, Meta(max_length=64)],
        "The site's last `rejoin`, which can then bring it back no more.",
    ),
    "left_at": (Stamp, "When the hospital withdrew. A repeat does not undo a later rejoining."),
    "table": (Annotated[str, Meta(max_length=64)], "The `table` with which that version was registered."),
    "extract_date": (Annotated[str, Meta(max_length=40)], "The extract date of that version."),
    "computed_s": (Seconds, "How long the site computed it. Slow sites are told by their peers' times."),
    "limit": (Annotated[int, Meta(ge=1, le=MAX_PAGE)], f"Studies on a page; {PAGE} unless given."),
    "before": (int, "The `before` of the previous page."),
    "owner": (str, "Only this analyst's studies."),
    "state": (State, "Only studies in this state."),
    "version": (int, "A version of the estimate; the latest unless given."),
    "wait_s": (
        Annotated[float, Meta(ge=0)],
        f"Hold the call while the study is pending, for at most {MAX_WAIT_S:g} seconds.",
    ),
    "after": (int, "With `wait_s`: hold the call until a version later than this one, or until closed."),
}
