"""Loopback ports that stay ours between choosing them and listening on them."""

import random
import socket
from contextlib import ExitStack

from fedeffect.identity.addresses import LOOPBACK

# Below the range from which Linux and macOS give ports to outgoing connections, so that no
# connection can take a node's port while that node is down.
_CANDIDATES = range(12_000, 32_000)


class Ports(ExitStack):
    """Claims on TCP ports, kept until this is closed.

    A port that is free now may be taken before its node listens, and a local network's nodes are
    killed and restarted on purpose. So a claim holds the UDP port of the same number, which no node
    uses, every other local network respects, and the kernel releases however we end.
    """

    def claim(self, preferred: int = 0) -> int:
        """Claim `preferred` if it is given and free, or else any free port."""
        for port in filter(None, [preferred, *random.SystemRandom().sample(_CANDIDATES, 200)]):
            token = socket.socket(type=socket.SOCK_DGRAM)
            try:
                token.bind((LOOPBACK, port))
                socket.create_server((LOOPBACK, port)).close()
            except OSError:
                token.close()
                continue
            self.enter_context(token)
            return port
        raise OSError(f"no free port on {LOOPBACK} between {_CANDIDATES.start} and {_CANDIDATES.stop}")

    def claim_in_a_row(self, count: int) -> int:
        """Claim `count` consecutive ports, and return the first."""
        first = self.claim()
        while any(self.claim(port) != port for port in range(first + 1, first + count)):
            first = self.claim()
        return first
