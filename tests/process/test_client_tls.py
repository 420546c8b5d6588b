"""The client commands through a reverse proxy with TLS."""

import contextlib
import select
import socket
import socketserver
import ssl
import subprocess
import threading
from urllib.parse import urlsplit

import pytest

from localnet import ExitCode

COMMANDS = [("order", "cancel", "--all"), ("account",)]


@pytest.fixture(scope="module")
def key_file(shared_localnet):
    return shared_localnet.create_funded_key("tls")


@contextlib.contextmanager
def serve_tls_proxy(localnet, directory, subject_name):
    """Yields the port, and the server name of each handshake. The certificate is `directory`/certificate.pem."""
    files = [directory / "certificate.pem", directory / "key.pem"]
    options = (
        "-x509",
        "-newkey",
        "ed25519",
        "-nodes",
        "-subj",
        "/CN=test",
        "-addext",
        f"subjectAltName={subject_name}",
    )
    subprocess.run(["openssl", "req", *options, "-out", files[0], "-keyout", files[1]], capture_output=True, check=True)
    context, server_names = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(*files)
    context.sni_callback = lambda _socket, name, _context: server_names.append(name)
    upstream_address = ("127.0.0.1", urlsplit(localnet.validators[0].api_url).port)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with (
                contextlib.suppress(OSError),
                context.wrap_socket(self.request, server_side=True) as client,
                socket.create_connection(upstream_address) as upstream,
            ):
                peers = {client: upstream, upstream: client}
                while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server.server_address[1], server_names
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("host", "subject_name", "expected_server_name"),
    [("localhost", "DNS:localhost", "localhost"), ("127.0.0.1", "IP:127.0.0.1", None)],
)
def test_commands_accept_a_trusted_certificate(
    shared_localnet, key_file, tmp_path, monkeypatch, host, subject_name, expected_server_name
):
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "certificate.pem"))
    with serve_tls_proxy(shared_localnet, tmp_path, subject_name) as (port, server_names):
        for command, expected_text in zip(COMMANDS, ("committed", "collateral"), strict=True):
            result = shared_localnet.run_client(*command, "--key", key_file, "--endpoints", f"https://{host}:{port}")
            assert expected_text in result.stdout
    assert set(server_names) == {expected_server_name}


@pytest.mark.parametrize("command", COMMANDS, ids=["websocket", "http"])
@pytest.mark.parametrize(
    ("host", "subject_name", "is_trusted", "expected_cause"),
    [
        ("localhost", "DNS:localhost", False, "self-signed certificate"),
        ("localhost", "DNS:other.invalid", True, "hostname mismatch"),
        ("127.0.0.1", "DNS:localhost", True, "IP address mismatch"),
    ],
)
def test_invalid_certificate_is_an_error_that_names_the_cause(
    shared_localnet, key_file, tmp_path, monkeypatch, command, host, subject_name, is_trusted, expected_cause
):
    if is_trusted:
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "certificate.pem"))
    with serve_tls_proxy(shared_localnet, tmp_path, subject_name) as (port, _):
        options = ("--key", key_file, "--endpoints", f"https://{host}:{port}")
        result = shared_localnet.run_client(*command, *options, expected_exit_code=ExitCode.RESOURCE_UNAVAILABLE)
    assert f"invalid TLS certificate: {expected_cause}" in result.stderr
