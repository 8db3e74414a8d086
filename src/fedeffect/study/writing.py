"""A checked study as an analyst would write it: without defaults, or anything that its design implies."""

import datetime
from typing import Any

import msgspec
from msgspec import Struct, structs

from fedeffect.study.grammar import and_terms, renamed
from fedeffect.study.model import Study
from fedeffect.study.omop import columns
from fedeffect.study.omop.charlson import without_charlson
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.earlier_use import asks_for_earlier_users
from fedeffect.study.omop.sets import ConceptSet
from fedeffect.study.parse import folded


def as_written(study: Study) -> dict[str, Any]:
    """The keys of a study file. Parsing them gives the same question, title and coverage rule."""
    if not study.is_omop:
        return _without_defaults(folded(study))
    document = _without_defaults(unlowered(study))
    del document["treatment"]
    if not document["covariates"]:
        del document["covariates"]
    if study.measures:
        return document
    del document["outcome_type"]
    kept = {key: value for key, value in document["follow_up"].items() if key == "from"}
    return document | {"follow_up": {"horizon": design_of(study).horizon} | kept}


def unlowered(study: Study) -> Study:
    design = design_of(study)
    rules = {*columns.RULES} - {*[columns.UNTREATED] * asks_for_earlier_users(study, design)}
    outcomes, study = design.outcomes, without_charlson(study)
    names = {columns.prior(name): name for name in outcomes}
    implied = {*columns.DEMOGRAPHICS}
    if len(outcomes) > 1 and study.follow_up:
        implied |= {columns.NO_PRIOR_OUTCOME, columns.NO_OUTCOME_BY_DAY_0}
    assert study.cohort
    criteria = [renamed(term, names) for term in and_terms(study.cohort) if term not in rules]
    return structs.replace(
        study.design.with_columns_renamed(study, names),
        new_users=study.new_users and structs.replace(study.new_users, labelled=msgspec.UNSET),
        entry=study.entry and structs.replace(study.entry, labelled=msgspec.UNSET),
        cohort=" AND ".join(criteria) or None,
        covariates=tuple(names.get(name, name) for name in study.covariates if name not in implied),
        modifiers=tuple(names.get(name, name) for name in study.modifiers),
        subgroups={name: renamed(text, names) for name, text in study.subgroups.items()},
        derived={name: renamed(text, names) for name, text in (study.derived or {}).items()} or msgspec.UNSET,
    )


def _without_defaults(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: _without_defaults(each) for name, each in value.items()}
    if not isinstance(value, Struct) or isinstance(value, ConceptSet):  # which leaves out its own
        return msgspec.to_builtins(value, builtin_types=[datetime.date])
    written = {}
    for field in structs.fields(value):
        default = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
        if getattr(value, field.name) != default:
            written[field.encode_name] = _without_defaults(getattr(value, field.name))
    return written
