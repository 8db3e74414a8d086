"""Log lines as JSON on standard error. A coordinator never holds a patient's value, so it can log none."""

import logging
import sys

from pythonjsonlogger.msgspec import MsgspecFormatter


def log_as_json(coordinator: str, level: str) -> None:
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(
        MsgspecFormatter(
            "%(levelname)s %(message)s",
            rename_fields={"levelname": "level", "message": "event"},
            static_fields={"coordinator": coordinator},
            timestamp="time",
        )
    )
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("fedeffect").setLevel(level.upper())
    logging.raiseExceptions = False  # a full log disk must not stop the node
