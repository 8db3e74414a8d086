"""What a site of OMOP tables says of them when it registers."""

import hmac

from fedeffect.data.omop import cdm, sources
from fedeffect.data.sources.source import TableError
from fedeffect.exact.message import canonical_json
from fedeffect.site.access.policy import Policy
from fedeffect.site.omop.cohorts import Cohorts, allowance
from fedeffect.wire import api, site_api


class Offer:
    def __init__(self, cohorts: Cohorts) -> None:
        self._cohorts = cohorts
        self._made: dict[bytes, site_api.Registration] = {}

    def registration(self, policy: Policy, site_secret: bytes) -> site_api.Registration:
        """It offers no column, and its rows are its people. It reads the tables only when they change."""
        from fedeffect.data.omop.opening import opened  # a site of a flat table never loads DuckDB

        source = self._cohorts.source()
        state = canonical_json([source, sources.state(source)])
        if state not in self._made:
            with (
                self._cohorts.scratch() as scratch,
                opened(source, allowance(policy.resources), scratch) as (engine, tables),
            ):
                for table in cdm.TABLES:
                    tables.read(table)  # which refuses one that lacks a column
                [(people,)] = engine.rows(f"SELECT count(DISTINCT person) FROM {tables.read(cdm.PERSON)}")
            if not people:
                raise TableError("The table person has no rows.")
            registration = site_api.Registration(
                rows=people,
                columns=(),
                protocol=api.PROTOCOL,
                table=hmac.digest(site_secret, b"table " + state, "sha256")[:16].hex(),
                extract_date=sources.extract_date(source).isoformat(),
            )
            self._made = {state: registration}
        return self._made[state]
