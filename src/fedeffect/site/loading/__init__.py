"""Loads the source when the hospital says that it is whole, and tells when it has changed since."""
