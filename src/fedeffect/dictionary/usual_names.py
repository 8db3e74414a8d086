"""What a column's name says of it, where its values cannot."""

import re
from collections.abc import Set

SEX = frozenset(("sex", "gender", "male", "female", "woman"))
AGE = frozenset(("age", "birth", "born", "dob", "birthdate"))


def is_named_for(words: Set[str], column: str) -> bool:
    return not words.isdisjoint(re.split(r"[\W_]", column))
