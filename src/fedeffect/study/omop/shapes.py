"""The steps that `atlas` makes, in its order. A translation may stop short of the last, but have no others.

Every node reads `translated` from the study's own text, so an analyst can write one by hand. Other chains,
such as a step that is repeated, have no bound on their work.
"""

import re

from fedeffect.study.omop.criteria.filters import Compare, Listed
from fedeffect.study.omop.criteria.nested import AnyOf, Chain, Exit, Group, Related, Step
from fedeffect.study.omop.criteria.sources import Records
from fedeffect.study.omop.criteria.steps import Clip, Ends, Limit, Merge, Observed

_LETTERS: dict[type, str] = {Records: "r", AnyOf: "a", Limit: "l", Observed: "o", Ends: "e", Exit: "x"}
_LETTERS |= {Merge: "m", Clip: "c"} | dict.fromkeys((Compare, Listed, Related, Group), "f")
_EVENTS = "rl?f{0,20}(?:of)?"
_ANY_EVENTS = f"(?:a|{_EVENTS})"
_DEFINITION = f"{_ANY_EVENTS}(?:o(?:l?f?f?|flf?|ffl)(?:e(?:xm?c?)?)?)?"
_ERAS = "aeme"


def is_translation(criteria: Chain) -> bool:
    return _has_shape(criteria, _DEFINITION)


def _has_shape(chain: Chain, pattern: str) -> bool:
    letters = "".join(_LETTERS.get(type(each), "?") for each in chain)
    return bool(re.fullmatch(pattern, letters)) and all(map(_is_sound, chain))


def _is_sound(step: Step) -> bool:
    match step:
        case AnyOf():
            return all(_has_shape(each, _EVENTS) for each in step.parts)
        case Related():
            return _has_shape(step.criteria, _EVENTS)
        case Group():
            return _has_shape(step.filters, "f*")
        case Exit():
            return _has_shape(step.eras, f"(?:{_ERAS})?") and _has_shape(step.events, f"{_ANY_EVENTS}?")
    return True
