"""Quicker imports for the command's own processes, since loading code takes half of a small run."""

import gc
import importlib
import os
from types import ModuleType

_TRUSTED_FILE = "SSL_CERT_FILE"


def load(name: str) -> ModuleType:
    """Import a module. Not for a library's caller, who may rely on aiohttp's default authorities.

    Imports make no garbage, so garbage collection is paused. The public authorities' certificates are
    hidden, since aiohttp would parse them all and a network trusts only its own. See journal/cold-path.md.
    """
    trusted = os.environ.get(_TRUSTED_FILE)
    os.environ[_TRUSTED_FILE] = os.devnull
    gc.disable()
    try:
        return importlib.import_module(name)
    finally:
        gc.freeze()
        gc.enable()
        if trusted is None:
            del os.environ[_TRUSTED_FILE]
        else:
            os.environ[_TRUSTED_FILE] = trusted
