# The budget missed analysts who pooled their results

**Found by** the project's developers. Five analysts got 20 studies of an outcome written for one patient, where one got 4. They need not collude, since each can read the others' results.

**The fix.** All analysts together have twice the budget, counting the others' latest 200 entries and no trusted analyst's. One shared budget had been rejected because any analyst could stop the rest.
So a study is held for it only if it raises the largest exposure itself. The five now get 8 at most, and a sixth's ordinary studies of that column are all answered.

**The cost.** A second regression, where others have read the column. An ordinary study is held if it is the missing half of another analyst's subtraction.

**Tests:** `test_analysts_who_pool_their_results_share_one_budget`, and the two after it.
