"""What `site held` prints. An approval covers only what has been printed, from the form that would run."""

import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from fedeffect.cli.terminal import show
from fedeffect.site import operator
from fedeffect.site.operator import HeldSeries, HeldStudy
from fedeffect.study.changes import REMOVED
from fedeffect.study.model import Question, StudyError


def print_held(home: Path) -> bool:
    """Returns whether anything waits."""
    studies, series = operator.waiting(home)
    for each in series:
        members = [study for study in studies if each.covers(study.study, study.question)]
        studies = [study for study in studies if study not in members]
        heading = f"{each.series}  (from {each.analyst}): {each.studies} studies. {len(each.held)} wait now"
        if _printed(heading, _of_series(home, each)):
            operator.note_shown(home, members, [each])
    for study in studies:
        heading = f"{study.study}  (from {study.analyst}, held since {study.since})"
        if _printed(f"{heading}  {_quoted(study.title)}" if study.title else heading, _of_study(home, study)):
            operator.note_shown(home, [study])
    return bool(studies or series)


def _printed(heading: str, lines: Iterator[str]) -> bool:
    """One that cannot be read hides no other."""
    try:
        body, is_whole = [*lines], True
    except (StudyError, TypeError, ValueError) as error:
        body, is_whole = [f"It cannot be shown, and so cannot be approved. {error}"], False
    show(_one_line(heading), style="bold")
    show("\n".join(map(_one_line, body)) + "\n")
    return is_whole


def _of_study(home: Path, study: HeldStudy) -> Iterator[str]:
    if study.over_budget:
        yield "With this analyst's other recent studies, it could single out a patient."
    [words] = _in_words(home, [study.question])
    yield from words
    yield from _as_toml(_keys(study.question))


def _of_series(home: Path, series: HeldSeries) -> Iterator[str]:
    if series.over_budget:
        yield "With this analyst's other recent studies, they could single out a patient."
    (name, first), *others = series.members
    words, *others_words = _in_words(home, [question for _, question in series.members])
    yield f"Its study {_quoted(name)} asks:"
    yield from words
    yield from _as_toml(keys := _keys(first))
    for (name, question), its_words in zip(others, others_words, strict=True):
        yield ""
        yield f'Its study {_quoted(name)} is the first with these changes, where "" takes a key away:'
        yield from (sentence for sentence in its_words if sentence not in words)
        yield from _as_toml(_changes(keys, _keys(question)))


def _in_words(home: Path, questions: Sequence[Question]) -> list[list[str]]:
    is_omop = any(each.is_omop for each in questions)
    return operator.in_words(home, questions) if is_omop else [[] for _ in questions]


def _keys(question: Question) -> dict[str, Any]:
    keys = _without_nulls(msgspec.to_builtins(question))
    return {key: value for key, value in keys.items() if value not in ([], {}) and (value or key != "seed")}


def _without_nulls(value: Any) -> Any:
    """TOML has none. In a checked study, a null is a key that is not set."""
    if isinstance(value, dict):
        return {key: _without_nulls(each) for key, each in value.items() if each is not None}
    return [*map(_without_nulls, value)] if isinstance(value, list | tuple) else value


def _changes(before: Mapping[str, Any], after: Mapping[str, Any]) -> dict[str, Any]:
    changes: dict[str, Any] = {key: REMOVED for key in before if key not in after}
    for key, value in after.items():
        if (old := before.get(key)) != value:
            changes[key] = (
                _changes(old, value) if isinstance(old, dict) and isinstance(value, dict) else value
            )
    return changes


def _as_toml(keys: Mapping[str, Any]) -> list[str]:
    return tomli_w.dumps(keys).rstrip("\n").split("\n")


def _quoted(text: str) -> str:
    """A run of spaces could push the rest to the start of a terminal's next row."""
    return msgspec.json.encode(re.sub(" +", " ", text)).decode()


def _one_line(text: str) -> str:
    return text.replace("\n", "\\n")
