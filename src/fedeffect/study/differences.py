"""How one checked study differs from another, in the keys of a study file and with their values."""

import textwrap
from collections.abc import Iterator
from typing import Any

import msgspec

from fedeffect.study.model import Study
from fedeffect.study.omop.sets import as_set, set_in_words
from fedeffect.study.spelling import some_of
from fedeffect.study.writing import unlowered

_MOST_NAMED = 8
_LONGEST = 500  # characters of a value, so that a hundred long code lists fit in one record
_LONG_LISTS = ("covariates", "modifiers", "negative_controls", "secondary_outcomes")
_RANGES = ("trim", "outcome_bounds", "study_period", "days", "covariate_days")


def differences(origin: Study, study: Study) -> Iterator[str]:
    before, after = _settings(origin), _settings(study)
    for key in Study.__struct_fields__:
        old, new = before.get(key), after.get(key)
        if key == "cohort" and old and (new or "").startswith(f"{old} AND "):
            yield f"restricted to {str(new).removeprefix(f'{old} AND ')}"
        elif key in _LONG_LISTS:
            for word, these, those in (("with", new, old), ("without", old, new)):
                if only := [name for name in these or () if name not in (those or ())]:
                    yield f"{key} {word} {some_of(only, _MOST_NAMED)}"
        elif key == "derived":  # one that has gone is just no longer read
            yield from _at(key, old, (old or {}) | (new or {}))
        elif (
            key in ("outcome_bounds", "estimand", "features", "noise", "rows_per_patient") and old and not new
        ):
            yield f"{key}: the default"
        elif key not in ("title", "labels"):
            yield from _at(key, old, new)


def _settings(study: Study) -> dict[str, Any]:
    """With every default, but nothing that a design implies."""
    settings: dict[str, Any] = msgspec.to_builtins(unlowered(study) if study.is_omop else study)
    if study.concepts:
        settings["concepts"] = {
            name: set_in_words(as_set(each), str) for name, each in study.concepts.items()
        }
    if study.concepts and study.follow_up:
        settings["follow_up"] = {"horizon": settings["follow_up"]["horizon"]}
    return settings


def _at(path: str, old: Any, new: Any) -> Iterator[str]:
    if isinstance(new, dict):
        for key in {**(old or {}), **new}:
            yield from _at(f"{path}.{key}", (old or {}).get(key), new.get(key))
    elif old != new and (old, new) != (None, ()):
        is_range = path.rpartition(".")[2] in _RANGES or path.startswith("secondary_bounds.")
        yield f"{path}: {_in_words(new, is_range=is_range)}"


def _in_words(value: object, *, is_range: bool) -> str:
    match value:
        case None | []:
            return "none"
        case [int() | float() | str() as low, high] if is_range:
            return " to ".join(_in_words(end, is_range=False) for end in (low, high))
        case [*items]:
            return some_of((_in_words(each, is_range=is_range) for each in items), _MOST_NAMED)
        case bool():
            return str(value).lower()
        case float():
            return f"{value:.15g}"
    return textwrap.shorten(str(value), _LONGEST) if len(str(value)) > _LONGEST else str(value)
