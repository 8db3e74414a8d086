"""The choice between the compiled kernels and NumPy. All give the same bits, so only speed differs."""

import importlib
import os
import warnings
from types import ModuleType
from typing import Any

from numpy.typing import NDArray

PATHS = ("avx512", "avx2", "portable", "numpy")
"""Fastest first."""

VARIABLE = "FEDEFFECT_KERNELS"
_INTERFACE = 27  # must equal INTERFACE in c/module.c


def _compiled() -> ModuleType | None:
    try:
        module = importlib.import_module("fedeffect.exact._kernels")
    except ImportError:  # installed without a compiler
        return None
    if module.INTERFACE != _INTERFACE:
        warnings.warn(
            "The compiled kernels are out of date and unused. Install fedeffect again.", stacklevel=1
        )
        return None
    return module


_module = _compiled()

kernels: ModuleType | None = None
"""The compiled module, or None where NumPy does the work."""

path = "numpy"


def use(name: str) -> bool:
    """Switch the whole process to one of PATHS, unless it cannot run here."""
    global kernels, path
    if name != "numpy" and not (_module and _module.use(name)):
        return False
    kernels, path = None if name == "numpy" else _module, name
    return True


def dense(*arrays: NDArray[Any]) -> list[NDArray[Any]]:
    """The arrays as the kernels take them: aligned and row by row. Only those that are not are copied."""
    return [array if array.flags.c_contiguous and array.flags.aligned else array.copy() for array in arrays]


if not any(map(use, [_forced] if (_forced := os.environ.get(VARIABLE)) else PATHS)):
    raise RuntimeError(f"{VARIABLE}={_forced} cannot run here. Choose from {', '.join(filter(use, PATHS))}.")
