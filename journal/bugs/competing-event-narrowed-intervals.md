# A common competing event halved a secondary outcome's intervals

**Found by** a tester, with `competing_event_narrows_intervals`.

**How it showed.** Where discharge competed, they were 0.4 to 0.5 times the binomial width.

**Cause.** An interval's two kinds of event were each taken to have no variance once everyone leaves. They are multinomial, so which kind a patient has is still chance.

**Fix.** The variance has that term.

**Test.** `test_a_common_competing_event_leaves_a_secondary_risk_its_binomial_error`.
