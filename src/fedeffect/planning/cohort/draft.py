"""Drafts a dictionary from what the sites have registered, for a person to finish.

A line that would settle a question is left as a comment, since only a person can vouch for it. So publishing
the draft unedited hides no fault.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence

from fedeffect.dictionary.lines import assignment, line, lines_of, site_line
from fedeffect.dictionary.model import Dictionary
from fedeffect.messages.cohort.description import Description, Kind
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.check import Catalog, Offer
from fedeffect.study.model import IDENTIFIER

_PREFACE = """\
# A data dictionary. docs/coding.md explains each key.
# A line that begins with "# " is a suggestion. Correct it, and remove the mark once you know it to be true.
"""


def draft(
    published: Dictionary,
    catalog: Catalog,
    missing_at: Mapping[str, Sequence[str]],
    registered: RegisteredSites,
) -> str:
    """What is published already, and suggestions for the keys that it leaves out."""
    suggested = ["# " + assignment("identifier", IDENTIFIER), "# " + assignment("row", "patient")]
    parts = [_merged([*lines_of(published.about(()))], suggested)]
    for column in sorted({*catalog, *published.columns}):
        described = [*registered.descriptions(column).values()]
        suggested = [*_suggestions(column, catalog.get(column, ()), described)]
        suggested += ["# " + site_line(column, site, "left out") for site in missing_at.get(column, ())]
        own = Dictionary(columns={column: published.entry(column)})
        parts.append(_merged([*lines_of(own)], suggested))
    return "\n".join([_PREFACE, *filter(None, parts)])


def _merged(declared: Sequence[str], suggested: Sequence[str]) -> str:
    def key(text: str) -> str:
        return text.removeprefix("# ").partition(" = ")[0]

    taken = set(map(key, declared))
    lines = [*declared, *(each for each in suggested if key(each) not in taken)]
    return "".join(each + "\n" for each in lines)


def _suggestions(column: str, offers: Collection[Offer], described: Sequence[Description]) -> Iterator[str]:
    kinds = {offer.kind for offer in offers} - {"blank"}
    measured = [each for each in described if each.kind == Kind.NUMBER]
    levels = sorted({level for offer in offers for level in offer.levels})
    if kinds in ({"date"}, {"time"}):
        yield line(column, "type", min(kinds))
    elif kinds == {"text"} and levels:
        yield "# " + line(column, "type", "category")
        yield "# " + line(column, "levels", levels)
    elif "text" in kinds:
        yield "# " + line(column, "type", "code")
        yield "# " + line(column, "systems", ["other"])
    elif measured:
        low = min(each.cuts[0] for each in measured)
        high = max(each.cuts[-1] for each in measured)
        yield "# " + line(column, "type", "number")
        yield "# " + line(column, "unit", "")
        yield "# " + line(column, "range", [float(f"{end:.3g}") for end in (low, high)])
        yield "# " + line(column, "missing", [])
    elif kinds:
        yield "# " + line(column, "type", "flag")
    if any(each.blanks for each in described):
        yield "# " + line(column, "blank", "unknown")
