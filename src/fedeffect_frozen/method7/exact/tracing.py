"""Records what a function does to each row of its arrays, as a program for the kernel in `c/fused.h`."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import NDArray

Op = IntEnum(
    "Op",
    "CONSTANT LOAD STORE SUM BINCOUNT LOOK_UP EXP LOG SQRT RINT TRUNC CEIL ABSOLUTE "
    "ADD SUBTRACT MULTIPLY DIVIDE MINIMUM MAXIMUM LESS LESS_EQUAL EQUAL WHERE",
    start=0,
)
"""As `c/kernels.h` numbers them. Those that share a name with a ufunc are that ufunc."""


class Node(NamedTuple):
    """An operation on the values of earlier nodes. Some also read or write a line of one of the arrays."""

    op: Op
    operands: tuple[int, ...] = ()
    array: int = 0
    line: int = 0


class Trace:
    """Array 0 holds the function's own constants. Its arguments follow, and then its results."""

    def __init__(self) -> None:
        self.nodes: dict[Node, int] = {}
        self.literals: list[float] = []
        self._lines: dict[str, int] = {}

    def node(self, node: Node) -> int:
        return self.nodes.setdefault(node, len(self.nodes))

    def traced(self, value: Any) -> "Traced":
        if isinstance(value, Traced):
            return value
        values = np.asarray(value)
        nodes = [self.node(Node(Op.CONSTANT, (), 0, self.hold([each]))) for each in values.ravel().tolist()]
        return Traced(self, np.reshape(nodes, values.shape), values.dtype)

    def hold(self, literals: Sequence[float]) -> int:
        """The line of array 0 at which they start."""
        line = self._lines.setdefault(repr(literals), len(self.literals))
        self.literals += literals if line == len(self.literals) else ()
        return line

    def apply(self, op: Op, dtype: Any, *operands: Any, array: int = 0, line: int = 0) -> "Traced":
        each = np.broadcast_arrays(*(self.traced(operand).nodes for operand in operands))
        by_node = zip(*(its.ravel().tolist() for its in each), strict=True)
        nodes = [self.node(Node(op, its, array, line)) for its in by_node]
        return Traced(self, np.array(nodes, int).reshape(each[0].shape), np.dtype(dtype))


@dataclass(frozen=True)
class Reduced:
    """A sum over the rows. It is known only at the end, so a function can only return it."""

    op: Op
    operands: tuple["Traced", ...]
    shape: tuple[int, ...]


class Traced(NDArrayOperatorsMixin):
    """Stands for an array. It has a node for each element, with a last axis of length 1 for all the rows.

    The kernel holds every value as a double, so whole numbers must stay within their type, and under 2**53.
    """

    def __init__(self, trace: Trace, nodes: Any, dtype: np.dtype[Any]) -> None:
        if dtype.kind == "f" and dtype != np.float64:
            raise TypeError("a fused function computes in double precision")
        self.trace, self.nodes, self.dtype = trace, np.asarray(nodes), dtype

    def __getitem__(self, at: Any) -> "Traced":
        if not isinstance(at, Traced):
            return Traced(self.trace, self.nodes[at], self.dtype)
        op, _, array, line = [*self.trace.nodes][self.nodes.flat[0]]
        if op != Op.CONSTANT or not array or self.nodes.ndim != 1 or (np.diff(self.nodes) != 1).any():
            raise TypeError("only a line of a keyword argument can be looked up")
        return self.trace.apply(Op.LOOK_UP, self.dtype, at, array=array, line=line)

    def __setitem__(self, at: Any, value: "Traced") -> None:
        self.nodes[at] = value.astype(self.dtype).nodes

    def __len__(self) -> int:
        if self.nodes.shape == (1,):
            raise TypeError("a fused function cannot count its rows")
        return len(self.nodes)

    def __iter__(self) -> Iterator["Traced"]:
        return (self[at] for at in range(len(self)))

    def __bool__(self) -> bool:
        raise TypeError("a fused function cannot branch on its arrays")

    def __array__(self, *_: Any, **__: Any) -> Any:
        raise TypeError("a fused function cannot pass its arrays to this part of NumPy")

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *given: Any, out: Any = None) -> Any:
        if method != "__call__":
            raise TypeError(f"a fused function cannot call {method}")
        dtype = ufunc(*map(_sample, given)).dtype
        if ufunc in _REWRITTEN:
            found = _REWRITTEN[ufunc](*given)
        elif ufunc.__name__.upper() in Op.__members__ and ufunc not in (np.exp, np.log):
            found = self.trace.apply(Op[ufunc.__name__.upper()], dtype, *given)
        else:
            return NotImplemented
        if ufunc is np.add and dtype.kind == "b":
            raise TypeError("a fused function joins flags with |")
        if dtype.kind == "i" and ufunc is np.multiply:  # a whole number has no negative zero
            found = self.trace.apply(Op.ADD, dtype, found, 0.0)
        if out:
            out[0][...] = found
        return out[0] if out else Traced(self.trace, found.nodes, dtype)

    def __array_function__(self, function: Any, _: Any, given: tuple[Any, ...], named: Any) -> Any:
        first, *rest = given
        if function is np.where:
            return self.trace.apply(Op.WHERE, np.where(*map(_sample, given)).dtype, *given)
        if function is np.ones_like:
            return self.trace.traced(np.ones(self.nodes.shape, self.dtype))
        if function is np.clip:
            return self.trace.traced(first).clip(*rest)
        if function is np.bincount:
            return Reduced(Op.BINCOUNT, (first, rest[0]), (rest[1],))
        if function is np.moveaxis:
            return Traced(self.trace, function(self.nodes, *rest), self.dtype)
        if function not in (np.stack, np.concatenate):
            return NotImplemented
        parts = list(map(self.trace.traced, first))
        dtype = np.result_type(*(part.dtype for part in parts))
        return Traced(self.trace, function([part.nodes for part in parts], *rest, **named), dtype)

    def clip(self, low: Any, high: Any) -> Any:
        return np.minimum(np.maximum(self, low), high)

    def astype(self, dtype: Any) -> Any:
        found: Any = self
        if np.dtype(dtype).kind == "b":
            found = np.not_equal(self, 0)
        elif np.dtype(dtype).kind != "f" and self.dtype.kind == "f":
            found = np.trunc(self) + 0.0  # a whole number has no negative zero
        return Traced(self.trace, found.nodes, np.dtype(dtype))

    def sum(self, axis: int) -> Any:
        if self.dtype.kind == "f":
            raise TypeError("NumPy's order of adding floats is its own")
        if axis == -1:
            return Reduced(Op.SUM, (self,), self.nodes.shape[:-1])
        return sum(np.moveaxis(self.astype(np.int64), axis, 0))

    def by_series(self, op: Op, constants: Sequence[float]) -> NDArray[np.float64]:
        line = self.trace.hold([len(constants), *constants])
        return cast(NDArray[np.float64], self.trace.apply(op, np.float64, self, line=line))


def _sample(value: Any) -> Any:
    """Something from which NumPy makes results of the same types."""
    return np.ones(1, value.dtype) if hasattr(value, "dtype") else type(value)(1)


def _flag(value: Any) -> Any:
    if np.asarray(_sample(value)).dtype.kind != "b":
        raise TypeError("a fused function takes &, | and ~ only of flags")
    return value


_REWRITTEN: dict[Any, Callable[..., Any]] = {
    np.negative: lambda x: x * -1,
    np.square: lambda x: x * x,
    np.greater: lambda x, y: np.less(y, x),
    np.greater_equal: lambda x, y: np.less_equal(y, x),
    np.not_equal: lambda x, y: ~np.equal(x, y),
    np.invert: lambda x: 1.0 - _flag(x),
    np.bitwise_and: lambda x, y: _flag(x) * _flag(y),
    np.bitwise_or: lambda x, y: np.maximum(_flag(x), _flag(y)),
}
