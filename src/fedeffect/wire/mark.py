"""A member's last mark, kept in its home. Coordinators learn from it if they have gone back in time."""

import re
from contextlib import suppress

from fedeffect.identity.home import Home, write_file

SAVE_EVERY_S = 5.0  # a judgement
_MARK = re.compile(rb"[\w=.-]{1,2000}")


class KeptMark:
    """A home that cannot store it only makes a loss less likely to be noticed."""

    def __init__(self, home: Home) -> None:
        self._path, self.text = home.path / "mark", ""
        with suppress(OSError):
            if _MARK.fullmatch(content := self._path.read_bytes()):
                self.text = content.decode()

    def save(self, text: str) -> None:
        if text != self.text:
            with suppress(OSError):
                write_file(self._path, text.encode())
                self.text = text
