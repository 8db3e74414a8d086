"""How the columns of a study's profiles are to be read."""

import re

import msgspec

from ..exact.message import Message
from ..messages.cohort.encoding import Category, Number
from ..messages.pooled import PooledScore
from ..study.codes import are_spelt_numbers, is_numeral
from ..study.roles import every_test, operands, reads

FLAG_WORDS = {"true": "1", "false": "0"}


class ProfileColumns(msgspec.Struct, frozen=True):
    needed: set[str]
    """The columns that an effect may depend on. A profile's others are never read."""
    coded: set[str]
    """Those that were text in the study, though a short file may hold only codes that are numerals."""
    worded: set[str]
    """Those in which true and false are words. In any other, a site reads them as 1 and 0."""

    @classmethod
    def of(cls, request: Message, looks_like_a_date: str) -> "ProfileColumns":
        asked = PooledScore.read(request)
        needed = {name for role, name in reads(asked.question) if role in ("modifier", "subgroup")}
        return cls(needed, _coded(asked, looks_like_a_date), _worded(asked))


def _coded(request: PooledScore, looks_like_a_date: str) -> set[str]:
    question, columns = request.question, request.encoding.columns
    quoted = {
        test.column
        for _, test in every_test(question)
        if test.constants and test.is_of_text and not re.match(looks_like_a_date, str(test.constants[0]))
    }
    quoted -= {name for _, name in operands(question)} | {
        each.name for each in columns if isinstance(each, Number)
    }
    return quoted | {
        each.name
        for each in columns
        if isinstance(each, Category)
        and not (all(map(is_numeral, each.levels)) and are_spelt_numbers(each.levels))
    }


def _worded(request: PooledScore) -> set[str]:
    tested = [(test.column, test.constants) for _, test in every_test(request.question)]
    seen = [(each.name, each.levels) for each in request.encoding.columns if isinstance(each, Category)]
    return {name for name, words in (*tested, *seen) if not FLAG_WORDS.keys().isdisjoint(words)}
