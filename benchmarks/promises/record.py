"""The record: gzipped JSON lines. Times are seconds since `Began`, on one monotonic clock."""

import gzip
import hashlib
import math
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, Self

import msgspec
from msgspec.structs import replace

from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.site.home import SiteHome

FILE, EPISODES = "record.jsonl.gz", "faults.jsonl"
LOGS = "logs"
_DISCARDED = re.compile(rb'"event":"plan discarded".*?"study":"(\w+)"')
"""A folder with SITE.json for each site, as `fedeffect site log --json` printed it after the run."""
NO_ANSWER = 0

Verb = Literal[
    "submit", "show", "estimate", "export", "exports", "cancel", "close", "list", "submit-series", "series"
]


def sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


class Part(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    pass


class Began(Part, frozen=True, tag=True):
    unix: float
    coordinators: tuple[str, ...]
    format: int = 1


class Posed(Part, frozen=True, tag=True):
    """A study, before it is sent. Its title is unique. `question` indexes `questions`.

    A study of a series is sent under the title `series`.
    """

    title: str
    key: str
    question: int
    seed: int
    coverage: dict[str, Any] | None = None
    probe: bool = False
    dry_run: bool = False
    series: str | None = None

    def bare(self) -> "Posed":
        """What a site is asked, which twins share."""
        return replace(self, title="", key="", coverage=None, series=None)


class SiteEntry(Part, frozen=True):
    site: str
    status: str
    reason: str | None = None
    rows: int | None = None
    expected_rows: int | None = None
    summary: str | None = None
    summary_bytes: int | None = None


class SubgroupEntry(Part, frozen=True):
    rows: int
    omitted: tuple[str, ...] = ()


class Transfer(Part, frozen=True):
    sites: tuple[str, ...]


class TableOne(Part, frozen=True):
    treated_rows: int
    control_rows: int


class Omission(Part, frozen=True):
    part: str
    sites: tuple[str, ...]


class Totals(Part, frozen=True):
    rows: int


class Standing(Part, frozen=True):
    plan: int = 1
    round: int = 0
    delays: dict[str, str] = msgspec.field(default_factory=dict)


class Content(Part, frozen=True, tag=True):
    """What is checked of an estimate, written once. `id` is a hash of all of it, as it was served."""

    id: str
    lacks: tuple[str, ...] = ()
    round: str = ""
    rows: int = 0
    effect: dict[str, float | None] | None = None
    whole_network: dict[str, float | None] | None = None
    warnings: tuple[str, ...] = ()
    sites: tuple[SiteEntry, ...] = ()
    subgroups: dict[str, SubgroupEntry] = msgspec.field(default_factory=dict)
    transfer: Transfer | None = None
    table_one: TableOne | None = None
    omissions: tuple[Omission, ...] = ()


class Seen(Part, frozen=True):
    """A study's status in an answer, with its estimate's `Content.id` if it came with one."""

    study: str
    state: str
    title: str = ""
    versions: int = 0
    closed: bool = False
    reason: str | None = None
    waiting_for: tuple[str, ...] = ()
    missed_planning: tuple[str, ...] = ()
    unsealed: tuple[str, ...] = ()
    version: int | None = None
    digest: str | None = None
    guesses: tuple[ListedGuess, ...] = ()
    content: str | None = None
    progress: Standing | None = None
    counts: tuple[SiteEntry, ...] | None = None
    totals: Totals | None = None


class Figures(Part, frozen=True):
    digest: str | None = None


class Member(Part, frozen=True):
    """A row of a series' table."""

    name: str
    study: str
    state: str
    version: int = 0
    figures: Figures | None = None


class Answer(Part, frozen=True):
    """`file` is the SHA-256 of an estimate's bytes or a bundle. `exports` are (name, version)."""

    seen: tuple[Seen, ...] = ()
    members: tuple[Member, ...] = ()
    file: str | None = None
    content: str | None = None
    exports: tuple[tuple[str, int], ...] = ()
    error: str | None = None


class Call(Part, frozen=True, tag=True):
    """`via` is the one coordinator asked, or None for the fail-over client."""

    verb: Verb
    actor: str
    member: str
    start: float
    end: float
    status: int
    via: str | None = None
    study: str | None = None
    title: str | None = None
    version: int | None = None
    answer: Answer = Answer()


class Audited(Part, frozen=True, tag=True):
    """What an offline audit made of the bundle with this hash. `due` is the summary that each table gives."""

    file: str
    study: str = ""
    version: int = 0
    digest: str = ""
    error: str | None = None
    due: dict[str, str] = msgspec.field(default_factory=dict)
    sealed: tuple[str, ...] = ()
    """Those of the summaries that are sealed."""


class Cold(Part, frozen=True, tag=True):
    """The estimate that a new network, with no faults and no other study, gives."""

    question: int
    seed: int
    digest: str
    content: Content
    unsealed: tuple[str, ...] = ()


class Stalled(Part, frozen=True, tag=True):
    """The recorder itself did not run, so a slow call then is not the network's fault."""

    start: float
    end: float


class Phase(Part, frozen=True, tag=True):
    name: Literal["settling", "sweeping", "done"]
    at: float


class Sent(Part, frozen=True, kw_only=True):
    """A line of a site's release log. `note` is a summary's step."""

    site: str = ""
    kind: str = "summary"
    study: str | None
    round: int | None
    sha256: str
    note: str
    recovered: bool = False
    is_sealed: bool = False
    """Its envelopes are the line before it."""


@dataclass(frozen=True)
class Episode:
    """One fault, in Unix time: it struck, it ended, and every coordinator served again."""

    kind: str
    victims: tuple[str, ...]
    start: float
    ended: float
    whole: float


@dataclass(frozen=True)
class Discarded:
    """The studies for which a coordinator logged that a plan did not suit a late site."""

    studies: frozenset[str]


@dataclass(frozen=True)
class Budgeted:
    """The `approval.budget` in a site's policy."""

    site: str
    budget: float


RESIZES = ("grow", "shrink", "lone-folder", "lone-home")
SEATING_S = 3.0
"""The coordinators record their seats a moment after they serve."""

Line = Began | Posed | Content | Call | Audited | Cold | Stalled | Phase


@dataclass
class Record:
    began: Began
    posed: dict[str, Posed] = field(default_factory=dict)
    contents: dict[str, Content] = field(default_factory=dict)
    calls: list[Call] = field(default_factory=list)
    audits: dict[str, Audited] = field(default_factory=dict)
    cold: dict[tuple[int, int], Cold] = field(default_factory=dict)
    stalls: list[Stalled] = field(default_factory=list)
    episodes: list[Episode] = field(default_factory=list)
    phases: dict[str, float] = field(default_factory=dict)
    sent: dict[tuple[str, str | None], list[Sent]] = field(default_factory=lambda: defaultdict(list))
    """The summaries in the release logs, by site and study."""
    discarded: Discarded | None = None
    """None if the nodes' own logs were not kept."""
    budgets: dict[str, float] = field(default_factory=dict)
    """For the sites whose policies were kept."""

    @classmethod
    def of(cls, lines: Iterable[Line | Episode | Sent | Discarded | Budgeted]) -> Self:
        began, *rest = lines
        assert isinstance(began, Began)
        record = cls(began)
        with_envelopes = set()
        for line in rest:
            match line:
                case Posed():
                    record.posed[line.title] = line
                case Content():
                    record.contents[line.id] = line
                case Call():
                    record.calls.append(line)
                case Audited():
                    record.audits[line.file] = line
                case Cold():
                    record.cold[line.question, line.seed] = line
                case Stalled():
                    record.stalls.append(line)
                case Phase():
                    record.phases[line.name] = line.at
                case Discarded():
                    record.discarded = line
                case Budgeted():
                    record.budgets[line.site] = line.budget
                case Episode():
                    record.episodes.append(line)
                case Sent(kind="envelopes"):
                    with_envelopes.add((line.site, line.study, line.round))
                case Sent(kind="summary"):
                    task = line.site, line.study, line.round
                    record.sent[line.site, line.study].append(replace(line, is_sealed=task in with_envelopes))
                    with_envelopes.discard(task)
        return record

    def first_resized(self) -> float:
        """When a coordinator was first added or removed. No hospital here accepts the new list."""
        starts = (each.start - self.began.unix for each in self.episodes if each.kind in RESIZES)
        return min(starts, default=math.inf)

    def overlaps_a_resize(self, call: Call, sent_at: float) -> bool:
        """Whether the list was other than the accepted one, between a study's submission and this call."""
        start, end = self.began.unix + sent_at, self.began.unix + call.end
        resizes = (each for each in self.episodes if each.kind in RESIZES)
        return any(each.start <= end and start <= each.whole + SEATING_S for each in resizes)

    def sightings(self) -> dict[str, list[tuple[Call, Seen]]]:
        """By study, every status that any answer held. Studies from before this run are left out."""
        found = defaultdict(list)
        for call in self.calls:
            for seen in call.answer.seen:
                found[seen.study].append((call, seen))
        return {
            study: sightings
            for study, sightings in found.items()
            if any(seen.title in self.posed for _, seen in sightings)
        }

    def first_sent(self) -> dict[str, float]:
        """By title, when each study was first sent."""
        sent: dict[str | None, float] = {}
        for call in sorted(self.calls, key=lambda call: call.start):
            sent.setdefault(call.title, call.start)
        return {title: sent.get(posed.series or title, math.inf) for title, posed in self.posed.items()}

    def when(self, call: Call) -> str:
        """Enough to find a call in the coordinators' logs."""
        start, end = self.began.unix + call.start, self.began.unix + call.end
        return f"{call.actor}'s {call.verb} via {call.via or 'any'} at {start:.3f}-{end:.3f}"


def read_lines(folder: Path) -> list[Line | Episode | Sent | Discarded | Budgeted]:
    """The record and the sites' release logs, with the faults and the nodes' own logs if they were kept."""
    decoder, faults = msgspec.json.Decoder(Line), folder / EPISODES
    episodes = msgspec.json.Decoder(Episode).decode_lines(faults.read_bytes()) if faults.exists() else []
    sent = [
        msgspec.structs.replace(line, site=log.stem)
        for log in (folder / LOGS).glob("*.json")
        for line in msgspec.json.decode(log.read_bytes(), type=list[Sent])
    ]
    logs = [log.read_bytes() for log in folder.rglob("*.log")]
    studies = (study for log in logs for study in _DISCARDED.findall(log))
    discarded = [Discarded(frozenset(study.decode() for study in studies))] if logs else []
    policies = folder.glob("fleet/nodes/*/policy.toml")
    budgets = [
        Budgeted(each.parent.name, SiteHome(each.parent).policy().approval.budget) for each in policies
    ]
    with gzip.open(folder / FILE) as file:
        return [*map(decoder.decode, file), *episodes, *sent, *discarded, *budgets]
