"""Further sets of models, for a study with subgroups that its covariates do not decide.

They are learned just as the first, with subgroups' indicators as further covariates. Set 0 has them all. If
they fall into several families, by their columns, each family has a set of its own too, which scores it. The
headline keeps the study's own covariates: journal/subgroup-models.md.
"""

from ...exact.message import Message

_KEY = "given_subgroups"


def separated(request: Message) -> list[Message]:
    """The request with its first models alone, and then with each further set in their place."""
    if _KEY not in request.meta:
        return [request]
    meta = {key: value for key, value in request.meta.items() if not key.startswith(_KEY)}
    arrays = {name: array for name, array in request.arrays.items() if not name.startswith(_KEY)}
    requests = [Message(meta, arrays)]
    for key in map(_key, range(len(request.meta) - len(meta))):
        names = (name for name in request.arrays if name.startswith(f"{key}."))
        its = {name.removeprefix(f"{key}."): request.arrays[name] for name in names}
        requests.append(Message(meta | request.meta[key], arrays | its))
    return requests


def _key(number: int) -> str:
    return f"{_KEY}{number or ''}"
