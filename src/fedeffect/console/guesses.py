"""The table of the readings of the data that nobody has declared."""

from collections.abc import Iterable

from fedeffect.console.exhibits import Line, TextTable
from fedeffect.dictionary.guesses import ListedGuess

_NOTE = "Two readings fit the data here, and nobody has declared which is right."


def guesses_table(guesses: Iterable[ListedGuess], sites: int = 0) -> TextTable:
    """`sites` is the number in the study, if it is known."""
    lines = []
    for each in guesses:
        others = each.site_count - len(each.sites)
        where = ", ".join(each.sites) + f" and {others:,} more" * bool(others)
        if each.site_count == sites > 1:
            where = "Every hospital"
        lines.append(Line(each.sentence, [where or "The dictionary", each.setting]))
    return TextTable("Guesses about the data", ["Guess", "Where", "Setting that settles it"], lines, [_NOTE])
