"""What nodes and people say to each other, and how they know who is speaking.

`api` has the routes and messages, `pki` the certificates, `home` the folder that holds a member's
keys and configuration, and `dial` the client that fails over between coordinators. Import the module
that you need: this file stays empty so that a command starts without loading TLS or HTTP.
"""
