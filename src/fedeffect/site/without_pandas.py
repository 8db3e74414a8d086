"""Arrow's first array imports pandas wherever that is installed, which takes longer than a small study."""

import sys


class _NoPandas:
    def find_spec(self, name: str, *_: object) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("A site's node does without pandas.", name=name)


def keep_out() -> None:
    """From here on, this process behaves as if pandas were not installed."""
    sys.meta_path.insert(0, _NoPandas())
