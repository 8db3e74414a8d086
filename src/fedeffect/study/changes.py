"""This study, with that changed. A change touches only the keys that it names, at any depth.

What was said only of a thing that it replaces goes with that thing: a label, an outcome's bounds, a time.
"""

from collections.abc import Sequence
from typing import Any

from msgspec import Struct, inspect

from fedeffect.study.conditions import All, Condition, Not
from fedeffect.study.grammar import as_term, folded_condition, parse_condition
from fedeffect.study.implication import implies
from fedeffect.study.meanings import meanings, outdated, subjects, table_in
from fedeffect.study.model import SiteChoice, Study, StudyError
from fedeffect.study.omop.lowering import with_implied_keys
from fedeffect.study.omop.sets import ConceptSet, With, Without, as_set
from fedeffect.study.screens import Document
from fedeffect.study.spelling import unknown
from fedeffect.study.strict import convert
from fedeffect.study.table import fold

REMOVED = ""
"""The value by which a change takes a key away, since TOML has no null."""

CHOOSING = {"landmark", "treatment_time"}
"""The keys of [follow_up] that choose the patients and their arms. No change drops them unasked."""

_ID_KEYS = {"include", "include_only"}
_STUDY = inspect.type_info(Study)


class Edits(Struct, frozen=True):
    """The keys of a variant that build on the main study's values, where its others replace them."""

    restrict: str | None = None
    add_covariates: tuple[str, ...] = ()
    drop_covariates: tuple[str, ...] = ()


def changed(base: Document, changes: Document) -> Document:
    """`base` is a sound study, though it may have the times of outcomes that it no longer lists."""
    return _without_stale_bounds(_without_stale_times(_changed(base, changes), changes), changes)


def _without_stale_bounds(study: Document, changes: Document) -> Document:
    """A secondary outcome's bounds go with it, unless the change itself gives them."""
    listed = {*map(fold, (*study.get("secondary_outcomes", ()), *table_in(changes, "secondary_bounds")))}
    bounds = table_in(study, "secondary_bounds")
    kept = {name: each for name, each in bounds.items() if fold(name) in listed}
    return {**study, "secondary_bounds": kept} if bounds else study


def _changed(base: Document, changes: Document) -> dict[str, Any]:
    changes = with_its_time(base, changes)
    _check_is_timed(base, changes)
    edits = {key: value for key, value in changes.items() if key in Edits.__struct_fields__}
    study = _merged(base, {key: value for key, value in changes.items() if key not in edits}, _STUDY)
    if changes.get("outcome_type", "survival") != "survival" and "follow_up" not in changes:
        if CHOOSING & table_in(base, "follow_up").keys():
            raise StudyError(
                "An outcome that is not timed cannot keep the landmark, which chooses the patients and their "
                'arms. Give it a time, with `outcome_type = "survival"`. Or write `follow_up = ""` to do '
                "without the landmark, which can bring in immortal time."
            )
        study.pop("follow_up", None)
        _part_from_timed_events(base, study, changes)
    _part_from_competing_event(base, study, changes)
    whole = convert(with_implied_keys(study), Study, StudyError)
    _check_ids_are_restated(whole, changes)
    if whole.sites and "sites" in changes:
        _choose_sites(study, whole.sites, changes["sites"])
    _edit(study, whole, convert(edits, Edits, StudyError), keeps_modifiers="modifiers" in changes)
    stale = outdated(meanings(base), study)
    if "labels" in study:
        gone = stale - table_in(changes, "labels").keys()
        study["labels"] = {key: text for key, text in study["labels"].items() if key not in gone}
    if "outcome" in changes and "outcome" in stale:
        _part_from_outcome(base, study, changes)
    return study


def with_its_time(base: Document, changes: Document) -> Document:
    """An event that becomes the main outcome brings its own time, unless the change gives another."""
    outcome, given = changes.get("outcome"), changes.get("follow_up", {})
    is_timed = changes.get("outcome_type", "survival") == "survival"
    if not (is_timed and isinstance(outcome, str) and isinstance(given, dict)):
        return changes
    own = _time_of(base, outcome)
    return {**changes, "follow_up": {"time": own, **given}} if own else changes


def _time_of(base: Document, event: str) -> str | None:
    """The column that the study names for the event's time, other than the main outcome's."""
    follow_up = table_in(base, "follow_up")
    for text, time in table_in(follow_up, "times").items():
        if folded_condition(text) == folded_condition(event):
            return str(time)
    if follow_up.get("competing_time") and not _is_kind_of(event, base["outcome"]):
        return follow_up["competing_time"] if _is_kind_of(event, follow_up["competing"]) else None
    return None


def _is_kind_of(event: str, other: str) -> bool:
    """Whether each way of having it narrows the other, or is only another code in the other's columns."""
    own, theirs = (parse_condition(folded_condition(text)) for text in (event, other))
    columns, signed = {*theirs.columns()}, {*theirs.signed_tests()}
    parts = [test if sign else Not(test) for test, sign in signed]
    denials = {*theirs.signed_tests(False)} - signed

    def reads_it(condition: Condition, sign: bool) -> bool:
        if isinstance(condition, Not):
            return reads_it(condition.operand, not sign)
        if isinstance(condition, All):  # under a NOT, it is an OR
            return (any if sign else all)(reads_it(operand, sign) for operand in condition.operands)
        if {*own.columns()} == columns:
            return (condition, sign) not in denials
        given = condition if sign else Not(condition)
        return condition.columns()[0] in columns and any(implies(given, part) for part in parts)

    return columns <= {*own.columns()} and reads_it(own, True)


def _check_is_timed(base: Document, changes: Document) -> None:
    """The main outcome's time ends at the main event, so it would misdate any other."""
    time, outcome = table_in(base, "follow_up").get("time"), changes.get("outcome")
    is_timed = time and changes.get("outcome_type", "survival") == "survival"
    if not (is_timed and isinstance(outcome, str)) or "time" in table_in(changes, "follow_up"):
        return
    sharing_it = map(folded_condition, base.get("secondary_outcomes", ()))
    if not _is_kind_of(outcome, base["outcome"]) and folded_condition(outcome) not in sharing_it:
        raise StudyError(
            f"The outcome {outcome!r} has no time. Give its column as `follow_up.time`, which may be "
            f'{time!r} if that dates both events. For a yes or no, write `outcome_type = "binary"`.'
        )


def _part_from_timed_events(base: Document, study: dict[str, Any], changes: Document) -> None:
    """Without its time, an event would mean "ever, while followed". So another outcome inherits none."""
    follow_up = table_in(base, "follow_up")
    if "time" not in follow_up or fold(str(study.get("outcome"))) == fold(base["outcome"]):
        return
    if "secondary_outcomes" not in changes:
        study.pop("secondary_outcomes", None)
    if "negative_controls" not in changes:
        timed = {*map(folded_condition, table_in(follow_up, "times"))}
        controls = base.get("negative_controls", ())
        study["negative_controls"] = [text for text in controls if folded_condition(text) not in timed]


def _check_ids_are_restated(study: Study, changes: Document) -> None:
    """New ids under one key could replace those under the other, or add to them."""
    sets = {fold(name): as_set(each) for name, each in (study.concepts or {}).items()}
    for name, given in table_in(changes, "concepts").items():
        if isinstance(given, dict) and len(inherited := _ID_KEYS - given.keys()) == 1:
            (key,) = inherited
            if getattr(sets[fold(name)], key):
                raise StudyError(
                    f"`concepts.{name}` could replace the main study's ids, or add to them. Give it `{key}` "
                    "too: that set's ids, or [] to leave them out."
                )


def _without_stale_times(study: dict[str, Any], changes: Document) -> Document:
    """The time of an outcome that was reworded stays, so that the study's check asks for the new one's."""
    times = table_in(table_in(study, "follow_up"), "times")
    if not times:
        return study
    listed = (*study.get("secondary_outcomes", ()), *study.get("negative_controls", ()))
    kept = {*map(folded_condition, (*listed, *table_in(table_in(changes, "follow_up"), "times")))}
    untimed = [{*parse_condition(text).columns()} for text in kept - {*map(folded_condition, times)}]

    def is_kept(text: str) -> bool:
        return folded_condition(text) in kept or any(
            map({*parse_condition(text).columns()}.issubset, untimed)
        )

    times = {text: time for text, time in times.items() if is_kept(text)}
    return study | {"follow_up": study["follow_up"] | {"times": times}}


def with_outcome(base: Document, outcome: Document) -> Document:
    """The study of another outcome, which takes no part of its definition from the main one's."""
    sets = {name: _defined_anew(base, name, given) for name, given in table_in(outcome, "concepts").items()}
    changes = {"outcome": base["outcome"], **outcome}
    return _changed(base, changes | {"concepts": sets} if sets else changes)


def whole_set(keys: Document) -> dict[str, Any]:
    """The change that leaves a concept set with just these keys."""
    return {**dict.fromkeys(ConceptSet.__struct_encode_fields__, REMOVED), **keys}


def _defined_anew(base: Document, name: str, given: object) -> object:
    if not isinstance(given, dict):
        return given
    if given.keys() & {*_ID_KEYS, "of", "atlas", "translated"}:
        return whole_set(given)
    if given.get("death") and fold(name) in map(fold, table_in(base, "concepts")):
        raise StudyError(
            f"`concepts.{name}` could mean death alone, or the main study's set or death. Give it `include` "
            "too: that set's ids, or [] for death alone."
        )
    return given


def _merged(base: Document, changes: Document, kind: inspect.Type) -> dict[str, Any]:
    """A key that `kind` lacks is kept, so that the study's check names it."""
    merged = dict(base)
    for written, value in changes.items():
        key, options = _entry(base, written, kind)
        table = next(
            (each for each in options if isinstance(each, inspect.StructType | inspect.DictType)), None
        )
        is_known = bool(options) if isinstance(kind, inspect.StructType) else key in base
        if is_known and (value in (REMOVED, None) or (value == {} and isinstance(table, inspect.DictType))):
            merged.pop(key, None)
        elif table and isinstance(value, dict) and getattr(table, "cls", None) not in (With, Without):
            old = base.get(key) or {}
            if old and not value:
                raise StudyError(f'`{key} = {{}}` changes nothing. To take it away, write `{key} = ""`.')
            merged[key] = _merged(old if isinstance(old, dict) else {"include": old}, value, table)
        else:
            merged[key] = value
    return merged


def _entry(base: Document, key: str, kind: inspect.Type) -> tuple[str, Sequence[inspect.Type]]:
    """The key as `base` spells it, and the types that its value may have."""
    if isinstance(kind, inspect.DictType):
        if key not in base:
            key = next((name for name in base if fold(name) == fold(key)), key)
        types = [kind.value_type]
    else:
        assert isinstance(kind, inspect.StructType)
        types = [field.type for field in kind.fields if field.encode_name == key]
    return key, [option for each in types for option in getattr(each, "types", [each])]


def _choose_sites(study: dict[str, Any], choice: SiteChoice, given: Document) -> None:
    """A study has `only` or `exclude`. To exclude some of the main study's `only` leaves the rest."""
    rest = [site for site in choice.only if site not in choice.exclude]
    if not choice.only and not choice.exclude:
        del study["sites"]
    elif choice.only and choice.exclude:
        is_narrowed = rest and "only" not in given
        study["sites"] = {"only": rest} if is_narrowed else given


def _edit(study: dict[str, Any], whole: Study, edits: Edits, *, keeps_modifiers: bool) -> None:
    if edits.restrict is not None:
        parts = (text for text in (whole.cohort, edits.restrict) if text is not None)
        study["cohort"] = " AND ".join(map(as_term, parts))
    dropped, known = set(map(fold, edits.drop_covariates)), set(map(fold, whole.covariates))
    if unknown_names := dropped - known:
        raise StudyError(unknown("covariate to drop", min(unknown_names), known))
    study["covariates"] = [name for name in whole.covariates if fold(name) not in dropped]
    study["covariates"] += edits.add_covariates
    if not keeps_modifiers:  # one that is no longer a covariate goes too
        kept = set(map(fold, study["covariates"]))
        if whole.is_omop:  # its modifiers are covariates without being listed
            kept |= set(map(fold, whole.modifiers)) - dropped
        study["modifiers"] = [name for name in whole.modifiers if fold(name) in kept]


def _part_from_competing_event(base: Document, study: dict[str, Any], changes: Document) -> None:
    """The former competing event's time goes with it."""
    before, after = (table_in(each, "follow_up") for each in (base, study))
    is_replaced = fold(str(before.get("competing"))) != fold(str(after.get("competing")))
    if is_replaced and after and "competing_time" not in table_in(changes, "follow_up"):
        study["follow_up"] = {key: value for key, value in after.items() if key != "competing_time"}


def _part_from_outcome(base: Document, study: dict[str, Any], changes: Document) -> None:
    """The former outcome's bounds go with it. It keeps its time, as do the outcomes that shared that."""
    if "outcome_bounds" not in changes:
        study.pop("outcome_bounds", None)
        for name, bounds in table_in(base, "secondary_bounds").items():
            if fold(name) == fold(study["outcome"]):
                study["outcome_bounds"] = bounds
    before, after = (subjects(each)["time_unit"] for each in (base, study))
    if before and after and fold(before) != fold(after):
        own = table_in(study["follow_up"], "times")
        events = (base["outcome"], *base.get("secondary_outcomes", ()))
        times = dict.fromkeys(map(folded_condition, events), before)
        times |= {folded_condition(text): time for text, time in own.items()}
        study["follow_up"] = study["follow_up"] | {"times": times}
