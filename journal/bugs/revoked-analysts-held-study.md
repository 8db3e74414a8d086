# A revoked analyst's held study is answered once it is approved: no bug

A lead from a reviewer's reading. We ran it: the study published, another analyst could read it, and the revoked one got 403.
A revocation refuses certificates, which may only have been lost, and the member can enrol again. Ending her studies could not be undone, so it is left to the operator's `cancel`. Nothing was changed.
