"""How numbers, names and times read. The terminal, the console and notebooks all use these."""

import math
import re
from datetime import UTC, datetime
from typing import TYPE_CHECKING, NamedTuple, Protocol

from fedeffect.wire.api import PROTOCOL

if TYPE_CHECKING:
    from fedeffect.study.model import Coverage
    from fedeffect.wire.network_api import SiteHealth

NOTHING = "\N{EN DASH}"
CONTRIBUTED = ("included", "discordant")
POPULATIONS = {
    "ate": "in all patients",
    "att": "in the treated",
    "overlap": "in patients likely to get either treatment",
}
"""By estimand, as they follow the word "effect"."""

_STEPS = {
    "queued": "Queued",
    "profile": "Counting the cohort",
    "map": "Learning shared features",
    "fit": "Fitting the models",
    "learn": "Fitting the models",
    "census": "Fitting the models",
    "bridge": "Relating the proxies",
    "score": "Scoring every patient",
}
_UNITS = (("day", 86_400), ("hour", 3600), ("minute", 60))
_SECTIONS = {
    "subgroups": "Subgroup",
    "modifiers": "The effect along",
    "secondary_outcomes": "Secondary outcome",
    "negative_controls": "Negative control",
    "table_one": "Table 1, for",
}
_PARTS = {
    "table_one": "Table 1",
    "estimands.treated": "Effect on the treated",
    "estimands.overlap": "Effect where either arm is likely",
    "sensitivity": "Sensitivity to an unmeasured confounder",
    "survival.curve": "Adjusted risk over time",
    "survival.restricted_mean": "Time free of any event",
    "survival.time_lost": "Time lost to the outcome",
}
_PATH = re.compile("|".join(map(re.escape, [*_PARTS, *(f"{section}." for section in _SECTIONS)])))
_FIELDS = {
    "; whole_network allows for the rest": "; the range “Allowing for missing sites” covers the rest",
    "spans face_value, which": "spans “Every site at face value”, which",
}


class Bounded(Protocol):
    @property
    def low(self) -> float | None: ...
    @property
    def high(self) -> float | None: ...


class Span(NamedTuple):
    estimate: float | None
    low: float
    high: float


def as_span(value: Bounded | None, factor: float = 1) -> Span | None:
    if value is None or value.low is None or value.high is None:
        return None
    estimate = getattr(value, "estimate", None)
    return Span(estimate and estimate * factor, value.low * factor, value.high * factor)


class Figure(str):
    """Numbers as they read. `parts` has each in full, for a spreadsheet."""

    parts: dict[str, object]


class Scale(NamedTuple):
    """A kind of quantity. A value's digits depend on it alone, so it reads the same wherever it stands."""

    name: str
    unit: str = ""
    factor: float = 1
    is_ratio: bool = False

    @property
    def heading(self) -> str:
        if self.unit.startswith("per "):
            return f"{self.name} {self.unit}"
        return f"{self.name} in {self.unit}" if self.unit else self.name

    def text(self, value: Bounded | None) -> str:
        span = as_span(value, self.factor)
        return interval(span, max(decimals(span), int(self.factor > 1)), is_ratio=self.is_ratio)


RISK = Scale("Risk", "per 1,000", 1000)
RISK_DIFFERENCE = RISK._replace(name="Risk difference")
RATIOS = {
    field: Scale(field.capitalize().replace("_", " "), is_ratio=True)
    for field in (
        "risk_ratio",
        "hazard_ratio",
        "rate_ratio",
        "calibrated_risk_ratio",
        "calibrated_hazard_ratio",
    )
}


def decimals(*spans: Bounded | None) -> int:
    """Enough places for two digits of the narrowest interval's half-width, since more would be noise."""
    widths = [s.high - s.low for s in spans if s and s.low is not None and s.high is not None]
    narrowest = min((width for width in widths if width > 0), default=0.1)
    return max(0, min(12, 1 - math.floor(math.log10(narrowest / 2))))


def figure(text: str, **parts: object) -> Figure:
    made = Figure(text)
    made.parts = {name: value for name, value in parts.items() if value is not None}
    return made


def number(value: float | None, places: int | None = None) -> str:
    if value is None:
        return figure(NOTHING)
    usual = ",.0f" if abs(value) >= 999.5 else "z.3g"
    return figure(format(value, usual if places is None else f"z,.{places}f"), value=value)


def count(value: int | None) -> str:
    return number(value, 0)


def level(value: float | str) -> str:
    """A whole number may be a code, so it keeps all its digits."""
    if not isinstance(value, float):
        return str(value)
    return f"{value:.17g}" if value.is_integer() and abs(value) < 2**53 else f"{value:g}"


def percent(share: float | None, places: int = 0) -> str:
    return NOTHING if share is None else f"{share:z.{places}%}"


def p_value(p: float) -> str:
    return "p < 0.001" if p < 0.001 else f"p = {p:.2g}"


def interval(value: Bounded | None, places: int | None = None, *, is_ratio: bool = False) -> str:
    """Each end of a ratio has two digits of its own at least, since a wide one's are of unlike sizes."""
    span = as_span(value)
    if span is None:
        return figure("not estimable")
    least = decimals(span) if places is None else places

    def end(size: float) -> str:
        own = 1 - math.floor(math.log10(size)) if is_ratio and size else 0
        return f"{size:z,.{max(least, min(own, 12))}f}"

    text = f"{end(span.low)} to {end(span.high)}"
    if span.estimate is not None:
        text = f"{end(span.estimate)} ({text})"
    return figure(text, value=span.estimate, low=span.low, high=span.high)


def ratio(value: Bounded | None) -> str:
    return interval(value, is_ratio=True)


def unbroken(cell: str) -> str:
    """A figure may wrap only before its bracket."""
    estimate, bracket, rest = cell.partition("(")
    return estimate + bracket + rest.replace(" ", "\N{NO-BREAK SPACE}") if isinstance(cell, Figure) else cell


def plural(amount: int, noun: str) -> str:
    return f"{amount:,} {noun}{'' if amount == 1 else 's'}"


def bounds(low: float, high: float) -> str:
    return f"limited to {low:,.12g} to {high:,.12g}"


def row_limit(most: int) -> str:
    return f"at most {plural(most, 'row')} a patient"


def step_name(step: str) -> str:
    return _STEPS.get(step, label(step))


def label(name: str) -> str:
    """One of our own identifiers, such as `not_estimable`, as words."""
    return name[:1].upper() + name[1:].replace("_", " ")


def moment(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).strftime("%Y-%m-%d %H:%M UTC")


def duration(seconds: float | None) -> str:
    if seconds is None:
        return NOTHING
    for unit, length in _UNITS:
        if seconds >= length:
            return plural(int(seconds // length), unit)
    return f"{seconds:.0f} s"


def exact_duration(seconds: float) -> str:
    """A duration in full, for a time that someone chose, which must not be rounded."""
    parts = []
    for unit, length in _UNITS:
        amount, seconds = divmod(seconds, length)
        if amount:
            parts.append(plural(int(amount), unit))
    return " ".join([*parts, f"{seconds:g} s"] if seconds or not parts else parts)


def coverage_rule(rule: "Coverage | None") -> str:
    if rule is None:
        return "Wait for every site, and cover 80% of patients"
    shares = {"sites": rule.min_site_share, "patients": rule.min_patient_share}
    needs = " and ".join(f"{100 * share:.10g}% of {whole}" for whole, share in shares.items() if share)
    including = f", including {', '.join(rule.required)}" if rule.required else ""
    return f"After {exact_duration(rule.wait_s)}: at least {needs or 'one site'}{including}"


def roles(allowed: tuple[str, ...] | None) -> str:
    return "Anything" if allowed is None else label(", ".join(allowed).replace("follow_up", "follow-up"))


def part(path: str) -> str:
    """The result page's name for the part of an estimate at this path."""
    section, _, name = path.partition(".")
    return _PARTS.get(path) or (f"{_SECTIONS[section]} {name}" if section in _SECTIONS else label(path))


def plain(text: str) -> str:
    """Other people's text without the control characters that a terminal would obey."""
    return "".join(c if c.isprintable() or c == "\n" else "\N{REPLACEMENT CHARACTER}" for c in text)


def without_field_names(warning: str) -> str:
    """A warning with the JSON's field names put into words. The stored text is under the digest, so stays."""
    for stored, shown in _FIELDS.items():
        warning = warning.replace(stored, shown)
    for before_paths in ("lack the column or could not release it: ", "in or out, to estimate: "):
        head, lead, paths = warning.partition(before_paths)
        warning = head + lead + _PATH.sub(lambda found: part(found[0]), paths)
    return warning


def workload(site: "SiteHealth") -> str:
    if site.expires and site.state == "expired":
        return f"its certificate ended on {moment(site.expires)}; it needs `fedeffect enrol renew`"
    if site.expires:
        return f"its certificate has not been renewed, and expires on {moment(site.expires)}"
    if site.state == "offline":
        return "not heard from" if site.silent_s is None else f"silent for {duration(site.silent_s)}"
    if site.reason:
        return site.reason
    if site.protocol is not None and site.protocol < PROTOCOL:
        return "needs upgrading"
    tasks = {"computing": site.computing, "queued": site.queued, "held for approval": site.held}
    return ", ".join(f"{amount:,} {state}" for state, amount in tasks.items() if amount)
