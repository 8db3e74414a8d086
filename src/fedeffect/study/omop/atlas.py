"""Translates an ATLAS cohort definition into criteria. Whatever has no exact translation is refused."""

import datetime
import functools
import re
from collections.abc import Iterator, Sequence
from difflib import get_close_matches
from typing import Any, Literal, TypeVar

import msgspec
from anyascii import anyascii
from msgspec import Struct
from msgspec.structs import replace

from fedeffect.exact.message import sha256
from fedeffect.study.errors import StudyError
from fedeffect.study.omop.criteria.base import ANY_TIME, Table
from fedeffect.study.omop.criteria.filters import Compare, Listed, Operator, Quantity
from fedeffect.study.omop.criteria.nested import (
    MOST_FILTERS,
    AnyFilter,
    AnyOf,
    Chain,
    Exit,
    Group,
    Related,
    Span,
)
from fedeffect.study.omop.criteria.sources import Records
from fedeffect.study.omop.criteria.steps import Clip, Ends, Limit, Merge, Observed
from fedeffect.study.omop.sections import EPOCH, LONGEST_DAYS
from fedeffect.study.omop.sets import Codeset, Cohort, Concepts, ConceptSet

T = TypeVar("T")
Json = dict[str, Any]

_OPERATORS: dict[str, Operator] = {
    "lt": "<", "lte": "<=", "eq": "=", "!eq": "<>", "gte": ">=", "gt": ">", "bt": "between",
    "!bt": "not between",
}  # fmt: skip
_OF_PATIENT = {"Age": "age", "Gender": "sex", "OccurrenceStartDate": "start"}
_LASTING = _OF_PATIENT | {"OccurrenceEndDate": "end"}
_VALUED = _OF_PATIENT | {"ValueAsNumber": "value", "ValueAsConcept": "result", "Unit": "unit"}
_AGES = {"AgeAtStart": "age", "AgeAtEnd": "age_at_end"}
_ERA = _AGES | {"Gender": "sex", "EraStartDate": "start", "EraEndDate": "end", "EraLength": "days"}
_ERA |= {"OccurrenceCount": "count"}
_RANGES = {
    "RangeLow": "low",
    "RangeHigh": "high",
    "RangeLowRatio": "low_ratio",
    "RangeHighRatio": "high_ratio",
}
_KINDS: dict[str, tuple[Table, dict[str, str]]] = {
    "ConditionOccurrence": ("condition", _LASTING | {"ConditionStatus": "status"}),
    "DrugExposure": (
        "drug",
        _LASTING | {"DaysSupply": "supply", "Quantity": "quantity", "Refills": "refills"},
    ),
    "ProcedureOccurrence": ("procedure", _OF_PATIENT),
    "Measurement": ("measurement", _VALUED | _RANGES),
    "Observation": ("observation", _VALUED),
    "DeviceExposure": ("device", _LASTING),
    "VisitOccurrence": ("visit", _LASTING | {"VisitLength": "days"}),
    "ConditionEra": ("condition_era", _ERA),
    "DrugEra": ("drug_era", _ERA),
    "Death": ("death", _OF_PATIENT),
    "ObservationPeriod": (
        "observation_period",
        _AGES | {"PeriodStartDate": "start", "PeriodEndDate": "end", "PeriodLength": "days"},
    ),
}
"""By ATLAS's name, each table that is read, and the field that each of its attributes tests."""
_LISTS = ("sex", "result", "unit", "status", "type", "concept")
_FRACTIONS = ("value", "quantity", *_RANGES.values())
_UNCODED = ("death", "observation_period")
_DISTINCT: dict[str, Any] = {"DOMAIN_CONCEPT": "concept", "START_DATE": "day", "VISIT_ID": "visit"}
_NUMBERS = (
    *(
        "Days",
        "PriorDays",
        "PostDays",
        "GapDays",
        "Offset",
        "EraPad",
        "Coeff",
        "Count",
        "Type",
        "Value",
        "Extent",
    ),
    *("id", "CodesetId", "DrugCodesetId", "CONCEPT_ID"),
)
_DATES = ("Value", "Extent", "StartDate", "EndDate")


class _Concept(Struct, rename="upper"):
    concept_id: int


class _Item(Struct, rename="camel"):
    concept: _Concept
    is_excluded: bool = False
    include_descendants: bool = False
    include_mapped: bool = False


class _Expression(Struct):
    items: list[_Item]

    def lists(self, *, only_mapped: bool = False) -> dict[str, Any]:
        """The keys of `Concepts`."""
        items = [each for each in self.items if each.include_mapped or not only_mapped]
        kinds = ((False, True), (False, False), (True, True), (True, False))
        return {
            key: tuple(
                sorted(
                    {x.concept.concept_id for x in items if (x.is_excluded, x.include_descendants) == kind}
                )
            )
            for key, kind in zip(Concepts.__struct_fields__, kinds, strict=True)
        }


class _Set(Struct):
    id: int
    expression: _Expression
    name: str = ""


class _Part(Struct, rename="pascal", forbid_unknown_fields=True):
    pass


class _Range(_Part):
    op: Literal["lt", "lte", "eq", "!eq", "gte", "gt", "bt", "!bt"]
    value: float | datetime.date
    extent: float | datetime.date | None = None


class _End(_Part):
    coeff: Literal[-1, 1]
    days: int | None = None


class _Window(_Part):
    start: _End
    end: _End
    use_index_end: bool = False
    use_event_end: bool | None = None


class _Occurrence(_Part):
    type: Literal[0, 1, 2]  # exactly, at most, at least
    count: int
    is_distinct: bool = False
    count_column: str = "DOMAIN_CONCEPT"


class _Correlated(_Part):
    criteria: dict[str, Json]
    start_window: _Window
    occurrence: _Occurrence
    end_window: _Window | None = None
    restrict_visit: bool = False
    ignore_observation_period: bool = False


class _Group(_Part):
    type: Literal["ALL", "ANY", "AT_LEAST", "AT_MOST"]
    count: int | None = None
    criteria_list: list[_Correlated] = []
    demographic_criteria_list: list[Json] = []
    groups: "list[_Group]" = []


class _Rule(Struct):
    expression: _Group


class _Limit(_Part):
    type: Literal["All", "First", "Last"] = "First"


class _Observation(_Part):
    prior_days: int = 0
    post_days: int = 0


class _Primary(_Part):
    criteria_list: list[dict[str, Json]]
    observation_window: _Observation
    primary_criteria_limit: _Limit = msgspec.field(default_factory=_Limit)


class _Offset(_Part):
    date_field: Literal["StartDate", "EndDate"] = "StartDate"
    offset: int = 0


class _Era(_Part):
    drug_codeset_id: int
    gap_days: int = 0
    offset: int = 0


class _Strategy(_Part):
    date_offset: _Offset | None = None
    custom_era: _Era | None = None


class _Collapse(_Part):
    collapse_type: Literal["ERA"] = "ERA"
    era_pad: int = 0


class _Dates(_Part):
    start_date: datetime.date = datetime.date.min
    end_date: datetime.date = datetime.date.max


class _Definition(_Part):
    primary_criteria: _Primary
    concept_sets: list[_Set] = []
    additional_criteria: _Group | None = None
    qualified_limit: _Limit = msgspec.field(default_factory=_Limit)
    inclusion_rules: list[_Rule] = []
    expression_limit: _Limit = msgspec.field(default_factory=_Limit)
    end_strategy: _Strategy = msgspec.field(default_factory=_Strategy)
    censoring_criteria: list[dict[str, Json]] = []
    collapse_settings: _Collapse = msgspec.field(default_factory=_Collapse)
    censor_window: _Dates = msgspec.field(default_factory=_Dates)
    title: object = ""
    kind: object = msgspec.field(default="", name="expressionType")
    versions: object = msgspec.field(default="", name="cdmVersionRange")


def parse_export(text: str, where: str) -> ConceptSet:
    """A plain set's `includeMapped` adds source concepts, which sites map by themselves."""
    try:
        document = msgspec.json.decode(text, type=dict[str, Any])
        if inner := document.get("expression"):  # as WebAPI gives it
            document = msgspec.json.decode(
                inner if isinstance(inner, str) else msgspec.json.encode(inner), type=Json
            )
        if "PrimaryCriteria" not in document:
            return ConceptSet(**msgspec.convert(_respelt(document), _Expression).lists())
    except (ValueError, RecursionError) as error:
        raise StudyError(
            f"The text {where} is not a concept set's JSON as ATLAS exports it, nor a cohort's: {error}."
        ) from None
    try:
        return _translated(document).as_set()
    except StudyError as error:
        raise StudyError(f"The ATLAS cohort definition {where} cannot be translated. {error}") from None


def _translated(document: object) -> Cohort:
    """Raises `StudyError`, which names the first thing that cannot be translated."""
    try:
        definition = _as(_Definition, _without_blanks(_respelt(document)))
        translator = _Translator(definition.concept_sets)
        criteria = tuple(translator.cohort(definition))
        cohort = Cohort(codesets=dict(sorted(translator.used.items())), criteria=criteria)
        return _as(Cohort, msgspec.to_builtins(cohort))
    except RecursionError:
        raise StudyError("It is nested too deeply.") from None


def _as(model: type[T], document: object) -> T:
    try:
        return msgspec.convert(document, model)
    except msgspec.ValidationError as error:
        if unread := re.match("Object contains unknown field `(.*?)`", str(error)):
            raise _refusal(unread[1]) from None
        raise StudyError(f"{str(error).replace('`$.', '`')}.") from None


def _refusal(what: str) -> StudyError:
    return StudyError(f"It uses {what[:100]}, which fedeffect does not read.")


def _respelt(value: object, key: str = "") -> object:
    """Older releases quote numbers and do not pad dates, and R puts each single value in a list."""
    if isinstance(value, dict):
        found = {name: _respelt(each, name) for name, each in value.items()}
        options = _Item.__struct_encode_fields__
        for name in sorted(found.keys() - {*options}) if "concept" in found else ():
            if found[name] is True and get_close_matches(name[:100], options[1:], cutoff=0.7):  # misspelt
                raise _refusal(name)
        return found
    if isinstance(value, list):
        is_boxed = len(value) == 1 and not isinstance(value[0], dict | list)
        return _respelt(value[0], key) if is_boxed else [_respelt(each) for each in value]
    if isinstance(value, str):
        if key in _NUMBERS and re.fullmatch(r"-?[0-9]{1,18}(\.[0-9]+)?", value):
            return float(value) if "." in value else int(value)
        if key in _DATES and (date := re.fullmatch(r"([0-9]{4})-([0-9]{1,2})-([0-9]{1,2})", value)):
            return "{}-{:0>2}-{:0>2}".format(*date.groups())
    return value


def _without_blanks(value: object) -> object:
    """Versions of ATLAS differ in which unused keys they write."""
    if isinstance(value, dict):
        kept = (key for key, each in value.items() if each not in (None, "", []) or key == "items")
        return {key: _without_blanks(value[key]) for key in kept}
    return list(map(_without_blanks, value)) if isinstance(value, list) else value


class _Translator:
    def __init__(self, sets: Sequence[_Set]) -> None:
        self._sets = {each.id: each for each in sets}
        if len(self._sets) < len(sets):
            raise StudyError("Two of its concept sets have one id.")
        self._keys: dict[int, str] = {}
        self.used: dict[str, Codeset] = {}

    def cohort(self, definition: _Definition) -> Iterator[Any]:
        primary, additional = definition.primary_criteria, definition.additional_criteria
        yield from self._any_of(primary.criteria_list)
        yield Observed(
            before=primary.observation_window.prior_days, after=primary.observation_window.post_days
        )
        stages = [
            ([], primary.primary_criteria_limit),
            *([([additional], definition.qualified_limit)] if additional else []),
            ([rule.expression for rule in definition.inclusion_rules], definition.expression_limit),
        ]
        is_single = False
        for groups, limit in stages:
            if groups:
                yield _all_of([*map(self._group, groups)])
            if limit.type != "All" and not is_single:
                is_single = True
                yield Limit(keep="first" if limit.type == "First" else "last")
        yield from self._exit(definition)
        if not is_single:
            yield Merge(gap_days=min(definition.collapse_settings.era_pad - 1, LONGEST_DAYS))
        if (dates := definition.censor_window) != _Dates():
            yield Clip(first=dates.start_date, last=dates.end_date)

    def _exit(self, definition: _Definition) -> Iterator[Ends | Exit]:
        offset, era = definition.end_strategy.date_offset, definition.end_strategy.custom_era
        if offset and era:
            raise _refusal("two end strategies")
        if offset:
            yield Ends(after="start" if offset.date_field == "StartDate" else "end", days=offset.offset)
        else:
            yield Ends(after="observation")
        eras: Chain = ()
        if era:
            drug = self._codeset(era.drug_codeset_id)
            eras = (
                AnyOf(
                    parts=((Records(table="drug", concepts=drug),), (Records(table="drug", sources=drug),))
                ),
                Ends(after="end", days=era.gap_days + era.offset),
                Merge(gap_days=-1),
                Ends(after="end", days=-era.gap_days),
            )
        censoring = definition.censoring_criteria
        yield Exit(eras=eras, events=self._any_of(censoring) if censoring else ())

    def _any_of(self, events: Sequence[dict[str, Json]]) -> Chain:
        parts = tuple(map(self._events, events))
        return parts[0] if len(parts) == 1 else (AnyOf(parts=parts),)

    def _events(self, criterion: dict[str, Json]) -> Chain:
        if len(criterion) != 1 or (kind := next(iter(criterion))) not in _KINDS:
            raise _refusal(" with ".join(criterion) or "a criterion of no kind")
        (table, fields), given = _KINDS[kind], dict(criterion[kind])
        is_coded, concepts, sources = table not in _UNCODED, "", ""
        prefix = table.capitalize()
        if is_coded and "CodesetId" in given:
            concepts = self._codeset(given.pop("CodesetId"))
        is_excluded = _as(bool, given.pop(f"{prefix}TypeExclude", False))
        filters: list[AnyFilter] = []
        if is_coded and not table.endswith("_era"):
            if (source := given.pop(f"{prefix}SourceConcept", None)) is not None:
                sources = self._codeset(source)
            if types := given.pop(f"{prefix}Type", None):
                filters.append(Listed(field="type", ids=_ids(types), is_excluded=is_excluded))
            if visits := given.pop("VisitType", None):
                kinds = Records(table="visit"), Listed(field="concept", ids=_ids(visits))
                filters.append(Related(criteria=kinds, is_same_visit=True))
        chain: Chain = (Records(table=table, concepts=concepts, sources=sources),)
        if table != "death" and _as(bool, given.pop("First", False)):
            chain += (Limit(keep="first"),)
        nested = given.pop("CorrelatedCriteria", None)
        chain += (*filters, *_attributes(kind, given, fields))
        group = _as(_Group, nested) if nested else None
        if group and (group.criteria_list or group.demographic_criteria_list or group.groups):
            chain += (Observed(), self._group(group))
        return chain

    def _group(self, group: _Group) -> AnyFilter:
        filters: list[AnyFilter] = [
            *map(self._related, group.criteria_list),
            *(
                _all_of([*_attributes("Demographic", each, _LASTING)])
                for each in group.demographic_criteria_list
            ),
            *map(self._group, group.groups),
        ]
        if group.type == "ALL" or not filters or (group.type == "ANY" and len(filters) == 1):
            return _all_of(filters)
        count = 1 if group.type == "ANY" else group.count
        if count is None:
            raise StudyError(f"A group of the type {group.type} has no Count.")
        least, most = (0, count) if group.type == "AT_MOST" else (count, None)
        return Group(filters=tuple(filters), least=least, most=most)

    def _related(self, given: _Correlated) -> Related:
        criteria, counted = self._events(given.criteria), given.occurrence
        distinct = _DISTINCT.get(counted.count_column) if counted.is_distinct else None
        if counted.is_distinct and not distinct:
            raise _refusal(f"a count of distinct {counted.count_column}")
        if distinct == "concept" and _KINDS[next(iter(given.criteria))][0] in _UNCODED:
            raise _refusal(f"a count of the distinct concepts of {next(iter(given.criteria))}")
        windows = ((given.start_window, False), (given.end_window, True))
        is_observed = not given.ignore_observation_period
        return Related(
            criteria=criteria,
            spans=tuple(_span(window, is_end, is_observed) for window, is_end in windows if window),
            least=0 if counted.type == 1 else counted.count,
            most=None if counted.type == 2 else counted.count,
            distinct=distinct,
            is_same_visit=given.restrict_visit,
            is_observed=is_observed,
        )

    def _codeset(self, number: object) -> str:
        """Its key ends in a hash of its ids, so that definitions can share it and never clash."""
        if not isinstance(number, int) or number not in self._sets:
            raise StudyError(f"It uses the concept set {str(number)[:20]}, but does not define it.")
        if number in self._keys:
            return self._keys[number]
        given = self._sets[number]
        mapped = Concepts(**given.expression.lists(only_mapped=True))
        codeset = Codeset(**given.expression.lists(), mapped=mapped)
        title = "_".join(re.findall("[a-z0-9]+", anyascii(given.name).lower()))[:48].rstrip("_")
        key = f"{title or 'set'}_{sha256(msgspec.json.encode(codeset))[:6]}"
        self.used[key], self._keys[number] = codeset, key
        return key


def _all_of(filters: Sequence[AnyFilter]) -> AnyFilter:
    if len(filters) > MOST_FILTERS:
        raise StudyError(f"It has over {MOST_FILTERS} inclusion rules, or criteria in one group.")
    filters = [functools.reduce(_narrowed, filters, each) for each in filters]
    return filters[0] if len(filters) == 1 else Group(filters=tuple(filters), least=len(filters))


def _narrowed(rule: AnyFilter, other: AnyFilter) -> AnyFilter:
    """Days on which the other rule allows no record at all need not be searched for long ones.

    The episodes are the same, but the rule then looks less far ahead. LEGEND's rules on insulin are so.
    """
    if not (isinstance(rule, Related) and isinstance(other, Related) and len(rule.spans) == 1):
        return rule
    *source, length = rule.criteria
    (first, last), days = rule.spans[0].days, other.spans[0].days if other.spans else ANY_TIME
    plain = Related(
        criteria=tuple(source), spans=(Span(days=days),), least=0, most=0, is_observed=rule.is_observed
    )
    is_pair = other == plain and rule.spans == (Span(days=(first, last)),) and isinstance(length, Compare)
    if is_pair and first < days[0] <= last <= days[1]:
        return replace(rule, spans=(Span(days=(first, days[0] - 1)),))
    return rule


def _ids(concepts: object) -> tuple[int, ...]:
    return tuple(sorted({each.concept_id for each in _as(list[_Concept], concepts)}))


def _attributes(kind: str, given: Json, fields: dict[str, str]) -> Iterator[Compare | Listed]:
    for key, value in sorted(given.items()):
        field: Any = fields.get(key)
        if field in _LISTS:
            yield Listed(field=field, ids=_ids(value))
        elif field:
            yield _comparison(f"{kind}.{key}", field, _as(_Range, value))
        elif value is not False:
            raise _refusal(f"{kind}.{key}")


def _comparison(what: str, field: Quantity, given: _Range) -> Compare:
    limits = []
    for limit in (given.value, given.extent)[: 1 + given.op.endswith("bt")]:
        if limit is None or isinstance(limit, datetime.date) != (field in ("start", "end")):
            raise StudyError(f"{what} lacks a limit, or has one of the wrong type.")
        if isinstance(limit, datetime.date):
            limit = float((limit - EPOCH).days)
        if limit != round(limit, 4 if field in _FRACTIONS else 0):  # ATLAS would cut it short
            raise _refusal(f"a limit of {what} with so many decimals")
        limits.append(limit + (field == "days"))  # ATLAS counts a length in nights
    return Compare(field=field, operator=_OPERATORS[given.op], limits=tuple(limits))


def _span(window: _Window, is_end: bool, is_observed: bool) -> Span:
    days = []
    for end, side in ((window.start, -1), (window.end, 1)):
        if end.days is None and is_observed and end.coeff != side:
            raise _refusal("a window that begins all days after, or ends all days before")
        if abs(end.days or 0) >= LONGEST_DAYS:
            raise _refusal(f"a window of {LONGEST_DAYS:,} days or more")
        days.append(side * LONGEST_DAYS if end.days is None else end.coeff * end.days)
    uses_end = is_end if window.use_event_end is None else window.use_event_end
    anchor: Any = "end" if window.use_index_end else "start"
    return Span(days=(days[0], days[1]), edge="end" if uses_end else "start", anchor=anchor)
