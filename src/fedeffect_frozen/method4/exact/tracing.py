"""Turns NumPy code about rows into a `Program`, by running it once on arrays that record each operation.

A traced array's last axis stands for the rows, and has length 1. Its other axes are real, so slicing,
stacking and broadcasting work as usual. Truth values are 0 and 1. Traced code must not branch on a row's
values, or mix rows except by `runs`. The functions here take ordinary arrays too, so code can serve both.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..exact.maths import Floats
from ..exact.program import ARITHMETIC, WHOLE, Op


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
