"""An error of a reverse proxy is not final once its endpoint has served the chain."""

import pytest
from aiohttp import web

import furrow
from python_client_support import Proxy, run_with_proxies, wait_for_condition


class RestartingProxy(Proxy):
    """It answers HTTP 404 for the paths that start with `absent_path`."""

    def __init__(self):
        super().__init__()
        self.absent_path, self.error_count, self.transports = None, 0, []

    async def serve_route(self, request, handle_request):
        if self.absent_path and request.path.startswith(self.absent_path):
            self.error_count += 1
            return web.Response(status=404)
        self.transports.append(request.transport)
        return await handle_request(request)

    async def handle_socket(self, request):
        return await self.serve_route(request, super().handle_socket)

    async def handle_query(self, request):
        return await self.serve_route(request, super().handle_query)


@pytest.mark.parametrize("absent_path", ["/", "/v1/ws"])
def test_cancel_outlasts_a_proxy_that_answers_404_during_a_restart(shared_localnet, key, absent_path):
    async def run_scenario(client):
        await client.execute_actions(furrow.PlaceOrder(0, "buy", 99_000, 100, 1))
        proxy.absent_path = absent_path
        for transport in proxy.transports:
            transport.abort()
        future = await client.submit_request(client.sign_actions(furrow.CancelOrder(1)))
        await wait_for_condition(lambda: proxy.error_count > 3 or future.done())
        proxy.absent_path = None
        (await future).raise_for_rejection()

    run_with_proxies(shared_localnet, key, [proxy := RestartingProxy()], run_scenario)
