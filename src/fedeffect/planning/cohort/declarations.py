"""Adds what the hospitals have declared to a study's dictionary, and lists what is still a guess."""

import threading
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import ParamSpec, TypeVar

from cachetools import LRUCache, cached
from msgspec import msgpack, structs

from fedeffect.dictionary.declarations import Declarations
from fedeffect.dictionary.guesses import Guess, ListedGuess
from fedeffect.dictionary.lines import add, dotted, line
from fedeffect.dictionary.model import Dictionary, Entry, SiteNote
from fedeffect.messages.cohort.guesses import Doubt, doubts, guess
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.check import Catalog, unregistered_words
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.model import Question, StudyError
from fedeffect.study.roles import every_test, measures, operands, uses
from fedeffect.study.spelling import some_of

P = ParamSpec("P")
T = TypeVar("T")

MOST_LISTED, MOST_NAMED = 100, 12  # guesses, and sites for each, which bound a study's record
_ADJUSTED = {"covariate", "modifier", "proxy", "cluster"}  # in these a blank is one more value
_COLUMNS_KEPT = 1024
_NOTHING = Declarations()


class Hospitals:
    """What a study's sites have registered, declared, and guessed in order to read their sources.

    A column takes a pass over all of them, and most studies use it alike, so its findings are kept.
    """

    def __init__(
        self,
        sites: RegisteredSites,
        declared: Mapping[str, Declarations],
        of_loading: Mapping[str, Sequence[Guess]],
    ) -> None:
        self._sites, self._declared, self._of_loading = sites, declared, of_loading
        self._entry, self._doubts = _remembered(self._declared_entry), _remembered(self._doubts_of)

    def with_declarations(
        self, question: Question, entries: Dictionary, *, breaks_ties: bool = False
    ) -> Dictionary:
        """A hospital's word on its own table comes before the network's, but for the dictionary's `at`.

        Raises StudyError if as many declare one unit as another, unless it `breaks_ties`.
        """
        if not question.intake.is_mapped or not self._declared:
            return entries
        study, columns = _Uses(question), {}
        for column in study.roles:
            # A study that tests for a blank says itself what one means, so none may become zero.
            wanted = ("zero",) * (column not in study.tested_for_blanks)
            wanted += ("unknown", "none") * study.reads_blanks(column)
            is_scaled = column in study.scaled and not breaks_ties
            columns[column] = self._entry(column, entries.entry(column), is_scaled, wanted)
        rows = {site: self._declared.get(site, _NOTHING).row or entries.row for site in self._sites.sites}
        row, row_at = _usual(rows)
        return structs.replace(entries, columns=columns, row=row, row_at=row_at).about(columns)

    def _declared_entry(self, column: str, entry: Entry, is_scaled: bool, wanted: Sequence[str]) -> Entry:
        entry, sites = _with_notes(column, entry, self._declared, is_needed=is_scaled), self._sites
        own = {site: each.of(column).blank for site, each in self._declared.items()}
        if not (meanings := {site: blank for site, blank in own.items() if blank in wanted}):
            return entry
        described = sites.descriptions(column)
        with_blanks = (site for site in sites.sites if site not in described or described[site].blanks)
        blank, exceptions = _usual({site: meanings.get(site, entry.blank) for site in with_blanks})
        return structs.replace(entry, blank=blank, blank_at=exceptions)

    def guesses(self, question: Question, entries: Dictionary, catalog: Catalog) -> tuple[ListedGuess, ...]:
        """`entries` already have the declarations."""
        study = _Uses(question)
        found: dict[Guess, list[str]] = defaultdict(list)
        for site in filter(self._of_loading.get, self._sites.sites):
            for each in self._of_loading[site]:
                is_used = not question.intake.is_mapped or each.column is None or each.column in study.roles
                if is_used and not (each.setting == "row" and entries.row_for(site)):
                    found[each].append(site)
        if question.intake.is_mapped:
            found |= _of_words(question, entries, catalog)
            for column in study.roles:
                wanted = study.doubts(column)
                if len(self._sites.sites) == 1 or any(o.kind in TEMPORAL for o in catalog.get(column, ())):
                    wanted.discard("unit")
                for doubt, names in self._doubts(column, wanted, entries.entry(column)).items():
                    found[guess(column, doubt)] = names
        return tuple(
            ListedGuess(
                **structs.asdict(each), sites=tuple(sorted(names[:MOST_NAMED])), site_count=len(names)
            )
            for each, names in [*found.items()][:MOST_LISTED]
        )

    def _doubts_of(self, column: str, wanted: set[Doubt], entry: Entry) -> Mapping[Doubt, list[str]]:
        described, found = self._sites.descriptions(column), defaultdict[Doubt, list[str]](list)
        for name, site in self._sites.sites.items():
            own = described.get(name)
            is_absent = site.columns is not None and column not in site.columns
            if entry.is_lacking_at(name) or not (own or is_absent):
                continue
            for doubt in doubts(own, self._declared.get(name, _NOTHING).of(column)):
                is_settled = entry.blank_for(name) if doubt == "blanks" else entry.is_checked_at(name)
                if doubt in wanted and not is_settled:
                    found[doubt].append(name)
        return found


def _remembered(work: Callable[P, T]) -> Callable[P, T]:
    """For any thread, and for arguments that have no hash."""

    def key(*arguments: object) -> bytes:
        return msgpack.encode(arguments, order="deterministic")

    return cached(LRUCache(_COLUMNS_KEPT), key, threading.Lock())(work)


def _usual(values: Mapping[str, T | None]) -> tuple[T | None, dict[str, T | None]]:
    """The commonest value and the exceptions, so that a request does not grow with the sites that agree."""
    counts = Counter(values.values())
    usual = max(sorted(counts, key=str), key=counts.__getitem__, default=None)
    return usual, {site: values[site] for site in sorted(values) if values[site] != usual}


def _with_notes(column: str, entry: Entry, declared: Mapping[str, Declarations], *, is_needed: bool) -> Entry:
    own = {site: each.columns[column] for site, each in declared.items() if column in each.columns}
    notes: dict[str, SiteNote] = {site: each.values for site, each in own.items() if each.values}
    units = {site: _plain(each.unit) for site, each in own.items() if each.unit and not each.is_lacking}
    ranked = Counter(sorted(units.values())).most_common(2)
    if is_needed and not entry.unit and len(ranked) == 2 and ranked[0][1] == ranked[1][1]:
        spelt = sorted({each.unit for each in own.values() if each.unit})
        raise StudyError(
            f"Hospitals declare {column!r} in {some_of(map(repr, spelt), 4)}. To say which the study means, "
            f"{add(line(column, 'unit', spelt[0]))}, or the like."
        )
    usual = _plain(entry.unit) if entry.unit else ranked and ranked[0][0]
    notes |= {site: "other units" for site in units if units[site] != usual}
    return structs.replace(entry, at=dict(sorted((notes | entry.at).items())))


def _plain(unit: str) -> str:
    """Letter case, spaces and the sign for micro do not count."""
    return "".join(unicodedata.normalize("NFKC", unit).lower().split()).replace(
        "\N{GREEK SMALL LETTER MU}", "u"
    )


class _Uses:
    """What a study makes of each of its columns."""

    def __init__(self, question: Question) -> None:
        self.roles: dict[str, set[str]] = defaultdict(set)
        for role, column in uses(question):
            self.roles[column].add(role)
        tests = [test for _, test in every_test(question)]
        self.tested_for_blanks = {test.column for test in tests if test.operator == "blank"}
        self._computed = {column for _, column in operands(question)} | {test.column for test in tests}
        self.scaled = {column for _, column in (*operands(question), *measures(question))}
        self.scaled |= {test.column for test in tests if test.operator[0] in "<>"} | {*question.modifiers}
        plan = question.follow_up
        stops = plan.on_treatment.columns if plan and plan.on_treatment else ()
        # The study's own keys say what a blank means in these.
        self._may_be_blank = {plan.treatment_time, plan.competing_time, *stops} if plan else set()

    def reads_blanks(self, column: str) -> bool:
        return bool(self.roles[column] - _ADJUSTED or column in self._computed)

    def doubts(self, column: str) -> set[Doubt]:
        """Those that would bear on the study."""
        is_unexplained = column not in self.tested_for_blanks and column not in self._may_be_blank
        bearing: dict[Doubt, bool] = {
            "lacking": "covariate" in self.roles[column],
            "blanks": self.reads_blanks(column) and is_unexplained,
            "constant": "cohort" in self.roles[column],
            "unit": column in self.scaled,
        }
        return {doubt for doubt, bears in bearing.items() if bears}


def _of_words(question: Question, entries: Dictionary, catalog: Catalog) -> Iterator[tuple[Guess, list[str]]]:
    """This one is the network's to settle, so it has no site."""
    for column, words in unregistered_words(question, catalog).items():
        if not (entries.entry(column).levels or entries.entry(column).type == "code"):
            named = some_of((repr(word[:40]) for word in words), 4)
            sentence = f"No hospital has registered {named} in {column!r}. It is taken for rare, not wrong."
            yield Guess(setting=dotted("columns", column, "levels"), sentence=sentence, column=column), []
