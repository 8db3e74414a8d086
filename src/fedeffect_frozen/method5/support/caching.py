"""Values that are kept for as long as the object that they come from, with no lock.

Python 3.11's cached property has one lock for all the instances of a class. A task that is paused while it
holds that lock stops every other task that needs the same property. Python 3.12 dropped the lock, as this
does: two threads that meet on one instance may both compute the value, so it must be pure.
"""

import functools
from collections.abc import Callable
from typing import TYPE_CHECKING, TypeVar
from weakref import WeakKeyDictionary

S = TypeVar("S")
T = TypeVar("T")


def once_for_each(work: Callable[[S], T]) -> Callable[[S], T]:
    """Like a cached property that is defined outside its class. The value must not refer to its object."""
    values: WeakKeyDictionary[S, T] = WeakKeyDictionary()

    @functools.wraps(work)
    def recalled(source: S) -> T:
        if source not in values:
            values[source] = work(source)
        return values[source]

    return recalled


if TYPE_CHECKING:
    cached_property = functools.cached_property  # noqa: TID251
else:

    class cached_property(functools.cached_property):  # noqa: TID251 (pydantic knows it by its base)
        def __get__(self, instance, owner=None):
            if instance is None:
                return self
            return vars(instance).setdefault(self.attrname, self.func(instance))
