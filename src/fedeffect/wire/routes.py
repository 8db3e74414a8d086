"""The calls of the HTTP API, from which the OpenAPI file is generated.

Every call is idempotent, so a client may repeat it on any coordinator, even on two at once.
"""

from typing import Annotated, Any
from urllib.parse import quote

import msgspec
from msgspec import Meta

from fedeffect.identity.addresses import Network
from fedeffect.identity.roles import Role
from fedeffect.wire.api import MAX_PAGE, MAX_WAIT_S, PAGE, Done, Seconds, State
from fedeffect.wire.committee import Committee
from fedeffect.wire.decisions import Exchange, Exchanged
from fedeffect.wire.dictionary_api import Draft, Edition, Proposal
from fedeffect.wire.network_api import (
    Catalogue,
    Change,
    Concepts,
    Confirmation,
    Exports,
    Health,
    Renewed,
    Revocation,
    Revoked,
    Sites,
    Tidings,
)
from fedeffect.wire.site_api import (
    Enquiry,
    Poll,
    Receipt,
    Received,
    Refusal,
    Registered,
    Registration,
    Work,
)
from fedeffect.wire.study_api import Listing, Series, SeriesFile, Status, Submission


class Route(msgspec.Struct, frozen=True):
    """One call. `body` and `reply` are message types, or `bytes` for a file."""

    name: str
    method: str
    path: str
    roles: tuple[Role, ...]
    summary: str
    body: type | None = None
    reply: type = Done
    query: tuple[str, ...] = ()

    def url(self, **parts: str | int) -> str:
        return self.path.format(**{name: quote(str(part), safe="") for name, part in parts.items()})


_SITE: tuple[Role, ...] = ("site",)
_READERS: tuple[Role, ...] = ("analyst", "auditor", "operator")
_OWNERS: tuple[Role, ...] = ("analyst", "operator")
_STUDY = "/v1/studies/{study}"
_ROUND = _STUDY + "/rounds/{round}/{request}"

# fmt: off
REGISTER = Route("register", "PUT", "/v1/site", _SITE, "Join the network, or declare a new table.",
                 Registration, Registered, ("lease",))
DECISIONS = Route("decisions", "POST", "/v1/site/decisions", _SITE,
                  "Reconcile the hospital's log of decisions, and ask for the lease.", Exchange, Exchanged)
ENQUIRE = Route("enquire", "POST", "/v1/site/answers", _SITE,
                "What the network holds from this site, to compare with its release log.", Enquiry, Received)
STREAM = Route("stream", "GET", "/v1/site/stream", _SITE,
               "Open a WebSocket for polls and answers, on which work is pushed.", None, bytes)
POLL = Route("poll", "POST", "/v1/site/work", _SITE, "Wait for work.", Poll, Work)
REQUEST = Route("request", "GET", _ROUND, _SITE,
                "The request of an open round. Check it against the task's hash.", None, bytes)
SERIES_FILE = Route("series_file", "GET", _ROUND + "/series", _SITE,
                    "The series of an open round's study, to be approved as a whole.", None, SeriesFile)
COMMITTEE = Route("committee", "GET", "/v1/committee", (*_SITE, "operator", "auditor"),
                  "The coordinators' keys, to which a site seals its sums.", None, Committee)
SUMMARY = Route("summary", "PUT", _ROUND + "/summary", _SITE,
                "Answer a round. Other bytes than were first sent get 409; a wrong shape gets 400.",
                bytes, Receipt, ("pin", "table", "extract_date", "computed_s", "lease", "parcel", "stopgap"))
REFUSE = Route("refuse", "PUT", _ROUND + "/refusal", _SITE, "Answer a round with a refusal.",
               Refusal, Receipt, ("pin", "table", "extract_date", "lease"))
WITHDRAW = Route("withdraw", "DELETE", "/v1/sites/{site}", ("site", "operator"),
                 "Take a site out of the network: itself, until it chooses to rejoin; or any for an "
                 "operator, until it next registers.", None, Done, ("left_at",))

SUBMIT = Route("submit", "POST", "/v1/studies", ("analyst",),
               "Queue a study. The same key with another study gets 409.", Submission, Status)
LIST = Route("list", "GET", "/v1/studies", _READERS, "List studies.", None, Listing,
             ("limit", "before", "owner", "state"))
SHOW = Route("show", "GET", _STUDY, _READERS,
             "The latest acknowledged estimate, or an explicit pending state.", None, Status,
             ("version", "wait_s", "after"))
DEFINITION = Route("definition", "GET", _STUDY + "/definition", _READERS, "The study as submitted.",
                   None, dict)
ESTIMATE = Route("estimate", "GET", _STUDY + "/estimate", _READERS,
                 "The estimate's canonical bytes, whose SHA-256 is its digest.", None, bytes, ("version",))
BUNDLE = Route("bundle", "GET", _STUDY + "/bundle", ("analyst", "auditor"),
               "The estimate with all that is needed to recompute it. Owner and auditors only; logged.",
               None, bytes, ("version",))
EXPORTS = Route("exports", "GET", _STUDY + "/exports", _READERS, "Who has exported the study.",
                None, Exports)
CANCEL = Route("cancel", "POST", _STUDY + "/cancel", _OWNERS,
               "Stop a pending study. One that has published gets 409.", None, Status)
CLOSE = Route("close", "POST", _STUDY + "/close", _OWNERS,
              "Accept no more late sites for a published study.", None, Status)
SUBMIT_SERIES = Route("submit_series", "POST", "/v1/series", ("analyst",),
                      "Queue a study with its [outcomes] and [variants], or those of them that the same key "
                      "has not queued yet.", Submission, Series)
SHOW_SERIES = Route("show_series", "GET", "/v1/series/{series}", _READERS,
                    "The comparison of a series' studies, each at its latest version.", None, Series,
                    ("brief",))
SERIES_DEFINITION = Route("series_definition", "GET", "/v1/series/{series}/definition", _READERS,
                          "The series' file as submitted.", None, SeriesFile)
COLUMNS = Route("columns", "GET", "/v1/columns", _READERS, "The columns that sites offer.", None, Catalogue)
CONCEPTS = Route("concepts", "GET", "/v1/concepts", _READERS, "The common OMOP concepts that match a search.",
                 None, Concepts, ("search",))
SITES = Route("sites", "GET", "/v1/sites", _READERS, "Each site's size and health.", None, Sites)
DICTIONARY = Route("dictionary", "GET", "/v1/dictionary", _READERS, "The data dictionary's latest edition.",
                   None, Edition)

PUBLISH = Route("publish", "PUT", "/v1/dictionary", ("operator",),
                "Publish the data dictionary. If `after` is not its latest edition, the answer is 409.",
                Proposal, Edition)
DRAFT = Route("draft", "GET", "/v1/dictionary/draft", ("operator",),
              "A dictionary file, drafted from what the sites have registered.", None, Draft)
REVOKE = Route("revoke", "POST", "/v1/revocations", ("operator",),
               "Refuse certificates, on open connections too.", Revocation)
REVOKED = Route("revoked", "GET", "/v1/revocations", ("operator",), "What is refused.", None, Revoked)
CONFIRM = Route("confirm", "PUT", "/v1/revocations", ("operator",),
                "Give a restored network all of the authority's revocations, so that it serves.",
                Confirmation)
HEALTH = Route("health", "GET", "/v1/health", (*_READERS, "site", "coordinator"),
               "Whether this coordinator can serve. A sick one answers 503.", None, Health)
COORDINATORS = Route("coordinators", "GET", "/v1/coordinators", HEALTH.roles,
                     "As health, but a sick coordinator answers too if it can serve.", None, Health)
NETWORK = Route("network", "GET", "/v1/network", HEALTH.roles, "The coordinators' addresses.", None, Network)
RENEW = Route("renew", "POST", "/v1/certificate", (*_READERS, "site"),
              "A later certificate for the caller's key, to replace its keys/certificate.pem.", None, bytes)
RENEWED = Route("renewed", "GET", "/v1/renewals", ("operator",), "Who has been renewed.", None, Renewed)
CHANGE = Route("change", "PUT", "/v1/network", ("operator",),
               "Add, move or remove coordinators. An outdated revision gets 409.", Change, Network)
TELL = Route("tell", "POST", "/v1/network", ("coordinator",),
             "Tell a coordinator that is not serving of the others, in case its list is outdated.", Tidings)
PING = Route("ping", "GET", "/v1/ping", (*_READERS, "site", "coordinator"),
             "Whether this coordinator believes that it can serve. It asks nobody, so it is quick.")
METRICS = Route("metrics", "GET", "/metrics", ("operator", "coordinator"), "Prometheus metrics.", None, str)
# fmt: on

ROUTES = tuple(value for value in tuple(globals().values()) if isinstance(value, Route))
STREAMED = {route.name: route for route in (POLL, SUMMARY, REFUSE)}

QUERY: dict[str, tuple[Any, str]] = {
    "search": (Annotated[str, Meta(max_length=200)], "Words that a concept's id, name and domain must hold."),
    "pin": (Annotated[str, Meta(max_length=64)], "Stands for the version of the table behind this answer."),
    "lease": (
        Annotated[str, Meta(max_length=128)],
        "The node's lease, as LOG/NODE. An outdated one gets 412.",
    ),
    "left_at": (
        Annotated[int, Meta(ge=0)],
        "Names this withdrawal. A repeat does not undo a later rejoining.",
    ),
    "table": (Annotated[str, Meta(max_length=64)], "The `table` with which that version was registered."),
    "extract_date": (Annotated[str, Meta(max_length=40)], "The extract date of that version."),
    "computed_s": (Seconds, "How long the site computed it. Slow sites are told by their peers' times."),
    "parcel": (str, "A sealed summary's envelopes, one for each coordinator: MessagePack, in base 64."),
    "stopgap": (
        Annotated[str, Meta(max_length=64)],
        "The site would have sealed this, but not to these coordinators. Stands for them and its decisions.",
    ),
    "brief": (bool, "Leave out the studies' figures."),
    "limit": (Annotated[int, Meta(ge=1, le=MAX_PAGE)], f"Studies on a page; {PAGE} unless given."),
    "before": (int, "The `before` of the previous page."),
    "owner": (str, "Only this analyst's studies."),
    "state": (State, "Only studies in this state."),
    "version": (int, "A version of the estimate; the latest unless given."),
    "wait_s": (
        Annotated[float, Meta(ge=0)],
        f"Hold the call while the study is pending, for at most {MAX_WAIT_S:g} seconds.",
    ),
    "after": (int, "With `wait_s`: hold the call until a version later than this one, or until closed."),
}
