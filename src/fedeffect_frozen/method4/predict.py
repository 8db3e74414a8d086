"""The effect for given patients, from a stored request and its summaries."""

import re
from collections.abc import Mapping

import msgspec
import numpy as np
import pyarrow as pa

from .combining.estimate.assemble import PredictionError, effects_or_causes
from .exact.message import Message
from .messages.cohort.encoding import Category, Number
from .messages.request import ScoreRequest, question_of
from .study.codes import are_spelt_numbers, is_numeral
from .study.computing import WithDerived
from .study.derived import behind
from .study.memory import MemoryTable
from .study.model import Question
from .study.roles import every_test, formulas, named, operands, reads
from .study.table import Table, fold

_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH = rf"(?:{'|'.join(_MONTHS)})[a-z]*\.?"
_CLOCK = r"\d\d?:\d\d(?::\d\d(?:\.\d+)?)?(?: ?[ap]m)?"
_ZONE = r" ?(?:z|utc|[-+]\d\d(?::?\d\d)?)"
_DAYS = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?",
    r"\d\d?[-/.]\d\d?[-/.]\d{4}",
    r"\d\d?/\d\d?/\d\d",
    rf"\d\d?[- ]?{_MONTH}[- ]?\d\d(?:\d\d)?",
    rf"{_MONTH} \d\d?,? \d{{4}}",
)
LOOKS_LIKE = rf"^(?:(?:{'|'.join(_DAYS)})(?:(?:,? |t|:){_CLOCK}(?:{_ZONE})?)?|{_CLOCK})$"
_POSITION = "\0position"
_FLAG_WORDS = {"true": "1", "false": "0"}


def columns(request: bytes) -> bytes:
    """As JSON: the columns that an effect may depend on, those read as text, and those where true is a word."""
    asked = ScoreRequest.read(Message.decode(request))
    needed = {name for role, name in reads(asked.question) if role in ("modifier", "subgroup")}
    return msgspec.json.encode({"needed": needed, "coded": _coded(asked), "worded": _worded(asked)})


def answers(
    request: bytes, summaries: Mapping[str, bytes], method: int, profiles: bytes, rows: int, site: str | None
) -> bytes:
    """As JSON: an interval or a cause for each row of an Arrow stream, or one sentence if they do not fit."""
    asked = Message.decode(request)
    question = question_of(asked)
    given = pa.ipc.open_stream(profiles).read_all()
    wanted = _used(question, {*map(fold, given.column_names)})
    cells = {name: given[name].to_numpy() for name in given.column_names if fold(name) in wanted}
    table = MemoryTable.of(cells | {_POSITION: np.arange(rows)})
    decoded = {name: Message.decode(summary) for name, summary in summaries.items()}
    try:
        found = effects_or_causes(asked, decoded, _completed(question, table), site, method)
    except PredictionError as error:
        return msgspec.json.encode(str(error))
    return msgspec.json.encode([found[row] for row in np.argsort(np.asarray(table.columns[_POSITION]))])


def _coded(request: ScoreRequest) -> set[str]:
    question, columns = request.question, request.encoding.columns
    quoted = {
        test.column
        for _, test in every_test(question)
        if test.constants and test.is_of_text and not re.match(LOOKS_LIKE, str(test.constants[0]))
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


def _worded(request: ScoreRequest) -> set[str]:
    """The columns in which true and false are words. In any other, a site reads them as 1 and 0."""
    tested = [(test.column, test.constants) for _, test in every_test(request.question)]
    seen = [(each.name, each.levels) for each in request.encoding.columns if isinstance(each, Category)]
    return {name for name, words in (*tested, *seen) if not _FLAG_WORDS.keys().isdisjoint(words)}


def _used(question: Question, given: set[str]) -> set[str]:
    """The needed columns, less those that only feed derived ones which the profiles give themselves."""
    derived = {name: each for name, each in formulas(question).items() if name not in given}
    direct = (name for role, name in named(question) if role in ("modifier", "subgroup"))
    return {each for name in direct for each in behind(name, derived)}


def _completed(question: Question, profiles: Table) -> Table:
    """The profiles, with any of the study's derived columns that they do not give themselves."""
    derived = formulas(question)
    return WithDerived(profiles, {name: each for name, each in derived.items() if name not in profiles.kinds})
