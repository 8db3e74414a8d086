"""Who may ask what: the hospital's policy, its approvals, and each analyst's privacy budget."""
