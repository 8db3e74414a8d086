"""Words what `zone_evidence` chose for a column as guesses, which the hospital can declare."""

from collections.abc import Iterator, Sequence

from fedeffect.data.sources.zone_evidence import Finding, Tally
from fedeffect.dictionary.guesses import Guess
from fedeffect.dictionary.lines import dotted

_ZONE = "time_zone"

Weighed = tuple[str, Tally, Finding]
"""A column's name, its cells, and what was made of them."""


def guesses(columns: Sequence[Weighed]) -> list[Guess]:
    """Times with no zone are in question only beside a `time_zone`, so a draft of that settles them too."""
    found = [guess for each in columns for guess in _of_column(*each)]
    has_zone = any(each.setting == _ZONE for each in found)
    for column, _, (_, doubt) in columns:
        if doubt and doubt.kind == "unstated" and (doubt.shift or has_zone):
            found.append(_of_times(column, "as written", "states no time zone, and is taken for local time"))
    return [*dict.fromkeys(found)]


def _of_column(column: str, tally: Tally, finding: Finding) -> Iterator[Guess]:
    reading, doubt = finding
    for zone in () if reading.declared else reading.date_zones:
        others = tuple(each for each in reading.date_zones if each != zone)
        if not tally.differs(reading, reading._replace(date_zones=others)):
            continue
        if zone == "UTC":
            yield _of_times(column, "dates and instants", "has midnights in UTC, which are taken for dates")
        elif reading.zone:
            yield _of_times(column, None, f"has the midnights of {zone}, which are taken for dates")
        else:
            sentence = f"Column {column!r} has the midnights of {zone}, or of a zone with the same clock."
            sentence += " They are taken for the hospital's dates."
            yield Guess(setting=_ZONE, value=zone, sentence=sentence, column=column)
    if doubt and doubt.kind == "midnights" and "UTC" not in reading.date_zones:
        yield _of_times(column, "instants", "has many midnights in UTC, which are taken for true times")
    if doubt and doubt.kind == "UTC":
        sentence = f"Column {column!r} has times in UTC, which is taken for the hospital's clock."
        yield Guess(setting=_ZONE, sentence=sentence, column=column)


def _of_times(column: str, value: str | None, words: str) -> Guess:
    return Guess(
        setting=dotted("times", column), value=value, sentence=f"Column {column!r} {words}.", column=column
    )
