"""Choosing a concept in the form: it makes a concept set, and gives that set its role."""

import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import count

from anyascii import anyascii

from fedeffect.console.form.fields import Texts, entries, new_entry, without_entry
from fedeffect.console.form.values import lines
from fedeffect.study.grammar import as_term
from fedeffect.study.model import StudyError
from fedeffect.study.omop import columns
from fedeffect.wire.network_api import Concept

SEARCH = "search:"
"""Begins the name of a field's search box."""

DEATH = Concept(id=0, name="Death from any cause", domain="", patients=0, sites=0)
"""Deaths have a table of their own and no concept, but people search for them as for any outcome."""

DRUG_FIELDS = ("new_users.target", "new_users.comparator", "new_users.arms")
QUESTION_FIELDS = (*DRUG_FIELDS, "entry.event", "entry.treatment", "outcome")
MOST_NAMED = 3  # of a set's concepts, beside its name

_ENTRY_EVENT = "entry.event"
_LATER_EVENTS = ("outcome", "secondary_outcomes", "negative_controls", "entry.censor_at")
_LONGEST_NAME, _LONGEST_COMPOSITE = 48, 90
_OTHERS = "_or_others"
_RESERVED = (*columns.DEMOGRAPHICS, *columns.AFTER_DAY_0, *columns.RULES)


def defined(table: str, texts: Texts) -> dict[str, str]:
    """By name, the prefix of each entry."""
    return {texts.get(f"{prefix}name", ""): prefix for prefix in entries(table, texts)}


def included(prefix: str, texts: Texts) -> list[str]:
    return texts.get(f"{prefix}include", "").replace(",", " ").split()


def offered(key: str, words: str, search: Callable[[str], Sequence[Concept]]) -> list[Concept]:
    """A search's results, with an exact match first. An id is offered even if it is too rare to be listed."""
    words = words.casefold()
    is_id = re.fullmatch("[1-9][0-9]{0,14}", words)
    if key in DRUG_FIELDS and not is_id:
        # A search matches domains too, and this word keeps commoner concepts from filling its list.
        found = [each for each in search(f"{words} drug") if each.domain.casefold() == "drug"]
    else:
        found = list(search(words))
    if is_id and all(each.id != int(words) for each in found):
        found.append(Concept(id=int(words), name=f"Concept {words}", domain="", patients=0, sites=0))
    found.sort(key=lambda each: words not in (each.name.casefold(), str(each.id)))
    seeks_death = key in ("outcome", "secondary_outcomes") and re.search("death|died|mortality", words)
    return [DEATH, *found] if seeks_death else found


def sought(texts: Texts) -> dict[str, str]:
    """By field, the words in its search box."""
    boxes = (box for box, words in texts.items() if box.startswith(SEARCH) and words.strip())
    return {box.removeprefix(SEARCH): texts[box].strip() for box in boxes}


def naming(name: str, texts: Texts) -> list[str]:
    """The controls that hold this name as a whole word."""
    word = re.compile(rf"(?<!\w){re.escape(name)}(?!\w)", re.IGNORECASE)
    return [control for control, text in _defining(texts).items() if word.search(text)]


def unused(texts: Texts) -> list[str]:
    """The concept sets that have no role."""
    uses = " ".join(text for control, text in _defining(texts).items() if not control.endswith(".name"))
    words = set(re.findall(r"\w+", uses.lower()))
    names = defined("concepts", texts)
    return [name for name in names if name and words.isdisjoint((name.lower(), columns.prior(name.lower())))]


def with_concept(texts: Texts, key: str, use: str, concept: int, title: str) -> Texts:
    """The form once a concept is put to this `use` in a field. To "widen" adds it to the field's set.

    No set is ever edited or deleted, since other fields may use it, and its name says what it holds.
    """
    sets, held = defined("concepts", texts), texts.get(key, "").strip()
    if use == "widen" and held in sets:
        return _widened(texts, key, sets[held], concept, title)
    alike = [name for name, id in _of_one_concept(texts).items() if id == str(concept)]
    alike = [name for name in alike if _stem(title) in name or name in in_use(texts)]
    name = next((name for name in alike if name not in _held_by_rivals(key, texts)), None)
    if name is None:
        if alike:
            title = f"{'index' if key == _ENTRY_EVENT else 'recurrent'} {title}"
        name, prefix = _free_name(_stem(title), texts), new_entry("concepts", texts)
        texts = _including(concept, prefix, texts | {f"{prefix}name": name})
    if use in ("require", "exclude"):
        return texts | {key: _joined(held, name if use == "require" else f"NOT {name}")}
    return texts | {key: "\n".join(dict.fromkeys([*lines(held), name])) if use == "add" else name}


def in_use(texts: Texts) -> set[str]:
    return defined("concepts", texts).keys() - unused(texts)


def without_retired(once_used: set[str], texts: Texts) -> Texts:
    """The form without the sets that have lost their last role, of which a result would warn."""
    sets = defined("concepts", texts)
    while retired := once_used.intersection(unused(texts)):
        for name in retired:
            texts = without_entry(sets[name], texts)
    return texts


def _widened(texts: Texts, key: str, old: str, concept: int, title: str) -> Texts:
    if _including(concept, old, texts) == texts:
        return texts
    held, prefix = texts[f"{old}name"].lower(), new_entry("concepts", texts)
    stem = f"{held}_or_{_stem(title)}"
    if len(stem) > _LONGEST_COMPOSITE or _OTHERS in held:
        stem = held.partition(_OTHERS)[0][: _LONGEST_COMPOSITE - len(_OTHERS)] + _OTHERS
    name = _free_name(stem, texts)
    copy = {prefix + each.removeprefix(old): text for each, text in texts.items() if each.startswith(old)}
    return _including(concept, prefix, texts | copy | {f"{prefix}name": name, key: name})


def _held_by_rivals(key: str, texts: Texts) -> list[str]:
    """One set cannot both begin follow-up and end it, though one concept can, as in readmission."""
    rivals = _LATER_EVENTS if key == _ENTRY_EVENT else (_ENTRY_EVENT,) if key in _LATER_EVENTS else ()
    return [name for rival in rivals for name in lines(texts.get(rival, ""))]


def _including(concept: int, prefix: str, texts: Texts) -> Texts:
    if concept == DEATH.id:
        return texts | {f"{prefix}death": "true"}
    return texts | {f"{prefix}include": ", ".join(dict.fromkeys([*included(prefix, texts), str(concept)]))}


def _defining(texts: Texts) -> Texts:
    return {name: text for name, text in texts.items() if not name.startswith(("title", "labels.", SEARCH))}


def _of_one_concept(texts: Texts) -> dict[str, str]:
    """By name, the id of each set that is just one concept with its descendants."""
    contents = defaultdict(list)
    for control, text in texts.items():
        entry, _, key = control.rpartition(".")
        if text.strip() and key not in ("name", "is_table"):
            contents[f"{entry}."].append((key, text.strip()))
    found = {}
    for name, prefix in defined("concepts", texts).items():
        match contents[prefix]:
            case [("include", id)] if id.isdecimal():
                found[name] = id
            case [("death", "true")]:
                found[name] = str(DEATH.id)
    return found


def _stem(title: str) -> str:
    return "_".join(re.findall("[a-z0-9]+", anyascii(title).lower()))[:_LONGEST_NAME].rstrip("_")


def _free_name(stem: str, texts: Texts) -> str:
    if not stem[:1].isalpha():
        stem = f"concept_{stem}"
    tables = "concepts", "lookbacks", "measures", "derived"
    named = (name.lower() for table in tables for name in defined(table, texts))
    taken = {*_RESERVED, *named}
    numbered = (stem if number == 1 else f"{stem}_{number}" for number in count(1))
    return next(name for name in numbered if name not in taken)


def _joined(criteria: str, term: str) -> str:
    if not criteria:
        return term
    try:
        return f"{as_term(criteria)} AND {term}"
    except StudyError:  # which is shown when the study is checked
        return f"({criteria}) AND {term}"
