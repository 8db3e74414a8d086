"""How much of the effect that the shared models expect is the hidden confounder's.

What is left lets sites be compared for like patients. So it takes the network's outcome bridge, and none of a
site's own outcomes.
"""

from dataclasses import dataclass

from fedeffect.designs.proxies import bridges
from fedeffect.designs.proxies.moments import MomentPlan, Moments, residual_scales
from fedeffect.designs.proxies.site.expansion import BridgeRows
from fedeffect.designs.proxies.terms import Terms
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.learner.interface import Fitted
from fedeffect.messages.learner.models import SharedModels


@dataclass(frozen=True)
class Confounding:
    terms: Terms
    scales: dict[str, float]
    slopes: Floats  # (2, terms), in the outcome's standardised units

    @classmethod
    def of(cls, request: Message) -> "Confounding":
        terms, scales = MomentPlan.of(request).terms, residual_scales(SharedModels.of(request))
        return cls(terms, scales, bridges.solve(Moments.of(request), terms).outcome * scales["outcome"])

    def __call__(self, fitted: Fitted, rows: BridgeRows) -> Floats:
        """A line takes the shared gap in its proxy, since a site may be more confounded than is usual."""
        control, treated = total((self.slopes * (self.terms.kind > 0))[..., None] * rows.terms, 1)
        found: Floats = control - treated
        for term in self.terms.sides(1).regressors:
            model = self.terms.measures[self.terms.owner[term] - 1].model
            control, treated = self.slopes[:, term] / self.scales[model]
            found += (treated + (control - treated) * fitted.propensity) * fitted.shared_gaps[model]
        return found
