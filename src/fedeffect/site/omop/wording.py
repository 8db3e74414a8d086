"""A study of OMOP tables in words, with the site's own names for its concepts, for whoever approves it."""

from fedeffect.data.omop import vocabulary
from fedeffect.data.omop.opening import opened
from fedeffect.data.sources.source import TableError
from fedeffect.site.copies import check_folder
from fedeffect.site.home import SiteHome
from fedeffect.site.omop.cohorts import allowance
from fedeffect.study.model import Question
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.omop.sections import set_in_words
from fedeffect.study.omop.wording import design_in_words


def in_words(home: SiteHome, question: Question) -> list[str]:
    design = design_of(question)
    try:
        names = _names(home, design)
    except TableError as error:
        return [*design_in_words(question), f"The concepts' names cannot be read. {error}"]

    def named(concept: int) -> str:
        return f"{names.get(concept, 'an unknown concept')} ({concept})"

    sets = (f"{name} is {set_in_words(concepts, named)}." for name, concepts in design.concepts.items())
    return [*design_in_words(question), *sets]


def _names(home: SiteHome, design: Design) -> dict[int, str]:
    sets = design.concepts.values()
    ids = [
        concept
        for each in sets
        for concept in (*each.include, *each.include_only, *each.exclude, *each.exclude_only)
    ]
    allowed = allowance(home.policy().resources)
    with check_folder(home) as scratch, opened(home.source(), allowed, scratch) as (engine, tables):
        return vocabulary.names_of(engine, tables, ids)
