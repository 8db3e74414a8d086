"""Reads the text of a condition."""

import functools
import math
from typing import Any

from lark import Lark, Token, Transformer, UnexpectedInput, v_args

from fedeffect.study.conditions import All, Condition, Constant, Not, Test
from fedeffect.study.model import StudyError
from fedeffect.study.table import fold

MAX_CONDITION_LENGTH = 20_000
MAX_CONDITION_DEPTH = 32
MAX_CONDITION_TESTS = 500

_GRAMMAR = r"""
?any_of: all_of (_OR all_of)*
?all_of: term (_AND term)*
?term: _NOT term -> negation
    | "(" any_of ")"
    | column -> flag
    | column COMPARISON constant -> comparison
    | column [NOT] _IN "(" constant ("," constant)* ")" -> membership
    | column [NOT] _BETWEEN constant _AND constant -> between
    | column _IS [NOT] _NULL -> blank
column: NAME | QUOTED_NAME
constant: NUMBER | TEXT | BOOLEAN

_OR.2: /or\b/i
_AND.2: /and\b/i
_NOT.2: /not\b(?![.])/i
NOT.2: /not\b/i
_IN.2: /in\b/i
_BETWEEN.2: /between\b/i
_IS.2: /is\b/i
_NULL.2: /null\b/i
BOOLEAN: /(true|false)\b/i
COMPARISON: "<=" | ">=" | "<>" | "!=" | "=" | "<" | ">"
NAME: /[^\W\d][\w.]*/
QUOTED_NAME: /"([^"]|"")+"/
TEXT: /'([^']|'')*'/
%import common.SIGNED_NUMBER -> NUMBER
%import common.WS
%ignore WS
"""


def _unquote(token: Token) -> str:
    quote = token[0]
    return fold(token[1:-1].replace(2 * quote, quote))


def _negated_if(negated: object, condition: Condition) -> Condition:
    return Not(condition) if negated else condition


@v_args(inline=True)
class _Builder(Transformer[Token, Any]):
    def column(self, token: Token) -> str:
        return _unquote(token) if token.type == "QUOTED_NAME" else fold(token)

    def constant(self, token: Token) -> Constant:
        if token.type == "TEXT":
            return _unquote(token)
        number = float(fold(token) == "true" if token.type == "BOOLEAN" else token)
        if not math.isfinite(number):
            raise StudyError(f"The number {token} in a condition is too large.")
        return number

    def flag(self, column: str) -> Condition:
        return Test(column, "flag")

    def comparison(self, column: str, sign: Token, constant: Constant) -> Condition:
        unequal = sign in ("<>", "!=")
        return _negated_if(unequal, Test(column, "=" if unequal else str(sign), (constant,)))

    def membership(self, column: str, negated: Token | None, *constants: Constant) -> Condition:
        return _negated_if(negated, Test(column, "in", constants))

    def between(self, column: str, negated: Token | None, low: Constant, high: Constant) -> Condition:
        return _negated_if(negated, All((Test(column, ">=", (low,)), Test(column, "<=", (high,)))))

    def blank(self, column: str, negated: Token | None) -> Condition:
        return _negated_if(negated, Test(column, "blank"))

    def negation(self, operand: Condition) -> Condition:
        return Not(operand)

    def all_of(self, *operands: Condition) -> Condition:
        return All(operands)

    def any_of(self, *operands: Condition) -> Condition:
        return Not(All(tuple(map(Not, operands))))


@functools.cache
def _parser() -> Lark:
    return Lark(_GRAMMAR, start="any_of", parser="lalr", transformer=_Builder())


@functools.lru_cache(maxsize=1024)
def parse_condition(text: str) -> Condition:
    if len(text) > MAX_CONDITION_LENGTH:
        raise StudyError(f"A condition may have at most {MAX_CONDITION_LENGTH:,} characters.")
    try:
        condition: Any = _parser().parse(text)
    except UnexpectedInput as error:
        raise StudyError(_explain(text, error)) from None
    _check_size(condition)
    return condition


def folded_condition(text: str) -> str:
    """The same condition with its words in capitals, and its names and text as tables hold them."""
    parse_condition(text)
    pieces, end = [], 0
    for token in _parser().parse_interactive(text).exhaust_lexer():
        if token.type in ("TEXT", "QUOTED_NAME"):
            written = token[0] + fold(token[1:-1]) + token[0]
        else:
            written = token.lower() if token.type in ("NAME", "NUMBER") else token.upper()
        pieces += [text[end : token.start_pos], written]
        end = token.end_pos or 0
    return "".join(pieces).strip()


@functools.lru_cache(maxsize=1024)
def and_terms(text: str) -> tuple[str, ...]:
    """The parts that a condition joins with AND at its top level, as they are written and in that order."""
    if not isinstance(parse_condition(text), All):
        return (text.strip(),)
    cuts, depth, in_between, outermost = [0], 0, False, []
    for token in _parser().parse_interactive(text).exhaust_lexer():
        depth += (token == "(") - (token == ")")
        outermost += [token] * (depth == 0)
        if depth == 0 and token.type == "_AND" and not in_between:
            cuts += [token.start_pos or 0, token.end_pos or 0]
        if token.type in ("_AND", "_BETWEEN"):
            in_between = token.type == "_BETWEEN"
    if outermost == [")"]:  # all of it is in one pair of brackets
        return and_terms(text.strip()[1:-1])
    cuts.append(len(text))
    return tuple(text[start:stop].strip() for start, stop in zip(cuts[::2], cuts[1::2], strict=True))


def _explain(text: str, error: UnexpectedInput) -> str:
    ended = getattr(getattr(error, "token", None), "type", None) == "$END"
    at = error.pos_in_stream or 0
    where = "it ends too soon" if ended else f"{text[at : at + 20]!r} is unexpected at character {at + 1}"
    return (
        f"Cannot read the condition {text[:200]!r}: {where}. A condition compares columns with numbers or "
        "'quoted text', using = <> < <= > >= IN BETWEEN IS NULL AND OR NOT. "
        'Put a name that has spaces in "double quotes".'
    )


def _check_size(condition: Condition) -> None:
    pending, tests = [(condition, 0)], 0
    while pending:
        node, depth = pending.pop()
        if depth > MAX_CONDITION_DEPTH:
            raise StudyError(f"A condition may nest at most {MAX_CONDITION_DEPTH} deep.")
        if isinstance(node, All):
            pending += [(operand, depth + 1) for operand in node.operands]
        elif isinstance(node, Not):  # the negations that spell OR are not the analyst's nesting
            pending.append((node.operand, depth + isinstance(node.operand, Not)))
        else:
            tests += 1
    if tests > MAX_CONDITION_TESTS:
        raise StudyError(f"A condition may hold at most {MAX_CONDITION_TESTS} comparisons.")
