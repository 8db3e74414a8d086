"""What a dry run's counts say of the smallest effect that the study could detect."""

import math
from typing import TYPE_CHECKING

from fedeffect.console.wording import plural

if TYPE_CHECKING:
    from fedeffect.combining.estimate.types import Totals

_DEVIATIONS = 1.96 + 0.84  # for 80% power in a two-sided test at 5%


def detectable(totals: "Totals") -> str | None:
    """As if the arms had been randomised. For a hazard ratio, this is Schoenfeld's formula."""
    if not totals.treated or not totals.control:
        return None
    standardised = _DEVIATIONS * math.sqrt(1 / totals.treated + 1 / totals.control)
    if totals.outcome_type == "continuous":
        return f"a mean difference of {standardised:.2g} standard deviations"
    if not totals.events:
        return None
    risk = totals.events / (totals.treated + totals.control)
    if totals.outcome_type == "binary":
        per_thousand = 1000 * standardised * math.sqrt(risk * (1 - risk))
        return f"a risk difference of {per_thousand:.1f} per 1,000"
    least = math.exp(standardised / math.sqrt(risk))
    return f"a hazard ratio above {least:.2f} or below {1 / least:.2f}"


def cohort_in_words(totals: "Totals") -> str:
    """A dry run's arms, events and power, as sentences."""
    sentences = [f"{totals.treated:,} are treated and {totals.control:,} are controls."]
    if totals.events is not None:
        sentences.append(f"The two arms have about {plural(totals.events, 'patient')} with an event.")
    elif totals.outcome_type != "continuous":
        sentences.append("The events are too few to show, or the patients without one are.")
    if least := detectable(totals):
        sentences.append(
            f"With 80% power, that can detect {least} at best, since adjustment costs some precision."
        )
    return " ".join(sentences)
