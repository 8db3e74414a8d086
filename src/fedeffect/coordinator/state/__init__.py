"""What a coordinator knows: the ledger's records, its cache of them, and the answers to open rounds."""
