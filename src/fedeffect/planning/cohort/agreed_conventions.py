"""Takes the network's units and codes from the sites' standing profiles.

The result is a list of `messages.cohort.conventions`, which every request carries.

journal/coding.md explains the rules. Their limits are judgements, which trade missed miscodings against
refusals of sound sites.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from statistics import median_low

from msgspec.structs import replace

from fedeffect.exact.maths import coarse
from fedeffect.messages.cohort.column_names import LEAST_TIME_FACTOR, least_factor
from fedeffect.messages.cohort.conventions import (
    NAMEABLE,
    Clock,
    Codes,
    Convention,
    Majority,
    Prefix,
    Prescribing,
    System,
    Units,
)
from fedeffect.messages.cohort.description import FEW_VALUES, Description, Kind, level_of
from fedeffect.messages.cohort.fillers import Positive
from fedeffect.planning.cohort.answering_blanks import agree_filled
from fedeffect.planning.cohort.bound import least_share
from fedeffect.planning.cohort.consensus import typical_of
from fedeffect.planning.cohort.numeral_text import as_numbers
from fedeffect.planning.cohort.one_sex import columns_of_one_sex
from fedeffect.planning.cohort.registered import RegisteredSite, RegisteredSites
from fedeffect.planning.cohort.varied_outcome import agree_varied
from fedeffect.study.codes import as_number
from fedeffect.study.conditions import Test
from fedeffect.study.derived import sources
from fedeffect.study.formulas import Operation, names, nodes
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question, StudyError
from fedeffect.study.roles import Role, condition_of, every_test, formulas, measures, operands, uses
from fedeffect.study.spelling import some_of

Voters = Mapping[str, Description]
"""Each site's description of one column, with the largest site first."""

_MOST_VOTERS = 101  # only the largest sites vote, which bounds the time in a large network
_TOO_FEW_FOR_DISCORD = (3, 4)
"""Numbers of sites at which one can be outvoted, but cannot be found discordant, since that needs 80% to
agree."""
_REVISIONS_STARTS = re.compile(r"[a-df-uw-z][\d*]|e[1-7]\d(?!\d)"), re.compile(r"\d")
"""ICD-9 has codes in V too, and in E from E800 and below E100."""
_SMALL_CODES = frozenset(map(level_of, range(-1, 10)))
_EVENTS: tuple[Role, ...] = ("outcome", "follow_up", "negative_control")
_SELECTING: tuple[Role, ...] = ("cohort", "subgroup")


def agree_conventions(
    question: Question, registered: RegisteredSites, events: Collection[Role] = _EVENTS
) -> tuple[Convention, ...]:
    """The conventions for the columns that a study reads. Each site has one vote, whatever its size.

    Raises StudyError where the sites split evenly, since neither side can be trusted.
    """
    tests: dict[str, list[tuple[Role, Test]]] = defaultdict(list)
    for role, test in every_test(question):
        tests[test.column] += [(role, test)] * (test.operator != "blank")
    computed = {column: role for role, column in operands(question)}
    measured = computed | {column: role for role, column in measures(question)}
    subtracted = {
        name
        for formula in formulas(question).values()
        for node in nodes(formula)
        if isinstance(node, Operation) and node.operator == "-"
        for name in sources(names(node), formulas(question))
    }
    found: list[Convention] = []
    for column in sorted({*tests, *measured}):
        voters = dict([*registered.descriptions(column).items()][:_MOST_VOTERS])
        numbers = {name: as_numbers(site) for name, site in voters.items()}
        clocks = _clocks(column, voters, registered) if column in computed else {}
        if clocks and column in subtracted:
            found.append(_clock(column, clocks))
        if 2 * len(clocks) >= len(voters) and clocks:  # dates have no units, but bare numbers beside them do
            found.append(Units(column, typical_of([voters[name] for name in clocks])))
        else:
            is_time = question.follow_up and column == question.follow_up.time
            shares = _event_shares(question, voters, registered) if is_time else {}
            found += _units(column, voters, tests[column], measured.get(column), shares)
        found += _words(column, voters, tests[column])
        found += _prefixes(column, voters, tests[column])
        found += _system(column, voters, tests[column])
        as_flag = [(computed[column], Test(column, "=", (1.0,)))] if column in computed else []
        found += _numbered(column, numbers, tests[column] or as_flag, column in measured)
        if any(role in events for role, _ in tests[column]):
            found += _majority(column, numbers)
        is_ordered = any(test.operator[0] in "<>" for _, test in tests[column])
        if measured.get(column) == "outcome" or is_ordered or column in computed:
            found += filter(None, [Positive.among(column, [*numbers.values()])])
    # A hospital that treats one sex belongs in a cohort of that sex. Otherwise it may be zeros.
    selecting = columns_of_one_sex(question, registered)
    found += filter(
        None, map(registered.recorded, sorted({column for _, column in uses(question)} - selecting))
    )
    found += agree_filled(question, registered)
    if "outcome" in events:
        found += agree_varied(question, registered, _MOST_VOTERS)
    if len(registered.sites) in _TOO_FEW_FOR_DISCORD:
        found.append(Prescribing(parse_condition(question.treatment).columns()[0]))
    return tuple(found)


def trusted_columns(
    question: Question, registered: RegisteredSites
) -> Callable[[str, RegisteredSite], list[str]]:
    """For any site, the columns of a `selection_of` that it seems to code as the others do.

    The tally of any other says nothing of how many of its patients meet a condition.
    """
    try:
        conventions = agree_conventions(question, registered, events=())
    except StudyError:
        return lambda name, site: []
    columns = sorted({column for _, column in uses(question)})
    tested = {test.column for _, test in every_test(question) if test.operator != "blank"}

    def is_sound(column: str, own: Description | None) -> bool:
        return (
            own is not None
            and not (column in tested and _is_one_or_blank(own))
            and not any(_breaks(each, own) for each in conventions if each.column == column)
        )

    return lambda name, site: [
        column
        for column in columns
        if is_sound(column, site.description(column))
        and not registered.dictionary.entry(column).changes_values_at(name, holds_numbers=True)
    ]


def _breaks(convention: Convention, own: Description) -> bool:
    if isinstance(convention, Positive):
        return (numbers := as_numbers(own)).kind == Kind.NUMBER and numbers.cuts[0] == 0
    if isinstance(convention, Units):
        return convention.fault(as_numbers(own) if convention.of_text else own) is not None
    if isinstance(convention, Codes | Majority):
        return convention.fault(own if convention.text else as_numbers(own)) is not None
    return isinstance(convention, Prefix) and convention.fault(own) is not None


def _is_one_or_blank(own: Description) -> bool:
    """As a failed mapping leaves a column, or a left join a flag, whose blanks then stand for no."""
    is_constant = any(own.share(level) > 0.99 for level in own.levels if level != "0")
    is_constant |= own.kind == Kind.TEXT and not own.levels  # one word for everyone is not named
    return own.blanks > 0 and (is_constant or own.kind == Kind.BLANK)


def _clocks(column: str, sites: Voters, registered: RegisteredSites) -> dict[str, str]:
    """The sites where the column holds dates or times of day, and which."""
    profiles = {name: registered.sites[name].profile(column) for name in sites}
    return {name: each.tally.temporal for name, each in profiles.items() if each and each.tally.temporal}


def _clock(column: str, sites: Mapping[str, str]) -> Clock:
    dated = [name for name, kind in sites.items() if kind == "date"]
    if 2 * len(dated) == len(sites):
        raise _split(column, sites, dated)
    return Clock(column, "date" if 2 * len(dated) > len(sites) else "time")


def _event_shares(question: Question, sites: Voters, registered: RegisteredSites) -> dict[str, float]:
    event = condition_of(question, question.outcome)
    return {name: least_share(event, registered.sites[name].profiles(event.columns())) for name in sites}


def _units(
    column: str,
    sites: Voters,
    tests: Sequence[tuple[Role, Test]],
    measure: Role | None,
    events: Mapping[str, float],
) -> Iterator[Convention]:
    """A number's usual units.

    A threshold in a condition shows which units the analyst means, so if any sites' values lie near it, only
    those sites vote.
    """
    thresholds = [number for number in _numbers(tests) if number]  # zero is the same in any units
    if of_text := any(test.operator[0] in "<>" and not test.is_of_text for _, test in tests):
        sites = {name: as_numbers(site) for name, site in sites.items()}
    sites = {name: site for name, site in sites.items() if site.kind == Kind.NUMBER}
    near = {name: site for name, site in sites.items() if any(_reaches(site, t) for t in thresholds)}
    if (thresholds or measure) and (voters := near or sites):
        typical = typical_of(list(voters.values()))
        is_count = 2 * sum(map(_is_small_count, voters.values())) > len(voters)
        units = Units(column, typical, LEAST_TIME_FACTOR if is_count else least_factor(column), of_text)
        if measure == "follow_up":
            alike = [name for name, site in voters.items() if 0.5 <= site.centre / (typical.centre or 1) <= 2]
            usual = median_low([events.get(name, 0.0) for name in alike] or [0.0])
            units = Units(column, typical, LEAST_TIME_FACTOR, of_text, float(coarse(usual, 6)))
        _check_upheld(column, voters, lambda name: units.fault(voters[name], events.get(name, 0.0)))
        yield units


def _is_small_count(site: Description) -> bool:
    """Small whole numbers from 0 or 1, such as a stay's days. Only a unit of time could rescale those."""
    common = site.cuts[6:17]  # from the 2nd to the 69th percentile
    return common[0] in (0, 1) and site.centre <= FEW_VALUES and all(cut == round(cut) for cut in common)


def _reaches(site: Description, threshold: float) -> bool:
    low, high = site.cuts[0], site.cuts[-1]
    return low - abs(low) / 3 <= threshold <= high + abs(high) / 2


def _words(column: str, sites: Voters, tests: Sequence[tuple[Role, Test]]) -> Iterator[Convention]:
    """A convention for each text value that a condition tests for equality."""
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
            beside = {each for _, test in tests if word in test.constants for each in test.constants}
            codes = _codes(column, users, [word], known | listed, text=True)
            yield replace(codes, instead=tuple(sorted((listed & beside) - known)))


def _prefixes(column: str, sites: Voters, tests: Sequence[tuple[Role, Test]]) -> Iterator[Convention]:
    """A convention for a column's LIKE patterns. The commonest code that they match stands for them all."""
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


def _system(column: str, sites: Voters, tests: Sequence[tuple[Role, Test]]) -> Iterator[Convention]:
    """A convention where all the codes that a study names begin as only one revision's do."""
    codes = [str(code) for _, test in tests for code in test.constants]
    lettered, numbered = (all(map(start.match, codes)) for start in _REVISIONS_STARTS)
    if any(role != "subgroup" for role, _ in tests) and codes and (lettered or numbered):
        system, texts = System(column, lettered), [site for site in sites.values() if site.kind == Kind.TEXT]
        if texts and 2 * sum(map(system.is_alone_in, texts)) >= len(texts):
            yield system


def _numbered(
    column: str, sites: Voters, tests: Sequence[tuple[Role, Test]], is_measured: bool
) -> Iterator[Convention]:
    """A convention for small codes, such as 0 and 1 or 1 and 2. A shift alters each, so all are needed."""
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
        codes, highest = _codes(column, users, known, known, text=False), max(known, key=float)
        is_open = not is_measured and all(_ends_by(float(highest), role, test) for role, test in tests)
        yield replace(codes, or_more=highest) if is_open and len(known) == 2 else codes


def _ends_by(code: float, role: Role, test: Test) -> bool:
    """Whether the test gives this code the same answer as any higher number."""
    last = max(_numbers([(role, test)]), default=math.inf)
    return test.operator != "like" and (last < code or (last == code and test.operator in (">=", "<")))


def _majority(column: str, sites: Voters) -> Iterator[Convention]:
    sites = {name: site for name, site in sites.items() if 0 < len(site.levels) <= 2}
    if not (commonest := [max(site.levels, key=site.share) for site in sites.values()]):
        return
    value = max(commonest, key=commonest.count)
    share = median_low(
        site.share(value) for site, own in zip(sites.values(), commonest, strict=True) if own == value
    )
    if share >= 0.75:
        majority = Majority(column, value, float(coarse(share, 6)), math.isnan(as_number(value)))
        _check_upheld(column, sites, lambda name: majority.fault(sites[name]))
        yield majority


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
    """The levels that most sites use.

    A site votes against one only if it is large enough to have named it.
    """
    shares: dict[str, list[float]] = defaultdict(list)
    for site in sites:
        for level in _used(site):
            shares[level].append(site.share(level))
    known = set()
    for level, found in shares.items():
        enough = NAMEABLE / median_low(found)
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


def _check_upheld(column: str, voters: Voters, fault: Callable[[str], str | None]) -> None:
    """Raises StudyError unless most of the voters conform."""
    if 2 * len(dissenters := [*filter(fault, voters)]) >= len(voters):
        raise _split(column, voters, dissenters)


def _split(column: str, voters: Iterable[str], dissenters: Sequence[str]) -> StudyError:
    sides = (some_of(sorted(side), 8) for side in (dissenters, {*voters} - {*dissenters}))
    return StudyError(
        f"Column {column!r} has other units or codes at {' than at '.join(sides)}, and neither side is a "
        "majority. Have one side recode it in its mapping."
    )
