"""Runs a NumPy function of each row as one kernel, a tile of rows at a time. journal/fused-rows.md says why.

The function stays the definition. It is traced once for each kind of arguments, and the kernel then does the
same operations in the same order, with no arrays in between and without the interpreter's lock.
"""

import functools
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.tracing import Node, Op, Reduced, Trace, Traced

Function = TypeVar("Function", bound=Callable[..., Any])

_MOST_PROGRAMS = 256  # of one function


class _Given(tuple[Op, tuple[int, ...], np.dtype[Any]]):
    """How an array or a float is read, its shape for one row, and its type. A program needs no more of it."""


class _Program(NamedTuple):
    steps: NDArray[np.int32]
    literals: NDArray[np.float64]
    results: list[tuple[bool, tuple[int, ...], Any]]
    """Whether each has a value for every row, the rest of its shape, and its type."""
    is_tuple: bool


def fused(function: Function) -> Function:
    """The last axis of each positional array runs over the rows, and the first argument is such an array.

    Floats, and arrays that are passed by keyword, hold for all the rows. A line of such an array can be
    indexed by the rows' numbers, if none is negative. Any other argument must be hashable, and may choose
    between branches. The function returns an array or a tuple of them, and may use what `Traced` has.
    """

    @functools.lru_cache(_MOST_PROGRAMS)
    def program_for(kinds: tuple[Hashable, ...], names: tuple[str, ...]) -> _Program:
        return _compiled(function, kinds, names)

    @functools.wraps(function)
    def run(*given: Any, **shared: Any) -> Any:
        if not native.kernels or isinstance(given[0], Traced) or (rows := given[0].shape[-1]) < 2:
            return function(*given, **shared)
        kinds: list[Hashable] = []
        arrays: list[NDArray[Any]] = []
        for at, each in enumerate((*given, *shared.values())):
            if isinstance(each, np.ndarray) and at < len(given) and each.shape[-1] != 1:
                if each.shape[-1] != rows:
                    raise ValueError(f"argument {at} of {function.__name__} does not have {rows} rows")
                kinds.append(_Given((Op.LOAD, (*each.shape[:-1], 1), each.dtype)))
                is_plain = each.strides[-1] == each.itemsize and each.flags.aligned
                arrays.append((each if is_plain else each.copy()).reshape(-1, rows))
            elif isinstance(each, (np.ndarray, float)):
                constant = np.asarray(each)
                kinds.append(_Given((Op.CONSTANT, constant.shape, constant.dtype)))
                arrays.append(constant.astype(np.float64).reshape(-1, 1))
            else:
                kinds.append(each)
        program, results = program_for(tuple(kinds), tuple(shared)), []
        for is_by_row, shape, dtype in program.results:
            results.append(np.empty((*shape, rows), dtype) if is_by_row else np.zeros(shape, dtype))
            arrays.append(results[-1].reshape(-1, rows if is_by_row else 1))
        native.kernels.evaluate(rows, program.steps, program.literals, *arrays)
        return tuple(results) if program.is_tuple else results[0]

    return cast(Function, run)


def look_up(table: NDArray[Any], places: NDArray[np.integer]) -> NDArray[Any]:
    """`table[places]`, for a table that is a constant of a fused function."""
    if not isinstance(places, Traced):
        return table[places]
    return places.trace.apply(Op.LOOK_UP, table.dtype, places, line=places.trace.hold(table.tolist()))


def _compiled(function: Callable[..., Any], kinds: tuple[Hashable, ...], names: tuple[str, ...]) -> _Program:
    trace, arrays, arguments = Trace(), 0, list[Any]()
    for kind in kinds:
        if isinstance(kind, _Given):
            arrays += 1
            arguments.append(trace.argument(arrays, *kind))
        else:
            arguments.append(kind)
    positional = len(kinds) - len(names)
    returned = function(*arguments[:positional], **dict(zip(names, arguments[positional:], strict=True)))
    is_tuple = type(returned) is tuple

    results, writes = [], list[Node]()
    for array, each in enumerate(returned if is_tuple else [returned], arrays + 1):
        if isinstance(each, Reduced):
            op, operands, shape = each.op, each.operands, each.shape
        else:
            op, operands, shape = Op.STORE, (trace.traced(each),), trace.traced(each).nodes.shape[:-1]
        results.append(
            (op is Op.STORE, shape, {Op.STORE: operands[0].dtype, Op.SUM: np.int64}.get(op, np.float64))
        )
        lines = zip(*(operand.nodes.ravel().tolist() for operand in operands), strict=True)
        writes += [Node(op, nodes, array, line) for line, nodes in enumerate(lines)]
    return _Program(trace.program(writes), np.array(trace.literals, np.float64)[:, None], results, is_tuple)
