"""The Map and Fit summaries' layouts, and what makes one well formed."""

from fedeffect.frozen.messages.nuisance import packed_curvature
from fedeffect.frozen.messages.nuisance.design import DesignHeader
from fedeffect.frozen.messages.nuisance.plan import FIT_ROWS
from fedeffect.frozen.messages.nuisance.terms import DesignColumns, unpack
from fedeffect.frozen.messages.protocol import BadSummary
from fedeffect.frozen.exact.message import Message

_LARGEST = 1e12


def shapes(request: Message, site: str) -> dict[str, tuple[str, tuple[int, ...]]]:
    """The arrays for the request's task. A Fit summary's `weight` is zero for a model that is withheld."""
    header = DesignHeader.of(request)
    plan, size, models = header.plan, sum(header.sizes), len(header.sizes)
    if header.task == "search":
        packed = plan.room.shapes(DesignColumns(plan.problem.covariates))
        return {name: ("int16", shape) for name, shape in packed.items()} | {
            "worth": ("uint8", (plan.room.terms,))
        }
    if header.task == "offers":
        shape = len(plan.problem.guides), len(request.arrays["nuisance.offers"])
        return {"score": ("float64", shape), "information": ("float64", shape)}
    if header.task == "train" and header.schedule:
        return {"weights": ("int16", (header.schedule.layout.size,))}
    if header.task == "waves" and header.law:
        guides = len(plan.problem.guides)
        return {
            "weight": ("float64", (guides,)),
            "sums": ("float64", (plan.folds, guides, header.width + header.law.free)),
        }
    found = {"weight": ("float64", (models,)), "score": ("float64", (plan.folds, size))}
    if header.task == "curvature":
        entries = sum(map(packed_curvature.entries, header.sizes))
        found["factor"] = packed_curvature.kind(entries).name, (entries,)
        found["caution"] = "float64", (1,)  # how much noise the site wants on the pooled fit: 1 / mu squared
        found["steps"], found["dispersion"] = ("float64", (size,)), ("float64", (models,))
    else:
        found["loss"] = "float64", (plan.folds, models)
    return found


def check(request: Message, site: str, summary: Message) -> None:
    """Ranges only: the summary must already be known to have its `shapes`."""
    header, arrays = DesignHeader.of(request), summary.arrays
    if header.task == "search":
        try:
            unpack(arrays, DesignColumns(header.plan.problem.covariates))
        except ValueError as error:
            raise BadSummary(str(error)) from error
        return
    ranges = {
        "weight": (0, FIT_ROWS),
        "score": (-_LARGEST, _LARGEST),
        "information": (0, _LARGEST),
        "sums": (-_LARGEST, _LARGEST),
        "steps": (0, 256),
        "caution": (0, 1e4),
        "loss": (0, _LARGEST),
        "dispersion": (1e-5, 1e6),
    }
    for name, (low, high) in ranges.items():
        if name in arrays and not ((arrays[name] >= low) & (arrays[name] <= high)).all():
            raise BadSummary(f"{name} is out of range")
