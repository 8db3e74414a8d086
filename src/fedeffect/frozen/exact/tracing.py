"""Turns NumPy code about rows into a `Program`, by running it once on arrays that record each operation.

A traced array's last axis stands for the rows, and has length 1. Its other axes are real, so slicing,
stacking and broadcasting work as usual. Truth values are 0 and 1. Traced code must not branch on a row's
values, or mix rows except by `runs`. The functions here take ordinary arrays too, so code can serve both.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import reduce
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.frozen.exact import maths
from fedeffect.frozen.exact.maths import Floats
from fedeffect.frozen.exact.program import ARITHMETIC, CROSSED_LIMIT, WHOLE, Op, Program

Arrays = Mapping[str, NDArray[Any]]
_Places = dict[str, tuple[slice, tuple[int, ...]]]  # of each array that is kept: its rows, and its shape
_INPUTS = {"float64": Op.NUMBER, "int16": Op.SHORT, "uint8": Op.BYTE, "bool": Op.BYTE}
_TOGETHER = range(3, 11)
"""So many sums with a factor in common are added as a group. More would not fit a processor's registers."""


@dataclass(eq=False, slots=True)
class _Node:
    op: Op
    operands: tuple["_Node | float", ...]
    place: int
    graph: "_Graph"
    is_truth: bool = False


Value = _Node | float


class _Graph:
    def __init__(self) -> None:
        self.nodes: dict[tuple[Any, ...], _Node] = {}
        self.tables: dict[bytes, int] = {}

    def node(self, op: Op, *operands: Value, place: int = 0, is_truth: bool = False) -> _Node:
        """Equal operations share one node, so a common subexpression is computed once."""
        key = (op, place, *operands)
        if key not in self.nodes:
            self.nodes[key] = _Node(op, operands, place, self, is_truth)
        return self.nodes[key]


def _is_truth(value: Value) -> bool:
    return value.is_truth if isinstance(value, _Node) else value in (0, 1)


def _shared_flag(a: Value, b: Value) -> tuple[Value, Value, Value] | None:
    """(f, x, y) if a is x f and b is y f, for a flag f. Then a b is (x y) f, and all flags share x y."""
    if not (isinstance(a, _Node) and isinstance(b, _Node) and a.op == b.op == Op.MULTIPLY):
        return None
    flag = a.operands[1]
    return (flag, a.operands[0], b.operands[0]) if _is_truth(flag) and flag is b.operands[1] else None


def _apply(op: Op, *given: Any) -> Value:
    """The operation's node, with constants folded, and identities such as x 1 = x and f f = f applied."""
    operands = [each if type(each) is _Node else float(each) for each in given]
    nodes = [each for each in operands if type(each) is _Node]
    if not nodes:
        return float(ARITHMETIC[op](*np.array([*operands, 0.0, 0.0])[:3, None])[0])
    if op in (Op.ADD, Op.MULTIPLY):
        a, b = operands if operands[0] is nodes[0] else operands[::-1]
        if b == (op == Op.MULTIPLY):
            return a
        if op == Op.MULTIPLY and b == 0:
            return 0.0
        for flag, other in ((a, b), (b, a)) if op == Op.MULTIPLY and len(nodes) == 2 else ():
            assert isinstance(other, _Node)
            if _is_truth(flag) and (other is flag or (other.op == Op.MULTIPLY and flag in other.operands)):
                return other
        if op == Op.MULTIPLY and (shared := _shared_flag(a, b)):
            return _apply(op, shared[0], _apply(op, *shared[1:]))
    elif (op, operands[-1]) in ((Op.SUBTRACT, 0), (Op.DIVIDE, 1)):
        return operands[0]
    elif (op, operands[0]) == (Op.LESS, 0) and _is_truth(operands[1]):
        return operands[1]
    elif op == Op.SELECT and (type(operands[0]) is float or operands[1] == operands[2]):
        return operands[1 if operands[0] else 2]
    is_truth = op in (Op.LESS, Op.EQUAL) or (
        all(map(_is_truth, operands))
        and (op in (Op.MULTIPLY, Op.GREATER) or (op, operands[0]) == (Op.SUBTRACT, 1))
    )
    return nodes[0].graph.node(op, *operands, is_truth=is_truth)


def _step(op: Op) -> Callable[..., Value]:
    return lambda *operands: _apply(op, *operands)


def _not(a: Value) -> Value:
    return _apply(Op.SUBTRACT, 1, a)


def _rint(a: Value) -> Value:
    return _apply(Op.SUBTRACT, _apply(Op.ADD, a, WHOLE), WHOLE)


_UFUNCS: dict[str, Callable[..., Value]] = {
    "add": _step(Op.ADD),
    "subtract": _step(Op.SUBTRACT),
    "multiply": _step(Op.MULTIPLY),
    "divide": _step(Op.DIVIDE),
    "minimum": _step(Op.LESSER),
    "maximum": _step(Op.GREATER),
    "less": _step(Op.LESS),
    "equal": _step(Op.EQUAL),
    "sqrt": _step(Op.ROOT),
    "bitwise_and": _step(Op.MULTIPLY),
    "bitwise_or": _step(Op.GREATER),
    "invert": _not,
    "rint": _rint,
    "greater": lambda a, b: _apply(Op.LESS, b, a),
    "less_equal": lambda a, b: _not(_apply(Op.LESS, b, a)),
    "greater_equal": lambda a, b: _not(_apply(Op.LESS, a, b)),
    "not_equal": lambda a, b: _not(_apply(Op.EQUAL, a, b)),
    "isnan": lambda a: _not(_apply(Op.EQUAL, a, a)),
    "negative": lambda a: _apply(Op.MULTIPLY, a, -1),
    "square": lambda a: _apply(Op.MULTIPLY, a, a),
    "absolute": lambda a: _apply(Op.GREATER, a, _apply(Op.MULTIPLY, a, -1)),
    "ceil": lambda a: _apply(Op.ADD, _rint(a), _apply(Op.LESS, _rint(a), a)),
    "clip": lambda a, low, high: _apply(Op.LESSER, _apply(Op.GREATER, a, low), high),
}


def _each(function: Callable[..., Value], *arrays: Any) -> Any:
    return np.asarray(np.frompyfunc(function, len(arrays), 1)(*map(np.asarray, arrays))).view(Traced)


class Traced(np.ndarray[Any, Any]):
    """An array of graph nodes, on which NumPy's operations are recorded and not carried out."""

    def __array_ufunc__(
        self, ufunc: np.ufunc, method: str, *inputs: Any, out: Any = None, **others: Any
    ) -> Any:
        if method != "__call__" or others or ufunc.__name__ not in _UFUNCS:
            return NotImplemented
        found = _each(_UFUNCS[ufunc.__name__], *inputs)
        if out is None:
            return found
        out[0][...] = found
        return out[0]

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        if function is np.where:
            return _each(_step(Op.SELECT), *arguments)
        found = super().__array_function__(function, types, arguments, options)
        return found.view(Traced) if isinstance(found, np.ndarray) else found

    def astype(self, *_: Any, **__: Any) -> Any:
        """Every value is held as a double, so only one that is whole already may be made an integer."""
        return self.copy()


def total(terms: Floats, axis: int) -> Floats:
    """Over an axis other than the rows'."""
    if not isinstance(terms, Traced):
        return maths.total(terms, axis)
    return reduce(np.add, np.moveaxis(terms, axis, 0))


def look_up(table: NDArray[Any], places: NDArray[Any]) -> Floats:
    """The entry at each place, rounded, and modulo the first power of two that is no less than the length."""
    size = 1 << (len(table) - 1).bit_length()
    padded = np.zeros(size)
    padded[: len(table)] = table
    if not isinstance(places, Traced):
        whole = places if places.dtype.kind in "iu" else np.rint(places)
        return padded.take(whole.astype(np.intp) & size - 1)

    def entry(place: Value) -> Value:
        if not isinstance(place, _Node):
            return float(padded[round(place) % size])
        tables = place.graph.tables
        start = tables.setdefault(padded.tobytes(), sum(map(len, tables)) // 8)
        return place.graph.node(Op.LOOK_UP, place, float(size), place=start)

    found: Floats = _each(entry, places)
    return found


def runs(values: Floats, last: NDArray[np.bool_]) -> Floats:
    """Traced only: at the `last` row of each run of rows, the run's total; and 0 at its other rows."""
    found: Floats = _each(lambda value, end: 0.0 if value == 0 else _apply(Op.RUN, value, end), values, last)
    return found


def _series(coefficients: Iterable[float], x: Floats) -> Floats:
    """The highest power's coefficient comes first."""
    value: Any = 0.0
    for coefficient in coefficients:
        value = value * x + coefficient
    found: Floats = value
    return found


def exp(x: Floats) -> Floats:
    """Traced, it is good to 11 digits."""
    if not isinstance(x, Traced):
        return maths.exp(x)
    held = np.clip(x, -700.0, 700.0)
    twos = np.rint(held * (1 / _LN2))
    power: Floats = _each(_step(Op.POWER), twos)
    return _series((1 / math.factorial(k) for k in range(9, -1, -1)), held + twos * -_LN2) * power


def log(x: Floats) -> Floats:
    """Traced, it is good to 11 digits."""
    if not isinstance(x, Traced):
        return maths.log(x)
    held = np.maximum(x, 1e-300)
    twos: Floats = _each(_step(Op.EXPONENT), held * math.sqrt(2))
    power = _each(_step(Op.POWER), twos)
    ratio = (held - power) / (held + power)
    return ratio * _series((2 / k for k in range(13, 0, -2)), ratio * ratio) + twos * _LN2


_LN2 = 0.6931471805599453


@dataclass(frozen=True)
class Outputs:
    """Arrays whose last axis runs over the rows, by name.

    `crossed` has columns of whole numbers within CROSSED_LIMIT of zero, and comes back as their Gram matrix.
    """

    summed: Arrays
    kept: Arrays
    kept_short: Arrays
    crossed: NDArray[Any] = field(default_factory=lambda: np.zeros((0, 1)))


class Function:
    """A function of rows, traced once on inputs like the example's, and then run on any number of blocks."""

    def __init__(self, function: Callable[[Arrays], Outputs], example: Arrays) -> None:
        graph, counts, traced = _Graph(), Counter[Op](), {}
        for name, array in example.items():
            op, size = _INPUTS[array.dtype.name], math.prod(array.shape[:-1])
            places = range(counts[op], counts[op] + size)
            nodes = [graph.node(op, place=place, is_truth=array.dtype == bool) for place in places]
            traced[name] = np.array(nodes, object).reshape(*array.shape[:-1], 1).view(Traced)
            counts[op] += size
        outputs = function(traced)
        self._inputs = [
            [name for name, array in example.items() if _INPUTS[array.dtype.name] == op]
            for op in (Op.NUMBER, Op.SHORT, Op.BYTE)
        ]
        crossed = _values(outputs.crossed)
        ends = [graph.node(Op.CROSS, column, place=at) for at, column in enumerate(crossed)]
        self._summed = _summed(graph, outputs.summed, set(crossed), ends)
        self._kept = _kept(graph, Op.KEEP, outputs.kept, ends)
        self._kept_short = _kept(graph, Op.KEEP_SHORT, outputs.kept_short, ends)
        self.program = _assemble(graph, ends)
        self._versions: dict[tuple[str, ...] | None, tuple[Program, _Places, _Places]] = {
            None: (self.program, self._kept, self._kept_short)
        }

    def __call__(self, inputs: Arrays, only: tuple[str, ...] | None = None) -> Outputs:
        """The sums lose their last axis, and are Python integers in steps of 1 / ONE.

        Of the arrays that the function keeps, `only` names those to be written.
        """
        program, *kept = self._narrowed(only)
        count = next(iter(inputs.values())).shape[-1]
        stacks: list[Any] = [
            _stacked([inputs[name] for name in names], dtype, count)
            for names, dtype in zip(self._inputs, (np.float64, np.int16, np.uint8), strict=True)
        ]
        results = program.run(*stacks)
        return Outputs(
            {name: results.sums[places] for name, places in self._summed.items()},
            {name: results.numbers[at].reshape(*shape, count) for name, (at, shape) in kept[0].items()},
            {name: results.shorts[at].reshape(*shape, count) for name, (at, shape) in kept[1].items()},
            results.gram,
        )

    def _narrowed(self, only: tuple[str, ...] | None) -> tuple[Program, _Places, _Places]:
        if only is not None and only not in self._versions:
            both = self._kept, self._kept_short
            numbers, shorts = ({name: each[name] for name in only if name in each} for each in both)
            unwanted = ([at for name, (at, _) in each.items() if name not in only] for each in both)
            self._versions[only] = self.program.without(*unwanted), numbers, shorts
        return self._versions[only]


def _stacked(arrays: list[NDArray[Any]], dtype: type, count: int) -> NDArray[Any]:
    parts: list[NDArray[Any]] = [
        array.reshape(math.prod(array.shape[:-1]), count).view(dtype) for array in arrays if array.size
    ]
    return parts[0] if len(parts) == 1 else np.concatenate([np.empty((0, count), dtype), *parts])


def _values(array: NDArray[Any]) -> list[Value]:
    return [each if isinstance(each, _Node) else float(each) for each in array.ravel().tolist()]


def _kept(graph: _Graph, op: Op, arrays: Arrays, ends: list[_Node]) -> _Places:
    found, start = {}, 0
    for name, array in arrays.items():
        ends += [graph.node(op, value, place=at) for at, value in enumerate(_values(array), start)]
        found[name], start = (slice(start, start + array.size), array.shape[:-1]), start + array.size
    return found


def _summed(
    graph: _Graph, arrays: Arrays, whole: set[Value], ends: list[_Node]
) -> dict[str, NDArray[np.intp]]:
    """Each term's place among the sums. Equal terms share one.

    Terms that multiply one value by several flags, or by several `whole` numbers, become one node.
    """
    terms = {name: _values(array) for name, array in arrays.items()}
    groups: dict[tuple[Value, float], dict[Value, Value]] = {}
    for term in chain(*terms.values()):
        if isinstance(term, _Node) and term.op == Op.MULTIPLY and float not in map(type, term.operands):
            for value, factor in (term.operands, term.operands[::-1]):
                if _is_truth(factor) or factor in whole:
                    groups.setdefault((value, 1.0 if _is_truth(factor) else CROSSED_LIMIT), {})[term] = factor
                    break
    places: dict[Value, int] = {}
    for shared, factors in groups.items():
        for start in range(0, len(factors), _TOGETHER[-1]):
            if len(some := list(factors)[start : start + _TOGETHER[-1]]) in _TOGETHER:
                ends.append(
                    graph.node(Op.SUM_WHOLE, *shared, *(factors[term] for term in some), place=len(places))
                )
                places |= {term: at for at, term in enumerate(some, len(places))}
    for term in chain(*terms.values()):
        if term not in places:
            pair = term.operands if isinstance(term, _Node) and term.op == Op.MULTIPLY else (term, 1.0)
            ends.append(graph.node(Op.SUM, *pair, place=places.setdefault(term, len(places))))
    return {
        name: np.array([places[term] for term in terms[name]], np.intp).reshape(array.shape[:-1])
        for name, array in arrays.items()
    }


def _in_order(ends: Iterable[_Node]) -> Iterator[_Node]:
    """The nodes that the outputs (`ends`) need, each after its operands.

    An output comes as soon as it can, which frees registers.
    """
    done: set[_Node] = set()
    waiting: dict[Value, list[_Node]] = {}
    for end in ends:
        for operand in end.operands:
            waiting.setdefault(operand, []).append(end)
    for end in ends:
        stack = [end]
        while stack:
            node = stack[-1]
            if needed := [each for each in node.operands if type(each) is _Node and each not in done]:
                stack += needed[::-1]
            elif stack.pop() not in done:
                done.add(node)
                yield node
                stack += [
                    each
                    for each in waiting.get(node, ())
                    if all(type(operand) is float or operand in done for operand in each.operands)
                ]


def _fuse(order: list[_Node]) -> list[_Node]:
    """A product that only one addition uses becomes part of that step, which saves storing it."""
    uses, absorbed = Counter(operand for node in order for operand in node.operands), set()
    for node in order:
        for product, other in (node.operands, node.operands[::-1]) if node.op == Op.ADD else ():
            if type(product) is _Node and product.op == Op.MULTIPLY and uses[product] == 1:
                node.op, node.operands = Op.MULTIPLY_ADD, (*product.operands, other)
                absorbed.add(product)
                break
    return [node for node in order if node not in absorbed]


def _assemble(graph: _Graph, ends: list[_Node]) -> Program:
    """A register is used again as soon as its value has been read for the last time."""
    order = _fuse(list(_in_order(ends)))
    last_use = {operand: node for node in order for operand in node.operands}
    constants, registers, free, count, steps = {0.0: -1}, dict[Value, int](), list[int](), 0, []
    for node in order:
        operands = [
            registers[each] if isinstance(each, _Node) else constants.setdefault(each, -1 - len(constants))
            for each in node.operands
        ]
        free += [
            registers.pop(each) for each in node.operands if each in registers and last_use[each] is node
        ]
        if node.op < Op.SUM:
            registers[node], count = (free.pop(), count) if free else (count, count + 1)
        if node.op == Op.SUM_WHOLE:
            steps += [[node.op, 0, a, *operands[:2], at] for at, a in enumerate(operands[2:], node.place)]
        else:
            steps.append([node.op, registers.get(node, 0), *[*operands, -1, -1, -1][:3], node.place])
    tables = np.frombuffer(b"".join(graph.tables), np.float64)
    return Program(np.array(steps, np.int32).reshape(-1, 6), np.array([*constants]), tables)
