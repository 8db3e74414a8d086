"""Recomputing a stored estimate."""

from collections.abc import Mapping

from .combining.estimate.assemble import combine
from .combining.estimate.types import Estimate
from .exact.message import Message
from .messages.protocol import BadSummary, NonContributor
from .messages.summaries import check_summary


def recompute(estimate: bytes, request: bytes, summaries: Mapping[str, bytes], opening: None) -> bytes:
    """The estimate that the summaries give. The stored one only names the method and the other sites."""
    stored = Estimate.decode(estimate)
    asked = Message.decode(request)
    answers = {site: Message.decode(summary) for site, summary in summaries.items()}
    for site, summary in answers.items():
        try:
            check_summary(asked, site, summary)
        except BadSummary as error:
            raise ValueError(f"The summary of {site} is not one that a site could send: {error}") from error
    non_contributors = [
        NonContributor(
            site=site.site, status=site.status, reason=site.reason or "", rows=site.expected_rows or 0
        )
        for site in stored.sites
        if site.status != "included" and site.status != "discordant"
    ]
    return combine(asked, answers, non_contributors, stored.method).encode()
