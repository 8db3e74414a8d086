# A coordinator whose certificate had ended went on driving studies

**Found by** a tester, as `expired_coordinator_stalls_studies`. Studies crawled or stalled, though two of three coordinators were sound.

**Cause.** Its calls went over connections that were older than the expiry. Files need new connections, so nobody could fetch what it wrote.

**Fix.** Each end hangs up once the other's certificate has ended. A renewed coordinator simply connects again. An expired one is treated as down, and `status` names it.

**Test.** `tests/ledger/test_expiry.py`.
