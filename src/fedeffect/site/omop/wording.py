"""A study of OMOP tables in words, with the site's own names for its concepts, for whoever approves it."""

from collections.abc import Callable, Iterator, Sequence

from fedeffect.data.omop import vocabulary
from fedeffect.data.omop.opening import opened
from fedeffect.data.omop.store import Store
from fedeffect.data.sources.source import TableError
from fedeffect.site.copies import check_folder
from fedeffect.site.home import SiteHome
from fedeffect.site.loading.loader import Loader
from fedeffect.site.omop.cohorts import allowance
from fedeffect.study.model import Question
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.measures import taken_in_words
from fedeffect.study.omop.sections import LONGEST_DAYS, Lookback
from fedeffect.study.omop.sets import as_set, set_in_words
from fedeffect.study.omop.wording import design_in_words


def in_words(home: SiteHome, questions: Sequence[Question]) -> list[list[str]]:
    """A study of flat tables has no sentences."""
    omop = [each for each in questions if each.is_omop]
    try:
        names = _names(home, sorted({concept for each in omop for concept in _mentioned(each)}))
    except TableError as error:
        unnamed = f"The concepts' names cannot be read. {error}"
        return [[*design_in_words(each), unnamed] if each.is_omop else [] for each in questions]

    def named(concept: int) -> str:
        return f"{names.get(concept, 'an unknown concept')} ({concept})"

    return [[*_sentences(each, named)] if each.is_omop else [] for each in questions]


def _sentences(question: Question, named: Callable[[int], str]) -> Iterator[str]:
    yield from design_in_words(question)
    for name, concepts in sorted((question.concepts or {}).items()):
        yield f"{name} is {set_in_words(as_set(concepts), named)}."
    for name, lookback in design_of(question).lookbacks.items():
        yield _lookback_in_words(name, lookback, named)


def _mentioned(question: Question) -> Iterator[int]:
    for concepts in (question.concepts or {}).values():
        yield from as_set(concepts).mentioned
    for lookback in design_of(question).lookbacks.values():
        yield from lookback.units


def _lookback_in_words(name: str, lookback: Lookback, named: Callable[[int], str]) -> str:
    first, last = lookback.days
    start = "at any time up" if first == -LONGEST_DAYS else f"from day {first}"
    units = lookback.units_in_words(named)
    return f"{name} is {taken_in_words(lookback)}{units}, {start} to day {last}."


def _names(home: SiteHome, ids: list[int]) -> dict[int, str]:
    allowed = allowance(home.policy().resources)
    if not isinstance(store := Loader(home, home.policy).last(), Store):
        raise TableError("The tables have not been loaded.")
    with check_folder(home) as scratch, opened(store, allowed, scratch) as (engine, tables):
        return vocabulary.names_of(engine, tables, ids)
