"""Reading a site's whole table, and what is cached about it for every study."""
