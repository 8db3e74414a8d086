# Two of the lowest allowed dependencies did not work

Found by a model reviewer of outside assumptions. Scripts: `oldest_aiohttp_no_failover`, `oldest_msgspec_damaged_log`.

**How it showed.** With aiohttp 3.10.0, a stopped coordinator crashed its callers. With msgspec 0.19, one damaged line of the release log silenced a site.

**Cause.** `ClientConnectorDNSError` came in 3.10.10, and `DecodeError` is a `ValueError` only from 0.21. CI ran only the newest releases.

**Fix.** Those are now the lowest. Trying every floor showed three more: lark 1.2 was never released, xxhash 3.4.0 is withdrawn, and current pandas refuses NumPy 2.0.0.

**Test.** `.ci/lowest` installs every lowest release and runs about 600 tests on them.

**Cost.** About two minutes of CI. The extras' floors are not tried.
