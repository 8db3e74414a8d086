"""Messages, identities and TLS between nodes."""
