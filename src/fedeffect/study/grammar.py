"""Reads the text of a condition, or of a derived column's formula."""

import functools
import glob
import math
import operator
from collections.abc import Mapping
from itertools import accumulate, takewhile
from typing import Any

from lark import Lark, Token, Transformer, UnexpectedInput, v_args

from fedeffect.study.conditions import All, Condition, Constant, Not, Test
from fedeffect.study.formulas import (
    FUNCTIONS,
    ColumnReference,
    Computed,
    Formula,
    Operation,
    is_nesting,
    parts,
    spelt,
)
from fedeffect.study.model import StudyError
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold

# These limits are judgements: far above ordinary use, and low enough to bound the work and the recursion.
MAX_CONDITION_LENGTH = 20_000
MAX_CONDITION_DEPTH = 32
MAX_CONDITION_TESTS = 500
MAX_FORMULA_DEPTH = 64
MAX_STEPS = 2000  # in one derived column, with those that it reads written out
MAX_BRACKET_DEPTH = 200  # room for two pairs at each level and each operation

_GRAMMAR = r"""
?any_of: all_of (_OR all_of)*
?all_of: term (_AND term)*
?term: _NOT term -> negation
    | sum
    | sum COMPARISON sum -> comparison
    | sum [NOT] _IN "(" signed ("," signed)* ")" -> membership
    | sum [NOT] _BETWEEN sum _AND sum -> between
    | sum [NOT] _LIKE TEXT -> like
    | sum _IS [NOT] _NULL -> blank
?sum: product | sum SIGN product -> arithmetic
?product: signed | product TIMES signed -> arithmetic
?signed: SIGN signed -> sign
    | (NAME | QUOTED_NAME) -> column
    | (NUMBER | TEXT | BOOLEAN) -> constant
    | NAME "(" any_of ("," any_of)* ")" -> call
    | "(" any_of ")"

_OR.2: /or\b/i
_AND.2: /and\b/i
_NOT.2: /not\b(?![.])/i
NOT.2: /not\b/i
_IN.2: /in\b/i
_BETWEEN.2: /between\b/i
_LIKE.2: /like\b/i
_IS.2: /is\b/i
_NULL.2: /null\b/i
BOOLEAN.2: /(true|false)\b(?![.])/i
COMPARISON: "<=" | ">=" | "<>" | "!=" | "=" | "<" | ">"
SIGN: /[+]|-(?!-)/
TIMES: "*" | "/"
NAME: /[^\W\d][\w.]*/
QUOTED_NAME: /"([^"]|"")+"/
TEXT: /'([^']|'')*'/
%import common.NUMBER
%ignore /\s+/
"""

_ARITHMETIC = {"+": operator.add, "-": operator.sub, "*": operator.mul, "/": operator.truediv}
_MIRRORED = {"=": "=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}


def _unquote(token: Token) -> str:
    quote = token[0]
    return fold(token[1:-1].replace(2 * quote, quote))


def _negated_if(negated: object, condition: Condition) -> Condition:
    return Not(condition) if negated else condition


def _finite(number: float, written: str) -> float:
    if not math.isfinite(number):
        raise StudyError(f"The number {written} in a condition is too large.")
    return number


def _test(subject: Formula, operator: str, constants: tuple[Constant, ...] = ()) -> Test:
    if isinstance(subject, ColumnReference):
        return Test(subject.name, operator, constants)
    if isinstance(subject, Constant):
        raise StudyError(f"A condition tests a column, and {spelt(subject)} is not one.")
    _check_size(subject, MAX_STEPS)  # each BETWEEN around it doubles it
    return Computed(spelt(subject), operator, constants, formula=subject)


def _condition(formula: Formula) -> Condition:
    return formula if isinstance(formula, Condition) else _test(formula, "flag")


def _comparison(left: Formula, sign: str, right: Formula) -> Condition:
    if ColumnReference("null") == right:
        raise StudyError("Nothing compares with NULL. Write IS NULL or IS NOT NULL.")
    if isinstance(right, Constant):
        return _test(left, sign, (right,))
    if isinstance(left, Constant):
        return _test(right, _MIRRORED[sign], (left,))
    return _test(Operation(sign, (left, right)), "flag")


@v_args(inline=True)
class _Builder(Transformer[Token, Any]):
    def column(self, token: Token) -> Formula:
        return ColumnReference(_unquote(token) if token.type == "QUOTED_NAME" else fold(token))

    def constant(self, token: Token) -> Constant:
        if token.type == "TEXT":
            return _unquote(token)
        return _finite(float(fold(token) == "true" if token.type == "BOOLEAN" else token), token)

    def sign(self, sign: Token, operand: Formula) -> Formula:
        return self.arithmetic(0.0, sign, operand)

    def arithmetic(self, left: Formula, sign: Token, right: Formula) -> Formula:
        operation = Operation(str(sign), (left, right))
        if sign == "/" and right == 0:
            raise StudyError("A formula divides by the number 0.")
        if isinstance(left, float) and isinstance(right, float):
            return _finite(_ARITHMETIC[sign](left, right), spelt(operation))
        return operation

    def call(self, token: Token, *arguments: Formula) -> Formula:
        if (name := fold(token)) not in FUNCTIONS:
            raise StudyError(unknown("function", name, FUNCTIONS))
        if (len(arguments) == 1) != (FUNCTIONS[name] == 1):
            raise StudyError(
                f"{name.upper()} takes {'one value' if FUNCTIONS[name] else 'two or more values'}."
            )
        return Operation(name, arguments)

    def comparison(self, left: Formula, sign: Token, right: Formula) -> Condition:
        unequal = sign in ("<>", "!=")
        return _negated_if(unequal, _comparison(left, "=" if unequal else str(sign), right))

    def membership(self, subject: Formula, negated: Token | None, *listed: Formula) -> Condition:
        constants = tuple(each for each in listed if isinstance(each, Constant))
        if len(constants) < len(listed):
            raise StudyError("IN takes a list of numbers or of 'quoted text'.")
        return _negated_if(negated, _test(subject, "in", constants))

    def between(self, subject: Formula, negated: Token | None, low: Formula, high: Formula) -> Condition:
        return _negated_if(negated, All((_comparison(subject, ">=", low), _comparison(subject, "<=", high))))

    def like(self, subject: Formula, negated: Token | None, token: Token) -> Condition:
        if not isinstance(subject, ColumnReference):
            raise StudyError("LIKE tests a column of codes, and not a formula.")
        if not {"%", "_"} & set(text := _unquote(token)):
            return _negated_if(negated, Test(subject.name, "=", (text,)))
        pattern = glob.escape(text).replace("%", "*").replace("_", "?")
        return _negated_if(negated, Test(subject.name, "like", (pattern,)))

    def blank(self, subject: Formula, negated: Token | None) -> Condition:
        return _negated_if(negated, _test(subject, "blank"))

    def negation(self, operand: Formula) -> Condition:
        return Not(_condition(operand))

    def all_of(self, *operands: Formula) -> Condition:
        return All(tuple(map(_condition, operands)))

    def any_of(self, *operands: Formula) -> Condition:
        return Not(All(tuple(Not(_condition(operand)) for operand in operands)))


@functools.cache
def _parser() -> Lark:
    return Lark(_GRAMMAR, start="any_of", parser="lalr", transformer=_Builder())


@functools.lru_cache(maxsize=1024)
def parse_formula(text: str) -> Formula:
    if len(text) > MAX_CONDITION_LENGTH:
        raise StudyError(f"A condition may have at most {MAX_CONDITION_LENGTH:,} characters.")
    try:
        formula: Any = _parser().parse(text)
    except UnexpectedInput as error:
        raise StudyError(_explain(text, error)) from None
    _check_size(formula)
    return formula


@functools.lru_cache(maxsize=1024)
def parse_condition(text: str) -> Condition:
    return _condition(parse_formula(text))


@functools.lru_cache(maxsize=1024)
def folded_condition(text: str) -> str:
    """The same condition or formula, with words in capitals and its names and text as tables hold them.

    Only a new study is folded, so its brackets are limited here: a stored one may have more.
    """
    parse_formula(text)
    if max(_depths(tokens := _tokens(text))) > MAX_BRACKET_DEPTH:
        raise StudyError(f"A condition's brackets may nest at most {MAX_BRACKET_DEPTH} deep.")
    pieces, end = [], 0
    for token in tokens:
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
    depths = _depths(tokens := _tokens(text))
    opening = len([*takewhile("(".__eq__, tokens)])
    closing = len([*takewhile(")".__eq__, reversed(tokens))])
    pairs = min(opening, *depths[opening : len(tokens) - closing])  # the brackets around all of it
    cuts, in_between = [tokens[pairs].start_pos or 0], False
    for token, depth in zip(tokens, depths, strict=True):
        if depth == pairs and token.type == "_AND" and not in_between:
            cuts += [token.start_pos or 0, token.end_pos or 0]
        if token.type in ("_AND", "_BETWEEN"):
            in_between = token.type == "_BETWEEN"
    cuts.append(tokens[-1 - pairs].end_pos or 0)
    return tuple(text[start:stop].strip() for start, stop in zip(cuts[::2], cuts[1::2], strict=True))


def as_term(condition: str) -> str:
    """It can be joined by AND. It gets brackets only if needed, since attrition counts terms outside them."""
    tokens = _tokens(text := folded_condition(condition))
    is_loose = any(
        token.type == "_OR" and not depth for token, depth in zip(tokens, _depths(tokens), strict=True)
    )
    return f"({text})" if is_loose else text


def renamed(text: str, names: Mapping[str, str]) -> str:
    """A condition or formula that reads other columns. The new names must need no quotes."""
    pieces, end = [], 0
    for token in _tokens(text):
        name = _unquote(token) if token.type == "QUOTED_NAME" else token.value
        if token.type in ("NAME", "QUOTED_NAME") and name in names:
            pieces += [text[end : token.start_pos], names[name]]
            end = token.end_pos or 0
    return "".join([*pieces, text[end:]])


def _tokens(text: str) -> list[Token]:
    return _parser().parse_interactive(text).exhaust_lexer()


def _depths(tokens: list[Token]) -> list[int]:
    """The brackets that are open after each token."""
    return [*accumulate((token == "(") - (token == ")") for token in tokens)]


def _explain(text: str, error: UnexpectedInput) -> str:
    ended = getattr(getattr(error, "token", None), "type", None) == "$END"
    at = error.pos_in_stream or 0
    where = "it ends too soon" if ended else f"{text[at : at + 20]!r} is unexpected at character {at + 1}"
    return (
        f"Cannot read the condition {text[:200]!r}: {where}. A condition compares columns, numbers and "
        "'quoted text', using = <> < <= > >= IN BETWEEN LIKE IS NULL AND OR NOT + - * /. "
        'Put a name that has spaces in "double quotes".'
    )


def _check_size(formula: Formula, most_steps: float = math.inf) -> None:
    pending, tests, steps = [(formula, 0, 0)], 0, 0
    while pending:
        node, depth, operations = pending.pop()
        if depth > MAX_CONDITION_DEPTH:
            raise StudyError(f"A condition may nest at most {MAX_CONDITION_DEPTH} deep.")
        if operations > MAX_FORMULA_DEPTH:
            raise StudyError(f"A formula may chain at most {MAX_FORMULA_DEPTH} operations.")
        if (tests := tests + isinstance(node, Test)) > MAX_CONDITION_TESTS:
            raise StudyError(f"A condition may hold at most {MAX_CONDITION_TESTS} comparisons.")
        if (steps := steps + 1) > most_steps:
            raise StudyError(f"A formula in a condition is too long. It may have {MAX_STEPS:,} steps.")
        depth += is_nesting(node)
        pending += [(part, depth, operations + isinstance(node, Operation)) for part in parts(node)]
