"""An endpoint that does not answer delays neither a query nor an idle stream by `failover_timeout_s`."""

import asyncio

import pytest
from aiohttp import web

import furrow
from localnet import TIMEOUT_S
from python_client_support import Proxy, QueryProxy, run_with_proxies

# A call that waits for `failover_timeout_s` ends with UnavailableError or TimeoutError.
SETTINGS = {"failover_timeout_s": TIMEOUT_S, "query_timeout_s": TIMEOUT_S / 2}


class SilentProxy(Proxy):
    """Answers only `/v1/status`, so that it remains the client's first choice."""

    async def handle_query(self, request):
        return await super().handle_query(request) if request.path == "/v1/status" else await asyncio.Future()


def make_refusing_proxy(status):
    return QueryProxy(lambda path, _body: None if path.startswith("/v1/status") else web.Response(status=status))


PROXY_FACTORIES = {
    "silent": SilentProxy,
    "unavailable": lambda: make_refusing_proxy(503),
    "pruned": lambda: make_refusing_proxy(410),
}


@pytest.mark.parametrize("faulty_index", [0, 1])
@pytest.mark.parametrize("fault", PROXY_FACTORIES)
def test_query_is_verified_before_the_failover_timeout(shared_localnet, key, fault, faulty_index):
    proxies = [Proxy()]
    proxies.insert(faulty_index, PROXY_FACTORIES[fault]())
    account = run_with_proxies(shared_localnet, key, proxies, furrow.Client.fetch_account, **SETTINGS)
    assert (account.is_verified, account.collateral) == (True, 10**12)


@pytest.mark.parametrize("faulty_index", [0, 1])
@pytest.mark.parametrize("fault", ["silent", "pruned"])
def test_idle_stream_advances_before_the_failover_timeout(shared_localnet, key, fault, faulty_index):
    async def read_updates(client):
        updates = client.stream_trades(0)
        return [await asyncio.wait_for(anext(updates), TIMEOUT_S / 2) for _ in range(2)]

    proxies = [Proxy() for _ in range(3)]  # The start of a stream waits for f + 1 endpoints.
    proxies.insert(faulty_index, PROXY_FACTORIES[fault]())
    first, second = run_with_proxies(shared_localnet, key, proxies, read_updates, audit_interval_s=0.25, **SETTINGS)
    assert first.height < second.height and first.events == second.events == []
