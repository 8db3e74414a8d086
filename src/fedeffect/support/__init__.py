"""Plumbing that knows nothing of studies: disks, threads, caches, logs and kinds of error."""
