"""Choosing and computing a site's tasks, within the hospital's limits on cores, memory and disk."""
