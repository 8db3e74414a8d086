"""How a report describes proximal inference."""

from collections.abc import Iterator

from fedeffect.combining.estimate.types import Estimate
from fedeffect.console.form.fields import Field
from fedeffect.designs import words

_PROXIMAL = "Cui Y, et al. Semiparametric proximal causal inference. J Am Stat Assoc 2024;119:1348-59."


class Words(words.Words):
    fields = (
        Field(
            "proxies",
            "Adjust for an unmeasured confounder through its proxies",
            "For an outcome that is a number, or yes or no.",
            within=(
                Field("proxies.treatment", "Proxies that do not affect the outcome", among="columns"),
                Field("proxies.outcome", "Proxies that the treatment does not affect", among="columns"),
            ),
        ),
    )

    def estimation(self, estimate: Estimate, cite: words.Cite) -> Iterator[str]:
        proxies = self.study.proxies
        assert proxies
        yield (
            f"For an unmeasured confounder we used doubly robust proximal inference {cite(_PROXIMAL)}, "
            f"with {', '.join(proxies.treatment)} as treatment proxies and {', '.join(proxies.outcome)} as "
            "outcome proxies."
        )

    def allowance(self) -> Iterator[str]:
        yield from ()
