"""Which of the learner's fits run in each round. Those that do not wait for each other share one.

For OMOP tables the sparse models come first, since the others read their scores. Then come the study's models
and, if the covariates do not decide every subgroup, a set for each family of those. The models of secondary
outcomes and negative controls need the study's coefficients, but not its balanced weights.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

from msgspec import structs

from fedeffect.exact.message import Message
from fedeffect.learner.planning import further, pipeline
from fedeffect.learner.planning.interface import Fitting, Sites
from fedeffect.learner.planning.sparse import pipeline as sparse
from fedeffect.learner.planning.sparse.naming import named
from fedeffect.messages.cohort.concept_counts import ConceptName
from fedeffect.messages.learner.further import FurtherModels
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import Problem, problem_of
from fedeffect.messages.learner.sparse.further import further_targets
from fedeffect.messages.learner.sparse.model import SparseModel, with_scores
from fedeffect.messages.learner.subgroup_models import model_sets, with_indicators
from fedeffect.messages.learner.terms import DesignColumns
from fedeffect.messages.request import MOST_SECTIONS, Header
from fedeffect.messages.sections import Section
from fedeffect.messages.sums import Total
from fedeffect.planning.groups import groups_of
from fedeffect.study.omop.design import design_of
from fedeffect.study.other_outcomes import modelled, other_outcomes

Indicators = tuple[int, ...]
"""The subgroups that a set of models reads. The study's own read none."""

_MOST_SHARING_COLUMNS = 500
"""A wider study's summaries take megabytes each, so its fits take turns."""


def problem_in(header: Header) -> Problem:
    assert header.encoding is not None
    return problem_of(modelled(header.question), header.encoding, header.question.resolved_estimand)


@dataclass(frozen=True)
class Fits:
    """Those that are running, and the models of those that have ended."""

    sizes: dict[str, int]
    treated_share: float
    indicators: Indicators  # all the subgroups that need models of their own
    concept_names: tuple[ConceptName, ...] = ()  # until the sparse model has taken what it needs
    sparse_fit: sparse.State | None = None
    has_fitted_sparse: bool = False
    sparse_model: SparseModel | None = None
    dense_fits: tuple[tuple[Indicators, pipeline.State], ...] = ()
    dense_models: tuple[tuple[Indicators, SharedModels], ...] = ()
    further_fit: further.State | None = None
    further_models: FurtherModels | None = None

    def begun(self, header: Header) -> "Fits":
        """With every fit running that is still needed, and waits for no other."""
        question, problem = header.question, problem_in(header)
        if question.intake.has_history and not (self.sparse_fit or self.has_fitted_sparse):
            windows = len(design_of(question).windows)
            return replace(
                self, sparse_fit=sparse.begin(problem, windows, self.sizes, further_targets(question))
            )
        if self.sparse_fit:
            return self
        running, fits = dict(self.dense_fits), self
        for each in ((), *model_sets(question, self.indicators)):
            if each not in running and each not in dict(self.dense_models):
                its = with_indicators(problem, len(each))
                its = with_scores(its, self.sparse_model) if self.sparse_model else its
                running[each] = pipeline.begin(its, self.sizes, self.treated_share)
        kinds = [each.kind for each in other_outcomes(question)]
        if kinds and not (self.further_fit or self.further_models):
            unfitted = replace(running[()].request.models, treated_share=self.treated_share)
            fits = replace(self, further_fit=further.begin(unfitted, kinds, self.sizes))
        if fits.further_fit and fits.further_fit.awaits_models and self.settled:
            fits = replace(fits, further_fit=fits.further_fit.given(self.settled))
        return replace(fits, dense_fits=tuple(running.items()))

    @property
    def models(self) -> SharedModels | None:
        return dict(self.dense_models).get(())

    @property
    def settled(self) -> SharedModels | None:
        """The study's models once their coefficients are final, though the weights may not be balanced."""
        fit = dict(self.dense_fits).get(())
        return fit.settled if fit else self.models

    @property
    def has_speakers(self) -> bool:
        return any(fit.request.speakers for _, fit in self.dense_fits)

    def sections(self, header: Header, room: int = MOST_SECTIONS) -> list[Section]:
        """The next round's. Speakers have a round to themselves, as beside others they would look slow."""
        if self.sparse_fit:
            return [self._section(header, self.sparse_fit)]
        speakers = next((fit.request.speakers for _, fit in self.dense_fits if fit.request.speakers), ())
        due: list[tuple[Header, Fitting[object]]] = [
            (structs.replace(header, indicators=indicators), fit)
            for indicators, fit in self.dense_fits
            if fit.request.speakers == speakers
        ]
        if self.further_fit and not (speakers or self.further_fit.awaits_models):
            due.insert(1, (structs.replace(header, fits_others=True), self.further_fit))
        if DesignColumns(problem_in(header).covariates).treatment > _MOST_SHARING_COLUMNS:
            room = 1
        return [self._section(*each) for each in due[:room]]

    def _section(self, header: Header, fit: Fitting[object]) -> Section:
        def groups(sites: Sites | None) -> tuple[Sites, ...]:
            sizes = self.sizes if sites is None else {site: self.sizes[site] for site in sites}
            return tuple(groups_of(sizes, min(self.treated_share, 1 - self.treated_share)))

        header = structs.replace(header, step="learn", groups=fit.batches(groups))
        earlier = self.sparse_model.message() if self.sparse_model else Message()
        return Section(header.request(fit.request.message() | earlier), fit.asked)

    def advanced(self, header: Header, totals: Sequence[Total], summaries: Mapping[str, Message]) -> "Fits":
        """After one section of a round."""
        if self.sparse_fit:
            after = self.sparse_fit.advanced(totals, summaries)
            if isinstance(after, sparse.State):
                return replace(self, sparse_fit=after)
            baseline = len(design_of(header.question).baseline)
            model = named(after, self.concept_names, baseline) if len(after.checked) else None
            return replace(
                self, sparse_fit=None, has_fitted_sparse=True, sparse_model=model, concept_names=()
            )
        if header.fits_others:
            assert self.further_fit is not None
            if isinstance(others := self.further_fit.advanced(totals, summaries), further.State):
                return replace(self, further_fit=others)
            return replace(self, further_fit=None, further_models=others)
        running = dict(self.dense_fits)
        if isinstance(dense := running[header.indicators].advanced(totals, summaries), pipeline.State):
            return replace(self, dense_fits=tuple((running | {header.indicators: dense}).items()))
        del running[header.indicators]
        ended = *self.dense_models, (header.indicators, dense)
        return replace(self, dense_fits=tuple(running.items()), dense_models=ended)

    def sets(self, header: Header) -> Iterator[tuple[Indicators, SharedModels]]:
        """The subgroups' models, once they are all fitted."""
        return (
            (each, dict(self.dense_models)[each]) for each in model_sets(header.question, self.indicators)
        )

    def beside(self, models: SharedModels) -> Message:
        """These, with the sparse model, and the further outcomes' models as far as they have got."""
        message = models.message()
        for each in (self.sparse_model, self.further_fit.so_far if self.further_fit else self.further_models):
            message |= each.message() if each else Message()
        return message
