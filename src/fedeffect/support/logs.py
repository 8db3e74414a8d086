"""A node's log: one JSON object a line, on standard error."""

import logging
import sys

from pythonjsonlogger.msgspec import MsgspecFormatter


def log_as_json(role: str, name: str, level: str) -> None:
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(
        MsgspecFormatter(
            "%(levelname)s %(message)s",
            rename_fields={"levelname": "level", "message": "event"},
            static_fields={role: name},
            timestamp="time",
        )
    )
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("fedeffect").setLevel(level.upper())
    logging.raiseExceptions = False  # a full log disk must not stop the node
