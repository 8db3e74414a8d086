# A rejoining within a second of a removal is swallowed: still open

Found by a model tester of the core. Script: `rejoin_at_once`, which **still fails**.

- **How it showed.** `site rejoin` said that the site takes part again, and it stayed out, in 3 of 9 runs. With 5 s between the two commands it was 0 of 7. A second `site rejoin` works.
- **Cause,** by reading. The node ties a removal to the latest rejoining that it knows when the news arrives, even one that it has not sent.
- **Not tried,** for want of time, and there is no test.
