"""A site whose source is OMOP tables, from which it compiles a table for each study."""
