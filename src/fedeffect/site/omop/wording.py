"""A study of OMOP tables in words, with the site's own names for its concepts, for whoever approves it."""

from collections.abc import Callable, Iterable

from fedeffect.data.omop import vocabulary
from fedeffect.data.omop.opening import opened
from fedeffect.data.omop.store import Store
from fedeffect.data.sources.source import TableError
from fedeffect.site.copies import check_folder
from fedeffect.site.home import SiteHome
from fedeffect.site.loading.loader import Loader
from fedeffect.site.omop.cohorts import allowance
from fedeffect.study.model import Question
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.omop.measures import taken_in_words
from fedeffect.study.omop.sections import LONGEST_DAYS, Lookback
from fedeffect.study.omop.sets import ConceptSet, as_set, set_in_words
from fedeffect.study.omop.wording import design_in_words


def in_words(home: SiteHome, question: Question) -> list[str]:
    design = design_of(question)
    written = {name: as_set(each) for name, each in sorted((question.concepts or {}).items())}
    try:
        names = _names(home, design, written.values())
    except TableError as error:
        return [*design_in_words(question), f"The concepts' names cannot be read. {error}"]

    def named(concept: int) -> str:
        return f"{names.get(concept, 'an unknown concept')} ({concept})"

    sets = (f"{name} is {set_in_words(concepts, named)}." for name, concepts in written.items())
    lookbacks = (_lookback_in_words(name, lookback, named) for name, lookback in design.lookbacks.items())
    return [*design_in_words(question), *sets, *lookbacks]


def _lookback_in_words(name: str, lookback: Lookback, named: Callable[[int], str]) -> str:
    first, last = lookback.days
    start = "at any time up" if first == -LONGEST_DAYS else f"from day {first}"
    units = lookback.units_in_words(named)
    return f"{name} is {taken_in_words(lookback)}{units}, {start} to day {last}."


def _names(home: SiteHome, design: Design, sets: Iterable[ConceptSet]) -> dict[int, str]:
    units = (unit for each in design.lookbacks.values() for unit in each.units)
    ids = [*(concept for each in sets for concept in each.mentioned), *units]
    allowed = allowance(home.policy().resources)
    if not isinstance(store := Loader(home, home.policy).last(), Store):
        raise TableError("The tables have not been loaded.")
    with check_folder(home) as scratch, opened(store, allowed, scratch) as (engine, tables):
        return vocabulary.names_of(engine, tables, ids)
