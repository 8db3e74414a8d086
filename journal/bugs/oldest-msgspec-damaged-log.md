# With msgspec 0.19, one damaged log line silenced a site

Found by a model reviewer of outside assumptions. Script: `oldest_msgspec_damaged_log`. [oldest-aiohttp-no-failover](oldest-aiohttp-no-failover.md) has the cause, the fix and the test.
