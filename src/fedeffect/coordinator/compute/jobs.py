"""What runs in a worker process. Summaries are read from disk one at a time, as they are wanted.

A worker holds what it has read of its last Score round and of its last other round, since the pool gives it
the same round's next job.
"""

import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any, TypeVar

import threadpoolctl

from fedeffect.combining import dry_run as combining_dry_run
from fedeffect.combining.bundle import write_bundle
from fedeffect.combining.combine import combine
from fedeffect.combining.estimate.types import Estimate
from fedeffect.combining.totals import misfit
from fedeffect.combining.totals.judging.judge import forget_judgement
from fedeffect.combining.totals.own import own_sums
from fedeffect.coordinator.compute.grouping import groups_of
from fedeffect.coordinator.compute.interface import (
    ComputeError,
    EncodedStep,
    Extent,
    SealedSites,
    SpoiledTotal,
)
from fedeffect.coordinator.state.records import Round
from fedeffect.disclosure.sealing.batches import raised_by_budgets
from fedeffect.disclosure.sealing.merging import counting
from fedeffect.disclosure.sealing.totals import impossible_in, totals_of
from fedeffect.exact.message import Message, sha256
from fedeffect.messages.cohort.profile_summary import read_profile
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import ImpossibleTotal, NonContributor, NotEstimable
from fedeffect.messages.request import header_of, question_of
from fedeffect.messages.sealed import Label, is_sealed
from fedeffect.messages.sections import answered
from fedeffect.messages.summaries import has_sums, profile_weight, sealed_layout
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.planning.planner import first_step, next_step
from fedeffect.planning.step import Step
from fedeffect.study.model import Question, StudyError
from fedeffect.support.faults import follows_a_shortage, is_inherent

T = TypeVar("T")

NICENESS = 5  # by judgement: the event loop comes first, but workers are not starved
_HELD_BYTES = 64 << 20
Paths = Mapping[str, Extent]


class _Round:
    def __init__(self, path: Path) -> None:
        self.path, self.request = path, request_at(path)
        self.is_score = header_of(self.request).step == "score"
        self.summaries: dict[tuple[str, str], Message] = {}


_held: dict[bool, _Round] = {}


class _Summaries(Mapping[str, Message]):
    def __init__(self, request: Path, paths: Paths, *, is_last: bool = False) -> None:
        """After a round's last job only Score's stay, for a late version, and not if they are bulky."""
        round = next((each for each in _held.values() if each.path == request), None) or _Round(request)
        _held[round.is_score] = self._round = round
        self._paths, self.request = dict(sorted(paths.items())), round.request
        sizes = (each.size if each.size >= 0 else each.path.stat().st_size for each in paths.values())
        self._is_bulky = sum(sizes) > _HELD_BYTES
        if is_last and (self._is_bulky or not round.is_score):
            del _held[round.is_score]

    def __getitem__(self, site: str) -> Message:
        held, key = self._round.summaries, (site, self._paths[site].digest)
        if self._is_bulky and not self._round.is_score:
            return _read(self._paths[site])
        if key not in held:
            held[key] = _read(self._paths[site])
        return held[key]

    def __contains__(self, site: object) -> bool:
        return site in self._paths

    def __iter__(self) -> Iterator[str]:
        return iter(self._paths)

    def __len__(self) -> int:
        return len(self._paths)


def begin() -> None:
    """Yield the processor to the node's event loop, and never outlive the node."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(NICENESS)
    tune_collector()
    threadpoolctl.threadpool_limits(1)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def tune_collector() -> None:
    """Comparing many sites makes many small objects, which all live on."""
    gc.freeze()
    gc.set_threshold(20_000)


def judged(job: Callable[..., T], *arguments: Any) -> T:
    """The source of every `ComputeError` of a job, so that none comes from starting or calling a worker."""
    try:
        return job(*arguments)
    except StudyError:
        raise
    except ImpossibleTotal as error:
        raise SpoiledTotal(str(error)) from error
    except Exception as error:
        if is_inherent(error) or isinstance(error, NotEstimable):
            raise ComputeError(str(error) or type(error).__name__) from error
        raise


def first(
    question: Question, registered: RegisteredSites | None = None, dry_run: bool = False
) -> EncodedStep:
    return _plan(first_step(question, registered, dry_run))


def read_ahead(request: Path, summaries: Paths) -> None:
    """Does the work on some answers to Profile or Score that needs none of the others."""
    answers = _Summaries(request, summaries)
    header = header_of(answers.request)
    for site, summary in answers.items():
        if header.step == "profile":
            read_profile(summary)
        elif header.totals:
            own_sums(PooledScore.read(answers.request), site, summary)


def sealed_sites(request: Path, summaries: Paths) -> list[SealedSites]:
    answers = _Summaries(request, summaries)
    sections = answered(answers.request, answers)
    return [_sealed_sites(*section, place) for place, section in enumerate(sections)]


def _sealed_sites(asked: Message, answers: Mapping[str, Message], place: int) -> SealedSites:
    layout = sealed_layout(asked)
    assert layout is not None
    labels = {site: Label.of(layout, site, each) for site, each in answers.items() if is_sealed(each)}
    return SealedSites(
        labels,
        groups_of(asked, answers) if labels else {},
        layout.words,
        counting(layout),
        raised_by_budgets(answers) if header_of(asked).step == "score" else {},
        place,
    )


def impossible(request: Path, summaries: Paths, probes: Path) -> list[str]:
    answers = _Summaries(request, summaries)
    return impossible_in(answers.request, answers, _read(probes))


def following(request: Path, summaries: Paths, opening: Path | None, memo: Path, round: Round) -> EncodedStep:
    answers = _Summaries(request, summaries, is_last=True)
    totals = totals_of(answers.request, answers, _opening(opening))
    step = Step(round.step, answers.request, round.asked, _read(memo), round.final, totals=totals)
    return _plan(next_step(step, answers))


def estimate(
    request: Path, summaries: Paths, opening: Path | None, non_contributors: Sequence[NonContributor]
) -> bytes:
    answers = _Summaries(request, summaries, is_last=True)
    try:
        return combine(answers.request, answers, non_contributors, _opening(opening)).encode()
    finally:
        forget_judgement()


def misfits(
    request: Path, summaries: Paths, opening: Path | None, estimate: bytes, missed: Sequence[str]
) -> list[str]:
    answers = _Summaries(request, summaries, is_last=True)
    totals, found = totals_of(answers.request, answers, _opening(opening)), Estimate.decode(estimate)
    return misfit.misfits(answers.request, answers, totals, found, missed)


def count(request: Path, summaries: Paths, opening: Path | None) -> tuple[dict[str, Any], Any]:
    answers = _Summaries(request, summaries, is_last=True)
    totals = totals_of(answers.request, answers, _opening(opening))
    return combining_dry_run.count(question_of(answers.request), answers, totals)


def attempt(job: Callable[..., T], *arguments: object) -> T:
    """An error leaves its process without those behind it, so a shortage among them is raised instead."""
    try:
        return job(*arguments)
    except Exception as error:
        if follows_a_shortage(error):
            raise MemoryError from error
        raise


def bundle(
    out: Path,
    result: Path,
    request: Path,
    summaries: Paths,
    study: str,
    version: int,
    opening: Path | None = None,
) -> None:
    contents = {site: _checked(path) for site, path in summaries.items()}
    write_bundle(
        out,
        _checked(result),
        _checked(request),
        contents,
        study=study,
        version=version,
        opening=_checked(opening) if opening else None,
    )


def _plan(step: Step) -> EncodedStep:
    request, memo = step.request.encode(), step.memo.encode()
    sealed = has_sums(step.request)
    return EncodedStep(step.name, request, memo, step.asked, step.final, sealed, profile_weight(step.request))


@lru_cache(maxsize=4)
def request_at(path: Path) -> Message:
    return _read(path)


def _opening(path: Path | None) -> Message | None:
    return _read(path) if path else None


def _read(path: Path | Extent) -> Message:
    return Message.decode(_checked(path), is_trusted=True)


def _checked(place: Path | Extent) -> bytes:
    """The content, checked against the hash that names it, so that damage never becomes a result."""
    path, digest, start, size = Extent(place, place.name) if isinstance(place, Path) else place
    with path.open("rb") as file:
        file.seek(start)
        content = file.read(size)
    if not digest.startswith(sha256(content)):
        raise OSError(f"{path} is damaged")
    return content


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
