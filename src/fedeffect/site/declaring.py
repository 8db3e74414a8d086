"""What a hospital has declared, what is still guessed, and the draft that `site check` writes of both."""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from fedeffect.cohort.profile.sample import CHECKED_PATIENTS
from fedeffect.cohort.profile.tallying import own_description
from fedeffect.cohort.vetting.blanks import tolerated_blanks
from fedeffect.data.sources.source import Source
from fedeffect.dictionary.declarations import Declarations
from fedeffect.dictionary.guesses import Guess
from fedeffect.dictionary.lines import assignment, dotted
from fedeffect.dictionary.usual_names import SEX, is_named_for
from fedeffect.exact.message import sha256
from fedeffect.identity.home import write_file
from fedeffect.messages.cohort.guesses import doubts, guess
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.policy import Policy
from fedeffect.site.declarations_file import FILE_NAME, declared_in
from fedeffect.site.tables.snapshots import Snapshot
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import fold

DRAFT_NAME = "declarations.draft.toml"

_PREFACE = f"""\
# Where two readings fit this hospital's data, each line below says which is right. See docs/coding.md.
# Correct the lines, fill in those that begin with "# " if you can, and rename this file to {FILE_NAME}.
# Delete any line that you cannot vouch for. Results then go on listing it as a guess.
"""
_SEAL = b"\n# `site check` replaces this draft only while it is unedited, as it tells by "
_UNSAFE = {
    "blanks": "Many cells of {!r} are blank, which may mean no. A study that depends on that is refused.",
    "constant": "Column {!r} has one value, as if unrecorded. A study that depends on it may be refused.",
}
_CHOICES = {
    "blank": '"unknown"; "zero" if it means no or 0; "none" if there was nothing to record, as for no death',
    "values": '"checked" if they are true; "never measured"; "left out" if doctors here know them',
    "unit": 'its unit after any `scale`, such as "mg/dL"',
    "time_zone": 'the hospital\'s own, such as "Europe/Berlin" or "UTC"',
    "row": '"patient". If a column does identify patients, write `identifier = "its name"` instead',
}


def declarations_of(source: Source) -> Declarations | None:
    columns = {fold(name): each for name, each in sorted(source.declared.items())}
    return Declarations(row=source.row, columns=columns) if columns or source.row else None


def loading_guesses(table: Snapshot, source: Source) -> tuple[Guess, ...]:
    """Less any that were declared since, as a table with the same rows is not read again."""
    declared = {key for key, _ in _settings(msgspec.to_builtins(source))}
    return tuple(each for each in table.manifest.guesses or () if each.setting not in declared)


def column_guesses(table: Snapshot, source: Source, policy: Policy) -> Iterator[Guess]:
    """For every column that a study may use, so that no later question needs another declaration.

    Where a site would refuse a study sooner than guess, the draft has no value.
    """
    declared, limits = declarations_of(source) or Declarations(), Limits(min_cell=policy.release.min_cell)
    for column in sorted({*table.kinds, *policy.columns.named()} - {*table.problems, IDENTIFIER}):
        if not policy.columns.roles(column):
            continue
        own = own_description(table, column, limits) if column in table.kinds else None
        for doubt in doubts(own, declared.of(column)):
            if doubt == "unit" and table.kinds[column] in TEMPORAL:
                continue
            is_safe = doubt != "constant" or is_named_for(SEX, column)
            if doubt == "blanks" and own:
                is_safe = own.blanks <= own.patients * tolerated_blanks(
                    table.read(column, 0, CHECKED_PATIENTS)
                )
            found = guess(column, doubt)
            yield found if is_safe else replace(found, value=None, sentence=_UNSAFE[doubt].format(column))


def is_edited(home: Path) -> bool:
    """Whether there is a draft that holds the hospital's own work."""
    if not (home / DRAFT_NAME).exists():
        return False
    draft = (home / DRAFT_NAME).read_bytes()
    return draft != _sealed(draft.rpartition(_SEAL)[0])


def _sealed(text: bytes) -> bytes:
    return text + _SEAL + sha256(text)[:16].encode() + b"\n"


def write_draft(home: Path, guesses: Sequence[Guess]) -> Path | None:
    """What is declared already, and a line for each guess. With no guess there is no draft.

    One that `is_edited` is left as it is.
    """
    if is_edited(home):
        return home / DRAFT_NAME if guesses else None
    if not guesses:
        (home / DRAFT_NAME).unlink(missing_ok=True)
        return None
    parts = [_PREFACE, "".join(f"{assignment(*each)}\n" for each in _settings(declared_in(home)))]
    settings: dict[str, Guess] = {}
    for each in guesses:  # several columns may rest on one setting
        if not (known := settings.get(each.setting)) or (each.value and not known.value):
            settings[each.setting] = each
    for each in settings.values():
        choices = _CHOICES.get(each.setting.rpartition(".")[2])
        comment = " ".join([*each.sentence.split(), *([f"Write {choices}."] if choices else [])])
        parts.append(f"# {comment}\n{'' if each.value else '# '}{each.line}\n")
    write_file(home / DRAFT_NAME, _sealed("\n".join(filter(None, parts)).encode()))
    return home / DRAFT_NAME


def _settings(table: Mapping[str, Any], *keys: str) -> Iterator[tuple[str, object]]:
    """Each value, with its dotted key."""
    for key, value in table.items():
        yield from _settings(value, *keys, key) if isinstance(value, dict) else [(dotted(*keys, key), value)]
