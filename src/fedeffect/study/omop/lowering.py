"""Rewrites a study of OMOP tables as an ordinary study of the table that each site compiles for it.

Lowering a lowered study changes nothing, since coordinators and sites parse again what a client has parsed.
"""

import re
from collections import Counter
from collections.abc import Mapping
from typing import Any, TypeVar

from msgspec import UNSET, UnsetType
from msgspec.structs import astuple, replace

from fedeffect.study.derived import sources
from fedeffect.study.grammar import and_terms, as_term, renamed
from fedeffect.study.model import IDENTIFIER, FollowUp, Study, StudyError
from fedeffect.study.omop import columns, measures
from fedeffect.study.omop.atlas import parse_export
from fedeffect.study.omop.charlson import with_charlson
from fedeffect.study.omop.definitions import is_helper
from fedeffect.study.omop.design import Design, design_of, outcomes_of
from fedeffect.study.omop.domains import PARTICULARS
from fedeffect.study.omop.earlier_use import leaves_out_the_treated
from fedeffect.study.omop.sections import LONGEST_DAYS, Entry, Lookback, NewUsers, Window
from fedeffect.study.omop.sets import Concepts, ConceptSet, as_set
from fedeffect.study.roles import formulas, uses
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold

T = TypeVar("T")
Index = TypeVar("Index", NewUsers, Entry)

# These limits are judgements: above ordinary use, and low enough to bound a site's work.
MAX_CONCEPT_SETS = 1200
MAX_CONCEPT_IDS = 20_000
MAX_LOOKBACKS = 200
MAX_WINDOWS = 8

_ANY_DEATH = ConceptSet(death=True)
_QUALIFIERS = ("results", "discharged_to", "during")
_NAME = re.compile(r"[a-z_][a-z0-9_]{0,99}")
_WORDS = ("and", "or", "not", "in", "is", "null", "like", "between", "true", "false")


def with_implied_keys(document: object) -> object:
    """The document with the keys that a design implies. It may state them, but cannot change them."""
    if not isinstance(document, dict):
        return document
    designs = [section for section in ("new_users", "entry") if section in document]
    if not designs:
        for section in ("concepts", "lookbacks", "measures"):
            if section in document:
                raise StudyError(f"[{section}] needs a design: a [new_users] or an [entry] section.")
        if isinstance(document.get("follow_up"), dict) and "from" in document["follow_up"]:
            raise StudyError(
                "`follow_up.from` needs an [entry] section. A flat table's times have their origin."
            )
        return document
    if len(designs) > 1:
        raise StudyError("A study has one design: [new_users] or [entry], but not both.")
    if document.get("measures"):
        measures.check_keys(document)
        if document.get("treatment", columns.TREATED) != columns.TREATED:
            raise StudyError(f"[{designs[0]}] sets `treatment`. Remove that key.")
        return {"covariates": [], "treatment": columns.TREATED, **document}
    follow_up = document.get("follow_up")
    if not isinstance(follow_up, dict) or "horizon" not in follow_up:
        raise StudyError(
            f"[{designs[0]}] needs a [follow_up] section with a `horizon`, in days. For an outcome that is a "
            "value or a count, it needs [measures]."
        )
    if "on_treatment" in follow_up:
        raise StudyError(
            "[follow_up.on_treatment] is for flat tables. A design takes [new_users.on_treatment]."
        )
    if "competing_time" in follow_up:
        raise StudyError("`follow_up.competing_time` is for flat tables. OMOP tables date each death.")
    timing: dict[str, Any] = {
        "time": columns.days_to(fold(str(document.get("outcome")))),
        "competing": columns.DIED,
        "treatment_time": None,
        "landmark": None,
    }
    index = document[designs[0]]
    if follow_up.get("from") == "discharge":  # the design's own rules then apply the landmark
        if designs != ["entry"]:
            raise StudyError(
                '`follow_up.from = "discharge"` needs an [entry] section, whose event is a stay.'
            )
    elif isinstance(index, dict) and (
        index.get("landmark_days") or (designs == ["entry"] and "landmark_days" in index)
    ):
        timing |= {"treatment_time": columns.DAYS_TO_TREATMENT, "landmark": index.get("landmark_days")}
    implied = {"treatment": columns.TREATED, "outcome_type": "survival"}
    for prefix, given, wanted in (("", document, implied), ("follow_up.", follow_up, timing)):
        for key, value in wanted.items():
            if given.get(key, value) != value:
                raise StudyError(f"[{designs[0]}] sets `{prefix}{key}`. Remove that key.")
    return {"covariates": [], **document, **implied, "follow_up": follow_up | timing}


def lowered(study: Study) -> Study:
    """A folded study, with its design's rules in its cohort and its concept sets' columns in place."""
    if not study.is_omop:
        return study
    study = _with_columns_read(with_charlson(_with_folded_sections(study)))
    if study.follow_up:
        study = _with_risk_of_death(study)
    _check_next(study)
    for name, each in (study.concepts or {}).items():
        as_set(each).check(name)
    if study.follow_up:
        _check_horizon(study.follow_up)
    design = design_of(study)
    if study.measures:
        measures.check_measures(study, design.landmark)
    _check_concepts(design)
    _check_index(design)
    _check_outcome_washout(design)
    _check_controls(design, () if study.measures else study.negative_controls)
    _check_lookbacks(design)
    _check_names(design)
    flags = {name: design.flag(name) for name in design.outcomes}
    modifiers = tuple(flags.get(name, name) for name in study.modifiers)
    covariates = (*columns.DEMOGRAPHICS, *(flags.get(name, name) for name in study.covariates), *modifiers)
    if follow_up := study.follow_up:
        times = {name: columns.days_to(name) for name in design.outcomes[1:]}
        if times:  # the models then serve patients who have had the main outcome too
            covariates += (design.baseline_rule,)
        follow_up = replace(
            follow_up, times=times or UNSET, origin="discharge" if design.from_discharge else UNSET
        )
    return replace(
        study.design.with_columns_renamed(study, flags),
        follow_up=follow_up,
        cohort=_with_rules(_rules_of(study, design), study.cohort and renamed(study.cohort, flags)),
        covariates=tuple(dict.fromkeys(covariates)),
        modifiers=modifiers,
        subgroups={name: renamed(text, flags) for name, text in study.subgroups.items()},
        derived={name: renamed(text, flags) for name, text in (study.derived or {}).items()} or UNSET,
    )


def _with_columns_read(study: Study) -> Study:
    """Notes which optional columns it reads. One that the design reads for itself, such as a proxy, must not
    be adjusted for as history."""
    summed_up = (study.lookbacks or {}) | (study.measures or {})
    read = sources((name for _, name in study.design.columns), formulas(study))
    behind = {column: name for name in study.concepts or () for column in (columns.prior(name), name)}
    behind |= {name: each.concepts for name, each in summed_up.items()}
    sets = {behind[name] for name in read if name in behind}.intersection(study.concepts or ())
    index = study.new_users or study.entry
    assert index
    excluded = tuple(sorted(sets.union(index.excluded_covariates or ()))) or UNSET
    key = "new_users" if study.new_users else "entry"
    used = {column for _, column in uses(study)}.difference(study.concepts or (), summed_up)
    labelled = tuple(name for name in PARTICULARS if name in used and name in columns.LABELLED) or UNSET
    return replace(study, **{key: replace(index, excluded_covariates=excluded, labelled=labelled)})


def _with_risk_of_death(study: Study) -> Study:
    """Those who die in hospital are never readmitted, so a study from discharge also reports deaths."""
    assert study.follow_up
    concepts, secondary = study.concepts or {}, study.secondary_outcomes or ()
    deaths = [name for name, each in concepts.items() if each == _ANY_DEATH]
    if study.follow_up.origin != "discharge" or {*deaths} & {*outcomes_of(study)}:
        return study
    name = next(iter(deaths), "death_from_any_cause")
    return replace(study, concepts={name: _ANY_DEATH} | concepts, secondary_outcomes=(*secondary, name))


def _check_next(study: Study) -> None:
    others = {
        *(lookback.concepts for lookback in (study.lookbacks or {}).values()),
        *(measure.concepts for measure in (study.measures or {}).values()),
        *(operand for other in (study.concepts or {}).values() for operand in as_set(other).operands),
        *((study.entry and study.entry.censor_at) or ()),
    }
    for name, each in (study.concepts or {}).items():
        if not (isinstance(each, ConceptSet) and each.next):
            continue
        if each != ConceptSet(next=each.next):
            raise StudyError(f"The concept set {name!r} has `next`, so it can have no other key.")
        if not study.entry or each.next != study.entry.event or each.next == name:
            raise StudyError(
                f"In the concept set {name!r}, `next` must name the `event` of an [entry] section."
            )
        if name in others or name == study.entry.treatment:
            raise StudyError(
                f"The concept set {name!r} has `next`, so it can only be an outcome with a time."
            )


def _rules_of(study: Study, design: Design) -> list[str]:
    chosen = [columns.UNTREATED] * leaves_out_the_treated(study, design)
    return [rule for rule in columns.RULES if rule in (*design.rules, *chosen)]


def _with_rules(rules: list[str], cohort: str | None) -> str:
    own = [as_term(term) for term in and_terms(cohort)] if cohort else []
    return " AND ".join([*rules, *(term for term in own if term not in columns.RULES)])


def _with_folded_sections(study: Study) -> Study:
    concepts = _by_folded_name("concepts", study.concepts or {})
    for name, each in concepts.items():
        if isinstance(each, ConceptSet):
            concepts[name] = _with_export_read(name, each).with_names(fold)
    study = replace(
        study,
        concepts=concepts,
        lookbacks=_with_folded_sets("lookbacks", study.lookbacks or {}),
        measures=_with_folded_sets("measures", study.measures or {}),
    )
    if users := study.new_users:
        users = replace(users, target=fold(users.target), comparator=fold(users.comparator))
        return replace(study, new_users=_with_folded_lists(users))
    entry = study.entry
    assert entry
    if (entry.landmark_days is UNSET) == (entry.grace_days is UNSET):
        raise StudyError("[entry] needs either `landmark_days` or `grace_days`, but not both.")
    entry = replace(entry, event=fold(entry.event), treatment=fold(entry.treatment))
    if entry.episodes == "first":
        entry = replace(entry, episodes=UNSET)
    return replace(study, entry=_with_folded_lists(entry))


def _with_folded_sets(section: str, entries: Mapping[str, Lookback]) -> dict[str, Lookback] | UnsetType:
    named = _by_folded_name(section, entries)
    return {name: replace(each, concepts=fold(each.concepts)) for name, each in named.items()} or UNSET


def _with_export_read(name: str, given: ConceptSet) -> ConceptSet:
    if given.atlas is None:
        return given
    if given.ids or given.is_derived:
        raise StudyError(f"The concept set {name!r} has `atlas`, so it cannot list concepts or have `of`.")
    read = parse_export(given.atlas, f"under {name!r}")
    return replace(
        given, atlas=None, **{key: getattr(read, key) for key in (*Concepts.__struct_fields__, "translated")}
    )


def _with_folded_lists(index: Index) -> Index:
    def folded(names: tuple[str, ...] | UnsetType) -> tuple[str, ...] | UnsetType:
        return tuple(sorted({fold(name) for name in names or ()})) or UNSET

    return replace(
        index, censor_at=folded(index.censor_at), excluded_covariates=folded(index.excluded_covariates)
    )


def _by_folded_name(section: str, entries: Mapping[str, T]) -> dict[str, T]:
    found = {}
    for written, entry in entries.items():
        name = fold(written)
        if not _NAME.fullmatch(name) or name in _WORDS:
            raise StudyError(
                f"{written[:100]!r} cannot be a name in [{section}]. Use up to 100 letters, digits and "
                "underscores, begin with a letter, and avoid the words of SQL."
            )
        if name in found:
            raise StudyError(f"[{section}] defines {name!r} twice.")
        found[name] = entry
    return found


def _check_horizon(follow_up: FollowUp) -> None:
    if not 1 <= follow_up.horizon <= LONGEST_DAYS or follow_up.horizon % 1:
        raise StudyError(f"`follow_up.horizon` must be a whole number of days, from 1 to {LONGEST_DAYS:,}.")


def _check_concepts(design: Design) -> None:
    ids = sum(len(each.listed) + len(each.ignored_results) for each in design.concepts.values())
    if len(design.concepts) > MAX_CONCEPT_SETS or ids > MAX_CONCEPT_IDS:
        raise StudyError(
            f"[concepts] may have {MAX_CONCEPT_SETS:,} sets, with {MAX_CONCEPT_IDS:,} ids in all. It has "
            f"{len(design.concepts):,}, with {ids:,}."
        )
    looked_at = [each.concepts for each in design.lookbacks.values()]
    excluded, named = design.index.excluded_covariates or (), dict.fromkeys(design.named)
    others = [name for each in design.concepts.values() for name in each.operands if name != each.of]
    for name in (*design.arms, *design.outcomes, *design.censoring, *others, *looked_at, *excluded):
        if name not in named:
            raise StudyError(f"{unknown('concept set', name, named)} Define it under [concepts].")
    design.definitions.check()
    settings = [each.during for each in design.concepts.values() if each.during]
    for name in (*design.arms, *design.censoring, *settings):
        if design.definitions.holds_deaths(name):
            raise StudyError(f"The concept set {name!r} holds death, so it can only be an outcome.")


def _check_index(design: Design) -> None:
    index: NewUsers | Entry = design.index
    if _listed(design, design.arms[0]) == _listed(design, design.arms[1]):
        raise StudyError(f"{design.arms[0]!r} and {design.arms[1]!r} must be different concept sets.")
    for name in () if design.measures else {*design.arms} & {*design.outcomes}:
        raise StudyError(f"The concept set {name!r} defines the arms, so it cannot be an outcome.")
    for name in {*design.arms} & {*design.censoring}:
        raise StudyError(
            f"The concept set {name!r} defines the arms, so `censor_at` cannot name it. To censor at a "
            "switch, use [new_users.on_treatment]."
        )
    most = MAX_WINDOWS - len(design.windows) + len(design.baseline)
    if not 1 <= len(design.baseline) <= most:
        raise StudyError(f"`covariate_days` must have 1 to {most} windows.")
    for window in design.baseline:
        _check_window("`covariate_days`", window.days)
    if index.study_period and index.study_period[0] > index.study_period[1]:
        raise StudyError("`study_period` must give its first date, and then its last.")
    if design.landmark >= design.horizon and not design.from_discharge:
        raise StudyError("`landmark_days` must be before the horizon.")


def _check_outcome_washout(design: Design) -> None:
    """An earlier record leaves nobody out of a measure or a `next` outcome, so the key would do nothing."""
    main, others = (
        design.concepts[design.outcomes[0]],
        (design.concepts[name] for name in design.outcomes[1:]),
    )
    is_idle = design.measures or (main.next and all(each.next or each == _ANY_DEATH for each in others))
    if (days := design.index.outcome_washout_days) and is_idle:
        lookback = f'{{ concepts = "{main.next or design.outcomes[0]}", days = [-{days}, -1] }}'
        raise StudyError(
            f"`outcome_washout_days` does not apply to {'[measures]' if design.measures else '`next`'}. To "
            f"leave out earlier cases, add the lookback earlier = {lookback}, "
            'and write "NOT earlier" in `cohort`.'
        )


def _check_controls(design: Design, controls: tuple[str, ...]) -> None:
    """A control that shares the outcome's records would count the effect under study as bias."""
    outcome = design.concepts[design.outcomes[0]]
    for name in controls:
        control = design.concepts[name]
        if _listed(design, name) == _listed(design, design.outcomes[0]) and not control.included:
            raise StudyError(f"`negative_controls` cannot hold {name!r}, which is the outcome under study.")
        is_qualified_alike = all(getattr(control, key) == getattr(outcome, key) for key in _QUALIFIERS)
        if is_qualified_alike and (shared := {*control.included} & {*outcome.included}):
            raise StudyError(
                f"`negative_controls` cannot hold {name!r}, which has the concept {min(shared)} of the "
                "outcome under study."
            )


def _listed(design: Design, name: str) -> list[object]:
    concepts = design.concepts[name]
    if concepts.of and is_helper(concepts.of):
        return [_listed(design, concepts.of), concepts.refinements]
    return [set(each) if isinstance(each, tuple) else each for each in astuple(concepts)]


def _check_window(where: str, window: Window) -> None:
    first, last = window
    if first > last:
        raise StudyError(f"{where} has the window [{first}, {last}]. Write the earlier day first.")


def _check_lookbacks(design: Design) -> None:
    if len(design.lookbacks) > MAX_LOOKBACKS:
        raise StudyError(f"[lookbacks] and [measures] may have at most {MAX_LOOKBACKS} entries in all.")
    for name, lookback in design.lookbacks.items():
        kind = "measure" if name in (design.measures or ()) else "lookback"
        if kind == "lookback":
            _check_window(f"The lookback {name!r}", lookback.days)
        if lookback.take == "latest" and not design.definitions.keeps_fields(lookback.concepts):
            raise StudyError(
                f"The {kind} {name!r} takes a value, which a set with `gap_days` does not have, nor "
                "an ATLAS definition."
            )
        if (lookback.take == "latest") != (lookback.unit is not None):
            raise StudyError(
                f'In the {kind} {name!r}, take = "latest" and `unit` need each other. The unit is a '
                "concept id, or 0 for values that have none."
            )
        lookback.check_units(f"The {kind} {name!r}")
        if not 0 <= (lookback.unit or 0) < 2**53:
            raise StudyError(f"The `unit` of the {kind} {name!r} is not a concept id.")


def _check_names(design: Design) -> None:
    """No two columns of the compiled table may have one name."""
    names = Counter([*design.demographics, *columns.AFTER_DAY_0, *columns.RULES, IDENTIFIER])
    names.update([columns.NO_OUTCOME_BY_DAY_0])
    names.update([*design.concepts, *design.lookbacks])
    for outcome in design.outcomes:
        names.update([columns.prior(outcome), columns.days_to(outcome)])
    for name, count in names.items():
        if count > 1 or columns.measured(name):
            raise StudyError(f"The cohort already has a column {name!r}. Choose another name.")
