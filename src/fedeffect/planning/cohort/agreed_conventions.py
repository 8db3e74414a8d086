"""Drafts the conventions for a study's columns from the sites' standing profiles.

Each site counts once, whatever its size. A site that the dictionary shows to be wrong, or vouches for as
different, is left out. The limits are judgements.
"""

import glob
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from statistics import median_low

from msgspec.structs import replace

from fedeffect.dictionary.lines import add, site_line
from fedeffect.dictionary.model import Entry
from fedeffect.dictionary.usual_names import SEX, is_named_for
from fedeffect.exact.maths import coarse, exp
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.conventions import (
    BLANK,
    NAMEABLE,
    Clock,
    Codes,
    Convention,
    Majority,
    Positive,
    Recorded,
    Threshold,
    Units,
    share_below,
    varied_share,
)
from fedeffect.messages.cohort.description import (
    FEW_VALUES,
    NORMAL_SCORES,
    PROBABILITIES,
    Description,
    Kind,
    level_of,
)
from fedeffect.messages.cohort.provenance import LEAST_VALUES, latest_values, read_provenance
from fedeffect.planning.cohort.bound import least_share
from fedeffect.planning.cohort.consensus import typical_of
from fedeffect.planning.cohort.numeral_text import as_numbers
from fedeffect.planning.cohort.registered import RegisteredSite, RegisteredSites
from fedeffect.study.codes import as_number
from fedeffect.study.conditions import Test
from fedeffect.study.model import Question, StudyError
from fedeffect.study.roles import Role, condition_of, every_test, measures, operands, uses
from fedeffect.study.spelling import some_of

Sites = Mapping[str, Description]
"""Each site's description of one column, with the largest site first."""

_MOST_SITES = 101  # only the largest count, which bounds the time in a large network
_MOST_NAMED = 4  # sites in one message
_SMALL_CODES = frozenset(map(level_of, range(-1, 10)))
_EVENTS = {"outcome", "follow_up", "negative_control"}
_SELECTING = {"cohort", "subgroup"}
_LEAST_EXCLUDED = 0.05  # of the patients, for a cohort's flag to be taken for an exclusion
_LEAST_OF_A_SEX = 0.4  # of the patients at a general hospital
_SHOWN_ZEROS = 20  # expected zeros at which a profile nearly always shows some


@dataclass(frozen=True)
class _Use:
    """What a study makes of one column."""

    column: str
    entry: Entry
    roles: set[Role]
    tests: list[tuple[Role, Test]]
    is_measured: bool  # it is a continuous outcome, a time, or part of a formula

    @property
    def numbers(self) -> list[float]:
        """Those that it is compared with."""
        found = (as_number(str(each)) for _, test in self.tests for each in test.constants)
        return [number for number in found if not math.isnan(number)]


def agree_conventions(question: Question, registered: RegisteredSites) -> tuple[Convention, ...]:
    """Raises StudyError where the sites split evenly, since neither side can then be the usual one."""
    found: list[Convention] = []
    for use in _uses(question, registered):
        found += _recorded(use, registered)
        if not (use.tests or use.is_measured):
            continue
        described = [*registered.descriptions(use.column).items()][:_MOST_SITES]
        sites = {name: own for name, own in described if _is_usual(name, own, use.entry)}
        numbers = {name: as_numbers(own) for name, own in sites.items()}
        kinds = {name: _held(registered.sites[name], use.column) for name in sites if sites[name].numeric}
        if use.is_measured and {*kinds.values()} - {"number"}:
            found.append(_clock(use.column, kinds))
            continue
        is_time = question.follow_up and use.column in question.follow_up.endings
        found += _units(use, numbers, _event_shares(question, sites, registered) if is_time else {})
        found += _words(use, sites)
        found += _numbered(use, numbers)
        found += _majority(use, numbers)
        found += _positive(use, numbers)
    return tuple(found)


def _uses(question: Question, registered: RegisteredSites) -> Iterator[_Use]:
    roles: dict[str, set[Role]] = defaultdict(set)
    for role, column in uses(question):
        roles[column].add(role)
    tests: dict[str, list[tuple[Role, Test]]] = defaultdict(list)
    for role, test in every_test(question):
        tests[test.column].append((role, test))
    measured = {column for _, column in (*operands(question), *measures(question))}
    for column in sorted(roles):
        entry = registered.dictionary.entry(column)
        yield _Use(column, entry, roles[column], tests[column], column in measured)


def _is_usual(name: str, own: Description, entry: Entry) -> bool:
    """Whether the site may stand for the others."""
    if name in entry.at:
        return False
    if entry.range and own.kind == Kind.NUMBER:
        return entry.range[0] <= own.centre <= entry.range[1]
    return not entry.levels or _used(own) <= _declared_values(entry)


def _declared_values(entry: Entry) -> set[str]:
    return {*entry.named_levels, *map(level_of, entry.missing or ())}


def trusted_columns(
    question: Question, registered: RegisteredSites
) -> Callable[[str, RegisteredSite], list[str]]:
    """For any site, the columns of a `selection_of` that it seems to code as the others do.

    The tally of any other says nothing of how many of its patients meet a condition.
    """
    try:
        conventions = agree_conventions(question, registered)
    except StudyError:
        return lambda name, site: []
    columns = sorted({column for _, column in uses(question)})
    tested = {test.column for _, test in every_test(question) if test.operator != "blank"}

    def is_sound(name: str, column: str, own: Description | None) -> bool:
        entry = registered.dictionary.entry(column)
        if own is None or entry.changes_values_at(name, holds_numbers=own.kind != Kind.TEXT):
            return False
        if entry.is_checked_at(name):
            return True
        if not _is_usual(name, own, entry) or (column in tested and _is_one_or_blank(own)):
            return False
        return not any(_is_doubted(each, own) for each in conventions if each.column == column)

    return lambda name, site: [each for each in columns if is_sound(name, each, site.description(each))]


def _is_doubted(convention: Convention, own: Description) -> bool:
    numbers = as_numbers(own)
    match convention:
        case Positive():
            return numbers.kind == Kind.NUMBER and numbers.cuts[0] == 0
        case Units():
            return bool(convention.doubt(numbers))
        case Codes():
            return bool(convention.doubt(own if convention.text else numbers))
    return False


def _is_one_or_blank(own: Description) -> bool:
    """As a failed mapping leaves a column, or a left join a flag, whose blanks then stand for no.

    Noise and rounding, to the step that all its counts share, can show a few others where there are none.
    """
    few = max(0.01 * own.filled, 3 * math.gcd(own.patients, own.blanks, *own.levels.values()))
    is_constant = any(own.filled - count <= few for level, count in own.levels.items() if level != "0")
    is_constant |= own.kind == Kind.TEXT and not own.levels  # one word for everyone is not named
    return own.blanks > 0 and (is_constant or own.kind == Kind.BLANK)


def _recorded(use: _Use, registered: RegisteredSites) -> Iterator[Recorded]:
    """It is drafted though no site is in doubt, since one may come back with another table."""
    recorded = registered.recorded(use.column)
    if recorded is None:
        return
    is_needed = bool(use.roles & {"outcome", "follow_up"})
    if "cohort" in use.roles and recorded.least_share >= _LEAST_EXCLUDED:
        is_needed |= not _is_a_sex(use.column, registered.descriptions(use.column))
    yield replace(recorded, is_needed=is_needed)


def _is_a_sex(column: str, sites: Sites) -> bool:
    """A hospital may treat only one. Its values alone are those of any other flag that half have."""
    halving = sum(len(own.levels) == 2 and varied_share(own) > _LEAST_OF_A_SEX for own in sites.values())
    return is_named_for(SEX, column) and 2 * halving >= len(sites)


def _held(site: RegisteredSite, column: str) -> str:
    profile = site.profile(column)
    return (profile and profile.tally.temporal) or "number"


def _clock(column: str, kinds: Mapping[str, str]) -> Clock:
    clock = Clock(column, Counter(kinds.values()).most_common(1)[0][0])
    _check_usual(column, kinds, lambda name: clock.doubt(kinds[name]))
    return clock


def _event_shares(question: Question, sites: Sites, registered: RegisteredSites) -> dict[str, float]:
    event = condition_of(question, question.outcome)
    return {name: least_share(event, registered.sites[name].profiles(event.columns())) for name in sites}


def _units(use: _Use, sites: Sites, events: Mapping[str, float]) -> Iterator[Units]:
    """A threshold shows which units the analyst means, so only the sites whose values lie near it count."""
    numbers = [number for number in use.numbers if number]  # zero is the same in any units
    sites = {name: own for name, own in sites.items() if own.kind == Kind.NUMBER}
    sites = {name: own for name, own in sites.items() if _reaches(own, numbers)} or sites
    if not sites or not (numbers or use.is_measured) or use.entry.is_coded:
        return
    voters = dict(sites)
    units = _usual_units(use, voters, events)

    def doubt(name: str) -> str | None:
        return units.doubt(sites[name], events.get(name, 0.0))

    _check_usual(use.column, sites, doubt)
    while len(doubted := [*filter(doubt, voters)]) > 1:  # the furthest out has no say on the others
        gaps = {name: _gap(voters[name].centre, units.typical.centre) for name in doubted}
        del voters[max(gaps, key=gaps.__getitem__)]
        units = _usual_units(use, voters, events)
        _check_usual(use.column, sites, doubt)
    yield units


def units_of_lookbacks(question: Question, summaries: Sequence[Message]) -> Iterator[Units]:
    """For a study of OMOP tables, whose sites give their values' scales in Profile, and register none."""
    scales = [read_provenance(question, summary).scales for summary in summaries]
    for column in latest_values(question):
        sites = [_of_scale(*site[column]) for site in scales if column in site]
        tests = [(role, test) for role, test in every_test(question) if test.column == column]
        numbers = [*filter(None, _Use(column, Entry(), set(), tests, False).numbers)]
        if numbers and len(sites) > 1:
            voters = [own for own in sites if _reaches(own, numbers)] or sites
            yield (usual := Units(column, typical_of(voters)))
            if 2 * len(doubted := [*filter(usual.doubt, voters)]) >= len(voters):  # so neither side stays in
                yield Units(column, typical_of(doubted))


def _of_scale(centre: float, spread: float) -> Description:
    """Log-normal if its median is positive, as most measurements are."""
    cuts = (
        centre * exp(min(spread / centre, 2) * NORMAL_SCORES)
        if centre > 0
        else centre + spread * NORMAL_SCORES
    )
    return Description(Kind.NUMBER, LEAST_VALUES, cuts=tuple(cuts.tolist()), width=spread)


def _gap(centre: float, usual: float) -> float:
    """It grows with their ratio, whichever is the larger."""
    return abs(centre - usual) / (abs(centre) + abs(usual) or 1)


def _usual_units(use: _Use, sites: Sites, events: Mapping[str, float]) -> Units:
    typical = typical_of([*sites.values()])
    alike = {name: own for name, own in sites.items() if 0.5 <= own.centre / (typical.centre or 1) <= 2}
    usual_events = median_low([events.get(name, 0.0) for name in alike] or [0.0])
    return Units(use.column, typical, _thresholds(use, alike), float(coarse(usual_events, 6)))


def _reaches(site: Description, numbers: Iterable[float]) -> bool:
    low, high = site.cuts[0], site.cuts[-1]
    return any(low - abs(low) / 3 <= number <= high + abs(high) / 2 for number in numbers)


def _thresholds(use: _Use, sites: Sites) -> tuple[Threshold, ...]:
    tests = [test for _, test in use.tests if test.operator != "blank"]
    if use.is_measured or not sites or any(test.operator[0] not in "<>" for test in tests):
        return ()
    values = {(as_number(str(test.constants[0])), test.operator[0] == ">") for test in tests}
    return tuple(
        Threshold(value, median_low(share_below(own, value) for own in sites.values()), keeps_higher)
        for value, keeps_higher in sorted(each for each in values if not math.isnan(each[0]))
    )


def _words(use: _Use, sites: Sites) -> Iterator[Codes]:
    """A convention for each word that the study looks for, and for the commonest code that a LIKE matches."""
    sites = {name: own for name, own in sites.items() if own.kind == Kind.TEXT and own.levels}
    patients = sum((Counter(own.levels) for own in sites.values()), Counter[str]())
    listed = [str(each) for _, test in use.tests if test.operator in ("=", "in") for each in test.constants]
    patterns = [str(test.constants[0]) for _, test in use.tests if test.operator == "like"]
    likes = [test for _, test in use.tests if test.operator == "like"]
    matched = [level for level, _ in patients.most_common() if any(test.matches(level) for test in likes)]
    also = tuple(sorted({*patterns, *map(glob.escape, listed)}))
    for word in sorted({*listed, *matched[:1]} & patients.keys()):
        users = [own for own in sites.values() if word in own.levels]
        known = {word, *_in_general_use(users), *_declared_values(use.entry)}
        # A ward or a specialty may be found at a few sites only. Such a cohort is empty elsewhere, rightly.
        is_local = len(known) < 2 or len(known) > (FEW_VALUES if 2 * len(users) >= len(sites) else 3)
        if not (is_local and {role for role, _ in use.tests} <= _SELECTING):
            yield replace(_codes(use.column, users, [word], known, text=True), also=also)


def _numbered(use: _Use, sites: Sites) -> Iterator[Codes]:
    """A convention for small codes, such as 0 and 1 or 1 and 2. A shift alters each, so all are needed."""
    sites = {name: own for name, own in sites.items() if own.numeric and 2 <= len(_used(own)) <= 5}
    sites = {name: own for name, own in sites.items() if _used(own) <= _SMALL_CODES}
    wanted = set(map(level_of, use.numbers))
    sites = {name: own for name, own in sites.items() if wanted <= _used(own)} or sites
    if not sites or not (wanted or use.is_measured):
        return
    usual = Counter(_used(own) for own in sites.values()).most_common(1)[0][0]
    if max(map(float, usual)) - min(map(float, usual)) >= len(usual):  # they are not consecutive
        return
    users = [own for own in sites.values() if _used(own) == usual]
    codes = _codes(use.column, users, usual, {*usual, *_declared_values(use.entry)}, text=False)
    _check_usual(use.column, sites, lambda name: codes.doubt(sites[name]))
    yield codes


def _majority(use: _Use, sites: Sites) -> Iterator[Majority]:
    tests = [test for role, test in use.tests if role in _EVENTS]
    if any(test.operator == "blank" for test in tests):
        blanks = median_low([own.blanks / max(own.patients, 1) for own in sites.values()] or [0.0])
        if blanks > 0.5:
            yield Majority(use.column, BLANK, float(coarse(blanks, 6)))
    sites = {name: own for name, own in sites.items() if len(_used(own)) == 2}
    if not sites or all(test.operator == "blank" for test in tests):
        return
    commonest = {name: max(own.levels, key=own.share) for name, own in sites.items()}
    value = Counter(commonest.values()).most_common(1)[0][0]
    share = median_low(sites[name].share(value) for name in sites if commonest[name] == value)
    majority = Majority(use.column, value, float(coarse(share, 6)), math.isnan(as_number(value)))
    alike = {name: own for name, own in sites.items() if value in own.levels}
    _check_usual(use.column, alike, lambda name: majority.doubt(sites[name]))
    yield majority


def _positive(use: _Use, sites: Sites) -> Iterator[Positive]:
    """Where a quarter of the sites never have a zero. One with too few to show in its profile has no say."""
    measured = [own for own in sites.values() if own.kind == Kind.NUMBER and own.filled >= 100]
    rarest = min(filter(None, map(_share_of_zeros, measured)), default=1)
    telling = [own for own in measured if _share_of_zeros(own) or rarest * own.filled >= _SHOWN_ZEROS]
    positive = sum(own.cuts[0] > 0 and not own.levels for own in telling)
    if positive and 4 * positive >= len(telling):
        yield Positive(use.column)


def _share_of_zeros(site: Description) -> float:
    """Roughly, for a measurement that is never negative. More lie between the last such cut and the next."""
    if site.cuts[0] != 0:
        return 0.0
    zeros = site.cuts.count(0)
    return float(PROBABILITIES[zeros - 1 : zeros + 1].mean()) + _SHOWN_ZEROS / 2 / site.filled


def _used(site: Description) -> frozenset[str]:
    return frozenset(level for level, patients in site.levels.items() if patients)


def _in_general_use(sites: Sequence[Description]) -> set[str]:
    """The levels that at least half of the sites use, among those large enough to have named them."""
    shares: dict[str, list[float]] = defaultdict(list)
    for site in sites:
        for level in _used(site):
            shares[level].append(site.share(level))
    known = set()
    for level, found in shares.items():
        enough = NAMEABLE / median_low(found)
        if len(found) >= sum(level not in site.levels and site.filled >= enough for site in sites):
            known.add(level)
    return known


def _codes(
    column: str, users: Sequence[Description], needed: Iterable[str], known: set[str], text: bool
) -> Codes:
    usual = {each: float(coarse(median_low(own.share(each) for own in users), 6)) for each in sorted(needed)}
    largest = users[:5]  # a small site cannot name its rarer values
    covered = max(sum(own.levels.get(value, 0) for value in known) / own.filled for own in largest)
    return Codes(column, usual, tuple(sorted(known)), float(coarse(covered, 8)), text)


def _check_usual(column: str, sites: Iterable[str], doubt: Callable[[str], str | None]) -> None:
    """Raises StudyError unless most of the sites are free of doubt."""
    doubted = sorted(filter(doubt, sites))
    others = sorted({*sites} - {*doubted})
    if doubted and len(doubted) >= len(others):
        lines = (site_line(column, site) for site in doubted[:_MOST_NAMED])
        raise StudyError(
            f"Column {column!r} has other units or codes at {some_of(doubted, _MOST_NAMED)} than at "
            f"{some_of(others, _MOST_NAMED)}, and neither side is a majority. Have one side recode it in its "
            f"mapping, or declare its `range` or `levels`. If only their patients differ, {add(*lines)}."
        )
