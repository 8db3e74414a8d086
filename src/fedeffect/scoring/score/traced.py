"""Lets traced code see its inputs as a block of rows with their predictions."""

from collections.abc import Callable
from dataclasses import fields
from typing import Any

from numpy.typing import NDArray

from fedeffect.cohort.rows import Block
from fedeffect.exact.tracing import Arrays, Function, Outputs
from fedeffect.scoring.score.scores import Means

_FACTS = (
    "treated",
    "known",
    "outcome",
    "ending",
    "lots",
    "subgroups",
    "controls",
    "controls_known",
    "proxies",
    "matched",
)
"""The fields of a block that traced code may read."""

_MODEL = "model: "


def row_inputs(block: Block, means: Means) -> dict[str, NDArray[Any]]:
    return {name: getattr(block, name) for name in _FACTS} | {_MODEL + name: means[name] for name in means}


class BlockFunction:
    """A function of a block, traced once for each set of input names and then run as a program.

    The inputs are those of `row_inputs`, and any others, which the function reads from its third argument.
    """

    def __init__(self, function: Callable[[Block, Means, Arrays], Outputs]) -> None:
        self._function, self._traced = function, dict[tuple[str, ...], Function]()

    def __call__(self, inputs: Arrays, only: tuple[str, ...] | None = None) -> Outputs:
        if (names := tuple(inputs)) not in self._traced:
            self._traced[names] = Function(self._outputs, inputs)
        return self._traced[names](inputs, only)

    def _outputs(self, rows: Arrays) -> Outputs:
        given: dict[str, Any] = {field.name: rows.get(field.name) for field in fields(Block)}
        means = {name.removeprefix(_MODEL): rows[name] for name in rows if name.startswith(_MODEL)}
        return self._function(Block(**given), means, rows)
