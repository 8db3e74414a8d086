"""A cached property that takes no lock.

Python 3.11's has one lock for all the instances of a class. A task that is paused while it holds that lock
stops every other task that needs the same property. Python 3.12 dropped the lock, as this does: two threads
that meet on one instance may both compute the value, so it must be pure.
"""

import functools
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    cached_property = functools.cached_property  # noqa: TID251
else:

    class cached_property(functools.cached_property):  # noqa: TID251 (pydantic knows it by its base)
        def __get__(self, instance, owner=None):
            if instance is None:
                return self
            return vars(instance).setdefault(self.attrname, self.func(instance))
