"""How the network codes the columns that a study's conditions and measures read.

The planner takes the conventions from the standing profiles, and every request carries them. A site checks
its whole table against them, so the verdict depends on neither the cohort nor the effect. Each rule asks for
the mark of another coding, and not merely for other patients. Its limits come from journal/coding.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from fnmatch import fnmatchcase
from statistics import median_low

from msgspec import Struct

from fedeffect.estimation.cohort.consensus import typical_of
from fedeffect.estimation.cohort.description import FEW_VALUES, Description, Kind, level_of
from fedeffect.estimation.cohort.encoding import Typical
from fedeffect.estimation.cohort.fillers import Positive, Recorded
from fedeffect.estimation.cohort.registered import Registered
from fedeffect.estimation.disclosure import coarse
from fedeffect.study.conditions import Test
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question, StudyError
from fedeffect.study.roles import Role, every_test, measures, operands, uses
from fedeffect.study.spelling import some_of

Voters = Mapping[str, Description]
"""By site, with the largest first."""

_MOST_VOTERS = 101
_LEAST_PATIENTS = 20
_LEAST_TIME_FACTOR = 5.0  # weeks are 7 days, and one site may well follow its patients for 4 times as long
_LEAST_TIGHT_FACTOR, _TIGHT_SPREADS = 1.15, 2.5  # journal/miscodings.md
_TOO_FEW_FOR_DISCORD = (3, 4)
_NAMEABLE = 33  # a level that so many patients are expected to have is named, under the usual limits
_SMALL_CODES = frozenset(map(level_of, range(-1, 10)))
_EVENTS: tuple[Role, ...] = ("outcome", "follow_up", "negative_control")
_SELECTING: tuple[Role, ...] = ("cohort", "subgroup")


class Units(Struct, frozen=True, tag=True):
    """A change of units multiplies the median and the spread alike. A children's hospital does not."""

    column: str
    typical: Typical
    least_factor: float = 1.5

    def fault(self, own: Description) -> str | None:
        if own.kind != Kind.NUMBER or own.filled < _LEAST_PATIENTS or not self._rescaled(own):
            return None
        larger = (abs(own.centre), own.spread) > (abs(self.typical.centre), self.typical.spread)
        return (
            f"Column {self.column!r} seems to be in other units here: its values are far "
            f"{'larger' if larger else 'smaller'} than at other sites. Convert it in the site's mapping."
        )

    def _rescaled(self, own: Description) -> bool:
        pairs = sorted([(abs(own.centre), own.spread), (abs(self.typical.centre), self.typical.spread)])
        (low, low_spread), (high, high_spread) = pairs
        narrow, wide = sorted((low_spread, high_spread))
        if low < low_spread / 2 and high < high_spread / 2:  # a change from baseline has no level to go by
            return own.cuts[8] < 0 < own.cuts[-9] and wide > 12 * narrow
        if low and self.least_factor < _LEAST_TIME_FACTOR and high - low > 6 * self.typical.between:
            # Patients are all much alike in such a measurement, so even a small factor leaves no overlap.
            is_apart = high > _LEAST_TIGHT_FACTOR * low and high - low > _TIGHT_SPREADS * wide
            if is_apart and narrow and 0.75 < (high_spread / low_spread) / (high / low) < 1.33:
                return True
        if low == 0 or high / low < max(
            self.least_factor, 1 + 6 * self.typical.between / abs(self.typical.centre)
        ):
            return False
        if narrow == 0:
            return high >= _LEAST_TIME_FACTOR * low and wide <= high / 10
        stretch = (high_spread / low_spread) / (high / low)
        alike = 1 / 1.7 < stretch < 1.7 and high_spread > 1.5 * low_spread
        return (alike and high - low > 3 * low_spread) or high - low > 20 * wide  # the last is Fahrenheit


class Codes(Struct, frozen=True, tag=True):
    """A site lacks a value that matters to the study, and has values that nobody else uses in its place."""

    column: str
    needed: dict[str, float]  # with each one's usual share of patients
    known: tuple[str, ...]
    covered: float  # the usual share of patients with a known value
    text: bool

    def fault(self, own: Description) -> str | None:
        if (own.kind == Kind.TEXT) != self.text or not own.levels:
            return None
        known = sum(map(own.share, self.known))
        lacking = [value for value, usual in self.needed.items() if self._replaced(own, value, usual, known)]
        if not lacking:
            return None
        what = repr(lacking[0]) if self.text else "one of the codes that other sites use"
        return (
            f"Column {self.column!r} is coded differently here: it seldom or never has {what}, but has "
            "values that other sites do not use. Recode it in the site's mapping"
            f"{', or name those values in the condition too' * self.text}."
        )

    def _replaced(self, own: Description, value: str, usual: float, known: float) -> bool:
        share, strange = own.share(value), 1 - known
        if not self.text and len(self.known) > 2:  # among several codes, only a shift by one is a sure sign
            common = {float(level) for level in own.levels if own.share(level) > 0.01}
            if not any(common <= {float(code) + shift for code in self.known} for shift in (-1, 1)):
                return False
        if self.covered < 0.9:  # of many codes, such as diagnoses, a site may lack any, but not nearly all
            return share == 0 and known < self.covered / 10 and self.covered * own.filled >= _NAMEABLE
        strange -= 1 - self.covered
        if share == 0 and usual * own.filled >= 5:
            return strange >= usual / 10
        return share < usual / 2 and (usual - share) / 2 <= strange <= 3 * usual and strange * own.filled >= 2


class Prefix(Struct, frozen=True, tag=True):
    """A site has no code that a pattern matches, and has codes of another system, as ICD-9 is to ICD-10."""

    column: str
    patterns: tuple[str, ...]
    codes: Codes

    def fault(self, own: Description) -> str | None:
        matched = any(fnmatchcase(level, pattern) for level in own.levels for pattern in self.patterns)
        return None if matched else self.codes.fault(own)


class Majority(Struct, frozen=True, tag=True):
    """An outcome has two values, and one of them is by far the commoner. A reversed flag mirrors that."""

    column: str
    value: str
    share: float

    def fault(self, own: Description) -> str | None:
        if len(own.levels) > 2 or self.value not in own.levels or own.filled < _LEAST_PATIENTS:
            return None
        return reversed_flag(self.column) if own.share(self.value) < min(3 * (1 - self.share), 0.25) else None


class Prescribing(Struct, frozen=True, tag=True):
    """No site treats the opposite patients to the rest, as it would seem to if its arms were swapped.

    That could be its policy, so it is asked only of a network too small for a site to be found discordant.
    """

    column: str

    def fault(self, own: Description) -> None:
        """Only the shared models can tell, so `direction` checks it."""


Convention = Units | Codes | Prefix | Majority | Prescribing | Recorded | Positive


def reversed_flag(column: str) -> str:
    return (
        f"Column {column!r} seems to be the other way round here than at other sites, as when 0 and 1 are "
        "swapped. Recode it in the site's mapping."
    )


def agree_conventions(question: Question, registered: Registered) -> tuple[Convention, ...]:
    """Sites vote, not rows. Raises StudyError where they split evenly, since neither side can be trusted."""
    tests: dict[str, list[tuple[Role, Test]]] = defaultdict(list)
    for role, test in every_test(question):
        tests[test.column] += [(role, test)] * (test.operator != "blank")
    computed = {column: role for role, column in operands(question)}
    measured = computed | {column: role for role, column in measures(question)}
    found: list[Convention] = []
    for column in sorted({*tests, *measured}):
        voters = dict([*registered.descriptions(column).items()][:_MOST_VOTERS])
        found += _units(column, voters, tests[column], measured.get(column))
        found += _words(column, voters, tests[column])
        found += _prefixes(column, voters, tests[column])
        as_flag = [(computed[column], Test(column, "=", (1.0,)))] if column in computed else []
        found += _numbered(column, voters, tests[column] or as_flag)
        if any(role in _EVENTS for role, _ in tests[column]):
            found += _majority(column, voters)
        is_ordered = any(test.operator[0] in "<>" for _, test in tests[column])
        if measured.get(column) == "outcome" or is_ordered or column in computed:
            found += filter(None, [Positive.among(column, [*voters.values()])])
    found += filter(None, map(registered.recorded, sorted({column for _, column in uses(question)})))
    if len(registered.sites) in _TOO_FEW_FOR_DISCORD:
        found.append(Prescribing(parse_condition(question.treatment).columns()[0]))
    return tuple(found)


def _units(
    column: str, sites: Voters, tests: Sequence[tuple[Role, Test]], measure: Role | None
) -> Iterator[Convention]:
    """A threshold says which units the analyst means, so sites whose values lie near it outvote the rest."""
    thresholds = [number for number in _numbers(tests) if number]  # zero is the same in any units
    sites = {name: site for name, site in sites.items() if site.kind == Kind.NUMBER}
    near = {name: site for name, site in sites.items() if any(_reaches(site, t) for t in thresholds)}
    if (thresholds or measure) and (voters := near or sites):
        units = Units(column, typical_of(list(voters.values())))
        if measure == "follow_up":
            units = Units(column, units.typical, _LEAST_TIME_FACTOR)
        yield _upheld(units, voters)


def _reaches(site: Description, threshold: float) -> bool:
    low, high = site.cuts[0], site.cuts[-1]
    return low - abs(low) / 3 <= threshold <= high + abs(high) / 2


def _words(column: str, sites: Voters, tests: Sequence[tuple[Role, Test]]) -> Iterator[Convention]:
    sites = {name: site for name, site in sites.items() if site.kind == Kind.TEXT and site.levels}
    listed = {word for _, test in tests for word in test.constants if isinstance(word, str)}
    roles: dict[str, set[Role]] = defaultdict(set)
    for role, test in tests:
        for word in listed.intersection(test.constants if test.operator in ("=", "in") else ()):
            roles[word].add(role)
    for word in sorted(roles):
        if not (users := [site for site in sites.values() if word in site.levels]):
            continue
        known = {word, *_in_general_use(users, ties=True)}
        # A ward or a specialty may be found at a few sites only. Such a cohort is empty elsewhere, rightly.
        local = len(known) < 2 or len(known) > (FEW_VALUES if 2 * len(users) >= len(sites) else 3)
        if not (local and roles[word] <= {*_SELECTING}):
            yield _codes(column, users, [word], known | listed, text=True)


def _prefixes(column: str, sites: Voters, tests: Sequence[tuple[Role, Test]]) -> Iterator[Convention]:
    """The commonest code that any of the column's patterns matches stands for them all."""
    likes = [(role, test) for role, test in tests if test.operator == "like"]
    matched: Counter[str] = Counter()
    for site in sites.values() if likes else ():
        matched.update(
            {level: n for level, n in site.levels.items() if any(t.matches(level) for _, t in likes)}
        )
    patterns = tuple(sorted({str(test.constants[0]) for _, test in likes}))
    for level, _ in matched.most_common(1):
        for codes in _words(column, sites, [(role, Test(column, "=", (level,))) for role, _ in likes]):
            if isinstance(codes, Codes):
                yield Prefix(column, patterns, codes)


def _numbered(column: str, sites: Voters, tests: Sequence[tuple[Role, Test]]) -> Iterator[Convention]:
    """Codes such as 0 and 1, or 1 and 2. A shift changes what each one means, so all of them matter."""
    sites = {
        name: site
        for name, site in sites.items()
        if site.numeric and 2 <= len(_used(site)) <= 5 and _used(site) <= _SMALL_CODES
    }
    if not (wanted := set(map(level_of, _numbers(tests)))) or not sites:
        return
    voters = {name: site for name, site in sites.items() if wanted <= _used(site)} or sites
    users = list(voters.values())
    if len(known := _in_general_use(users, ties=False)) < 2:
        raise _split(column, voters, [name for name in voters if _used(voters[name]) != _used(users[0])])
    if max(map(float, known)) - min(map(float, known)) < len(known):
        yield _codes(column, users, known, known, text=False)


def _majority(column: str, sites: Voters) -> Iterator[Convention]:
    sites = {name: site for name, site in sites.items() if 0 < len(site.levels) <= 2}
    if not (commonest := [max(site.levels, key=site.share) for site in sites.values()]):
        return
    value = max(commonest, key=commonest.count)
    share = median_low(
        site.share(value) for site, own in zip(sites.values(), commonest, strict=True) if own == value
    )
    if share >= 0.75:
        yield _upheld(Majority(column, value, float(coarse(share, 6))), sites)


def _numbers(tests: Iterable[tuple[Role, Test]]) -> list[float]:
    numbers = []
    for _, test in tests:
        for constant in test.constants:
            with suppress(ValueError):
                numbers.append(float(constant))
    return numbers


def _used(site: Description) -> set[str]:
    return {level for level, patients in site.levels.items() if patients}


def _in_general_use(sites: Sequence[Description], ties: bool) -> set[str]:
    """A site votes against a level only if it has enough patients to have named it."""
    shares: dict[str, list[float]] = defaultdict(list)
    for site in sites:
        for level in _used(site):
            shares[level].append(site.share(level))
    known = set()
    for level, found in shares.items():
        enough = _NAMEABLE / median_low(found)
        against = sum(not site.levels.get(level) and site.filled >= enough for site in sites)
        known |= {level} if len(found) + ties > against else set()
    return known


def _codes(
    column: str, users: Sequence[Description], needed: Iterable[str], known: set[str], text: bool
) -> Codes:
    usual = {
        value: float(coarse(median_low(site.share(value) for site in users if value in _used(site)), 6))
        for value in sorted(needed)
    }
    largest = users[:5]  # a small site cannot name its rarer values
    covered = max(sum(site.levels.get(value, 0) for value in known) / site.filled for site in largest)
    return Codes(column, usual, tuple(sorted(known)), float(coarse(covered, 8)), text)


def _upheld(convention: Units | Majority, voters: Voters) -> Convention:
    dissenters = [name for name, site in voters.items() if convention.fault(site)]
    if 2 * len(dissenters) >= len(voters):
        raise _split(convention.column, voters, dissenters)
    return convention


def _split(column: str, voters: Iterable[str], dissenters: Sequence[str]) -> StudyError:
    sides = (some_of(sorted(side), 8) for side in (dissenters, {*voters} - {*dissenters}))
    return StudyError(
        f"Column {column!r} has other units or codes at {' than at '.join(sides)}, and neither side is a "
        "majority. Have one side recode it in its mapping."
    )
