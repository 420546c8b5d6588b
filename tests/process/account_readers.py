"""Reads an account's open orders with each of the three clients, through endpoints that replace some answers."""

import asyncio
import json
import shutil
import subprocess
from contextlib import AsyncExitStack
from dataclasses import dataclass

from aiohttp import web

import furrow
from localnet import REPOSITORY_DIRECTORY, TIMEOUT_S, Localnet, make_command, run_command
from python_client_support import Proxy, list_endpoints

CLIENT_NAMES = ("python", "typescript", "command")
TYPESCRIPT_DIRECTORY = REPOSITORY_DIRECTORY / "clients/typescript"
TYPESCRIPT_PROGRAM = """
import { readFileSync } from "node:fs";
const { library, genesisFile, owner, ...options } = JSON.parse(process.argv[1]);
const furrow = await import(library);
const genesis = furrow.parseGenesis(readFileSync(genesisFile, "utf8"));
const client = new furrow.Client({ ...options, genesis, trustedEpochId: options.trustedEpochId ?? undefined });
const { height } = await client.fetchOpenOrders(furrow.hexToBytes(owner));
console.log(JSON.stringify({ height: Number(height), is_verified: true }));
client.close();
"""


def build_typescript_library(output_directory):
    """Returns the entry file of a private build, because another test rewrites the package's own."""
    run_command("flock", TYPESCRIPT_DIRECTORY, REPOSITORY_DIRECTORY / "scripts/install-npm-packages")
    shutil.copy(TYPESCRIPT_DIRECTORY / "package.json", output_directory)
    (output_directory / "node_modules").symlink_to(TYPESCRIPT_DIRECTORY / "node_modules")
    sources = (TYPESCRIPT_DIRECTORY / "src").rglob("*.ts")
    run_command(output_directory / "node_modules/.bin/esbuild", *sources, f"--outdir={output_directory / 'dist'}")
    return output_directory / "dist/index.js"


class ByteProxy(Proxy):
    """Forwards JSON and binary responses. `answer_query` takes the request, and returns a replacement or None."""

    def __init__(self, answer_query):
        super().__init__()
        self.answer_query = answer_query

    async def handle_query(self, request):
        if (replacement := await self.answer_query(request)) is not None:
            return replacement
        async with self._session.get(self._upstream_url + request.path_qs) as response:
            return web.Response(body=await response.read(), status=response.status, content_type=response.content_type)


@dataclass
class AccountReader:
    localnet: Localnet
    key_file: object
    typescript_library: object
    max_age_ms: int = 3_600_000
    timeout_s: float = TIMEOUT_S / 2
    trusted_epoch_id: str | None = None

    def read_height(self, client_name, proxy, honest_count=0, lists_proxy_twice=False):
        """Returns the height of the verified answer, or None. `proxy` is the first endpoint."""

        async def run_client():
            async with AsyncExitStack() as stack:
                first_url, *other_urls = list_endpoints(self.localnet)
                await stack.enter_async_context(proxy.serve_upstream(first_url))
                endpoints = [proxy.url, *other_urls[:honest_count]]
                endpoints += [proxy.url.replace("127.0.0.1", "localhost")] if lists_proxy_twice else []
                return await asyncio.to_thread(getattr(self, f"_read_with_{client_name}"), endpoints)

        return asyncio.run(run_client())

    def _read_with_python(self, endpoints):
        settings = furrow.Settings(
            trusted_epoch_id=self.trusted_epoch_id,
            max_state_age_s=self.max_age_ms / 1000,
            query_timeout_s=self.timeout_s,
            failover_timeout_s=self.timeout_s,
        )
        key = furrow.load_key(self.key_file)
        with furrow.BlockingClient(endpoints, self.localnet.genesis_file, key, settings) as client:
            try:
                answer = client.fetch_open_orders()
            except (furrow.UnavailableError, furrow.ConfigurationError):
                return None
        return answer.height if answer.is_verified else None

    def _read_with_typescript(self, endpoints):
        options = {
            "library": str(self.typescript_library),
            "genesisFile": str(self.localnet.genesis_file),
            "owner": furrow.load_key(self.key_file).public_key.hex(),
            "endpoints": endpoints,
            "trustedEpochId": self.trusted_epoch_id,
            "maxProofAgeMs": self.max_age_ms,
            "queryTimeoutMs": 1000 * self.timeout_s,
            "failoverTimeoutMs": 1000 * self.timeout_s,
        }
        command = ["node", "--input-type=module", "--eval", TYPESCRIPT_PROGRAM, json.dumps(options)]
        return _read_process_height(command, "UnavailableError")

    def _read_with_command(self, endpoints):
        arguments = ["--endpoints", ",".join(endpoints), "--genesis", self.localnet.genesis_file]
        arguments += ["--trusted-epoch", self.trusted_epoch_id] if self.trusted_epoch_id else []
        command = make_command("account", "--key", self.key_file, "--json", "--max-age-ms", self.max_age_ms, *arguments)
        return _read_process_height(command, "no endpoint proves a current answer")


def _read_process_height(command, expected_error):
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    if process.returncode != 0:
        assert expected_error in process.stderr
        return None
    answer = json.loads(process.stdout)
    return answer["height"] if answer["is_verified"] else None
