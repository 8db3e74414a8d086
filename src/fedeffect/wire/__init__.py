"""What nodes and people say to each other.

`api` has the routes and messages, and `dial` the client that fails over between coordinators. Import the
module that you need: this file stays empty so that a command starts without loading TLS or HTTP.
"""
