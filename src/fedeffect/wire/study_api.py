"""The messages by which analysts submit studies and read them."""

from typing import Any, Literal

import msgspec

from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.study.pair import Pair
from fedeffect.wire.api import Delay, HeldFor, MemberState, Name, State, Wire


class Submission(Wire, frozen=True, forbid_unknown_fields=True):
    """A study to queue. `study` is its file as a JSON object. One owner's key names one study, for good."""

    key: Name
    study: dict[str, Any]
    dry_run: bool = False


Hold = Literal["queue", "profiles", "absent_sites", "slow_sites", "wait_s"]


class Progress(Wire, frozen=True):
    """Where a pending study is. `step` is "queued" until its first round opens.

    `delays` says why each site has not answered the round, for the largest `MAX_DELAYS` that have not.
    `stuck` gives the cause if coordinators keep failing to move it on. They go on trying.
    `shortfall` says why the answers so far give no estimate. It fails unless a silent site changes that.

    `done` is the share of the work of its `plan` that is done, from 0 to 1. `left_s` is a rough forecast of
    the seconds until it publishes, or null if there is none. `hold` is what keeps it from its usual pace: the
    `queue`, most sites' `profiles` being still unsent, `absent_sites` or `slow_sites` that it needs, or its
    rule's `wait_s`. `held_by` names up to `MAX_DELAYS` of those sites, each with what it is doing.
    `held_for` says why each site that is `held` in `delays` holds it: for the `review` that its hospital
    gives every study, by the privacy `budget`, or until the hospital accepts the `coordinators`.
    """

    step: str
    round: int = 0
    answered: int = 0
    asked: int = 0
    delays: dict[str, Delay] = msgspec.field(default_factory=dict)
    stuck: str | None = None
    shortfall: str | None = None
    done: float = 0.0
    plan: int = 1
    waited_s: float = 0.0
    left_s: float | None = None
    hold: Hold | None = None
    held_for: dict[str, HeldFor] = msgspec.field(default_factory=dict)
    held_by: dict[str, Delay] = msgspec.field(default_factory=dict)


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
    that were asked did. `unsealed` names those that put their own noise on sums which they could have sealed.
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
    unsealed: tuple[str, ...] = ()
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


class ArmCounts(Wire, frozen=True):
    """One arm's rows that are at risk of an outcome. `events` is null if they are too few to give."""

    rows: int
    events: int | None = None


class OutcomeFigures(Wire, frozen=True):
    """One outcome's row in a series' table."""

    outcome: str
    role: Literal["outcome", "secondary_outcome", "negative_control"]
    effect: Span | None = None
    risk_ratio: Span | None = None
    hazard_ratio: Span | None = None
    calibrated_risk_ratio: Span | None = None
    calibrated_hazard_ratio: Span | None = None
    treated: ArmCounts | None = None
    control: ArmCounts | None = None
    outcome_bounds: Bounds | None = None


class Check(Wire, frozen=True):
    """One of a study's diagnostics."""

    value: float
    passes: bool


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
    hazard_ratio: Span | None = None
    outcome_type: str | None = None
    outcomes: tuple[OutcomeFigures, ...] = ()
    """The study's own outcome, then its secondary ones, and then its negative controls."""
    rows_per_patient: int | None = None
    """The most for which one counts. It is null if none is known to have several, and no limit was set."""
    balance: Check | None = None
    """The largest standardised difference after weighting, of the covariates and of any history."""
    equipoise: Check | None = None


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
    pair: Pair | None = None
    """The arms that it compares, in a screen."""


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
    waiting_for: tuple[str, ...] = ()
    """The sites that its pending studies have asked, and that have yet to answer."""
    guesses: tuple[ListedGuess, ...] = ()
    """Those on which any of its studies rests."""


class SeriesFile(Wire, frozen=True):
    """A series as it was submitted. It is null if the study has none, or its file was not kept."""

    file: dict[str, Any] | None = None


class Listing(Wire, frozen=True):
    """Studies, newest first. Pass `before` back for the next page; it is null on the last."""

    studies: tuple[Status, ...]
    before: int | None = None
