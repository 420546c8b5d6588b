"""Cuts peer links without closing their sockets."""

import json
import socket
import threading
from contextlib import suppress

from localnet import Localnet

BUFFER_BYTES = 1 << 18


class LinkProxy:
    """Forwards connections to `target_address` while `is_open` is set, and holds their bytes otherwise."""

    def __init__(self, target_address: str) -> None:
        host, port = target_address.rsplit(":", 1)
        self.is_open = threading.Event()
        self.is_open.set()
        self._target = host, int(port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        while True:
            threading.Thread(target=self._serve_connection, args=self._listener.accept()[:1], daemon=True).start()

    def _serve_connection(self, downstream: socket.socket) -> None:
        self.is_open.wait()
        with downstream, suppress(OSError), socket.create_connection(self._target) as upstream:
            reverse = threading.Thread(target=self._copy_bytes, args=(upstream, downstream), daemon=True)
            reverse.start()
            self._copy_bytes(downstream, upstream)
            reverse.join()

    def _copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(BUFFER_BYTES):
                self.is_open.wait()
                destination.sendall(data)
        self.is_open.wait()
        for connection in (source, destination):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def insert_link_proxies(localnet: Localnet, validator_count: int) -> dict[tuple[int, int], LinkProxy]:
    """Restarts the last `validator_count` validators with a proxy on each link. The higher index of a link dials."""
    proxies = {}
    for index in range(len(localnet.validators))[-validator_count:]:
        peers = json.loads((localnet.directory / "peers.json").read_text())
        for peer_index, peer in enumerate(peers["validators"][:index]):
            proxies[index, peer_index] = LinkProxy(peer["address"])
            peer["address"] = proxies[index, peer_index].address
        peers_file = localnet.directory / f"peers-{index}.json"
        peers_file.write_text(json.dumps(peers))
        localnet.validators[index].command.append(f"--set=peers_file={peers_file}")
        localnet.validators[index].restart_process()
    return proxies
